//! Checks that devices get each other's messages once and in one order. Their groups have no purge and no expiry.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, Report};
use crate::history::{DeviceEntry, Entry, Outcome, Record};

/// The sender, and the number of its message.
type MessageId<'a> = (&'a str, u64);

/// The indexes are those of records. One process writes all of them.
#[derive(Default)]
struct Publication<'a> {
    group: &'a str,
    first_attempt_index: usize,
    last_attempt_index: usize,
    is_saved: Option<bool>,
    is_will: bool,
    /// For the will of a connection that had a CONNACK, the index of the device's next CONNACK.
    successor_index: Option<usize>,
    sequence: Option<u64>,
}

#[derive(Default)]
struct Device<'a> {
    subscribe_index: Option<usize>,
    has_ended: bool,
    /// The will of the last CONNECT, and that of the last connection with a CONNACK.
    next_will: Option<u64>,
    current_will: Option<u64>,
    received: BTreeSet<MessageId<'a>>,
    /// The highest sequence of each group, and that of the present connection.
    sequences: BTreeMap<&'a str, (u64, u64)>,
}

pub fn check_devices(records: &[Record], report: &mut Report) {
    let mut devices = BTreeMap::<&str, Device>::new();
    let mut publications = BTreeMap::<MessageId, Publication>::new();
    let mut messages = BTreeMap::<(&str, u64), MessageId>::new();
    for (index, Record { peer: name, entry, .. }) in records.iter().enumerate() {
        let Entry::Device(entry) = entry else { continue };
        let device = devices.entry(name).or_default();
        match *entry {
            DeviceEntry::Start => {}
            DeviceEntry::Will { ref group, message } => {
                device.next_will = Some(message);
                let will = Publication { group, first_attempt_index: index, is_will: true, ..Publication::default() };
                publications.insert((name, message), will);
            }
            DeviceEntry::Connected => {
                if let Some(message) = std::mem::replace(&mut device.current_will, device.next_will.take()) {
                    report.add_count("device wills that are due", 1);
                    publications.entry((name, message)).or_default().successor_index = Some(index);
                }
                report.add_count("device connections", 1);
                device.sequences.values_mut().for_each(|(_, sequence)| *sequence = 0);
            }
            DeviceEntry::Subscribed => device.subscribe_index = Some(index),
            DeviceEntry::WorkloadEnd => device.has_ended = true,
            DeviceEntry::Publish { ref group, message } => {
                let publication = Publication { group, first_attempt_index: index, ..Publication::default() };
                publications.entry((name, message)).or_insert(publication).last_attempt_index = index;
            }
            DeviceEntry::Answer { message, is_saved } => {
                publications.entry((name, message)).or_default().is_saved = Some(is_saved)
            }
            DeviceEntry::Delivery { ref group, sequence, ref sender, message, is_exactly_once } => {
                report.add_count("device deliveries", 1);
                let (id, is_new) = ((sender.as_str(), message), device.received.insert((sender, message)));
                let (highest, last) = device.sequences.entry(group).or_default();
                let problem = match publications.get_mut(&id).filter(|publication| publication.group == group) {
                    None => Some((Promise::Integrity, "was not published")),
                    Some(publication) => [
                        (
                            *publication.sequence.get_or_insert(sequence) != sequence,
                            Promise::Idempotency,
                            "is saved twice",
                        ),
                        (
                            *messages.entry((group, sequence)).or_insert(id) != id,
                            Promise::OneOrder,
                            "shares its sequence",
                        ),
                        (sequence <= *last || (is_exactly_once && !is_new), Promise::ExactlyOnce, "is repeated"),
                        (is_new && sequence < *highest, Promise::Delivery, "follows a later message"),
                    ]
                    .into_iter()
                    .find_map(|(is_violated, promise, text)| is_violated.then_some((promise, text))),
                };
                (*highest, *last) = (sequence.max(*highest), sequence);
                if let Some((promise, text)) = problem {
                    report.add_violation(promise, format!("{name}: {id:?} with sequence {sequence} of {group} {text}"));
                }
            }
        }
    }
    let may_be_refused = records.iter().any(|record| match &record.entry {
        Entry::Return { outcome: Outcome::Refused(code), .. } => code == "storage_full",
        entry => matches!(entry, Entry::Device(DeviceEntry::Answer { is_saved: false, .. })),
    });
    check_send_order(&publications, may_be_refused, report);
    check_will_order(&publications, report);
    for (id, publication) in &publications {
        let is_repeated = publication.first_attempt_index < publication.last_attempt_index;
        if publication.is_saved == Some(false) && !is_repeated && publication.sequence.is_some() {
            report.add_violation(Promise::Refusal, format!("the refused {id:?} was delivered"));
        }
    }
    let mut add_omission = |promise, description| {
        report.is_incomplete = true;
        report.add_violation(promise, description);
    };
    for (name, device) in &devices {
        if !device.has_ended
            || publications.iter().any(|(id, next)| id.0 == *name && next.is_saved.is_none() && !next.is_will)
        {
            add_omission(Promise::Recovery, format!("{name} has no answer to its last publication"));
        }
        let is_owed = |next: &Publication| {
            device.subscribe_index.is_some_and(|index| index < next.first_attempt_index)
                && (next.is_saved == Some(true)
                    || next.sequence.is_some()
                    || (next.successor_index.is_some() && !may_be_refused))
        };
        if let Some((id, _)) = publications.iter().find(|(id, next)| is_owed(next) && !device.received.contains(id)) {
            add_omission(Promise::Delivery, format!("{name} has not received {id:?}"));
        }
    }
}

/// A will precedes the publications of its device's later connections.
fn check_will_order(publications: &BTreeMap<MessageId, Publication>, report: &mut Report) {
    for (&id, will) in publications {
        let (Some(successor_index), Some(sequence)) = (will.successor_index, will.sequence) else { continue };
        let mut later = publications
            .range(id..=(id.0, u64::MAX))
            .map(|(_, next)| next)
            .filter(|next| !next.is_will && next.group == will.group && next.first_attempt_index > successor_index);
        if later.any(|next| next.sequence.is_some_and(|other| other < sequence)) {
            report.add_violation(Promise::SendOrder, format!("the will {id:?} follows a later connection's message"));
        }
    }
}

/// If `may_be_refused`, the repetition of a publication whose refusal was lost follows those that were pipelined behind it.
fn check_send_order(publications: &BTreeMap<MessageId, Publication>, may_be_refused: bool, report: &mut Report) {
    let mut previous = BTreeMap::new();
    for (id, publication) in publications.iter().filter(|(_, next)| next.sequence.is_some() && !next.is_will) {
        if let Some(earlier) = previous.insert((id.0, publication.group), publication)
            && earlier.sequence > publication.sequence
            && (!may_be_refused || earlier.last_attempt_index < publication.first_attempt_index)
        {
            report.add_violation(Promise::SendOrder, format!("{id:?} precedes an earlier message of its sender"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The device publishes the messages 1 and 2, of which the second gets `is_saved`. Each list of `connections` has the
    /// sequence and the number of each delivery.
    fn find_violations(is_saved: Option<bool>, is_exactly_once: bool, connections: &[&[(u64, u64)]]) -> Vec<Promise> {
        let mut entries = vec![DeviceEntry::Subscribed, DeviceEntry::WorkloadEnd];
        for (message, is_saved) in [(1, Some(true)), (2, is_saved)] {
            entries.push(DeviceEntry::Publish { group: "g".into(), message });
            entries.extend(is_saved.map(|is_saved| DeviceEntry::Answer { message, is_saved }));
        }
        for deliveries in connections {
            entries.push(DeviceEntry::Connected);
            entries.extend(deliveries.iter().map(|&delivery| create_delivery(delivery, is_exactly_once)));
        }
        check_entries(entries)
    }

    fn create_delivery((sequence, message): (u64, u64), is_exactly_once: bool) -> DeviceEntry {
        DeviceEntry::Delivery { group: "g".into(), sequence, sender: "d".into(), message, is_exactly_once }
    }

    fn check_entries(entries: Vec<DeviceEntry>) -> Vec<Promise> {
        let records =
            entries.into_iter().map(|entry| Record { time: 0, peer: "d".into(), entry: Entry::Device(entry) });
        let mut report = Report::default();
        check_devices(&Vec::from_iter(records), &mut report);
        report.violations.into_keys().collect()
    }

    #[test]
    fn will_of_an_ended_connection_arrives_once_and_before_later_publications() {
        for (has_connected, deliveries, expected) in [
            (true, &[(1, 1), (2, 2)][..], &[][..]),
            (false, &[(1, 2)], &[]),
            (true, &[(1, 2)], &[Promise::Delivery]),
            (true, &[(1, 2), (2, 1)], &[Promise::SendOrder]),
            (false, &[(1, 1), (2, 1), (3, 2)], &[Promise::Idempotency]),
        ] {
            let create_will = |message| DeviceEntry::Will { group: "g".into(), message };
            let mut entries = vec![DeviceEntry::Subscribed, DeviceEntry::WorkloadEnd, create_will(1)];
            entries.extend(has_connected.then_some(DeviceEntry::Connected));
            entries.extend([create_will(3), DeviceEntry::Connected]);
            entries.push(DeviceEntry::Publish { group: "g".into(), message: 2 });
            entries.push(DeviceEntry::Answer { message: 2, is_saved: true });
            entries.extend(deliveries.iter().map(|&delivery| create_delivery(delivery, false)));
            assert_eq!(check_entries(entries), expected, "{deliveries:?}");
        }
    }

    #[test]
    fn each_planted_anomaly_is_found() {
        let correct: &[_] = &[(1, 1), (2, 2)];
        assert_eq!(find_violations(Some(true), false, &[correct, correct]), []);
        assert_eq!(find_violations(Some(true), true, &[correct, correct]), [Promise::ExactlyOnce]);
        assert_eq!(find_violations(Some(false), false, &[correct]), [Promise::Refusal]);
        assert_eq!(find_violations(None, false, &[correct]), [Promise::Recovery]);
        for (connections, promise) in [
            (&[&[(1, 1)][..]][..], Promise::Delivery),
            (&[&[(2, 2)], correct], Promise::Delivery),
            (&[&[(1, 1), (2, 2), (2, 2)]], Promise::ExactlyOnce),
            (&[correct, &[(3, 2)]], Promise::Idempotency),
            (&[correct, &[(3, 3)]], Promise::Integrity),
            (&[&[(1, 1)], &[(1, 2)]], Promise::OneOrder),
            (&[&[(1, 2), (2, 1)]], Promise::SendOrder),
        ] {
            assert_eq!(find_violations(Some(true), false, connections), [promise], "{connections:?}");
        }
    }
}
