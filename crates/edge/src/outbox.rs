//! An edge's events, timers and messages, and its calls, which the peer's member makes.

use crate::{ConnectionId, DeviceEvent, EdgeStatistics};
use listcast_directory::Context;
use listcast_group::device::is_transient;
use listcast_group::edge::{EDGE_ID_FLAG, FromEdge};
use listcast_group::protocol::ToShard;
use listcast_group::{GroupName, Operation, OperationError, Request, Response, Sequence, SubscriberId};
use listcast_wire::{Backoff, Endpoint, Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The range of [`Request::source`] for devices.
const FIRST_SOURCE: u32 = 1 << 31;
const SOURCE_COUNT: u64 = 1 << 30;

/// What the driver must do for an edge.
#[derive(Debug)]
pub enum EdgeOutput {
    /// Submit the request to the member, and pass its result with the token to [`crate::Edge::handle_completion`].
    Call(u64, Request),
    /// Send the message to a primary, which may be the local process.
    ToShard(Endpoint, ToShard),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Timer {
    PollShards,
    SaveAcks,
    RepeatCall(u64),
    RepeatClaim(ConnectionId),
    RepeatAttach(u64),
    RepeatFetch(u64),
}

/// Who waits for a call.
pub(crate) enum Caller {
    Connection(ConnectionId),
    Stream(ConnectionId, GroupName),
    /// Has the number of the send among those of its connection.
    Publication(ConnectionId, u64),
    /// The cursors of the streams of one group.
    Acks(GroupName, Vec<(ConnectionId, Sequence)>),
    /// A primary asks again if the call has had no effect.
    Primary,
}

struct PendingCall {
    caller: Caller,
    /// Present if the call is repeated until its shard has decided it.
    request: Option<Request>,
    backoff: Backoff,
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub events: VecDeque<(ConnectionId, DeviceEvent)>,
    pub outputs: VecDeque<EdgeOutput>,
    pub timers: Timers<Timer>,
    pub statistics: EdgeStatistics,
    calls: FxHashMap<u64, PendingCall>,
    last_id: u64,
}

impl Outbox {
    /// Returns an ID for a call, an attach or a fetch that is greater than every earlier one.
    pub fn create_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id | EDGE_ID_FLAG
    }

    pub fn start_timer(&mut self, timer: Timer, deadline: Time) {
        if !self.timers.contains(&timer) {
            self.timers.set(timer, deadline);
        }
    }

    /// Starts a call, and repeats it after a transient error if `is_repeated`.
    pub fn start_call(&mut self, caller: Caller, name: &GroupName, operation: Operation, is_repeated: bool) {
        // Flow control then refuses only the sends of a device that overloads, and not those of its node's other callers.
        let source = match caller {
            Caller::Publication(id, _) => SubscriberId(FIRST_SOURCE + (id.0 % SOURCE_COUNT) as u32),
            _ => SubscriberId::default(),
        };
        let (token, request) =
            (self.create_id(), Request { is_operator: true, source, ..Request::new(name.clone(), operation) });
        let call = PendingCall { caller, request: is_repeated.then(|| request.clone()), backoff: Backoff::default() };
        self.calls.insert(token, call);
        self.outputs.push_back(EdgeOutput::Call(token, request));
    }

    /// Returns who waits for `result`, unless the call will be repeated.
    pub fn finish_call(&mut self, now: Time, token: u64, result: &Result<Response, OperationError>) -> Option<Caller> {
        let call = self.calls.get_mut(&token)?;
        if call.request.is_some() && result.as_ref().is_err_and(is_transient) {
            self.timers.set(Timer::RepeatCall(token), now + call.backoff.next_delay(MIN_RETRY_DELAY, MAX_RETRY_DELAY));
            return None;
        }
        self.calls.remove(&token).map(|call| call.caller)
    }

    pub fn repeat_call(&mut self, token: u64) {
        let request = self.calls.get(&token).and_then(|call| call.request.clone());
        self.outputs.extend(request.map(|request| EdgeOutput::Call(token, request)));
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    /// Sends `message` to the primary of the shard that has `hash`, if it has one.
    pub fn send_to_shard(&mut self, context: &Context, hash: u64, message: FromEdge) {
        let primary = context.directory.get_primary(context.directory.find_shard(hash));
        self.outputs.extend(primary.map(|primary| EdgeOutput::ToShard(primary, ToShard::Edge(hash, message))));
    }
}
