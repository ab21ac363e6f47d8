//! The peer as the application sees it: the member and the edge, and the [`PeerCore`] behind them.
//!
//! The core is either *attached*, and calls these roles directly, or *detached* to a [`CoreWorker`], with a queue of batches
//! in each direction. To the roles, a detached core is a network with a longer delay. See `journal/worker-threads.md`.

mod detached;
mod devices;
pub(crate) mod mailbox;
mod operations;
pub(crate) mod roles;
mod subscription;
#[cfg(test)]
mod tests;
mod worker;

pub use worker::CoreWorker;

use crate::counters::add_counters;
use crate::peer::{DrainPhase, get_serving_context};
use crate::shards::OwnedContext;
use crate::{PeerCore, PeerOptions, PeerStatus};
use detached::Detached;
use listcast_directory::{Context, Directory};
use listcast_group::{EventSink, OperationError};
use listcast_member::Notice;
use listcast_storage::{Storage, StorageError};
use listcast_wire::{DirectoryVersion, PeerId, Time};
use roles::MemberRoles;
use std::cell::OnceCell;
use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex};
use std::task::Waker;
use worker::CoreSlot;

/// One run of one peer's process.
///
/// Call [`Self::flush`] after each batch of inputs, at [`Self::poll_timeout`] and on storage progress.
/// Then drain the `poll_*` methods.
///
/// It dereferences to its core. That *borrows* a detached core from its worker, until [`Self::release_core`].
pub struct Peer {
    /// Absent while the worker has it.
    core: OnceCell<PeerCore>,
    detached: Option<Box<Detached>>,
    /// Requests and acks that never reached the member.
    rejections: VecDeque<(u64, OperationError)>,
    notices: VecDeque<Notice>,
}

impl Deref for Peer {
    type Target = PeerCore;

    #[inline]
    fn deref(&self) -> &PeerCore {
        self.core.get_or_init(|| self.detached.as_ref().expect("only a detached core is absent").borrow_core())
    }
}

impl DerefMut for Peer {
    #[inline]
    fn deref_mut(&mut self) -> &mut PeerCore {
        let _: &PeerCore = self;
        self.core.get_mut().expect("the core has just been borrowed")
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.detached.iter().for_each(|detached| detached.end_worker());
    }
}

impl Peer {
    /// Recovers the shard replicas and the controller from their storages. The first flush asks for admission.
    pub fn new(
        now: Time,
        options: PeerOptions,
        shard_storage: Box<dyn Storage>,
        controller_storage: Box<dyn Storage>,
    ) -> Result<Self, StorageError> {
        let core = PeerCore::new(now, options, shard_storage, controller_storage)?;
        Ok(Self { core: core.into(), detached: None, rejections: VecDeque::new(), notices: VecDeque::new() })
    }

    #[inline]
    fn get_member_roles(&self) -> &MemberRoles {
        self.detached.as_ref().map_or_else(|| self.deref().member.get_roles(), |detached| &detached.roles)
    }

    #[inline]
    fn get_member_roles_mut(&mut self) -> &mut MemberRoles {
        self.open_roles(Time::default()).0
    }

    /// Returns the roles, and their context once the peer is admitted.
    #[inline]
    fn open_roles(&mut self, now: Time) -> (&mut MemberRoles, Option<Context<'_>>) {
        match (&mut self.detached, self.core.get_mut()) {
            (Some(detached), _) => (&mut detached.roles, Some(Context { now, ..detached.context.as_context() })),
            (None, core) => {
                let PeerCore { member, cluster, .. } = core.expect("only a detached core is absent");
                (member.get_roles_mut(), cluster.get_context(now))
            }
        }
    }

    /// Fails unless the peer takes new work in the phase that `select_phase` makes of its own. A core is detached only
    /// while the peer serves.
    #[inline]
    fn check_serving(&self, select_phase: impl FnOnce(DrainPhase) -> DrainPhase) -> Result<(), OperationError> {
        if self.detached.is_some() {
            return Ok(());
        }
        get_serving_context(&self.cluster, select_phase(self.drain_phase), Time::default()).map(drop)
    }

    /// Like [`Self::open_roles`], after [`Self::check_serving`].
    #[inline]
    fn open_serving_roles(
        &mut self,
        now: Time,
        select_phase: impl FnOnce(DrainPhase) -> DrainPhase,
    ) -> Result<(&mut MemberRoles, Context<'_>), OperationError> {
        self.check_serving(select_phase)?;
        let (roles, context) = self.open_roles(now);
        Ok((roles, context.expect("a peer that serves is admitted")))
    }

    /// Moves the core to a worker that another thread can run with the UDP socket. Returns `None` unless the peer serves
    /// and its core is attached.
    ///
    /// The driver must run the worker after `worker_waker` is woken, for datagrams, at the core's timeout and on progress of
    /// the storages and the shards. After `peer_waker` is woken, it must call [`Self::flush`]. The core starts out borrowed.
    pub fn detach_core(&mut self, now: Time, worker_waker: Waker, peer_waker: Waker) -> Option<CoreWorker> {
        self.require_serving().ok().filter(|()| self.detached.is_none())?;
        let context = OwnedContext::from_context(&self.cluster.get_context(now)?);
        let (roles, mailbox) = self.detach_member(&context.as_context(), worker_waker, peer_waker);
        let slot = Arc::new(CoreSlot { core: Mutex::new(None), is_borrowed: true.into(), has_ended: false.into() });
        self.detached = Some(Detached::new(roles, context, slot.clone(), mailbox.clone()).into());
        Some(CoreWorker { slot, mailbox })
    }

    /// Returns a borrowed core to its worker. It must precede each wait of the driver.
    #[inline]
    pub fn release_core(&mut self) {
        if let Some(detached) = &self.detached {
            self.core.take().into_iter().for_each(|core| detached.return_core(core));
        }
    }

    /// Takes a detached core back, which ends its worker. [`Self::flush`] must follow.
    pub fn attach_core(&mut self, now: Time) {
        let _: &PeerCore = self;
        let Some(mut detached) = self.detached.take() else { return };
        detached.end_worker();
        self.exchange_member_batches(now);
        self.submit_member_inputs(now);
        detached.context.now = now;
        // The first pass ends the batch that was taken earlier.
        for _ in 0..2 {
            detached.take_inputs();
            detached.handle_inputs(usize::MAX, |_, _, body| self.queue_local_multicast(body));
        }
        self.attach_member(detached.roles);
    }

    /// Returns whether the core runs on a worker.
    #[inline]
    pub fn is_core_detached(&self) -> bool {
        self.detached.is_some()
    }

    /// Runs the due timers and the work that inputs and storage progress have made possible. Events go to `sink`.
    #[inline]
    pub fn flush(&mut self, now: Time, sink: &mut dyn EventSink) {
        match &mut self.detached {
            Some(detached) => detached.flush(now, sink),
            None => self.deref_mut().flush(now, sink),
        }
    }

    /// Returns when [`Self::flush`] must run next. Call it after [`PeerCore::poll_transmit`], which starts timers.
    #[inline]
    pub fn poll_timeout(&self) -> Option<Time> {
        self.detached.as_ref().map_or_else(|| self.deref().poll_timeout(), |detached| detached.poll_timeout())
    }

    /// Returns whether the readiness, the directory, the storages or a reason to exit may have changed since the last call.
    /// A delivery changes none of them, so a driver need not read that memory after one. With a detached core, it is true
    /// after a change of the directory or a read of a backup, and every 25 ms.
    #[inline]
    pub fn take_status_change(&mut self) -> bool {
        match &mut self.detached {
            Some(detached) => std::mem::take(&mut detached.is_status_due),
            None => std::mem::take(&mut self.has_status_input),
        }
    }

    /// The peer's permanent name.
    #[inline]
    pub fn peer_id(&self) -> PeerId {
        self.detached.as_ref().map_or_else(|| self.deref().peer_id(), |detached| detached.context.local_id)
    }

    /// Returns the member's directory, once the peer is admitted. That of a detached core may be newer.
    #[inline]
    pub fn get_directory(&self) -> Option<&Directory> {
        self.detached
            .as_ref()
            .map_or_else(|| self.deref().get_directory(), |detached| Some(&detached.context.directory))
    }

    /// Returns the version at which this peer was last decommissioned, once it is admitted again.
    #[inline]
    pub fn get_decommission_version(&self) -> Option<DirectoryVersion> {
        (self.detached.as_ref())
            .map_or_else(|| self.cluster.get_decommission_version(), |detached| detached.decommission_version)
    }

    /// Returns whether this peer is fetching a backlog at a rate that the round-trip time limits.
    pub fn is_catching_up(&self) -> bool {
        self.get_member_roles().member.is_catching_up()
    }

    /// Refuses new requests and starts handing over the roles, with the core attached. [`PeerCore::is_drained`] becomes true
    /// within 7 s.
    pub fn begin_drain(&mut self, now: Time) {
        self.attach_core(now);
        self.begin_handover(now);
    }

    /// Returns the peer's state and counters.
    pub fn get_status(&self) -> PeerStatus {
        let (mut status, roles) = (self.get_core_status(), self.get_member_roles());
        let counters = &mut status.counters;
        add_counters(counters, "edge", roles.edge.as_ref().map(|edge| edge.statistics()).unwrap_or_default());
        add_counters(counters, "member", roles.member.statistics());
        *counters.entry("peer_malformed_frame_count".into()).or_default() += roles.malformed_multicast_count;
        status
    }
}
