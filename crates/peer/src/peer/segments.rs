//! Connects the holder of sealed segments to the shards and to the transport.

use super::PeerCore;
use crate::SegmentList;
use crate::message::Message;
use crate::shards::Shards;
use listcast_directory::{Context, ShardId};
use listcast_holder::{Holder, Output, Role, SegmentMessage, SegmentStore};
use listcast_shard::ShardHost;
use listcast_wire::{Endpoint, Time};

/// Counts the copies of `holder` toward the quota of the shards' storage.
fn charge_holder(shards: &mut Shards, holder: &Holder) {
    let stored_bytes = holder.statistics().stored_bytes;
    shards.update_host(move |host| host.set_external_bytes(stored_bytes));
}

impl PeerCore {
    /// Lets this peer hold copies of sealed segments in `store`. It must precede the first flush.
    pub fn set_segment_store(&mut self, store: Box<dyn SegmentStore>) {
        let holder = self.holder.insert(Holder::open(store).into());
        charge_holder(&mut self.shards, holder);
    }

    /// Returns the sealed segments of each shard that this peer leads.
    pub fn list_led_segments(&self) -> Vec<(ShardId, SegmentList)> {
        self.shards.read_host(ShardHost::list_led_segments)
    }

    /// Panics if the state of the holder or a segment table is inconsistent.
    pub fn check_segment_invariants(&self) {
        self.holder.iter().for_each(|holder| holder.check_invariants());
        self.shards.read_host(ShardHost::check_segment_invariants);
    }

    /// Returns the number of copies that a drain waits for. Before protocol version 5, the replicas have all their messages.
    pub(super) fn count_needed_segment_copies(&self, context: &Context) -> usize {
        let holder = self.holder.as_ref().filter(|_| context.directory.is_version_5_active());
        holder.map_or(0, |holder| holder.count_unreleased_copies())
    }

    /// Returns whether this process has had a copy, or could not list its copies.
    pub(super) fn may_hold_segments(&self) -> bool {
        self.holder.as_ref().is_none_or(|holder| holder.statistics().copies + holder.statistics().release_count > 0)
    }

    pub(super) fn dispatch_segment_message(&mut self, now: Time, from: Endpoint, message: SegmentMessage) {
        let Some(context) = self.cluster.get_context(now) else { return };
        if message.receiver != Role::Holder {
            self.shards
                .handle_input(&context, move |host, context| host.handle_segment_message(context, from, message));
            self.unflushed.shards = true;
        } else if let Some(holder) = &mut self.holder {
            holder.handle_message(&context, from, message);
            charge_holder(&mut self.shards, holder);
            self.unflushed.holder = true;
        }
    }

    #[inline(never)]
    pub(super) fn flush_holder(&mut self, now: Time) {
        let Some(context) = self.cluster.get_context(now) else { return };
        let Some(holder) = &mut self.holder else { return self.is_holder_idle = true };
        holder.flush(&context, self.shards.get_space());
        charge_holder(&mut self.shards, holder);
        while let Some(Output { to, lane, message }) = holder.poll_output() {
            self.network.send_to_endpoint(&context, to, lane, Message::Segment(message));
        }
        (self.holder_timeout, self.is_holder_idle) = (holder.poll_timeout(), holder.is_idle());
    }
}
