//! Log entries. The primary decides; every replica applies an entry without reading its disk or the directory.

use super::archive::{ArchivedRecipient, Locator};
use super::call_history::RequestDigest;
use super::hash_ordered_map::HashPrefix;
use super::legacy;
use super::rows::IndexedSend;
use bytes::Bytes;
use listcast_group::{CreateOptions, EventId, GroupName, GroupSettings, Position, Refusal, Sequence, SessionTag};
use listcast_wire::{DecodeError, DirectoryVersion, Incarnation, PeerId, as_tagged, encode_into, take_decoded};
use serde::{Deserialize, Serialize};

/// The shard's clock: the time for which it has been able to commit. Only [`Entry::Tick`] advances it, so neither a
/// step of a wall clock nor an outage makes anything expire.
pub(crate) type ClockMillis = u64;

/// No sequence, size or clock reaches this. A decoded value that does is rejected, so no sum of them overflows.
pub(crate) const MAX_COUNTER: u64 = 1 << 54;

/// The sequence in a call's response (0 if it has none), or its refusal.
pub(crate) type Verdict = Result<Sequence, Refusal>;

/// Positional, so a released variant never changes and a new one goes last. See `docs/changing-formats.md`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Call(CallEntry),
    /// Members' acknowledged positions. An unchanged position still counts as progress.
    Progress(Vec<GroupProgress>),
    /// Advances the clock, and drops the generations that have become too old.
    Tick {
        clock: ClockMillis,
        retention_millis: u64,
    },
    /// Releases what has become too old in one group.
    Expire {
        group: GroupName,
        /// The recipients whose messages expire if they are older than the retention period.
        stalled_peers: Vec<PeerId>,
        /// The recipients that have an ended membership to forget.
        outdated_peers: Vec<PeerId>,
    },
    /// Ends the history up to `through` early, to make room.
    ReleaseHistory {
        group: GroupName,
        through: Sequence,
    },
    /// What format version 2 logged in place of [`Self::ArchiveAbsent`]. An absence counts from the last progress.
    Archive {
        group: GroupName,
        peers: Vec<PeerId>,
    },
    /// What format versions 2 and 3 logged in place of [`Self::Restore`].
    #[serde(skip_serializing)]
    LegacyRestore(#[serde(deserialize_with = "legacy::deserialize_restored")] Vec<(Locator, ArchivedRecipient)>),
    /// Removes the peers that were decommissioned up to `version` from these groups, with all that they are owed.
    RemovePeers {
        version: DirectoryVersion,
        groups: Vec<(GroupName, Vec<PeerId>)>,
    },
    /// Forgets the calls of peers that have left the directory.
    ForgetCallers(Vec<PeerId>),
    /// Folds every deleted name into the sequence floor early, to make room or before rows are given up.
    FoldNames,
    /// Forgets archived recipients whose rows no replica has, which only a forced recovery can cause.
    DropLocators(Vec<Locator>),
    /// Ends the rules of format version 2. See [`Header::is_upgraded`](super::Header::is_upgraded).
    Upgrade,
    /// Drops the idempotency keys of these names that are older than their period.
    ExpireKeys(Vec<GroupName>),
    /// Drops the idempotency keys of the deleted groups of a name early, to make room.
    PurgeKeys(GroupName),
    /// Moves recipients from memory to rows. Each has a clock since which its peer has been absent.
    ArchiveAbsent {
        group: GroupName,
        peers: Vec<(PeerId, ClockMillis)>,
    },
    /// Ends the `long_absence` that each peer is owed for the drops up to a log index.
    ClearNotices(Vec<(PeerId, u64)>),
    /// Replaces the records of these peers' notices with bits of a filter, to make room.
    FoldNotices(Vec<PeerId>),
    /// Gives a peer that the filter matches a record again.
    UnfoldNotice(PeerId),
    /// Makes every group start a new span. Only release 0.3.0 has used the two numbers.
    AddSpanBoundary(u64, u64),
    /// Records that the process `incarnation` of `peer` has left a message unacknowledged for `idle_millis`.
    RecordIdleness {
        group: GroupName,
        peer: PeerId,
        incarnation: Incarnation,
        idle_millis: u64,
    },
    /// Adds the keys from before the upgrade to the sizes of the groups whose hash prefix is below `end_prefix`.
    CountEarlierKeys {
        end_prefix: HashPrefix,
        groups: Vec<(GroupName, Vec<EarlierKeys>)>,
    },
    /// Starts the period of a key from before the upgrade again. Its retry has ended as unknown, so it will be repeated,
    /// and would be saved once the key had expired.
    RenewKey {
        group: GroupName,
        sender: PeerId,
        idempotency_key: String,
        send: IndexedSend,
    },
    /// Moves recipients back to memory.
    Restore(#[serde(with = "as_tagged")] Vec<(Locator, ArchivedRecipient)>),
    /// Changes the sealed segments.
    Segments(#[serde(with = "as_tagged")] super::segments::SegmentEntry),
    /// Saves the removal of a key whose lease has ended, as the message `sequence` of its former owner.
    RemoveLeasedKey {
        group: GroupName,
        key: String,
        sequence: Sequence,
        saved_at_ms: Option<u64>,
    },
    /// Changes a device's fence, session or membership.
    Device(Box<super::devices::DeviceEntry>),
    /// A call that saves a message of this device.
    DeviceSend(PeerId, CallEntry),
    /// Removes a group without archived recipients, and all that it owes. Its prefix has moved, so it had ended before an
    /// accepted loss.
    DropGroup(GroupName),
    /// Ends the rules of protocol version 5. See [`Header::has_version_6_rules`](super::Header::has_version_6_rules).
    AdoptVersion6Rules,
    /// Forgets the least recently used session of each element. It needs protocol version 6.
    ForgetSessions(Vec<PeerId>),
    /// Moves pages of archived members, each with the hash of its row, to records. It needs protocol version 6.
    AddPageRecords(Vec<(u64, Bytes)>),
}

/// Idempotency keys that one generation has saved before the upgrade.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct EarlierKeys {
    pub first_index: u64,
    pub last_index: u64,
    /// None of them was saved later.
    pub last_clock: ClockMillis,
    pub key_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupProgress {
    pub group: GroupName,
    pub recipients: Vec<(PeerId, Position)>,
}

#[derive(Clone, Debug)]
pub(crate) struct CallEntry {
    pub caller: PeerId,
    pub incarnation: Incarnation,
    pub counter: u64,
    pub floor: u64,
    pub session: Option<(SessionTag, RequestDigest)>,
    pub group: GroupName,
    pub verdict: Verdict,
    /// `None` if the call was refused, is a read or a retry, or changes nothing.
    pub effect: Option<Effect>,
    /// The primary's Unix time, if the call saves a message and protocol version 5 is active.
    pub saved_at_ms: Option<u64>,
}

listcast_wire::implement_extended_serde!(CallEntry {
    caller, incarnation, counter, floor, session, group, verdict, [effect + saved_at_ms]
});

/// What a call does to its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Effect {
    Send {
        /// It follows the entry's other fields, so that decoding shares it instead of copying it.
        #[serde(skip)]
        payload: Bytes,
        key: Option<String>,
        idempotency_key: Option<String>,
    },
    Ack {
        event_id: EventId,
    },
    Create {
        members: Vec<PeerId>,
        options: Box<CreateOptions>,
    },
    Delete,
    Join(PeerId),
    Leave(PeerId),
    SetAdmin {
        peer: PeerId,
        is_admin: bool,
    },
    ReplaceAdmins(Vec<PeerId>),
    Configure(GroupSettings),
    /// Spares the recipients that are owed a message up to `kept_through`.
    Purge {
        kept_through: Sequence,
    },
    /// A send under an idempotency key of deleted groups. The key's new row keeps their sends.
    SendWithReusedKey {
        payload: Bytes,
        key: Option<String>,
        idempotency_key: Option<String>,
        predecessor_sends: Box<[IndexedSend]>,
    },
    /// Like [`Self::SendWithReusedKey`], and leases the key to the caller.
    SendLeased {
        payload: Bytes,
        key: String,
        idempotency_key: Option<String>,
        predecessor_sends: Box<[IndexedSend]>,
    },
    /// Replaces a retained message by `tombstone`, and marks the segments whose regions have its key and `row_index`.
    /// After [`Entry::AdoptVersion6Rules`], it also appends the removal of a key whose current value that is.
    DeleteMessage {
        tombstone: Box<listcast_group::protocol::Message>,
        row_index: u64,
    },
}

impl Entry {
    pub fn encode(&self) -> Bytes {
        let (name_length, payload) = match self {
            Self::Call(CallEntry { group, effect: Some(Effect::Send { payload, .. }), .. })
            | Self::DeviceSend(_, CallEntry { group, effect: Some(Effect::Send { payload, .. }), .. }) => {
                (group.as_str().len(), &payload[..])
            }
            _ => (0, &[][..]),
        };
        let mut buffer = Vec::with_capacity(80 + name_length + payload.len());
        encode_into(self, &mut buffer);
        buffer.extend_from_slice(payload);
        buffer.into()
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let mut rest = &bytes[..];
        let mut entry = take_decoded(&mut rest)?;
        if let Self::Call(call) | Self::DeviceSend(_, call) = &mut entry
            && let Some(Effect::Send { payload, .. }) = &mut call.effect
        {
            *payload = bytes.slice_ref(rest);
        }
        Ok(entry)
    }
}
