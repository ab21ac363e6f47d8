//! Decides whether the ack of a team's token may be applied. An ack joins the peer's cursor and cannot be undone, and a node
//! that is cut off misses revocations. So it needs a recent confirmation from a primary. See `journal/bugs/bug-1813-*.md`.

use listcast_directory::{Context, TokenId};
use listcast_group::{ErrorCode, OperationError};
use listcast_wire::Time;
use std::num::NonZeroU64;
use std::time::Duration;

/// A revocation takes effect within 5 s, of which it may need the rest to reach the primaries.
const LEASE_DURATION: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Authorization {
    Granted,
    /// The ack must wait for the answer to a later fetch.
    Pending,
    Revoked(TokenId),
}

#[derive(Default)]
pub(super) struct TokenLease {
    /// The start of the latest fetch whose committed answer has shown that the local directory has every revocation.
    confirmation_time: Option<Time>,
    renewal_time: Time,
}

impl TokenLease {
    /// Decides on an ack that has arrived at `ack_time`.
    #[inline]
    pub fn authorize_ack(&self, context: &Context, token_id: Option<NonZeroU64>, ack_time: Time) -> Authorization {
        match token_id.map(u64::from) {
            Some(id) if context.directory.tenancy().is_token_revoked(id) => Authorization::Revoked(id),
            Some(_) if self.confirmation_time.is_none_or(|time| time + LEASE_DURATION < ack_time) => {
                Authorization::Pending
            }
            _ => Authorization::Granted,
        }
    }

    pub fn record_confirmation(&mut self, fetch_start_time: Time) {
        self.confirmation_time = self.confirmation_time.max(Some(fetch_start_time));
        self.renewal_time = self.renewal_time.max(fetch_start_time + RENEWAL_INTERVAL);
    }

    /// Returns whether an applied ack should be confirmed by a fetch, so that steady acks never wait.
    pub fn start_renewal(&mut self, now: Time) -> bool {
        let is_due = self.renewal_time <= now;
        if is_due {
            self.renewal_time = now + RENEWAL_INTERVAL;
        }
        is_due
    }
}

pub(super) fn refuse_token(id: TokenId) -> OperationError {
    OperationError::refused(ErrorCode::Unauthorized, format!("the token with the ID {id} has been revoked"))
}
