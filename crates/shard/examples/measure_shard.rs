//! Measures the CPU time, the longest step and the memory of one primary, with scripted members and a disk in memory.
//!
//! Usage: `measure_shard PEER_COUNT GROUP_COUNT LARGE_GROUP_SIZE`. See `journal/many-groups.md`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/host/harness.rs"]
mod harness;

use harness::{DAY, Harness};
use listcast_directory::{Change, Context, DirectoryUpdate, ShardId, testing::create_admission};
use listcast_group::protocol::{Call, ToMember, ToShard};
use listcast_group::{GroupName, GroupOrder, GroupQuery, Operation, Position, Response, SessionId, SessionTag};
use listcast_shard::{ShardHost, ShardOutput};
use listcast_wire::{PeerId, PeerIndex};
use listcast_workload::Workload;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// The harness has admitted the lower indexes.
const FIRST_PEER_INDEX: u32 = 2;
const CALL_INTERVAL: Duration = Duration::from_micros(588);
const SEND_COUNT: u32 = 200_000;

struct Measurement {
    harness: Harness,
    workload: Workload,
    random: SmallRng,
    total_time: Duration,
    longest_step: Duration,
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn get_peer_id(peer: u32) -> PeerId {
    PeerId(xxhash_rust::xxh3::xxh3_128(&peer.to_le_bytes()).to_le_bytes())
}

fn get_group_name(group: u32) -> GroupName {
    format!("group-{group}").parse().unwrap()
}

fn admit_peer(peer: u32) -> Change {
    let mut change = create_admission(0, "main", 0);
    if let Change::Admit { index, peer_id, address, .. } = &mut change {
        (*index, *peer_id) = (PeerIndex(FIRST_PEER_INDEX + peer), get_peer_id(peer));
        *address = ([192, 0, 2, peer as u8], 8000 + (peer >> 8) as u16).into();
    }
    change
}

impl Measurement {
    fn run_step(&mut self, input: impl FnOnce(&mut ShardHost, &Context)) {
        let start_time = get_cpu_time();
        self.harness.call_host(input);
        let step_time = get_cpu_time() - start_time;
        (self.total_time, self.longest_step) = (self.total_time + step_time, self.longest_step.max(step_time));
    }

    fn apply_input(&mut self, input: impl FnOnce(&mut ShardHost, &Context)) {
        self.harness.outputs.clear();
        self.run_step(input);
        // The engine runs between the steps, because a node gives it another thread.
        while self.harness.disk.has_pending_reads() || self.harness.disk.complete_writes() {
            self.harness.disk.complete_reads();
            self.run_step(|_, _| {});
        }
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.harness.now + duration;
        while let Some(deadline) = self.harness.host.poll_timeout().filter(|deadline| *deadline <= end) {
            self.harness.now = self.harness.now.max(deadline);
            self.apply_input(|_, _| {});
        }
        self.harness.now = end;
    }

    fn send_message(&mut self, peer: u32, message: ToShard) {
        let from = self.harness.directory.get_live_endpoint(PeerIndex(FIRST_PEER_INDEX + peer)).unwrap();
        self.apply_input(|host, context| host.handle_member_message(context, from, get_peer_id(peer), message));
    }

    /// The destinations of a send acknowledge it at once.
    fn run_call(&mut self, group: u32, operation: Operation) {
        let roster = self.workload.get_roster(group);
        let caller = roster.get_member(self.random.random_range(..roster.iter_members().count()) as u32);
        self.harness.call_count += 1;
        let (counter, group) = (self.harness.call_count, get_group_name(group));
        let id = SessionId { incarnation: 1, number: 1 };
        let session = Some(SessionTag { id, counter, floor: counter, is_retry: false });
        let call = Call {
            counter,
            previous: None,
            floor: counter,
            session,
            is_operator: true,
            token_id: None,
            removal_version: 0,
            group: group.clone(),
            operation,
        };
        self.send_message(caller, ToShard::Call(call));
        for output in std::mem::take(&mut self.harness.outputs) {
            if let ShardOutput::ToMember { message: ToMember::Reply { result, fan_out: Some(fan_out), .. }, .. } =
                output
                && let Ok(Response::Sent { sequence }) = result
            {
                let report = harness::create_report(group.clone(), Position::from_sequence(sequence));
                for indexes in fan_out.destinations.indexes().chunks(512) {
                    self.apply_input(|host, context| {
                        for &index in indexes {
                            let from = context.directory.get_live_endpoint(index).unwrap();
                            let message = ToShard::Reports(vec![report.clone()]);
                            host.handle_member_message(context, from, get_peer_id(index.0 - FIRST_PEER_INDEX), message);
                        }
                    });
                }
                if fan_out.needs_confirmation {
                    self.send_message(caller, ToShard::ConfirmFanOut(group.clone(), sequence));
                }
            }
        }
        self.advance_time(CALL_INTERVAL);
    }

    fn create_group(&mut self, group: u32) {
        let members = self.workload.get_roster(group).iter_members().map(get_peer_id).collect();
        self.run_call(group, Operation::Create { members, is_open: true });
    }

    fn send_to_group(&mut self, group: u32) {
        self.run_call(group, Operation::Send { payload: vec![0; 330].into(), idempotency_key: None });
    }

    fn choose_group(&mut self) -> u32 {
        self.random.random_range(..self.workload.regular_group_count())
    }

    fn apply_change(&mut self, change: Change, update: DirectoryUpdate) {
        self.harness.apply_change(change);
        self.apply_input(|host, context| host.handle_directory_update(context, &update));
        self.advance_time(Duration::from_millis(40));
    }

    /// Runs `operation` for each number in `0..count`, lets the background work finish, and prints a row.
    fn run_phase(&mut self, name: &str, count: u32, operation: impl Fn(&mut Self, u32)) {
        (self.total_time, self.longest_step) = Default::default();
        (0..count).for_each(|number| operation(self, number));
        self.advance_time(Duration::from_secs(20));
        let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
        let resident_bytes = 4096 * pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap();
        println!(
            "| {name} | {:.1} | {:.1} | {} |",
            self.total_time.as_secs_f64() * 1e6 / f64::from(count),
            self.longest_step.as_secs_f64() * 1e3,
            resident_bytes.saturating_sub(self.harness.get_stored_bytes()) >> 20,
        );
    }
}

fn main() {
    let arguments: Vec<u32> = std::env::args().skip(1).map_while(|argument| argument.parse().ok()).collect();
    let [peer_count, group_count, large_group_size] = arguments[..] else {
        panic!("usage: measure_shard PEER_COUNT GROUP_COUNT LARGE_GROUP_SIZE");
    };
    let mut harness = Harness::new(DAY);
    harness.is_disk_stalled = true;
    harness.disk.set_reads_deferred(true);
    harness.directory.apply_changes((0..peer_count).map(admit_peer).collect()).unwrap();
    let workload = Workload::new(1, peer_count, group_count, vec![large_group_size]).unwrap();
    let (random, total_time, longest_step) = (SmallRng::seed_from_u64(1), Duration::ZERO, Duration::ZERO);
    let mut measurement = Measurement { harness, workload, random, total_time, longest_step };
    let send_to_random_group = |measurement: &mut Measurement, _| {
        let group = measurement.choose_group();
        measurement.send_to_group(group);
    };

    println!("| Operation | CPU each, µs | Longest step, ms | Resident, MiB |\n|---|--:|--:|--:|");
    measurement.run_phase("Create", group_count, Measurement::create_group);
    measurement.run_phase("First send", group_count, Measurement::send_to_group);
    measurement.run_phase("Send", SEND_COUNT, send_to_random_group);
    measurement.run_phase("Create the large group", 1, |measurement, _| measurement.create_group(group_count));
    measurement.run_phase("Send to it", 20, |measurement, _| measurement.send_to_group(group_count));
    measurement.run_phase("Add an absent member", group_count, |measurement, group| {
        measurement.run_call(group, Operation::Join { peer: Some(get_peer_id(peer_count + group % peer_count)) });
    });
    measurement.run_phase("Retained send", SEND_COUNT, send_to_random_group);
    for order in [GroupOrder::Name, GroupOrder::Rate] {
        measurement.run_phase(&format!("List by {order:?}"), 2, |measurement, _| {
            measurement.run_call(0, Operation::ListGroups(GroupQuery { order, ..GroupQuery::default() }.into()));
        });
    }
    measurement.run_phase("Restart a member", 250, |measurement, number| {
        let arrived = vec![PeerIndex(FIRST_PEER_INDEX + number % peer_count)];
        measurement.apply_change(admit_peer(number % peer_count), DirectoryUpdate { arrived, ..Default::default() });
    });
    measurement.run_phase("Decommission, 25 a second", 250, |measurement, number| {
        let peer_id = get_peer_id(peer_count + number);
        measurement.apply_change(Change::Decommission { peer_id }, DirectoryUpdate::default());
    });
    measurement.run_phase("Activate", 1, |measurement, _| {
        let assignment = &mut measurement.harness.assignment;
        (assignment.epoch, assignment.revision) = (assignment.epoch + 1, assignment.revision + 1);
        let directive =
            listcast_directory::ShardDirective { assignments: vec![assignment.clone()], ..Default::default() };
        measurement.apply_input(|host, context| host.handle_directive(context, directive));
    });
    measurement.run_phase("Expire and archive", 1, |measurement, _| measurement.advance_time(9 * DAY));
    measurement.run_phase("Split", 1, |measurement, _| {
        let shards = ShardId::ROOT.get_children().unwrap().into();
        measurement
            .apply_change(Change::Split { shard: ShardId::ROOT }, DirectoryUpdate { shards, ..Default::default() });
    });
}
