//! Holds new calls back while their shard is silent, so that their timeout ends as `refused`, and probes the shard.

use super::window::ShardWindow;
use super::{Calls, PendingCall};
use crate::contact_window::Contact;
use crate::outbox::Outbox;
use listcast_directory::{Context, ShardId};
use listcast_group::GroupName;
use listcast_group::protocol::ToShard;
use listcast_wire::{Backoff, Endpoint, Lane, Time};
use rustc_hash::FxHashSet;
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
        if silence.probed_primary.replace(primary) != Some(primary) {
            let attempt_count = silence.backoff.attempt_count();
            let contact = if attempt_count == 0 { Contact::First } else { Contact::Retry };
            if outbox.contacts.try_record_contact(context.now, primary, contact) {
                let lane = if attempt_count >= FIRST_RELIABLE_ATTEMPT { Lane::Data } else { Lane::Recoverable };
                outbox.send_to_shard(primary, lane, ToShard::Probe(group.clone()));
            }
            let delay = silence.backoff.next_delay(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
            self.probes.set(queue.shard, context.now + delay);
        }
        silence.held_groups.insert(group);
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
        let window = self.queues.get(group).and_then(|queue| self.windows.get(&queue.shard));
        let is_silent =
            |window: &&ShardWindow| window.silence.as_ref().is_some_and(|next| next.start_time <= context.now);
        let silent_primary = window.filter(is_silent).and_then(|window| window.primary);
        (silent_primary.filter(|&primary| outbox.find_primary(context, group) == Some(primary)))
            .is_none_or(|primary| outbox.contacts.try_record_contact(context.now, primary, Contact::Retry))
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
