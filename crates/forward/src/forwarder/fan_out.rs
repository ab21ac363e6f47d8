//! The choice of next hops and the emission of frames.

use super::Forwarder;
use crate::ForwardOutput;
use crate::frame::{Header, IndexRange, Route, encode_data};
use crate::split::{iter_range_peers, split_destinations, split_range};
use bytes::Bytes;
use listcast_directory::{Context, HostId, Location, PeerState, SiteId};
use listcast_wire::{DestinationSet, Endpoint, Lane, RelaySeed};
use std::cell::OnceCell;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// From this size on, the acknowledgments of a multicast to all peers cost more than its rare repairs.
const MIN_UNRELIABLE_RANGE_PEER_COUNT: usize = 1024;

/// The branches of a range of at least this length leave over [`RANGE_PACING_DURATION`]. Otherwise every process of a
/// machine wakes at the same instant, and sends wait behind all of them. See `journal/fleet-start.md`.
const MIN_PACED_RANGE_LENGTH: u32 = 10_000;
const RANGE_PACING_DURATION: Duration = Duration::from_millis(250);

/// The peers of a range that are examined for a better next hop than the first.
const MAX_RANGE_CANDIDATE_COUNT: usize = 512;

/// Why a peer is avoided as a relay, from the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum HopPenalty {
    None,
    NewArrival,
    /// Draining, or suspected.
    Failing,
}

/// What all branches of one frame have in common.
pub(super) struct Payload<'a> {
    header: Header,
    body: &'a [u8],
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
        let fan_out_limit = match destinations.relay_seed() {
            Some(_) => self.options.get_fan_out_limit(payload.body.len()),
            None => self.options.get_list_fan_out_limit(payload.body.len(), locations.len()),
        };
        split_destinations(get_local_placement(context), &mut locations, fan_out_limit, |branch| {
            self.send_list_branch(context, payload, branch, destinations.relay_seed());
        });
    }

    pub(super) fn fan_out_range(&mut self, context: &Context, payload: &Payload, range: IndexRange) {
        let fan_out_limit = self.options.get_fan_out_limit(payload.body.len());
        let is_paced = range.end.saturating_sub(range.start) >= MIN_PACED_RANGE_LENGTH && !payload.is_retry;
        if is_paced {
            self.outputs.extend(self.paced_outputs.drain(..).map(|(_, output)| output));
        }
        let first_position = self.outputs.len();
        for slice in split_range(context.directory, range, context.local.index, fan_out_limit) {
            self.send_range_branch(context, payload, slice);
        }
        if is_paced {
            let branches = self.outputs.drain(first_position..);
            let interval = RANGE_PACING_DURATION / branches.len().max(1) as u32;
            self.paced_outputs.extend((0..).map(|position| context.now + interval * position).zip(branches));
        }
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
            self.send_branch(context, payload, next_hop, &Route::List(destinations.with_relay_seed(relay_seed)));
        }
    }

    pub(super) fn send_range_branch(&mut self, context: &Context, payload: &Payload, range: IndexRange) {
        let rotation = xxh3_64_with_seed(&range.start.to_le_bytes(), self.get_rotation_seed(context));
        let mut peers = iter_range_peers(context.directory, range, rotation).filter(|&peer| peer != context.local);
        let Some(first_peer) = peers.next() else { return };
        let mut best = (self.get_hop_penalty(context, first_peer), first_peer);
        // While a fleet starts, every peer of a long range is new.
        let mut candidates = peers.take(MAX_RANGE_CANDIDATE_COUNT);
        while best.0 != HopPenalty::None
            && let Some(peer) = candidates.next()
        {
            best = std::cmp::min_by_key(best, (self.get_hop_penalty(context, peer), peer), |choice| choice.0);
        }
        self.send_branch(context, payload, best.1, &Route::Range(range));
    }

    /// Chooses by rendezvous hashing, so the choice survives most changes of the list. Without `relay_seed`, it differs
    /// between forwarders.
    fn choose_next_hop(
        &self,
        context: &Context,
        branch: &[Location],
        relay_seed: Option<RelaySeed>,
    ) -> Option<Endpoint> {
        let seed = relay_seed.map_or_else(|| self.get_rotation_seed(context), |seed| seed.get().into());
        let get_rank = |endpoint: &Endpoint| xxh3_64_with_seed(&endpoint.index.0.to_le_bytes(), seed);
        let candidates = branch.iter().map(|location| location.endpoint);
        let first_choice = candidates.clone().min_by_key(get_rank)?;
        if self.get_hop_penalty(context, first_choice) == HopPenalty::None {
            return Some(first_choice);
        }
        candidates.min_by_key(|&endpoint| (self.get_hop_penalty(context, endpoint), get_rank(&endpoint)))
    }

    fn get_hop_penalty(&self, context: &Context, endpoint: Endpoint) -> HopPenalty {
        if context.directory.get_state(endpoint.index) != Some(PeerState::Up)
            || self.suspects.is_suspected(context.now, endpoint)
        {
            HopPenalty::Failing
        } else if self.arrivals.is_established(context.now, endpoint.incarnation) {
            HopPenalty::None
        } else {
            HopPenalty::NewArrival
        }
    }

    fn get_rotation_seed(&self, context: &Context) -> u64 {
        let interval_microseconds = self.options.rotation_interval.as_micros().max(1) as u64;
        xxh3_64_with_seed(&(context.now.0 / interval_microseconds).to_le_bytes(), self.random_seed)
    }

    fn send_branch(&mut self, context: &Context, payload: &Payload, next_hop: Endpoint, route: &Route) {
        let encode_frame = || encode_data(self.channel_tag, &payload.header, route, payload.body);
        let frame = match route {
            Route::Direct => payload.direct_frame.get_or_init(encode_frame).clone(),
            Route::List(_) | Route::Range(_) => encode_frame(),
        };
        if payload.is_retry {
            self.retry_budget.record_retry_frame(frame.len());
        } else {
            self.retry_budget.record_regular_frame(&self.options, frame.len());
        }
        // The loss of a frame that goes no further costs one receiver a repair, and nobody else anything.
        let is_leaf = match *route {
            Route::Direct => payload.header.lane == Lane::Data && payload.header.trace.is_none(),
            Route::Range(range) => {
                context.directory.live_peer_count() >= MIN_UNRELIABLE_RANGE_PEER_COUNT
                    && iter_range_peers(context.directory, range, 0).nth(1).is_none()
            }
            Route::List(_) => false,
        };
        self.emit_frame(context, next_hop, if is_leaf { Lane::LastHop } else { payload.header.lane }, frame);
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
