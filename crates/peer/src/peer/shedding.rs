//! The size of a batch of datagrams, and load shedding while datagrams arrive faster than this process can handle them.
//!
//! Credit slows only senders with a recent reply. The calls of the others would fill a primary's socket, which then drops
//! its backups' acks too. See `journal/admission-control.md`.

use super::PeerCore;
use crate::message::Message;
use listcast_group::credit::Credit;
use listcast_group::protocol::{Call, ToMember, ToShard};
use listcast_wire::{Endpoint, Lane, Time};
use std::time::Duration;

/// The limits of a batch bound the time for which one kind of input delays the others.
const MAX_BATCH_DATAGRAMS: usize = 512;
/// A subscriber takes 128 KiB after each batch, and its credit is read once per batch. With larger batches it would fall
/// behind, however fast it is. The limit applies to a batch that has delivered the second size.
const MAX_BATCH_BYTES: usize = 48 << 10;
const MIN_DELIVERED_BYTES: usize = 2 << 10;
/// A backlog in the socket that has lasted this long is shed.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(200);
/// Backlogs are parts of one overload unless nothing is shed for this long, which exceeds the senders' pauses.
const MAX_OVERLOAD_GAP: Duration = Duration::from_millis(1500);

/// The state of the driver's receive queue.
#[derive(Default)]
pub(super) struct InputBacklog {
    start_time: Option<Time>,
    /// When the latest overload shed its first and its last call.
    overload_times: Option<(Time, Time)>,
    pub shed_count: u64,
}

impl InputBacklog {
    fn get_duration(&self, now: Time) -> Duration {
        now - self.start_time.unwrap_or(now)
    }

    /// Records that a call is shed, and returns for how long the overload has lasted.
    fn extend_overload(&mut self, now: Time) -> Duration {
        let overload = self.overload_times.filter(|&(_, last_time)| now - last_time < MAX_OVERLOAD_GAP);
        let start_time = overload.map_or(now, |(start_time, _)| start_time);
        self.overload_times = Some((start_time, now));
        now - start_time
    }

    fn is_shed(&self, now: Time) -> bool {
        self.get_duration(now) >= MAX_BACKLOG_DURATION
    }
}

impl PeerCore {
    /// Returns whether a batch of `datagram_count` datagrams with `byte_count` bytes must end.
    #[inline]
    pub fn is_batch_full(&self, datagram_count: usize, byte_count: usize) -> bool {
        datagram_count >= MAX_BATCH_DATAGRAMS
            || (byte_count >= MAX_BATCH_BYTES && self.forwarder.delivered_bytes >= MIN_DELIVERED_BYTES)
    }

    /// Records the end of the batch that began at `now`, and whether it has left datagrams in the socket. Only a batch of
    /// the largest count shows a backlog.
    pub fn finish_batch(&mut self, now: Time, datagram_count: usize, has_more_input: bool) {
        let has_backlog = has_more_input && datagram_count >= MAX_BATCH_DATAGRAMS;
        self.forwarder.delivered_bytes = 0;
        if !has_backlog && self.input_backlog.is_shed(now) {
            let duration = self.input_backlog.get_duration(now);
            tracing::info!(?duration, "datagrams arrived faster than this node could handle them, so it shed load");
        }
        self.input_backlog.start_time = has_backlog.then(|| self.input_backlog.start_time.unwrap_or(now));
        self.network.transport.finish_batch(datagram_count);
    }

    /// Makes the shards that this peer leads replicate at most once per `interval`, which saves datagrams and syncs.
    pub fn set_min_batch_interval(&mut self, interval: Duration) {
        self.shards.update_host(move |host| host.set_min_batch_interval(interval));
    }

    /// Returns whether `message` was dropped or answered as busy. Membership changes and pipelined calls never are.
    pub(super) fn shed_message(&mut self, now: Time, from: Endpoint, message: &ToShard) -> bool {
        let is_shedding = self.input_backlog.is_shed(now);
        let Some(context) = is_shedding.then(|| self.cluster.get_context(now)).flatten() else { return false };
        match message {
            ToShard::Call(Call { previous: None, group, operation, .. }) if operation.as_send().is_some() => {
                let (peer_count, duration) =
                    (context.directory.live_peer_count(), self.input_backlog.get_duration(now));
                let overload_duration = self.input_backlog.extend_overload(now);
                let credit = Credit::for_shed_call(peer_count, duration, overload_duration, group.get_hash() ^ now.0);
                let answer = Message::ToMember(ToMember::Busy { group: group.clone(), credit });
                self.network.send_to_endpoint(&context, from, Lane::Unreliable, answer);
            }
            ToShard::Fetches(_) | ToShard::QueryMembers(_) => {}
            _ => return false,
        }
        self.input_backlog.shed_count += 1;
        self.shards.update_host(move |host| host.record_overload(now));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_lasts_through_the_pauses_of_its_senders() {
        let mut backlog = InputBacklog::default();
        let durations = [0, 1200, 2400, 4000, 4100].map(|millis| backlog.extend_overload(Time(millis * 1000)));
        assert_eq!(durations.map(|duration| duration.as_millis()), [0, 1200, 2400, 0, 100]);
    }
}
