//! The replicated part of a peer's lifecycle: live, absent, and then live again or decommissioned. The directory forgets
//! an absent peer after minutes, so only this table has all of them. See `journal/leases.md`.
//!
//! Invariant: no absent peer is live in the directory, and no peer is absent since a time after `clock`.

use crate::state::{State, find_peer};
use listcast_directory::{AbsentPeer, AbsentPeerPage, Change, Delta, Directory, MAX_ABSENT_PAGE_PEERS};
use listcast_wire::{DirectoryVersion, PeerId, PeerIndex};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

/// Past it, only the peers with a lease are recorded.
const MAX_ABSENT_PEER_COUNT: usize = 1 << 20;

#[derive(Encode, Decode)]
pub(crate) struct Absence {
    /// The value of [`Lifecycles::clock`] when the peer was marked down.
    #[n(0)]
    pub start_clock: Duration,
    /// Its `absent_time` is zero.
    #[n(1)]
    pub peer: AbsentPeer,
    /// The value of [`Lifecycles::clock`] since which the peer is absent from a successor cluster that it has never joined.
    #[n(2)]
    pub unjoined_clock: Option<Duration>,
}

impl Absence {
    /// Returns whether the peer may still wait for a successor's secret at `clock`. It gets one `retention` period.
    pub fn may_lack_secret(&self, clock: Duration, retention: Duration) -> bool {
        self.unjoined_clock.is_some_and(|start_clock| clock.saturating_sub(start_clock) < retention)
    }
}

#[derive(Default, Encode, Decode)]
pub(crate) struct Lifecycles {
    /// The time for which some leader has been able to admit peers. No wall clock enters it.
    #[n(0)]
    pub clock: Duration,
    #[n(1)]
    pub peer_expiry: Option<Duration>,
    /// The lease of each peer's last process.
    #[n(2)]
    pub leases: BTreeMap<PeerId, Duration>,
    #[n(3)]
    pub absences: BTreeMap<PeerId, Absence>,
    /// The peers whose last decommission was an expiry. Their processes join again instead of exiting.
    #[n(4)]
    pub expired_peers: BTreeSet<PeerId>,
    /// The expiries up to this version are no longer recorded, except for the peers that have returned.
    #[n(5)]
    pub forgotten_version: Option<DirectoryVersion>,
    /// The restored version to which each [`Absence::unjoined_clock`] refers.
    #[n(6)]
    pub restored_version: Option<DirectoryVersion>,
}

/// Is part of every batch of a leader once protocol version 5 is active.
#[derive(Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct LifecycleUpdate {
    #[n(0)]
    pub clock: Duration,
    #[n(1)]
    pub peer_expiry: Option<Duration>,
    /// The new leases of admitted peers.
    #[n(2)]
    pub leases: Vec<(PeerId, Option<Duration>)>,
    /// The peers whose decommission in this batch is an expiry.
    #[n(3)]
    pub expired_peers: Vec<PeerId>,
    /// Returning peers without a record, which count as expired at [`Lifecycles::forgotten_version`].
    #[n(4)]
    pub forgotten_peers: Vec<PeerId>,
    #[n(5)]
    pub forgotten_version: Option<DirectoryVersion>,
    /// A new value of [`Lifecycles::restored_version`]. It needs no activation, because the successor of a backup of
    /// release 0.5.0 has none. That release drops it, and a later leader then repeats it, which only delays expiries.
    #[n(6)]
    pub restored_version: Option<DirectoryVersion>,
}

/// How a peer was last decommissioned.
#[derive(Clone, Copy)]
pub(crate) struct Decommission {
    pub version: DirectoryVersion,
    pub is_expiry: bool,
}

impl State {
    pub fn find_decommission(&self, peer_id: &PeerId) -> Option<Decommission> {
        let is_expiry = self.tables.lifecycles.as_ref().is_some_and(|next| next.expired_peers.contains(peer_id));
        self.tables.decommission_versions.get(peer_id).map(|&version| Decommission { version, is_expiry })
    }

    /// Returns the latest version at which `peer_id` may have expired without a record remaining.
    pub fn find_forgotten_expiry(&self, peer_id: &PeerId) -> Option<DirectoryVersion> {
        let lifecycles = self.tables.lifecycles.as_ref()?;
        let is_known = lifecycles.absences.contains_key(peer_id) || self.directory.find_index(peer_id).is_some();
        lifecycles.forgotten_version.filter(|_| !is_known && self.find_decommission(peer_id).is_none())
    }

    pub fn list_absent_peers(&self, after: Option<PeerId>, clock: Duration) -> AbsentPeerPage {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let absences = self.tables.lifecycles.iter().flat_map(|lifecycles| lifecycles.absences.range(range));
        let describe_peer = |(_, Absence { start_clock, peer, .. }): (_, &Absence)| AbsentPeer {
            absent_time: clock.saturating_sub(*start_clock),
            ..peer.clone()
        };
        absences.take(MAX_ABSENT_PAGE_PEERS).map(describe_peer).collect()
    }

    /// Must precede the deltas of the batch that has `update`.
    pub(crate) fn begin_lifecycle_update(&mut self, update: &LifecycleUpdate) {
        let is_first = self.tables.lifecycles.is_none();
        let lifecycles = self.tables.lifecycles.get_or_insert_default();
        (lifecycles.clock, lifecycles.peer_expiry) = (lifecycles.clock.max(update.clock), update.peer_expiry);
        for &(peer_id, lease) in &update.leases {
            match lease {
                Some(lease) => lifecycles.leases.insert(peer_id, lease),
                None => lifecycles.leases.remove(&peer_id),
            };
        }
        if update.restored_version.is_some() {
            lifecycles.restored_version = update.restored_version;
            for (peer_id, absence) in &mut lifecycles.absences {
                let incarnation = find_peer(&self.directory, peer_id).map(|(_, record)| record.incarnation);
                absence.unjoined_clock = (incarnation < update.restored_version).then_some(lifecycles.clock);
            }
        }
        if is_first {
            (0..self.directory.index_limit()).for_each(|index| self.track_peer(PeerIndex(index)));
        }
    }

    /// Must follow the application of `delta` to the directory.
    pub(crate) fn track_lifecycles(&mut self, delta: &Delta) {
        for change in &delta.changes {
            match *change {
                Change::Admit { index, .. } | Change::Restart { index, .. } | Change::SetState { index, .. } => {
                    self.track_peer(index);
                }
                Change::Decommission { peer_id } | Change::Revoke { peer_id } => {
                    let Some(lifecycles) = &mut self.tables.lifecycles else { return };
                    lifecycles.absences.remove(&peer_id);
                    lifecycles.leases.remove(&peer_id);
                    lifecycles.expired_peers.remove(&peer_id);
                }
                _ => {}
            }
        }
    }

    fn track_peer(&mut self, index: PeerIndex) {
        let (Some(lifecycles), Some(record)) = (&mut self.tables.lifecycles, self.directory.get_peer(index)) else {
            return;
        };
        let lease = lifecycles.leases.get(&record.peer_id).copied();
        if record.is_live() {
            lifecycles.absences.remove(&record.peer_id);
        } else if lease.is_some() || lifecycles.absences.len() < MAX_ABSENT_PEER_COUNT {
            let peer = AbsentPeer {
                peer_id: record.peer_id,
                address: record.address,
                site: record.site,
                host: self.tables.host_names.get(index.0 as usize).map(ToString::to_string).unwrap_or_default(),
                is_storage: record.is_storage,
                release: self.directory.get_release(index),
                lease,
                absent_time: Duration::ZERO,
            };
            let start_clock = lifecycles.clock;
            let unjoined_clock = (Some(record.incarnation) < lifecycles.restored_version).then_some(start_clock);
            lifecycles.absences.entry(record.peer_id).or_insert(Absence { start_clock, peer, unjoined_clock });
        }
    }

    /// Must follow the deltas of the batch that has `update`.
    pub(crate) fn finish_lifecycle_update(&mut self, update: &LifecycleUpdate) {
        let (Some(lifecycles), versions) = (&mut self.tables.lifecycles, &mut self.tables.decommission_versions) else {
            return;
        };
        lifecycles.expired_peers.extend(update.expired_peers.iter().chain(&update.forgotten_peers));
        let forgotten_version = lifecycles.forgotten_version.unwrap_or(0);
        versions.extend(update.forgotten_peers.iter().map(|&peer_id| (peer_id, forgotten_version)));
        if update.forgotten_version > lifecycles.forgotten_version {
            lifecycles.forgotten_version = update.forgotten_version;
            lifecycles.expired_peers.retain(|peer_id| {
                let is_kept = versions.get(peer_id).copied() > update.forgotten_version
                    || has_returned(&self.directory, &lifecycles.absences, peer_id);
                is_kept || versions.remove(peer_id).is_none()
            });
        }
    }

    /// Panics unless the invariant of this module holds.
    pub(crate) fn check_lifecycle_invariants(&self) {
        let Some(Lifecycles { clock, absences, leases, expired_peers, .. }) = &self.tables.lifecycles else { return };
        for (peer_id, absence) in absences {
            assert!(find_peer(&self.directory, peer_id).is_none_or(|(_, record)| !record.is_live()), "{peer_id}");
            assert!(absence.start_clock <= *clock && absence.peer.lease.as_ref() == leases.get(peer_id), "{peer_id}");
        }
        for peer_id in leases.keys() {
            assert!(
                absences.contains_key(peer_id) || self.directory.find_live_endpoint(peer_id).is_some(),
                "{peer_id}"
            );
        }
        assert!(expired_peers.iter().all(|peer_id| self.tables.decommission_versions.contains_key(peer_id)));
    }
}

pub(crate) fn has_returned(directory: &Directory, absences: &BTreeMap<PeerId, Absence>, peer_id: &PeerId) -> bool {
    directory.find_index(peer_id).is_some() || absences.contains_key(peer_id)
}
