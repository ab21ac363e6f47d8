//! Turns suspicions into failures by asking the suspect and witnesses on other hosts.

use super::MAX_BATCH_ITEM_COUNT;
use super::draft::find_recipient;
use super::grace::{HostDelays, get_grace_period};
use super::shard_table::ShardTable;
use crate::ControllerOutput;
use crate::output::OutputQueue;
use listcast_directory::control::FromController;
use listcast_directory::{Directory, HostId, Location};
use listcast_wire::{Endpoint, Time, Timers};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const WITNESS_COUNT: usize = 3;
/// The peers on the host of a suspected replica or controller that check its port. One checks that of any other peer.
const PORT_WITNESS_COUNT: usize = 3;
/// A process that still has its socket is probably busy, as a new primary is when all senders reach it at once.
const OPEN_PORT_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// The time after which the first round is decided without the witnesses that have not answered. Each further round
/// waits this much longer, because they may be far away.
const ROUND_TIMEOUT: Duration = Duration::from_millis(700);
/// Once a round has evidence, its other witnesses have this long. In a mass failure, some of them are dead too.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(200);
/// An investigation that has no verdict after this many rounds is dropped.
const MAX_ROUND_COUNT: u32 = 4;
/// The limit on open investigations. Further suspicions are dropped, and their reporters repeat them.
const MAX_INVESTIGATION_COUNT: usize = 1 << 14;
/// Only a primary's verdict is urgent. Any other needs a closed port, or new witnesses after this time, so that a stall of
/// a busy host marks none of its many peers down.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(500);
/// Peers that start together have adjacent indexes and often fail together, which leaves no live ring neighbor to report
/// them. So each failure casts suspicion on its ring successor and, if that has failed too, on this many more.
const SUCCESSOR_FAN_OUT: usize = 4;
/// With this many investigations open, the leader sends nothing to the suspects and uses the same witnesses for all.
/// Every silent or new neighbor costs it a key agreement and retransmissions.
const BUSY_INVESTIGATION_COUNT: usize = 128;
const REGULAR_WITNESS_COUNT: usize = 512;

#[derive(Default)]
struct Investigation {
    /// The end of the running round, or the start of the next if `probe_id` is absent.
    deadline: Time,
    probe_id: Option<u64>,
    round_count: u32,
    /// When a round first ended with evidence of failure.
    evidence_time: Option<Time>,
    /// The longest recent delay of the live peers on the suspect's host.
    host_delay: Duration,
    /// The suspect's host, from a port check until its answer.
    unanswering_host: Option<HostId>,
    is_port_open: bool,
    is_urgent: bool,
    /// The delays that the failed witnesses of this round see in their live neighbors.
    witness_delays: Vec<Duration>,
    /// Absent if it was opened because a ring predecessor had failed.
    reporter_host: Option<HostId>,
    /// The witnesses of this round that have not answered.
    pending_witnesses: Vec<Location>,
    /// The hosts of the witnesses of this round whose probe failed.
    failed_hosts: Vec<HostId>,
}

impl Investigation {
    /// Two hosts must agree. One is enough only if the cluster has no second host to ask.
    fn has_evidence(&self) -> bool {
        let mut hosts = self.failed_hosts.iter().chain(&self.reporter_host);
        let has_second_host = hosts.any(|host| self.failed_hosts.first().is_some_and(|first| first != host));
        has_second_host || (!self.failed_hosts.is_empty() && self.pending_witnesses.is_empty())
    }
}

#[derive(Default)]
pub(super) struct Detector {
    investigations: BTreeMap<Endpoint, Investigation>,
    deadlines: BTreeSet<(Time, Endpoint)>,
    /// Verdicts that wait for the next batch.
    failures: BTreeSet<Endpoint>,
    /// The hosts on which nobody has answered the port check before such a verdict.
    pub silent_hosts: Vec<HostId>,
    /// Peers with new evidence of failure, how many of their successors to investigate, and the delay of their host. A
    /// suspicion that is inferred from a slow peer gets the same grace period.
    pending_inferences: Vec<(Endpoint, usize, Duration)>,
    /// The witnesses of a busy leader. One that misses a round is replaced.
    regular_witnesses: Vec<Endpoint>,
    host_delays: HostDelays,
    /// The peers that have answered a probe late, each until the end of its host's grace period. Their silence is no news.
    late_peers: Timers<Endpoint>,
    last_probe_id: u64,
}

impl Detector {
    /// Starts an investigation. `reported_delay` is how much slower than its site `reporter` has found `suspect`.
    pub fn add_suspicion(
        &mut self,
        now: Time,
        directory: &Directory,
        reporter: Endpoint,
        suspect: Endpoint,
        reported_delay: Duration,
    ) {
        let Some(record) = directory.get_peer(reporter.index) else { return };
        if let Some(investigation) = self.investigations.get_mut(&suspect) {
            investigation.host_delay = investigation.host_delay.max(reported_delay);
        } else if directory.is_live(suspect) && self.can_investigate(suspect) {
            self.schedule_investigation(
                now,
                suspect,
                Investigation {
                    reporter_host: Some(record.host),
                    host_delay: reported_delay,
                    ..Investigation::default()
                },
            );
        }
    }

    fn schedule_investigation(&mut self, deadline: Time, suspect: Endpoint, investigation: Investigation) {
        self.deadlines.insert((deadline, suspect));
        self.investigations.insert(suspect, Investigation { deadline, ..investigation });
    }

    fn take_investigation(&mut self, suspect: Endpoint) -> Option<Investigation> {
        let investigation = self.investigations.remove(&suspect)?;
        self.deadlines.remove(&(investigation.deadline, suspect));
        Some(investigation)
    }

    pub fn clear_suspicion(&mut self, suspect: Endpoint) {
        self.take_investigation(suspect);
        self.failures.remove(&suspect);
    }

    /// Makes every investigation start a new round.
    pub fn discard_evidence(&mut self, now: Time) {
        self.deadlines.clear();
        for (suspect, investigation) in std::mem::take(&mut self.investigations) {
            self.schedule_investigation(now, suspect, Investigation { probe_id: None, ..investigation });
        }
    }

    /// Records that `suspect` has answered a probe of any round, possibly after its verdict, `delay` later than usual.
    pub fn record_answer(&mut self, now: Time, directory: &Directory, suspect: Endpoint, delay: Duration) {
        self.clear_suspicion(suspect);
        self.record_delay(now, directory, suspect, delay);
        let host_delay = directory.get_peer(suspect.index).map(|record| self.host_delays.get_delay(now, record.host));
        if let Some(period) = host_delay.map(get_grace_period).filter(|period| !period.is_zero()) {
            self.late_peers.set(suspect, now + period);
        }
    }

    /// Records that `peer` is alive and answers `delay` late, which defers the verdicts on its host.
    pub fn record_delay(&mut self, now: Time, directory: &Directory, peer: Endpoint, delay: Duration) {
        if let Some(record) = directory.get_peer(peer.index) {
            self.host_delays.record_answer(now, record.host, delay);
        }
    }

    /// Records what `witness` has found on the host of `suspect`. A closed port is no overload, so it needs no grace period.
    pub fn record_port_status(&mut self, directory: &Directory, witness: Endpoint, suspect: Endpoint, is_open: bool) {
        let [witness_host, suspect_host] =
            [witness, suspect].map(|peer| directory.get_peer(peer.index).map(|record| record.host));
        let Some(investigation) = self.investigations.get_mut(&suspect).filter(|_| witness_host == suspect_host) else {
            return;
        };
        (investigation.is_port_open, investigation.unanswering_host) = (is_open, None);
        // One host alone marks nobody down.
        let has_second_host = investigation
            .reporter_host
            .iter()
            .chain(&investigation.failed_hosts)
            .any(|host| Some(*host) != witness_host);
        if !is_open && (has_second_host || investigation.evidence_time.is_some()) {
            self.take_investigation(suspect);
            self.failures.insert(suspect);
        }
    }

    /// Records a failed probe. `delay` is how late the live neighbors of `witness` have answered.
    pub fn record_silence(&mut self, now: Time, probe_id: u64, witness: Endpoint, suspect: Endpoint, delay: Duration) {
        let Some(investigation) = self.investigations.get_mut(&suspect) else { return };
        let position = investigation.pending_witnesses.iter().position(|location| location.endpoint == witness);
        let Some(position) = position.filter(|_| investigation.probe_id == Some(probe_id)) else { return };
        investigation.witness_delays.push(delay);
        investigation.failed_hosts.push(investigation.pending_witnesses.swap_remove(position).host);
        if investigation.failed_hosts.len() >= 2 || investigation.pending_witnesses.is_empty() {
            self.finish_round(now, suspect);
        } else if investigation.has_evidence()
            && let Some(investigation) = self.take_investigation(suspect)
        {
            self.schedule_investigation(investigation.deadline.min(now + STRAGGLER_TIMEOUT), suspect, investigation);
        }
    }

    fn finish_round(&mut self, now: Time, suspect: Endpoint) {
        let Some(mut investigation) = self.take_investigation(suspect) else { return };
        investigation.probe_id = None;
        if investigation.has_evidence() && investigation.evidence_time.is_none() {
            let successor_count = if investigation.reporter_host.is_none() { SUCCESSOR_FAN_OUT } else { 1 };
            self.pending_inferences.push((suspect, successor_count, investigation.host_delay));
        }
        if !investigation.has_evidence() {
            if investigation.round_count < MAX_ROUND_COUNT {
                self.schedule_investigation(now, suspect, investigation);
            }
            return;
        }
        let min_delay = if investigation.is_urgent { Duration::ZERO } else { CONFIRMATION_DELAY };
        // Only a delay that all witnesses see is that of the cluster. One may be slow itself.
        let cluster_delay = investigation.witness_delays.iter().copied().min().unwrap_or_default();
        let delay = get_grace_period(cluster_delay.max(investigation.host_delay)).max(min_delay);
        let delay = if investigation.is_port_open { delay.max(OPEN_PORT_GRACE_PERIOD) } else { delay };
        let confirmation_time = *investigation.evidence_time.get_or_insert(now) + delay;
        if now < confirmation_time {
            tracing::debug!(?suspect, ?delay, ?cluster_delay, ?investigation.host_delay, "deferring a verdict");
            self.schedule_investigation(confirmation_time, suspect, investigation);
        } else {
            self.silent_hosts.extend(investigation.unanswering_host);
            self.failures.insert(suspect);
        }
    }

    fn find_due_suspects(&self, now: Time, is_running: bool) -> Vec<Endpoint> {
        let suspects = self.deadlines.iter().take_while(|&&(deadline, _)| deadline <= now).map(|&(_, suspect)| suspect);
        suspects.filter(|suspect| self.investigations[suspect].probe_id.is_some() == is_running).collect()
    }

    pub fn run_timers(&mut self, now: Time) {
        if self.investigations.is_empty() {
            self.regular_witnesses = Vec::new();
        }
        for suspect in self.find_due_suspects(now, true) {
            let silent_witnesses = &self.investigations[&suspect].pending_witnesses;
            self.regular_witnesses.retain(|&witness| silent_witnesses.iter().all(|silent| silent.endpoint != witness));
            self.finish_round(now, suspect);
        }
    }

    /// Starts the rounds that are due. `local` is the leader's own process, which is the first witness.
    pub fn send_probes(
        &mut self,
        now: Time,
        directory: &Directory,
        shards: &ShardTable,
        local: Option<Endpoint>,
        random: &mut SmallRng,
        outputs: &mut OutputQueue,
    ) {
        while self.late_peers.pop_due(now).is_some() {}
        self.suspect_successors(now, directory);
        if self.is_busy() {
            let samples = (self.regular_witnesses.len()..REGULAR_WITNESS_COUNT).map(|_| random.random());
            self.regular_witnesses.extend(samples.filter_map(|sample| directory.choose_live_peer(sample)));
        }
        let mut send_message = |endpoint: Endpoint, message| {
            outputs
                .extend(find_recipient(directory, endpoint.index).map(|to| ControllerOutput::ToPeer { to, message }));
        };
        for target in self.find_due_suspects(now, false) {
            let Some(mut investigation) = self.take_investigation(target) else { continue };
            let location = directory.get_live_location(target.index).filter(|location| location.endpoint == target);
            let Some(location) = location else { continue };
            let has_role = shards.loads.is_named(target.index) || directory.controllers().contains(&target.index);
            // Each round costs a saturated host the key agreements with new witnesses. The reporters repeat their suspicion.
            if !has_role && self.late_peers.contains(&target) {
                continue;
            }
            tracing::debug!(?target, investigation.round_count, ?investigation.reporter_host, "probing a suspect");
            self.last_probe_id += 1;
            investigation.probe_id = Some(self.last_probe_id);
            investigation.round_count += 1;
            investigation.failed_hosts.clear();
            investigation.witness_delays.clear();
            investigation.host_delay = investigation.host_delay.max(self.host_delays.get_delay(now, location.host));
            investigation.pending_witnesses = self.choose_witnesses(directory, local, location, random);
            if !self.is_busy() {
                send_message(target, FromController::Ping);
            }
            investigation.is_urgent = shards.is_primary(target);
            let host_peers = shards.loads.replicas.iter_host_peers(&location);
            let host_peers = host_peers.filter(|peer| *peer != target && !self.investigations.contains_key(peer));
            // The first ones are idle, and the leader has keys for them from earlier checks.
            for witness in host_peers.take(if has_role { PORT_WITNESS_COUNT } else { 1 }) {
                send_message(witness, FromController::CheckPort { target });
                investigation.unanswering_host = has_role.then_some(location.host);
            }
            for witness in &investigation.pending_witnesses {
                send_message(witness.endpoint, FromController::Probe { probe_id: self.last_probe_id, target });
            }
            self.schedule_investigation(now + ROUND_TIMEOUT * investigation.round_count, target, investigation);
        }
    }

    fn suspect_successors(&mut self, now: Time, directory: &Directory) {
        for (failed, count, host_delay) in std::mem::take(&mut self.pending_inferences) {
            // A busy leader has enough leads, and neither searches far nor follows the ring into another site.
            let get_site = |peer: Endpoint| directory.get_live_location(peer.index).map(|location| location.site);
            let is_near = |&(distance, successor): &(usize, Endpoint)| {
                !self.is_busy() || (distance < 2 * SUCCESSOR_FAN_OUT && get_site(successor) == get_site(failed))
            };
            let successors = directory.iter_live_successors(failed.index).take(MAX_BATCH_ITEM_COUNT).enumerate();
            let successors = successors.take_while(is_near).map(|(_, successor)| successor);
            let suspects: Vec<_> = successors.filter(|&suspect| self.can_investigate(suspect)).take(count).collect();
            for suspect in suspects {
                self.schedule_investigation(now, suspect, Investigation { host_delay, ..Investigation::default() });
            }
        }
    }

    pub fn is_investigating(&self, suspect: Endpoint) -> bool {
        self.investigations.contains_key(&suspect)
    }

    pub fn is_busy(&self) -> bool {
        self.investigations.len() >= BUSY_INVESTIGATION_COUNT
    }

    fn can_investigate(&self, suspect: Endpoint) -> bool {
        let is_known = self.investigations.contains_key(&suspect) || self.failures.contains(&suspect);
        !is_known && self.investigations.len() < MAX_INVESTIGATION_COUNT
    }

    /// Chooses peers on distinct hosts other than the suspect's, or on that host if there is no other.
    fn choose_witnesses(
        &self,
        directory: &Directory,
        local: Option<Endpoint>,
        suspect: Location,
        random: &mut SmallRng,
    ) -> Vec<Location> {
        let samples = (0..4 * WITNESS_COUNT).filter_map(|_| {
            let regular_witness = self.regular_witnesses.choose(random).copied().filter(|_| self.is_busy());
            regular_witness.or_else(|| directory.choose_live_peer(random.random()))
        });
        let indexes = local.filter(|_| !self.is_busy()).into_iter().chain(samples).map(|endpoint| endpoint.index);
        let indexes = indexes.chain(directory.controllers().iter().copied());
        let mut candidates: Vec<_> = indexes.filter_map(|index| directory.get_live_location(index)).collect();
        candidates.retain(|candidate| candidate.endpoint != suspect.endpoint);
        candidates.sort_by_key(|candidate| self.investigations.contains_key(&candidate.endpoint));
        let mut witnesses: Vec<Location> = Vec::new();
        for candidate in candidates.iter().filter(|candidate| candidate.host != suspect.host) {
            if witnesses.len() < WITNESS_COUNT && witnesses.iter().all(|witness| witness.host != candidate.host) {
                witnesses.push(*candidate);
            }
        }
        if witnesses.is_empty() {
            witnesses.extend(candidates.first());
        }
        witnesses
    }

    pub fn take_failures(&mut self) -> Vec<Endpoint> {
        std::iter::from_fn(|| self.failures.pop_first()).take(MAX_BATCH_ITEM_COUNT).collect()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }
}
