//! The random load of one client, and the probes that follow it.
//!
//! All clients share the same group names, with Zipf-distributed traffic. They need no coordination: a client creates a
//! group that it finds missing, and learns the other peers from the messages that it receives. A quarter of the actions go
//! to three compact groups and two with a history, one of which is purged. Another 15% go to the groups of home sites, if any.

use std::sync::Arc;
use std::time::Duration;

use compact_str::format_compact;
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Client, MAXIMUM_PAYLOAD_LENGTH};
use crate::history::{Entry, Event, GroupKind, Name, Operation, Outcome, Page};

/// Actions beyond this number are skipped.
const CONCURRENT_ACTION_LIMIT: usize = 512;
const RETRY_LIMIT: usize = 20;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_GROUP_COUNT: usize = 4;
/// Each with the index of the plain group whose mix of operations it gets.
const FEATURE_GROUPS: [(usize, &str); 5] =
    [(0, "compact/0"), (1, "compact/1"), (2, "compact/2"), (0, "history/0"), (1, PURGED_GROUP)];
const PURGED_GROUP: &str = "history/purged";
/// Groups that are neither purged nor deleted.
pub const LASTING_GROUPS: [&str; 5] = ["compact/0", "compact/1", "history/0", "é/1", "é/3"];

pub async fn run_workload(client: Arc<Client>, mut random: StdRng) {
    let mut actions = JoinSet::new();
    let mut next_time = Instant::now();
    while !client.has_workload_ended() {
        let delay = -(1.0 - random.random::<f64>()).ln() / client.options.actions_per_second;
        next_time = next_time.max(Instant::now() - Duration::from_millis(100)) + Duration::from_secs_f64(delay);
        sleep_until(next_time).await;
        while actions.try_join_next().is_some() {}
        if actions.len() < CONCURRENT_ACTION_LIMIT {
            actions.spawn(Action::new(client.clone(), random.random()).run());
        }
    }
    probe_recovery(&client).await;
    actions.join_all().await;
}

/// The names need percent-encoding in URLs.
fn get_group_name(index: usize) -> Name {
    format_compact!("é/{index}")
}

/// Returns a group of a home site with its index, which selects its mix of operations.
fn choose_home_group(client: &Client, random: &mut StdRng) -> Option<(usize, Name)> {
    client.options.home_groups.lock().unwrap().iter().cloned().enumerate().choose(random)
}

/// One step of the workload on one group, with its retries.
struct Action {
    client: Arc<Client>,
    random: StdRng,
    group_index: usize,
    group: Name,
}

impl Action {
    fn new(client: Arc<Client>, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let group_index = ((client.options.group_count + 1) as f64).powf(random.random()) as usize - 1;
        let kind_index = random.random_range(0..4 * FEATURE_GROUPS.len());
        let (group_index, group) = match FEATURE_GROUPS.get(kind_index) {
            Some(&(index, name)) if !client.is_before_upgrade() => (index, name.into()),
            None if kind_index.is_multiple_of(4)
                && let Some(entry) = choose_home_group(&client, &mut random) =>
            {
                entry
            }
            _ => (group_index, get_group_name(group_index)),
        };
        Self { client, random, group_index, group }
    }

    /// A tenth of the actions race with transient sends to their group.
    async fn run(mut self) {
        let (client, group, count) = (self.client.clone(), self.group.clone(), self.random.random_range(1..=80));
        let has_transients = count <= 8 && !client.is_before_upgrade();
        let transients = async {
            has_transients.then_some(())?;
            client.send_transients(&group, count).await
        };
        tokio::join!(self.run_operations(), transients);
    }

    async fn run_operations(mut self) {
        let own_peer = self.client.peer.clone();
        let (join, leave) = (Operation::Join { peer: own_peer.clone() }, Operation::Leave { peer: own_peer });
        // A third of the groups keep their members, a third change them, and a third are also deleted.
        let (has_leaves, has_deletions) = (!self.group_index.is_multiple_of(3), self.group_index % 3 == 2);
        let kind = GroupKind::from_name(&self.group);
        // Receipts omit a membership that ended seven retention periods ago.
        let has_receipts = !has_deletions && !self.client.options.has_short_retention;
        let operations = match self.random.random_range(0..100) {
            0..2 if has_deletions => vec![Operation::Delete],
            2..3 if has_deletions => {
                vec![self.create_send(), Operation::Delete, self.create_group(), self.create_send()]
            }
            3..6 if has_leaves => vec![self.create_send(), leave, self.create_send()],
            6..8 if has_leaves => vec![leave, join.clone(), self.create_send()],
            8..11 if has_leaves => vec![Operation::Leave { peer: self.choose_peer() }],
            11..15 => vec![Operation::Join { peer: self.choose_peer() }],
            15..17 => vec![join.clone(), self.create_send()],
            17..23 => vec![Operation::Show],
            23..38 => (0..self.random.random_range(2..16)).map(|_| self.create_send()).collect(),
            38..48 if kind == GroupKind::History || (kind == GroupKind::Compact && self.group_index == 0) => {
                self.read_page().await;
                return;
            }
            48..53 if !self.client.is_before_upgrade() => {
                let expected_sequence = Some(self.read_last_sequence().await + 1);
                (0..2).map(|_| self.create_conditional_send(expected_sequence)).collect()
            }
            53..55 if has_receipts && !self.client.is_before_upgrade() => return self.read_receipts().await,
            55..57 if !self.client.is_before_upgrade() => {
                // A recorder that continues after a power loss repeats its random numbers.
                let nonces = [(); 2].map(|()| self.random.random::<u64>() ^ self.client.allocate_number());
                self.client.replace_admins(nonces).await;
                return;
            }
            57..63 if self.group == PURGED_GROUP => vec![self.create_send(), Operation::Purge, self.create_send()],
            63..73 if kind == GroupKind::History && self.client.is_activated() => {
                self.delete_stored_message().await;
                return;
            }
            63..65 if kind == GroupKind::Plain && self.client.is_activated() => return self.delete_new_message().await,
            _ => vec![self.create_send()],
        };
        let outcomes = self.call_all(&operations).await;
        let repair = match outcomes[0].as_ref().and_then(Outcome::get_denial) {
            Some("group_not_found") if self.random.random_bool(0.5) => Some(self.create_group()),
            Some("not_member") if self.random.random_bool(0.5) => Some(join),
            _ => None,
        };
        self.call_all(repair.as_slice()).await;
        for (operation, outcome) in operations.into_iter().zip(outcomes) {
            if let (Operation::Send { has_key: true, .. }, Some(outcome)) = (&operation, outcome) {
                self.retry_send(operation, outcome).await;
            }
        }
    }

    /// Pipelines `operations`. Some single operations use HTTP instead.
    async fn call_all(&mut self, operations: &[Operation]) -> Vec<Option<Outcome>> {
        if let [operation] = operations
            && self.random.random_bool(0.15)
        {
            return vec![self.client.call_http(&self.group, operation).await];
        }
        join_all(operations.iter().map(|operation| self.client.call(&self.group, operation.clone()))).await
    }

    /// Retries an unknown send until its shard answers, and some acknowledged ones seconds later.
    async fn retry_send(&mut self, send: Operation, outcome: Outcome) {
        let delay = match outcome {
            Outcome::Unknown(_) | Outcome::Abandoned => 0,
            Outcome::Acknowledged(_) if self.random.random_bool(0.1) => self.random.random_range(0..8_000),
            _ => return,
        };
        sleep(Duration::from_millis(delay)).await;
        for _ in 0..RETRY_LIMIT {
            // A send after the workload could repair a lost last message, and so hide it.
            if self.client.has_workload_ended() {
                return;
            }
            if self.call_all(std::slice::from_ref(&send)).await[0].as_ref().is_some_and(Outcome::is_definite) {
                return;
            }
            sleep(Duration::from_millis(self.random.random_range(100..1_000))).await;
        }
    }

    /// Returns 0 if the read fails.
    async fn read_last_sequence(&self) -> u64 {
        match self.client.call(&self.group, Operation::Show).await {
            Some(Outcome::Acknowledged(sequence)) => sequence,
            _ => 0,
        }
    }

    /// Deletes a message while it is being delivered.
    async fn delete_new_message(&mut self) {
        let send = self.create_send();
        if let Some(Outcome::Acknowledged(sequence)) = self.client.call(&self.group, send).await {
            self.call_all(&[Operation::DeleteMessage { sequence }]).await;
        }
    }

    /// Deletes a message of a page, which is mostly the peer's own, and reads it again.
    async fn delete_stored_message(&mut self) -> Option<()> {
        let (mut messages, own_peer) = (self.read_page().await?.messages, self.client.peer.clone());
        if self.random.random_bool(0.7) {
            messages.retain(|message| matches!(message, Event::Message { sender, .. } if *sender == own_peer));
        }
        let (sequence, _) = messages.choose(&mut self.random)?.get_position();
        self.call_all(&[Operation::DeleteMessage { sequence }]).await;
        self.client.read_page(&self.group, sequence - 1, 1).await.map(drop)
    }

    /// Half of the pages are at the end of the history.
    async fn read_page(&mut self) -> Option<Page> {
        let last_sequence = self.read_last_sequence().await;
        let first_after = if self.random.random() { last_sequence.saturating_sub(10) } else { 0 };
        let after = self.random.random_range(first_after..=last_sequence);
        self.client.read_page(&self.group, after, self.random.random_range(1..100)).await
    }

    async fn read_receipts(&mut self) {
        let distance = 200f64.powf(self.random.random()) as u64 - 1;
        let sequence = self.read_last_sequence().await.saturating_sub(distance);
        self.client.read_receipts(&self.group, sequence, if self.random.random() { 0 } else { 500 }).await;
    }

    fn create_send(&mut self) -> Operation {
        self.create_conditional_send(None)
    }

    fn create_conditional_send(&mut self, expected_sequence: Option<u64>) -> Operation {
        let length = (8.0 * 600f64.powf(self.random.random())) as usize;
        // A key is promised to hold only for the retention period.
        let has_key = !self.client.options.has_short_retention && self.random.random_bool(0.4);
        self.client.create_send(length.min(MAXIMUM_PAYLOAD_LENGTH), has_key, expected_sequence)
    }

    fn create_group(&mut self) -> Operation {
        let mut members: Vec<_> = (0..self.random.random_range(0..4)).map(|_| self.choose_peer()).collect();
        members.sort();
        members.dedup();
        Operation::Create { members, open: self.group_index % 7 != 4 }
    }

    fn choose_peer(&mut self) -> Name {
        let peer_ids = self.client.peer_ids.lock().unwrap();
        peer_ids.keys().choose(&mut self.random).unwrap_or(&self.client.peer).clone()
    }
}

/// Reads every group, sends to new ones and waits for full replication, each until it succeeds.
async fn probe_recovery(client: &Client) {
    let mut groups = client.options.home_groups.lock().unwrap().clone();
    groups.extend((0..client.options.group_count).map(get_group_name));
    groups.extend(FEATURE_GROUPS.map(|(_, name)| name.into()));
    for group in groups {
        call_until_definite(client, &group, || Operation::Show).await;
    }
    for index in 0..PROBE_GROUP_COUNT {
        let group = format_compact!("probe/{}/{index}", client.peer);
        call_until_definite(client, &group, || Operation::Create { members: vec![client.peer.clone()], open: false })
            .await;
        call_until_definite(client, &group, || client.create_send(64, false, None)).await;
    }
    loop {
        if let Ok(status) = client.api.get_json("/v1/cluster").await
            && let Some(unavailable_shard_count) = status["unavailable_shard_count"].as_u64()
            && let Some(under_replicated_shard_count) = status["under_replicated_shard_count"].as_u64()
        {
            client.record(Entry::Segments { count: status["segments"]["segment_count"].as_u64().unwrap_or(0) });
            client.record(Entry::Health { unavailable_shard_count, under_replicated_shard_count });
            if unavailable_shard_count == 0 && under_replicated_shard_count == 0 {
                return;
            }
        }
        sleep(PROBE_INTERVAL).await;
    }
}

async fn call_until_definite(client: &Client, group: &Name, create_operation: impl Fn() -> Operation) {
    while !client.call(group, create_operation()).await.is_some_and(|outcome| outcome.is_definite()) {
        sleep(PROBE_INTERVAL).await;
    }
}
