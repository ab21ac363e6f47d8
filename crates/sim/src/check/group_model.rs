//! The sequential specification of one group. It shares no code with the shard.

use std::collections::BTreeMap;

use listcast_group::{ErrorCode, Response, Sequence};

use crate::history::{Action, Call, PeerNumber};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct GroupModel {
    /// The creator, or `None` while the group does not exist.
    admin: Option<PeerNumber>,
    is_open: bool,
    pub last_sequence: Sequence,
    /// The first sequence of each current member.
    pub members: BTreeMap<PeerNumber, Sequence>,
    /// The last sequence of each peer's latest ended membership.
    former_members: BTreeMap<PeerNumber, Sequence>,
}

impl GroupModel {
    /// Returns the code that denies `call` in this state, if any.
    pub fn find_denial(&self, call: &Call) -> Option<ErrorCode> {
        let Some(admin) = self.admin else {
            return (!matches!(call.action, Action::Create { .. })).then_some(ErrorCode::GroupNotFound);
        };
        let is_member = self.members.contains_key(&call.peer);
        let (is_allowed, code) = match call.action {
            Action::Create { .. } => return Some(ErrorCode::GroupExists),
            Action::Delete => (false, ErrorCode::Forbidden),
            Action::Join { peer } => (peer == call.peer && (self.is_open || is_member), ErrorCode::Forbidden),
            Action::Leave { peer } => (peer == call.peer, ErrorCode::Forbidden),
            Action::Send { .. } => (is_member, ErrorCode::NotMember),
            Action::Ack { .. } | Action::Describe => return None,
        };
        (!is_allowed && call.peer != admin).then_some(code)
    }

    /// Applies `call`, which is not denied, and returns whether that explains its response, if it has one.
    pub fn apply_call(&mut self, call: &Call) -> bool {
        let (last_sequence, first_sequence) = (self.last_sequence, self.last_sequence + 1);
        let response = call.get_response();
        let expected = match &call.action {
            Action::Create { members, is_open } => {
                (self.admin, self.is_open) = (Some(call.peer), *is_open);
                self.members = members.iter().map(|peer| (*peer, first_sequence)).collect();
                Response::Created { first_sequence }
            }
            Action::Delete => {
                self.admin = None;
                self.former_members
                    .extend(std::mem::take(&mut self.members).into_keys().map(|peer| (peer, last_sequence)));
                Response::Deleted { last_sequence }
            }
            Action::Join { peer } => {
                Response::Joined { first_sequence: *self.members.entry(*peer).or_insert(first_sequence) }
            }
            Action::Leave { peer } => {
                if self.members.remove(peer).is_some() {
                    self.former_members.insert(*peer, last_sequence);
                } else if response == Some(&Response::Left { last_sequence: 0 }) {
                    // The shard may forget a membership that has ended.
                    return true;
                }
                Response::Left { last_sequence: self.former_members.get(peer).copied().unwrap_or(0) }
            }
            Action::Send { .. } => {
                self.last_sequence = first_sequence;
                Response::Sent { sequence: first_sequence }
            }
            Action::Ack { sequence } => Response::Acked { sequence: *sequence },
            Action::Describe => {
                let expected = (self.member_count(), last_sequence, self.is_open);
                return matches!(response, Some(Response::Group(info))
                    if (info.member_count, info.last_sequence, info.is_open) == expected);
            }
        };
        response.is_none_or(|response| *response == expected)
    }

    fn member_count(&self) -> u32 {
        self.members.len() as u32
    }
}
