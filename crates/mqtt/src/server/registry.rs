//! The users and the sessions that are connected to this node.

use crate::refusal::{Reason, Refusal};
use crate::user::User;
use listcast_group::GroupName;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::oneshot;

const MAX_USER_CONNECTION_COUNT: usize = 64;

/// Tells a connection that its session has a successor, which waits until this is dropped.
pub(super) struct TakeoverRequest {
    /// Whether the successor's client may have closed it, and opened the receiving connection afterwards.
    pub is_yielding: bool,
    _completion: oneshot::Sender<()>,
}

#[derive(Default)]
pub(super) struct Registry {
    users: Mutex<HashMap<Box<str>, Arc<User>>>,
    sessions: Mutex<HashMap<GroupName, oneshot::Sender<TakeoverRequest>>>,
}

impl Registry {
    /// Counts a connection of the user `name`, until the result is dropped. An anonymous client has no limit.
    pub fn admit_user(&self, name: &str, now: Instant) -> Result<Arc<User>, Refusal> {
        if name.is_empty() {
            return Ok(Arc::default());
        }
        let user = self.users.lock().entry(name.into()).or_default().clone();
        let message = format_args!("the user has {MAX_USER_CONNECTION_COUNT} connections to this node");
        Reason::QuotaExceeded.require(Arc::strong_count(&user) - 1 <= MAX_USER_CONNECTION_COUNT, message)?;
        user.count_connect(now).map(|()| user)
    }

    /// Ends the previous connection of `session` on this node, and waits for it. That connection may have an unread
    /// DISCONNECT or unsaved publications, which a claim would overtake.
    pub async fn take_session(&self, session: GroupName, is_yielding: bool) -> oneshot::Receiver<TakeoverRequest> {
        let (takeover_sender, takeover_receiver) = oneshot::channel();
        let (sender, completion) = oneshot::channel();
        let request = TakeoverRequest { is_yielding, _completion: sender };
        let predecessor = self.sessions.lock().insert(session, takeover_sender);
        if predecessor.is_some_and(|predecessor| predecessor.send(request).is_ok()) {
            drop(completion.await);
        }
        takeover_receiver
    }

    pub fn remove_unused_entries(&self, now: Instant) {
        self.users.lock().retain(|_, user| Arc::strong_count(user) > 1 || !user.is_idle(now));
        self.sessions.lock().retain(|_, connection| !connection.is_closed());
    }
}
