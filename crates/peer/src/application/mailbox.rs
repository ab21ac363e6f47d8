//! The batches that a detached core and the member's roles exchange.

use super::roles::MemberState;
use crate::shards::append_batch;
use listcast_directory::{Directory, DirectoryUpdate, NetworkConditions};
use listcast_group::protocol::ToMember;
use listcast_group::{GroupName, OperationError};
use listcast_member::MemberOutput;
use listcast_wire::{DestinationSet, DirectoryVersion, Endpoint};
use std::sync::{Mutex, MutexGuard};
use std::task::Waker;

/// At either limit the core takes no further input. So a backlog forms in the socket, as it does with one thread.
const MAX_QUEUED_INPUT_COUNT: usize = 4096;
pub(super) const MAX_QUEUED_BODY_BYTES: usize = 512 << 10;

/// A group whose multicast waits for all its next hops.
pub(crate) struct Pause {
    pub group: GroupName,
    pub next_hops: Vec<Endpoint>,
    pub delivered_bytes: usize,
}

pub(crate) enum Input {
    FromShard(Endpoint, ToMember),
    /// Has this many of the next bytes of [`InputBatch::bodies`].
    Multicast(usize),
    Directory(Box<(Directory, Endpoint, DirectoryUpdate)>),
    Pause(Pause),
    /// The link to a next hop of a pause has no backlog any more.
    BacklogEnded(Endpoint),
    /// The driver should read the core's results now, because a backup waits for each before its next read.
    ExportFinished,
}

#[derive(Default)]
pub(crate) struct InputBatch {
    pub inputs: Vec<Input>,
    pub bodies: Vec<u8>,
}

impl InputBatch {
    /// Moves all of `batch` to the end.
    pub fn append(&mut self, batch: &mut Self) {
        append_batch(&mut self.inputs, &mut batch.inputs);
        append_batch(&mut self.bodies, &mut batch.bodies);
    }

    pub fn is_full(&self) -> bool {
        self.inputs.len() >= MAX_QUEUED_INPUT_COUNT || self.bodies.len() >= MAX_QUEUED_BODY_BYTES
    }
}

pub(crate) enum Output {
    Message(MemberOutput),
    /// The destinations of the trace with this token.
    Destinations(u64, Result<DestinationSet, OperationError>),
    NeededDirectory(Endpoint, DirectoryVersion),
}

impl Output {
    /// Returns the next output of `member`.
    #[inline]
    pub fn poll(member: &mut listcast_member::Member) -> Option<Self> {
        (member.poll_output().map(Self::Message))
            .or_else(|| member.poll_destinations().map(|(token, result)| Self::Destinations(token, result)))
            .or_else(|| member.poll_needed_directory().map(|(from, version)| Self::NeededDirectory(from, version)))
    }
}

/// Each side's queue, and the latest of its state that the other reads.
pub(crate) struct Batches {
    pub inputs: InputBatch,
    pub conditions: NetworkConditions,
    pub decommission_version: Option<DirectoryVersion>,
    /// Its size is bounded by the member's windows.
    pub outputs: Vec<Output>,
    pub state: MemberState,
}

/// A side wakes the other when it has added to an empty queue, or has emptied a full one.
pub(crate) struct Mailbox {
    pub batches: Mutex<Batches>,
    pub worker_waker: Waker,
    pub peer_waker: Waker,
}

impl Mailbox {
    pub fn lock_batches(&self) -> MutexGuard<'_, Batches> {
        self.batches.lock().expect("an exchange of batches does not panic")
    }
}
