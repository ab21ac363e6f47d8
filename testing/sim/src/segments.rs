//! Checks the sealed segments while a run goes on. An application would notice only the loss of the last copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use listcast_directory::{Directory, ShardId};
use listcast_holder::{CopyId, SegmentId, SegmentImage};
use listcast_peer::{SegmentList, audit_segments};
use listcast_storage::{CrashOutcome, KeyRange, LogItem, MemoryStorage, Storage};
use listcast_wire::{DirectoryVersion, Time};

use crate::check::{Promise, Violation};
use crate::client::format_group_name;
use crate::convergence::CONVERGENCE_TIMEOUT;
use crate::history::{GroupNumber, PeerNumber};
use crate::machine::SHARD_VOLUME;
use crate::{FaultKind, Simulation};

/// The rows of the primaries are compared with their segments at this interval.
const AUDIT_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct SegmentChecker {
    newest_version: DirectoryVersion,
    /// Every segment that a primary has listed.
    pub known_segments: BTreeSet<SegmentId>,
    next_audit_time: Time,
    pub has_restored_image: bool,
    has_lost_rows: bool,
    /// Whether a script has forced the recovery of a shard.
    pub has_accepted_loss: bool,
    pub compared_message_count: usize,
}

impl Simulation {
    /// Returns the segments of each shard whose primary, according to `directory`, is serving.
    fn list_primary_segments(&self, directory: &Directory) -> Vec<(PeerNumber, ShardId, SegmentList)> {
        let mut lists = Vec::new();
        for (peer, machine) in self.cluster.machines.iter().enumerate() {
            let Some(process) = &machine.process else { continue };
            let is_primary = |shard| {
                let record = directory.get_primary_index(shard).and_then(|index| directory.get_peer(index));
                record.is_some_and(|record| record.peer_id == machine.peer_id)
            };
            let own_lists = process.peer.list_led_segments().into_iter().filter(|(shard, _)| is_primary(*shard));
            lists.extend(own_lists.map(|(shard, segments)| (peer, shard, segments)));
        }
        lists
    }

    /// Returns the listed segments, each with the peers that are listed as its holders.
    pub fn list_sealed_segments(&self) -> BTreeMap<SegmentId, BTreeSet<PeerNumber>> {
        let lists = self.find_newest_directory().map(|directory| self.list_primary_segments(directory));
        let mut segments = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, copies) in lists.into_iter().flatten().flat_map(|(.., segments)| segments) {
            segments.entry(id).or_default().extend(copies.iter().map(|(peer_id, _)| self.find_peer_number(*peer_id)));
        }
        segments
    }

    /// Returns the copies of sealed segments on the disk of `peer`.
    pub fn list_stored_copies(&self, peer: PeerNumber) -> Vec<CopyId> {
        self.copy_segment_image(peer).iter_copies().collect()
    }

    /// Returns the running peers that have `payload` in a copy of a sealed segment.
    pub fn find_sealed_payload(&self, payload: &[u8]) -> Vec<PeerNumber> {
        let has_payload = |&peer: &PeerNumber| {
            let image = self.copy_segment_image(peer);
            let mut files = image.iter_copies().filter_map(|id| image.read_data(&id, &(0..id.segment.data_bytes)));
            self.cluster.machines[peer].process.is_some()
                && files.any(|data| data.windows(payload.len()).any(|window| window == payload))
        };
        (0..self.cluster.machines.len()).filter(has_payload).collect()
    }

    /// Returns the running peers that have `payload` in the log or the rows of their shard storage.
    pub fn find_unsealed_payload(&self, payload: &[u8]) -> Vec<PeerNumber> {
        let running = self.cluster.machines.iter().enumerate().filter(|(_, machine)| machine.process.is_some());
        let found = running.filter(|(_, machine)| machine.volumes[SHARD_VOLUME].copy_image().contains_bytes(payload));
        found.map(|(peer, _)| peer).collect()
    }

    /// Kills `peer`, and turns its rows of `group` whose keys have the byte `kind` into a hole, as the loss of their blocks does.
    pub fn lose_rows(&mut self, peer: PeerNumber, group: GroupNumber, kind: u8) {
        self.lose_named_rows(peer, &format_group_name(group), kind);
    }

    /// Like [`Self::lose_rows`], for any group.
    pub fn lose_named_rows(&mut self, peer: PeerNumber, name: &listcast_group::GroupName, kind: u8) {
        let hash = self.find_newest_directory().map_or(name.get_hash(), |directory| directory.get_group_hash(name));
        self.drive_machine(peer, |driver| driver.stop_process(Some(CrashOutcome::KEEP_ALL)));
        self.segment_checker.has_lost_rows = true;
        let image = &mut self.cluster.machines[peer].volumes[SHARD_VOLUME].image;
        let mut storage = MemoryStorage::open_automatic(std::mem::take(image));
        let mut records = Vec::new();
        let mut collect_record = |_: &mut dyn Storage, item: LogItem| {
            if let LogItem::Record(record) = item {
                records.push(record.to_vec());
            }
        };
        storage
            .load_state(&mut |_| {})
            .and(storage.replay_log(&mut collect_record))
            .expect("memory has no read errors");
        let prefix = [&hash.to_be_bytes()[..], &[kind]].concat();
        storage.discard_rows(KeyRange::from_prefix(&prefix).into());
        storage.add_hole(KeyRange::from_prefix(&prefix).into());
        // The checkpoint discards the log.
        storage.start_checkpoint();
        records.iter().for_each(|record| _ = storage.append_record(record));
        *image = storage.get_disk().capture_image(CrashOutcome::KEEP_ALL);
    }

    /// Makes the running process of `peer` fail its writes of segments, but not those of its replicas.
    pub fn fail_segment_writes(&mut self, peer: PeerNumber) {
        self.cluster.machines[peer].segment_volume.set_condition(crate::DiskCondition::FailingWrites);
    }

    /// Makes the later processes of `peer` run as with `--no-storage`.
    pub fn disable_storage(&mut self, peer: PeerNumber) {
        self.cluster.machines[peer].is_storage = false;
    }

    /// Damages one copy of a sealed segment at `peer`, and no other file.
    pub fn damage_segment(&mut self, peer: PeerNumber, fault: listcast_storage::FileFault) {
        self.cluster.machines[peer].segment_volume.damage_file(&mut self.cluster.random, fault);
    }

    fn copy_segment_image(&self, peer: PeerNumber) -> SegmentImage {
        self.cluster.machines[peer].segment_volume.copy_image()
    }

    fn find_peer_number(&self, peer_id: listcast_wire::PeerId) -> PeerNumber {
        self.history.peer_ids.iter().position(|id| *id == peer_id).expect("only a machine can be a holder")
    }

    /// Returns whether the history of a shard may fork, so that an earlier table returns.
    pub(crate) fn may_fork_history(&self) -> bool {
        let configuration = &self.cluster.configuration;
        self.segment_checker.has_restored_image
            || configuration.overlaps_destructive_faults
            || configuration.fault_kinds.contains(&FaultKind::LostHistory)
    }

    /// Checks what the primaries list now against what the disks have had.
    pub(crate) fn check_segments(&mut self) -> Result<(), Violation> {
        if self.cluster.configuration.settings.seal_bytes.is_none() {
            return Ok(());
        }
        let processes = self.cluster.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.for_each(|process| process.peer.check_segment_invariants());
        let is_newest = |directory: &&Directory| directory.version() >= self.segment_checker.newest_version;
        let Some(directory) = self.find_newest_directory().filter(is_newest).cloned() else { return Ok(()) };
        self.segment_checker.newest_version = directory.version();
        let is_audit_due = self.segment_checker.next_audit_time <= self.cluster.now;
        for (primary, shard, segments) in self.list_primary_segments(&directory) {
            self.segment_checker.known_segments.extend(segments.iter().map(|(id, _)| *id));
            for (peer_id, copy) in segments.iter().flat_map(|(_, copies)| copies) {
                self.check_listed_copy(shard, self.find_peer_number(*peer_id), copy)?;
            }
            if is_audit_due {
                self.segment_checker.compared_message_count += self.audit_primary(primary, shard, &segments)?;
            }
        }
        if is_audit_due {
            self.segment_checker.next_audit_time = self.cluster.now + AUDIT_INTERVAL;
        }
        Ok(())
    }

    fn check_listed_copy(&self, shard: ShardId, holder: PeerNumber, copy: &CopyId) -> Result<(), Violation> {
        let volume = &self.cluster.machines[holder].segment_volume;
        let problem = match volume.find_fate(copy) {
            None => "was never durable",
            Some(crate::segment_volume::Fate::Removed) if !self.may_fork_history() => "has been deleted",
            Some(_) => return Ok(()),
        };
        Promise::SealedIsStored.fail(format!("shard {shard} lists the copy {copy}, which {problem} at peer {holder}"))
    }

    /// Fails if a shard lists a copy on the disk of `peer`, whose drain has ended.
    pub(crate) fn check_drained_holder(&self, peer: PeerNumber) -> Result<(), Violation> {
        let Some(directory) = self.find_newest_directory().filter(|next| next.is_version_5_active()) else {
            return Ok(());
        };
        let stored = self.list_stored_copies(peer);
        let segments = self.list_primary_segments(directory).into_iter().flat_map(|(.., segments)| segments);
        match segments
            .flat_map(|(_, copies)| copies)
            .find(|(_, copy)| stored.contains(copy) && !self.may_fork_history())
        {
            Some((_, copy)) => {
                Promise::SealedIsStored.fail(format!("peer {peer} is drained, but its copy {copy} is listed"))
            }
            None => Ok(()),
        }
    }

    fn audit_primary(&self, primary: PeerNumber, shard: ShardId, segments: &SegmentList) -> Result<usize, Violation> {
        let images: Vec<_> = (0..self.cluster.machines.len()).map(|peer| self.copy_segment_image(peer)).collect();
        let read_segment = |id: SegmentId| {
            let mut copies = images.iter().flat_map(|image| image.iter_copies().map(move |copy| (image, copy)));
            copies
                .find_map(|(image, copy)| (copy.segment == id).then(|| image.read_data(&copy, &(0..id.data_bytes)))?)
        };
        let mut storage =
            MemoryStorage::open_automatic(self.cluster.machines[primary].volumes[SHARD_VOLUME].copy_image());
        audit_segments(
            &mut storage,
            (shard, segments),
            &read_segment,
            self.may_fork_history() || self.segment_checker.has_lost_rows,
        )
        .or_else(|error| Promise::SealedIsStored.fail(format!("shard {shard} at peer {primary}: {error}")))
    }

    /// Returns a listed segment that lacks intact copies, or a stored copy that should have been deleted.
    fn find_segment_problem(&self) -> Option<String> {
        let directory = self.find_newest_directory()?;
        let peers = self.cluster.list_current_peers();
        let storage_peers = peers.iter().map(|&peer| &self.cluster.machines[peer]).filter(|machine| machine.is_storage);
        let site_count = storage_peers.clone().map(|machine| machine.site).collect::<BTreeSet<_>>().len();
        let host_count = storage_peers.map(|machine| machine.host).collect::<BTreeSet<_>>().len();
        let target = directory.settings().get_segment_copy_count().min(host_count);
        let mut listed = BTreeSet::new();
        for (id, copies) in self.list_primary_segments(directory).into_iter().flat_map(|(.., segments)| segments) {
            let copies: Vec<_> =
                copies.iter().map(|(peer_id, copy)| (self.find_peer_number(*peer_id), *copy)).collect();
            let is_intact = |(peer, copy): &&(PeerNumber, CopyId)| {
                peers.contains(peer) && self.copy_segment_image(*peer).read_data(copy, &(0..id.data_bytes)).is_some()
            };
            let hosts: BTreeSet<_> =
                copies.iter().filter(is_intact).map(|(peer, _)| self.cluster.machines[*peer].host).collect();
            if hosts.len() < target {
                return Some(format!("segment {id} is intact on the hosts {hosts:?}, expected {target} hosts"));
            }
            let intact_sites = copies.iter().filter(is_intact).map(|(peer, _)| self.cluster.machines[*peer].site);
            if target > 1 && site_count > 1 && intact_sites.collect::<BTreeSet<_>>().len() == 1 {
                return Some(format!("segment {id} is intact only on the hosts {hosts:?}, which are in one site"));
            }
            listed.extend(copies);
        }
        let sum_counter = |name| peers.iter().map(|&peer| self.get_counter(peer, name)).sum::<u64>();
        let keyless_count = sum_counter("shard_segments").saturating_sub(sum_counter("shard_key_segments"));
        if keyless_count > 0 && sum_counter("shard_retained_messages") == 0 {
            return Some(format!("{keyless_count} segments without keys are listed, although no message is retained"));
        }
        // The copies of another history, or from before an accepted loss, are in quarantine.
        let has_quarantine = self.may_fork_history() || self.segment_checker.has_accepted_loss;
        let mut stored =
            peers.iter().flat_map(|&peer| self.list_stored_copies(peer).into_iter().map(move |copy| (peer, copy)));
        let (peer, copy) = stored.find(|stored| !listed.contains(stored) && !has_quarantine)?;
        Some(format!("peer {peer} keeps the orphan {copy}"))
    }

    /// Fails if a segment is still listed although no message is retained, and every idempotency key has expired.
    pub(crate) fn check_segments_collected(&mut self) -> Result<(), Violation> {
        let is_collected = |simulation: &Self| {
            let mut peers = simulation.cluster.list_current_peers().into_iter();
            simulation.list_sealed_segments().is_empty()
                || peers.any(|peer| simulation.get_counter(peer, "shard_retained_messages") > 0)
        };
        if !self.wait_until(CONVERGENCE_TIMEOUT, is_collected)? {
            return Promise::Progress.fail(format!("{:?} outlast their keys", self.list_sealed_segments()));
        }
        Ok(())
    }

    /// Lets time pass until every listed segment has its copies, and every other copy is deleted.
    pub fn wait_until_segments_settle(&mut self) -> Result<(), Violation> {
        let (start, may_seal) = (self.cluster.now, self.cluster.configuration.settings.seal_bytes.is_some());
        while may_seal && let Some(problem) = self.find_segment_problem() {
            if self.cluster.now - start > CONVERGENCE_TIMEOUT {
                return Promise::Progress.fail(problem);
            }
            self.advance_time(Duration::from_millis(500))?;
        }
        Ok(())
    }
}
