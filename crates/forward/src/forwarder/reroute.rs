//! Recovery from a next hop that acknowledges late or never.
//!
//! The header of an unacknowledged frame says what is still to be reached. A list is sent on as one frame, so a failure
//! never makes a relay contact a whole subtree. The failed hop itself is left to the transport, which keeps trying and may
//! find a path through a third peer.

use super::Forwarder;
use super::fan_out::{Payload, resolve_destinations};
use crate::frame::{DataFrame, Frame, Header, Route, decode_frame};
use crate::late_hops::HostEvidence;
use bytes::Bytes;
use listcast_directory::Context;
use listcast_wire::{Endpoint, Time};

impl Forwarder {
    /// Gives each branch whose next hop is much later than the others to another one. A frame counts as acknowledged once
    /// the driver has dropped its buffer.
    #[inline]
    pub fn reroute_late_branches(&mut self, context: &Context) {
        if self.late_hops.has_branches() {
            for (next_hop, frame) in self.late_hops.take_late_branches(context.now) {
                if !self.is_confined_to_slow_host(context, next_hop.endpoint, &frame, HostEvidence::OtherLateHop) {
                    self.handle_unresponsive(context, next_hop.endpoint, [frame]);
                }
            }
        }
    }

    /// Returns when [`Self::reroute_late_branches`] is due even without an input.
    #[inline]
    pub fn get_branch_deadline(&self) -> Option<Time> {
        self.late_hops.get_next_deadline()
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
                && !self.is_confined_to_slow_host(context, endpoint, &encoded_frame, HostEvidence::LateAcknowledgment)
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
        self.late_hops.forget_branches(endpoint);
    }

    /// Returns whether all destinations of `frame` share the host of `hop`, with `min_evidence` that this host is slow. A
    /// further copy would then only add to its load.
    fn is_confined_to_slow_host(
        &self,
        context: &Context,
        hop: Endpoint,
        frame: &[u8],
        min_evidence: HostEvidence,
    ) -> bool {
        let Some(hop) = context.directory.get_live_location(hop.index) else { return false };
        self.late_hops.get_host_evidence(context.now, hop) >= min_evidence
            && matches!(decode_frame(self.channel_tag, frame),
                Some(Frame::Data(DataFrame { route: Route::List(destinations), .. }))
                    if resolve_destinations(context, &destinations).all(|location| location.host == hop.host))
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
