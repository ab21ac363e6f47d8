//! Flushes the shards, routes their outputs, and moves them to and from a worker.

use super::PeerCore;
use crate::ShardWorker;
use crate::message::Message;
use crate::shards::Shards;
use listcast_directory::Context;
use listcast_shard::ShardOutput;
use listcast_wire::Time;
use std::task::Waker;
use std::time::Duration;

/// A host without replicas is flushed again after this time, to read the storage's health. It causes no wake-up.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl PeerCore {
    /// Moves the shards and their storage to a worker that another thread can run. Returns `None` before admission, and if
    /// they are detached already.
    ///
    /// After `worker_waker` is woken, the driver must call [`ShardWorker::run_batch`] until that is no longer busy. After
    /// `peer_waker` is woken, it must call [`Self::flush`], which also passes the storage's progress on. A flush waits
    /// for a worker that is far behind, and panics if that has panicked.
    pub fn detach_shards(&mut self, now: Time, worker_waker: Waker, peer_waker: Waker) -> Option<ShardWorker> {
        self.shards.detach_host(&self.cluster.get_context(now)?, worker_waker, peer_waker)
    }

    /// Takes detached shards back, which ends their worker. [`Self::flush`] must follow.
    pub fn attach_shards(&mut self, now: Time) {
        self.route_shard_outputs(now, |shards, _, route_output| shards.attach_host(route_output));
        self.unflushed.shards = true;
    }

    /// Returns whether the shards run on a worker.
    pub fn are_shards_detached(&self) -> bool {
        self.shards.is_detached()
    }

    #[inline(never)]
    pub(super) fn flush_shards(&mut self, now: Time) {
        let total_count = self.network.transport.count_key_agreements();
        let new_count = total_count - std::mem::replace(&mut self.key_agreement_count, total_count);
        if new_count > 0 {
            self.shards.update_host(move |host| host.record_key_agreements(now, new_count));
        }
        let result = self.route_shard_outputs(now, |shards, context, route_output| shards.flush(context, route_output));
        let Some(summary) = result else { return };
        self.has_status_input = true;
        self.cluster.set_storage_full(summary.is_full);
        self.shard_timeout = summary.timeout;
        let check_time = if summary.is_full || summary.is_waiting_for_disk { now } else { now + HEALTH_CHECK_INTERVAL };
        self.shards_idle_until = self.shard_timeout.map_or(check_time, |timeout| timeout.min(check_time));
    }

    /// Calls `run_shards` with a function that sends an output, unless the peer is not admitted.
    fn route_shard_outputs<T>(
        &mut self,
        now: Time,
        run_shards: impl FnOnce(&mut Shards, &Context, &mut dyn FnMut(ShardOutput)) -> T,
    ) -> Option<T> {
        let context = self.cluster.get_context(now)?;
        let mut reports = Vec::new();
        let result = run_shards(&mut self.shards, &context, &mut |output| match output {
            ShardOutput::ToMember { to, lane, message } => {
                self.network.send_to_endpoint(&context, to, lane, Message::ToMember(message));
            }
            ShardOutput::ToReplica { to, lane, message } => {
                self.network.send_to_endpoint(&context, to, lane, Message::Replica(message));
            }
            ShardOutput::Multicast { destinations, lane, body } => {
                self.network.send_multicast(&context, &mut self.forwarder, &destinations, lane, body);
            }
            ShardOutput::Segment(listcast_holder::Output { to, lane, message }) => {
                self.network.send_to_endpoint(&context, to, lane, Message::Segment(message));
            }
            ShardOutput::ToController(report) => reports.push(report),
            ShardOutput::PrepareKeys(members) => self.network.transport.prepare_keys(context.directory, &members),
        });
        reports.into_iter().for_each(|report| self.cluster.submit_shard_report(now, report));
        Some(result)
    }
}
