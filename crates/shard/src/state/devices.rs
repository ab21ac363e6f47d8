//! The devices' fences and sessions, and the entries that change them. See `journal/device-sessions.md`.

use super::Header;
use super::entry::ClockMillis;
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_group::device::{DeviceAck, Epoch, Filter, Owner, SessionScope, SessionState, SessionTerms, StoredWill};
use listcast_group::{GroupName, Refusal, Sequence};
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
/// The usual stored size of a [`RefusedSend`], rounded up.
const REFUSED_SEND_BYTES: u64 = 24;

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
    /// Sets [`Session::account`]. Needs protocol version 6.
    SetAccount(DeviceKey, u64),
    /// Sets [`SessionState::may_be_restored`]. Needs protocol version 6.
    MarkPossiblyRestored(DeviceKey),
    /// Sets [`DeviceRecord::session_hash`]. Needs protocol version 6.
    SetSessionHash(DeviceKey, u64),
    /// Adds to [`DeviceRecord::refused_sends`], and keeps the last `max_count` of those. Needs protocol version 6.
    RecordRefusedSend {
        key: DeviceKey,
        digest: u64,
        refusal: Refusal,
        max_count: u16,
    },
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
    /// Present while the owner's claim has displaced a delayed will. Needs protocol version 6.
    #[n(6)]
    displaced_will: Option<Box<DisplacedWill>>,
    /// The epoch of the last connection, which an adoption or an eviction does not change. Needs protocol version 6.
    #[n(7)]
    pub connection_epoch: Option<Epoch>,
    /// See [`SessionScope::account`]. A session of an earlier release has none. Needs protocol version 6.
    #[n(8)]
    pub account: Option<u64>,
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
    /// Whether the owner may have become established, so that only its own withdrawal restores the will.
    #[n(3)]
    is_cancelled: bool,
}

#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct DeviceRecord {
    /// The fence.
    #[n(0)]
    pub epoch: Epoch,
    /// When the fence was raised, or a refused send was last recorded.
    #[n(1)]
    pub clock: ClockMillis,
    #[n(2)]
    pub session: Option<Box<Session>>,
    /// Locates the session of a group's member. The fence then lasts as long as the membership. Needs protocol version 6.
    #[n(3)]
    pub session_hash: Option<u64>,
    /// The last ones that the device may repeat. Needs protocol version 6.
    #[n(4)]
    pub refused_sends: Option<Vec<RefusedSend>>,
}

#[derive(Clone, Encode, Decode)]
pub(crate) struct RefusedSend {
    #[n(0)]
    pub digest: u64,
    #[cbor(n(1), with = "as_positional")]
    pub refusal: Refusal,
}

impl Session {
    pub(super) fn new(name: GroupName) -> Self {
        let (owner, disconnect_clock, will, state, displaced_will, connection_epoch, account) = Default::default();
        Self { name, owner, disconnect_clock, expiry_millis: 0, will, state, displaced_will, connection_epoch, account }
    }

    pub fn has_displaced_will(&self) -> bool {
        self.displaced_will.as_ref().is_some_and(|displaced| !displaced.is_cancelled)
    }

    /// Returns what an attach gets.
    pub fn create_owner_state(&self) -> SessionState {
        SessionState { has_displaced_will: self.has_displaced_will(), ..self.state.clone() }
    }

    pub(super) fn clear_earlier_wills(&mut self) {
        self.state.due_will = None;
        self.displaced_will.iter_mut().for_each(|displaced| displaced.is_cancelled = true);
    }

    fn belongs_to(&self, scope: &SessionScope) -> bool {
        self.account.map_or_else(|| self.state.groups.may_belong_to(&scope.prefix), |account| account == scope.account)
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
            self.state.set_front_end_state(Bytes::new());
        }
        self.owner = Some(owner);
        if let Some(SessionTerms { expiry_millis, will, .. }) = terms {
            self.connection_epoch = header.has_version_6_rules().then_some(epoch);
            self.displaced_will = self.will.take().filter(|_| header.has_version_6_rules()).map(|will| {
                let disconnect_clock = self.disconnect_clock.unwrap_or(header.clock);
                DisplacedWill { will, disconnect_clock, expiry_millis: self.expiry_millis, is_cancelled: false }.into()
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
            let DisplacedWill { will, disconnect_clock, expiry_millis, .. } = *displaced;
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
    /// The number of the sessions of each account.
    session_counts: BTreeMap<u64, u32>,
    /// The total length of [`DeviceRecord::refused_sends`] in `records`.
    refused_send_count: usize,
}

impl DeviceRecord {
    fn find_account(&self) -> Option<u64> {
        self.session.as_ref()?.account
    }

    fn count_refused_sends(&self) -> usize {
        self.refused_sends.as_ref().map_or(0, Vec::len)
    }
}

impl DeviceTable {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn estimate_stored_bytes(&self) -> u64 {
        RECORD_BYTES * self.records.len() as u64 + REFUSED_SEND_BYTES * self.refused_send_count as u64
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

    /// Returns the device whose session, under the name with `hash`, belongs to `scope`. It is `None` if both are free.
    pub fn select_device(&self, hash: u64, scope: &SessionScope) -> Option<PeerId> {
        match [scope.scoped_device, scope.unscoped_device].map(|device| self.find_session((hash, device))) {
            [None, None] => None,
            [None, Some(session)] if session.belongs_to(scope) => Some(scope.unscoped_device),
            _ => Some(scope.scoped_device),
        }
    }

    pub fn get_session_count(&self, account: u64) -> u32 {
        self.session_counts.get(&account).copied().unwrap_or(0)
    }

    /// Must accompany each change of a record's account from `old` to `new`.
    fn recount_session(&mut self, old: Option<u64>, new: Option<u64>) {
        new.into_iter().for_each(|account| *self.session_counts.entry(account).or_default() += 1);
        if let Some(account) = old {
            match self.get_session_count(account) {
                ..=1 => self.session_counts.remove(&account),
                count => self.session_counts.insert(account, count - 1),
            };
        }
    }

    pub(super) fn set_session_hash(&mut self, key: DeviceKey, hash: u64) {
        if let Some(record) = self.records.get_mut(&key) {
            record.session_hash = Some(hash);
            self.dirty_keys.insert(key);
        }
    }

    pub fn find_refusal(&self, key: DeviceKey, compute_digest: impl FnOnce() -> u64) -> Option<Refusal> {
        let (sends, digest) = (self.records.get(&key)?.refused_sends.as_ref()?, compute_digest());
        sends.iter().find(|send| send.digest == digest).map(|send| send.refusal)
    }

    pub(super) fn record_refused_send(
        &mut self,
        key: DeviceKey,
        send: RefusedSend,
        max_count: u16,
        clock: ClockMillis,
    ) {
        if let Some(record) = self.records.get_mut(&key) {
            let sends = record.refused_sends.get_or_insert_default();
            self.refused_send_count -= sends.len();
            sends.retain(|other| other.digest != send.digest);
            sends.drain(..(sends.len() + 1).saturating_sub(max_count.max(1).into()));
            sends.push(send);
            self.refused_send_count += sends.len();
            record.clock = clock;
            self.dirty_keys.insert(key);
        }
    }

    pub(super) fn set_account(&mut self, key: DeviceKey, account: u64) {
        if let Some(old) = self.find_session(key).map(|session| session.account) {
            self.update_session(key, |session| session.account = Some(account));
            self.recount_session(old, Some(account));
        }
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
        if let Some(record) = self.records.remove(&key) {
            self.dirty_keys.insert(key);
            self.recount_session(record.find_account(), None);
            self.refused_send_count -= record.count_refused_sends();
        }
    }

    pub(super) fn restore_record(&mut self, key: DeviceKey, record: Option<DeviceRecord>) {
        let account = record.as_ref().and_then(DeviceRecord::find_account);
        self.refused_send_count += record.as_ref().map_or(0, DeviceRecord::count_refused_sends);
        let old = match record {
            Some(record) => self.records.insert(key, record),
            None => self.records.remove(&key),
        };
        self.refused_send_count -= old.as_ref().map_or(0, DeviceRecord::count_refused_sends);
        self.recount_session(old.and_then(|old| old.find_account()), account);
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
        let mut table = Self { dirty_keys: self.dirty_keys.split_off(&first_key), ..Self::default() };
        let records = self.records.split_off(&first_key);
        for account in records.values().map(DeviceRecord::find_account) {
            self.recount_session(account, None);
            table.recount_session(None, account);
        }
        let refused_send_count = records.values().map(DeviceRecord::count_refused_sends).sum();
        self.refused_send_count -= refused_send_count;
        Self { records, refused_send_count, ..table }
    }
}
