//! The priority of a copy that restores a replica over new calls.

use std::iter::repeat_n;
use std::ops::Range;
use std::time::Duration;

use listcast_group::DEFAULT_TIMEOUT;
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, Call, GroupNumber, PeerNumber};
use listcast_sim::{DiskCondition, DiskDamage, Fault, Simulation};

use crate::support::*;

const UPLINK_BYTES_PER_SECOND: u64 = 40_000_000;
const PAYLOAD_BYTES: usize = 8 << 10;
/// The whole uplink copies this backlog in 1.7 s.
const BACKLOG_COUNT: usize = 8000;
/// With four followers, one send per millisecond needs 82% of a primary's uplink.
const OVERLOAD_RATE: u32 = 2000;
const MODERATE_RATE: u32 = 400;
const SENDERS: Range<PeerNumber> = RECEIVER + 1..RECEIVER + 5;

/// Two shards. That of `GROUP` has a backlog for the offline `RECEIVER`.
struct Scenario {
    simulation: Simulation,
    /// A group with another primary, whose members are all online.
    other_group: GroupNumber,
    /// A backup of both shards.
    learner: PeerNumber,
}

impl Scenario {
    /// Returns at the restart of `learner` on an empty disk.
    fn start() -> Result<Self, Violation> {
        let mut simulation = start_cluster(1, 2, |configuration| {
            configuration.uplink_bytes_per_second = UPLINK_BYTES_PER_SECOND;
            configuration.settings.max_payload_bytes = PAYLOAD_BYTES as u32;
            configuration.settings.initial_shard_count = 2;
            configuration.topology.relay_peer_count += SENDERS.len();
        })?;
        simulation.advance_time(SECOND * 5)?;
        let replicas = list_replicas(&simulation);
        let other_group = (1..100).find(|group| simulation.find_primary(*group) != Some(replicas[0])).unwrap();
        simulation.complete_call(SENDER, other_group, Action::Create { members: Vec::new(), is_open: true })?;
        for peer in SENDERS {
            acknowledge_call(&mut simulation, peer, Action::Join { peer })?;
            simulation.complete_call(peer, other_group, Action::Join { peer })?;
        }
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        for _ in 0..BACKLOG_COUNT {
            let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
            acknowledge_call(&mut simulation, SENDER, send)?;
        }
        let learner = *replicas[1..].iter().find(|peer| simulation.find_primary(other_group) != Some(**peer)).unwrap();
        apply_faults(&mut simulation, [Fault::DamageDisk(learner, DiskDamage::Erase), Fault::Start(learner)])?;
        Ok(Self { simulation, other_group, learner })
    }

    /// Offers the given sends per second to `GROUP` and to `other_group`. Returns the calls' indexes in the history.
    fn offer_sends(&mut self, (rate, other_rate): (u32, u32), duration_millis: u32) -> Result<Range<usize>, Violation> {
        let first_index = self.simulation.get_history().calls.len();
        for time_millis in 0..duration_millis {
            let count_sends = |rate: u32| ((time_millis + 1) * rate / 1000 - time_millis * rate / 1000) as usize;
            let groups = repeat_n(GROUP, count_sends(rate)).chain(repeat_n(self.other_group, count_sends(other_rate)));
            let sender = SENDERS.start + time_millis as usize % SENDERS.len();
            for group in groups {
                let send = self.simulation.create_send(sender, PAYLOAD_BYTES, false);
                self.simulation.start_call(sender, group, send, DEFAULT_TIMEOUT).unwrap();
            }
            self.simulation.advance_time(MILLISECOND)?;
        }
        Ok(first_index..self.simulation.get_history().calls.len())
    }

    /// Returns how many sends the primary of `group` saves during [`Self::offer_sends`].
    fn count_saved_sends(
        &mut self,
        group: GroupNumber,
        rates: (u32, u32),
        duration_millis: u32,
    ) -> Result<u64, Violation> {
        let primary = self.simulation.find_primary(group).unwrap();
        let initial_count = self.simulation.get_counter(primary, "shard_send_count");
        self.offer_sends(rates, duration_millis)?;
        Ok(self.simulation.get_counter(primary, "shard_send_count") - initial_count)
    }

    /// Returns the longest latency of the calls to `group` among `indexes`, which must all be acknowledged within 1 s.
    fn measure_max_latency(&mut self, group: GroupNumber, indexes: Range<usize>) -> Result<Duration, Violation> {
        self.simulation.advance_time(SECOND)?;
        let get_latency = |call: &Call| {
            assert!(call.get_response().is_some(), "{call}");
            call.get_end().unwrap().time - call.get_start().time
        };
        let calls = self.simulation.get_history().calls[indexes].iter().filter(|call| call.group == group);
        Ok(calls.map(get_latency).max().unwrap())
    }

    fn is_copy_installed(&self) -> bool {
        self.simulation.get_counter(self.learner, "shard_retained_messages") >= BACKLOG_COUNT as u64
    }
}

#[test]
fn copy_takes_the_uplink_from_an_overload_and_returns_it() -> TestResult {
    let mut scenario = Scenario::start()?;
    let start_time = scenario.simulation.get_time();
    while !scenario.is_copy_installed() && scenario.simulation.get_time() - start_time < SECOND * 20 {
        scenario.offer_sends((OVERLOAD_RATE, 0), 100)?;
    }
    let copy_duration = scenario.simulation.get_time() - start_time;
    assert!(copy_duration < SECOND * 4, "{copy_duration:?}");
    scenario.offer_sends((OVERLOAD_RATE, 0), 500)?;
    let send_count = scenario.count_saved_sends(GROUP, (OVERLOAD_RATE, 0), 500)?;
    assert!(send_count > 400, "{send_count} sends");
    Ok(())
}

#[test]
fn learner_with_a_stalled_disk_loses_its_priority() -> TestResult {
    let mut scenario = Scenario::start()?;
    scenario.offer_sends((OVERLOAD_RATE, 0), 1500)?;
    scenario.simulation.apply_fault(Fault::SetDiskCondition(scenario.learner, DiskCondition::Stalled))?;
    scenario.offer_sends((OVERLOAD_RATE, 0), 2000)?;
    let send_count = scenario.count_saved_sends(GROUP, (OVERLOAD_RATE, 0), 1000)?;
    assert!(send_count > 800 && !scenario.is_copy_installed(), "{send_count} sends");
    Ok(())
}

#[test]
fn copy_delays_no_send_of_a_shard_with_spare_capacity() -> TestResult {
    for condition in [DiskCondition::Healthy, DiskCondition::Slow] {
        let mut scenario = Scenario::start()?;
        scenario.simulation.apply_fault(Fault::SetDiskCondition(scenario.learner, condition))?;
        let indexes = scenario.offer_sends((MODERATE_RATE, 0), 5000)?;
        let latency = scenario.measure_max_latency(GROUP, indexes)?;
        assert!(latency < MILLISECOND * 100, "{condition:?}: {latency:?}");
    }
    Ok(())
}

#[test]
fn copy_ends_while_two_shards_are_overloaded() -> TestResult {
    let mut scenario = Scenario::start()?;
    scenario.offer_sends((OVERLOAD_RATE, OVERLOAD_RATE), 6500)?;
    assert!(scenario.is_copy_installed());
    scenario.offer_sends((0, OVERLOAD_RATE), 4000)?;
    let send_count = scenario.count_saved_sends(scenario.other_group, (0, OVERLOAD_RATE), 500)?;
    assert!(send_count > 400, "{send_count} sends after the copy");
    Ok(())
}

#[test]
fn shard_with_spare_capacity_does_not_yield() -> TestResult {
    let mut scenario = Scenario::start()?;
    let indexes = scenario.offer_sends((OVERLOAD_RATE, MODERATE_RATE), 3000)?;
    let latency = scenario.measure_max_latency(scenario.other_group, indexes)?;
    assert!(latency < MILLISECOND * 200, "{latency:?}");
    Ok(())
}
