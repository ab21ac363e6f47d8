//! Checks that each skip of a group's sequences has a cause, and removes it, so that the other checks see consecutive ones.

use std::collections::{BTreeMap, HashMap};

use super::model::Model;
use super::order::iter_observations;
use super::{Promise, Report};
use crate::history::{Entry, Event, Microseconds, Name, Operation, Outcome, PageRange, Record};

/// A skip ends at a multiple of this.
const FLOOR_ALIGNMENT: u64 = 512;
/// Two floors differ by more. No recording leaves this many successive sequences of a group unobserved.
const MIN_SKIP_LENGTH: u64 = 1 << 16;
const MIN_FLOOR: u64 = 1 << 45;
const MAX_SEQUENCE: u64 = 1 << 53;
/// A floor counts the wall clock's time since 2020, in this many sequences per millisecond.
const FLOOR_RATE: u64 = 1024;
const FLOOR_EPOCH: Microseconds = 1_577_836_800_000_000;

/// The sequences above `after` and up to `floor`.
struct Skip {
    after: u64,
    floor: u64,
}

/// The skips of one group, in ascending order.
#[derive(Default)]
struct Skips(Vec<Skip>);

impl Skips {
    /// Replaces `sequence` by the number of unskipped sequences up to it.
    fn renumber_last(&self, sequence: &mut u64) {
        *sequence -= self.0.iter().map(|skip| skip.floor.min(*sequence).saturating_sub(skip.after)).sum::<u64>();
    }

    /// Like [`Self::renumber_last`], but a skipped sequence stands for the next one.
    fn renumber_first(&self, sequence: &mut u64) {
        if let Some(mut previous) = sequence.checked_sub(1) {
            self.renumber_last(&mut previous);
            *sequence = previous + 1;
        }
    }

    /// Returns the skip that includes `sequence` and the next sequence.
    fn find_enclosing_skip(&self, sequence: u64) -> Option<&Skip> {
        self.0.iter().find(|skip| skip.after < sequence && sequence < skip.floor)
    }

    fn renumber_event(&self, event: &mut Event) {
        match event {
            Event::Message { sequence, .. }
            | Event::DeletedMessage { sequence, .. }
            | Event::Left { last_sequence: sequence, .. } => self.renumber_last(sequence),
            Event::Joined { first_sequence, .. } => self.renumber_first(first_sequence),
            Event::Gap { first_sequence, last_sequence, .. } => {
                self.renumber_first(first_sequence);
                self.renumber_last(last_sequence);
            }
        }
    }

    fn renumber_range(&self, range: &mut PageRange) {
        match range {
            PageRange::State { last_sequence, .. } => self.renumber_last(last_sequence),
            PageRange::History { after, first_available_sequence, next_after } => {
                // Such an `after` names an undone message, which the page reports as missing.
                if self.find_enclosing_skip(*after).is_some_and(|skip| skip.floor + 1 == *first_available_sequence) {
                    *first_available_sequence = 0;
                }
                self.renumber_first(first_available_sequence);
                [after].into_iter().chain(next_after).for_each(|sequence| self.renumber_last(sequence));
            }
        }
    }
}

/// Returns `records` without their skips, or `None` if they have none.
pub fn remove_skips(records: &[Record], model: &Model, report: &mut Report) -> Option<Vec<Record>> {
    let mut skips = BTreeMap::<&str, Skips>::new();
    for group in model.groups.values() {
        let positions = group.iter_events().map(|(_, time, event)| (time, event.get_position().0));
        let mut observations =
            Vec::from_iter(iter_observations(group).chain(positions).map(|(time, sequence)| (sequence, time)));
        observations.sort_unstable();
        let (mut after, mut cause_count, mut first_observation_time) = (0, 0, Microseconds::MIN);
        for (sequence, time) in observations {
            if sequence >= MIN_FLOOR && sequence - after >= MIN_SKIP_LENGTH {
                let group_skips = &mut skips.entry(group.name).or_default().0;
                let floor = sequence - sequence % FLOOR_ALIGNMENT;
                group_skips.push(Skip { after, floor });
                // A primary that fails before it has served leaves its skip to a successor, which skips again.
                cause_count += usize::from(first_observation_time < get_floor_time(floor) - model.clock_error);
                first_observation_time = time;
                report.add_count("skips of a group", 1);
                if sequence >= MAX_SEQUENCE || cause_count > count_marker_losses(model, time) {
                    let (name, time) = (group.name, model.format_time(time));
                    let description = format!("{name:?} must not skip from {after} to {sequence}, as it has at {time}");
                    report.add_violation(Promise::OneOrder, description);
                }
            }
            if cause_count > 0 {
                first_observation_time = first_observation_time.min(time);
            }
            after = sequence;
        }
    }
    (!skips.is_empty()).then(|| renumber_records(records, &skips))
}

fn get_floor_time(floor: u64) -> Microseconds {
    FLOOR_EPOCH.saturating_add(((floor / FLOOR_RATE) as Microseconds).saturating_mul(1_000))
}

fn count_marker_losses(model: &Model, end_time: Microseconds) -> usize {
    model.marker_loss_times.iter().filter(|&&time| time <= end_time + model.clock_error).count()
}

fn renumber_records(records: &[Record], skips: &BTreeMap<&str, Skips>) -> Vec<Record> {
    let no_skips = Skips::default();
    let get_skips = |group: &Name| skips.get(group.as_str()).unwrap_or(&no_skips);
    let mut calls = HashMap::new();
    let mut records = records.to_vec();
    for Record { peer, entry, .. } in &mut records {
        match entry {
            Entry::Call { id, group, operation, .. } => {
                let skips = get_skips(group);
                let returns_first_sequence = matches!(operation, Operation::Create { .. } | Operation::Join { .. });
                calls.insert((peer.clone(), *id), (skips, returns_first_sequence));
                match operation {
                    Operation::Ack { sequence, .. } | Operation::DeleteMessage { sequence } => {
                        skips.renumber_last(sequence)
                    }
                    Operation::Send { expected_sequence: Some(sequence), .. } => skips.renumber_first(sequence),
                    _ => {}
                }
            }
            Entry::Return { id, outcome: Outcome::Acknowledged(sequence) } => match calls.get(&(peer.clone(), *id)) {
                Some((skips, true)) => skips.renumber_first(sequence),
                Some((skips, false)) => skips.renumber_last(sequence),
                None => {}
            },
            Entry::Subscribe { cursors } => {
                cursors.iter_mut().for_each(|(group, cursor)| get_skips(group).renumber_last(cursor))
            }
            Entry::Event { group, event } => get_skips(group).renumber_event(event),
            Entry::Page { group, page } => {
                page.messages.iter_mut().for_each(|message| get_skips(group).renumber_event(message));
                get_skips(group).renumber_range(&mut page.range);
            }
            Entry::Receipts { group, receipts } => get_skips(group).renumber_last(&mut receipts.sequence),
            _ => {}
        }
    }
    records
}
