//! Checks what each peer's subscriptions delivered of one group.

use super::membership::{Entitlement, Membership, SequenceSet};
use super::model::{Call, Group, Model, PrefixMaximum, Stream};
use super::order::Order;
use super::{Promise, Report};
use crate::history::{Event, GroupKind, Microseconds, Operation};

/// One peer as a receiver of one group.
struct Receiver<'a> {
    model: &'a Model<'a>,
    group: &'a Group<'a>,
    order: &'a Order<'a>,
    peer: &'a str,
    entitlement: &'a Entitlement,
    /// The peer's acks, in call order.
    acks: Vec<(&'a Call<'a>, u64)>,
    /// The highest sequence that the peer has declared processed, by an ack or a cursor, at each time.
    declared_cursors: PrefixMaximum<Microseconds, u64>,
}

pub fn check_deliveries(model: &Model, group: &Group, order: &Order, membership: &Membership, report: &mut Report) {
    for (&peer, entitlement) in &membership.0 {
        let acks = group.calls.iter().filter_map(|call| match call.operation {
            Operation::Ack { sequence, .. } if call.peer == peer => Some((call, *sequence)),
            _ => None,
        });
        let subscriptions = model.peers[peer].subscriptions.iter();
        let cursors = subscriptions.filter_map(|(time, cursors)| Some((*time, *cursors.get(group.name)?)));
        let declared_cursors =
            PrefixMaximum::new(acks.clone().map(|(call, sequence)| (call.call_time, sequence)).chain(cursors));
        let receiver = Receiver { model, group, order, peer, entitlement, acks: acks.collect(), declared_cursors };
        let streams = group.streams.get(peer).map_or(&[][..], Vec::as_slice);
        for stream in streams {
            receiver.check_stream(stream, report);
        }
        let positions =
            streams.iter().flat_map(|stream| &stream.events).map(|(time, event)| (*time, event.get_position()));
        // The ack of a membership event is not recorded, and covers the messages before that event.
        let event_cursors =
            PrefixMaximum::new(positions.filter_map(|(time, (sequence, id))| id.map(|_| (time, sequence))));
        receiver.check_receipts(&event_cursors, report);
        receiver.check_backups(&event_cursors, report);
        if !model.peers[peer].is_retired {
            receiver.check_completeness(streams, report);
        }
    }
}

impl Receiver<'_> {
    fn check_stream(&self, stream: &Stream, report: &mut Report) {
        let (subscribe_time, cursors) = self.model.peers[self.peer].subscriptions[stream.subscription_index];
        let cursor = cursors.get(self.group.name).copied();
        let is_answered = |(call, _): &(&Call, u64)| call.get_result().is_some() && call.return_time < subscribe_time;
        let durable_cursor = self.acks.iter().filter(|ack| is_answered(ack)).map(|ack| ack.1).max().unwrap_or(0);
        let concurrent_acks = &self.acks[self.acks.iter().rposition(is_answered).map_or(0, |index| index + 1)..];
        let mut position = cursor;
        for &(time, event) in &stream.events {
            let Some((first, last)) = event.get_range() else { continue };
            let mut add_violation = |promise, problem: String| {
                let (peer, group) = (self.peer, self.group.name);
                let (time, subscribe_time) = (self.model.format_time(time), self.model.format_time(subscribe_time));
                let subscription = format!("subscribed at {subscribe_time} with cursor {cursor:?}");
                report.add_violation(
                    promise,
                    format!("{peer} ({subscription}) received {event:?} in {group:?} at {time}{problem}"),
                );
            };
            match position {
                Some(position) if first <= position => {
                    add_violation(Promise::ExactlyOnce, format!(" after {position}"))
                }
                None if first <= durable_cursor => {
                    add_violation(Promise::DurableAck, format!(" after an answered ack of {durable_cursor}"));
                }
                _ => {}
            }
            let previous = position.unwrap_or_else(|| self.get_declared_cursor(time));
            if let Some(skipped) = self.find_skipped_sequence(previous, first, concurrent_acks, time) {
                add_violation(Promise::Delivery, format!(" after {previous}, without sequence {skipped}"));
            }
            match event {
                Event::Gap { reason, .. } => {
                    if let Err(problem) = self.check_gap(first, last, reason, time) {
                        add_violation(Promise::Gap, format!(", but {problem}"));
                    }
                }
                _ if !self.entitlement.allowed.contains(first) => {
                    add_violation(Promise::Membership, " as a non-member".into())
                }
                _ => {}
            }
            position = Some(last.max(position.unwrap_or(0)));
        }
    }

    /// Returns a sequence between `previous` and `next` that needed a message or a gap notice. Two kinds of acknowledged
    /// sequences need neither: those acknowledged during the subscription, and those of a membership that has ended.
    fn find_skipped_sequence(
        &self,
        previous: u64,
        next: u64,
        concurrent_acks: &[(&Call, u64)],
        time: Microseconds,
    ) -> Option<u64> {
        let find_required = |after: u64| self.entitlement.required.find_first(after + 1, next.saturating_sub(1));
        find_required(previous)?;
        let acknowledged = concurrent_acks.iter().filter(|(call, _)| call.call_time < time).map(|ack| ack.1).max();
        let membership_end = self.entitlement.membership_ends.find_maximum_below(time + self.model.clock_error);
        let forgotten = membership_end.unwrap_or(0).min(self.get_declared_cursor(time));
        find_required(previous.max(acknowledged.unwrap_or(0)).max(forgotten))
    }

    fn get_declared_cursor(&self, time: Microseconds) -> u64 {
        self.declared_cursors.find_maximum_below(time).unwrap_or(0)
    }

    fn check_gap(&self, first: u64, last: u64, reason: &str, time: Microseconds) -> Result<(), String> {
        let missed = self.entitlement.allowed.find_first(first, last).ok_or("it was owed none of these sequences")?;
        match reason {
            "acknowledged" if last <= self.get_declared_cursor(time) => Ok(()),
            "acknowledged" => Err(format!("it acknowledged only {}", self.get_declared_cursor(time))),
            "purged" if last <= self.order.get_purge_bound(self.group, time) => Ok(()),
            "purged" => Err("no purge has reached its last sequence".into()),
            "expired" => match self.find_longest_idle_period(missed, time) {
                period if period + self.model.clock_error >= self.model.retention => Ok(()),
                period => Err(format!("it made no progress for at most {period} us")),
            },
            _ => Err("that reason is not documented".into()),
        }
    }

    /// Returns an upper bound of the longest period before `end_time` in which `sequence` existed and no ack advanced.
    fn find_longest_idle_period(&self, sequence: u64, end_time: Microseconds) -> Microseconds {
        // A message that nobody observed was sent no earlier than its predecessor's call.
        let send = self.order.sends.range(..=sequence).next_back();
        let mut idle_start = send.map_or(0, |(_, call)| call.call_time);
        let mut longest = 0;
        for (ack, acknowledged) in self.acks.iter().filter(|(call, _)| call.get_result().is_some()) {
            // An ack at or above `sequence` reports progress that a cursor or an earlier expiry may have made already.
            let is_progress = *acknowledged < sequence && *acknowledged > self.get_declared_cursor(ack.call_time);
            if is_progress && ack.call_time > idle_start && ack.return_time < end_time {
                longest = longest.max(ack.return_time - idle_start);
                idle_start = ack.call_time;
            }
        }
        longest.max(end_time - idle_start)
    }

    /// A backup has each message from before its start that the peer had not acknowledged at its end, unless it can have expired.
    fn check_backups(&self, event_cursors: &PrefixMaximum<Microseconds, u64>, report: &mut Report) {
        if GroupKind::from_name(self.group.name) != GroupKind::Plain {
            return;
        }
        let pages = Vec::from_iter(self.group.pages.iter().filter(|(_, _, page)| page.is_restored));
        for pages in pages.chunk_by(|left, right| left.1 == right.1) {
            let (start_time, end_time) = (pages[0].2.call_time, pages[0].1 + self.model.clock_error);
            if end_time - self.model.start_time >= self.model.retention {
                continue;
            }
            let messages = pages.iter().flat_map(|(_, _, page)| &page.messages);
            let restored = SequenceSet::new(messages.filter_map(Event::get_range));
            let cursor =
                self.get_declared_cursor(end_time).max(event_cursors.find_maximum_below(end_time).unwrap_or(0));
            let sequences = cursor + 1..=self.order.get_sequence_at(start_time);
            let mut owed = sequences.filter(|sequence| self.entitlement.required.contains(*sequence));
            report.add_count("owed messages in backups", owed.clone().count() as u64);
            if let Some(sequence) = owed.find(|sequence| !restored.contains(*sequence)) {
                let (peer, group, time) = (self.peer, self.group.name, self.model.format_time(start_time));
                let description =
                    format!("the backup of {time} lacks sequence {sequence} of {group:?}, which {peer} is owed");
                report.add_violation(Promise::Backup, description);
            }
        }
    }

    fn check_receipts(&self, event_cursors: &PrefixMaximum<Microseconds, u64>, report: &mut Report) {
        let answered = self.acks.iter().filter(|(call, _)| call.get_result().is_some());
        let durable_cursors = PrefixMaximum::new(answered.map(|(call, sequence)| (call.return_time, *sequence)));
        for &(time, receipts) in &self.group.receipts {
            let (earliest, latest) = (receipts.call_time - self.model.clock_error, time + self.model.clock_error);
            let sequence = receipts.sequence;
            let is_possible = if receipts.pending.iter().any(|peer| peer == self.peer) {
                self.entitlement.allowed.contains(sequence)
                    && durable_cursors.find_maximum_below(earliest) < Some(sequence)
            } else {
                !self.entitlement.required.contains(sequence)
                    || self.get_declared_cursor(latest) >= sequence
                    || event_cursors.find_maximum_below(latest) >= Some(sequence)
            };
            if !is_possible {
                let (peer, group, time) = (self.peer, self.group.name, self.model.format_time(time));
                report.add_violation(
                    Promise::Receipts,
                    format!("{receipts:?} of {group:?} at {time} are wrong for {peer}"),
                );
            }
        }
    }

    fn check_completeness(&self, streams: &[Stream], report: &mut Report) {
        let events = streams.iter().flat_map(|stream| &stream.events);
        let received = SequenceSet::new(events.filter_map(|(_, event)| event.get_range()));
        let required = &self.entitlement.required;
        report.add_count("deliveries required", required.iter_sequences().count() as u64);
        let mut missing = required.iter_sequences().filter(|sequence| !received.contains(*sequence));
        if let Some(first) = missing.next() {
            let send = self.order.sends.get(&first).map(|call| self.model.format_call(call)).unwrap_or_default();
            let (peer, group, count) = (self.peer, self.group.name, missing.count() + 1);
            let description =
                format!("{peer} never received {count} messages of {group:?}, from sequence {first} {send}");
            report.add_violation(Promise::Delivery, description);
            report.is_incomplete = true;
        }
    }
}
