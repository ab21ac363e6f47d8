//! Compares a group with a model that lists every owed message.

use super::*;
use crate::state::Header;
use listcast_group::MAX_UNCONFIRMED_MEMBERSHIPS;
use listcast_group::protocol::Message;
use listcast_wire::{decode_tagged, encode_tagged};
use proptest::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

const PEER: PeerId = PeerId([1; 16]);

fn add_next_message(group: &mut Group, key: Option<u8>, payload: &'static str) {
    let (sequence, key) = (group.last_sequence + 1, key.map(|key| key.to_string()));
    let message = Message { sequence, key, payload: payload.into(), ..Message::default() };
    group.add_message(StoredMessage { log_index: 0, message }, &Header::default());
}

fn apply_ack(group: &mut Group, peer: PeerId, sequence: Sequence, event_id: u64) {
    if let Some(recipient) = group.find_recipient(peer) {
        group.acknowledge_position(peer, recipient.acknowledged.advance(&recipient.intervals, sequence, event_id), 0);
    }
}

fn list_retained(group: &Group) -> BTreeSet<Sequence> {
    group.iter_retained(0, Sequence::MAX).flat_map(|(first, last)| first..=last).collect()
}

#[test]
fn interval_outlives_leave_until_messages_and_leave_are_acknowledged() {
    let mut group = Group::default();
    group.add_member(PEER, 1, 0);
    add_next_message(&mut group, None, "x");
    group.remove_member(PEER, 3);
    for (sequence, event_id, expected_count) in [(0, 3, 1), (1, 0, 1), (1, 3, 0)] {
        apply_ack(&mut group, PEER, sequence, event_id);
        let recipient = group.find_recipient(PEER).unwrap();
        assert_eq!((recipient.get_first_owed(1).is_some(), recipient.intervals.len()), (sequence == 0, expected_count));
        assert_eq!(recipient.get_last_sequence(), 1);
    }
}

#[test]
fn ended_filter_keeps_its_last_value_until_the_ack() {
    let mut group = Group { is_compact: true, ..Group::default() };
    group.add_member(PEER, 1, 0);
    add_next_message(&mut group, Some(1), "owed");
    group.end_filter(PEER);
    ["skipped", "current"].into_iter().for_each(|payload| add_next_message(&mut group, Some(1), payload));
    let mut group: Group = decode_tagged(&encode_tagged(&group)).unwrap();
    for (sequence, expected) in [(0, &[1, 3][..]), (1, &[3])] {
        apply_ack(&mut group, PEER, sequence, 0);
        group.trim_messages(&Header::default());
        assert_eq!(Vec::from_iter(list_retained(&group)), expected);
    }
    assert!(group.get_extras().ended_filter_ranges.is_empty());
}

#[test]
fn purge_is_stored_once_per_group() {
    let (mut group, peers) = (Group::default(), (1..=1000u128).map(|number| PeerId(number.to_be_bytes())));
    for (join_index, peer) in (1..).zip(peers.clone()) {
        group.add_member(peer, join_index, 0);
        add_next_message(&mut group, None, "x");
    }
    let initial_bytes = encode_tagged(&group).len();
    group.purge_messages(0, 2000, &Header { upgrade_index: Some(0), ..Header::default() });
    let bytes = encode_tagged(&group);
    // Each member stores the end of its gap, and the index of the shared details.
    assert!(bytes.len() < initial_bytes + 3 * 1000, "{initial_bytes} bytes became {}", bytes.len());
    let decoded: Group = decode_tagged(&bytes).unwrap();
    for (first_sequence, peer) in (1..).zip(peers) {
        assert_eq!(decoded.find_recipient(peer).unwrap().get_purged_ranges(), [(first_sequence, 1000)]);
    }
}

#[test]
fn position_beyond_the_last_message_has_no_effect() {
    let mut group = Group::default();
    group.add_member(PEER, 1, 0);
    add_next_message(&mut group, None, "x");
    group.acknowledge_position(PEER, Position::from_sequence(10), 0);
    assert!(group.find_recipient(PEER).unwrap().get_first_owed(1).is_some());
}

#[test]
fn unacknowledged_memberships_prevent_a_rejoin_at_their_limit() {
    for (message_interval, is_purged, can_replay) in [(1, false, false), (1, true, true), (2, false, true)] {
        let mut group = Group::default();
        for number in 0..MAX_UNCONFIRMED_MEMBERSHIPS as u64 {
            assert!(group.find_recipient(PEER).is_none_or(Recipient::can_rejoin));
            group.add_member(PEER, 2 * number + 1, 0);
            (number % message_interval == 0).then(|| add_next_message(&mut group, None, "x"));
            group.remove_member(PEER, 2 * number + 2);
        }
        is_purged.then(|| group.purge_messages(0, 1, &Header::default()));
        assert!(!group.find_recipient(PEER).unwrap().can_rejoin());
        // Format version 2 has logged such joins.
        if can_replay {
            group.add_member(PEER, 9999, 0);
            let intervals = &group.find_recipient(PEER).unwrap().intervals;
            let ranges = intervals.iter().filter_map(|interval| interval.get_overlap(0, group.last_sequence));
            assert_eq!(intervals.len(), MAX_UNCONFIRMED_MEMBERSHIPS);
            assert!(ranges.flat_map(|(first, last)| first..=last).eq(1..=group.last_sequence));
        }
        apply_ack(&mut group, PEER, 3, 0);
        assert!(group.find_recipient(PEER).unwrap().can_rejoin());
    }
}

#[test]
fn backlog_of_a_million_messages_has_few_spans() {
    let mut backlog = Backlog::default();
    (1..=1_000_000).for_each(|sequence| backlog.push_message(sequence, 232, sequence * 86, 86_400_000 / 16));
    assert!(backlog.get_spans_after(0).len() < 128);
    backlog.retain_ranges(&[(400_001, Sequence::MAX)]);
    assert_eq!((backlog.message_count, backlog.byte_count), (600_000, 600_000 * 232));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    /// In a compact group, a membership is owed each key's last message within it, and each key's value is retained.
    #[test]
    fn retains_the_owed_messages(is_compact: bool, steps in prop::collection::vec((0..6u8, 0..4u8, 0..40u64), 0..120)) {
        let mut group = Group::default();
        let (mut join_indexes, mut owed, mut values) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let final_acks = (0..4).map(|number| (2, number, Sequence::MAX));
        for (log_index, (action, number, cursor)) in (1..).zip(steps.into_iter().chain(final_acks)) {
            let (peer, sequence) = (PeerId([number; 16]), group.last_sequence + 1);
            match action {
                0 => {
                    group.add_member(peer, log_index, 0);
                    join_indexes.entry(peer).or_insert(log_index);
                }
                1 if join_indexes.remove(&peer).is_some() => group.remove_member(peer, log_index),
                2 => {
                    apply_ack(&mut group, peer, cursor.min(sequence - 1), log_index);
                    owed.retain(|&(owner, _, _), sequence| owner != peer || *sequence > cursor);
                }
                _ => {
                    add_next_message(&mut group, is_compact.then_some(number), if action == 5 { "" } else { "x" });
                    let key = if is_compact { number.into() } else { sequence };
                    owed.extend(join_indexes.iter().map(|(&member, &index)| ((member, index, key), sequence)));
                    values.insert(key, (is_compact && action != 5).then_some(sequence));
                }
            }
            group.trim_messages(&Header::default());
            let expected: BTreeSet<Sequence> = owed.values().chain(values.values().flatten()).copied().collect();
            let retained = list_retained(&group);
            // Overlapping ended memberships may keep a replaced value a little longer than either needs.
            let is_exact = if is_compact && !owed.is_empty() { retained.is_superset(&expected) } else { retained == expected };
            prop_assert!(is_exact, "{retained:?} instead of {expected:?}");
            prop_assert!((1..=sequence).all(|next| group.is_retained(next) == retained.contains(&next)));
            prop_assert!(retained.iter().all(|&next| group.find_unstored(next).is_some()));
            let decoded: Group = decode_tagged(&encode_tagged(&group)).unwrap();
            prop_assert!(decoded.is_valid() && decoded.get_sizes().message_count == retained.len() as u64);
        }
    }
}
