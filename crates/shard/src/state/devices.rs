//! The devices' fences and sessions, and the entries that change them. See `journal/device-sessions.md`.

use super::Header;
use super::entry::ClockMillis;
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_group::device::{DeviceAck, Epoch, Filter, Owner, SessionState, SessionTerms, StoredWill};
use listcast_group::{GroupName, Sequence};
use listcast_wire::{PeerId, Threshold, ThresholdKind, as_positional};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A step of a scan has about this many records.
const STEP_LENGTH: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 1024, 1);
/// The cursor of a scan is the first bits of a hash.
const CURSOR_SHIFT: u32 = 24;
/// The usual stored size of a record.
const RECORD_BYTES: u64 = 160;

/// The hash of a group's or a session's name, and the device. A split moves the record with that hash.
pub(crate) type DeviceKey = (u64, PeerId);

/// Positional, like [`Entry`](super::entry::Entry). Each may be applied twice, because the entry of its call follows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DeviceEntry {
    RaiseFence(DeviceKey, Epoch),
    /// Gives the session a new epoch and `owner`. Only a connection has `terms`.
    Claim {
        name: GroupName,
        device: PeerId,
        owner: Owner,
        terms: Option<SessionTerms>,
        lapse: Lapse,
    },
    Release {
        key: DeviceKey,
        discards_will: bool,
        expiry_millis: Option<u64>,
    },
    /// Takes the session from an owner whose edge is down, and gives it a new epoch.
    Evict(DeviceKey),
    SetFilters(DeviceKey, GroupName, Option<Vec<Filter>>),
    ClearDueWill(DeviceKey),
    Forget(DeviceKey),
    CreateGroup {
        name: GroupName,
        first_sequence: Sequence,
    },
    Join(GroupName, PeerId),
    Leave(GroupName, PeerId),
    /// Raises the fences and the cursors. The primary has removed the acks of earlier epochs.
    Acks(GroupName, Vec<DeviceAck>),
    SetState(DeviceKey, Bytes),
    /// Sets [`SessionState::is_restored`]. Needs protocol version 6.
    MarkRestored(DeviceKey),
    /// Releases the session from a connection that was never established. Needs protocol version 6.
    Withdraw(DeviceKey),
    /// Needs protocol version 6.
    DiscardWill(DeviceKey),
    /// Like a peer's leave and join, these keep what the device is owed. They need protocol version 6.
    Suspend(GroupName, PeerId),
    Rejoin(GroupName, PeerId),
    /// Keeps the present values that the device is owed in a compact group. Needs protocol version 6.
    EndFilter(GroupName, PeerId),
}

/// What the end of a session's last connection has made due.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lapse {
    pub is_will_due: bool,
    pub is_expired: bool,
}

#[derive(Clone, Encode, Decode)]
pub(crate) struct Session {
    #[cbor(n(0), with = "as_positional")]
    pub name: GroupName,
    #[cbor(n(1), with = "as_positional")]
    pub owner: Option<Owner>,
    /// When the last connection ended. It is `None` while a connection owns the session.
    #[n(2)]
    pub disconnect_clock: Option<ClockMillis>,
    #[n(3)]
    pub expiry_millis: u64,
    /// The will of the last connection, with its epoch, until it is due.
    #[cbor(n(4), with = "as_positional")]
    pub will: Option<(Epoch, StoredWill)>,
    #[cbor(n(5), with = "as_positional")]
    pub state: SessionState,
    /// Present while the owner's claim has cancelled a delayed will. Needs protocol version 6.
    #[n(6)]
    displaced_will: Option<Box<DisplacedWill>>,
    /// The epoch of the last connection, which an adoption or an eviction does not change. Needs protocol version 6.
    #[n(7)]
    pub connection_epoch: Option<Epoch>,
}

/// The fields of a session that decide its will, from before a claim.
#[derive(Clone, Encode, Decode)]
struct DisplacedWill {
    #[cbor(n(0), with = "as_positional")]
    will: (Epoch, StoredWill),
    #[n(1)]
    disconnect_clock: ClockMillis,
    #[n(2)]
    expiry_millis: u64,
}

#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct DeviceRecord {
    /// The fence.
    #[n(0)]
    pub epoch: Epoch,
    /// When the fence was raised.
    #[n(1)]
    pub clock: ClockMillis,
    #[n(2)]
    pub session: Option<Box<Session>>,
}

impl Session {
    pub(super) fn new(name: GroupName) -> Self {
        let (owner, disconnect_clock, will, state, displaced_will, connection_epoch) = Default::default();
        Self { name, owner, disconnect_clock, expiry_millis: 0, will, state, displaced_will, connection_epoch }
    }

    /// Returns what is due `age_millis` after the end of the last connection.
    pub fn get_lapse(&self, age_millis: u64, is_clean: bool) -> Lapse {
        let is_expired = is_clean || age_millis >= self.expiry_millis;
        let is_will_due = self.will.as_ref().is_some_and(|(_, will)| is_expired || age_millis >= will.delay_millis);
        Lapse { is_will_due, is_expired }
    }

    pub(super) fn apply_claim(
        &mut self,
        (epoch, header): (Epoch, &Header),
        owner: Owner,
        terms: Option<SessionTerms>,
        lapse: Lapse,
    ) {
        // A connection is established only after it has sent the due will. If that is still here, its own will is void.
        let will = self.will.take().filter(|_| self.state.due_will.is_none());
        match lapse.is_will_due {
            true => self.state.due_will = self.state.due_will.take().or(will),
            false => self.will = will,
        }
        if lapse.is_expired {
            self.state.groups.clear_filters();
            (self.state.front_end_state, self.state.is_restored) = (Bytes::new(), false);
        }
        self.owner = Some(owner);
        if let Some(SessionTerms { expiry_millis, will, .. }) = terms {
            self.connection_epoch = header.has_version_6_rules().then_some(epoch);
            self.displaced_will = self.will.take().filter(|_| header.has_version_6_rules()).map(|will| {
                let disconnect_clock = self.disconnect_clock.unwrap_or(header.clock);
                DisplacedWill { will, disconnect_clock, expiry_millis: self.expiry_millis }.into()
            });
            (self.disconnect_clock, self.expiry_millis, self.will) =
                (None, expiry_millis, will.map(|will| (epoch, will)));
        }
    }

    pub(super) fn release(&mut self, clock: ClockMillis) {
        (self.owner, self.displaced_will) = (None, None);
        self.disconnect_clock.get_or_insert(clock);
    }

    pub(super) fn withdraw_claim(&mut self, clock: ClockMillis) {
        self.will.take_if(|_| self.owner.is_some());
        if let Some(displaced) = self.displaced_will.take() {
            let DisplacedWill { will, disconnect_clock, expiry_millis } = *displaced;
            (self.will, self.disconnect_clock, self.expiry_millis) =
                (Some(will), Some(disconnect_clock), expiry_millis);
        }
        self.release(clock);
    }
}

#[derive(Default)]
pub(crate) struct DeviceTable {
    records: BTreeMap<DeviceKey, DeviceRecord>,
    /// The records that were changed or removed since they were last stored.
    pub(super) dirty_keys: BTreeSet<DeviceKey>,
}

impl DeviceTable {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn estimate_stored_bytes(&self) -> u64 {
        RECORD_BYTES * self.records.len() as u64
    }

    pub fn get_record(&self, key: DeviceKey) -> Option<&DeviceRecord> {
        self.records.get(&key)
    }

    pub fn iter_session_names(&self) -> impl Iterator<Item = &GroupName> {
        self.records.values().filter_map(|record| Some(&record.session.as_ref()?.name))
    }

    pub fn get_epoch(&self, key: DeviceKey) -> Epoch {
        self.records.get(&key).map_or(0, |record| record.epoch)
    }

    pub fn find_session(&self, key: DeviceKey) -> Option<&Session> {
        self.records.get(&key)?.session.as_deref()
    }

    pub(super) fn raise_fence(&mut self, key: DeviceKey, epoch: Epoch, clock: ClockMillis) -> &mut DeviceRecord {
        let record = self.records.entry(key).or_default();
        if epoch > record.epoch {
            (record.epoch, record.clock) = (epoch, clock);
            self.dirty_keys.insert(key);
        }
        record
    }

    pub(super) fn update_session(&mut self, key: DeviceKey, change: impl FnOnce(&mut Session)) {
        if let Some(session) = self.records.get_mut(&key).and_then(|record| record.session.as_deref_mut()) {
            change(session);
            self.dirty_keys.insert(key);
        }
    }

    pub(super) fn remove_record(&mut self, key: DeviceKey) {
        self.dirty_keys.extend(self.records.remove(&key).map(|_| key));
    }

    pub(super) fn restore_record(&mut self, key: DeviceKey, record: Option<DeviceRecord>) {
        match record {
            Some(record) => self.records.insert(key, record),
            None => self.records.remove(&key),
        };
    }

    /// Returns the keys of one step of a scan that starts with `cursor` 0, and the cursor of the next step.
    pub fn list_keys(&self, cursor: u64) -> (Vec<DeviceKey>, Option<u64>) {
        let mut keys =
            self.records.range((cursor << CURSOR_SHIFT, PeerId::default())..).map(|(&key, _)| key).peekable();
        let mut step: Vec<_> = keys.by_ref().take(STEP_LENGTH.get()).collect();
        let last_cursor = step.last().map(|(hash, _)| hash >> CURSOR_SHIFT);
        step.extend(std::iter::from_fn(|| keys.next_if(|(hash, _)| Some(hash >> CURSOR_SHIFT) == last_cursor)));
        (step, keys.next().map(|(hash, _)| hash >> CURSOR_SHIFT))
    }

    pub(super) fn mark_all_dirty(&mut self) {
        self.dirty_keys.extend(self.records.keys());
    }

    /// Removes and returns the records of the upper half `high`.
    pub(super) fn split_off(&mut self, high: ShardId) -> Self {
        let first_key = (*high.get_hash_range().start(), PeerId::default());
        Self { records: self.records.split_off(&first_key), dirty_keys: self.dirty_keys.split_off(&first_key) }
    }
}
