//! Answering peers whose directory is behind, with deltas if possible and with a snapshot otherwise.
//!
//! A server that is busy refers the client to those that it has served. So thousands of clients that all ask one peer
//! form a tree, and no peer's link is saturated.

use crate::ClusterMessage;
use crate::follower::Follower;
use listcast_directory::{Delta, Directory};
use listcast_wire::{DirectoryVersion, RateBudget, Time};
use rand::RngExt;
use rand::rngs::SmallRng;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

/// A pinned version keeps alive the chunks that later deltas replace. Beyond this count the oldest is released.
const MAX_PINNED_COUNT: usize = 2;
const PIN_LIFETIME: Duration = Duration::from_secs(5);
/// The limit on concurrent downloads of several chunks.
const MAX_DOWNLOAD_COUNT: usize = 2;
/// A download that asks for no chunk in this time no longer counts.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// Other answers are limited to 25,000 changes or peer records a second, which is about 2 MB/s.
const TIME_PER_RECORD: Duration = Duration::from_micros(40);
/// The same for descendants, which are few and mostly on the same host.
const TIME_PER_DESCENDANT_RECORD: Duration = Duration::from_micros(5);
const MAX_BURST_TIME: Duration = Duration::from_millis(200);
const MAX_RECENT_CLIENT_COUNT: usize = 16;

struct Pin {
    directory: Directory,
    expiry: Time,
    /// The downloads that have yet to ask for the last chunk.
    client_count: usize,
}

/// The directory versions that other peers are downloading, and the limits on serving them.
#[derive(Default)]
pub(crate) struct SnapshotServer {
    pinned: Vec<Pin>,
    /// Each client with the time of its last request.
    downloads: Vec<(SocketAddr, Time)>,
    answer_budget: RateBudget,
    descendant_budget: RateBudget,
    /// Whether this peer leads the controllers. Everybody asks it first, and its link has more urgent work.
    pub is_leader: bool,
    /// When the last download has been paid for, at [`TIME_PER_RECORD`]. Only the leader waits for that.
    download_idle_time: Time,
    /// The newest first.
    recent_clients: VecDeque<SocketAddr>,
}

impl SnapshotServer {
    /// Returns the answer to `client`, whose directory is at `version`. A descendant names its `needed_version`.
    pub fn answer_request(
        &mut self,
        now: Time,
        follower: &Follower,
        (client, version, is_repeated): (SocketAddr, Option<DirectoryVersion>, bool),
        needed_version: Option<DirectoryVersion>,
        random: &mut SmallRng,
    ) -> Option<ClusterMessage> {
        let Some(directory) = follower.directory() else {
            return Some(ClusterMessage::Deltas { deltas: Vec::new(), latest_version: 0 });
        };
        let budget = if needed_version.is_some() { &self.descendant_budget } else { &self.answer_budget };
        if budget.is_exhausted(now, MAX_BURST_TIME) {
            return Some(self.create_referral(directory, client, random));
        }
        let history = follower.history();
        // A client that does not get past an activation has an outdated release, or a directory that lacks fields.
        let is_usable = |deltas: &Vec<Delta>| !(is_repeated && deltas.iter().any(Delta::is_activation));
        if let Some(deltas) = version.and_then(|version| history.get_deltas_after(directory, version)).filter(is_usable)
        {
            let change_count = deltas.iter().map(|delta| delta.changes.len()).sum();
            match needed_version {
                Some(_) => self.descendant_budget.charge_cost(now, TIME_PER_DESCENDANT_RECORD * change_count as u32),
                None => self.record_answer(now, client, change_count),
            }
            return Some(ClusterMessage::Deltas { deltas, latest_version: directory.version() });
        }
        // The descendant would need a second snapshot if this peer's own catch-up is one.
        if needed_version > Some(directory.version())
            && !history.covers_version(directory, directory.version().saturating_sub(1))
        {
            return Some(ClusterMessage::Deltas { deltas: Vec::new(), latest_version: directory.version() });
        }
        if directory.get_snapshot_chunk_count() == 1 {
            self.record_answer(now, client, directory.peer_count());
            return create_chunk(directory, 0);
        }
        if version.is_some() && !is_repeated {
            return Some(ClusterMessage::Referral { sources: Vec::new() });
        }
        self.downloads.retain(|&(other, time)| other != client && now - time < DOWNLOAD_TIMEOUT);
        if self.downloads.len() >= MAX_DOWNLOAD_COUNT || (self.is_leader && now < self.download_idle_time) {
            return Some(self.create_referral(directory, client, random));
        }
        self.download_idle_time = now + TIME_PER_RECORD * directory.peer_count() as u32;
        self.downloads.push((client, now));
        let is_shared = self.downloads.len() > 1;
        if !self
            .pinned
            .last()
            .is_some_and(|pin| is_shared && history.covers_version(directory, pin.directory.version()))
        {
            if self.pinned.len() == MAX_PINNED_COUNT {
                self.pinned.remove(0);
            }
            self.pinned.push(Pin { directory: directory.clone(), expiry: now, client_count: 0 });
        }
        let pin = self.pinned.last_mut()?;
        pin.client_count += 1;
        let version = pin.directory.version();
        self.get_chunk(now, client, version, 0)
    }

    /// Returns a chunk of the snapshot at `version`, if that is pinned.
    pub fn get_chunk(
        &mut self,
        now: Time,
        client: SocketAddr,
        version: DirectoryVersion,
        chunk_index: u32,
    ) -> Option<ClusterMessage> {
        let Pin { directory, expiry, client_count } =
            self.pinned.iter_mut().rfind(|pin| pin.directory.version() == version)?;
        *expiry = now + PIN_LIFETIME;
        let chunk = create_chunk(directory, chunk_index)?;
        if chunk_index + 1 == directory.get_snapshot_chunk_count() {
            *client_count -= 1;
            self.downloads.retain(|&(other, _)| other != client);
            self.record_answer(now, client, 1);
            // A pinned version of a changing directory soon holds megabytes. Its clients need nothing more.
            self.pinned.retain(|pin| pin.client_count > 0);
        }
        self.downloads.iter_mut().filter(|(other, _)| *other == client).for_each(|(_, time)| *time = now);
        Some(chunk)
    }

    fn record_answer(&mut self, now: Time, client: SocketAddr, record_count: usize) {
        if record_count > 0 {
            self.answer_budget.charge_cost(now, TIME_PER_RECORD * record_count as u32);
            self.recent_clients.truncate(MAX_RECENT_CLIENT_COUNT - 1);
            self.recent_clients.push_front(client);
        }
    }

    /// Names two recent clients, which are sure to have a directory, and a random peer, which spreads the clients out.
    fn create_referral(&self, directory: &Directory, client: SocketAddr, random: &mut SmallRng) -> ClusterMessage {
        let random_peer = directory.choose_live_peer(random.random()).and_then(|peer| directory.get_peer(peer.index));
        let positions = [1, MAX_RECENT_CLIENT_COUNT / 4]
            .map(|divisor| random.random_range(0..self.recent_clients.len().div_ceil(divisor).max(1)));
        let recent_clients = positions.into_iter().rev().filter_map(|position| self.recent_clients.get(position));
        let mut sources: Vec<_> = recent_clients.copied().chain(random_peer.map(|record| record.address)).collect();
        sources.retain(|&source| source != client);
        ClusterMessage::Referral { sources }
    }

    pub fn release_expired(&mut self, now: Time) {
        self.pinned.retain(|pin| now < pin.expiry);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.pinned.iter().map(|pin| pin.expiry).min()
    }
}

fn create_chunk(directory: &Directory, chunk_index: u32) -> Option<ClusterMessage> {
    let bytes = directory.encode_snapshot_chunk(chunk_index)?;
    Some(ClusterMessage::Chunk { version: directory.version(), chunk_index, bytes })
}
