//! The replica floor of one shard, with one tracked message. Epoch changes are atomic, and may drop or add any hosts
//! at any step, which covers stops in any order and at any pace.
use crate::{Options, has_read_quorum, list_subsets, sort_nodes};
use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    members: u8,
    intact: u8,   // Hosts with any log of this shard.
    tails: u8,    // Hosts whose log position covers the message.
    payloads: u8, // Hosts whose backlog has the message.
    erased: u8,   // Erased hosts that have no complete copy again.
    stale: u8,    // The same for rolled-back hosts.
    is_saved: bool,
}

pub struct Shard(pub Options);

impl Shard {
    fn can_recover(&self, &State { members, intact, .. }: &State, responders: u8, trusted: u8) -> bool {
        has_read_quorum(members, self.0.write_quorum.min(members.count_ones()), responders & intact, trusted)
    }

    /// Without any `lost_count` hosts, erased ones included, the shard recovers, has the payload and reaches its floor.
    fn can_restart(&self, state: &State, lost_count: u32, trusted: u8) -> bool {
        list_subsets((1 << self.0.nodes) - 1, lost_count..=lost_count).all(|lost| {
            let is_complete =
                self.0.nodes - lost_count >= self.0.floor && (!state.is_saved || state.payloads & !lost != 0);
            (state.erased | state.stale & trusted) & !lost != 0
                || is_complete && self.can_recover(state, !lost, trusted)
        })
    }
}

impl Model for Shard {
    type State = State;
    type Action = (&'static str, State);

    fn init_states(&self) -> Vec<State> {
        vec![State { members: (1 << self.0.members) - 1, intact: (1 << self.0.members) - 1, ..State::default() }]
    }

    fn actions(&self, &state: &State, actions: &mut Vec<Self::Action>) {
        let State { members, intact, tails, payloads, erased, stale, is_saved } = state;
        let list_quorums = |members: u8| list_subsets(members, self.0.write_quorum.min(members.count_ones())..=7);
        for quorum in list_quorums(members).filter(|quorum| !is_saved && quorum & !intact == 0) {
            actions.push(("save", State { tails: quorum, payloads: quorum, is_saved: true, ..state }));
        }
        for members in list_subsets((1 << self.0.nodes) - 1, self.0.floor..=self.0.members) {
            for quorum in list_quorums(members).filter(|_| self.can_recover(&state, u8::MAX, !stale)) {
                let tails = if is_saved { tails | quorum } else { 0 };
                actions.push(("reconfigure", State { members, intact: intact | quorum, tails, ..state }));
            }
        }
        let (current, complete) = if is_saved { (tails, payloads) } else { (intact, intact) };
        for host in list_subsets((1 << self.0.nodes) - 1, 1..=1) {
            let cleared = State { tails: tails & !host, payloads: payloads & !host, stale: stale & !host, ..state };
            actions.push(("erase", State { intact: intact & !host, erased: erased | host, ..cleared }));
            if (stale | host).count_ones() <= self.0.rollbacks {
                actions.push(("roll back", State { intact: intact | host, stale: stale | host, ..cleared }));
            }
            // The record of complete copies may still include a member with a disk fault.
            if members & host == 0 && members & !(complete | erased | stale) == 0 {
                actions.push(("delete copy", State { intact: intact & !host, ..cleared }));
            } else if members & current & host != 0 && complete != 0 {
                let (payloads, erased, stale) = (payloads | tails & host, erased & !host, stale & !host);
                actions.push(("copy backlog", State { payloads, erased, stale, ..state }));
            }
        }
    }

    fn next_state(&self, _: &State, (_, mut state): Self::Action) -> Option<State> {
        if let (false, State { members, intact, tails, payloads, erased, stale, .. }) = (self.0.trace, &mut state) {
            sort_nodes(&mut [members, intact, tails, payloads, erased, stale]);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("every recovery keeps the message", |model, state| {
                !state.is_saved || !model.can_recover(state, !state.tails, !state.stale)
            }),
            Property::<Self>::always("absent nodes", |model, state| model.can_restart(state, model.0.absent, 0)),
            Property::<Self>::always("lost disks", |model, state| model.can_restart(state, model.0.lost, u8::MAX)),
        ]
    }
}
