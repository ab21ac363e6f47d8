//! What each token may do.

use listcast_group::{ErrorCode, OperationError};
use std::collections::BTreeMap;

/// A node's tokens.
pub type Tokens = BTreeMap<Role, String>;

/// The rights of a token. Each role includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Reads metrics, status, peers and group summaries.
    Monitor,
    /// Reads who is a member of a group and starts traces, but reads no payload or receipts.
    Dashboard,
    /// Acts as the node's peer.
    Application,
    /// Changes the cluster, and acts as an admin of any group.
    Operator,
}

impl Role {
    /// All roles in ascending order.
    pub const ALL: [Self; 4] = [Self::Monitor, Self::Dashboard, Self::Application, Self::Operator];

    /// Returns the name of the file in a data directory that holds the role's token.
    pub const fn token_file_name(self) -> &'static str {
        match self {
            Self::Monitor => "monitor.token",
            Self::Dashboard => "dashboard.token",
            Self::Application => "api.token",
            Self::Operator => "operator.token",
        }
    }

    /// Returns the lowest role that may use a route, which is the operator unless a rule lists it. `path` is percent-encoded, and may have a query.
    pub fn required_for(method: &str, path: &str) -> Self {
        let segments: Vec<_> = path.split('?').next().unwrap_or(path).split('/').skip(1).take(4).collect();
        match (matches!(method, "GET" | "HEAD"), segments.as_slice()) {
            (true, ["v1", "groups", _, "messages" | "state" | "receipts"])
            | (false, ["v1", "groups", ..] | ["v1", "unread-counts"]) => Self::Application,
            (true, ["v1", "groups", _, "members" | "trace"] | ["v1", "namespaces"]) => Self::Dashboard,
            (
                true,
                ["healthz" | "livez" | "metrics"]
                | ["v1", "status" | "stream" | "openapi.json" | "cluster" | "peers" | "absent-peers" | "groups"]
                | ["v1", "cluster", "settings" | "upgrade"]
                | ["v1", "groups", _]
                | ["v1", "groups", _, "backlog"],
            ) => Self::Monitor,
            _ => Self::Operator,
        }
    }

    /// Returns the number of open connections, of at most `max_count`, from which one with this role is refused.
    pub fn get_connection_limit(self, max_count: usize) -> usize {
        if self < Self::Application { max_count - max_count / 4 } else { max_count }
    }

    /// Refuses as `forbidden` unless this role includes `required_role`.
    pub fn require(self, required_role: Self) -> Result<(), OperationError> {
        if self >= required_role {
            return Ok(());
        }
        let (required_file, file) = (required_role.token_file_name(), self.token_file_name());
        let message = format!("the request needs the token of {required_file}, and has that of {file}");
        Err(OperationError::refused(ErrorCode::Forbidden, message))
    }
}
