//! Recovery from a next hop that does not acknowledge.
//!
//! The forwarder keeps no sent frame. The transport hands the unacknowledged ones back, and their headers say what is
//! still to be reached. Each costs at most two new frames, so a failure never makes a relay contact a whole subtree.

use super::Forwarder;
use super::fan_out::{Payload, create_route, resolve_destinations};
use crate::frame::{DataFrame, Detour, Frame, Header, Route, decode_frame, encode_data};
use crate::split::split_range;
use bytes::Bytes;
use listcast_directory::Context;
use listcast_wire::{DestinationSet, Endpoint};
use rand::RngExt;

impl Forwarder {
    /// Avoids `endpoint` as a next hop, and reroutes `frames`, which the transport holds for it and still retransmits.
    /// Frames of other channels, and frames that an earlier call has rerouted, are ignored.
    pub fn handle_unresponsive(
        &mut self,
        context: &Context,
        endpoint: Endpoint,
        frames: impl IntoIterator<Item = Bytes>,
    ) {
        let is_live = context.directory.is_live(endpoint);
        let previous_relay = self.suspects.insert_suspect(context.now, endpoint).filter(|_| is_live);
        for frame in frames {
            if frame.first() != Some(&self.channel_tag) || !self.suspects.mark_rerouted(endpoint, &frame) {
                continue;
            }
            if let Some(Frame::Data(frame)) = decode_frame(self.channel_tag, &frame) {
                self.reroute_frame(context, endpoint, previous_relay, frame);
            }
        }
    }

    /// Like [`Self::handle_unresponsive`], for `frames` that the transport has given up on or had no room for.
    pub fn handle_undelivered(
        &mut self,
        context: &Context,
        endpoint: Endpoint,
        frames: impl IntoIterator<Item = Bytes>,
    ) {
        self.handle_unresponsive(context, endpoint, frames);
        self.suspects.clear_rerouted(endpoint);
    }

    /// Passes a frame on as the third peer of `detour`.
    pub(super) fn relay_detour(&mut self, context: &Context, detour: Detour, frame: &DataFrame) {
        if let Some(payload) = self.create_payload(Header { detour: Some(detour), ..frame.header }, &frame.body) {
            let encoded_frame = encode_data(self.channel_tag, &payload.header, &frame.route, payload.body);
            self.send_data_frame(context, &payload, detour.target, encoded_frame);
        }
    }

    fn reroute_frame(&mut self, context: &Context, next_hop: Endpoint, relay: Option<Endpoint>, frame: DataFrame) {
        let DataFrame { header, route, body } = frame;
        let target = header.detour.map_or(next_hop, |detour| detour.target);
        // A third peer does not start another detour, or every frame for a dead peer would wander until its retries end.
        let is_third_peer = header.detour.is_some_and(|detour| detour.source != context.local);
        if route == Route::Direct && (is_third_peer || !context.directory.is_live(target)) {
            return;
        }
        if header.remaining_retries == 0 || self.retry_budget.is_exhausted(&self.options) {
            self.statistics.abandoned_frame_count += 1;
            return;
        }
        self.statistics.rerouted_frame_count += 1;
        let header = Header { remaining_retries: header.remaining_retries - 1, detour: None, ..header };
        let payload = Payload::new_retry(header, &body);
        match &route {
            Route::Direct => {}
            Route::List(destinations) => self.reroute_list(context, &payload, target, destinations),
            Route::Range(range) => {
                for slice in split_range(context.directory, *range, target.index, 1) {
                    self.send_range_branch(context, &payload, slice);
                }
                return;
            }
        }
        if !is_third_peer {
            self.start_detour(context, &payload, target, relay, &Route::Direct);
        }
    }

    /// Sends the branch without `failed_hop` to another of its destinations.
    fn reroute_list(&mut self, context: &Context, payload: &Payload, failed_hop: Endpoint, list: &DestinationSet) {
        let branch: Vec<_> =
            resolve_destinations(context, list).filter(|location| location.endpoint != failed_hop).collect();
        // After this many failures the whole branch is probably unreachable from here, so a third peer gets the last try.
        if payload.header.remaining_retries > 0 {
            self.send_list_branch(context, payload, &branch);
        } else if let Some(next_hop) = self.choose_next_hop(context, &branch) {
            self.start_detour(context, payload, next_hop, None, &create_route(&branch));
        }
    }

    fn start_detour(
        &mut self,
        context: &Context,
        payload: &Payload,
        target: Endpoint,
        previous_relay: Option<Endpoint>,
        route: &Route,
    ) {
        if context.directory.is_live(target)
            && let Some(relay) = self.choose_relay(context, target, previous_relay)
        {
            self.send_detour(context, payload, relay, target, route);
        }
    }

    /// Prefers the relay that last reached `target`, then usually the one that last reached any suspect, and otherwise
    /// explores a random peer.
    fn choose_relay(&mut self, context: &Context, target: Endpoint, previous: Option<Endpoint>) -> Option<Endpoint> {
        const MAX_CANDIDATE_COUNT: usize = 16;
        let directory = context.directory;
        let confirmed_relay = self.suspects.last_confirmed_relay().filter(|_| self.random.random_ratio(3, 4));
        let random_peer = directory.choose_live_peer(self.random.random())?;
        let successors = directory.iter_live_successors(random_peer.index).take(MAX_CANDIDATE_COUNT);
        previous.into_iter().chain(confirmed_relay).chain([random_peer]).chain(successors).find(|&relay| {
            relay != target
                && relay != context.local
                && directory.is_live(relay)
                && !self.suspects.is_suspected(context.now, relay)
        })
    }
}
