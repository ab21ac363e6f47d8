//! Seeded histories of shared workers that start, close, hang, reconnect and die.
//!
//! A group's messages arrive in order, none repeats unless its holder has died or is overdue, and all reach an active worker.

use crate::harness::{Client, Node, SECOND, create_ack, create_send};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};

const SEED_COUNT: u64 = 200;
const ACTION_COUNT: usize = 60;
const GROUP_COUNT: usize = 4;
const MAX_WORKER_COUNT: usize = 3;
const CREDIT: u64 = 1 << 20;

#[derive(Clone, Copy, Default)]
struct Group {
    sent_sequence: u64,
    delivered_sequence: u64,
    acked_sequence: u64,
    /// The messages up to this one may repeat.
    repeatable_sequence: u64,
}

/// Behaves as a client library does.
struct Worker {
    client: Client,
    subscriber_id: u64,
    is_closed: bool,
    is_hung: bool,
    /// The last message of each group whose handlers run.
    handlers: BTreeMap<usize, u64>,
    /// The groups that it has been asked to release, and those that it has released with running handlers.
    releasing_groups: BTreeSet<usize>,
    released_groups: BTreeSet<usize>,
}

struct Scenario {
    seed: u64,
    node: Node,
    workers: Vec<Worker>,
    groups: [Group; GROUP_COUNT],
}

impl Worker {
    fn write_release(&mut self, index: usize) {
        let sequence = self.handlers.get(&index);
        self.released_groups.extend(sequence.map(|_| index));
        self.client.write_command(
            json!({"op": "release", "group": index.to_string(), "sequence": sequence, "subscriber_id": self.subscriber_id}),
        );
    }

    fn write_subscribe(&self) {
        self.client.write_command(
            json!({"op": "subscribe", "shared": true, "subscriber_id": self.subscriber_id, "credit": CREDIT}),
        );
    }

    fn close_subscription(&mut self) {
        Vec::from_iter(self.handlers.keys().copied()).into_iter().for_each(|index| self.write_release(index));
        self.client.write_command(json!({"op": "unsubscribe"}));
        self.releasing_groups.clear();
        self.is_closed = true;
    }

    fn finish_handlers(&mut self, groups: &mut [Group]) {
        self.released_groups.clear();
        for (index, sequence) in std::mem::take(&mut self.handlers) {
            self.client.write_command(create_ack(&index.to_string(), sequence));
            groups[index].acked_sequence = groups[index].acked_sequence.max(sequence);
        }
    }

    fn allow_repeats(&self, groups: &mut [Group], is_selected: impl Fn(&usize) -> bool) {
        for (&index, &sequence) in self.handlers.iter().filter(|(index, _)| is_selected(index)) {
            groups[index].repeatable_sequence = groups[index].repeatable_sequence.max(sequence);
        }
    }

    fn read_items(&mut self, groups: &mut [Group], seed: u64) {
        for item in self.client.take_items() {
            assert_ne!(item["type"], "error", "seed {seed}: {item}");
            let Some(index) = item["group"].as_str().map(|name| name.parse::<usize>().unwrap()) else { continue };
            if item["type"] == "release" {
                self.releasing_groups.insert(index);
            } else if let Some(sequence) = item["sequence"]
                .as_u64()
                .filter(|next| self.released_groups.contains(&index) || Some(next) > self.handlers.get(&index))
            {
                let group = &mut groups[index];
                assert!(!self.is_closed && !self.releasing_groups.contains(&index), "seed {seed}: {item}");
                let repeatable = group.acked_sequence + 1..=group.repeatable_sequence;
                assert!(
                    sequence == group.delivered_sequence + 1 || repeatable.contains(&sequence),
                    "seed {seed}: {item}"
                );
                group.delivered_sequence = group.delivered_sequence.max(sequence);
                self.handlers.insert(index, sequence);
                self.released_groups.remove(&index);
            }
        }
        while !self.is_hung
            && let Some(index) = self.releasing_groups.pop_first()
        {
            self.write_release(index);
        }
    }
}

impl Scenario {
    fn add_worker(&mut self) {
        let client = self.node.connect();
        let (is_closed, is_hung, handlers, releasing_groups, released_groups) = Default::default();
        let worker = Worker {
            subscriber_id: client.id.0.into(),
            client,
            is_closed,
            is_hung,
            handlers,
            releasing_groups,
            released_groups,
        };
        worker.write_subscribe();
        self.workers.push(worker);
    }

    fn run_steps(&mut self) {
        for _ in 0..6 {
            self.node.run_step();
            self.workers.iter_mut().for_each(|worker| worker.read_items(&mut self.groups, self.seed));
        }
    }

    fn run_seconds(&mut self, second_count: usize) {
        for _ in 0..second_count {
            self.node.now = self.node.now + SECOND;
            self.run_steps();
        }
    }

    fn apply_action(&mut self, random: &mut SmallRng, sender: &Client) {
        let (group_index, worker_index) = (random.random_range(..GROUP_COUNT), random.random_range(..MAX_WORKER_COUNT));
        match (random.random_range(0..12), self.workers.get_mut(worker_index)) {
            (0..3, _) => {
                sender.write_command(create_send(&group_index.to_string()));
                self.groups[group_index].sent_sequence += 1;
            }
            (3, _) => {
                for worker in &self.workers {
                    worker.allow_repeats(&mut self.groups, |index| {
                        worker.releasing_groups.contains(index) || worker.released_groups.contains(index)
                    });
                }
                self.run_seconds(61);
            }
            (4..7, None) => self.add_worker(),
            (_, None) => {}
            (4, Some(worker)) => worker.is_hung ^= true,
            (5, Some(worker)) => {
                worker.allow_repeats(&mut self.groups, |_| true);
                self.workers.remove(worker_index).client.socket.borrow_mut().has_ended = true;
            }
            (_, Some(worker)) if worker.is_hung => {}
            (6 | 7, Some(worker)) if !worker.is_closed => worker.close_subscription(),
            (8, Some(worker)) => {
                worker.close_subscription();
                worker.is_closed = false;
                worker.write_subscribe();
            }
            (9, Some(worker)) => {
                // The node may not notice the end of the previous connection.
                std::mem::replace(&mut worker.client, self.node.connect()).socket.borrow_mut().has_ended =
                    random.random();
                worker.releasing_groups.clear();
                worker.released_groups.clone().into_iter().for_each(|index| worker.write_release(index));
                if !worker.is_closed {
                    worker.write_subscribe();
                }
            }
            (_, Some(worker)) => worker.finish_handlers(&mut self.groups),
        }
        self.run_steps();
    }
}

#[test]
fn every_message_reaches_an_active_worker_in_order_and_repeats_only_after_a_failure() {
    for seed in 0..SEED_COUNT {
        let mut node = Node::start();
        (0..GROUP_COUNT).for_each(|index| node.create_group(&index.to_string(), 0));
        let (sender, mut random) = (node.connect(), SmallRng::seed_from_u64(seed));
        let mut scenario = Scenario { seed, node, workers: Vec::new(), groups: Default::default() };
        (0..ACTION_COUNT).for_each(|_| scenario.apply_action(&mut random, &sender));
        scenario.add_worker();
        for _ in 0..5 {
            scenario.run_seconds(1);
            for worker in &mut scenario.workers {
                worker.is_hung = false;
                worker.finish_handlers(&mut scenario.groups);
            }
        }
        for (index, group) in scenario.groups.iter().enumerate() {
            assert_eq!(group.acked_sequence, group.sent_sequence, "seed {seed}, group {index}");
        }
    }
}
