//! Starts, stops, drains and resumes a machine's process.

use std::sync::Arc;
use std::time::Duration;

use listcast_connection::AbsenceDetector;
use listcast_peer::{Continuity, MemorySpool, MulticastSource, Peer, PeerOptions};
use listcast_storage::CrashOutcome;
use listcast_wire::Time;
use rand::RngExt;

use super::Driver;
use crate::check::{Promise, Violation};
use crate::draw_duration;
use crate::history::Observation;
use crate::journal::Journal;
use crate::machine::{ClusterFile, Machine, Process};
use crate::operator::START_WALL_TIME;

impl Driver<'_> {
    pub fn start_process(&mut self) -> Result<(), Violation> {
        let (machine, configuration, peer) = (&mut *self.machine, self.environment.configuration, self.peer);
        let options = PeerOptions {
            identity_seed: machine.identity_seed,
            secret: machine.get_secret(),
            advertised_address: machine.address,
            site: format!("site-{}", machine.site),
            host: format!("host-{}", machine.host),
            is_storage: machine.is_storage,
            release: machine.release,
            seeds: machine.list_seeds(),
            expected_cluster_id: machine.cluster_file.cluster_id,
            random_seed: self.random.random(),
        };
        // Monotonic clocks of different processes are unrelated, and may be days apart in either direction.
        let clock_offset = draw_duration(self.random, Duration::from_secs(1), Duration::from_secs(30 * 24 * 3600));
        let [shard_storage, controller_storage] = (machine.volumes.each_mut())
            .map(|volume| volume.open_storage(machine.disk_condition, configuration.storage_size_shift));
        let mut state_machine = Peer::new(self.now + clock_offset, options, shard_storage, controller_storage)
            .or_else(|error| Promise::NoCrash.fail(format!("peer {peer} failed to start: {error}")))?;
        if machine.is_storage || machine.segment_volume.is_used() {
            state_machine.set_segment_store(machine.segment_volume.open_store(machine.disk_condition));
        }
        state_machine
            .set_spool(Box::new(MemorySpool::new(configuration.spool_bytes, configuration.spool_loss_interval)));
        machine.lease.inspect(|&lease| state_machine.set_lease(lease));
        if configuration.has_primary_multicast && !peer.is_multiple_of(3) {
            state_machine.set_multicast_source(MulticastSource::Primary);
        }
        if let Some(shared) =
            self.environment.directories.filter(|_| !machine.is_probe && !machine.has_private_directory)
        {
            state_machine.set_directory_cache(shared.cache.clone());
            state_machine.set_directory_offered(shared.is_offered);
        }
        let read_wall_clock = Arc::new(move |now: Time| START_WALL_TIME + (now - (Time(0) + clock_offset)));
        state_machine.set_continuity(Continuity { first_incarnation: machine.first_incarnation, read_wall_clock });
        let ClusterFile { directory, recent_deltas, .. } = &mut machine.cluster_file;
        directory.take_if(|stored| !state_machine.restore_directory(self.now + clock_offset, stored, recent_deltas));
        machine.run_count += 1;
        let absence = AbsenceDetector::new(machine.caught_up_mark);
        let mut process = Process::new(state_machine, absence, clock_offset);
        // The check takes time in proportion to the backlog, and only random seeds have short ones.
        process.checks_invariants = configuration.fault_count > 0;
        machine.process = Some(Box::new(process));
        tracing::info!(peer_id = %machine.peer_id, address = %machine.address, "process started");
        self.request_flush();
        Ok(())
    }

    /// Ends the process, if any, and tells its application. Incomplete writes end with `outcome`, or with a random legal
    /// one. Returns the heap bytes that only the peer owned.
    pub fn stop_process(&mut self, outcome: Option<CrashOutcome>) -> Option<usize> {
        let machine = &mut *self.machine;
        let Process { peer, absence, is_paused, core_thread, .. } = *machine.process.take()?;
        let journal = &mut Journal { now: self.now, peer: self.peer, entries: &mut self.output.entries };
        tracing::info!("process ended");
        if is_paused {
            machine.client.handle_pause_end(journal);
        } else if core_thread.has_loop_stalled {
            machine.client.extend_deadlines(journal, core_thread.last_loop_time);
        } else if let Some(processor) = &mut machine.interface.processor {
            machine.client.extend_deadlines(journal, processor.ready_time.take().unwrap_or(self.now));
        }
        machine.client.handle_disconnection(journal);
        machine.subscriber.handle_process_end(self.now);
        journal.record_observation(Observation::ProcessEnded);
        machine.caught_up_mark = absence.get_mark();
        machine.first_incarnation = machine.first_incarnation.or(peer.get_incarnation());
        if let Some(cluster_file) = machine.create_cluster_file(&peer) {
            machine.cluster_file = cluster_file;
        }
        let heap_bytes = size_of::<Peer>() + crate::heap::measure_freed_bytes(peer);
        machine.volumes.iter_mut().for_each(|volume| volume.close_storage(self.random, outcome));
        machine.segment_volume.close_store(self.random);
        Some(heap_bytes)
    }

    /// Kills the process for good.
    pub fn retire_machine(&mut self) {
        self.stop_process(None);
        self.machine.is_retired = true;
        self.machine.client.abandon_session();
    }

    pub fn drain_process(&mut self) {
        let Some(process) = self.machine.get_active_process().filter(|process| !process.is_draining) else { return };
        process.is_draining = true;
        process.peer.begin_drain(process.read_clock(self.now));
        self.request_flush();
    }

    pub fn resume_process(&mut self) {
        let Machine { process: Some(process), client, .. } = &mut *self.machine else { return };
        if !std::mem::take(&mut process.is_paused) {
            return;
        }
        client.handle_pause_end(&mut Journal { now: self.now, peer: self.peer, entries: &mut self.output.entries });
        process.wake_time = None;
        process.shard_thread.resume();
        std::mem::take(&mut process.socket_buffer)
            .into_iter()
            .for_each(|datagram| process.handle_datagram(self.now, datagram));
        self.request_flush();
    }
}
