//! Disks of another history: images from any moment, and disks that return after a restore or a forced recovery.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Injector;
use crate::check::{Promise, Violation};
use crate::convergence::CONVERGENCE_TIMEOUT;
use crate::history::{Action, PeerNumber};
use crate::{Fault, FaultKind, MachineImage, Partition, Simulation};

/// The lost history uses groups from this number on, which no later call names.
const FIRST_LOST_GROUP: usize = 1000;

/// Returns an image of `peer`. Only without a restart does the cluster continue in the image's epochs.
fn take_image(simulation: &mut Simulation, peer: PeerNumber) -> Result<MachineImage, Violation> {
    if simulation.cluster.random.random() {
        return Ok(simulation.copy_image(peer));
    }
    let image = simulation.capture_image(peer);
    simulation.apply_fault(Fault::Start(peer)).map(|()| image)
}

impl<'a> Injector<'a> {
    /// Takes the image of the first node before the cluster has formed, if the run restores images.
    pub fn capture_early_image(simulation: &mut Simulation) -> Result<Vec<(PeerNumber, MachineImage)>, Violation> {
        if !simulation.cluster.configuration.fault_kinds.contains(&FaultKind::OldImage) {
            return Ok(Vec::new());
        }
        let mut delay = Duration::from_millis(simulation.cluster.random.random_range(0..4u64).pow(4));
        // The shards and the second voter start within a few syncs of the second admission.
        if simulation.cluster.random.random() {
            let has_second_peer =
                |simulation: &Simulation| simulation.find_newest_directory().is_some_and(|next| next.index_limit() > 1);
            simulation.wait_until(CONVERGENCE_TIMEOUT, has_second_peer)?;
            delay = simulation.cluster.configuration.sync_latency * simulation.cluster.random.random_range(0..16);
        }
        simulation.advance_time(delay)?;
        Ok(vec![(0, take_image(simulation, 0)?)])
    }

    /// Keeps the image of a random peer.
    pub(super) fn capture_image(&mut self) -> Result<(), Violation> {
        if self.kinds.contains(&FaultKind::OldImage) && self.draw_bool(0.3) {
            let peer = self.simulation.choose_peer();
            self.images.push((peer, take_image(self.simulation, peer)?));
        }
        Ok(())
    }

    /// Starts a peer from any of its images, up to three times without a network first.
    pub(super) fn restore_old_image(&mut self) -> Result<(), Violation> {
        self.restore_health()?;
        let peers = self.list_peers();
        self.images.retain(|(peer, _)| peers.contains(peer));
        let Some((peer, image)) = self.images.choose(&mut self.simulation.cluster.random).cloned() else {
            return Ok(());
        };
        self.prepare_target()?;
        self.simulation.restore_image(peer, &image)?;
        // Paused peers do not fail over, so the image's logs take part in the next recovery.
        if self.draw_bool(0.5) {
            peers.iter().try_for_each(|&other| self.simulation.apply_fault(Fault::Pause(other)))?;
        }
        let isolation = Partition { sources: &peers - &[peer].into(), destinations: [peer].into(), is_symmetric: true };
        self.simulation.apply_fault(Fault::AddPartition(isolation))?;
        for _ in 0..self.simulation.cluster.random.random_range(0..=3) {
            self.simulation.apply_fault(Fault::Kill(peer))?;
            self.simulation.apply_fault(Fault::Start(peer))?;
            let duration = self.draw_milliseconds(500, 5000);
            self.simulation.advance_time(duration)?;
        }
        self.restore_health()
    }

    /// Before the workload starts, loses a history by a restore or a forced recovery, if the run has that fault. The
    /// peers that have its disks may first resume it beside the successor, and then join that at random times.
    pub fn lose_history(simulation: &'a mut Simulation) -> Result<(), Violation> {
        let kinds = simulation.cluster.configuration.fault_kinds.clone();
        if !kinds.contains(&FaultKind::LostHistory) {
            return Ok(());
        }
        simulation.wait_until_healthy()?;
        if kinds.contains(&FaultKind::HomeSiteChange) {
            simulation.create_random_homes()?;
            simulation.wait_until_healthy()?;
        }
        let mut injector = Self::new(simulation, Vec::new());
        let mut peers = Vec::from_iter(injector.list_peers());
        peers.retain(|&peer| injector.simulation.cluster.machines[peer].is_storage);
        // A shard with no log on a running peer stays unavailable.
        let is_fully_replicated = peers.len()
            <= injector.simulation.cluster.configuration.settings.replica_count.into()
            && injector.simulation.cluster.configuration.topology.peers_per_host == 1;
        let returning_peers = match is_fully_replicated && injector.draw_bool(0.7) {
            true => injector.lose_majority(&peers)?,
            false => injector.restore_backup(&peers)?,
        };
        let moved_peers =
            Vec::from_iter(injector.list_peers().into_iter().filter(|peer| !returning_peers.contains(peer)));
        // The second successor only gives all shards one index floor, which is all that the checkers model.
        for _ in 0..2 {
            injector.simulation.create_successor_secret(&moved_peers)?;
            injector.simulation.accept_loss(peers[0])?;
        }
        if injector.draw_bool(0.5) {
            injector.resume_predecessor(peers[0], &returning_peers)?;
        }
        injector.simulation.distribute_secret(&returning_peers)?;
        let history = &mut injector.simulation.history;
        history.calls.clear();
        let floor = injector.simulation.find_newest_directory().map_or(0, |directory| directory.get_index_floor());
        injector.simulation.history.sequence_floor = floor;
        for peer in returning_peers {
            let delay = injector.draw_milliseconds(100, 15_000);
            injector.simulation.schedule_fault(delay, Fault::Start(peer));
        }
        Ok(())
    }

    /// Runs `old_peers` with their old secret for a while. Fails if they follow the successor of `founder`, or change it.
    fn resume_predecessor(&mut self, founder: PeerNumber, old_peers: &[PeerNumber]) -> Result<(), Violation> {
        let get_id = |simulation: &Simulation, peer| simulation.get_directory(peer)?.get_handshake_id();
        let (successor_id, duration) = (get_id(self.simulation, founder), self.draw_milliseconds(1000, 30_000));
        old_peers.iter().try_for_each(|&peer| self.simulation.apply_fault(Fault::Start(peer)))?;
        self.simulation.advance_time(duration)?;
        let follower = old_peers.iter().find(|&&peer| get_id(self.simulation, peer) == successor_id);
        if follower.is_some() || get_id(self.simulation, founder) != successor_id {
            return Promise::Progress.fail(format!("the successor of peer {founder} has met {old_peers:?}"));
        }
        old_peers.iter().try_for_each(|&peer| self.simulation.apply_fault(Fault::Kill(peer)))
    }

    /// Restores a backup of `peers`. Returns the peers that have joined since, which are stopped.
    fn restore_backup(&mut self, peers: &[PeerNumber]) -> Result<Vec<PeerNumber>, Violation> {
        let images = Vec::from_iter(peers.iter().map(|&peer| self.simulation.capture_image(peer)));
        self.simulation.heal_faults()?;
        let late_count = self.simulation.cluster.random.random_range(1..=2);
        let late_peers = (0..late_count).map(|_| self.simulation.add_peer(true)).collect::<Result<Vec<_>, _>>()?;
        self.simulation.wait_until_healthy()?;
        self.save_lost_messages(peers[0])?;
        late_peers.iter().try_for_each(|&peer| self.simulation.apply_fault(Fault::Kill(peer)))?;
        peers.iter().zip(&images).try_for_each(|(&peer, image)| self.simulation.restore_image(peer, image))?;
        peers.iter().try_for_each(|&peer| self.simulation.apply_fault(Fault::Start(peer))).map(|()| late_peers)
    }

    /// Keeps only the first of `peers`, which has missed the last sends. Returns the others, which are stopped.
    fn lose_majority(&mut self, peers: &[PeerNumber]) -> Result<Vec<PeerNumber>, Violation> {
        let (survivor, lost_peers) = (peers[0], &peers[1..]);
        self.simulation.apply_fault(Fault::Kill(survivor))?;
        self.simulation.advance_time(Duration::from_secs(3))?;
        self.save_lost_messages(lost_peers[0])?;
        lost_peers.iter().try_for_each(|&peer| self.simulation.apply_fault(Fault::Kill(peer)))?;
        self.simulation.apply_fault(Fault::Start(survivor))?;
        (0..2).try_for_each(|_| self.simulation.add_peer(true).map(drop)).map(|()| lost_peers.to_vec())
    }

    /// Sends with idempotency keys, which leave rows, to groups without members.
    fn save_lost_messages(&mut self, sender: PeerNumber) -> Result<(), Violation> {
        for group in FIRST_LOST_GROUP..FIRST_LOST_GROUP + 8 {
            self.simulation.complete_call(sender, group, Action::Create { members: Vec::new(), is_open: false })?;
            for _ in 0..self.simulation.cluster.random.random_range(0..8) {
                let send = self.simulation.create_send(sender, 100, true);
                self.simulation.complete_call(sender, group, send)?;
            }
        }
        let is_idle = |simulation: &Simulation| !simulation.cluster.machines[sender].client.has_open_calls();
        match self.simulation.wait_until(CONVERGENCE_TIMEOUT, is_idle)? {
            true => Ok(()),
            false => Promise::CallsEnd.fail(format!("peer {sender} has open calls before the loss")),
        }
    }
}
