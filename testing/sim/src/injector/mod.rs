//! Draws faults within the fault model.
//!
//! Crashes, pauses, partitions and slow disks overlap freely, because intact disks always allow a recovery once they
//! are back. A destructive fault starts from a healthy cluster, and no other process restarts until the cluster is
//! healthy again. With `overlaps_destructive_faults` that restriction is dropped, except that a run has at most one
//! rollback or truncation, because a replica cannot always detect those.

mod histories;
mod lifecycle;

use std::collections::BTreeSet;
use std::time::Duration;

use listcast_storage::FileFault;
use listcast_wire::Time;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::check::Violation;
use crate::history::PeerNumber;
use crate::{
    DiskCondition, DiskDamage, Fault, FaultKind, LinkQuality, MachineImage, Partition, RunConfiguration, Simulation,
    draw_duration,
};

/// Growth stops here, which bounds the cost of a run.
const MAX_PEER_COUNT: usize = 24;
const RECENT_IMAGE_AGE: Duration = Duration::from_millis(300);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Injector<'a> {
    simulation: &'a mut Simulation,
    kinds: Vec<FaultKind>,
    /// Whether a destructive fault has overlapped others, so that a safe recovery may not exist.
    may_be_unrecoverable: bool,
    /// The run lasts at least until then.
    absence_end_time: Time,
    /// The images that [`FaultKind::OldImage`] restores.
    images: Vec<(PeerNumber, MachineImage)>,
}

impl<'a> Injector<'a> {
    fn new(simulation: &'a mut Simulation, images: Vec<(PeerNumber, MachineImage)>) -> Self {
        let mut kinds = simulation.cluster.configuration.fault_kinds.clone();
        kinds.retain(|kind| !matches!(kind, FaultKind::LostHistory | FaultKind::UnequalDisks));
        Self { simulation, kinds, may_be_unrecoverable: false, absence_end_time: Time(0), images }
    }

    /// Applies the configured number of faults, and returns whether progress can be demanded afterwards.
    pub fn inject_faults(
        simulation: &'a mut Simulation,
        images: Vec<(PeerNumber, MachineImage)>,
    ) -> Result<bool, Violation> {
        let mut injector = Self::new(simulation, images);
        injector.limit_capacities()?;
        for _ in 0..injector.simulation.cluster.configuration.fault_count {
            injector.back_up_disks()?;
            injector.capture_image()?;
            let interval = injector.draw_milliseconds(10, 4000);
            injector.simulation.advance_time(interval)?;
            let Some(&kind) = injector.kinds.choose(&mut injector.simulation.cluster.random) else { break };
            injector.inject_fault(kind)?;
        }
        let duration =
            injector.draw_milliseconds(100, 8000) + (injector.absence_end_time - injector.simulation.get_time());
        injector.simulation.advance_time(duration)?;
        Ok(!injector.may_be_unrecoverable)
    }

    fn draw_milliseconds(&mut self, min: u64, max: u64) -> Duration {
        draw_duration(&mut self.simulation.cluster.random, Duration::from_millis(min), Duration::from_millis(max))
    }

    fn draw_bool(&mut self, probability: f64) -> bool {
        self.simulation.cluster.random.random_bool(probability)
    }

    fn limit_capacities(&mut self) -> Result<(), Violation> {
        if self.simulation.cluster.configuration.fault_kinds.contains(&FaultKind::UnequalDisks) {
            for peer in self.list_peers() {
                let capacity_bytes = 1 << self.simulation.cluster.random.random_range(14..23);
                self.simulation.apply_fault(Fault::SetQuota(peer, capacity_bytes))?;
            }
        }
        Ok(())
    }

    fn back_up_disks(&mut self) -> Result<(), Violation> {
        if self.kinds.contains(&FaultKind::RolledBackDisk) && self.draw_bool(0.5) {
            for peer in self.simulation.cluster.list_current_peers() {
                self.simulation.apply_fault(Fault::BackUpDisk(peer))?;
            }
        }
        Ok(())
    }

    /// Starts calls and lets them get part of the way, then returns a peer that they are likely to depend on.
    fn prepare_target(&mut self) -> Result<PeerNumber, Violation> {
        let group = self.simulation.choose_group();
        for _ in 0..3 {
            self.simulation.start_random_calls(group);
        }
        let max_delay =
            Duration::from_millis(if self.simulation.cluster.configuration.topology.site_count > 1 { 200 } else { 20 });
        let delay = draw_duration(&mut self.simulation.cluster.random, Duration::from_micros(200), max_delay);
        self.simulation.advance_time(delay)?;
        let preferred = match self.simulation.cluster.random.random_range(0..10) {
            0..4 => self.simulation.find_primary(group),
            4..6 => self.simulation.find_controller_leader(),
            _ => None,
        };
        let preferred = preferred.filter(|peer| !self.simulation.cluster.machines[*peer].is_retired);
        Ok(preferred.unwrap_or_else(|| self.simulation.choose_peer()))
    }

    /// Applies `fault` now and `repair` after a random time.
    fn apply_temporarily(&mut self, fault: Fault, repair: Fault) -> Result<(), Violation> {
        let duration =
            if self.draw_bool(0.5) { self.draw_milliseconds(1000, 15_000) } else { self.draw_milliseconds(5, 2000) };
        self.simulation.schedule_fault(duration, repair);
        self.simulation.apply_fault(fault)
    }

    fn inject_fault(&mut self, kind: FaultKind) -> Result<(), Violation> {
        if kind.is_destructive() {
            return self.inject_destructive_fault(kind);
        }
        let peer = self.prepare_target()?;
        match kind {
            FaultKind::Drain => self.apply_temporarily(Fault::Drain(peer), Fault::Start(peer)),
            FaultKind::Pause => self.apply_temporarily(Fault::Pause(peer), Fault::Resume(peer)),
            FaultKind::CrashLoop => self.start_crash_loop(peer),
            FaultKind::PowerLoss => {
                let peers = if self.draw_bool(0.3) { self.list_site_peers(peer) } else { self.list_peers() };
                self.restart_peers(peers, Fault::CutPower)
            }
            FaultKind::ClusterRestart => self.restart_peers(self.list_peers(), Fault::Drain),
            FaultKind::OfflineAroundRetention => self.stop_around_retention(peer),
            FaultKind::LongAbsence => self.start_long_absence(peer),
            FaultKind::RollingUpgrade => self.upgrade_peers(peer),
            FaultKind::LeaseExpiry => self.expire_lease(),
            FaultKind::RetentionChange => self.change_retention(),
            FaultKind::HomeSiteChange => {
                self.simulation.start_random_home_change(peer);
                Ok(())
            }
            FaultKind::SiteLoss => {
                let downtime = self.draw_milliseconds(5000, 40_000);
                self.list_site_peers(peer).into_iter().try_for_each(|peer| {
                    self.simulation.schedule_fault(downtime, Fault::Start(peer));
                    self.simulation.apply_fault(Fault::CutPower(peer))
                })
            }
            FaultKind::Partition => {
                let partition = self.draw_partition(peer);
                self.apply_temporarily(Fault::AddPartition(partition.clone()), Fault::RemovePartition(partition))
            }
            FaultKind::DegradedNetwork => self.degrade_network(),
            FaultKind::Delay => self.delay_peers(peer),
            FaultKind::SlowHost => self.slow_down_host(peer),
            // It is not healed: the cluster must converge at any of these.
            FaultKind::Mtu => {
                let mtu = [1280, 1400, 1420, 1500][self.simulation.cluster.random.random_range(0..4)];
                self.simulation.apply_fault(Fault::SetMtu(mtu))
            }
            FaultKind::DegradedDisk => self.degrade_disks(peer),
            FaultKind::Growth => self.add_peers(),
            FaultKind::FlippedBits => self.flip_bits(),
            _ => self.apply_temporarily(Fault::Kill(peer), Fault::Start(peer)),
        }
    }

    fn list_peers(&self) -> BTreeSet<PeerNumber> {
        self.simulation.cluster.list_current_peers().into_iter().collect()
    }

    fn list_site_peers(&self, peer: PeerNumber) -> BTreeSet<PeerNumber> {
        let machines = &self.simulation.cluster.machines;
        self.list_peers().into_iter().filter(|other| machines[*other].site == machines[peer].site).collect()
    }

    fn start_crash_loop(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let mut delay = Duration::ZERO;
        for _ in 0..self.simulation.cluster.random.random_range(2..=6) {
            self.simulation.schedule_fault(delay, Fault::Kill(peer));
            delay += self.draw_milliseconds(1, 500);
            self.simulation.schedule_fault(delay, Fault::Start(peer));
            delay += self.draw_milliseconds(1, 1500);
        }
        self.simulation.advance_time(Duration::ZERO)
    }

    fn restart_peers(
        &mut self,
        peers: BTreeSet<PeerNumber>,
        create_fault: fn(PeerNumber) -> Fault,
    ) -> Result<(), Violation> {
        for peer in peers {
            let downtime = self.draw_milliseconds(50, 4000);
            self.simulation.schedule_fault(downtime, Fault::Start(peer));
            self.simulation.apply_fault(create_fault(peer))?;
        }
        Ok(())
    }

    fn stop_around_retention(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let retention = self.simulation.cluster.configuration.settings.retention;
        if retention >= RunConfiguration::LONG_RETENTION {
            return self.apply_temporarily(Fault::Kill(peer), Fault::Start(peer));
        }
        let downtime = retention * self.simulation.cluster.random.random_range(70..250) / 100;
        self.simulation.apply_fault(Fault::Kill(peer))?;
        self.simulation.schedule_fault(downtime, Fault::Start(peer));
        self.simulation.advance_time(retention)
    }

    fn draw_partition(&mut self, peer: PeerNumber) -> Partition {
        let mut side = match self.simulation.cluster.random.random_range(0..4) {
            0 if self.simulation.cluster.configuration.topology.site_count > 1 => self.list_site_peers(peer),
            0 | 1 => self.list_peers().into_iter().filter(|_| self.draw_bool(0.4)).collect(),
            _ => BTreeSet::new(),
        };
        side.insert(peer);
        let inclusion_probability = if self.draw_bool(0.3) { 0.5 } else { 1.0 };
        let others =
            (&self.list_peers() - &side).into_iter().filter(|_| self.draw_bool(inclusion_probability)).collect();
        let (sources, destinations) = if self.draw_bool(0.5) { (side, others) } else { (others, side) };
        Partition { sources, destinations, is_symmetric: self.draw_bool(0.6) }
    }

    fn degrade_network(&mut self) -> Result<(), Violation> {
        let max_reordering_delay = self.draw_milliseconds(10, 5000);
        let random = &mut self.simulation.cluster.random;
        let quality = LinkQuality {
            loss_probability: random.random_range(0.0..0.5),
            duplication_probability: random.random_range(0.0..0.3),
            reordering_probability: random.random_range(0.0..0.5),
            max_reordering_delay,
        };
        let normal_quality = self.simulation.cluster.configuration.link_quality;
        self.apply_temporarily(Fault::SetLinkQuality(quality), Fault::SetLinkQuality(normal_quality))
    }

    fn delay_peers(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let (peers, max_delay) = if self.draw_bool(0.5) { (self.list_peers(), 80) } else { ([peer].into(), 400) };
        let delay = self.draw_milliseconds(10, max_delay);
        peers.into_iter().try_for_each(|peer| {
            self.apply_temporarily(Fault::SetDelay(peer, delay), Fault::SetDelay(peer, Duration::ZERO))
        })
    }

    fn slow_down_host(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let (machines, mut peers) = (&self.simulation.cluster.machines, self.list_peers());
        peers.retain(|other| machines[*other].host == machines[peer].host);
        let random = &mut self.simulation.cluster.random;
        let (divisor, loss_probability) = (1 << random.random_range(4..12), random.random_range(0.05..0.3));
        let is_saturated = self.draw_bool(0.7);
        self.simulation.share_cores(peer, 1);
        peers.into_iter().try_for_each(|peer| match is_saturated {
            true => self.apply_temporarily(Fault::SetCoreDivisor(peer, divisor), Fault::SetCoreDivisor(peer, 0)),
            false => self.apply_temporarily(Fault::SetLoss(peer, loss_probability), Fault::SetLoss(peer, 0.0)),
        })
    }

    fn degrade_disks(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        use DiskCondition::*;
        let delayed = Delayed(self.draw_milliseconds(100, 5000));
        let conditions = [Slow, delayed, AtQuota, Full, Stalled, StalledReads, FailingReads, FailingWrites, Small(0)];
        let mut condition = conditions[self.simulation.cluster.random.random_range(0..conditions.len())];
        let probability = if matches!(condition, FailingReads | Small(_)) { 0.5 } else { 0.2 };
        for peer in if self.draw_bool(probability) { self.list_peers() } else { BTreeSet::from([peer]) } {
            if let Small(capacity_bytes) = &mut condition {
                *capacity_bytes = 1 << self.simulation.cluster.random.random_range(12..22);
            }
            let repair = Fault::SetDiskCondition(peer, DiskCondition::Healthy);
            self.apply_temporarily(Fault::SetDiskCondition(peer, condition), repair)?;
            if condition == FailingReads {
                self.simulation.apply_fault(Fault::Scrub(peer))?;
            }
        }
        Ok(())
    }

    fn add_peers(&mut self) -> Result<(), Violation> {
        let max_count = MAX_PEER_COUNT.saturating_sub(self.list_peers().len());
        for _ in 0..self.simulation.cluster.random.random_range(1..=8).min(max_count) {
            let is_storage = self.draw_bool(0.9);
            self.simulation.add_peer(is_storage)?;
        }
        Ok(())
    }

    fn restore_health(&mut self) -> Result<(), Violation> {
        self.simulation.heal_faults()?;
        self.simulation.wait_until_healthy()
    }

    fn inject_destructive_fault(&mut self, kind: FaultKind) -> Result<(), Violation> {
        if kind == FaultKind::OldImage {
            return self.restore_old_image();
        }
        if kind == FaultKind::FleetReplacement {
            self.kinds.retain(|other| *other != kind);
            let mut peers = self.simulation.cluster.list_current_peers();
            peers.shuffle(&mut self.simulation.cluster.random);
            return peers.into_iter().try_for_each(|peer| self.destroy_copy(FaultKind::Replacement, Some(peer)));
        }
        self.destroy_copy(kind, None)
    }

    fn destroy_copy(&mut self, kind: FaultKind, target: Option<PeerNumber>) -> Result<(), Violation> {
        let overlaps = self.simulation.cluster.configuration.overlaps_destructive_faults;
        if overlaps {
            self.may_be_unrecoverable = true;
            if matches!(kind, FaultKind::RolledBackDisk | FaultKind::TruncatedDisk) {
                self.kinds.retain(|other| !matches!(other, FaultKind::RolledBackDisk | FaultKind::TruncatedDisk));
            }
        } else {
            self.restore_health()?;
        }
        if kind == FaultKind::RolledBackDisk {
            // An image from within the current configuration is the one that a replica cannot recognize as old.
            self.back_up_disks()?;
            self.prepare_target()?;
            self.simulation.advance_time(RECENT_IMAGE_AGE)?;
        }
        let peer = target.unwrap_or(self.prepare_target()?);
        match kind {
            FaultKind::Replacement => self.replace_peer(peer)?,
            FaultKind::Evacuation | FaultKind::Decommission => self.remove_peers(kind, peer)?,
            FaultKind::LostWrites => self.lose_writes(peer)?,
            FaultKind::RolledBackDisk => self.damage_disk(peer, DiskDamage::RollBack)?,
            FaultKind::TruncatedDisk => self.damage_disk(peer, DiskDamage::Truncate)?,
            _ => self.damage_disk(peer, DiskDamage::Erase)?,
        }
        let duration = match self.simulation.cluster.random.random_range(0..4) {
            0 => self.inject_fault(FaultKind::Partition).map(|()| self.draw_milliseconds(100, 3000))?,
            1 | 2 => self.pause_other_peers(peer).map(|()| self.draw_milliseconds(2000, 5000))?,
            _ => self.draw_milliseconds(100, 3000),
        };
        self.simulation.advance_time(duration)?;
        if kind == FaultKind::LostWrites {
            // Damage that nobody has found would not show in the cluster's health.
            self.simulation.apply_fault(Fault::Start(peer))?;
            self.simulation.apply_fault(Fault::Scrub(peer))?;
            self.simulation.advance_time(RECENT_IMAGE_AGE)?;
        }
        if overlaps { Ok(()) } else { self.restore_health() }
    }

    fn damage_disk(&mut self, peer: PeerNumber, damage: DiskDamage) -> Result<(), Violation> {
        let downtime = self.draw_milliseconds(5, 3000);
        self.simulation.schedule_fault(downtime, Fault::Start(peer));
        self.simulation.apply_fault(Fault::DamageDisk(peer, damage))
    }

    fn flip_bits(&mut self) -> Result<(), Violation> {
        // Two bits in one block would be a lost block, so a run flips one per storage.
        self.kinds.retain(|kind| *kind != FaultKind::FlippedBits);
        for peer in self.list_peers() {
            self.apply_temporarily(Fault::DamageFiles(peer, FileFault::FlippedBit), Fault::Scrub(peer))?;
        }
        Ok(())
    }

    fn lose_writes(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        for _ in 0..self.simulation.cluster.random.random_range(1..=4) {
            let fault = if self.draw_bool(0.5) { FileFault::LostWrite } else { FileFault::MisdirectedWrite };
            self.simulation.apply_fault(Fault::DamageFiles(peer, fault))?;
        }
        match self.simulation.cluster.random.random_range(0..4) {
            0 => self.damage_disk(peer, DiskDamage::LoseRecord),
            1 => self.apply_temporarily(Fault::Kill(peer), Fault::Start(peer)),
            _ => Ok(()),
        }
    }

    /// Pauses a random minority, so that a recovery may hear only from the damaged replica.
    fn pause_other_peers(&mut self, target: PeerNumber) -> Result<(), Violation> {
        let mut peers = self.simulation.cluster.list_current_peers();
        peers.retain(|peer| *peer != target);
        peers.shuffle(&mut self.simulation.cluster.random);
        for &peer in &peers[..peers.len().div_ceil(3)] {
            let duration = self.draw_milliseconds(1500, 6000);
            self.simulation.schedule_fault(duration, Fault::Resume(peer));
            self.simulation.apply_fault(Fault::Pause(peer))?;
        }
        Ok(())
    }

    fn replace_peer(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let machines = &self.simulation.cluster.machines;
        let other_peers = self.list_peers().into_iter().filter(|&other| other != peer && machines[other].is_storage);
        let other_hosts: BTreeSet<_> = other_peers.map(|other| machines[other].host).collect();
        // A host that leaves a small cluster counts toward its floors until an operator decommissions it.
        if other_hosts.len() < 5 {
            self.simulation.add_peer_on_host(machines[peer].is_storage, machines[peer].host)?;
        } else {
            self.simulation.add_peer(machines[peer].is_storage)?;
        }
        if self.draw_bool(0.5) {
            self.simulation.apply_fault(Fault::Drain(peer))?;
            self.simulation
                .wait_until(DRAIN_TIMEOUT, |simulation| simulation.cluster.machines[peer].process.is_none())?;
        }
        self.simulation.apply_fault(Fault::Retire(peer))
    }
}
