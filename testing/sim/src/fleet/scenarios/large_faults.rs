//! Sends to one very large group while its members and senders fail.

use super::churn::is_live;
use super::large_group::{Run, SEND_INTERVAL};
use crate::fleet::churn::Churn;
use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use crate::worker::Command;
use anyhow::Result;
use listcast_workload::MAX_PAYLOAD_BYTES;
use rand::seq::SliceRandom;
use std::time::Duration;

/// The part of the regular churn that precedes the first send, so that peers already return as fast as they leave.
pub(super) const CHURN_WARM_UP: Duration = Duration::from_secs(12);
/// The time after the last delivery in which late copies and reports are still counted.
const SETTLE_DURATION: Duration = Duration::from_secs(5);
/// The first three are reported per delivery, and the others as they are.
const COUNTER_NAMES: [&str; 8] = [
    "forward_delivered_count",
    "forward_cluster_wide_count",
    "forward_sent_bytes",
    "forward_held_frame_count",
    "forward_rerouted_frame_count",
    "forward_abandoned_frame_count",
    "shard_fetch_count",
    "shard_repair_multicast_count",
];

/// A failure during sends to the large group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LargeFault {
    /// Every sender dies before its fan-out, so that the whole group falls behind.
    DeadSenders,
    /// Peers leave and return at a steady rate, under the regular traffic.
    Churn,
    /// Each second, a relay dies with a message that it has acknowledged and not forwarded.
    DeadRelays,
    /// Half of the members die at the instant of one send.
    HalfDead,
}

/// Options of [`run_large_faults`].
#[derive(Clone, Debug, clap::Args)]
pub struct LargeFaultOptions {
    /// The size of the group.
    #[arg(long = "members", default_value_t = 800)]
    pub member_count: u32,
    /// The faults, in order.
    #[arg(long, value_delimiter = ',', default_value = "dead-senders,churn,half-dead")]
    pub faults: Vec<LargeFault>,
    /// The number of 4 KB sends, ten per second, whose senders die.
    #[arg(long = "dead-senders", default_value_t = 30)]
    pub dead_sender_count: u32,
    /// The number of 4 KB sends, ten per second, under churn or while relays die.
    #[arg(long = "large-sends", default_value_t = 200)]
    pub send_count: u32,
    /// The percentage of the peers that leave or join in a minute.
    #[arg(long = "percentage", default_value_t = 2.0)]
    pub churn_percentage: f64,
    /// Under churn, the primary has each directory version before it is spread, as a controller does.
    #[arg(long = "primary-ahead")]
    pub is_primary_ahead: bool,
}

/// Measures the last member's latency and the traffic under each fault.
pub fn run_large_faults(fleet_options: &FleetOptions, options: &LargeFaultOptions) -> Result<Report> {
    let mut experiment = Experiment::set_up(fleet_options, vec![options.member_count], fleet_options.peer_count / 20)?;
    let (group, mut report) = (experiment.workload.large_groups().start, Report::default());
    let mut run = Run::new(&mut experiment, &mut report, group)?;
    run.experiment.run_for(SETTLE_DURATION)?;
    for fault in &options.faults {
        match fault {
            LargeFault::DeadSenders => run.measure_dead_senders(options.dead_sender_count)?,
            LargeFault::Churn => run.measure_churn(options)?,
            LargeFault::DeadRelays => run.measure_dead_relays(options.send_count)?,
            LargeFault::HalfDead => run.measure_half_dead()?,
        }
    }
    Ok(report)
}

impl Run<'_> {
    /// Returns the running members that hold no role, whose death leaves every shard and the controllers intact.
    fn list_ordinary_members(&self) -> Vec<u32> {
        let is_ordinary = |&peer: &u32| {
            let peer = self.experiment.fleet.get_peer(peer);
            peer.is_some_and(|peer| {
                !peer.get_roles().is_controller && peer.get_status().counters["shard_replicas"] == 0
            })
        };
        self.experiment.workload.get_roster(self.group).iter_members().filter(is_ordinary).collect()
    }

    fn measure_dead_senders(&mut self, sender_count: u32) -> Result<()> {
        let senders = self.list_ordinary_members();
        self.measure_fault("dead senders", |run| {
            for (position, sender) in (0..sender_count).zip(senders) {
                run.experiment.fleet.schedule_command(
                    run.experiment.fleet.now(),
                    sender,
                    Command::KillAtAcknowledgment,
                );
                run.schedule_send(SEND_INTERVAL * position, sender, MAX_PAYLOAD_BYTES);
            }
            run.experiment.run_for(SEND_INTERVAL * sender_count)
        })
    }

    fn measure_churn(&mut self, options: &LargeFaultOptions) -> Result<()> {
        let &LargeFaultOptions { send_count, churn_percentage: percentage, is_primary_ahead, .. } = options;
        let mut churn = Churn::new(self.experiment.options.peer_count);
        // The traffic of returned peers puts the directories of primaries ahead of the others.
        self.experiment.begin_phase();
        self.experiment.start_traffic()?;
        churn.run_for(self.experiment, percentage, CHURN_WARM_UP)?;
        self.measure_fault("churn", |run| {
            run.schedule_stream(send_count);
            churn.schedule_departures(run.experiment, percentage, SEND_INTERVAL * send_count);
            (0..send_count).try_for_each(|_| {
                if is_primary_ahead {
                    run.experiment.fleet.offer_directory(run.primary);
                }
                run.experiment.run_for(SEND_INTERVAL)
            })
        })?;
        self.experiment.run_for(CHURN_WARM_UP)?;
        self.experiment.check_deliveries()
    }

    fn measure_dead_relays(&mut self, send_count: u32) -> Result<()> {
        const SENDS_PER_FAILURE: u32 = 10;
        let count_frames = |run: &Self, peer| {
            run.experiment.fleet.get_peer(peer).map(|peer| peer.get_status().counters["forward_sent_frame_count"])
        };
        let members: Vec<_> =
            self.list_ordinary_members().into_iter().map(|peer| (peer, count_frames(self, peer))).collect();
        self.schedule_stream(1);
        self.experiment.check_deliveries()?;
        let mut relays: Vec<_> =
            members.into_iter().filter(|&(peer, count)| count_frames(self, peer) > count).collect();
        relays.shuffle(&mut self.experiment.random);
        self.measure_fault("dead relays", |run| {
            run.schedule_stream(send_count);
            for (position, (relay, _)) in (0..send_count / SENDS_PER_FAILURE).zip(relays) {
                let time = run.experiment.fleet.now() + SEND_INTERVAL * SENDS_PER_FAILURE * position;
                run.experiment.fleet.schedule_command(time, relay, Command::StopForwarding);
                run.experiment.fleet.schedule_command(time + SEND_INTERVAL / 2, relay, Command::Kill);
            }
            run.experiment.run_for(SEND_INTERVAL * send_count)
        })
    }

    fn measure_half_dead(&mut self) -> Result<()> {
        let mut survivors = self.list_ordinary_members();
        let dead_count = self.experiment.workload.get_roster(self.group).size() as usize / 2;
        anyhow::ensure!(dead_count < survivors.len(), "only {} members hold no role", survivors.len());
        let dead_peers = survivors.split_off(survivors.len() - dead_count);
        dead_peers.iter().for_each(|&peer| _ = self.experiment.fleet.kill_and_measure_heap(peer));
        let (sender, start_time) = (survivors[0], self.experiment.fleet.now());
        let start_bytes = self.experiment.fleet.get_machine(sender).usage.sent_bytes;
        self.measure_fault("half dead", |run| {
            run.schedule_send(Duration::ZERO, sender, MAX_PAYLOAD_BYTES);
            Ok(())
        })?;
        let sent_bytes = self.experiment.fleet.get_machine(sender).usage.sent_bytes - start_bytes;
        self.report.add_figure("half dead: kB from the sender", sent_bytes as f64 / 1e3);
        self.experiment.wait_until("the dead members are marked down", |experiment| {
            Ok(!dead_peers.iter().any(|&peer| is_live(experiment, peer)))
        })?;
        self.report
            .add_figure("half dead: all marked down, s", (self.experiment.fleet.now() - start_time).as_secs_f64());
        let evicted_count = survivors.iter().filter(|&&peer| !is_live(self.experiment, peer)).count();
        self.report.add_figure("half dead: survivors marked down", evicted_count as f64);
        Ok(())
    }

    /// Runs `inject_fault`, which also sends, and then until everything is delivered. The counters of a process that
    /// ends meanwhile are left out.
    pub(super) fn measure_fault(
        &mut self,
        label: &str,
        inject_fault: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let read_counters = |experiment: &Experiment| -> Vec<_> {
            let read_peer = |peer| {
                let counters = experiment.fleet.get_peer(peer)?.get_status().counters;
                Some(COUNTER_NAMES.map(|name| counters[name]))
            };
            (0..experiment.fleet.machine_count()).map(|peer| read_peer(peer).unwrap_or_default()).collect()
        };
        let (phase, start_counters) = (self.experiment.begin_phase(), read_counters(self.experiment));
        let Experiment { fleet, measurements, .. } = &self.experiment;
        let (start_usage, start_primary_usage) = (fleet.sum_usage(), fleet.get_machine(self.primary).usage);
        let start_delivery_count = measurements.delivery_count;
        inject_fault(self)?;
        self.experiment.check_deliveries()?;
        self.experiment.run_for(SETTLE_DURATION)?;

        let mut record = self.experiment.take_phase(phase);
        self.report.add_latencies(&format!("{label}: last member"), record.take_last_member_latencies());
        let established_latencies = record.last_established_latencies.into_values().collect();
        self.report.add_latencies(&format!("{label}: last established member"), established_latencies);
        self.report.add_latencies(&format!("{label}: every member"), record.large_latencies);
        self.report.add_figure(format!("{label}: failed sends"), record.failed_count as f64);
        if !record.saturated_latencies.is_empty() {
            self.report.add_latencies(&format!("{label}: members on saturated hosts"), record.saturated_latencies);
        }
        let Experiment { fleet, measurements, .. } = &self.experiment;
        let delivery_count = (measurements.delivery_count - start_delivery_count) as f64;
        let (usage, primary_usage) =
            (fleet.sum_usage() - start_usage, fleet.get_machine(self.primary).usage - start_primary_usage);
        let mut add_figure = |name: &str, value| self.report.add_figure(format!("{label}: {name}"), value);
        add_figure("deliveries", delivery_count);
        add_figure("datagrams per delivery", usage.sent_datagram_count as f64 / delivery_count);
        add_figure("bytes per delivery", usage.sent_bytes as f64 / delivery_count);
        add_figure("kB from the primary", primary_usage.sent_bytes as f64 / 1e3);
        add_figure("CPU of the primary, ms", primary_usage.cpu_time.as_secs_f64() * 1e3);
        let mut increases = [0.0; COUNTER_NAMES.len()];
        for (end, start) in read_counters(self.experiment).iter().zip(&start_counters) {
            (0..increases.len()).for_each(|index| increases[index] += end[index].saturating_sub(start[index]) as f64);
        }
        // A repair carries several messages, and a notification none.
        add_figure("multicasts received per delivery", (increases[0] - increases[1]) / delivery_count);
        add_figure("forwarded bytes per delivery", increases[2] / delivery_count);
        COUNTER_NAMES.into_iter().zip(increases).skip(3).for_each(|(name, increase)| add_figure(name, increase));
        Ok(())
    }
}
