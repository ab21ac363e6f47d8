//! The layouts in which format versions 2 and 3 stored a shard's state. **Never change them.**
//!
//! Each is decoded by position and encoded again as format version 4 would have, so this module knows no field of today's
//! types. Version 2 has the first fields of version 3, and its values do not say so: they fail to decode as version 3.

use bytes::Bytes;
use listcast_wire::{
    DecodeError, PeerId, as_positional, as_tagged, decode, decode_tagged, encode_tagged, take_decoded,
    transcode_to_tagged,
};
use minicbor::{Decode, Encode};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::BTreeMap;

pub(super) fn convert_header(bytes: &[u8]) -> Result<Bytes, DecodeError> {
    transcode_to_tagged::<Header>(bytes).or_else(|_| transcode_to_tagged::<Version2Header>(bytes))
}

pub(super) fn convert_group(bytes: &[u8]) -> Result<Bytes, DecodeError> {
    transcode_to_tagged::<Group>(bytes).or_else(|_| transcode_to_tagged::<Version2Group>(bytes))
}

/// A notice is a log index and a clock.
pub(super) fn convert_notice(bytes: &[u8]) -> Result<Bytes, DecodeError> {
    transcode_to_tagged::<(u64, u64)>(bytes)
}

pub(super) fn convert_former_member(mut bytes: &[u8]) -> Result<Bytes, DecodeError> {
    let archived: ArchivedRecipient = take_decoded(&mut bytes)?;
    // A row of version 2 ends here.
    let absent_clock = if bytes.is_empty() { None } else { decode(bytes)? };
    Ok(encode_tagged(&ArchivedRecipient { absent_clock, ..archived }))
}

/// Converts the gap details in a page of archived members, and advances `bytes` past them.
pub(super) fn take_gap_details(bytes: &mut &[u8]) -> Result<Bytes, DecodeError> {
    Ok(encode_tagged(&take_decoded::<GapDetails>(bytes)?))
}

/// Converts the locators and the recipients of an entry that restores them.
pub(super) fn deserialize_restored<'de, D: Deserializer<'de>, T: for<'a> Decode<'a, ()>>(
    deserializer: D,
) -> Result<T, D::Error> {
    decode_tagged(&encode_tagged(&Vec::<(u64, ArchivedRecipient)>::deserialize(deserializer)?))
        .map_err(D::Error::custom)
}

#[derive(Deserialize, Encode)]
struct Header {
    #[n(0)]
    clock: u64,
    #[n(1)]
    retention_millis: u64,
    #[n(2)]
    decommission_version: u64,
    #[n(3)]
    generations: Generations,
    #[n(4)]
    forgotten_incarnation: u64,
    #[n(5)]
    upgrade_index: Option<u64>,
    #[n(6)]
    late_release_clock: u64,
    #[n(7)]
    folded_notices: Option<FoldedNotices>,
    #[cbor(n(8), with = "as_positional")]
    forgotten_callers: Vec<([u8; 4], u64)>,
    #[n(9)]
    fork_points: Vec<ForkPoint>,
    #[n(10)]
    uncounted_prefix: u32,
    #[n(11)]
    archived_name_length: u32,
}

type Version2Header = (u64, u64, u64, Generations);
/// The ended generations, the current one, and five indexes and sequences.
type Generations = (Vec<Generation>, Generation, u64, u64, u64, u64, u64);
type Generation = (u8, u64, u64, u64, u64);
type ForkPoint = ((u64, u64), u64, u64);

#[derive(Deserialize, Encode)]
struct FoldedNotices(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>, #[n(1)] u64);

#[derive(Deserialize, Encode)]
struct Group {
    #[n(0)]
    lifecycle: u8,
    #[n(1)]
    is_open: bool,
    #[n(2)]
    is_compact: bool,
    #[cbor(n(3), with = "as_positional")]
    admins: Admins,
    #[n(4)]
    last_sequence: u64,
    #[cbor(n(5), with = "as_positional")]
    members: Vec<Recipient>,
    #[cbor(n(6), with = "as_positional")]
    backlog: Vec<[u64; 4]>,
    #[n(7)]
    untrimmed_count: u32,
    #[n(8)]
    extras: Option<Extras>,
    #[n(9)]
    last_dropped_sequence: u64,
    #[n(10)]
    first_sequence: u64,
    #[n(11)]
    keys: Vec<KeySpan>,
    #[cbor(n(12), with = "as_positional")]
    fork_sequences: Vec<(u64, u64)>,
}

#[derive(Deserialize, Encode)]
struct Version2Group {
    #[n(0)]
    lifecycle: u8,
    #[n(1)]
    is_open: bool,
    #[n(2)]
    is_compact: bool,
    #[cbor(n(3), with = "as_positional")]
    admins: Admins,
    #[n(4)]
    last_sequence: u64,
    #[cbor(n(5), with = "as_positional")]
    members: Vec<Recipient>,
    #[cbor(n(6), with = "as_positional")]
    backlog: Vec<[u64; 4]>,
    #[n(7)]
    untrimmed_count: u32,
    #[n(8)]
    extras: Option<Version2Extras>,
}

#[derive(Deserialize, Encode)]
struct Extras {
    #[cbor(n(0), with = "as_positional")]
    settings: (Option<u64>, Option<u64>, u64),
    #[cbor(n(1), with = "as_positional")]
    former_members: Vec<Recipient>,
    #[n(2)]
    completed_memberships: Vec<((u64, u64), u64)>,
    #[n(3)]
    purged_through: u64,
    #[n(4)]
    history_after: u64,
    #[n(5)]
    archived_member_count: u32,
    #[n(6)]
    page_count: u32,
    #[n(7)]
    page_clock: u64,
    #[n(8)]
    last_archived_sequence: u64,
    #[n(9)]
    hold: Option<Hold>,
    #[n(10)]
    dormant_progress_clock: Option<u64>,
    #[cbor(n(11), with = "as_positional")]
    compaction: Option<Compaction>,
    #[n(12)]
    predecessor: Option<Predecessor>,
    #[n(13)]
    recent_after: Option<u64>,
    #[cbor(n(14), with = "as_positional")]
    held_ranges: Option<BTreeMap<u64, (u64, [u32; 2])>>,
    #[n(15)]
    has_only_own_periods: bool,
    #[n(16)]
    idle_peers: BTreeMap<PeerId, (u64, u64, u64)>,
    #[n(17)]
    resumed_after: Option<u64>,
    #[n(18)]
    deferred_purges: Vec<DeferredPurge>,
}

#[derive(Deserialize, Encode)]
struct Version2Extras {
    #[cbor(n(0), with = "as_positional")]
    settings: (Option<u64>, Option<u64>, u64),
    #[cbor(n(1), with = "as_positional")]
    former_members: Vec<Recipient>,
    #[n(2)]
    completed_memberships: Vec<((u64, u64), u64)>,
    #[n(3)]
    purged_through: u64,
    #[n(4)]
    history_after: u64,
    #[n(5)]
    archived_member_count: u32,
    #[n(6)]
    page_count: u32,
    #[n(7)]
    page_clock: u64,
    #[n(8)]
    last_archived_sequence: u64,
    #[n(9)]
    hold: Option<Hold>,
    #[n(10)]
    dormant_progress_clock: Option<u64>,
    #[cbor(n(11), with = "as_positional")]
    compaction: Option<Compaction>,
    #[n(12)]
    predecessor: Option<Predecessor>,
}

type KeySpan = (u64, u64, u64, u64, u64, Option<u64>, u64);
type Hold = (u64, u64, u64, u64, Option<u64>);
type Compaction = (Vec<(String, u64)>, Vec<(u64, u32)>, Vec<(u64, Option<String>)>, u64, u64);
type DeferredPurge = (u64, u64, u64, (u64, u64), u64);

#[derive(Deserialize, Encode)]
struct Predecessor(#[n(0)] u64, #[n(1)] u64, #[n(2)] u64, #[cbor(n(3), with = "as_positional")] Admins);

#[derive(Serialize, Deserialize)]
enum Admins {
    None,
    One(PeerId),
    Many(Vec<PeerId>),
}

#[derive(Deserialize, Encode)]
struct ArchivedRecipient {
    #[cbor(n(0), with = "as_positional")]
    group: String,
    #[cbor(n(1), with = "as_positional")]
    recipient: Recipient,
    #[n(2)]
    last_sequence: u64,
    #[n(3)]
    purged_through: u64,
    #[n(4)]
    hold_id: u64,
    #[n(5)]
    #[serde(skip)]
    absent_clock: Option<u64>,
}

#[derive(Deserialize, Encode)]
struct GapDetails {
    #[n(0)]
    purged_ranges: Vec<(u64, u64)>,
    #[n(1)]
    expiry_clocks: Vec<(u64, u64)>,
    #[cbor(n(2), with = "as_positional")]
    fork_sequences: Vec<(u64, u64)>,
}

#[derive(Serialize)]
struct TaggedGapDetails(#[serde(with = "as_tagged")] GapDetails);

/// The peer, the acknowledged position, `expired_through`, `progress_clock` and the intervals.
type RecipientFields = (PeerId, (u64, u64), u64, u64, Vec<[u64; 4]>);

/// It is deserialized as version 2 or 3, and serialized as version 4.
#[derive(Serialize)]
struct Recipient(RecipientFields, Option<TaggedGapDetails>);

/// The bit of `progress_clock` which says that [`GapDetails`] follow. Version 2 never sets it.
const GAP_DETAILS_FLAG: u64 = 1 << 55;

struct RecipientVisitor;

impl<'de> Visitor<'de> for RecipientVisitor {
    type Value = Recipient;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a recipient")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Recipient, A::Error> {
        let (peer, acknowledged, expired_through, flagged_clock, intervals): RecipientFields =
            elements.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        let gap_details = if flagged_clock & GAP_DETAILS_FLAG == 0 { None } else { elements.next_element()? };
        let fields = (peer, acknowledged, expired_through, flagged_clock & !GAP_DETAILS_FLAG, intervals);
        Ok(Recipient(fields, gap_details.map(TaggedGapDetails)))
    }
}

impl<'de> Deserialize<'de> for Recipient {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, RecipientVisitor)
    }
}
