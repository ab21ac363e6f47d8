//! Who a caller is, and what it may do.

use listcast_auth::Role;
use listcast_frames::Command;
use listcast_group::{Operation, OperationError, Request};

/// The rights that an adapter has established for its client.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The role of the client's token.
    pub role: Role,
}

impl From<Role> for Identity {
    fn from(role: Role) -> Self {
        Self { role }
    }
}

impl Identity {
    /// Returns whether the caller acts as an admin of any group.
    pub fn is_operator(&self) -> bool {
        self.role == Role::Operator
    }

    /// Refuses as `forbidden` unless the caller may give `command`.
    pub fn authorize(&self, command: &Command) -> Result<(), OperationError> {
        match command {
            Command::Request { request, .. } => self.authorize_request(request),
            Command::Hello | Command::Heartbeat { .. } | Command::Status | Command::Cluster => {
                self.role.require(Role::Monitor)
            }
            Command::Trace(_) => self.role.require(Role::Dashboard),
            _ => self.role.require(Role::Application),
        }
    }

    pub(crate) fn authorize_request(&self, request: &Request) -> Result<(), OperationError> {
        self.role.require(match &request.operation {
            Operation::ListMembers { .. } => Role::Dashboard,
            Operation::ListGroups(query) if query.member.is_some() => Role::Dashboard,
            Operation::Describe | Operation::DescribeBacklog | Operation::ListGroups(_) => Role::Monitor,
            _ => Role::Application,
        })
    }
}
