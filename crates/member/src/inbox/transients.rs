//! Delivers the messages that are not saved: at once or never, and never a repeated or an overtaken one.

use super::Inbox;
use listcast_directory::Context;
use listcast_group::transient::TransientMessage;
use listcast_group::{EventRef, EventSink, GroupName};
use listcast_wire::{Endpoint, Incarnation, PeerIndex, Threshold, ThresholdKind};
use rustc_hash::FxHashMap;

/// Beyond this many pairs of a sender and a group, all are folded into the senders' floors.
const MAX_STREAM_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 1 << 16, 2);

/// Ascends with the multicasts from one peer index, also across restarts.
type Rank = (Incarnation, u64);

/// The highest ranks that have arrived. Those of different groups take different paths, so they may overtake each other.
#[derive(Default)]
pub(super) struct ReplayFilter {
    /// By sender and group hash.
    streams: FxHashMap<(PeerIndex, u64), Rank>,
    /// An upper bound of each sender's ranks that `streams` no longer has.
    floors: FxHashMap<PeerIndex, Rank>,
}

impl ReplayFilter {
    /// Returns whether the message follows all earlier arrivals of its sender in its group.
    fn admit_message(&mut self, source: Endpoint, group_hash: u64, number: u64) -> bool {
        if self.streams.len() >= MAX_STREAM_COUNT.get() {
            for ((index, _), rank) in self.streams.drain() {
                let floor = self.floors.entry(index).or_default();
                *floor = rank.max(*floor);
            }
        }
        let get_floor = || self.floors.get(&source.index).copied().unwrap_or_default();
        let last_rank = self.streams.entry((source.index, group_hash)).or_insert_with(get_floor);
        let is_new = (source.incarnation, number) > *last_rank;
        *last_rank = (source.incarnation, number).max(*last_rank);
        is_new
    }
}

impl Inbox {
    /// Returns whether `message` was written to the sink.
    pub(super) fn deliver_transient(
        &mut self,
        context: &Context,
        sink: &mut dyn EventSink,
        message: TransientMessage,
    ) -> bool {
        let TransientMessage { group, log_index, sender, source, number, payload } = message;
        let Ok(name) = group.parse::<GroupName>() else { return false };
        // A message that a leave has overtaken must not follow the event `left`.
        let has_left = match self.table.find_key(group).map(|key| &self.table.entries[key]) {
            Some(membership) if membership.status_index > 0 => {
                let interval = membership.get_intervals().last().filter(|interval| interval.is_open());
                membership.status_index > log_index && interval.is_none_or(|interval| interval.join_index > log_index)
            }
            _ => self.table.find_watermark(context.directory.get_group_hash(&name)).log_index > log_index,
        };
        // A subscriber is full while saved messages wait for it.
        self.replay_filter.admit_message(source, name.get_hash(), number)
            && !has_left
            && self.subscriber.is_some_and(|subscriber| {
                !subscriber.is_full && sink.push_event(subscriber.id, EventRef::Transient { group, sender, payload })
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_and_overtaken_messages_are_dropped_also_after_a_fold() {
        let mut filter = ReplayFilter::default();
        let mut admit_message = |incarnation, group_hash, number| {
            filter.admit_message(Endpoint { index: PeerIndex(1), incarnation }, group_hash, number)
        };
        let arrivals = [(1, 0, 3), (1, 0, 3), (1, 0, 2), (1, 1, 1), (2, 0, 1), (1, 0, 4)];
        let results = arrivals.map(|(incarnation, group_hash, number)| admit_message(incarnation, group_hash, number));
        assert_eq!(results, [true, false, false, true, true, false]);
        let numbers = 2..3 * MAX_STREAM_COUNT.get() as u64;
        assert!(numbers.clone().all(|number| admit_message(2, number, number)));
        assert!(!numbers.clone().any(|number| admit_message(2, number, number)));
        assert!(filter.streams.len() <= MAX_STREAM_COUNT.get());
    }
}
