//! The names that this edge is attached to: their heads, their cached messages, and the attaches, polls and fetches that
//! keep those current. All local devices of a group share its route, its cache and its fetches.

use crate::ConnectionId;
use crate::cache::MessageCache;
use crate::outbox::{Outbox, Timer};
use crate::subject::{PrefixHash, ROOT_PREFIX, iter_prefix_hashes};
use listcast_directory::{Context, ShardId};
use listcast_group::delivery::{Fetch, Report};
use listcast_group::device::EVICTION_DELAY;
use listcast_group::edge::{Attach, Attachment, FromEdge, Head, RouteTableId};
use listcast_group::{GroupName, Position, Sequence};
use listcast_wire::{Backoff, PeerId, Threshold, ThresholdKind, Time};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// Bounds the time for which a lost multicast or a lost route goes unnoticed.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_ATTACH_COUNT: usize = 128;
/// A fetch asks for this much per delivery that its device's window holds.
const FETCH_BYTES_PER_DELIVERY: u32 = 2048;
const MAX_FETCH_BYTES: u32 = 256 << 10;
/// The size of the messages that wait for devices. Beyond it the oldest are dropped, and fetched again when they are due.
const MAX_CACHED_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 32 << 20, 512);

pub(crate) struct Route {
    pub head: Head,
    /// The hash of its name, by the directory.
    hash: u64,
    /// The table in which the primary has the route, once an attach is answered.
    table_id: Option<RouteTableId>,
    /// The connections that have this name as a group or as their session.
    pub connections: BTreeSet<ConnectionId>,
    /// The connections of the group, under the prefix of each of their filters.
    pub listeners: BTreeSet<(PrefixHash, ConnectionId)>,
    pub cache: MessageCache,
    /// The `after` of each fetch in flight.
    fetched_sequences: BTreeSet<Sequence>,
    fetch_backoff: Backoff,
}

impl Route {
    /// Returns whether a status from `log_index` is current, as far as this edge can know.
    pub fn is_current(&self, log_index: u64) -> bool {
        self.table_id.is_some() && log_index >= self.head.status_floor
    }

    /// Returns the connections with a filter that may match `subject`. One may occur several times.
    pub fn iter_listeners(&self, subject: &str) -> impl Iterator<Item = ConnectionId> {
        let find_listeners = |hash| self.listeners.range((hash, ConnectionId(0))..=(hash, ConnectionId(u64::MAX)));
        iter_prefix_hashes(subject).chain([ROOT_PREFIX]).flat_map(find_listeners).map(|&(_, id)| id)
    }
}

struct PendingAttach {
    connection: ConnectionId,
    request: Attach,
    backoff: Backoff,
}

/// What the last answer of a shard to a poll has said.
#[derive(Default)]
struct PolledShard {
    confirmed: (RouteTableId, u64),
    /// Whether every route to the shard is known to be in the table of `confirmed`, or is being attached again.
    is_verified: bool,
}

#[derive(Default)]
pub(crate) struct Routes {
    routes: FxHashMap<GroupName, Route>,
    /// The keys of `routes` by their hashes.
    names: BTreeSet<(u64, GroupName)>,
    shards: BTreeMap<ShardId, PolledShard>,
    attaches: FxHashMap<u64, PendingAttach>,
    /// The attaches and the detaches that the next flush sends.
    unsent_attaches: Vec<u64>,
    unsent_detaches: BTreeSet<GroupName>,
    /// The connection, the group and the `after` of each fetch in flight.
    fetches: FxHashMap<u64, (ConnectionId, GroupName, Sequence)>,
    /// The batches that a device could not take at once, oldest first: their groups, ranges and sizes.
    cached_batches: VecDeque<(GroupName, (Sequence, Sequence), usize)>,
    cached_bytes: usize,
    /// When the shards were last polled, and when that has last ended a pause of [`EVICTION_DELAY`].
    poll_time: Time,
    pause_end_time: Time,
}

/// Returns the first of `names` that has at least `hash`, and those after it.
fn iter_from(names: &BTreeSet<(u64, GroupName)>, hash: u64) -> impl Iterator<Item = &(u64, GroupName)> {
    names.range((hash, "\0".parse().expect("the name has 1 byte"))..)
}

impl Routes {
    pub fn discard_cached(&mut self, name: &GroupName, through: Sequence) {
        self.routes.get_mut(name).into_iter().for_each(|route| route.cache.remove_ranges(0, through));
    }

    pub fn get_route(&self, name: &GroupName) -> Option<&Route> {
        self.routes.get(name)
    }

    pub fn get_route_mut(&mut self, name: &GroupName) -> Option<&mut Route> {
        self.routes.get_mut(name)
    }

    pub fn iter_routes(&self) -> impl ExactSizeIterator<Item = (&GroupName, &Route)> {
        self.routes.iter()
    }

    /// Asks for the status of `device`, and returns the ID of the request, which is repeated until it is answered.
    pub fn attach(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        (connection, device): (ConnectionId, PeerId),
        name: &GroupName,
        needs_session: bool,
    ) -> u64 {
        if self.routes.is_empty() {
            self.poll_time = context.now;
        }
        let route = self.routes.entry(name.clone()).or_insert_with(|| {
            let hash = context.directory.get_group_hash(name);
            self.names.insert((hash, name.clone()));
            let (head, connections, listeners, cache, fetched_sequences, fetch_backoff) = Default::default();
            Route { head, hash, table_id: None, connections, listeners, cache, fetched_sequences, fetch_backoff }
        });
        route.connections.insert(connection);
        let id = outbox.create_id();
        let request = Attach { id, name: name.clone(), device, needs_session };
        self.attaches.insert(id, PendingAttach { connection, request, backoff: Backoff::default() });
        self.unsent_attaches.push(id);
        outbox.start_timer(Timer::PollShards, context.now + POLL_INTERVAL);
        id
    }

    /// Ends the interest of `connection` in `name`, and its attach with `attach_id`.
    pub fn detach(&mut self, outbox: &mut Outbox, connection: ConnectionId, name: &GroupName, attach_id: Option<u64>) {
        if let Some(id) = attach_id {
            self.attaches.remove(&id);
            outbox.timers.cancel(&Timer::RepeatAttach(id));
        }
        if let Some(route) = self.routes.get_mut(name)
            && route.connections.remove(&connection)
            && route.connections.is_empty()
        {
            self.names.remove(&(route.hash, name.clone()));
            self.routes.remove(name);
            self.unsent_detaches.insert(name.clone());
        }
    }

    pub fn repeat_attach(&mut self, id: u64) {
        self.unsent_attaches.push(id);
    }

    /// Follows the names that have got another home. The next poll of their new shards finds their routes lost.
    pub fn follow_homes(&mut self, context: &Context) {
        for (name, route) in &mut self.routes {
            let hash = context.directory.get_group_hash(name);
            if hash != route.hash {
                self.names.remove(&(route.hash, name.clone()));
                self.names.insert((hash, name.clone()));
                self.shards.remove(&context.directory.find_shard(hash));
                (route.hash, route.head) = (hash, Head::default());
            }
        }
    }

    /// Repeats the attaches and ends the fetches to `shards`, whose primaries have changed.
    pub fn reroute_requests(&mut self, context: &Context, outbox: &mut Outbox, shards: &[ShardId]) {
        let is_moved = |name: &GroupName| shards.contains(&context.directory.find_group_shard(&name));
        let attaches = self.attaches.iter().filter(|(_, attach)| is_moved(&attach.request.name));
        self.unsent_attaches.extend(attaches.map(|(id, _)| id));
        let fetches = self.fetches.iter().filter(|(_, (_, name, _))| is_moved(name));
        fetches.for_each(|(&id, _)| outbox.timers.set(Timer::RepeatFetch(id), context.now));
        if !self.routes.is_empty() {
            outbox.timers.set(Timer::PollShards, context.now);
        }
    }

    /// Sends the attaches and the detaches, in one message per shard and kind.
    pub fn send_requests(&mut self, context: &Context, outbox: &mut Outbox) {
        let find_first_hash = |name: &GroupName| *context.directory.find_group_shard(&name).get_hash_range().start();
        let mut detaches = BTreeMap::<u64, Vec<GroupName>>::new();
        for name in std::mem::take(&mut self.unsent_detaches).into_iter().filter(|name| !self.routes.contains_key(name))
        {
            detaches.entry(find_first_hash(&name)).or_default().push(name);
        }
        for (hash, names) in detaches {
            let id = outbox.create_id();
            names.chunks(MAX_ATTACH_COUNT).for_each(|names| {
                outbox.send_to_shard(context, hash, FromEdge::Detach { id, names: names.to_vec() });
            });
        }
        let mut attaches = BTreeMap::<u64, Vec<Attach>>::new();
        self.unsent_attaches.sort_unstable();
        self.unsent_attaches.dedup();
        for id in std::mem::take(&mut self.unsent_attaches) {
            let Some(PendingAttach { request, backoff, .. }) = self.attaches.get_mut(&id) else { continue };
            let timeout = backoff.next_delay(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
            outbox.timers.set(Timer::RepeatAttach(id), context.now + timeout);
            attaches.entry(find_first_hash(&request.name)).or_default().push(request.clone());
        }
        for (hash, requests) in attaches {
            outbox.statistics.attach_count += requests.len() as u64;
            let chunks = requests.chunks(MAX_ATTACH_COUNT);
            chunks.for_each(|chunk| outbox.send_to_shard(context, hash, FromEdge::Attach(chunk.to_vec())));
        }
    }

    /// Returns the connection that waits for `attachment`, and whether the route has changed for its other connections.
    pub fn handle_attachment(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        attachment: &Attachment,
    ) -> Option<(ConnectionId, bool)> {
        // An answer from another home of the name has the indexes of another log.
        let name = &attachment.status.group;
        self.routes.get(name).filter(|route| route.hash == name.get_hash())?;
        let PendingAttach { connection, request, .. } = self.attaches.remove(&attachment.id)?;
        outbox.timers.cancel(&Timer::RepeatAttach(attachment.id));
        self.routes.get_mut(&request.name)?.table_id = Some(attachment.table_id);
        if let Some(shard) = self.shards.get_mut(&context.directory.find_group_shard(&request.name)) {
            shard.is_verified &= shard.confirmed.0 == attachment.table_id;
        }
        Some((connection, self.raise_head(&request.name, attachment.head)))
    }

    /// Returns whether `head` gives the connections of `name` something to do.
    pub fn raise_head(&mut self, name: &GroupName, head: Head) -> bool {
        let Some(route) = self.routes.get_mut(name) else {
            self.unsent_detaches.insert(name.clone());
            return false;
        };
        let old_head = route.head;
        route.head = old_head.max(head);
        (route.head.status_floor, route.head.last_sequence) != (old_head.status_floor, old_head.last_sequence)
    }

    /// Returns whether this process has been paused since `time` for so long that it may have lost its sessions.
    pub fn has_paused_since(&self, time: Time, now: Time) -> bool {
        time < self.pause_end_time || (!self.routes.is_empty() && now - self.poll_time >= EVICTION_DELAY)
    }

    pub fn poll_shards(&mut self, context: &Context, outbox: &mut Outbox) {
        if context.now - std::mem::replace(&mut self.poll_time, context.now) >= EVICTION_DELAY {
            self.pause_end_time = context.now;
        }
        let (mut old_shards, mut next_hash) = (std::mem::take(&mut self.shards), Some(0));
        while let Some((hash, _)) = next_hash.and_then(|hash| iter_from(&self.names, hash).next()) {
            let shard = context.directory.find_shard(*hash);
            let (polled, hashes) = (old_shards.remove(&shard).unwrap_or_default(), shard.get_hash_range());
            outbox.send_to_shard(context, *hashes.start(), FromEdge::Poll { confirmed: polled.confirmed });
            self.shards.insert(shard, polled);
            next_hash = hashes.end().checked_add(1);
        }
        if !self.routes.is_empty() {
            outbox.timers.set(Timer::PollShards, context.now + POLL_INTERVAL);
        }
    }

    /// Records the answer to a poll of `hash`, and returns the names whose routes are not in its table.
    pub fn verify_routes(&mut self, context: &Context, hash: u64, confirmed: (RouteTableId, u64)) -> Vec<GroupName> {
        let shard = context.directory.find_shard(hash);
        let Some(polled) = self.shards.get_mut(&shard) else { return Vec::new() };
        let was_verified = polled.is_verified && polled.confirmed.0 == confirmed.0;
        *polled = PolledShard { confirmed, is_verified: true };
        let names = iter_from(&self.names, *shard.get_hash_range().start());
        let names = names.take_while(|(hash, _)| !was_verified && shard.contains_hash(*hash)).map(|(_, name)| name);
        let mut take_lost_route =
            |name: &GroupName| self.routes.get_mut(name)?.table_id.take_if(|id| *id != confirmed.0);
        names.filter(|name| take_lost_route(name).is_some()).cloned().collect()
    }

    /// Asks for the messages after `after` and up to `through` for a window of `window`, unless another device has.
    pub fn fetch_messages(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        (connection, device): (ConnectionId, PeerId),
        name: &GroupName,
        (after, through): (Sequence, Sequence),
        window: u32,
    ) {
        let Some(route) = self.routes.get_mut(name).filter(|route| !route.fetched_sequences.contains(&after)) else {
            return;
        };
        route.fetched_sequences.insert(after);
        let report = Report {
            group: name.clone(),
            acknowledged: Position::default(),
            received: None,
            idle_millis: None,
            is_ignored: false,
            wait_millis: None,
            declines_multicasts: false,
            status_index: 0,
            awaited_sequence: 0,
        };
        let fetch = Fetch {
            id: outbox.create_id(),
            report,
            after,
            through: through.min(route.cache.find_next_start(after).unwrap_or(through)),
            max_bytes: MAX_FETCH_BYTES.min(window * FETCH_BYTES_PER_DELIVERY),
            needs_commit: false,
            is_backlog: false,
            missing_ranges: Vec::new(),
        };
        let timeout = route.fetch_backoff.next_delay(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
        outbox.timers.set(Timer::RepeatFetch(fetch.id), context.now + timeout);
        outbox.statistics.fetch_count += 1;
        self.fetches.insert(fetch.id, (connection, name.clone(), after));
        outbox.send_to_shard(context, route.hash, FromEdge::Fetch(device, fetch.into()));
    }

    /// Returns the connection and the `after` of a fetch in flight.
    pub fn find_fetch(&self, id: u64) -> Option<(ConnectionId, Sequence)> {
        self.fetches.get(&id).map(|&(connection, _, after)| (connection, after))
    }

    /// Ends a fetch that has made progress or has timed out, and returns its group.
    pub fn finish_fetch(&mut self, outbox: &mut Outbox, id: u64, has_progress: bool) -> Option<GroupName> {
        let (_, name, after) = self.fetches.remove(&id)?;
        outbox.timers.cancel(&Timer::RepeatFetch(id));
        let route = self.routes.get_mut(&name)?;
        route.fetched_sequences.remove(&after);
        if has_progress {
            route.fetch_backoff.reset();
        }
        Some(name)
    }

    /// Drops the messages up to `delivered`, which all devices of `name` have, and counts the rest of a new batch.
    pub fn trim_cache(
        &mut self,
        name: &GroupName,
        delivered: Sequence,
        range: (Sequence, Sequence),
        byte_count: usize,
    ) {
        let Some(route) = self.routes.get_mut(name) else { return };
        route.cache.remove_ranges(0, delivered);
        if range.1 > delivered && route.cache.has_range_after(range.0) {
            self.cached_batches.push_back((name.clone(), range, byte_count));
            self.cached_bytes += byte_count;
        }
        while let Some((name, (after, through), byte_count)) =
            self.cached_batches.pop_front_if(|_| self.cached_bytes > MAX_CACHED_BYTES.get())
        {
            self.cached_bytes -= byte_count;
            self.routes.get_mut(&name).into_iter().for_each(|route| route.cache.remove_ranges(after, through));
        }
    }
}
