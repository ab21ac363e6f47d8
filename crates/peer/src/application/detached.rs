//! The member's roles while the core is detached.

use super::mailbox::{Input, InputBatch, Mailbox, Output, Pause};
use super::roles::MemberRoles;
use super::worker::CoreSlot;
use crate::PeerCore;
use crate::peer::MAX_FLUSH_ROUNDS;
use crate::shards::{OwnedContext, append_batch};
use listcast_group::EventSink;
use listcast_wire::{DirectoryVersion, Endpoint, Time};
use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

/// A subscriber takes 128 KiB after each flush. With larger batches it would fall behind, however fast it is.
pub(super) const MAX_FLUSH_BODY_BYTES: usize = 64 << 10;
/// The driver borrows the core at this interval to read its status. So it also waits for a core that hangs.
pub(super) const STATUS_INTERVAL: Duration = Duration::from_millis(25);

/// The cache misses of this many inputs overlap.
const PREFETCH_INPUT_COUNT: usize = 24;

pub(super) struct Detached {
    pub roles: MemberRoles,
    /// The core's directory as of the inputs that have been handled.
    pub context: Box<OwnedContext>,
    pub decommission_version: Option<DirectoryVersion>,
    pub slot: Arc<CoreSlot>,
    pub mailbox: Arc<Mailbox>,
    /// The rest of the batch that was taken last, whose bodies start at `body_offset`.
    inputs: VecDeque<Input>,
    bodies: Vec<u8>,
    body_offset: usize,
    outputs: Vec<Output>,
    /// The next hops of pauses whose links have a backlog.
    backlogged_hops: Vec<Endpoint>,
    /// Set if the last flush has left work.
    resume_time: Option<Time>,
    status_time: Time,
    pub is_status_due: bool,
}

impl Detached {
    pub fn new(roles: MemberRoles, context: Box<OwnedContext>, slot: Arc<CoreSlot>, mailbox: Arc<Mailbox>) -> Self {
        let decommission_version = mailbox.lock_batches().decommission_version;
        Self {
            roles,
            status_time: context.now,
            context,
            decommission_version,
            slot,
            mailbox,
            inputs: VecDeque::new(),
            bodies: Vec::new(),
            body_offset: 0,
            outputs: Vec::new(),
            backlogged_hops: Vec::new(),
            resume_time: None,
            is_status_due: true,
        }
    }

    /// Waits for the worker's running batch.
    pub fn borrow_core(&self) -> PeerCore {
        self.slot.is_borrowed.store(true, Ordering::Release);
        self.slot.lock_core().take().expect("the core is borrowed once")
    }

    pub fn return_core(&self, core: PeerCore) {
        *self.slot.lock_core() = Some(core);
        self.slot.is_borrowed.store(false, Ordering::Release);
        self.mailbox.worker_waker.wake_by_ref();
    }

    /// Drops the core unless it is borrowed. Its storages must be closed when the peer is gone.
    pub fn end_worker(&self) {
        self.slot.has_ended.store(true, Ordering::Release);
        drop(self.slot.core.lock().unwrap_or_else(PoisonError::into_inner).take());
        self.mailbox.worker_waker.wake_by_ref();
    }

    pub fn flush(&mut self, now: Time, sink: &mut dyn EventSink) {
        self.context.now = now;
        self.take_inputs();
        self.handle_inputs(MAX_FLUSH_BODY_BYTES, |roles, context, body| {
            roles.handle_multicast(&context.as_context(), body, sink);
        });
        let Self { roles, outputs, backlogged_hops, .. } = self;
        let context = self.context.as_context();
        let has_more_rounds = (0..MAX_FLUSH_ROUNDS).all(|_| {
            roles.flush_member(&context, sink, |to| backlogged_hops.contains(&to));
            outputs.extend(std::iter::from_fn(|| Output::poll(&mut roles.member)));
            roles.flush_edge(&context, false, |output| outputs.push(Output::Message(output)))
        });

        let mut batches = self.mailbox.lock_batches();
        let needs_wake = batches.outputs.is_empty() && !outputs.is_empty();
        append_batch(&mut batches.outputs, outputs);
        batches.state = roles.get_state();
        let has_more_inputs = !(self.inputs.is_empty() && batches.inputs.inputs.is_empty());
        drop(batches);
        if needs_wake {
            self.mailbox.worker_waker.wake_by_ref();
        }
        self.resume_time = (has_more_rounds || has_more_inputs).then_some(now);
        if self.status_time <= now {
            (self.status_time, self.is_status_due) = (now + STATUS_INTERVAL, true);
        }
    }

    /// Takes the core's state, and its next batch once the previous one is handled.
    pub fn take_inputs(&mut self) {
        let mut batches = self.mailbox.lock_batches();
        (self.context.network, self.decommission_version) = (batches.conditions, batches.decommission_version);
        if !self.inputs.is_empty() {
            return;
        }
        let was_full = batches.inputs.is_full();
        self.bodies.clear();
        let empty =
            InputBatch { inputs: std::mem::take(&mut self.inputs).into(), bodies: std::mem::take(&mut self.bodies) };
        let InputBatch { inputs, bodies } = std::mem::replace(&mut batches.inputs, empty);
        (self.inputs, self.bodies, self.body_offset) = (inputs.into(), bodies, 0);
        drop(batches);
        if was_full {
            self.mailbox.worker_waker.wake_by_ref();
        }
    }

    /// Handles the inputs that were taken, until about `max_body_bytes` have gone to `handle_multicast`.
    pub fn handle_inputs(
        &mut self,
        max_body_bytes: usize,
        mut handle_multicast: impl FnMut(&mut MemberRoles, &OwnedContext, &[u8]),
    ) {
        let start_offset = self.body_offset;
        while self.body_offset - start_offset < max_body_bytes {
            if self.inputs.len().is_multiple_of(PREFETCH_INPUT_COUNT) {
                self.prefetch_memberships();
            }
            let Some(input) = self.inputs.pop_front() else { return };
            match input {
                Input::FromShard(from, message) => {
                    self.roles.handle_shard_message(&self.context.as_context(), from, message)
                }
                Input::Multicast(length) => {
                    handle_multicast(&mut self.roles, &self.context, &self.bodies[self.body_offset..][..length]);
                    self.body_offset += length;
                }
                Input::Directory(change) => {
                    let update;
                    (self.context.directory, self.context.local, update) = *change;
                    self.roles.handle_directory_update(&self.context.as_context(), &update);
                    self.is_status_due = true;
                }
                Input::Pause(Pause { group, next_hops, delivered_bytes }) => {
                    self.backlogged_hops.retain(|hop| !next_hops.contains(hop));
                    self.backlogged_hops.extend(next_hops.iter().filter(|&&hop| hop != self.context.local));
                    self.roles.member.pause_sends(self.context.now, group, next_hops, delivered_bytes);
                }
                Input::ExportFinished => self.is_status_due = true,
                Input::BacklogEnded(endpoint) => self.backlogged_hops.retain(|&hop| hop != endpoint),
            }
        }
    }

    /// Starts loading the memberships that the multicasts among the next inputs name. A wrong guess costs only time.
    fn prefetch_memberships(&self) {
        let mut bodies = &self.bodies[self.body_offset..];
        let groups = self.inputs.iter().take(PREFETCH_INPUT_COUNT).filter_map(|input| {
            let Input::Multicast(length) = *input else { return None };
            // The zero is the index of `Broadcast::Message`, which begins with its group.
            listcast_wire::decode(bodies.split_off(..length)?.strip_prefix(&[0])?).ok()
        });
        self.roles.member.prefetch_memberships(groups);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        [self.resume_time, Some(self.status_time), self.roles.poll_timeout()].into_iter().flatten().min()
    }
}
