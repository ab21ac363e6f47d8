//! Carries members' reports through a relay. Each is authenticated from the member to the primary, because a report
//! can delete messages.

use super::PeerCore;
use crate::message::Message;
use crate::network::Network;
use bytes::Bytes;
use listcast_directory::Context;
use listcast_forward::{Envelope, EnvelopeMerger};
use listcast_group::delivery::REPORT_MERGE_DELAY;
use listcast_group::protocol::ToShard;
use listcast_wire::{Endpoint, Lane, Time};
use std::time::Duration;

/// While reports wait this long, the reconciler must not take them for lost.
const OVERLOAD_WAIT: Duration = Duration::from_millis(20);

impl Network {
    /// Sends the encoded reports for each primary to `relay`.
    pub(super) fn send_reports(
        &mut self,
        context: &Context,
        relay: Endpoint,
        payloads: Bytes,
        primaries: Vec<(Endpoint, usize)>,
    ) {
        let (mut frames, mut start) = (EnvelopeMerger::default(), 0);
        for (primary, end) in primaries {
            let payload = payloads.slice(std::mem::replace(&mut start, end)..end);
            if let Some(mac) = self.transport.compute_pair_mac(context.directory, primary, &payload) {
                frames.push_envelope(context.now, Duration::ZERO, relay, Envelope { peer: primary, payload, mac });
            }
        }
        while let Some((_, envelopes)) = frames.poll_frame(context.now) {
            self.send_to_endpoint(context, relay, Lane::Recoverable, Message::ReportsToRelay(envelopes));
        }
    }
}

impl PeerCore {
    pub(super) fn merge_reports(&mut self, now: Time, member: Endpoint, envelopes: Vec<Envelope>) {
        let Some(context) = self.cluster.get_context(now) else { return };
        for envelope in envelopes.into_iter().filter(|envelope| context.directory.is_live(envelope.peer)) {
            self.report_merger.push_envelope(
                now,
                REPORT_MERGE_DELAY,
                envelope.peer,
                Envelope { peer: member, ..envelope },
            );
        }
    }

    pub(super) fn send_merged_reports(&mut self, now: Time) {
        while let Some((primary, envelopes)) = self.report_merger.poll_frame(now) {
            if let Some(context) = self.cluster.get_context(now) {
                self.network.send_to_endpoint(&context, primary, Lane::Recoverable, Message::MergedReports(envelopes));
            }
        }
    }

    pub(super) fn receive_merged_reports(&mut self, now: Time, envelopes: Vec<Envelope>) {
        envelopes.into_iter().for_each(|envelope| self.report_queue.push_envelope(now, envelope));
        self.unflushed.shards = true;
    }

    /// Passes some of the queued reports to the shards, and returns whether others remain.
    #[inline(never)]
    pub(super) fn apply_queued_reports(&mut self, now: Time) -> bool {
        let Some(context) = self.cluster.get_context(now) else { return false };
        for Envelope { peer: member, payload, mac } in self.report_queue.take_turn() {
            if self.network.transport.verify_pair_mac(context.directory, member, &payload, &mac)
                && let Some(record) = context.directory.get_peer(member.index)
                && let Ok(reports) = listcast_wire::decode(&payload)
            {
                self.shards.handle_member_message(&context, member, record.peer_id, ToShard::Reports(reports));
            }
        }
        let Some(arrival_time) = self.report_queue.get_oldest_arrival() else { return false };
        if now - arrival_time >= OVERLOAD_WAIT {
            self.shards.update_host(move |host| host.record_overload(now));
        }
        true
    }
}
