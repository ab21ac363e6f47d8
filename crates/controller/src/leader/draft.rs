//! The batch being planned, with the directory as that batch would leave it.

use crate::ControllerOutput;
use crate::output::OutputQueue;
use crate::state::{Batch, find_peer};
use listcast_directory::control::{FromController, Recipient, Refusal, Sender};
use listcast_directory::{Change, DeltaError, Directory, Release};
use listcast_wire::{Endpoint, PeerIndex, Time};

pub(super) struct Draft {
    pub now: Time,
    pub directory: Directory,
    /// The changes of the next delta, which `directory` does not show yet.
    pub changes: Vec<Change>,
    pub batch: Batch,
    /// Messages that reveal the batch, and so wait until it commits.
    withheld_messages: Vec<ControllerOutput>,
}

impl Draft {
    pub fn new(now: Time, directory: Directory) -> Self {
        Self { now, directory, changes: Vec::new(), batch: Batch::default(), withheld_messages: Vec::new() }
    }

    /// Adopts the equal committed directory, so that the two share their memory.
    pub fn begin_batch(&mut self, now: Time, committed_directory: &Directory) {
        debug_assert_eq!(&self.directory, committed_directory);
        (self.now, self.directory) = (now, committed_directory.clone());
    }

    /// Turns the pending changes into a delta of the batch.
    pub fn apply_changes(&mut self) -> Result<(), DeltaError> {
        if !self.changes.is_empty() {
            self.batch.deltas.push(self.directory.apply_changes(std::mem::take(&mut self.changes))?);
        }
        Ok(())
    }

    pub fn send_message(&mut self, to: impl Into<Recipient>, message: FromController) {
        self.withheld_messages.push(ControllerOutput::ToPeer { to: to.into(), message });
    }

    pub fn release_messages(&mut self, outputs: &mut OutputQueue) {
        outputs.extend(std::mem::take(&mut self.withheld_messages));
    }

    /// Returns the endpoint of `sender`, if it is the current process of its identity.
    pub fn find_endpoint(&self, sender: &Sender) -> Result<Endpoint, Refusal> {
        match find_peer(&self.directory, &sender.peer_id) {
            Some((index, record)) if record.exchange_key == sender.exchange_key => {
                // It may have been down at an activation.
                check_release(&self.directory, self.directory.get_release(index)).map(|()| record.get_endpoint(index))
            }
            Some(_) => Err(Refusal::Superseded),
            None if self.directory.is_revoked(&sender.peer_id) => Err(Refusal::Revoked),
            None => Err(Refusal::NotAdmitted),
        }
    }
}

/// Fails unless `release` supports the active protocol version.
pub(super) fn check_release(directory: &Directory, release: Release) -> Result<(), Refusal> {
    let version = directory.active_version();
    release.protocols.contains(version).then_some(()).ok_or(Refusal::UnsupportedVersion(version))
}

/// Returns the current process of the peer at `index` as a recipient, if it is live.
pub(super) fn find_recipient(directory: &Directory, index: PeerIndex) -> Option<Recipient> {
    let record = directory.get_peer(index).filter(|record| record.is_live())?;
    Some(Recipient { address: record.address, endpoint: Some(record.get_endpoint(index)) })
}
