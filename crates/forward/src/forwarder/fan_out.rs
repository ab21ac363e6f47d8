//! The choice of next hops and the emission of frames.

use super::Forwarder;
use crate::ForwardOutput;
use crate::frame::{Header, Route, encode_data};
use crate::split::split_destinations;
use bytes::Bytes;
use listcast_directory::{Context, HostId, Location, PeerState, SiteId};
use listcast_wire::{DestinationSet, Endpoint, Lane, RelaySeed, Threshold, ThresholdKind};
use std::cell::OnceCell;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// From this size on, the acknowledgments of a multicast to all peers cost more than its rare repairs.
const MIN_UNACKNOWLEDGED_PEER_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Cluster, 1024, 5);

/// A shorter list of a small group is left to the transport's timeouts, so that the common send pays for no other.
const MIN_WATCHED_LENGTH: usize = 16;

/// Why a peer is avoided as a relay, from the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum HopPenalty {
    None,
    SlowHost,
    NewArrival,
    /// Draining, or suspected.
    Failing,
}

/// What all branches of one frame have in common.
pub(super) struct Payload<'a> {
    pub(super) header: Header,
    pub(super) body: &'a [u8],
    /// Whether the frames count against the retry budget.
    is_retry: bool,
    /// All single-destination branches share one buffer.
    direct_frame: OnceCell<Bytes>,
}

impl<'a> Payload<'a> {
    pub(super) fn new(header: Header, body: &'a [u8]) -> Self {
        Self { header, body, is_retry: false, direct_frame: OnceCell::new() }
    }

    pub(super) fn new_retry(header: Header, body: &'a [u8]) -> Self {
        Self { is_retry: true, ..Self::new(header, body) }
    }
}

impl Forwarder {
    pub(super) fn fan_out_list(&mut self, context: &Context, payload: &Payload, destinations: &DestinationSet) {
        let mut locations = Vec::with_capacity(destinations.indexes().len());
        locations.extend(resolve_destinations(context, destinations));
        let local_count = usize::from(destinations.indexes().binary_search(&context.local.index).is_ok());
        let skipped_count = destinations.indexes().len() - local_count - locations.len();
        self.statistics.skipped_destination_count += skipped_count as u64;
        if payload.header.is_cluster_wide {
            return self.fan_out_cluster_wide(context, payload, locations.iter().copied());
        }
        let fan_out_limit = match destinations.relay_seed() {
            Some(_) => self.options.get_fan_out_limit(payload.body.len()),
            None => self.options.get_list_fan_out_limit(payload.body.len(), locations.len()),
        };
        split_destinations(get_local_placement(context), &mut locations, fan_out_limit, |branch| {
            self.send_list_branch(context, payload, branch, destinations.relay_seed());
        });
    }

    pub(super) fn send_list_branch(
        &mut self,
        context: &Context,
        payload: &Payload,
        branch: &[Location],
        relay_seed: Option<RelaySeed>,
    ) {
        if let [destination] = branch {
            self.send_branch(context, payload, destination.endpoint, &Route::Direct);
        } else if let Some(next_hop) = self.choose_next_hop(context, branch, relay_seed) {
            let destinations: DestinationSet = branch.iter().map(|location| location.endpoint).collect();
            let route = Route::List(destinations.with_relay_seed(relay_seed));
            let frame = self.send_branch(context, payload, next_hop.endpoint, &route);
            if (relay_seed.is_some() || branch.len() >= MIN_WATCHED_LENGTH)
                && matches!(payload.header.lane, Lane::Control | Lane::Data)
            {
                let is_remote = next_hop.site != get_local_placement(context).0;
                let round_trip = context.network.get_round_trip(next_hop.site).smoothed_time();
                self.late_hops.watch_branch(next_hop, frame, context.now + round_trip * u32::from(is_remote));
            }
        }
    }

    /// Chooses by rendezvous hashing, so the choice survives most changes of the list. Without `relay_seed`, it differs
    /// between forwarders.
    fn choose_next_hop(
        &self,
        context: &Context,
        branch: &[Location],
        relay_seed: Option<RelaySeed>,
    ) -> Option<Location> {
        let seed = relay_seed.map_or_else(|| self.get_rotation_seed(context), |seed| seed.get().into());
        let get_rank = |location: &Location| xxh3_64_with_seed(&location.endpoint.index.0.to_le_bytes(), seed);
        let first_choice = branch.iter().copied().min_by_key(get_rank)?;
        if self.get_hop_penalty(context, first_choice) == HopPenalty::None {
            return Some(first_choice);
        }
        branch.iter().copied().min_by_key(|location| (self.get_hop_penalty(context, *location), get_rank(location)))
    }

    fn get_hop_penalty(&self, context: &Context, Location { endpoint, host, .. }: Location) -> HopPenalty {
        if context.directory.get_state(endpoint.index) != Some(PeerState::Up)
            || self.suspects.is_suspected(context.now, endpoint)
        {
            HopPenalty::Failing
        } else if !self.arrivals.is_established(context.now, endpoint.incarnation) {
            HopPenalty::NewArrival
        } else if self.late_hops.is_avoided(context.now, host) {
            HopPenalty::SlowHost
        } else {
            HopPenalty::None
        }
    }

    fn get_rotation_seed(&self, context: &Context) -> u64 {
        let interval_microseconds = self.options.rotation_interval.as_micros().max(1) as u64;
        xxh3_64_with_seed(&(context.now.0 / interval_microseconds).to_le_bytes(), self.random_seed)
    }

    /// Returns the frame.
    fn send_branch(&mut self, context: &Context, payload: &Payload, next_hop: Endpoint, route: &Route) -> Bytes {
        let encode_frame = || encode_data(self.channel_tag, &payload.header, route, payload.body);
        let frame = match route {
            Route::Direct => payload.direct_frame.get_or_init(encode_frame).clone(),
            Route::List(_) => encode_frame(),
        };
        if payload.is_retry {
            self.retry_budget.record_retry_frame(frame.len());
        } else {
            self.retry_budget.record_regular_frame(&self.options, frame.len());
        }
        // The loss of a frame that goes no further costs one receiver a repair, and nobody else anything.
        let is_leaf = match *route {
            Route::Direct if payload.header.is_cluster_wide => {
                context.directory.peer_count() >= MIN_UNACKNOWLEDGED_PEER_COUNT.get()
            }
            Route::Direct => payload.header.lane == Lane::Data && payload.header.trace.is_none(),
            Route::List(_) => false,
        };
        self.emit_frame(context, next_hop, if is_leaf { Lane::LastHop } else { payload.header.lane }, frame.clone());
        frame
    }

    pub(super) fn emit_frame(&mut self, context: &Context, to: Endpoint, lane: Lane, frame: Bytes) {
        let get_site = |endpoint: Endpoint| {
            let location = context.directory.get_live_location(endpoint.index);
            location.filter(|location| location.endpoint == endpoint).map(|location| location.site)
        };
        let Some(site) = get_site(to).filter(|_| to != context.local) else { return };
        self.statistics.sent_frame_count += 1;
        self.statistics.sent_bytes += frame.len() as u64;
        self.statistics.cross_site_frame_count += u64::from(get_site(context.local).is_some_and(|local| local != site));
        self.outputs.push_back(ForwardOutput::Send { to, lane, frame });
    }
}

/// Returns the live processes that `destinations` addresses, without the local peer.
pub(super) fn resolve_destinations(context: &Context, destinations: &DestinationSet) -> impl Iterator<Item = Location> {
    let indexes = destinations.indexes().iter().filter(|&&index| index != context.local.index);
    let locations = indexes.filter_map(|&index| context.directory.get_live_location(index));
    locations.filter(|location| location.endpoint.incarnation <= destinations.version())
}

/// A peer that is marked down still has a record, and keeps forwarding.
pub(super) fn get_local_placement(context: &Context) -> (SiteId, HostId) {
    let (directory, index) = (context.directory, context.local.index);
    let placement = directory.get_live_location(index).map(|location| (location.site, location.host));
    placement.or_else(|| directory.get_peer(index).map(|record| (record.site, record.host))).unwrap_or_default()
}
