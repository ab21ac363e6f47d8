//! One node's client: a request connection, a subscriber and a workload, all recorded in the history.

mod admins;
mod api;
mod homes;
mod pages;
mod requester;
mod shared;
mod subscriber;
mod transients;
mod workload;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::history::{Entry, HistoryWriter, Name, Operation};
pub use api::{Api, MAXIMUM_PAYLOAD_LENGTH};

/// The `timeout_ms` of every request. It is shorter than most faults, so that outcomes become unknown.
pub const OPERATION_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// Requests beyond this number are not sent.
const REQUEST_QUEUE_CAPACITY: usize = 4096;

/// The load that each client generates.
#[derive(Clone)]
pub struct WorkloadOptions {
    pub group_count: usize,
    pub actions_per_second: f64,
    /// Whether the retention period can end during the recording.
    pub has_short_retention: bool,
    /// Whether the nodes still run `--initial-binary`, which gets only the requests of release 0.1.0.
    pub is_before_upgrade: Arc<AtomicBool>,
    /// Whether the protocol version of `--binary` is active.
    pub is_activated: Arc<AtomicBool>,
    /// The groups whose prefixes may have a home site.
    pub home_groups: Arc<Mutex<Vec<Name>>>,
}

pub struct Client {
    pub peer: Name,
    pub api: Api,
    history: Arc<HistoryWriter>,
    options: WorkloadOptions,
    requests: mpsc::Sender<requester::Request>,
    /// Numbers calls, messages and connections. It starts at the time, so that a restarted recorder reuses none.
    next_number: AtomicU64,
    /// The full ID of every peer seen so far, by its abbreviation.
    peer_ids: Mutex<BTreeMap<Name, String>>,
    has_workload_ended: AtomicBool,
}

impl Client {
    /// Starts the client of the peer `peer_id`. Dropping the returned tasks stops it.
    pub fn start(
        api: Api,
        peer_id: &str,
        history: Arc<HistoryWriter>,
        options: WorkloadOptions,
        uses_session: bool,
        seed: u64,
    ) -> (Arc<Self>, JoinSet<()>) {
        let (requests, receiver) = mpsc::channel(REQUEST_QUEUE_CAPACITY);
        let client = Arc::new(Self {
            peer: abbreviate_peer_id(peer_id),
            api,
            next_number: AtomicU64::new(history.get_time() as u64),
            history,
            options,
            requests,
            peer_ids: Mutex::default(),
            has_workload_ended: AtomicBool::new(false),
        });
        client.register_peer(peer_id);
        client.record(Entry::ClientStart);
        let mut random = StdRng::seed_from_u64(seed);
        let mut tasks = JoinSet::new();
        tasks.spawn(requester::run_requester(client.clone(), receiver, uses_session));
        tasks.spawn(subscriber::run_subscriber(client.clone(), StdRng::seed_from_u64(random.random())));
        tasks.spawn(workload::run_workload(client.clone(), random));
        (client, tasks)
    }

    /// Ends the random load and starts the probes that show recovery.
    pub fn end_workload(&self) {
        self.record(Entry::WorkloadEnd);
        self.has_workload_ended.store(true, Ordering::Relaxed);
    }

    /// Remembers `peer_id` as a possible target of operations, and returns its abbreviation.
    pub fn register_peer(&self, peer_id: &str) -> Name {
        let name = abbreviate_peer_id(peer_id);
        self.peer_ids.lock().unwrap().entry(name.clone()).or_insert_with(|| peer_id.into());
        name
    }

    pub fn get_peer_id(&self, peer: &str) -> String {
        self.peer_ids.lock().unwrap()[peer].clone()
    }

    /// Returns every peer seen so far.
    pub fn list_peers(&self) -> Vec<Name> {
        self.peer_ids.lock().unwrap().keys().cloned().collect()
    }

    /// Returns the send of a new message.
    pub fn create_send(&self, length: usize, has_key: bool, expected_sequence: Option<u64>) -> Operation {
        let message = self.allocate_number();
        let digest = api::compute_digest(&api::create_payload(message, length));
        Operation::Send { message, length, digest, has_key, expected_sequence }
    }

    fn has_workload_ended(&self) -> bool {
        self.has_workload_ended.load(Ordering::Relaxed)
    }

    fn is_before_upgrade(&self) -> bool {
        self.options.is_before_upgrade.load(Ordering::Relaxed)
    }

    fn is_activated(&self) -> bool {
        self.options.is_activated.load(Ordering::Relaxed)
    }

    fn allocate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    fn record(&self, entry: Entry) {
        self.history.append(&self.peer, entry);
    }
}

fn abbreviate_peer_id(peer_id: &str) -> Name {
    peer_id.chars().take(12).collect()
}
