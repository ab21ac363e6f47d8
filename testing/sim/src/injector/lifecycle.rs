//! Absences around the end of a notice's lifetime, and an operator's changes of the cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Injector;
use crate::check::{Promise, Violation};
use crate::convergence::CONVERGENCE_TIMEOUT;
use crate::history::PeerNumber;
use crate::{DiskDamage, Fault, FaultKind, Interruption, Partition, RunConfiguration};

/// The destructive faults need this many storage hosts.
const MIN_HOST_COUNT: usize = 3;

impl Injector<'_> {
    pub(super) fn start_long_absence(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        if self.draw_bool(0.5) {
            self.kinds.retain(|kind| *kind != FaultKind::LongAbsence);
        }
        // With a long retention period of the cluster, members become dormant in the groups that have a short one.
        let period = match self.simulation.find_newest_directory().map(|directory| directory.settings().retention) {
            Some(retention) if retention < RunConfiguration::LONG_RETENTION => retention,
            _ => Duration::from_secs(2),
        };
        let others = &self.list_peers() - &[peer].into();
        let random = &mut self.simulation.cluster.random;
        let duration = period * random.random_range(600..1100) / 100;
        let (fault, repair) = match random.random_range(0..6) {
            0 => (Fault::Pause(peer), Fault::Resume(peer)),
            1 => {
                let partition =
                    Partition { sources: others, destinations: [peer].into(), is_symmetric: random.random() };
                (Fault::AddPartition(partition.clone()), Fault::RemovePartition(partition))
            }
            2 | 3 => {
                let interruption = random.random_bool(0.5).then_some(Interruption::Crash);
                (Fault::HangApplication(peer), Fault::ResumeApplication(peer, interruption))
            }
            _ => (Fault::Kill(peer), Fault::Start(peer)),
        };
        let exclusive_duration = duration * random.random_range(0..100) / 100;
        self.absence_end_time = self.absence_end_time.max(self.simulation.get_time() + duration);
        self.simulation.schedule_fault(duration, repair);
        self.simulation.apply_fault(fault)?;
        self.simulation.advance_time(exclusive_duration)
    }

    /// The periods differ, so that a delayed copy of an earlier command fails its compare-and-swap.
    pub(super) fn change_retention(&mut self) -> Result<(), Violation> {
        let base = if self.draw_bool(0.25) { RunConfiguration::LONG_RETENTION } else { Duration::ZERO };
        let millis = self.simulation.cluster.random.random_range(4000..12_000);
        // No run reaches this quota, but the primaries count and report the groups from now on.
        if let Some(command) = self.simulation.create_quota_command("group-", millis << 30) {
            self.simulation.submit_command(0, command);
        }
        self.simulation.set_retention(base + Duration::from_millis(millis))
    }

    /// `last_peer` may stay behind and be paused, so that the activation races with its return.
    pub(super) fn upgrade_peers(&mut self, last_peer: PeerNumber) -> Result<(), Violation> {
        let release = self.simulation.get_upgrade_releases()[usize::from(!self.draw_bool(0.2))];
        let mut peers = Vec::from_iter(&self.list_peers() - &[last_peer].into());
        peers.shuffle(&mut self.simulation.cluster.random);
        peers.extend(self.draw_bool(0.5).then_some(last_peer));
        for peer in peers {
            let [downtime, interval] = [self.draw_milliseconds(50, 2000), self.draw_milliseconds(10, 2000)];
            self.simulation.schedule_fault(downtime, Fault::Start(peer));
            self.simulation.install_release(peer, release)?;
            self.simulation.advance_time(interval)?;
        }
        if self.draw_bool(0.5) {
            self.apply_temporarily(Fault::Pause(last_peer), Fault::Resume(last_peer))?;
        }
        let delay = self.draw_milliseconds(10, 5000);
        self.simulation.advance_time(delay)?;
        let peer = self.simulation.choose_peer();
        self.simulation.activate_next_version(peer).map(drop)
    }

    /// Faults may begin while the lease runs.
    pub(super) fn expire_lease(&mut self) -> Result<(), Violation> {
        let peer = self.simulation.add_peer(false)?;
        let [membership_time, lease] = [self.draw_milliseconds(500, 8000), self.draw_milliseconds(5000, 20_000)];
        self.simulation.advance_time(membership_time)?;
        let start_time = self.simulation.get_time();
        if !self.simulation.restart_with_lease(peer, lease)? {
            // An unconfirmed lease may be unknown to the controllers.
            return match self.simulation.decommission_peer(peer) {
                Err(violation) if self.may_be_unrecoverable && violation.promise == Promise::Progress => Ok(()),
                result => result,
            };
        }
        self.simulation.record_decommission(peer);
        self.simulation.apply_fault(Fault::Retire(peer))?;
        let kind =
            [FaultKind::Kill, FaultKind::Pause, FaultKind::ClusterRestart].choose(&mut self.simulation.cluster.random);
        self.inject_fault(*kind.expect("the list is not empty"))?;
        self.simulation.check_listed_until(peer, start_time + lease)
    }

    fn count_staying_hosts(&self, removed_peers: &[PeerNumber]) -> usize {
        let peers = self.list_peers().into_iter().filter(|peer| !removed_peers.contains(peer));
        let machines = peers.map(|peer| &self.simulation.cluster.machines[peer]).filter(|machine| machine.is_storage);
        machines.map(|machine| machine.host).collect::<BTreeSet<_>>().len()
    }

    /// Adds a peer. If all of its seeds are among `removed_peers`, it also gets one that stays.
    fn add_replacement(&mut self, is_storage: bool, removed_peers: &[PeerNumber]) -> Result<(), Violation> {
        let staying_peers = self.list_peers().into_iter().filter(|peer| !removed_peers.contains(peer));
        let peer = self.simulation.add_peer(is_storage)?;
        let cluster = &mut self.simulation.cluster;
        let addresses = Vec::from_iter(staying_peers.map(|peer| cluster.machines[peer].address));
        if !addresses.iter().any(|address| cluster.machines[peer].configured_seeds.contains(address)) {
            cluster.machines[peer].configured_seeds.extend(addresses.first());
            let seeds = cluster.machines[peer].list_seeds();
            if let Some(process) = cluster.get_active_process(peer) {
                process.peer.set_seeds(seeds);
            }
        }
        Ok(())
    }

    /// Drains or decommissions `first_peer`, or it and several others in quick succession.
    pub(super) fn remove_peers(&mut self, kind: FaultKind, first_peer: PeerNumber) -> Result<(), Violation> {
        let mut peers = Vec::from_iter(&self.list_peers() - &[first_peer].into());
        peers.shuffle(&mut self.simulation.cluster.random);
        let other_count = if self.draw_bool(0.5) { self.simulation.cluster.random.random_range(1..=4) } else { 0 };
        peers.truncate(other_count.min(peers.len().saturating_sub(1)));
        peers.push(first_peer);
        let has_replacements = other_count > 0 || self.draw_bool(0.5);
        for &peer in peers.iter().filter(|_| has_replacements) {
            self.add_replacement(self.simulation.cluster.machines[peer].is_storage, &peers)?;
        }
        while self.count_staying_hosts(&peers) < MIN_HOST_COUNT {
            self.add_replacement(true, &peers)?;
        }
        if self.draw_bool(0.3) {
            let kind = if self.draw_bool(0.5) { FaultKind::Pause } else { FaultKind::Partition };
            self.inject_fault(kind)?;
        }
        let result = match kind {
            FaultKind::Evacuation => self.evacuate_peers(&peers),
            _ => self.decommission_peers(&peers),
        };
        // In a cluster that has shrunk, the peers that were replaced earlier count toward the replica target again.
        let result = result.and_then(|()| {
            (0..self.simulation.cluster.machines.len()).try_for_each(|peer| {
                let is_listed = self.simulation.cluster.machines[peer].is_retired
                    && !self.simulation.history.decommissions.contains_key(&peer);
                if is_listed { self.simulation.decommission_peer(peer) } else { Ok(()) }
            })
        });
        match result {
            Err(violation) if self.may_be_unrecoverable && violation.promise == Promise::Progress => Ok(()),
            result => result,
        }
    }

    fn decommission_peers(&mut self, peers: &[PeerNumber]) -> Result<(), Violation> {
        if let [peer] = *peers
            && self.draw_bool(0.5)
        {
            self.simulation.apply_fault(Fault::Retire(peer))?;
            let downtime = self.draw_milliseconds(10, 30_000);
            self.simulation.advance_time(downtime)?;
        }
        peers.iter().try_for_each(|&peer| self.simulation.decommission_peer(peer))
    }

    fn evacuate_peers(&mut self, peers: &[PeerNumber]) -> Result<(), Violation> {
        let timeout = CONVERGENCE_TIMEOUT;
        let drained_peers = self.simulation.evacuate_peers(peers, timeout)?;
        let is_permanent = self.draw_bool(0.7);
        for &peer in peers {
            // A restart ends an unfinished drain.
            self.simulation.apply_fault(match drained_peers.contains(&peer) {
                true if is_permanent => Fault::Retire(peer),
                true => Fault::DamageDisk(peer, DiskDamage::Erase),
                false => Fault::Kill(peer),
            })?;
            self.simulation.apply_fault(Fault::Start(peer))?;
        }
        if drained_peers.len() < peers.len() {
            return Promise::Progress
                .fail(format!("of the peers {peers:?}, only {drained_peers:?} drained in {timeout:?}"));
        }
        Ok(())
    }
}
