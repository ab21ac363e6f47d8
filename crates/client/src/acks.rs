//! Coalesces acks, and remembers them until the node confirms that they are replicated.

use listcast_frames::{Command, MAX_FLUSH_GROUP_COUNT, binary};
use listcast_group::{DEFAULT_TIMEOUT, ErrorCode, GroupName, Operation, OperationError, Outcome, Request, Sequence};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};

const MAX_ACK_REQUESTS: usize = 1024;

/// The highest ack of each group.
///
/// An ack of what the subscription has delivered is not answered, and is repeated after a reconnect. Any other ack may
/// be beyond the group's last sequence, so it is a request, which is not repeated once the shard has decided it.
#[derive(Default)]
pub(crate) struct AckTable {
    /// The first refusal of an ack.
    pub error: Option<OperationError>,
    pub is_flush_due: bool,
    acks: FxHashMap<GroupName, Ack>,
    unsent_groups: Vec<GroupName>,
    unsent_requests: BTreeMap<GroupName, Sequence>,
    /// The keys of `unsent_requests`, oldest first.
    request_queue: VecDeque<GroupName>,
    requests: BTreeMap<u64, (GroupName, Sequence)>,
    /// The requests that count toward `MAX_ACK_REQUESTS`. A refused one stays, which limits the rate of retries.
    window_ids: FxHashSet<u64>,
    flush_id: Option<u64>,
    flush_count: u64,
}

#[derive(Default)]
struct Ack {
    sequence: Sequence,
    event_id: u64,
    is_unsent: bool,
    /// The number of flush commands that were written before it.
    flush_count: u64,
}

impl AckTable {
    pub fn has_requests(&self) -> bool {
        !self.unsent_requests.is_empty() || !self.requests.is_empty()
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent_groups.is_empty() || !self.unsent_requests.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.acks.is_empty() && !self.has_requests()
    }

    pub fn is_window_full(&self) -> bool {
        self.window_ids.len() >= MAX_ACK_REQUESTS
    }

    pub fn clear_window(&mut self) {
        self.window_ids.clear();
    }

    pub fn record_ack(&mut self, group: &GroupName, sequence: Sequence, event_id: u64) {
        let ack = match self.acks.get_mut(group) {
            Some(ack) if sequence <= ack.sequence && event_id <= ack.event_id => return,
            Some(ack) => ack,
            None => self.acks.entry(group.clone()).or_default(),
        };
        (ack.sequence, ack.event_id) = (sequence.max(ack.sequence), event_id.max(ack.event_id));
        if !std::mem::replace(&mut ack.is_unsent, true) {
            self.unsent_groups.push(group.clone());
        }
    }

    pub fn record_request(&mut self, group: GroupName, sequence: Sequence) {
        if sequence > self.unsent_requests.get(&group).copied().unwrap_or(0)
            && self.unsent_requests.insert(group.clone(), sequence).is_none()
        {
            self.request_queue.push_back(group);
        }
    }

    pub fn remove_group(&mut self, group: &GroupName) {
        self.acks.remove(group);
    }

    pub fn handle_disconnect(&mut self) {
        self.clear_window();
        self.acks.values_mut().for_each(|ack| ack.is_unsent = true);
        self.unsent_groups = self.acks.keys().cloned().collect();
        for (group, sequence) in std::mem::take(&mut self.requests).into_values() {
            self.record_request(group, sequence);
        }
        self.is_flush_due |= self.flush_id.take().is_some();
    }

    /// Appends the due commands to `frame`. Returns false if it has stopped early, at `max_frame_bytes`.
    pub fn write_commands(&mut self, last_id: &mut u64, frame: &mut Vec<u8>, max_frame_bytes: usize) -> bool {
        while let Some(group) = self.unsent_groups.pop() {
            let Some(ack) = self.acks.get_mut(&group) else { continue };
            (ack.is_unsent, ack.flush_count) = (false, self.flush_count);
            let (sequence, event_id) = (ack.sequence, ack.event_id);
            // The ack of `long_absence` is never repeated, because it could confirm a later notice.
            if (sequence, event_id) == (0, 0) {
                self.acks.remove(&group);
            }
            binary::encode_command(binary::NO_ID, &Command::Ack { group, sequence, event_id }, frame);
            if frame.len() >= max_frame_bytes {
                return false;
            }
        }
        while !self.is_window_full()
            && let Some(group) = self.request_queue.pop_front()
            && let Some(sequence) = self.unsent_requests.remove(&group)
        {
            *last_id += 1;
            let request = Request::new(group.clone(), Operation::Ack { sequence, event_id: 0 });
            binary::encode_command(*last_id, &Command::Request(request), frame);
            self.requests.insert(*last_id, (group, sequence));
            self.window_ids.insert(*last_id);
        }
        if self.flush_id.is_none() && std::mem::take(&mut self.is_flush_due) && !self.acks.is_empty() {
            *last_id += 1;
            (self.flush_id, self.flush_count) = (Some(*last_id), self.flush_count + 1);
            // Other clients' acks may be for a silent shard.
            let command = if self.acks.len() <= MAX_FLUSH_GROUP_COUNT {
                Command::FlushGroupAcks { timeout: DEFAULT_TIMEOUT, groups: self.acks.keys().cloned().collect() }
            } else {
                Command::FlushAcks { timeout: DEFAULT_TIMEOUT }
            };
            binary::encode_command(*last_id, &command, frame);
        }
        true
    }

    pub fn has_command(&self, id: u64) -> bool {
        self.flush_id == Some(id) || self.requests.contains_key(&id)
    }

    pub fn get_request(&self, id: u64) -> Option<(GroupName, Sequence)> {
        self.requests.get(&id).cloned()
    }

    /// Returns false if the command has to be retried after a delay.
    pub fn handle_answer(&mut self, id: u64, error: Option<OperationError>) -> bool {
        let Some((group, sequence)) = self.requests.remove(&id) else {
            // After `invalid_request`, only a refused call is unsaved, which has its own result.
            let error =
                error.filter(|error| (error.code, error.outcome) != (ErrorCode::InvalidRequest, Outcome::Unknown));
            self.flush_id = None;
            self.is_flush_due |= error.is_some();
            self.acks.retain(|_, ack| error.is_some() || ack.is_unsent || ack.flush_count == self.flush_count);
            return error.is_none();
        };
        match error {
            Some(OperationError { code: ErrorCode::Unavailable | ErrorCode::Overloaded, .. }) => {
                self.record_request(group, sequence);
                return false;
            }
            Some(error) if error.code == ErrorCode::InvalidRequest => self.record_error(&error),
            // After any other refusal, the peer has no membership and so nothing to acknowledge.
            _ => {}
        }
        self.window_ids.remove(&id);
        true
    }

    /// Handles the refusal of an ack that had no ID.
    pub fn handle_refusal(&mut self, group: &GroupName, sequence: Sequence, error: &OperationError) {
        if self.acks.get(group).is_some_and(|ack| ack.sequence == sequence) {
            self.remove_group(group);
        }
        self.record_error(error);
    }

    fn record_error(&mut self, error: &OperationError) {
        tracing::error!(%error, "an ack was refused");
        self.error.get_or_insert_with(|| OperationError::refused(error.code, format!("an ack was refused: {error}")));
    }
}
