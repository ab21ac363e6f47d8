//! The records of a state, under entries that need not make sense.

use super::archive::ArchivedRecipient;
use super::entry::{CallEntry, Effect, Entry, GroupProgress};
use super::*;
use bytes::Bytes;
use listcast_group::{CreateOptions, GroupSettings, Position};
use listcast_replication::StateMachine;
use listcast_storage::{MemoryStorage, Read, Storage};
use listcast_wire::encode;
use proptest::prelude::*;
use std::collections::BTreeMap;

/// An action, a group and a peer.
type Step = (u8, u8, u8);

fn generate_steps() -> impl Strategy<Value = Vec<Step>> {
    prop::collection::vec((0..28u8, 0..4u8, 0..3u8), 0..200)
}

pub(super) fn read_archived(
    state: &ShardState,
    storage: &mut dyn Storage,
    peer: PeerId,
) -> Vec<(Locator, ArchivedRecipient)> {
    let read_row = |locator| {
        storage.start_read(Read::from_key(rows::get_archive_key(locator)), 1);
        let row = storage.poll_read()?.1.rows.pop();
        rows::decode_archive_row(
            locator,
            state.archive.find_page_record(locator).or(row.as_ref().map(|row| &*row.value))?,
        )
        .into_iter()
        .find(|next| next.0 == locator)
    };
    state.archive.iter_peer_locators(peer).filter_map(read_row).collect()
}

fn create_entry(state: &ShardState, storage: &mut dyn Storage, index: u64, (action, number, peer): Step) -> Entry {
    let (group, peer): (GroupName, _) = (format!("g{number}").parse().unwrap(), PeerId([peer; 16]));
    let (last_sequence, peers) = (state.get_sequence_bound(&group), vec![peer]);
    let settings = GroupSettings { history_ms: u64::from(number / 2) * 300, ..GroupSettings::default() };
    let effect = match action {
        0 | 1 => return Entry::Tick { clock: 50 * index, retention_millis: 200 },
        2 => return Entry::Expire { group, stalled_peers: peers.clone(), outdated_peers: peers },
        3 => return Entry::Archive { group, peers },
        4 => return Entry::ArchiveAbsent { group, peers: vec![(peer, 20 * index)] },
        23 if number % 2 == 0 => return Entry::AddPageRecords(state.archive.new_pages.clone()),
        23 => return Entry::ClearNotices(vec![(peer, index / 2)]),
        5 => return Entry::Restore(read_archived(state, storage, peer)),
        6 => return Entry::RemovePeers { version: index, groups: vec![(group, peers)] },
        7 => return Entry::ForgetCallers(peers),
        8 => {
            let recipients = vec![(peer, Position { sequence: last_sequence, event_id: index })];
            return Entry::Progress(vec![GroupProgress { group, recipients }]);
        }
        20 => return Entry::Upgrade,
        24 => return Entry::AdoptVersion6Rules,
        21 => return Entry::ExpireKeys(vec![group]),
        22 => return Entry::PurgeKeys(group),
        _ if state.find_live_group(&group).is_none() => {
            let options = CreateOptions { is_compact: number % 2 == 1, settings, ..CreateOptions::default() };
            Effect::Create { members: peers, options: options.into() }
        }
        25 | 26 if number % 2 == 1 => {
            let (payload, key) = (vec![0; index as usize % 3].into(), (index % 40).to_string());
            Effect::SendLeased { payload, key, idempotency_key: None, predecessor_sends: Box::default() }
        }
        27 => {
            let sequence = last_sequence.saturating_sub(index % 4);
            let tombstone = listcast_group::protocol::Message { sequence, is_deleted: true, ..Default::default() };
            Effect::DeleteMessage { tombstone: tombstone.into(), row_index: index }
        }
        9 => Effect::Delete,
        10 => Effect::Purge { kept_through: 0 },
        11 => Effect::Leave(peer),
        12 | 13 => Effect::Join(peer),
        _ => {
            let (payload, key) = (vec![0; index as usize % 3].into(), (number % 2 == 1).then(|| action.to_string()));
            Effect::Send { payload, key, idempotency_key: (action == 19).then(|| index.to_string()) }
        }
    };
    let (verdict, effect) = (Ok(last_sequence + 1), Some(effect));
    Entry::Call(CallEntry {
        caller: peer,
        incarnation: 1,
        counter: index,
        floor: index,
        session: None,
        group,
        verdict,
        effect,
        saved_at_ms: Some(index),
    })
}

pub(super) fn encode_records(state: &ShardState) -> BTreeMap<Bytes, Bytes> {
    let pages = std::iter::successors(Some(state.list_record_keys(0)), |page| Some(state.list_record_keys(page.1?)));
    pages.flat_map(|(keys, _)| keys).map(|key| (key.clone(), state.encode_record(&key))).collect()
}

/// Returns `None` if a record or the header is refused.
fn load_state(records: &BTreeMap<Bytes, Bytes>, header: &[u8]) -> Option<ShardState> {
    let mut state = ShardState::new(ShardId::ROOT);
    records.iter().try_for_each(|(key, value)| state.restore_record(key, value)).ok()?;
    state.restore_header(header).ok().map(|()| state)
}

fn run_checkpoint(state: &mut ShardState, storage: &mut dyn Storage, records: &mut BTreeMap<Bytes, Bytes>) {
    while let Some(key) = state.pop_dirty_record(storage) {
        records.insert(key.clone(), state.encode_record(&key));
    }
    records.retain(|_, value| !value.is_empty());
}

/// Applies a call of one peer at `index`, whose verdict is `sequence`.
pub(super) fn apply_effect(
    state: &mut ShardState,
    storage: &mut dyn Storage,
    index: u64,
    name: &str,
    sequence: u64,
    effect: Effect,
) {
    let (caller, group, verdict, effect) = (PeerId([1; 16]), name.parse().unwrap(), Ok(sequence), Some(effect));
    let call = CallEntry {
        caller,
        incarnation: 1,
        counter: index,
        floor: index,
        session: None,
        group,
        verdict,
        effect,
        saved_at_ms: None,
    };
    state.apply_entry(storage, index, Entry::Call(call));
}

#[test]
fn row_of_a_deleted_name_does_not_depend_on_the_sequence_floor_of_the_replica() {
    for sequence_floor in [0, 100] {
        let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
        state.header.generations.sequence_floor = sequence_floor;
        let create = Effect::Create { members: Vec::new(), options: Default::default() };
        apply_effect(&mut state, storage, 1, "room", 6, create);
        apply_effect(&mut state, storage, 2, "room", 5, Effect::Delete);
        storage.start_read(Read::from_key(rows::get_deleted_name_key(&"room".parse().unwrap())), 1);
        assert_eq!(storage.poll_read().unwrap().1.rows.pop().map(|row| row.value), Some(encode(&5u64)));
    }
}

#[test]
fn repeated_archiving_under_a_long_name_does_not_raise_the_live_size() {
    let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
    state.apply_entry(storage, 1, Entry::Upgrade);
    let (long_name, peer) = ("x".repeat(255), PeerId([2; 16]));
    let other_peers = (3..100).map(|number| PeerId([number; 16])).collect();
    for (index, name, peers) in [(2, "room", other_peers), (5, long_name.as_str(), vec![peer])] {
        let create = Effect::Create { members: peers.clone(), options: Box::default() };
        apply_effect(&mut state, storage, index, name, 1, create);
        apply_effect(&mut state, storage, index + 1, name, 0, Effect::Delete);
        state.apply_entry(storage, index + 2, Entry::Archive { group: name.parse().unwrap(), peers });
    }
    let expected_bytes = state.estimate_stored_bytes();
    for index in (8..100).step_by(2) {
        let recipients = read_archived(&state, storage, peer);
        state.apply_entry(storage, index, Entry::Restore(recipients));
        assert_eq!(state.archive.len(), 97);
        state.apply_entry(storage, index + 1, Entry::Archive { group: long_name.parse().unwrap(), peers: vec![peer] });
    }
    let actual_bytes = state.estimate_stored_bytes();
    assert!(actual_bytes.abs_diff(expected_bytes) <= 1, "{actual_bytes} bytes, expected {expected_bytes}");
}

/// Returns a state that format version 2 has stored: peer 2 was sent message 1 of "room" at index 3, and `effects` followed.
fn create_upgraded_state(effects: Vec<Effect>) -> (ShardState, GroupName) {
    let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
    let (name, peer): (GroupName, _) = ("room".parse().unwrap(), PeerId([2; 16]));
    state.apply_entry(storage, 1, Entry::Tick { clock: 0, retention_millis: 1000 });
    apply_effect(&mut state, storage, 2, "room", 1, Effect::Create { members: vec![peer], options: Box::default() });
    let send = Effect::Send { payload: Bytes::new(), key: None, idempotency_key: Some("a".into()) };
    apply_effect(&mut state, storage, 3, "room", 1, send);
    let recipients = vec![(peer, Position { sequence: 1, event_id: 2 })];
    state.apply_entry(storage, 4, Entry::Progress(vec![GroupProgress { group: name.clone(), recipients }]));
    (5..).zip(effects).for_each(|(index, effect)| apply_effect(&mut state, storage, index, "room", 2, effect));
    if state.groups.get(&name).unwrap().find_member(peer).is_none() {
        state.apply_entry(storage, 8, Entry::Archive { group: name.clone(), peers: vec![peer] });
    }
    state.groups.get_mut(&name).unwrap().clear_version_3_fields();
    state.apply_entry(storage, 9, Entry::Upgrade);
    (state, name)
}

#[test]
fn key_from_before_the_upgrade_has_a_known_origin_only_where_the_group_proves_it() {
    use group::KeyOrigin::*;
    let create_group = |members: &[u8], history_ms| {
        let options =
            CreateOptions { settings: GroupSettings { history_ms, ..Default::default() }, ..Default::default() };
        Effect::Create {
            members: members.iter().map(|&number| PeerId([number; 16])).collect(),
            options: options.into(),
        }
    };
    let replace_member = vec![Effect::Join(PeerId([3; 16])), Effect::Leave(PeerId([2; 16]))];
    let cases = [
        (create_group(&[2], 0), true, Vec::new(), LastGroup),
        (create_group(&[2], 0), false, replace_member.clone(), LastGroup),
        (create_group(&[2], 1000), true, replace_member.clone(), LastGroup),
        (create_group(&[], 1000), false, Vec::new(), LastGroup),
        (create_group(&[2], 0), true, vec![Effect::Delete], LastGroup),
        (create_group(&[2], 0), false, vec![Effect::Delete, create_group(&[3], 0)], Predecessor),
        (create_group(&[2], 0), true, replace_member, Unknown),
        (create_group(&[2], 0), true, vec![Effect::Delete, create_group(&[3], 0)], Unknown),
        (create_group(&[], 1000), false, vec![Effect::Delete, create_group(&[], 1000)], Unknown),
        (create_group(&[], 0), false, vec![Effect::Delete, create_group(&[], 0)], Unknown),
    ];
    for (case_index, (creation, is_acknowledged, effects, expected)) in cases.into_iter().enumerate() {
        let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
        let (name, peer): (GroupName, _) = ("room".parse().unwrap(), PeerId([2; 16]));
        let send = Effect::Send { payload: Bytes::new(), key: None, idempotency_key: Some("a".into()) };
        (2..).zip([creation, send]).for_each(|(index, next)| apply_effect(&mut state, storage, index, "room", 1, next));
        let recipients = vec![(peer, Position { sequence: is_acknowledged.into(), event_id: 2 })];
        state.apply_entry(storage, 4, Entry::Progress(vec![GroupProgress { group: name.clone(), recipients }]));
        (5..).zip(effects).for_each(|(index, effect)| apply_effect(&mut state, storage, index, "room", 2, effect));
        state.groups.get_mut(&name).unwrap().clear_version_3_fields();
        state.apply_entry(storage, 9, Entry::Upgrade);
        let find_origin = |sequence, row_index| {
            let send = rows::KeyedSend { sequence, digest: Some(0), is_renewed: false };
            state.groups.get(&name).unwrap().find_key_origin((send, row_index), &state.header)
        };
        assert_eq!([find_origin(1, 3), find_origin(2, 10)], [expected, LastGroup], "case {case_index}");
    }
}

#[test]
fn restored_recipients_of_a_large_group_cause_a_trim_only_when_the_archive_retains_less() {
    let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
    let name: GroupName = "room".parse().unwrap();
    let members = Vec::from_iter((1..=600u128).map(|number| PeerId(number.to_be_bytes())));
    state.apply_entry(storage, 1, Entry::Upgrade);
    apply_effect(
        &mut state,
        storage,
        2,
        "room",
        1,
        Effect::Create { members: members.clone(), options: Box::default() },
    );
    let send = Effect::Send { payload: Bytes::new(), key: None, idempotency_key: None };
    apply_effect(&mut state, storage, 3, "room", 1, send);
    apply_effect(&mut state, storage, 4, "room", 1, Effect::Delete);
    state.apply_entry(storage, 5, Entry::Archive { group: name.clone(), peers: members[..2].to_vec() });
    let is_trim_deferred = [6, 7].map(|index| {
        let restoration = Entry::Restore(read_archived(&state, storage, members[index as usize - 6]));
        state.apply_entry(storage, index, restoration);
        state.groups.get(&name).unwrap().needs_trim()
    });
    assert_eq!(is_trim_deferred, [true, false]);
    assert!(state.groups.get(&name).unwrap().is_retained(1));
}

#[test]
fn page_is_dead_once_a_later_page_has_its_address() {
    let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
    let (name, peer): (GroupName, _) = ("room".parse().unwrap(), PeerId([2; 16]));
    apply_effect(&mut state, storage, 1, "room", 1, Effect::Create { members: vec![peer], options: Box::default() });
    let archiving = Entry::ArchiveAbsent { group: name.clone(), peers: vec![(peer, 0)] };
    state.apply_entry(storage, 2, archiving.clone());
    let restoration = Entry::Restore(read_archived(&state, storage, peer));
    (3..).zip([restoration, archiving]).for_each(|(index, entry)| state.apply_entry(storage, index, entry));
    let key = rows::get_archive_key(Locator::for_member(&name, 0, peer));
    assert_eq!([2, 4].map(|index| state.is_row_live(&key, index)), [false, true]);
    assert!(load_state(&encode_records(&state), &state.encode_header()).unwrap().is_row_live(&key, 4));
}

#[test]
fn receipts_restore_a_reader_that_was_archived_before_the_upgrade() {
    let (state, name) = create_upgraded_state(vec![Effect::Leave(PeerId([2; 16]))]);
    let has_recipient = |sequence| state.may_have_archived_recipient(&state.groups[&name], sequence);
    assert_eq!(([1, Sequence::MAX].map(has_recipient), state.list_all_archived(&name).len()), ([true, false], 1));
}

#[test]
fn key_from_before_the_upgrade_lasts_for_the_longer_period_of_its_group() {
    let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
    state.apply_entry(storage, 1, Entry::Tick { clock: 0, retention_millis: 1000 });
    let sends = [("short", None, 3), ("long", Some(9000), 5), ("raised", None, 7)];
    let create_settings = |retention_ms| GroupSettings { retention_ms, ..Default::default() };
    for (name, retention_ms, index) in sends {
        let options = CreateOptions { settings: create_settings(retention_ms), ..Default::default() }.into();
        apply_effect(&mut state, storage, index - 1, name, 1, Effect::Create { members: Vec::new(), options });
        let send = Effect::Send { payload: Bytes::new(), key: None, idempotency_key: Some("a".into()) };
        apply_effect(&mut state, storage, index, name, 1, send);
    }
    state.apply_entry(storage, 8, Entry::Upgrade);
    apply_effect(&mut state, storage, 9, "raised", 0, Effect::Configure(create_settings(Some(9000))));
    let stages = [(900, [true; 3]), (9000, [false, true, true]), (9200, [false; 3])];
    for (index, (clock, expected)) in (10..).step_by(2).zip(stages) {
        state.apply_entry(storage, index, Entry::Tick { clock, retention_millis: 1000 });
        state.apply_entry(storage, index + 1, Entry::ExpireKeys(sends.map(|(name, ..)| name.parse().unwrap()).into()));
        let get_key = |name: &str| rows::get_idempotency_key(&name.parse().unwrap(), PeerId([1; 16]), "a");
        assert_eq!(sends.map(|(name, _, index)| state.is_row_live(&get_key(name), index)), expected);
    }
}

#[test]
fn checkpoint_of_a_large_group_stores_only_the_changed_parts() {
    let (storage, mut state, mut records) =
        (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT), BTreeMap::new());
    let mut index = 0;
    let mut apply_step = |state: &mut ShardState, storage: &mut MemoryStorage, action, key: u64| {
        index += 1;
        let mut entry = create_entry(state, storage, index, (action, 1, 0));
        if let Entry::Call(CallEntry { effect: Some(Effect::SendLeased { payload, key: name, .. }), .. }) = &mut entry {
            (*payload, *name) = ("value".into(), format!("key-{key}"));
        }
        state.apply_entry(storage, index, entry);
    };
    [20, 24, 12].into_iter().for_each(|action| apply_step(&mut state, storage, action, 0));
    for key in 0..20_000 {
        [25, 27].into_iter().for_each(|action| apply_step(&mut state, storage, action, key));
    }
    run_checkpoint(&mut state, storage, &mut records);
    let mut state = load_state(&records, &state.encode_header()).unwrap();
    [25, 27].into_iter().for_each(|action| apply_step(&mut state, storage, action, 7));
    let mut changed = BTreeMap::new();
    run_checkpoint(&mut state, storage, &mut changed);
    let count_bytes = |records: &BTreeMap<Bytes, Bytes>| records.values().map(Bytes::len).sum::<usize>();
    assert!(count_bytes(&changed) < 10_000 && count_bytes(&records) > 1_000_000, "{}", count_bytes(&changed));
    records.extend(changed);
    let get_sizes = |state: &ShardState| state.groups.get(&"g1".parse::<GroupName>().unwrap()).unwrap().get_sizes();
    assert_eq!(get_sizes(&load_state(&records, &state.encode_header()).unwrap()), get_sizes(&state));
    assert!(records == encode_records(&state));

    state.apply_entry(storage, 50_000, Entry::DropGroup("g1".parse().unwrap()));
    run_checkpoint(&mut state, storage, &mut records);
    assert!(records.keys().all(|key| key[8] == rows::kind::CALLER));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn restarts_and_splits_change_no_record(steps in generate_steps(), checkpoint_interval in 1..40u64, has_parts: bool) {
        listcast_wire::ThresholdKind::set_lowered(if has_parts { &[listcast_wire::ThresholdKind::Snapshot] } else { &[] });
        let (storage, mut records) = (&mut MemoryStorage::new(), BTreeMap::new());
        let [mut expected, mut restarted] = [ShardId::ROOT; 2].map(ShardState::new);
        for (index, step) in (1..).zip(steps) {
            let entry = create_entry(&expected, storage, index, step);
            restarted.apply_encoded_entry(storage, index, &entry.encode()).unwrap();
            expected.apply_entry(storage, index, entry);
            if index % checkpoint_interval == 0 {
                run_checkpoint(&mut restarted, storage, &mut records);
                restarted = load_state(&records, &restarted.encode_header()).unwrap();
                prop_assert_eq!(restarted.sizes, Sizes { unstored_bytes: 0, ..expected.sizes });
            }
        }
        let mut upper_half = restarted.split_off(ShardId::ROOT.get_children().unwrap());
        let mut split_records = BTreeMap::new();
        for half in [&mut restarted, &mut upper_half] {
            run_checkpoint(half, storage, &mut records);
            split_records.extend(encode_records(half));
            prop_assert_eq!(half.sizes.unstored_bytes, 0);
        }
        prop_assert_eq!(&records, &split_records);
        let is_kept = |(key, value): (&Bytes, _)| key[8] == rows::kind::LOCATORS || records.get(key) == Some(value);
        prop_assert!(encode_records(&expected).iter().all(is_kept));
        for peer in (0..3).map(|number| PeerId([number; 16])) {
            let halves = [&restarted, &upper_half].map(|half| half.archive.iter_peer_locators(peer));
            prop_assert!(itertools::kmerge(halves).eq(expected.archive.iter_peer_locators(peer)));
        }
    }

    #[test]
    fn cached_ranges_agree_with_the_recipients(steps in generate_steps()) {
        listcast_wire::ThresholdKind::set_lowered(&[listcast_wire::ThresholdKind::Scan]);
        let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
        for (index, step) in (2..).step_by(2).zip(steps) {
            let entry = create_entry(&state, storage, index, step);
            // A primary restores a peer before it joins.
            if let Entry::Call(CallEntry { effect: Some(Effect::Create { .. } | Effect::Join(_)), caller, .. }) = entry {
                let recipients = read_archived(&state, storage, caller);
                state.apply_entry(storage, index - 1, Entry::Restore(recipients));
            }
            state.apply_entry(storage, index, entry);
            state.groups.iter_mut().for_each(|(_, group)| group.assert_owed_ranges_are_exact());
        }
    }

    #[test]
    fn extreme_integer_in_a_record_or_an_entry_causes_no_panic(
        steps in generate_steps(),
        offsets in prop::collection::vec(any::<prop::sample::Index>(), 200),
        value in prop_oneof![0..4u64, Just(entry::MAX_COUNTER - 1), Just(u64::MAX)],
    ) {
        listcast_wire::ThresholdKind::set_lowered(&[listcast_wire::ThresholdKind::Snapshot]);
        let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
        for ((index, step), offset) in (1..).zip(steps).zip(offsets) {
            let corrupt = |bytes: &[u8]| {
                let (before, after) = bytes.split_at(offset.index(bytes.len()));
                Bytes::from([before, &encode(&value), &after[1..]].concat())
            };
            let entry = create_entry(&state, storage, index, step).encode();
            _ = state.apply_encoded_entry(storage, index, &if index % 5 == 0 { corrupt(&entry) } else { entry });
            let (mut records, mut header) = (encode_records(&state), state.encode_header());
            let target = records.values_mut().chain([&mut header]).nth(index as usize % 24);
if let Some(bytes) = target {
                *bytes = corrupt(bytes);
                state = load_state(&records, &header).unwrap_or(state);
            }
            for (_, group) in state.groups.iter_mut() {
                _ = group.get_release_clock(&state.header);
                _ = group.iter_releasable_history(None).count() + group.iter_retained(0, Sequence::MAX).count();
                for recipient in group.iter_recipients() {
                    _ = (group.find_first_expiry_clock(&state.header), group.can_archive(recipient, &state.header));
                }
            }
        }
    }
}
