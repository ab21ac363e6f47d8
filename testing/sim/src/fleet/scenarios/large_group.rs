//! Sends to one very large group.

use crate::fleet::experiment::Experiment;
use crate::fleet::peers::Counters;
use crate::fleet::{FleetOptions, Report};
use crate::history::Action;
use crate::worker::Command;
use anyhow::{Context, Result, ensure};
use listcast_workload::MAX_PAYLOAD_BYTES;
use rand::RngExt;
use std::time::Duration;

pub(super) const SEND_INTERVAL: Duration = Duration::from_millis(100);
const BURST_PAYLOAD_BYTES: usize = 200;

/// Options of [`run_large_group`].
#[derive(Clone, Debug, clap::Args)]
pub struct LargeGroupOptions {
    /// The size of the group.
    #[arg(long = "members", default_value_t = 800)]
    pub member_count: u32,
    /// The number of 4 KB sends, ten per second.
    #[arg(long = "large-sends", default_value_t = 50)]
    pub send_count: u32,
    /// The number of members that send at the same instant.
    #[arg(long = "simultaneous-senders", default_value_t = 100)]
    pub simultaneous_sender_count: u32,
}

/// Measures one send, a stream of sends beside the regular traffic, many at once, receipts, and one whose sender dies.
pub fn run_large_group(fleet_options: &FleetOptions, options: &LargeGroupOptions) -> Result<Report> {
    let mut experiment = Experiment::set_up(fleet_options, vec![options.member_count], 0)?;
    let (group, mut report) = (experiment.workload.large_groups().start, Report::default());
    measure_large_group(&mut experiment, &mut report, group, options)?;
    Ok(report)
}

pub(super) fn measure_large_group(
    experiment: &mut Experiment,
    report: &mut Report,
    group: u32,
    options: &LargeGroupOptions,
) -> Result<()> {
    report.add_figure("large group: creation, ms", experiment.measurements.last_creation_duration.as_secs_f64() * 1e3);
    let mut run = Run::new(experiment, report, group)?;
    run.measure_one_send()?;
    run.measure_stream(options.send_count)?;
    run.measure_simultaneous_sends(options.simultaneous_sender_count)?;
    run.measure_receipts()?;
    run.measure_dead_sender()
}

/// The measurements of one large group.
pub(super) struct Run<'a> {
    pub experiment: &'a mut Experiment,
    pub report: &'a mut Report,
    pub group: u32,
    pub primary: u32,
}

impl<'a> Run<'a> {
    pub fn new(experiment: &'a mut Experiment, report: &'a mut Report, group: u32) -> Result<Self> {
        let primary = experiment.find_primary(group).context("the large group has no primary")?;
        experiment.fleet.get_machine_mut(primary).is_timed = true;
        Ok(Self { experiment, report, group, primary })
    }

    /// Returns a member that holds no role which would add to its traffic.
    pub fn choose_sender(&mut self) -> u32 {
        let Experiment { workload, random, fleet, .. } = self.experiment;
        let roster = workload.get_roster(self.group);
        let mut members = std::iter::repeat_with(|| roster.get_member(random.random()));
        let is_ordinary = |&peer: &u32| fleet.get_peer(peer).is_some_and(|peer| !peer.get_roles().is_controller);
        members.by_ref().take(1000).filter(is_ordinary).find(|&peer| peer != self.primary).unwrap_or(self.primary)
    }

    pub fn schedule_send(&mut self, delay: Duration, sender: u32, payload_bytes: usize) {
        let Experiment { fleet, phase, .. } = self.experiment;
        fleet.schedule_send(fleet.now() + delay, sender, self.group, payload_bytes, *phase);
    }

    /// Schedules sends of 4 KB at [`SEND_INTERVAL`], each from a random member.
    pub fn schedule_stream(&mut self, send_count: u32) {
        for position in 0..send_count {
            let sender = self.choose_sender();
            self.schedule_send(SEND_INTERVAL * position, sender, MAX_PAYLOAD_BYTES);
        }
    }

    fn measure_one_send(&mut self) -> Result<()> {
        let (sender, start) = (self.choose_sender(), self.experiment.fleet.sum_counters());
        let start_bytes = self.experiment.fleet.get_machine(sender).usage.sent_bytes;
        self.experiment.begin_phase();
        self.schedule_send(Duration::ZERO, sender, MAX_PAYLOAD_BYTES);
        self.experiment.check_deliveries()?;
        let end = self.experiment.fleet.sum_counters();
        let get_increase = |name: &str| (end[name] - start[name]) as f64;
        let receiver_count = f64::from(self.experiment.workload.get_roster(self.group).size() - 1);
        let sent_bytes = self.experiment.fleet.get_machine(sender).usage.sent_bytes - start_bytes;
        self.report
            .add_figure("one send: frames per receiver", get_increase("forward_sent_frame_count") / receiver_count);
        self.report.add_figure("one send: bytes per receiver", get_increase("forward_sent_bytes") / receiver_count);
        self.report.add_figure("one send: cross-site copies", get_increase("forward_cross_site_frame_count"));
        self.report.add_figure("one send: kB from the sender", sent_bytes as f64 / 1e3);
        Ok(())
    }

    fn measure_stream(&mut self, send_count: u32) -> Result<()> {
        let duration = SEND_INTERVAL * send_count;
        self.experiment.begin_phase();
        self.experiment.start_traffic()?;
        self.experiment.run_for(Duration::from_secs(1))?;
        let baseline_phase = self.experiment.begin_phase();
        self.experiment.run_for(duration)?;
        let phase = self.experiment.begin_phase();
        self.schedule_stream(send_count);
        self.measure_primary("stream", duration)?;
        self.report.add_phase("small groups alone", self.experiment.take_phase(baseline_phase));
        let mut record = self.experiment.take_phase(phase);
        self.report.add_latencies("stream: last member", record.take_last_member_latencies());
        self.report.add_phase("small groups beside the stream", record);
        Ok(())
    }

    fn measure_simultaneous_sends(&mut self, sender_count: u32) -> Result<()> {
        let (phase, roster) = (self.experiment.begin_phase(), self.experiment.workload.get_roster(self.group));
        for sender in roster.iter_members().take(sender_count as usize) {
            self.schedule_send(Duration::ZERO, sender, BURST_PAYLOAD_BYTES);
        }
        self.measure_primary("simultaneous sends", Duration::ZERO)?;
        let mut record = self.experiment.take_phase(phase);
        self.report.add_figure("simultaneous sends: failed", record.failed_count as f64);
        self.report.add_latencies("simultaneous sends: last member", record.take_last_member_latencies());
        Ok(())
    }

    /// Asks for the receipts of a message, and lets one member acknowledge it late, at several phases of the reports.
    fn measure_receipts(&mut self) -> Result<()> {
        let mut latencies = Vec::new();
        for delay in (0..10).map(|index| Duration::from_millis(370 * index)) {
            let (sender, late_member, group) = (self.choose_sender(), self.choose_sender(), self.group);
            self.set_paused(late_member, true);
            self.schedule_send(Duration::ZERO, sender, BURST_PAYLOAD_BYTES);
            let experiment = &mut *self.experiment;
            experiment.measurements.last_sequence = None;
            experiment.wait_until("the send is saved", |next| Ok(next.measurements.last_sequence.is_some()))?;
            let sequence = experiment.measurements.last_sequence.context("no send is saved")?;
            let action = Action::GetReceipts { sequence, wait: Duration::from_secs(60) };
            experiment.fleet.schedule_call(experiment.fleet.now(), sender, group, action);
            experiment.run_for(delay)?;
            ensure!(experiment.measurements.last_receipts.is_none(), "the wait for receipts ended before the last ack");
            self.set_paused(late_member, false);
            let ack_time = self.experiment.fleet.now();
            self.experiment.wait_until("the receipts arrive", |next| Ok(next.measurements.last_receipts.is_some()))?;
            let (time, receipts) = self.experiment.measurements.last_receipts.take().context("no receipts")?;
            let member_count = self.experiment.workload.get_roster(group).size();
            let is_exact = (receipts.owed_count, receipts.acknowledged_count) == (member_count, member_count);
            ensure!(is_exact, "expected the acks of {member_count} members, got {receipts:?}");
            latencies.push((time - ack_time).as_micros() as u32);
        }
        self.report.add_latencies("receipts after the last ack", latencies);
        Ok(())
    }

    fn set_paused(&mut self, peer: u32, is_paused: bool) {
        self.experiment.fleet.simulation.set_subscriber_stalled(peer as usize, is_paused);
    }

    fn measure_dead_sender(&mut self) -> Result<()> {
        let (phase, sender) = (self.experiment.begin_phase(), self.choose_sender());
        self.experiment.fleet.schedule_command(self.experiment.fleet.now(), sender, Command::KillAtAcknowledgment);
        self.schedule_send(Duration::ZERO, sender, MAX_PAYLOAD_BYTES);
        self.measure_primary("dead sender", Duration::ZERO)?;
        let latency = self.experiment.take_phase(phase).take_last_member_latencies().pop();
        self.report.add_figure("dead sender: last member, ms", latency.map_or(f64::NAN, f64::from) / 1e3);
        Ok(())
    }

    /// Runs for `duration` and until everything is delivered, and reports the primary's load.
    fn measure_primary(&mut self, label: &str, duration: Duration) -> Result<()> {
        let get_state = |experiment: &Experiment| {
            let counters = experiment.fleet.get_peer(self.primary).map(|peer| peer.get_status().counters);
            let fetch_count = counters.as_ref().map_or(0, |counters: &Counters| counters["shard_fetch_count"]);
            (experiment.fleet.now(), experiment.fleet.get_machine(self.primary).usage, fetch_count)
        };
        let start = get_state(self.experiment);
        self.experiment.run_for(duration)?;
        self.experiment.check_deliveries()?;
        let end = get_state(self.experiment);
        self.report.add_usage(&format!("{label}: primary"), end.1 - start.1, end.0 - start.0);
        self.report.add_figure(format!("{label}: fetches at the primary"), (end.2 - start.2) as f64);
        Ok(())
    }
}
