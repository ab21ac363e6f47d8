//! The edge's inputs and outputs.

use crate::cache::Content;
use crate::connection::{Connection, Identity, get_millis};
use crate::outbox::{Caller, EdgeOutput, Outbox, Timer};
use crate::routes::Routes;
use crate::stream::ACK_DELAY;
use crate::window::Window;
use crate::{ConnectOptions, ConnectionId, DeviceCommand, DeviceEvent, DeviceMessage, MAX_WINDOW, Will, get_device_id};
use documented::DocumentedFields;
use listcast_directory::{Context, DirectoryUpdate};
use listcast_group::delivery::{FetchAnswer, MessageBatch};
use listcast_group::device::{DeviceAck, DeviceAction, DeviceCall, Epoch, MAX_ACK_COUNT, SessionTerms, StoredWill};
use listcast_group::edge::{EdgeUpdate, FromEdge, Membership, ToEdge};
use listcast_group::protocol::Message;
use listcast_group::{ErrorCode, GroupName, Operation, OperationError, Response, Sequence};
use listcast_wire::{PeerId, Threshold, ThresholdKind, Time};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Further connections are refused as `overloaded`. Those that are closing count too.
const MAX_CONNECTION_COUNT: usize = 1 << 20;
/// Further offers of sessions are ignored, and their primaries repeat them. An adoption takes about 5 KiB.
const MAX_ADOPTION_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 8192, 8);
/// What a cached batch takes besides its messages.
const BATCH_BYTES: usize = 128;

/// Counters since the edge started, and its current sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, DocumentedFields)]
pub struct EdgeStatistics {
    /// Connections of devices started.
    pub connect_count: u64,
    /// Connections that a later owner of their session has ended.
    pub takeover_count: u64,
    /// Sessions adopted for a will or an expiry.
    pub adoption_count: u64,
    /// Publications and wills saved.
    pub publication_count: u64,
    /// Messages delivered to devices.
    pub delivery_count: u64,
    /// Gap notices delivered to devices.
    pub gap_count: u64,
    /// Attaches sent.
    pub attach_count: u64,
    /// Fetches sent for devices.
    pub fetch_count: u64,
    /// Connections and adoptions now, closing ones included.
    pub connections: u64,
    /// Groups and sessions that the edge is attached to now.
    pub routes: u64,
}

/// What all connections use.
#[derive(Default)]
pub(crate) struct Shared {
    pub outbox: Outbox,
    pub routes: Routes,
    /// The streams whose cursors have risen since the last calls with acks.
    pub unsaved_streams: BTreeSet<(GroupName, ConnectionId)>,
}

/// The edge role of one incarnation. Call [`Edge::flush`] after each batch of inputs and at [`Edge::poll_timeout`]; then
/// drain [`Edge::poll_output`] and [`Edge::poll_event`].
#[derive(Default)]
pub struct Edge {
    connections: FxHashMap<ConnectionId, Box<Connection>>,
    shared: Shared,
    /// The device and the offered epoch of each adoption.
    adoptions: BTreeSet<(PeerId, Epoch)>,
    /// The groups with streams whose cursors have yet to pass messages that they do not match.
    lagging_routes: BTreeSet<GroupName>,
    last_connection_number: u64,
    /// Why the edge takes no connection, once its peer stops.
    stop_error: Option<OperationError>,
}

fn refuse(code: ErrorCode, message: impl Into<String>) -> Result<(), OperationError> {
    Err(OperationError::refused(code, message))
}

impl Edge {
    fn check_readiness(&self, context: &Context) -> Result<(), OperationError> {
        if let Some(error) = &self.stop_error {
            Err(error.clone())
        } else if !context.directory.is_version_5_active() {
            refuse(ErrorCode::Unavailable, "devices need protocol version 5; run `listcast cluster upgrade --activate`")
        } else if context.network.is_isolated {
            refuse(ErrorCode::Unavailable, "this peer is cut off: no primary or controller with a quorum answers it")
        } else {
            Ok(())
        }
    }

    fn create_connection_id(&mut self) -> Result<ConnectionId, OperationError> {
        if self.connections.len() >= MAX_CONNECTION_COUNT {
            refuse(ErrorCode::Overloaded, format!("this edge has {MAX_CONNECTION_COUNT} connections"))?;
        }
        self.last_connection_number += 1;
        Ok(ConnectionId(self.last_connection_number))
    }

    /// Starts a connection, which takes commands at once.
    pub fn connect(&mut self, context: &Context, options: ConnectOptions) -> Result<ConnectionId, OperationError> {
        let ConnectOptions {
            session,
            account,
            is_clean,
            expiry,
            will,
            window,
            is_paused,
            takeover_timeout,
            is_yielding,
            age,
            needs_claim_confirmation,
        } = options;
        self.check_readiness(context)?;
        if !(1..=MAX_WINDOW).contains(&window) {
            refuse(ErrorCode::InvalidRequest, format!("the window must be 1 to {MAX_WINDOW}, got {window}"))?;
        }
        let account = account.filter(|_| context.directory.is_version_6_active());
        let scope = account.map(|account| Box::new(account.into_scope(&session)));
        let device = scope.as_ref().map_or_else(|| get_device_id(&session), |scope| scope.get_default_device());
        let (identity, settings) = (Identity { device, session, epoch: 0 }, context.directory.settings());
        let encode_will = |Will { publication, delay, token }| {
            let (group, send) = publication.encode(&identity.session, true)?;
            identity.check_group(&group).and(send.check_limits(settings.max_payload_bytes))?;
            Ok(StoredWill {
                group,
                send,
                delay_millis: get_millis(delay),
                token: token.filter(|_| !delay.is_zero()).map(Box::new),
            })
        };
        let expiry_millis = get_millis(expiry.unwrap_or(settings.retention));
        let terms = SessionTerms { is_clean, expiry_millis, will: will.map(encode_will).transpose()? };
        let id = self.create_connection_id()?;
        let mut connection = Connection::new(id, identity, Window::new(window, is_paused, context.now));
        connection.start_claim(
            context,
            &mut self.shared,
            (terms, scope),
            (takeover_timeout, needs_claim_confirmation),
            (is_yielding, age),
        );
        self.connections.insert(id, connection.into());
        self.shared.outbox.statistics.connect_count += 1;
        Ok(id)
    }

    /// Changes the connection `id` if it exists, lets it take its next steps, and drops it once it is finished.
    fn update_connection(
        &mut self,
        context: &Context,
        id: ConnectionId,
        change: impl FnOnce(&mut Connection, &mut Shared),
    ) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        change(connection, &mut self.shared);
        connection.advance(context, &mut self.shared);
        if connection.is_finished() {
            connection.dismiss_device(&mut self.shared, Ok(()));
            if let Some(epoch) = connection.adopted_epoch {
                self.adoptions.remove(&(connection.identity.device, epoch));
            }
            self.connections.remove(&id);
        }
    }

    /// Handles a command of the device of `id`. That of a closed connection is ignored.
    pub fn handle_command(&mut self, context: &Context, id: ConnectionId, command: DeviceCommand) {
        self.update_connection(context, id, |connection, shared| connection.handle_command(context, shared, command));
    }

    /// Closes every connection with an error, and refuses new ones with it. Only the first call has an effect.
    pub fn stop(&mut self, context: &Context, create_error: impl FnOnce() -> OperationError) {
        if self.stop_error.is_none() {
            let error = self.stop_error.insert(create_error()).clone();
            self.close_connections(context, &error);
        }
    }

    fn close_connections(&mut self, context: &Context, error: &OperationError) {
        let open = self.connections.iter().filter(|(_, connection)| connection.is_open());
        for id in BTreeSet::from_iter(open.map(|(&id, _)| id)) {
            self.update_connection(context, id, |connection, shared| connection.fail(context, shared, error.clone()));
        }
    }

    /// Handles the result of an [`EdgeOutput::Call`].
    pub fn handle_completion(&mut self, context: &Context, token: u64, result: Result<Response, OperationError>) {
        let (id, caller) = match self.shared.outbox.finish_call(context.now, token, &result) {
            None | Some(Caller::Primary) => return,
            Some(caller @ (Caller::Connection(id) | Caller::Stream(id, _) | Caller::Publication(id, _))) => {
                (id, caller)
            }
            Some(Caller::Acks(group, cursors)) => {
                for (id, sequence) in cursors {
                    let stream = self.connections.get_mut(&id).and_then(|connection| connection.find_stream(&group));
                    stream.into_iter().for_each(|stream| stream.mark_saved(sequence));
                }
                return;
            }
        };
        self.update_connection(context, id, |connection, shared| {
            connection.handle_result((context, shared), caller, result);
        });
    }

    /// Lets the streams of `ids` in `name` take their next steps. Returns the last sequence that none of them needs.
    fn advance_streams(&mut self, context: &Context, name: &GroupName, ids: Vec<ConnectionId>) -> Sequence {
        let mut delivered = Sequence::MAX;
        for id in ids {
            self.update_connection(context, id, |connection, shared| {
                connection.advance_stream(context, shared, name);
                delivered = connection.find_stream(name).map_or(delivered, |next| next.get_delivered().min(delivered));
            });
        }
        delivered
    }

    /// The same, for every connection of `name`.
    fn advance_route(&mut self, context: &Context, name: &GroupName) -> Sequence {
        let ids = self.shared.routes.get_route(name).map(|route| Vec::from_iter(route.connections.iter().copied()));
        self.advance_streams(context, name, ids.unwrap_or_default())
    }

    /// Offers `batch`, and the lost messages up to `lost_through` after it, to the devices of `name`. If `is_appended`,
    /// nothing else has changed, so the devices that it cannot match pass it only before the next acks.
    fn fan_out_batch(
        &mut self,
        context: &Context,
        name: &GroupName,
        (batch, lost_through): (MessageBatch, Sequence),
        is_appended: bool,
    ) {
        let Some(route) = self.shared.routes.get_route_mut(name) else { return };
        let MessageBatch { after, through, messages } = batch;
        let byte_count = BATCH_BYTES + messages.iter().map(Message::get_size).sum::<usize>();
        let messages = Vec::from_iter(messages.into_iter().map(|message| Arc::new(DeviceMessage::from(message))));
        let mut ids: Vec<_> = match is_appended {
            true => messages.iter().flat_map(|message| route.iter_listeners(&message.headers.subject)).collect(),
            false => route.connections.iter().copied().collect(),
        };
        ids.sort_unstable();
        ids.dedup();
        route.cache.insert_batch(after, through, messages);
        route.cache.insert_range(through, lost_through, Content::Lost);
        let is_lagging = ids.len() < route.connections.len();
        let mut delivered = self.advance_streams(context, name, ids);
        if is_lagging {
            delivered = 0;
            self.lagging_routes.insert(name.clone());
            self.shared.outbox.start_timer(Timer::SaveAcks, context.now + ACK_DELAY);
        }
        self.shared.routes.trim_cache(name, delivered, (after, through.max(lost_through)), byte_count);
    }

    fn advance_lagging_routes(&mut self, context: &Context) {
        for name in std::mem::take(&mut self.lagging_routes) {
            let delivered = self.advance_route(context, &name);
            self.shared.routes.discard_cached(&name, delivered);
        }
    }

    /// Handles a multicast to the edges of a name.
    pub fn handle_update(&mut self, context: &Context, EdgeUpdate { name, head, batch }: EdgeUpdate) {
        let is_appended = self.shared.routes.get_route(&name).is_some_and(|route| {
            (route.head.status_floor, route.head.last_sequence) == (head.status_floor, batch.after)
                && head.last_sequence == batch.through
        });
        self.shared.routes.raise_head(&name, head);
        self.fan_out_batch(context, &name, (batch, 0), is_appended);
    }

    /// Handles the answer to one of this edge's fetches.
    pub fn handle_answer(&mut self, context: &Context, FetchAnswer { id, status, batch, lost_range, .. }: FetchAnswer) {
        let Some((connection, after)) = self.shared.routes.find_fetch(id) else { return };
        let (name, lost_through) = (status.group.clone(), lost_range.map_or(0, |(_, last)| last));
        let is_owed = status.acknowledged.sequence.max(status.expired_through) <= after
            && status.intervals.first().is_some_and(|interval| after < interval.get_last_sequence());
        // An answer that has neither a message nor a reason for that is repeated only after the timeout.
        if !is_owed || batch.through.max(lost_through) > after {
            self.shared.routes.finish_fetch(&mut self.shared.outbox, id, true);
        }
        let stream = self.connections.get_mut(&connection).and_then(|connection| connection.find_stream(&name));
        stream.into_iter().for_each(|stream| stream.handle_fetched_status(status.clone()));
        self.fan_out_batch(context, &name, (batch, lost_through), false);
    }

    /// Handles any other message from a primary.
    pub fn handle_shard_message(&mut self, context: &Context, message: ToEdge) {
        let mut changed_names = BTreeSet::new();
        match message {
            ToEdge::Attachments(attachments) => {
                for attachment in attachments {
                    let Shared { routes, outbox, .. } = &mut self.shared;
                    let Some((id, is_changed)) = routes.handle_attachment((context, outbox), &attachment) else {
                        continue;
                    };
                    changed_names.extend(is_changed.then(|| attachment.status.group.clone()));
                    self.update_connection(context, id, |next, shared| {
                        next.handle_attachment(context, shared, attachment)
                    });
                }
            }
            ToEdge::Heads { hash, table_id, batch_number, heads } => {
                let routes = &mut self.shared.routes;
                changed_names.extend(routes.verify_routes(context, hash, (table_id, batch_number)));
                changed_names
                    .extend(heads.into_iter().filter(|(name, head)| routes.raise_head(name, *head)).map(|next| next.0));
            }
            ToEdge::Adopt { name, device, epoch } => {
                if self.adoptions.len() < MAX_ADOPTION_COUNT.get()
                    && let Ok(id) = self.check_readiness(context).and_then(|()| self.create_connection_id())
                    && self.adoptions.insert((device, epoch))
                {
                    let identity = Identity { session: name, device, epoch };
                    let mut adoption = Connection::new(id, identity, Window::new(0, false, context.now));
                    adoption.start_adoption(context, &mut self.shared);
                    self.connections.insert(id, adoption.into());
                    self.shared.outbox.statistics.adoption_count += 1;
                }
            }
            ToEdge::VerifyMembership(membership) => {
                self.shared.outbox.send_to_shard(
                    context,
                    membership.session_hash,
                    FromEdge::VerifyMembership(membership),
                );
            }
            ToEdge::DropMembership(Membership { group, device, epoch, .. }) => {
                let operation = Operation::Device(DeviceCall { device, epoch, action: DeviceAction::Leave }.into());
                self.shared.outbox.start_call(Caller::Primary, &group, operation, false);
            }
            ToEdge::RequestRelease { connection } => {
                let connection = self.connections.get(&ConnectionId(connection));
                connection.into_iter().for_each(|connection| connection.request_release(&mut self.shared));
            }
            ToEdge::ListActiveDevices { name, period_millis } => {
                let ids = self.shared.routes.get_route(&name).into_iter().flat_map(|route| &route.connections);
                let connections = ids.filter_map(|id| self.connections.get(id));
                let active =
                    connections.filter(|next| next.is_active(context.now, Duration::from_millis(period_millis)));
                let (hash, devices) =
                    (context.directory.get_group_hash(&name), active.map(|next| next.identity.device));
                self.shared.outbox.send_to_shard(context, hash, FromEdge::ActiveDevices(name, devices.collect()));
            }
        }
        changed_names.iter().for_each(|name| _ = self.advance_route(context, name));
    }

    /// Follows the shards whose primaries have changed.
    pub fn handle_directory_update(&mut self, context: &Context, update: &DirectoryUpdate) {
        if update.may_change_homes || update.is_reset {
            self.shared.routes.follow_homes(context);
        }
        if !update.shards.is_empty() {
            self.shared.routes.reroute_requests(context, &mut self.shared.outbox, &update.shards);
        }
    }

    fn save_acks(&mut self) {
        let streams = Vec::from_iter(std::mem::take(&mut self.shared.unsaved_streams));
        for streams in streams.chunk_by(|first, second| first.0 == second.0).flat_map(|next| next.chunks(MAX_ACK_COUNT))
        {
            let cursors = streams.iter().filter_map(|(group, id)| {
                let connection = self.connections.get_mut(id)?;
                let sequence = connection.find_stream(group)?.find_unsaved_cursor()?;
                let Identity { device, epoch, .. } = connection.identity;
                Some(((*id, sequence), DeviceAck { device, epoch, sequence }))
            });
            let ((cursors, acks), group): ((Vec<_>, Vec<_>), _) = (cursors.unzip(), &streams[0].0);
            if !acks.is_empty() {
                self.shared.outbox.start_call(
                    Caller::Acks(group.clone(), cursors),
                    group,
                    Operation::DeviceAcks(acks),
                    true,
                );
            }
        }
    }

    /// Runs the due timers, and sends what the inputs since the last flush have asked for.
    pub fn flush(&mut self, context: &Context) {
        while let Some(timer) = self.shared.outbox.timers.pop_due(context.now) {
            let Shared { routes, outbox, .. } = &mut self.shared;
            match timer {
                Timer::PollShards => {
                    routes.poll_shards(context, outbox);
                    // The devices of a peer that is cut off do better at another edge.
                    self.check_readiness(context).unwrap_or_else(|error| self.close_connections(context, &error));
                }
                Timer::SaveAcks => {
                    self.advance_lagging_routes(context);
                    self.save_acks();
                }
                Timer::RepeatCall(token) => outbox.repeat_call(token),
                Timer::RepeatClaim(id) => {
                    self.update_connection(context, id, |connection, shared| connection.request_epoch(context, shared));
                }
                Timer::RepeatAttach(id) => routes.repeat_attach(id),
                Timer::RepeatFetch(id) => {
                    _ = routes.finish_fetch(outbox, id, false).map(|name| self.advance_route(context, &name))
                }
            }
        }
        self.shared.routes.send_requests(context, &mut self.shared.outbox);
    }

    /// Returns the next call or message.
    pub fn poll_output(&mut self) -> Option<EdgeOutput> {
        self.shared.outbox.outputs.pop_front()
    }

    /// Returns the next event for a device.
    pub fn poll_event(&mut self) -> Option<(ConnectionId, DeviceEvent)> {
        self.shared.outbox.events.pop_front()
    }

    /// Returns when [`Edge::flush`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.shared.outbox.timers.get_earliest()
    }

    /// Returns whether a call has yet to end.
    pub fn has_pending_calls(&self) -> bool {
        self.shared.outbox.has_calls()
    }

    /// Returns the counters.
    pub fn statistics(&self) -> EdgeStatistics {
        let (connections, routes) = (self.connections.len() as u64, self.shared.routes.iter_routes().len() as u64);
        EdgeStatistics { connections, routes, ..self.shared.outbox.statistics }
    }

    /// Panics if the connections and the routes are inconsistent. It holds after each flush.
    pub fn check_invariants(&self) {
        let adoptions = self.connections.values().filter(|connection| connection.adopted_epoch.is_some());
        assert_eq!(adoptions.count(), self.adoptions.len(), "the number of adoptions");
        self.connections.values().for_each(|connection| connection.check_invariants(&self.shared));
        for (name, route) in self.shared.routes.iter_routes() {
            let is_used =
                !route.connections.is_empty() && route.connections.iter().all(|id| self.connections.contains_key(id));
            assert!(route.listeners.iter().all(|(_, id)| route.connections.contains(id)), "the listeners of {name:?}");
            assert!(is_used, "the route of {name:?} has the connections {:?}", route.connections);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::{ClusterSettings, Directory, NetworkConditions};
    use listcast_wire::{Endpoint, PeerIndex};

    #[test]
    fn offers_start_one_adoption_per_session_up_to_the_limit() {
        let (directory, mut edge) = (Directory::new([0; 16], ClusterSettings::default()), Edge::default());
        let (local, network) = (Endpoint { index: PeerIndex(0), incarnation: 1 }, &NetworkConditions::UNMEASURED);
        let context = Context { now: Time(0), directory: &directory, local, local_id: PeerId::default(), network };
        let counts = [100, 100, 100_000].map(|session_count| {
            for name in (0..session_count).map(|index| format!("session-{index}").parse().unwrap()) {
                edge.handle_shard_message(&context, ToEdge::Adopt { device: get_device_id(&name), name, epoch: 1 });
            }
            edge.statistics().connections
        });
        assert_eq!(counts, [100, 100, MAX_ADOPTION_COUNT.value as u64]);
    }
}
