//! The sequential specification of one group. It shares no code with the shard.

use std::collections::{BTreeMap, BTreeSet};

use listcast_group::{ErrorCode, Response, Sequence};

use crate::history::{Action, Call, PeerNumber};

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
    /// The creator, or `None` while the group does not exist.
    admin: Option<PeerNumber>,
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
                self.members = members.iter().map(|peer| (*peer, Some(first_sequence))).collect();
                Response::Created { first_sequence }
            }
            Action::Delete => {
                self.admin = None;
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

    fn member_count(&self) -> u32 {
        self.members.len() as u32
    }
}
