//! More sends than the processors, a link or a group's members can take.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use listcast_group::{DEFAULT_TIMEOUT, ErrorCode};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, GroupNumber, Observation, PeerNumber};
use listcast_sim::{CpuCost, Fault, RunConfiguration, Simulation};

type TestResult = Result<(), Violation>;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const STORAGE_PEERS: Range<PeerNumber> = 0..5;
const HOT_GROUP: GroupNumber = 0;
const GROUP_COUNT: usize = 100;
const MEMBER_COUNT: usize = 4;
const STEP: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug)]
struct Load {
    /// The sends per second to all other groups in turn, and to `HOT_GROUP`.
    rate: usize,
    hot_rate: usize,
    payload_bytes: usize,
    /// A peer with this many unresolved sends skips its turn.
    window: usize,
}

const IDLE: Load = Load { rate: 0, hot_rate: 0, payload_bytes: 200, window: usize::MAX };

/// What became of the sends of one phase.
#[derive(Debug, Default)]
struct Results {
    /// The sends that were acknowledged during the phase, and the deliveries during it, per second.
    saved_rate: usize,
    delivery_rate: usize,
    refused_count: usize,
    unknown_count: usize,
    max_refusal_latency: Duration,
    /// Of all saved sends, and of those to other groups than `HOT_GROUP`.
    delivery_p99: Duration,
    other_delivery_p99: Duration,
}

struct Cluster {
    simulation: Simulation,
    /// Each group's members, who send in turn unless there is a `sender`.
    members: Vec<Vec<PeerNumber>>,
    sender: Option<PeerNumber>,
    /// The index of the first call and the time span of each phase.
    phases: Vec<(usize, Range<Duration>)>,
}

impl Cluster {
    /// Starts five storage peers and `relay_count` others. The members are the others, if there are any.
    fn start(relay_count: usize, adjust: impl FnOnce(&mut RunConfiguration)) -> Result<Self, Violation> {
        let mut configuration = RunConfiguration::new(1, STORAGE_PEERS.len(), relay_count);
        configuration.has_primary_multicast = false;
        adjust(&mut configuration);
        let mut simulation = Simulation::start(configuration)?;
        simulation.wait_until_healthy()?;
        let peers = if relay_count == 0 { STORAGE_PEERS } else { STORAGE_PEERS.end..STORAGE_PEERS.end + relay_count };
        let list_members = |group| peers.clone().cycle().skip(group).take(MEMBER_COUNT.min(peers.len())).collect();
        let members: Vec<Vec<_>> = (0..GROUP_COUNT).map(list_members).collect();
        for (group, members) in members.iter().enumerate() {
            let action = Action::Create { members: members.clone(), is_open: true };
            simulation.start_call(members[0], group, action, DEFAULT_TIMEOUT).unwrap();
        }
        simulation.advance_time(SECOND * 10)?;
        Ok(Self { simulation, members, sender: None, phases: Vec::new() })
    }

    /// With a `core_divisor` of 10, the peers take about 9,000 sends of 200 bytes a second, or 600 of 4,000 bytes.
    fn start_with_processors(core_divisor: u32) -> Result<Self, Violation> {
        let mut cluster = Self::start(0, |_| {})?;
        STORAGE_PEERS.for_each(|peer| cluster.simulation.set_cpu_cost(peer, CpuCost::from_core_divisor(core_divisor)));
        Ok(cluster)
    }

    fn get_time(&self) -> Duration {
        Duration::from_micros(self.simulation.get_time().0)
    }

    fn run_phase(&mut self, seconds: u32, load: Load) -> TestResult {
        let (first_index, start_time) = (self.simulation.get_history().calls.len(), self.get_time());
        let (mut unresolved, mut send_counts) = (BTreeMap::<PeerNumber, Vec<usize>>::new(), [0; 2]);
        for step in 1..=(SECOND * seconds).div_duration_f32(STEP).round() as u32 {
            let calls = &self.simulation.get_history().calls;
            unresolved.values_mut().for_each(|indexes| indexes.retain(|&index| calls[index].attempts[0].end.is_none()));
            for (is_hot, rate) in [(false, load.rate), (true, load.hot_rate)] {
                let end_count = (STEP * step * rate as u32).as_secs() as usize;
                for number in std::mem::replace(&mut send_counts[usize::from(is_hot)], end_count)..end_count {
                    let group = if is_hot { HOT_GROUP } else { 1 + number % (GROUP_COUNT - 1) };
                    let sender = self.sender.unwrap_or(self.members[group][number % self.members[group].len()]);
                    let indexes = unresolved.entry(sender).or_default();
                    if indexes.len() < load.window {
                        let send = self.simulation.create_send(sender, load.payload_bytes, false);
                        indexes.extend(self.simulation.start_call(sender, group, send, DEFAULT_TIMEOUT));
                    }
                }
            }
            self.simulation.advance_time(STEP)?;
        }
        self.phases.push((first_index, start_time..self.get_time()));
        Ok(())
    }

    /// Checks every promise, and returns the results of all phases.
    fn finish_run<const N: usize>(mut self) -> Result<[Results; N], Violation> {
        let end_index = self.simulation.get_history().calls.len();
        self.simulation.advance_time(SECOND * 2)?;
        self.simulation.check_convergence()?;
        let (history, mut delivery_times) = (self.simulation.get_history(), BTreeMap::<_, Vec<_>>::new());
        for record in &history.records {
            if let Observation::Message { message, .. } = record.observation {
                delivery_times.entry(message).or_default().push(Duration::from_micros(record.stamp.time.0));
            }
        }
        let results = std::array::from_fn(|phase| {
            let ((first_index, times), mut results) = (self.phases[phase].clone(), Results::default());
            let seconds = (times.end - times.start).as_secs() as usize;
            let saved_times = history.calls.iter().filter_map(|call| call.get_response().and(call.get_end()));
            results.saved_rate =
                saved_times.filter(|stamp| times.contains(&Duration::from_micros(stamp.time.0))).count() / seconds;
            results.delivery_rate =
                delivery_times.values().flatten().filter(|time| times.contains(time)).count() / seconds;
            let mut latencies = Vec::new();
            for call in &history.calls[first_index..self.phases.get(phase + 1).map_or(end_index, |next| next.0)] {
                let start_time = call.get_start().time;
                match call.attempts[0].end.as_ref().unwrap() {
                    (_, CallResult::Acknowledged(_)) => {
                        let get_latency = |time: &Duration| (*time - Duration::from_micros(start_time.0), call.group);
                        latencies.extend(delivery_times[&call.get_message()].iter().map(get_latency));
                    }
                    (stamp, CallResult::Refused(code)) => {
                        assert_eq!(*code, ErrorCode::Overloaded, "{call}");
                        results.refused_count += 1;
                        results.max_refusal_latency = results.max_refusal_latency.max(stamp.time - start_time);
                    }
                    (_, CallResult::Unknown) => results.unknown_count += 1,
                }
            }
            let get_p99 =
                |sorted: &[(Duration, _)]| sorted.get(sorted.len() * 99 / 100).map_or(Duration::ZERO, |next| next.0);
            latencies.sort_unstable();
            results.delivery_p99 = get_p99(&latencies);
            latencies.retain(|&(_, group)| group != HOT_GROUP);
            results.other_delivery_p99 = get_p99(&latencies);
            println!("{results:?}");
            results
        });
        Ok(results)
    }
}

impl Results {
    fn assert_no_failure(&self) {
        assert_eq!((self.refused_count, self.unknown_count), (0, 0), "{self:?}");
    }

    /// Until the first late replies, the windows let more calls through than the shards answer in time.
    fn assert_onset(&self) {
        assert!(self.unknown_count == 0 && self.max_refusal_latency.max(self.delivery_p99) < 3 * SECOND, "{self:?}");
    }

    /// Asserts that the excess was refused in time, and that what was saved was delivered in time.
    fn assert_controlled_overload(&self) {
        assert!(self.refused_count > 0 && self.unknown_count == 0, "{self:?}");
        assert!(self.max_refusal_latency < 500 * MILLISECOND && self.delivery_p99 < SECOND, "{self:?}");
    }
}

#[test]
fn overload_keeps_the_peak_rates_and_ends_within_two_seconds() -> TestResult {
    for (is_hot, payload_bytes, core_divisor, factor) in [(false, 200, 40, 3), (false, 4000, 5, 10), (true, 4000, 5, 3)]
    {
        let capacity = 2_000_000 * 20 / (core_divisor as usize * (200 + payload_bytes));
        let create_load = |total_rate| match is_hot {
            true => Load { hot_rate: total_rate, payload_bytes, ..IDLE },
            false => Load { rate: total_rate, payload_bytes, ..IDLE },
        };
        let mut cluster = Cluster::start_with_processors(core_divisor)?;
        cluster.run_phase(2, create_load(capacity / 4))?;
        cluster.run_phase(2, Load { window: 100_000 / (200 + payload_bytes), ..create_load(20 * capacity) })?;
        cluster.run_phase(1, IDLE)?;
        cluster.run_phase(2, create_load(factor * capacity))?;
        cluster.run_phase(3, create_load(factor * capacity))?;
        cluster.run_phase(2, create_load(capacity / 4))?;
        cluster.run_phase(2, create_load(capacity / 4))?;
        let [before, peak, _, onset, overload, _, after] = cluster.finish_run()?;
        [&before, &peak, &after].into_iter().for_each(Results::assert_no_failure);
        onset.assert_onset();
        overload.assert_controlled_overload();
        assert!(10 * overload.saved_rate >= 9 * peak.saved_rate, "{overload:?} after {peak:?}");
        assert!(10 * overload.delivery_rate >= 9 * peak.delivery_rate, "{overload:?} after {peak:?}");
        assert!(after.delivery_p99 < before.delivery_p99 * 3 / 2, "{after:?} after {before:?}");
    }
    Ok(())
}

#[test]
fn caller_with_a_bounded_window_is_only_slowed() -> TestResult {
    let base = Load { window: 250, payload_bytes: 4000, ..IDLE };
    for load in [Load { rate: 50_000, ..base }, Load { hot_rate: 50_000, ..base }] {
        let mut cluster = Cluster::start_with_processors(10)?;
        cluster.run_phase(4, load)?;
        let [results] = cluster.finish_run()?;
        results.assert_no_failure();
        assert!(results.delivery_p99 > SECOND, "the window must be far more than the cluster takes: {results:?}");
    }
    Ok(())
}

#[test]
fn flood_of_one_group_leaves_the_latency_of_the_others() -> TestResult {
    let mut cluster = Cluster::start_with_processors(1)?;
    let load = Load { rate: 500, payload_bytes: 4000, ..IDLE };
    cluster.run_phase(2, load)?;
    cluster.run_phase(3, Load { hot_rate: 10_000, ..load })?;
    let [before, flood] = cluster.finish_run()?;
    flood.assert_controlled_overload();
    assert!(flood.other_delivery_p99 < 2 * before.other_delivery_p99, "{flood:?} after {before:?}");
    Ok(())
}

/// Returns the results of one sender that offers 12 MB/s to four members, of which `slow_count` receive only 4 MB/s.
fn send_to_slow_members(slow_count: usize) -> Result<Results, Violation> {
    let mut cluster = Cluster::start(MEMBER_COUNT + 1, |_| {})?;
    let sender = STORAGE_PEERS.end + MEMBER_COUNT;
    cluster.simulation.complete_call(sender, HOT_GROUP, Action::Join { peer: sender })?;
    cluster.sender = Some(sender);
    let slow_members = cluster.members[HOT_GROUP][..slow_count].to_vec();
    slow_members
        .into_iter()
        .try_for_each(|peer| cluster.simulation.apply_fault(Fault::LimitDownlink(peer, 4_000_000)))?;
    let load = Load { hot_rate: 3000, payload_bytes: 4000, ..IDLE };
    cluster.run_phase(1, load)?;
    cluster.run_phase(2, load)?;
    cluster.finish_run().map(|[_, results]| results)
}

#[test]
fn sender_is_slowed_to_the_rate_of_its_fan_out() -> TestResult {
    let results = send_to_slow_members(MEMBER_COUNT)?;
    results.assert_controlled_overload();
    assert!(results.delivery_rate >= 900 * (MEMBER_COUNT + 1), "{results:?}");
    Ok(())
}

#[test]
fn slow_members_do_not_slow_a_sender_while_another_keeps_up() -> TestResult {
    let results = send_to_slow_members(MEMBER_COUNT - 1)?;
    results.assert_no_failure();
    assert!(results.saved_rate >= 2970, "{results:?}");
    Ok(())
}

#[test]
fn sender_is_slowed_to_the_rate_of_its_uplink() -> TestResult {
    let mut cluster = Cluster::start(MEMBER_COUNT, |configuration| configuration.uplink_bytes_per_second = 5_000_000)?;
    let load = Load { rate: 3000, payload_bytes: 4000, ..IDLE };
    cluster.run_phase(2, load)?;
    cluster.run_phase(4, load)?;
    let [onset, results] = cluster.finish_run()?;
    onset.assert_onset();
    results.assert_controlled_overload();
    assert!(10 * results.delivery_rate >= 9 * MEMBER_COUNT * results.saved_rate, "{results:?}");
    Ok(())
}

#[test]
fn failover_is_no_overload_and_the_windows_adapt_to_a_longer_route() -> TestResult {
    let (mut cluster, load) =
        (Cluster::start(MEMBER_COUNT, |_| {})?, Load { hot_rate: 500, rate: 100, payload_bytes: 4000, ..IDLE });
    cluster.run_phase(1, load)?;
    let primary = cluster.simulation.find_primary(HOT_GROUP).unwrap();
    cluster.simulation.apply_fault(Fault::Kill(primary))?;
    cluster.run_phase(2, load)?;
    STORAGE_PEERS
        .into_iter()
        .try_for_each(|peer| cluster.simulation.apply_fault(Fault::SetDelay(peer, 30 * MILLISECOND)))?;
    cluster.run_phase(4, load)?;
    cluster.run_phase(2, load)?;
    let [before, failover, route_change, after] = cluster.finish_run()?;
    [before, failover, after].iter().for_each(Results::assert_no_failure);
    route_change.assert_onset();
    Ok(())
}
