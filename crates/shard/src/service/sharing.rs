//! Detects that the primaries of a process have unrelated callers. See `journal/admission-control.md`.

use listcast_group::protocol::Call;
use listcast_group::{GroupName, SessionId};
use listcast_wire::{PeerId, Time};
use std::time::Duration;

/// The sharing ends this long after the last pair of unrelated calls.
const SHARING_DURATION: Duration = Duration::from_millis(500);

/// Two calls are related if they have the same group or the same session.
#[derive(Default)]
pub(crate) struct SharingDetector {
    last_call: Option<(GroupName, Option<(PeerId, SessionId)>)>,
    shared_until: Time,
}

impl SharingDetector {
    pub fn record_call(&mut self, now: Time, caller: PeerId, call: &Call) {
        let session = call.session.map(|tag| (caller, tag.id));
        if let Some((last_group, last_session)) = self.last_call.replace((call.group.clone(), session))
            && last_group != call.group
            && (session.is_none() || session != last_session)
        {
            self.shared_until = now + SHARING_DURATION;
        }
    }

    pub fn is_shared(&self, now: Time) -> bool {
        now < self.shared_until
    }
}
