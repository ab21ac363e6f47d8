//! The processes that answer but cannot serve this one. They stop nothing: they are logged, named in the status, and
//! asked again, because their operator may replace them.

use listcast_directory::ProtocolRange;
use listcast_directory::control::Refusal;
use listcast_wire::Time;
use std::fmt::Write;
use std::net::SocketAddr;
use std::time::Duration;

/// Further obstacles are ignored until one has expired, which bounds the log's rate.
const MAX_OBSTACLE_COUNT: usize = 8;
const OBSTACLE_LIFETIME: Duration = Duration::from_secs(60);

/// Why another process cannot serve this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// It has no protocol version in common with this process.
    #[error("supports protocol version {remote}, and this node version {local}: follow the changelog's upgrade steps")]
    OtherVersion {
        /// The versions of this process.
        local: ProtocolRange,
        /// The versions of the other one.
        remote: ProtocolRange,
    },
    /// It has another cluster ID or final ID.
    #[error("belongs to another cluster than this node's data directory, or to a predecessor or successor of it")]
    OtherCluster,
    /// It acts as a leader, and refuses this process.
    #[error("refuses this node: {0}")]
    Refused(Refusal),
}

#[derive(Default)]
pub(crate) struct Obstacles {
    /// Each with the time at which it was logged.
    entries: Vec<(SocketAddr, Obstacle, Time)>,
}

impl Obstacles {
    pub fn record_obstacle(&mut self, now: Time, address: SocketAddr, obstacle: Obstacle) {
        self.release_expired(now);
        if self.entries.len() < MAX_OBSTACLE_COUNT && !self.contains_address(address) {
            tracing::error!("the peer at {address} {obstacle}");
            self.entries.push((address, obstacle, now));
        }
    }

    fn contains_address(&self, address: SocketAddr) -> bool {
        self.entries.iter().any(|&(other, ..)| other == address)
    }

    pub fn release_expired(&mut self, now: Time) {
        self.entries.retain(|&(.., time)| now - time < OBSTACLE_LIFETIME);
    }

    /// Appends the obstacles to `reason`, which says why the process is not ready.
    pub fn extend_reason(&self, mut reason: String) -> String {
        for (address, obstacle, _) in &self.entries {
            write!(reason, "; the peer at {address} {obstacle}").expect("writing to a String cannot fail");
        }
        reason
    }
}
