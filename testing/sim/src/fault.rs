//! The faults that a script or the injector can apply, and their repair.

use std::time::Duration;

use listcast_storage::{CrashOutcome, FileFault};

use crate::check::Violation;
use crate::history::{Observation, PeerNumber};
use crate::machine::{ClusterFile, SHARD_VOLUME};
use crate::network::create_address;
use crate::queue::EventQueue;
use crate::{CpuCost, DiskCondition, DiskDamage, Interruption, LinkQuality, Partition, Simulation, trace};

/// A change of the environment. One that does not apply to its peer's current state is ignored.
#[derive(Clone, Debug)]
pub enum Fault {
    /// SIGKILL: a random prefix of the unsynced writes survives.
    Kill(PeerNumber),
    /// No unsynced write survives, nor does the marker of the log.
    CutPower(PeerNumber),
    /// SIGTERM: the process exits once it has handed over its roles.
    Drain(PeerNumber),
    /// Starts a stopped peer. A process that is still draining is killed first.
    Start(PeerNumber),
    /// Kills the peer, which never returns.
    Retire(PeerNumber),
    /// SIGSTOP.
    Pause(PeerNumber),
    /// SIGCONT.
    Resume(PeerNumber),
    /// The application stops reading, and keeps its connection.
    HangApplication(PeerNumber),
    /// The application reads again, after the interruption if there is one.
    ResumeApplication(PeerNumber, Option<Interruption>),
    /// Saves the image that [`DiskDamage::RollBack`] restores.
    BackUpDisk(PeerNumber),
    /// Kills the peer and damages its disk.
    DamageDisk(PeerNumber, DiskDamage),
    /// Silently damages a file of each storage, also under a running process.
    DamageFiles(PeerNumber, FileFault),
    /// Makes the running process verify all its files.
    Scrub(PeerNumber),
    /// Changes the speed or free space of the disk.
    SetDiskCondition(PeerNumber, DiskCondition),
    /// Limits the bytes in the shard storage, also for later processes.
    SetQuota(PeerNumber, u64),
    /// Adds a partition to the existing ones.
    AddPartition(Partition),
    /// Removes the partitions that equal this one.
    RemovePartition(Partition),
    /// Changes the loss, duplication and reordering of all links.
    SetLinkQuality(LinkQuality),
    /// Sets the time that is added to every datagram from the peer.
    SetDelay(PeerNumber, Duration),
    /// Sets the probability that a datagram from or to the peer is dropped.
    SetLoss(PeerNumber, f64),
    /// Gives the peer's processes one part in this many of a core. With 0, they take no time.
    SetCoreDivisor(PeerNumber, u32),
    /// Limits the bytes per second that the peer receives.
    LimitDownlink(PeerNumber, u64),
    /// Sets the size above which all links silently drop IP packets.
    SetMtu(usize),
}

impl Simulation {
    /// Applies `fault` after `delay`, unless [`Simulation::heal_faults`] comes first.
    pub fn schedule_fault(&mut self, delay: Duration, fault: Fault) {
        self.scheduled_faults.push(self.cluster.now + delay, fault);
    }

    /// Applies `fault` now.
    pub fn apply_fault(&mut self, fault: Fault) -> Result<(), Violation> {
        trace::set_context(self.cluster.now, None);
        tracing::info!(?fault, "applying");
        match fault {
            Fault::Kill(peer) => self.stop_peer(peer, None),
            Fault::CutPower(peer) => {
                self.stop_peer(peer, Some(CrashOutcome::default()));
                self.lose_marker(peer);
            }
            Fault::Drain(peer) => self.drive_machine(peer, |driver| driver.drain_process()),
            Fault::Start(peer) => self.start_peer(peer)?,
            Fault::Retire(peer) => self.drive_machine(peer, |driver| driver.retire_machine()),
            Fault::Pause(peer) => {
                if let Some(process) = self.cluster.get_active_process(peer) {
                    process.is_paused = true;
                }
            }
            Fault::Resume(peer) => self.drive_machine(peer, |driver| driver.resume_process()),
            Fault::HangApplication(peer) => self.set_application_hung(peer, true),
            Fault::ResumeApplication(peer, interruption) => {
                self.cluster.machines[peer].subscriber.interruption = interruption;
                self.set_application_hung(peer, false);
            }
            Fault::BackUpDisk(peer) => {
                self.cluster.machines[peer].volumes.iter_mut().for_each(|volume| volume.save_backup());
                self.cluster.machines[peer].segment_volume.save_backup();
            }
            Fault::DamageDisk(peer, damage) => self.damage_disk(peer, damage),
            Fault::DamageFiles(peer, fault) => {
                let volumes = self.cluster.machines[peer].volumes.iter_mut();
                volumes.for_each(|volume| volume.damage_file(&mut self.cluster.random, fault));
                self.cluster.machines[peer].segment_volume.damage_file(&mut self.cluster.random, fault);
            }
            Fault::Scrub(peer) => {
                self.cluster.machines[peer].volumes.iter().for_each(|volume| volume.scrub_files());
                self.cluster.request_flush(peer);
            }
            Fault::SetDiskCondition(peer, condition) => self.set_disk_condition(peer, condition),
            Fault::SetQuota(peer, bytes) => {
                self.limited_disks.entry(peer).or_default();
                self.cluster.machines[peer].volumes[SHARD_VOLUME].set_quota(bytes);
            }
            Fault::AddPartition(partition) => self.cluster.network.partitions.push(partition),
            Fault::RemovePartition(partition) => self.cluster.network.partitions.retain(|other| *other != partition),
            Fault::SetLinkQuality(quality) => self.cluster.network.quality = quality,
            Fault::SetDelay(peer, delay) => self.cluster.machines[peer].interface.extra_delay = delay,
            Fault::SetLoss(peer, probability) => self.cluster.machines[peer].interface.loss_probability = probability,
            Fault::SetCoreDivisor(peer, divisor) => self.set_cpu_cost(peer, CpuCost::from_core_divisor(divisor)),
            Fault::LimitDownlink(peer, rate) => {
                self.cluster.machines[peer].interface.downlink_bytes_per_second = Some(rate)
            }
            Fault::SetMtu(mtu) => self.cluster.network.mtu = mtu,
        }
        Ok(())
    }

    /// Cancels the scheduled faults, repairs the network and the disks, and runs every peer that has not retired.
    pub fn heal_faults(&mut self) -> Result<(), Violation> {
        trace::set_context(self.cluster.now, None);
        tracing::info!("healing all faults");
        self.scheduled_faults = EventQueue::default();
        self.cluster.network.partitions.clear();
        self.cluster.network.quality = self.cluster.configuration.link_quality;
        for peer in self.cluster.list_current_peers() {
            self.set_disk_condition(peer, DiskCondition::Healthy);
            self.cluster.machines[peer].interface.extra_delay = Duration::ZERO;
            self.cluster.machines[peer].interface.downlink_bytes_per_second = None;
            self.cluster.machines[peer].interface.loss_probability = 0.0;
            if self.cluster.machines[peer].interface.processor.is_some() {
                self.set_cpu_cost(peer, CpuCost::default());
            }
            self.drive_machine(peer, |driver| driver.resume_process());
            self.set_application_hung(peer, false);
            self.start_peer(peer)?;
            // A node resolves its seeds' names again when it needs them.
            self.cluster.machines[peer].configured_seeds = self.cluster.list_seeds(peer);
            let seeds = self.cluster.machines[peer].list_seeds();
            if let Some(process) = self.cluster.get_active_process(peer) {
                process.peer.set_seeds(seeds);
            }
        }
        Ok(())
    }

    fn set_application_hung(&mut self, peer: PeerNumber, is_hung: bool) {
        if std::mem::replace(&mut self.cluster.machines[peer].subscriber.is_hung, is_hung) != is_hung {
            self.set_subscriber_stalled(peer, is_hung);
        }
    }

    fn start_peer(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let machine = &self.cluster.machines[peer];
        if machine.is_retired || machine.process.as_ref().is_some_and(|process| !process.is_draining) {
            return Ok(());
        }
        if machine.is_decommissioned {
            return self.apply_fault(Fault::Retire(peer));
        }
        self.stop_peer(peer, None);
        self.start_process(peer)
    }

    fn stop_peer(&mut self, peer: PeerNumber, outcome: Option<CrashOutcome>) {
        self.history.has_interrupted_formation |= self.cluster.machines[peer].is_storage
            && self.history.calls.iter().all(|call| call.get_response().is_none());
        self.drive_machine(peer, |driver| driver.stop_process(outcome));
    }

    /// Leaves the stopped `peer` without the proof that its disk is current.
    pub(crate) fn lose_marker(&mut self, peer: PeerNumber) {
        self.cluster.machines[peer].first_incarnation = None;
        self.history.marker_loss_time.get_or_insert(self.cluster.now);
    }

    fn damage_disk(&mut self, peer: PeerNumber, damage: DiskDamage) {
        self.stop_peer(peer, None);
        self.lose_marker(peer);
        let machine = &mut self.cluster.machines[peer];
        machine.volumes.iter_mut().for_each(|volume| volume.apply_damage(&mut self.cluster.random, damage));
        machine.segment_volume.apply_damage(damage);
        if damage == DiskDamage::Erase {
            (machine.cluster_file, machine.caught_up_mark) = (ClusterFile::default(), None);
            self.history.record_observation(self.cluster.now, peer, Observation::DiskErased);
            machine.address = create_address(peer, machine.address.port() + 1);
        }
    }

    fn set_disk_condition(&mut self, peer: PeerNumber, condition: DiskCondition) {
        if condition != DiskCondition::Healthy {
            self.limited_disks.entry(peer).or_default();
        }
        let machine = &mut self.cluster.machines[peer];
        machine.disk_condition = condition;
        machine.volumes.iter().for_each(|volume| volume.set_condition(condition));
        machine.segment_volume.set_condition(condition);
        self.cluster.request_flush(peer);
    }
}
