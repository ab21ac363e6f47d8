//! Recovery from a next hop that does not acknowledge.
//!
//! The forwarder keeps no sent frame. The transport hands the unacknowledged ones back, and their headers say what is
//! still to be reached. A list is sent on as one frame, so a failure never makes a relay contact a
//! whole subtree. The failed hop itself is left to the transport, which keeps trying and may find a path through a third
//! peer.

use super::Forwarder;
use super::fan_out::{Payload, resolve_destinations};
use crate::frame::{DataFrame, Frame, Header, Route, decode_frame};
use bytes::Bytes;
use listcast_directory::Context;
use listcast_wire::Endpoint;

/// A needless reroute gives the whole branch a second copy, so a longer list waits for more evidence. Of the relays of
/// 40,000 members, only about 12 carry one.
const MAX_EARLY_REROUTE_LENGTH: usize = 512;

impl Forwarder {
    /// Like [`Self::handle_unresponsive`], for a neighbor that is late and may be merely slow. It reroutes only the small
    /// branches of large groups, which have so many relays that one is dead during most seconds of ordinary churn.
    pub fn handle_stalled(&mut self, context: &Context, endpoint: Endpoint, frames: impl IntoIterator<Item = Bytes>) {
        let channel_tag = self.channel_tag;
        let is_small_branch = |frame: &Bytes| match decode_frame(channel_tag, frame) {
            Some(Frame::Data(DataFrame { route: Route::List(destinations), .. })) => {
                destinations.relay_seed().is_some() && destinations.indexes().len() <= MAX_EARLY_REROUTE_LENGTH
            }
            _ => false,
        };
        let mut frames = frames.into_iter().filter(is_small_branch).peekable();
        if frames.peek().is_some() {
            self.handle_unresponsive(context, endpoint, frames);
        }
    }

    /// Avoids `endpoint` as a next hop, and reroutes `frames`, the transport's `iter_unacknowledged_frames(endpoint)`.
    /// It ignores frames of other channels, frames for `endpoint` alone, and those that an earlier call has rerouted.
    pub fn handle_unresponsive(
        &mut self,
        context: &Context,
        endpoint: Endpoint,
        frames: impl IntoIterator<Item = Bytes>,
    ) {
        self.suspects.insert_suspect(context.now, endpoint);
        for encoded_frame in frames {
            if let Some(Frame::Data(frame)) = decode_frame(self.channel_tag, &encoded_frame)
                && frame.route != Route::Direct
                && self.suspects.mark_rerouted(endpoint, &encoded_frame)
            {
                self.reroute_frame(context, endpoint, frame);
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

    fn reroute_frame(&mut self, context: &Context, failed_hop: Endpoint, frame: DataFrame) {
        let DataFrame { header, route, body } = frame;
        if header.remaining_retries == 0 || self.retry_budget.is_exhausted(&self.options) {
            self.statistics.abandoned_frame_count += 1;
            return;
        }
        self.statistics.rerouted_frame_count += 1;
        let payload = Payload::new_retry(Header { remaining_retries: header.remaining_retries - 1, ..header }, body);
        match route {
            Route::Direct => {}
            Route::List(destinations) => {
                let locations = resolve_destinations(context, &destinations);
                let branch: Vec<_> = locations.filter(|location| location.endpoint != failed_hop).collect();
                self.send_list_branch(context, &payload, &branch, destinations.relay_seed());
            }
        }
    }
}
