//! Decommissions the absent peers whose lease or expiry has ended. An expiry may be late, but never early: only the time
//! in which the peer could have been admitted counts.

use super::draft::Draft;
use super::{Leader, MAX_BATCH_ITEM_COUNT};
use crate::lifecycle::{LifecycleUpdate, Lifecycles, has_returned};
use crate::state::{Batch, State};
use listcast_directory::control::ClusterStatus;
use listcast_directory::{Change, ShardId};
use listcast_wire::{DirectoryVersion, Threshold, ThresholdKind, Time};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The absent peers are scanned at this interval, and those of one scan share a delta.
const SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// A longer time without a batch is an outage: the process was paused, or could not commit.
const MAX_CLOCK_STEP: Duration = Duration::from_secs(2);
/// The clock is replicated at least this often while a peer is absent. A change of the leader loses at most this much.
const CLOCK_SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// Covers the admission of a peer that returns at the last moment, and a leader that has yet to notice its isolation.
const ADMISSION_MARGIN: Duration = Duration::from_secs(3);
/// After an outage, an absent peer gets its whole period again, up to this time.
const MAX_RETURN_TIME: Duration = Duration::from_secs(60);
/// It gets at least the longest backoff of its requests for admission, which depends on the size of the directory.
const SMALL_BACKOFF: Duration = Duration::from_secs(2);
const LARGE_BACKOFF: Duration = Duration::from_secs(45);
const MIN_LARGE_PEER_COUNT: u32 = 256;
/// Expiries wait beyond this number of unfinished decommissions, which leaves room for those of operators.
const MAX_PENDING_EXPIRY_COUNT: usize = 32_768;
/// At this number of expired peers that have not returned, the older half is forgotten.
const MAX_EXPIRED_PEER_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Cluster, 1 << 18, 4);

pub(super) struct Expiries {
    pub clock: Duration,
    pub peer_expiry: Option<Duration>,
    last_time: Time,
    /// Since when this leader has planned batches without an interruption.
    available_time: Time,
    /// Present while a peer is absent.
    next_scan_time: Option<Time>,
    /// The last report of each shard on what it retains for absent peers.
    retained_bytes: FxHashMap<ShardId, u64>,
    /// What the batch that is being planned changes.
    pub update: LifecycleUpdate,
}

impl Expiries {
    pub fn new(now: Time, state: &State) -> Self {
        let lifecycles = state.tables.lifecycles.as_ref();
        Self {
            clock: lifecycles.map_or(Duration::ZERO, |lifecycles| lifecycles.clock),
            peer_expiry: lifecycles.and_then(|lifecycles| lifecycles.peer_expiry),
            last_time: now,
            available_time: now,
            next_scan_time: None,
            retained_bytes: FxHashMap::default(),
            update: LifecycleUpdate::default(),
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_scan_time
    }

    pub fn begin_batch(&mut self, now: Time, state: &State) {
        let step = now - std::mem::replace(&mut self.last_time, now);
        if state.tables.lifecycles.as_ref().is_none_or(|lifecycles| lifecycles.absences.is_empty()) {
            self.next_scan_time = None;
            return;
        }
        self.next_scan_time.get_or_insert(now + SCAN_INTERVAL);
        if step > MAX_CLOCK_STEP {
            self.available_time = now;
        } else {
            self.clock += step;
        }
    }

    /// Adds the update to a batch that has other changes or needs it.
    pub fn finish_batch(&mut self, draft: &mut Draft, state: &State) {
        let mut update = std::mem::take(&mut self.update);
        let saved_version = state.tables.lifecycles.as_ref().and_then(|saved| saved.restored_version).unwrap_or(0);
        update.restored_version = Some(draft.directory.restored_version()).filter(|&version| version > saved_version);
        let is_due = state.tables.lifecycles.as_ref().is_none_or(|saved| {
            saved.peer_expiry != self.peer_expiry || saved.clock + CLOCK_SAVE_INTERVAL <= self.clock
        });
        let has_changes = update != LifecycleUpdate::default() || draft.batch != Batch::default();
        if draft.directory.is_version_5_active() && (is_due || has_changes) {
            draft.batch.lifecycle =
                Some(LifecycleUpdate { clock: self.clock, peer_expiry: self.peer_expiry, ..update });
        }
    }

    pub fn record_retained_bytes(&mut self, shard: ShardId, byte_count: u64) {
        self.retained_bytes.insert(shard, byte_count);
    }

    pub fn complete_status(&mut self, state: &State, status: &mut ClusterStatus) {
        let Some(lifecycles) = &state.tables.lifecycles else { return };
        self.retained_bytes.retain(|&shard, _| state.directory.has_shard(shard));
        status.absent_retained_bytes = Some(self.retained_bytes.values().copied().fold(0, u64::saturating_add));
        (status.absent_peer_count, status.peer_expiry) = (Some(lifecycles.absences.len()), lifecycles.peer_expiry);
    }
}

/// Returns the version up to which the expiries should be forgotten, if there are too many.
fn choose_forgotten_version(state: &State, lifecycles: &Lifecycles) -> Option<DirectoryVersion> {
    let max_count = MAX_EXPIRED_PEER_COUNT.get();
    (lifecycles.expired_peers.len() >= max_count).then_some(())?;
    let peers = lifecycles.expired_peers.iter();
    let gone_peers = peers.filter(|peer_id| !has_returned(&state.directory, &lifecycles.absences, peer_id));
    let mut versions = Vec::from_iter(gone_peers.filter_map(|peer_id| state.tables.decommission_versions.get(peer_id)));
    let median = (versions.len() >= max_count).then(|| **versions.select_nth_unstable(max_count / 2 - 1).1)?;
    // A peer whose decommission is unfinished must still be told to keep asking.
    Some(median.min(state.directory.forgotten_removal_version()))
}

impl Leader {
    /// Must follow the peers' requests of this batch, and precede the application of their changes.
    pub(super) fn plan_expiries(&mut self, state: &State) {
        let has_holder_answers = self.has_holder_answers();
        let Self { draft, roster, expiries, .. } = self;
        let Some(lifecycles) = &state.tables.lifecycles else { return };
        if expiries.next_scan_time.is_none_or(|time| draft.now < time && !has_holder_answers) {
            return;
        }
        expiries.next_scan_time = Some(draft.now + SCAN_INTERVAL);
        // The request of a returning peer may be queued.
        let queued_requests = self.admissions.iter_senders().chain(self.peer_requests.iter().map(|(sender, _)| sender));
        let queued_requests = queued_requests.chain(self.inheriting_admissions.iter().map(|(sender, _)| sender));
        let queued_peers = rustc_hash::FxHashSet::from_iter(queued_requests.map(|sender| sender.peer_id));
        let backoff = if draft.directory.index_limit() < MIN_LARGE_PEER_COUNT { SMALL_BACKOFF } else { LARGE_BACKOFF };
        let pending_count = draft.directory.iter_decommissioned_after(0).len();
        let max_count = MAX_PENDING_EXPIRY_COUNT.saturating_sub(pending_count).min(MAX_BATCH_ITEM_COUNT);
        let mut expired_peers = Vec::new();
        for (&peer_id, absence) in &lifecycles.absences {
            let Some(period) = absence.peer.lease.or(expiries.peer_expiry) else { continue };
            let is_expired = expiries.clock.saturating_sub(absence.start_clock)
                >= period.saturating_add(ADMISSION_MARGIN)
                && draft.now - expiries.available_time >= period.min(MAX_RETURN_TIME).max(backoff) + ADMISSION_MARGIN;
            if !is_expired
                || absence.may_lack_secret(expiries.clock, draft.directory.settings().retention)
                || queued_peers.contains(&peer_id)
                || roster.is_changed(&peer_id)
                || draft.directory.find_live_endpoint(&peer_id).is_some()
            {
                continue;
            }
            expired_peers.push((peer_id, period));
        }
        for (peer_id, period) in expired_peers {
            let index = self.draft.directory.find_index(&peer_id);
            if self.expiries.update.expired_peers.len() < max_count
                && index.is_none_or(|index| self.roster.try_add_removal(&self.draft, &self.shards, index))
                && self.check_expired_peer(state, peer_id)
            {
                tracing::info!(%peer_id, ?period, "decommissioning an expired peer");
                self.roster.remove_peer(&mut self.draft, peer_id, Change::Decommission { peer_id });
                self.expiries.update.expired_peers.push(peer_id);
            }
        }
        if !self.expiries.update.expired_peers.is_empty() {
            self.expiries.update.forgotten_version = choose_forgotten_version(state, lifecycles);
        }
    }
}
