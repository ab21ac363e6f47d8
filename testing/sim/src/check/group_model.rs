//! The sequential specification of one group. It shares no code with the shard.

use std::collections::{BTreeMap, BTreeSet};

use listcast_group::{ErrorCode, GroupInfo, Response, Sequence};
use listcast_wire::PeerId;

use crate::history::{Action, Call, CallResult, PeerNumber};

/// The first and last sequences that acknowledged joins and leaves have returned, each with the peer that it concerns.
#[derive(Default)]
pub(super) struct ObservedBoundaries {
    first_sequences: BTreeSet<(PeerNumber, Sequence)>,
    last_sequences: BTreeSet<(PeerNumber, Sequence)>,
}

impl ObservedBoundaries {
    pub fn new(calls: &[&Call]) -> Self {
        let mut observed = Self::default();
        for call in calls {
            match (&call.action, call.get_response()) {
                (&Action::Join { peer }, Some(&Response::Joined { first_sequence })) => {
                    observed.first_sequences.insert((peer, first_sequence));
                }
                (&Action::Leave { peer }, Some(&Response::Left { last_sequence })) => {
                    observed.last_sequences.insert((peer, last_sequence));
                }
                _ => {}
            }
        }
        observed
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct GroupModel {
    exists: bool,
    /// The last creator, unless that peer was decommissioned before protocol version 6.
    admin: Option<PeerNumber>,
    /// The last sequence of the deleted groups of this name, whose messages may still be retained.
    pub inherited_sequence: Sequence,
    /// No message up to this one is retained.
    purged_sequence: Sequence,
    /// Whether the name may have idempotency keys, which the operator can purge once its group is deleted.
    may_have_keys: bool,
    retention_ms: Option<u64>,
    max_bytes: Option<u64>,
    /// The `max_bytes` under which the last message was saved, unless the name has had an earlier group.
    enforced_max_bytes: Option<u64>,
    is_open: bool,
    pub last_sequence: Sequence,
    /// The first sequence of each current member, or `None` if it equals that of no response.
    pub members: BTreeMap<PeerNumber, Option<Sequence>>,
    /// The last sequence of each peer's latest ended membership.
    former_members: BTreeMap<PeerNumber, Sequence>,
}

impl GroupModel {
    /// Returns the code that denies `call` in this state, if any.
    pub fn find_denial(&self, call: &Call) -> Option<ErrorCode> {
        match call.action {
            _ if self.exists => {}
            Action::Create { .. } | Action::Decommission { .. } => return None,
            // A deleted group can be purged while it retains a message or a key, which only the result shows.
            Action::Purge { is_operator }
                if (self.last_sequence > self.purged_sequence || (is_operator && self.may_have_keys))
                    && *call.get_result() != CallResult::Refused(ErrorCode::GroupNotFound) => {}
            _ => return Some(ErrorCode::GroupNotFound),
        }
        let is_member = self.members.contains_key(&call.peer);
        let (is_allowed, code) = match call.action {
            Action::Create { .. } => return Some(ErrorCode::GroupExists),
            Action::Delete | Action::Update { .. } => (false, ErrorCode::Forbidden),
            Action::Purge { is_operator } => (is_operator, ErrorCode::Forbidden),
            Action::Join { peer } => (peer == call.peer && (self.is_open || is_member), ErrorCode::Forbidden),
            Action::Leave { peer } => (peer == call.peer, ErrorCode::Forbidden),
            Action::Send { .. } => (is_member, ErrorCode::NotMember),
            _ => return None,
        };
        (!is_allowed && Some(call.peer) != self.admin).then_some(code)
    }

    /// Applies `call`, which is not denied, and returns whether that explains its response, if it has one.
    pub fn apply_call(&mut self, call: &Call, peer_ids: &[PeerId]) -> bool {
        let (last_sequence, first_sequence) = (self.last_sequence, self.last_sequence + 1);
        let response = call.get_response();
        let expected = match &call.action {
            Action::Create { members, is_open } => {
                (self.exists, self.admin, self.is_open) = (true, Some(call.peer), *is_open);
                (self.retention_ms, self.max_bytes, self.enforced_max_bytes) = (None, None, None);
                self.inherited_sequence = last_sequence;
                self.members = members.iter().map(|peer| (*peer, Some(first_sequence))).collect();
                Response::Created { first_sequence }
            }
            Action::Delete => {
                self.exists = false;
                self.former_members
                    .extend(std::mem::take(&mut self.members).into_keys().map(|peer| (peer, last_sequence)));
                Response::Deleted { last_sequence }
            }
            Action::Join { peer } => match *self.members.entry(*peer).or_insert(Some(first_sequence)) {
                Some(first_sequence) => Response::Joined { first_sequence },
                None => return response.is_none(),
            },
            Action::Leave { peer } => {
                if self.members.remove(peer).is_some() {
                    self.former_members.insert(*peer, last_sequence);
                } else if response == Some(&Response::Left { last_sequence: 0 }) {
                    // The shard may forget a membership that has ended.
                    return true;
                }
                Response::Left { last_sequence: self.former_members.get(peer).copied().unwrap_or(0) }
            }
            Action::Send { is_keyed, .. } => {
                self.may_have_keys |= is_keyed;
                self.last_sequence = first_sequence;
                self.enforced_max_bytes = self.max_bytes.filter(|_| self.inherited_sequence <= self.purged_sequence);
                Response::Sent { sequence: first_sequence }
            }
            Action::Ack { .. } | Action::GetReceipts { .. } => return true,
            Action::Describe => return matches!(response, Some(Response::Group(info)) if self.matches_summary(info)),
            Action::ListMembers => {
                let expected: BTreeSet<_> = self.members.keys().map(|&peer| peer_ids[peer]).collect();
                return matches!(response, Some(Response::Members(page))
                    if page.members.iter().map(|member| member.peer_id).eq(expected));
            }
            &Action::Update { retention_ms, max_bytes } => {
                self.retention_ms = retention_ms.unwrap_or(self.retention_ms);
                self.max_bytes = max_bytes.unwrap_or(self.max_bytes);
                Response::Updated
            }
            &Action::Purge { is_operator } => {
                if is_operator || self.inherited_sequence <= self.purged_sequence {
                    self.purged_sequence = last_sequence;
                }
                self.may_have_keys &= self.exists || !is_operator;
                Response::Purged { last_sequence }
            }
            &Action::Decommission { ends_last_admin_role } => {
                self.members.remove(&call.peer);
                self.admin.take_if(|admin| ends_last_admin_role && *admin == call.peer);
                return true;
            }
        };
        response.is_none_or(|response| *response == expected)
    }

    /// Returns the model of a deleted group whose name continues after `last_sequence`.
    pub fn skip_sequences(&self, last_sequence: Sequence) -> Self {
        Self { last_sequence, ..self.clone() }
    }

    /// Erases the first and last sequences that are not in `observed`. They can explain no response, so models that
    /// differ only in them accept the same calls.
    pub fn erase_unobserved_boundaries(&mut self, observed: &ObservedBoundaries) {
        for (&peer, first_sequence) in &mut self.members {
            first_sequence.take_if(|sequence| !observed.first_sequences.contains(&(peer, *sequence)));
        }
        self.former_members.retain(|&peer, sequence| observed.last_sequences.contains(&(peer, *sequence)));
    }

    /// Returns whether `max_bytes` can refuse a send: the group has one, and may retain a message of its own.
    pub fn may_be_full(&self) -> bool {
        self.max_bytes.is_some() && self.last_sequence > self.inherited_sequence.max(self.purged_sequence)
    }

    fn matches_summary(&self, info: &GroupInfo) -> bool {
        (info.member_count as usize, info.last_sequence, info.is_open, info.max_bytes, info.admins.len())
            == (self.members.len(), self.last_sequence, self.is_open, self.max_bytes, self.admin.iter().len())
            && self.retention_ms.is_none_or(|millis| millis == info.retention_ms)
            && info.retained_message_count <= self.last_sequence - self.purged_sequence
            && (info.retained_message_count == 1
                || self.enforced_max_bytes.is_none_or(|limit| info.retained_bytes <= limit))
    }
}
