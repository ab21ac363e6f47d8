//! The log entries, records and rows that each release has stored.
//!
//! A golden file is a log with checkpoints. One replica may load a checkpoint while another replays the entries before
//! it, so both must give the same state.

mod devices;

use super::call_history::RequestDigest;
use super::entry::{CallEntry, EarlierKeys, Effect, Entry, GroupProgress};
use super::extents::{self, PackedSegment, SegmentPacker};
use super::key_extents::SealedKey;
use super::segments::{Placement, Segment, SegmentEntry};
use super::tests::{encode_records, read_archived};
use super::{ShardState, rows};
use bytes::Bytes;
use listcast_directory::{LogPosition, ShardId};
use listcast_golden::{Line, assert_all_variants, read_files};
use listcast_group::protocol::Message;
use listcast_group::{
    CreateOptions, GroupName, GroupSettings, Operation, Position, Refusal, RefusalReason, SessionId, SessionTag,
};
use listcast_holder::{SegmentId, UniqueId};
use listcast_replication::StateMachine;
use listcast_storage::{KeyRange, MemoryStorage, Read, Region, Row, Storage};
use listcast_wire::{PeerId, encode, encode_tagged};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

const LOG_COUNT: u64 = 6;
/// These further logs also have the entries of devices.
const DEVICE_LOG_COUNT: u64 = 2;
const ENTRY_COUNT: u64 = 300;
const CHECKPOINT_INTERVAL: u64 = 60;
/// The entries before it follow the rules of format version 2.
const UPGRADE_INDEX: u64 = 30;
/// The entries before it follow the rules of protocol version 5.
const VERSION_6_INDEX: u64 = 130;
const SEALED_MESSAGES: [(u64, Bytes); 2] = [(1, Bytes::from_static(b"first")), (2, Bytes::from_static(b"second"))];
const PEERS: [PeerId; 4] = [PeerId([1; 16]), PeerId([2; 16]), PeerId([3; 16]), PeerId([4; 16])];

/// Returns a segment with the messages 1 and 2 of `g0`, and an idempotency key of `g1`.
fn pack_segment() -> PackedSegment {
    let mut packer = SegmentPacker::new(0);
    SEALED_MESSAGES
        .into_iter()
        .for_each(|(sequence, value)| packer.add_message("g0".parse().unwrap(), sequence, value));
    let name = "g1".parse().unwrap();
    let (key, value) = (rows::get_idempotency_key(&name, PEERS[0], "key").into(), Bytes::from_static(b"\x01\0"));
    packer.add_key(&name, 300, SealedKey::from_row(&Row { key, index: UPGRADE_INDEX + 9, value }).unwrap());
    packer.finish_segment().unwrap()
}

fn create_segment_entry(state: &ShardState, index: u64, peer: PeerId, variety: u8) -> SegmentEntry {
    let id = UniqueId { shard: state.shard, position: LogPosition { epoch: 2, index }, counter: 3 };
    let placements = vec![Placement { peer, id, is_evictable: index.is_multiple_of(2) }];
    let first_index = state.segments.iter_segments().next().map_or(0, |(index, _)| index);
    match variety % 8 {
        0 if state.header.sealing.keys.is_none() && index.is_multiple_of(2) => SegmentEntry::SealKeys,
        0 => SegmentEntry::StartRun,
        1 if index.is_multiple_of(2) => SegmentEntry::DropRows,
        1 => SegmentEntry::FinishRun,
        2 => SegmentEntry::SetHolders { index: first_index, placements },
        3 => SegmentEntry::RemoveSegment(first_index),
        4 => SegmentEntry::RecordLoss,
        remainder => {
            let PackedSegment { data, list_offset, extents } = pack_segment();
            let id = SegmentId { origin: id, data_bytes: data.len() as u32 };
            let region = Region { keys: KeyRange::all(), indexes: 1..=index - 1 };
            let segment = Segment { id, region, list_offset, placements, needs_erasure: false }.into();
            SegmentEntry::AddSegment {
                segment,
                extents,
                replaced: Vec::from_iter((remainder == 5).then_some(first_index)),
            }
        }
    }
}

/// The entries need not make sense. Together they have every variant, and set every stored field.
fn create_entry(state: &ShardState, storage: &mut dyn Storage, index: u64, random: u64) -> Entry {
    let [action, number, peer_number, variety, ..] = random.to_le_bytes();
    let (number, peer) = (number % 3, PEERS[usize::from(peer_number) % PEERS.len()]);
    let group: GroupName = format!("g{number}").parse().unwrap();
    let (last_sequence, peers) = (state.get_sequence_bound(&group), vec![peer]);
    let settings = GroupSettings {
        retention_ms: (variety % 3 == 0).then_some(700),
        max_bytes: (variety % 5 == 0).then_some(9000),
        history_ms: u64::from(number / 2) * 300,
        is_public: index > ENTRY_COUNT / 2 && variety % 2 == 0,
    };
    let (payload, key) = (Bytes::from(vec![7; index as usize % 3]), (number == 1).then(|| (variety % 4).to_string()));
    let send =
        (rows::KeyedSend { sequence: last_sequence, digest: Some(random), is_renewed: variety % 2 == 0 }, index / 2);
    let effect = match action % 64 {
        _ if index == UPGRADE_INDEX => return Entry::Upgrade,
        _ if index == VERSION_6_INDEX => return Entry::AdoptVersion6Rules,
        _ if index == ENTRY_COUNT - 3 => return Entry::AddPageRecords(state.archive.new_pages.clone()),
        _ if index == ENTRY_COUNT - 2 => return Entry::ForgetSessions(peers),
        _ if index == ENTRY_COUNT - 1 => return Entry::DropGroup(group),
        0..=5 => return Entry::Tick { clock: 50 * index, retention_millis: 400 },
        6..=8 => return Entry::Expire { group, stalled_peers: peers.clone(), outdated_peers: peers },
        9..=13 if index < UPGRADE_INDEX => return Entry::Archive { group, peers },
        9..=13 => return Entry::ArchiveAbsent { group, peers: vec![(peer, 20 * index)] },
        14..=16 => return Entry::Restore(read_archived(state, storage, peer)),
        17 => return Entry::RemovePeers { version: index, groups: vec![(group, peers)] },
        18 => return Entry::ForgetCallers(peers),
        19 | 20 => {
            let recipients = vec![(peer, Position { sequence: last_sequence, event_id: index })];
            return Entry::Progress(vec![GroupProgress { group, recipients }]);
        }
        21 => return Entry::ReleaseHistory { group, through: last_sequence.saturating_sub(1) },
        22 => return Entry::FoldNames,
        23 if !(UPGRADE_INDEX..ENTRY_COUNT - 20).contains(&index) => {
            return Entry::DropLocators(state.archive.iter_peer_locators(peer).take(1).collect());
        }
        24 if index > UPGRADE_INDEX => return Entry::ExpireKeys(vec![group]),
        25 if index > UPGRADE_INDEX => return Entry::PurgeKeys(group),
        26 if index > UPGRADE_INDEX => return Entry::ClearNotices(vec![(peer, index / 2)]),
        // The filter of folded notices takes 32 KiB of each later header.
        27 if index > ENTRY_COUNT - 20 => return Entry::FoldNotices(peers),
        28 if index > ENTRY_COUNT - 40 => return Entry::UnfoldNotice(peer),
        29 if index > UPGRADE_INDEX => return Entry::AddSpanBoundary(index, random),
        30 if index > UPGRADE_INDEX => {
            return Entry::RecordIdleness { group, peer, incarnation: index / 40, idle_millis: 9000 + index };
        }
        31 if index > UPGRADE_INDEX => {
            return Entry::CountEarlierKeys {
                end_prefix: index as u32,
                groups: vec![(
                    group,
                    vec![EarlierKeys { first_index: 2, last_index: 9, last_clock: 400, key_count: 3 }],
                )],
            };
        }
        32 if index > UPGRADE_INDEX => {
            return Entry::RenewKey { group, sender: peer, idempotency_key: "old".into(), send };
        }
        50..=52 if index > UPGRADE_INDEX => return Entry::Segments(create_segment_entry(state, index, peer, variety)),
        63 if index > UPGRADE_INDEX => {
            let key = state.groups.get(&group).and_then(|group| group.find_ended_lease()).map_or("0", |(key, _)| key);
            return Entry::RemoveLeasedKey {
                key: key.into(),
                group,
                sequence: last_sequence + 1,
                saved_at_ms: Some(index),
            };
        }
        62 if index > ENTRY_COUNT / 2 => {
            let tombstone =
                Message { sequence: last_sequence, sender: peer, key, is_deleted: true, ..Message::default() };
            Some(Effect::DeleteMessage { tombstone: tombstone.into(), row_index: index / 2 })
        }
        33 => None,
        _ if state.find_live_group(&group).is_none() => {
            let options = CreateOptions {
                is_open: number == 0,
                is_compact: number == 1,
                admins: PEERS[..usize::from(number)].into(),
                settings,
            };
            Some(Effect::Create { members: PEERS[usize::from(variety % 3)..].into(), options: options.into() })
        }
        34 => Some(Effect::Delete),
        35 | 36 => Some(Effect::Purge { kept_through: last_sequence * u64::from(variety % 2) / 2 }),
        37..=39 => Some(Effect::Leave(peer)),
        40..=44 => Some(Effect::Join(peer)),
        45 => Some(Effect::Ack { event_id: index }),
        46 => Some(Effect::SetAdmin { peer, is_admin: variety % 2 == 0 }),
        47 => Some(Effect::ReplaceAdmins(peers)),
        48 => Some(Effect::Configure(settings)),
        49 if index > UPGRADE_INDEX => Some(Effect::SendWithReusedKey {
            payload,
            key,
            idempotency_key: Some("reused".into()),
            predecessor_sends: [send].into(),
        }),
        _ if let Some(key) = key.clone().filter(|_| index > UPGRADE_INDEX && variety % 3 > 0) => {
            Some(Effect::SendLeased { payload, key, idempotency_key: None, predecessor_sends: [].into() })
        }
        _ => Some(Effect::Send { payload, key, idempotency_key: (variety % 4 == 0).then(|| index.to_string()) }),
    };
    let verdict = match effect {
        None => Err(Refusal { reason: RefusalReason::MaxBytesReached, value: 9000 }),
        Some(Effect::Ack { .. }) => Ok(last_sequence.saturating_sub(1)),
        Some(_) => Ok(last_sequence + 1),
    };
    let id = SessionId { incarnation: 1, number: u64::from(variety % 2) };
    let tag = SessionTag { id, counter: index, floor: index.saturating_sub(2), is_retry: false };
    let session = (variety % 7 == 0).then(|| (tag, RequestDigest::new(&Operation::Delete)));
    let (incarnation, floor) = (1 + index / 200, index - 1);
    let saved_at_ms = (index > ENTRY_COUNT / 2).then_some(1_800_000_000_000 + index);
    Entry::Call(CallEntry {
        caller: peer,
        incarnation,
        counter: index,
        floor,
        session,
        group,
        verdict,
        effect,
        saved_at_ms,
    })
}

/// Returns the header, the records and the live rows.
fn create_checkpoint(state: &mut ShardState, storage: &mut dyn Storage) -> Vec<Line> {
    while state.pop_dirty_record(storage).is_some() {}
    let mut lines = vec![Line::new("header", &[&state.encode_header()])];
    lines.extend(encode_records(state).iter().map(|(key, value)| Line::new("record", &[key, value])));
    storage.start_read(Read::Scan(KeyRange::all().into()), 1);
    let mut rows = storage.poll_read().unwrap().1.rows;
    rows.retain(|row| state.is_row_live(&row.key, row.index));
    rows.sort_by_key(|row| row.index);
    let rows = BTreeMap::from_iter(rows.into_iter().map(|row| (row.key, row.value)));
    lines.extend(rows.iter().map(|(key, value)| Line::new("row", &[key, value])));
    lines
}

fn create_lines() -> Vec<Line> {
    let PackedSegment { data, list_offset, .. } = pack_segment();
    let mut lines = vec![Line::new("segment", &[&data, &data[list_offset as usize..]])];
    for log_number in 0..LOG_COUNT + DEVICE_LOG_COUNT {
        let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
        lines.push(Line::new("log", &[]));
        for index in 1..=ENTRY_COUNT {
            let (random, has_devices) =
                (xxh3_64(&encode(&(log_number, index))), log_number >= LOG_COUNT && index > UPGRADE_INDEX);
            let entry = has_devices.then(|| devices::create_device_entry(&state, index, random)).flatten();
            let entry = entry.unwrap_or_else(|| create_entry(&state, storage, index, random));
            lines.push(Line::new("entry", &[&entry.encode()]));
            state.apply_entry(storage, index, entry);
            if index % CHECKPOINT_INTERVAL == 0 {
                lines.extend(create_checkpoint(&mut state, storage));
            }
        }
    }
    lines
}

/// Returns a row as the current release encodes it.
fn convert_row(version: &str, state: &ShardState, key: &[u8], value: &Bytes) -> Bytes {
    let mut locators = PEERS.into_iter().flat_map(|peer| state.archive.iter_peer_locators(peer));
    match locators.find(|&locator| rows::get_archive_key(locator) == key) {
        Some(locator) => {
            let mut recipients = rows::decode_archive_row(locator, value); // Release 0.2.0 did not store it.
            recipients.iter_mut().for_each(|(_, archived)| _ = archived.absent_clock.take_if(|_| version == "0.2.0"));
            encode_tagged(&recipients)
        }
        None => value.clone(),
    }
}

/// Loads `checkpoint`, and returns it as the current release encodes it.
fn convert_checkpoint(version: &str, checkpoint: &[Line]) -> Vec<Line> {
    let (mut state, mut row_lines) = (ShardState::new(ShardId::ROOT), Vec::new());
    for Line { name, values } in checkpoint {
        match (name.as_str(), &values[..]) {
            ("header", [header]) => state.restore_header(header).unwrap(),
            ("record", [key, value]) => state.restore_record(key, value).unwrap(),
            ("row", [key, value]) => row_lines.push(Line::new(name, &[key, &convert_row(version, &state, key, value)])),
            _ => panic!("a checkpoint has no line {name:?} with {} values", values.len()),
        }
    }
    let mut lines = create_checkpoint(&mut state, &mut MemoryStorage::new());
    lines.extend(row_lines);
    lines
}

fn assert_segment([data, list]: &[Bytes; 2]) {
    let list = extents::decode_extent_list(list).unwrap();
    let (extent, location) = extents::iter_locations(&list).next().unwrap();
    let data = &data[location.range.start as usize..location.range.end as usize];
    assert_eq!(extents::decode_extent(&extent.group, &location, data).unwrap(), SEALED_MESSAGES);
}

#[test]
fn replay_of_each_release_gives_its_checkpoints() {
    let files = read_files("golden", create_lines);
    let entries = files.iter().flat_map(|(_, lines)| lines).filter(|line| line.name == "entry");
    assert_all_variants::<Entry>(entries.clone().map(|line| &line.values[0]));
    assert_all_variants::<Effect>(entries.filter_map(|line| match Entry::decode(&line.values[0]).unwrap() {
        Entry::Call(call) => call.effect.as_ref().map(encode),
        _ => None,
    }));
    for (version, mut lines) in files {
        for line in lines.extract_if(.., |line| line.name == "segment") {
            assert_segment(line.values[..].try_into().unwrap());
        }
        for (log_number, log) in lines.split(|line| line.name == "log").enumerate() {
            let (storage, mut state, mut index) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT), 0);
            for part in log.chunk_by(|first, second| first.name != "entry" && second.name != "entry") {
                if part[0].name == "entry" {
                    index += 1;
                    state.apply_encoded_entry(storage, index, &part[0].values[0]).unwrap();
                    continue;
                }
                let replayed = create_checkpoint(&mut state, storage);
                let mut checkpoints = [convert_checkpoint(&version, &replayed), convert_checkpoint(&version, part)];
                // A replay gives the header and the callers fields that release 0.2.0 did not store.
                let is_comparable = |line: &Line| {
                    version != "0.2.0" || (line.name != "header" && line.values[0][8] != rows::kind::CALLER)
                };
                checkpoints.iter_mut().for_each(|lines| lines.retain(is_comparable));
                for pair in itertools::Itertools::zip_longest(checkpoints[0].iter(), &checkpoints[1]) {
                    let (replayed, loaded) = pair.left_and_right();
                    assert_eq!(replayed, loaded, "release {version}, log {log_number}, index {index}");
                }
            }
        }
    }
}
