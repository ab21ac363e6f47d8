//! Who a caller is, and what it may do. All rules for commands and operations are here.
//!
//! No `match` has a wildcard, so a new command or operation does not compile without its rule.

use crate::sessions::is_absence_ack;
use listcast_auth::{Role, derive_scoped_id};
use listcast_directory::Right::{Admin, Join, Read, Send};
use listcast_directory::{ClusterToken, Right, Rights, TokenId};
use listcast_frames::Command;
use listcast_group::{ErrorCode, GroupName, Operation, OperationError, Request};
use listcast_wire::PeerId;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

const ANY_RIGHT: &[Right] = &[Send, Read, Join, Admin];
const SUBSCRIBER_RULE: Rule = (Role::Application, &[Read]);

/// The rights that an adapter has established for its client.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The role of the client's token. A token of the cluster has [`Role::Application`].
    pub role: Role,
    /// The token of the cluster, which limits that role.
    pub grant: Option<Arc<TokenGrant>>,
}

/// A token of the cluster that is in use. Its connections share it.
#[derive(Debug)]
pub struct TokenGrant {
    /// The token's ID.
    pub id: TokenId,
    /// Its prefix and its rights.
    pub token: ClusterToken,
    /// Set by the adapter once the token is revoked or has expired.
    pub is_revoked: AtomicBool,
}

/// The lowest role of a node's token, and the rights of which a cluster's token needs one.
type Rule = (Role, &'static [Right]);

fn get_operation_rule(operation: &Operation, local_id: PeerId) -> Rule {
    match operation {
        Operation::Send { .. }
        | Operation::SendWithOptions { .. }
        | Operation::SendLeased { .. }
        | Operation::SendTransient { .. } => (Role::Application, &[Send]),
        Operation::Ack { .. }
        | Operation::ReadMessages { .. }
        | Operation::ReadMessagesBefore { .. }
        | Operation::CountUnread(_)
        | Operation::ReadState { .. }
        | Operation::GetReceipts { .. } => (Role::Application, &[Read]),
        Operation::DeleteMessage { .. } => (Role::Application, &[Send, Admin]),
        Operation::ListMembers { .. } => (Role::Dashboard, &[Read, Admin]),
        Operation::ListGroups(query) if query.member.is_some() => (Role::Dashboard, &[Read, Admin]),
        Operation::Describe | Operation::DescribeBacklog | Operation::ListGroups(_) => (Role::Monitor, &[Read, Admin]),
        Operation::Join { peer } | Operation::Leave { peer } if peer.is_none_or(|peer| peer == local_id) => {
            (Role::Application, &[Join, Admin])
        }
        Operation::Join { .. }
        | Operation::Leave { .. }
        | Operation::Create { .. }
        | Operation::CreateWithOptions { .. }
        | Operation::JoinOrCreate { .. }
        | Operation::Delete
        | Operation::Update(_)
        | Operation::Purge
        | Operation::SetAdmin { .. }
        | Operation::ReplaceAdmins { .. } => (Role::Application, &[Admin]),
        // Only an edge makes these calls. The peer refuses them from every application.
        Operation::Device(_) | Operation::DeviceAcks(_) => (Role::Application, &[]),
    }
}

impl From<Role> for Identity {
    fn from(role: Role) -> Self {
        Self { role, grant: None }
    }
}

impl From<Arc<TokenGrant>> for Identity {
    fn from(grant: Arc<TokenGrant>) -> Self {
        Self { role: Role::Application, grant: Some(grant) }
    }
}

impl Identity {
    /// Returns whether the caller acts as an admin of the group of `operation`, which must be authorized.
    pub(crate) fn acts_as_admin(&self, operation: &Operation) -> bool {
        match &self.grant {
            // Without `admin`, only a join of the local peer is authorized.
            Some(grant) => grant.token.rights.contains(Admin) || matches!(operation, Operation::Join { .. }),
            None => self.role == Role::Operator,
        }
    }

    /// Returns the ID of the caller's token, if that is a token of the cluster.
    pub(crate) fn get_token_id(&self) -> Option<std::num::NonZeroU64> {
        self.grant.as_ref().and_then(|grant| grant.id.try_into().ok())
    }

    /// Returns whether the caller's token has been revoked, or has expired.
    pub fn is_revoked(&self) -> bool {
        self.grant.as_ref().is_some_and(|grant| grant.is_revoked.load(Ordering::Relaxed))
    }

    /// Returns the start of every group name that the caller may use.
    pub fn get_prefix(&self) -> &str {
        self.grant.as_ref().map_or("", |grant| &grant.token.prefix)
    }

    /// Returns the ID under which the peer knows the caller's `subscriber_id`. No ID of another prefix maps to it, so a
    /// team cannot replace another's subscription by naming its ID.
    pub fn scope_subscriber_id(&self, subscriber_id: Option<u64>) -> Option<u64> {
        subscriber_id.map(|id| if self.get_prefix().is_empty() { id } else { derive_scoped_id(self.get_prefix(), id) })
    }

    /// Refuses as `forbidden` unless the caller may give `command` to the peer `local_id`. It narrows a list or a
    /// subscription to the caller's prefix.
    #[inline]
    pub fn authorize(&self, command: &mut Command, local_id: PeerId) -> Result<(), OperationError> {
        match command {
            Command::Request { request: Request { group, operation, .. }, .. } => {
                self.require_rule(get_operation_rule(operation, local_id))?;
                if let (Operation::DeleteMessage { requires_sender, .. }, Some(grant)) = (&mut *operation, &self.grant)
                {
                    *requires_sender |= !grant.token.rights.contains(Admin);
                }
                match *operation {
                    Operation::ListGroups(ref mut query) => self.narrow_prefix(&mut query.prefix),
                    Operation::CountUnread(ref cursors) => {
                        cursors.iter().try_for_each(|(name, _)| self.require_name(name.as_str()))
                    }
                    Operation::Ack { sequence, event_id } if is_absence_ack(group, (sequence, event_id)) => Ok(()),
                    _ => self.require_name(group.as_str()),
                }
            }
            Command::Hello | Command::Heartbeat { .. } | Command::Status => {
                self.require_rule((Role::Monitor, ANY_RIGHT))
            }
            Command::Cluster => self.require_rule((Role::Monitor, &[])),
            Command::Trace(group) => self.require_groups((Role::Dashboard, &[Read, Admin]), [&*group]),
            Command::Ack { group, sequence, event_id } => self
                .require_groups(SUBSCRIBER_RULE, (!is_absence_ack(group, (*sequence, *event_id))).then_some(&*group)),
            Command::FlushAcks { groups, .. } => self.require_groups(SUBSCRIBER_RULE, groups.iter().flatten()),
            Command::Subscribe(subscribe) => {
                self.require_groups(SUBSCRIBER_RULE, subscribe.cursors.iter().map(|(group, _)| group))?;
                subscribe.subscriber_id = self.scope_subscriber_id(subscribe.subscriber_id);
                self.narrow_prefix(&mut subscribe.prefix)
            }
            Command::Release(release) => {
                release.subscriber_id = self.scope_subscriber_id(release.subscriber_id);
                self.require_groups(SUBSCRIBER_RULE, [&release.group])
            }
            // A page of cursors takes effect as a part of a `Subscribe`.
            Command::Cursors(_) | Command::Credit { .. } | Command::Unsubscribe => self.require_rule(SUBSCRIBER_RULE),
        }
    }

    /// Limits `prefix` to the names that the caller may use. Fails if there are none.
    fn narrow_prefix(&self, prefix: &mut String) -> Result<(), OperationError> {
        if self.get_prefix().starts_with(prefix.as_str()) {
            self.get_prefix().clone_into(prefix);
        }
        self.require_name(prefix)
    }

    fn require_groups<'a>(
        &self,
        rule: Rule,
        groups: impl IntoIterator<Item = &'a GroupName>,
    ) -> Result<(), OperationError> {
        self.require_rule(rule)?;
        groups.into_iter().try_for_each(|group| self.require_name(group.as_str()))
    }

    fn require_name(&self, name: &str) -> Result<(), OperationError> {
        // `memcmp` of an empty string reads through a dangling pointer with a mask, which takes over 100 ns.
        if self.get_prefix().is_empty() || name.starts_with(self.get_prefix()) {
            return Ok(());
        }
        let message = format!("the token covers only the names that start with {:?}, got {name:?}", self.get_prefix());
        Err(OperationError::refused(ErrorCode::Forbidden, message))
    }

    fn require_rule(&self, (role, rights): Rule) -> Result<(), OperationError> {
        let Some(grant) = &self.grant else { return self.role.require(role) };
        if self.is_revoked() {
            let message = format!("the token with the ID {} has been revoked, or has expired", grant.id);
            return Err(OperationError::refused(ErrorCode::Unauthorized, message));
        }
        let required_rights = Rights::from_slice(rights);
        if grant.token.rights.intersects(required_rights) {
            return Ok(());
        }
        let message = match Vec::from_iter(required_rights.iter().map(|(_, name)| name))[..] {
            [] => format!("the request needs the token of the node's {}", role.token_file_name()),
            ref names => format!("the request needs a token with the right {}", names.join(" or ")),
        };
        Err(OperationError::refused(ErrorCode::Forbidden, message))
    }
}
