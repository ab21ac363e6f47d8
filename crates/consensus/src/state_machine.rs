//! What the log replicates.

use crate::FinalId;
use listcast_wire::{DecodeError, PeerId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

/// Replicated or stored bytes are unusable.
#[derive(Debug, thiserror::Error)]
pub enum ConsensusError {
    /// The bytes cannot be decoded.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The decoded value breaks an invariant.
    #[error("{0}")]
    Invalid(String),
    /// A release that has missed an activation has encoded the snapshot, and has dropped the fields that it does not know.
    #[error("an earlier release has written the snapshot after an activation")]
    OutdatedEncoder,
}

impl ConsensusError {
    /// Returns [`Self::Invalid`] with the text of `cause`.
    pub fn from_cause(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }
}

/// A log of format 1, with all its entries applied.
pub struct ImportedLog<M> {
    /// The state after the last entry.
    pub state: M,
    /// The term of the last entry.
    pub last_term: u64,
    /// The index of the last entry.
    pub last_index: u64,
    /// The voters at the stored commit index.
    pub committed_voters: BTreeSet<PeerId>,
    /// The voters after the last entry.
    pub last_voters: BTreeSet<PeerId>,
    /// The final ID for a log with several voters. All members must derive the same one.
    pub final_id: FinalId,
}

/// One version of one history of the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPosition {
    /// The ID of the last generation that has started.
    pub generation_id: u64,
    /// The version.
    pub version: u64,
}

/// The start of a successor cluster, which may lose the end of its predecessor's history.
#[derive(Clone, Copy, Debug)]
pub struct Loss {
    /// The final ID of the successor.
    pub final_id: FinalId,
    /// The Unix time at which an operator has accepted the loss.
    pub wall_time: Duration,
}

/// A deterministic function of a sequence of commands.
pub trait StateMachine: Sized {
    /// What applying a command publishes.
    type Output;

    /// Applies a non-empty `command`.
    fn apply_command(&mut self, command: &[u8], outputs: &mut Vec<Self::Output>) -> Result<(), ConsensusError>;

    /// Records the start of a generation. A recovery that may lose commands has a `loss`.
    fn start_generation(
        &mut self,
        generation_id: u64,
        loss: Option<Loss>,
        outputs: &mut Vec<Self::Output>,
    ) -> Result<(), ConsensusError>;

    /// Returns the version that would be published after `commands`. It never decreases.
    fn get_version_after<'a>(&self, commands: impl Iterator<Item = &'a [u8]>) -> u64;

    /// Returns the position of this state, once it has the final ID.
    fn get_history_position(&self) -> Option<HistoryPosition>;

    /// Returns whether this state is at `position`, of the same group, or descends from it.
    fn has_ancestor(&self, position: HistoryPosition) -> bool;

    /// Returns the version at which the last generation with a [`Loss`] has started, or 0.
    fn get_restored_version(&self) -> u64;

    /// Returns the last recorded address of `peer_id`.
    fn find_address(&self, peer_id: &PeerId) -> Option<SocketAddr>;

    /// Appends the encoding of the whole state to `buffer`.
    fn encode_snapshot(&self, buffer: &mut Vec<u8>);

    /// Decodes the result of [`Self::encode_snapshot`].
    fn decode_snapshot(bytes: &[u8]) -> Result<Self, ConsensusError>;

    /// Converts a checkpoint, which may be empty, and the records after it from format 1.
    fn import_log(checkpoint: &[u8], records: &[Vec<u8>]) -> Result<Option<ImportedLog<Self>>, ConsensusError>;
}
