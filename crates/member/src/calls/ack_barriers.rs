//! A durable ack is no call, so that it never waits behind one. The later calls of its source and group wait for its result.

use super::Calls;
use crate::outbox::Outbox;
use listcast_directory::Context;
use listcast_group::{GroupName, Request, SubscriberId};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct AckBarriers {
    /// The unresolved acks of each group: the source, the ID of the last call before the ack, and its token.
    groups: FxHashMap<GroupName, BTreeSet<(u32, u64, u64)>>,
    tokens: FxHashMap<u64, (GroupName, SubscriberId, u64)>,
}

impl AckBarriers {
    pub fn has_group(&self, group: &GroupName) -> bool {
        self.groups.contains_key(group)
    }

    /// Returns whether the call or the transient send `id` must wait for an earlier ack.
    pub fn holds_call(&self, id: u64, Request { group, source, .. }: &Request) -> bool {
        !self.groups.is_empty()
            && self
                .groups
                .get(group)
                .is_some_and(|acks| acks.range((source.0, 0, 0)..(source.0, id, 0)).next().is_some())
    }
}

impl Calls {
    /// Holds back the calls that follow the ack `request`, until [`Self::remove_ack_barrier`].
    pub fn add_ack_barrier(&mut self, token: u64, Request { group, source, .. }: Request) {
        let barriers = &mut self.ack_barriers;
        barriers.groups.entry(group.clone()).or_default().insert((source.0, self.last_id, token));
        barriers.tokens.insert(token, (group, source, self.last_id));
    }

    pub fn remove_ack_barrier(&mut self, context: &Context, outbox: &mut Outbox, token: u64) {
        let AckBarriers { groups, tokens } = &mut self.ack_barriers;
        let (group, source, previous_call) = tokens.remove(&token).expect("each waiting ack has a barrier");
        let acks = groups.get_mut(&group).expect("a barrier is in its group's set");
        acks.remove(&(source.0, previous_call, token));
        if acks.is_empty() {
            groups.remove(&group);
        }
        self.transients.wake_group(&group);
        self.release_calls(context, outbox, &group);
    }
}
