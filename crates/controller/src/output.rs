//! What a controller asks its driver to do.

use crate::ConsensusMessage;
use listcast_directory::Delta;
use listcast_directory::control::{FromController, Recipient};
use listcast_wire::Lane;
use std::collections::VecDeque;
use std::net::SocketAddr;

/// An action for the driver. A message may be addressed to the local peer.
#[derive(Clone, Debug)]
pub enum ControllerOutput {
    /// A message for a peer's cluster role, to be sent on [`Lane::Control`].
    ToPeer {
        /// The peer.
        to: Recipient,
        /// The message.
        message: FromController,
    },
    /// A message for the [`crate::Controller`] of the peer at `address`, which need not be admitted.
    ToController {
        /// The peer's address.
        address: SocketAddr,
        /// The lane to use.
        lane: Lane,
        /// The message.
        message: ConsensusMessage,
    },
    /// A committed directory change. Versions are skipped when a snapshot is installed.
    Delta {
        /// The change.
        delta: Delta,
        /// Whether this controller is the leader, which spreads the delta.
        is_leader: bool,
    },
}

/// Holds the outputs of one batch of inputs. The driver drains it after each flush.
pub(crate) type OutputQueue = VecDeque<ControllerOutput>;
