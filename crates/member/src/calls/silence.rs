//! Holds new calls back while their shard is silent, so that their timeout ends as `refused`, and probes the shard.

use super::{Calls, PendingCall};
use crate::contact_window::Contact;
use crate::outbox::Outbox;
use listcast_directory::{Context, ShardId};
use listcast_group::GroupName;
use listcast_group::protocol::ToShard;
use listcast_wire::{Backoff, Endpoint, Lane, Time};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::time::Duration;

/// A shard is silent once it has answered nothing for this long, or for the reply timeout, after a transmission.
/// The queue of an overloaded primary can take almost as long.
pub(super) const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// From this attempt on, probes are reliable, so that the transport finds a detour or reports a dead primary.
const FIRST_RELIABLE_ATTEMPT: u32 = 3;

/// Exists from a transmission to a shard, or a write of a peer that may be isolated,
/// until that shard's next answer, also while no call is pending.
pub(super) struct Silence {
    /// From this time on, new calls are held.
    start_time: Time,
    held_groups: FxHashSet<GroupName>,
    /// The receiver of the last probe, until the next one is due.
    probed_primary: Option<Endpoint>,
    backoff: Backoff,
}

impl Silence {
    pub fn new(start_time: Time) -> Self {
        Self { start_time, held_groups: FxHashSet::default(), probed_primary: None, backoff: Backoff::default() }
    }
}

impl PendingCall {
    /// Returns whether a transmission changes the outcome of a timeout from `refused` to `unknown`.
    pub(super) fn is_new_write(&self) -> bool {
        !self.request.operation.is_read() && self.request.session.is_none_or(|tag| !tag.is_retry)
    }

    /// Returns whether the call waits for the end of its shard's `silence`.
    pub(super) fn is_held(&self, now: Time, silence: Option<&Silence>) -> bool {
        silence.is_some_and(|silence| silence.start_time <= now) && self.transmit_time.is_none() && self.is_new_write()
    }
}

impl Calls {
    /// Lets the next call of `group` wait until its silent shard answers a probe.
    pub(super) fn hold_group(&mut self, context: &Context, outbox: &mut Outbox, group: GroupName) {
        let Some(queue) = self.queues.get(&group) else { return };
        let silence = self.windows.get_mut(&queue.shard).and_then(|window| window.silence.as_mut());
        let Some((silence, primary)) = silence.zip(queue.primary) else { return };
        silence.held_groups.insert(group.clone());
        if silence.probed_primary.replace(primary) == Some(primary) {
            return;
        }
        let attempt_count = silence.backoff.attempt_count();
        self.probes.set(queue.shard, context.now + silence.backoff.next_delay(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL));
        if attempt_count > 0 {
            let lane = if attempt_count >= FIRST_RELIABLE_ATTEMPT { Lane::Data } else { Lane::Recoverable };
            self.try_probe_primary(context, outbox, primary, lane);
        } else if outbox.contacts.try_record_contact(context.now, primary, Contact::First) {
            outbox.send_to_shard(primary, Lane::Recoverable, ToShard::Probe(group));
        }
    }

    /// Probes all silent shards of `primary` together if the contact window has room, and returns whether it has.
    /// Otherwise those of its shards that lack a quorum would take the turns of the others.
    fn try_probe_primary(&self, context: &Context, outbox: &mut Outbox, primary: Endpoint, lane: Lane) -> bool {
        let has_room = outbox.contacts.try_record_contact(context.now, primary, Contact::CallRetry);
        if has_room {
            let queues = self.queues.iter().filter(|(_, queue)| queue.primary == Some(primary));
            let groups = BTreeMap::from_iter(queues.map(|(group, queue)| (queue.shard, group)));
            for (_, group) in groups.into_iter().filter(|&(shard, _)| self.is_shard_silent(context.now, shard)) {
                outbox.send_to_shard(primary, lane, ToShard::Probe(group.clone()));
            }
        }
        has_room
    }

    fn is_shard_silent(&self, now: Time, shard: ShardId) -> bool {
        let silence = self.windows.get(&shard).and_then(|window| window.silence.as_ref());
        silence.is_some_and(|silence| silence.start_time <= now)
    }

    /// Probes those of `shards` that are silent at once, because the directory has named their primaries anew.
    pub fn expedite_probes(&mut self, context: &Context, shards: &[ShardId]) {
        for shard in shards {
            if let Some(silence) = self.windows.get_mut(shard).and_then(|window| window.silence.as_mut()) {
                silence.backoff.reset();
                self.probes.set(*shard, context.now);
            }
        }
    }

    /// Returns whether the calls of `group` may be repeated now. Those to a silent primary need room in the contact window.
    pub(super) fn try_charge_repetition(&self, context: &Context, outbox: &mut Outbox, group: &GroupName) -> bool {
        let queue = self.queues.get(group).filter(|queue| self.is_shard_silent(context.now, queue.shard));
        let silent_primary = queue.and_then(|queue| self.windows[&queue.shard].primary);
        (silent_primary.filter(|&primary| outbox.find_primary(context, group) == Some(primary)))
            .is_none_or(|primary| self.try_probe_primary(context, outbox, primary, Lane::Recoverable))
    }

    /// Examines the held groups of `shard` again, which repeats the probe if a call still waits.
    pub(super) fn repeat_probe(&mut self, context: &Context, outbox: &mut Outbox, shard: ShardId) {
        if let Some(silence) = self.windows.get_mut(&shard).and_then(|window| window.silence.as_mut()) {
            silence.probed_primary = None;
            let groups = std::mem::take(&mut silence.held_groups);
            self.release_groups(context, outbox, groups);
            self.fill_window(context, outbox, shard);
        }
    }

    /// Records an answer of `shard`. The caller must fill its window.
    pub(super) fn end_silence(&mut self, context: &Context, outbox: &mut Outbox, shard: ShardId) {
        if let Some(silence) = self.windows.get_mut(&shard).and_then(|window| window.silence.take()) {
            self.release_groups(context, outbox, silence.held_groups);
        }
    }

    fn release_groups(&mut self, context: &Context, outbox: &mut Outbox, groups: FxHashSet<GroupName>) {
        for group in groups {
            match self.queues.get(&group) {
                Some(queue) if queue.primary == outbox.find_primary(context, &group) => self.schedule_group(&group),
                _ => self.restart_queue(context, outbox, &group),
            }
        }
    }

    /// Handles the answer to the probe for `group`.
    pub fn handle_serving(&mut self, context: &Context, outbox: &mut Outbox, group: &GroupName) {
        let shard = context.directory.find_group_shard(&group);
        self.end_silence(context, outbox, shard);
        self.fill_window(context, outbox, shard);
    }

    /// Handles a call that its primary has dropped. If that was its only transmission, it is held like a new call.
    pub fn handle_no_quorum(&mut self, context: &Context, outbox: &mut Outbox, counter: u64) {
        let Some(call) = self.pending.find_id(counter).and_then(|id| self.pending.get_mut(id)) else { return };
        let group = call.request.group.clone();
        let window = self.windows.entry(self.queues[&group].shard).or_default();
        window.silence.get_or_insert_with(|| Silence::new(context.now)).start_time = context.now;
        if !call.is_repeated && call.is_new_write() {
            call.transmit_time = None;
            self.restart_queue(context, outbox, &group);
        }
    }
}
