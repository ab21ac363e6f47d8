//! Brings the messages of a name to the edges that have attached to it. An edge drives all repairs by its polls, so this
//! part has no timer.

use super::{FRAME_COST_BYTES, GROUP_COST_BYTES};
use crate::outbox::ShardOutput;
use crate::service::Server;
use crate::state::devices::Session;
use crate::state::entry::{Entry, GroupProgress};
use crate::state::group::get_tick_millis;
use listcast_group::delivery::{Broadcast, MessageBatch};
use listcast_group::edge::{Attach, Attachment, EdgeUpdate, FromEdge, Head, RouteTableId, ToEdge};
use listcast_group::protocol::{Message, ToMember};
use listcast_group::{GroupName, SendRef, Sequence};
use listcast_wire::{DestinationSet, Endpoint, Lane, PeerId, Threshold, ThresholdKind, Time, encode};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Further changed names wait for the next poll.
const MAX_HEAD_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 16_384, 2);
/// An answer to attaches takes no further one beyond this size. That leaves room for the largest session in its frame.
const MAX_ATTACHMENT_BYTES: usize = 256 << 10;
/// Further requests that would wait for the disk are dropped, and their edges repeat them.
const MAX_WAITING_REQUEST_COUNT: usize = 4096;
/// The time in which the edges of a previous primary have polled this one, and have attached again.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(2);

/// What the edges of a group have said about its devices.
#[derive(Default)]
struct ActivityReports {
    request_time: Option<Time>,
    /// The last answer of each edge, and when it has arrived.
    answers: BTreeMap<Endpoint, (Time, BTreeSet<PeerId>)>,
}

/// The routes of one name.
struct NameRoutes {
    status_floor: u64,
    /// Each edge, with the ID of its last attach.
    edges: BTreeMap<Endpoint, u64>,
    /// Present once the messages of a device were due to expire.
    activity: Option<Box<ActivityReports>>,
}

/// The routes of one edge.
struct RouteTable {
    id: RouteTableId,
    /// The names that have changed since `batch` was taken.
    changed_names: BTreeSet<GroupName>,
    /// The names whose heads are repeated until the edge confirms `batch_number`.
    batch: Vec<GroupName>,
    batch_number: u64,
}

#[derive(Default)]
pub(super) struct Routes {
    names: FxHashMap<GroupName, NameRoutes>,
    tables: BTreeMap<Endpoint, RouteTable>,
    created_table_count: u64,
    /// The attaches and fetches whose recipients are being restored, and the size of the archive when they were last tried.
    waiting_requests: BTreeMap<(Endpoint, u64), FromEdge>,
    archive_length: usize,
    /// When the messages of a device were first due to expire at this primary.
    first_stall_time: Option<Time>,
}

impl Server<'_> {
    pub(in crate::service) fn handle_edge_message(&mut self, edge: Endpoint, hash: u64, message: FromEdge) {
        match message {
            FromEdge::Detach { id, names } => names.iter().for_each(|name| self.remove_route(edge, id, name)),
            FromEdge::Fetch(device, fetch) => {
                let create_message = || FromEdge::Fetch(device, fetch.clone());
                if self.require_device((edge, fetch.id), &fetch.report.group, device, create_message) {
                    self.queue_fetches((edge, device), vec![*fetch]);
                }
            }
            FromEdge::ActiveDevices(name, devices) => {
                let routes = self.service.reconciler.routes.names.get_mut(&name);
                if let Some(activity) = routes.and_then(|routes| routes.activity.as_mut()) {
                    activity.answers.insert(edge, (self.context.now, devices.into_iter().collect()));
                }
            }
            _ if self.is_backlogged() => {}
            FromEdge::VerifyMembership(membership) => self.verify_membership(edge, membership),
            FromEdge::ReportProgress(name, device) => self.record_device_progress(name, device),
            FromEdge::Attach(requests) => self.answer_attaches(edge, requests),
            FromEdge::Poll { confirmed } => self.answer_poll(edge, hash, confirmed),
        }
    }

    pub(in crate::service) fn iter_routed_names(&self) -> impl Iterator<Item = &GroupName> {
        self.service.reconciler.routes.names.keys()
    }

    fn answer_attaches(&mut self, edge: Endpoint, requests: Vec<Attach>) {
        let attachments = Vec::from_iter(requests.into_iter().filter_map(|request| self.add_route(edge, request)));
        if !attachments.is_empty() {
            // An edge takes a device's cursor from its status, so a deposed primary must not send one.
            self.append_barrier();
        }
        let mut attachments = attachments.into_iter().peekable();
        while attachments.peek().is_some() {
            let (mut part, mut byte_count) = (Vec::new(), 0);
            while let Some(attachment) = attachments.next_if(|_| byte_count < MAX_ATTACHMENT_BYTES) {
                byte_count += encode(&attachment).len();
                part.push(attachment);
            }
            self.charge_budget(FRAME_COST_BYTES + byte_count.max(part.len() * GROUP_COST_BYTES));
            self.send_to_edge(edge, ToEdge::Attachments(part));
        }
    }

    /// Returns whether the request `key` is of this shard, and memory has the truth about `device`. If its recipient is
    /// being restored, the request waits. A repetition could come after it is archived again, as a device is never live.
    fn require_device(
        &mut self,
        key: (Endpoint, u64),
        name: &GroupName,
        device: PeerId,
        create_message: impl FnOnce() -> FromEdge,
    ) -> bool {
        let is_valid = self.state.shard.contains_hash(name.get_hash()) && device.is_device();
        self.service.restores.forget_absent_clock(name, device);
        let is_waiting = is_valid && !self.require_record(name, device);
        let routes = &mut self.service.reconciler.routes;
        if is_waiting && routes.waiting_requests.len() < MAX_WAITING_REQUEST_COUNT {
            routes.waiting_requests.insert(key, create_message());
            routes.archive_length = self.state.archive.len();
        }
        is_valid && !is_waiting
    }

    /// Must follow each restore.
    pub(super) fn resume_edge_requests(&mut self) {
        let routes = &mut self.service.reconciler.routes;
        if !routes.waiting_requests.is_empty() && routes.archive_length != self.state.archive.len() {
            for ((edge, _), message) in std::mem::take(&mut routes.waiting_requests) {
                self.handle_edge_message(edge, 0, message);
            }
        }
    }

    /// Restarts the retention period of the messages that `device` is owed in `name`, at most once per step of the clock.
    fn record_device_progress(&mut self, name: GroupName, device: PeerId) {
        let Some(group) = self.state.groups.get(&name).filter(|_| device.is_device()) else { return };
        let Some(recipient) = group.find_recipient(device) else { return };
        let tick_millis = get_tick_millis(group.get_retention_millis(&self.state.header));
        if group.find_idle_start_clock(recipient).is_some_and(|clock| self.get_age_millis(clock) >= tick_millis) {
            let recipients = vec![(device, recipient.acknowledged)];
            self.append_lazy_entry(Entry::Progress(vec![GroupProgress { group: name, recipients }]));
        }
    }

    /// Returns whether the old messages of `device` in the group `name` may expire. Every edge of the group must have said
    /// within `max_age` that the device is not active there. They are asked now.
    pub(super) fn confirm_device_stall(&mut self, name: &GroupName, device: PeerId, max_age: Duration) -> bool {
        let (now, routes) = (self.context.now, &mut self.service.reconciler.routes);
        if !self.context.directory.is_version_6_active() {
            return true;
        }
        let are_routes_complete = now - *routes.first_stall_time.get_or_insert(now) >= ATTACH_TIMEOUT;
        let Some(NameRoutes { edges, activity, .. }) = routes.names.get_mut(name) else { return are_routes_complete };
        let ActivityReports { request_time, answers } = &mut **activity.get_or_insert_default();
        let is_confirmed = edges.keys().all(|edge| {
            answers.get(edge).is_some_and(|(time, devices)| now - *time <= max_age && !devices.contains(&device))
        });
        if request_time.replace(now) != Some(now) {
            answers.retain(|edge, _| edges.contains_key(edge));
            let period_millis = self.state.groups[name].get_retention_millis(&self.state.header);
            for edge in Vec::from_iter(edges.keys().copied()) {
                self.send_to_edge(edge, ToEdge::ListActiveDevices { name: name.clone(), period_millis });
            }
        }
        are_routes_complete && is_confirmed
    }

    pub(in crate::service) fn send_to_edge(&mut self, to: Endpoint, message: ToEdge) {
        self.hold_output(ShardOutput::ToMember { to, lane: Lane::Data, message: ToMember::Edge(message) }, None);
    }

    fn open_route_table(&mut self, edge: Endpoint) -> &mut RouteTable {
        let Routes { tables, created_table_count, .. } = &mut self.service.reconciler.routes;
        tables.entry(edge).or_insert_with(|| {
            *created_table_count += 1;
            let origin = (self.context.local, self.context.now.0, self.state.shard, *created_table_count);
            let id = xxhash_rust::xxh3::xxh3_64(&encode(&origin));
            RouteTable { id, changed_names: BTreeSet::new(), batch: Vec::new(), batch_number: 0 }
        })
    }

    fn find_head(&self, name: &GroupName) -> Option<Head> {
        let status_floor = self.service.reconciler.routes.names.get(name)?.status_floor;
        let last_sequence = self.state.groups.get(name).map_or(0, |group| group.last_sequence);
        Some(Head { log_index: self.log.get_last_index(), status_floor, last_sequence })
    }

    /// Returns `None` if the name is of another shard, or the device's recipient is being restored.
    fn add_route(&mut self, edge: Endpoint, request: Attach) -> Option<Attachment> {
        let create_message = || FromEdge::Attach(vec![request.clone()]);
        self.require_device((edge, request.id), &request.name, request.device, create_message).then_some(())?;
        let Attach { id, name, device, needs_session } = request;
        let (key, status) = ((name.get_hash(), device), self.find_status(&name, device)?);
        let table_id = self.open_route_table(edge).id;
        // Nobody has recorded the removals from before the first route.
        let empty = NameRoutes { status_floor: status.log_index, edges: BTreeMap::new(), activity: None };
        let last_id =
            self.service.reconciler.routes.names.entry(name.clone()).or_insert(empty).edges.entry(edge).or_default();
        *last_id = id.max(*last_id);
        let session = self.state.devices.find_session(key).filter(|_| needs_session).map(Session::create_owner_state);
        let group = self.state.groups.get(&name).filter(|_| self.context.directory.is_version_6_active());
        Some(Attachment {
            retention_millis: group.map_or(0, |group| group.get_retention_millis(&self.state.header)),
            id,
            table_id,
            head: self.find_head(&name)?,
            epoch: self.state.devices.get_epoch(key),
            status,
            session,
            is_epoch_recent: self.context.directory.is_version_6_active() && self.is_epoch_recent(key),
        })
    }

    fn remove_route(&mut self, edge: Endpoint, id: u64, name: &GroupName) {
        let names = &mut self.service.reconciler.routes.names;
        if let Some(routes) =
            names.get_mut(name).filter(|routes| routes.edges.get(&edge).is_some_and(|&last| last < id))
        {
            routes.edges.remove(&edge);
            if routes.edges.is_empty() {
                names.remove(name);
            }
        }
    }

    /// Must follow each change of the directory. An edge that comes back finds a new table.
    pub(in crate::service) fn drop_departed_edges(&mut self) {
        let Routes { names, tables, .. } = &mut self.service.reconciler.routes;
        if tables.extract_if(.., |&edge, _| !self.context.directory.is_live(edge)).count() > 0 {
            names.retain(|_, routes| {
                routes.edges.retain(|edge, _| tables.contains_key(edge));
                !routes.edges.is_empty()
            });
        }
    }

    fn answer_poll(&mut self, edge: Endpoint, hash: u64, confirmed: (RouteTableId, u64)) {
        let table = self.open_route_table(edge);
        if table.batch.is_empty() || confirmed == (table.id, table.batch_number) {
            table.batch = std::iter::from_fn(|| table.changed_names.pop_first()).take(MAX_HEAD_COUNT.get()).collect();
            table.batch_number += 1;
        }
        let (table_id, batch_number, names) = (table.id, table.batch_number, table.batch.clone());
        let heads = names.into_iter().filter_map(|name| self.find_head(&name).map(|head| (name, head))).collect();
        self.send_to_edge(edge, ToEdge::Heads { hash, table_id, batch_number, heads });
    }

    /// Makes the edges of `name` attach again. Must follow each entry that takes a membership or a session from a device.
    pub(in crate::service) fn raise_status_floor(&mut self, name: &GroupName) {
        if let Some(routes) = self.service.reconciler.routes.names.get_mut(name) {
            routes.status_floor = self.log.get_last_index();
            self.update_edges(name, MessageBatch::default());
        }
    }

    /// Must follow the entry of the message `sequence`.
    #[inline]
    pub(in crate::service) fn send_to_edges(
        &mut self,
        name: &GroupName,
        (sequence, saved_at_ms): (Sequence, Option<u64>),
        sender: PeerId,
        send: SendRef,
    ) {
        let names = &self.service.reconciler.routes.names;
        if !names.is_empty() && names.contains_key(name) {
            let skip = self.state.groups.get(name).and_then(|group| group.find_skipped_range(sequence - 1));
            let (key, payload) = (send.key.map(String::from), send.payload.clone());
            let message = Message { sequence, sender, key, payload, saved_at_ms, is_deleted: false };
            let after = skip.map_or(sequence, |(first, _)| first) - 1;
            self.update_edges(name, MessageBatch { after, through: sequence, messages: vec![message] });
        }
    }

    fn update_edges(&mut self, name: &GroupName, batch: MessageBatch) {
        let Some(head) = self.find_head(name) else { return };
        let Routes { names, tables, .. } = &mut self.service.reconciler.routes;
        let edges = names[name].edges.keys().copied();
        for edge in edges.clone() {
            let changed_names = &mut tables.get_mut(&edge).expect("an edge with a route has a table").changed_names;
            if !changed_names.contains(name) {
                changed_names.insert(name.clone());
            }
        }
        let destinations: DestinationSet = edges.filter(|&edge| self.context.directory.is_live(edge)).collect();
        let body = encode(&Broadcast::ForEdges(EdgeUpdate { name: name.clone(), head, batch }.into()));
        if !destinations.indexes().is_empty() {
            self.hold_output(ShardOutput::Multicast { destinations, lane: Lane::Data, body }, None);
        }
    }
}
