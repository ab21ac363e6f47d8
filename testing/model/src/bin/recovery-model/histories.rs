//! Controllers' logs of several histories (rules 15 and 16). Commits and recoveries are atomic, which the model in
//! `controller.rs` justifies. A run has one old disk or one accepted loss, and a fork gains no voter.
use crate::{Options, has_bit, has_majority, has_read_quorum, list_subsets, sort_nodes};
use arrayvec::ArrayVec;
use stateright::{Model, Property};

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Commit {
    prefix: u8, // This commit and its ancestors.
    generation: u8,
    members: u8,
    is_successor: bool, // Whether it is of the cluster that the accepted loss has started.
    holders: u8,        // Nodes whose log ends with this commit.
    past_holders: u8,   // Nodes whose log has ever ended with it.
}

#[derive(Clone, Default, Hash, PartialEq)]
pub struct State {
    commits: ArrayVec<Commit, 8>,
    head: usize,    // The last commit of the cluster's history. No node's decision reads it.
    superseded: u8, // Nodes that have given up their log.
    moved: u8,      // Nodes that have the successor's secret. They exchange no message with the others.
    has_fault: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Commit { members: u8, quorum: u8 },
    Recover { responders: u8, accepts_loss: bool },
    RollBack { node: u8, commit: usize },
    Enroll { node: u8, commit: usize },
    ExchangeReports { nodes: u8 },
    Move { node: u8 },
}

fn can_replace_log(leader: &Commit, log: &Commit) -> bool {
    log.prefix & !leader.prefix == 0 || (leader.is_successor && !log.is_successor)
}

impl State {
    fn iter_logs(&self, nodes: u8) -> impl Iterator<Item = &Commit> {
        self.commits.iter().filter(move |log| log.holders & nodes & !self.superseded != 0)
    }

    fn are_connected(&self, nodes: u8) -> bool {
        nodes & self.moved == 0 || nodes & !self.moved == 0
    }

    /// Returns whether `log` is of the cluster that the secret of `nodes` names.
    fn is_current(&self, log: &Commit, nodes: u8) -> bool {
        log.is_successor == (nodes & self.moved != 0)
    }

    /// Lets each of `nodes` read the others' reports, and returns their best log.
    fn exchange_reports(&mut self, nodes: u8) -> Option<Commit> {
        let is_superseded = |log: &&Commit| {
            self.iter_logs(nodes).any(|other| {
                let is_old_sole_voter = log.members.count_ones() == 1 && other.members.count_ones() > 1;
                let are_current = self.is_current(log, nodes) && self.is_current(other, nodes);
                are_current && is_old_sole_voter && !can_replace_log(log, other)
            })
        };
        self.superseded |= self.iter_logs(nodes).filter(is_superseded).fold(0, |set, log| set | log.holders & nodes);
        self.iter_logs(nodes).max_by_key(|log| (log.is_successor, log.generation, log.prefix.count_ones())).copied()
    }

    fn store_commit(&mut self, nodes: u8, index: usize) {
        self.commits.iter_mut().for_each(|log| log.holders &= !nodes);
        let Commit { holders, past_holders, .. } = &mut self.commits[index];
        (*holders, *past_holders, self.superseded) =
            (*holders | nodes, *past_holders | nodes, self.superseded & !nodes);
    }

    /// Appends a commit to the history that `template` ends, with the other fields of `template`.
    fn append_commit(&mut self, nodes: u8, template: Commit) {
        let index = self.commits.len();
        self.head = if has_bit(template.prefix, self.head) { index } else { self.head };
        self.commits.push(Commit { prefix: template.prefix | 1 << index, holders: 0, past_holders: 0, ..template });
        self.store_commit(nodes, index);
    }
}

pub struct Histories(pub Options);

impl Model for Histories {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (mut state, members) = (State::default(), (1 << self.0.members) - 1);
        state.append_commit(members, Commit { members, ..Commit::default() });
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (nodes, head) = ((1 << self.0.nodes) - 1, &state.commits[state.head]);
        if state.commits.len() < self.0.entries {
            for quorum in list_subsets(head.holders & !state.superseded, 1..=7) {
                let sets = list_subsets(head.members | quorum, self.0.floor..=7);
                let sets = sets.filter(|&members| has_majority(members, quorum) && has_majority(head.members, quorum));
                actions.extend(sets.map(|members| Action::Commit { members, quorum }));
            }
            for responders in list_subsets(nodes, 1..=7).filter(|&responders| state.are_connected(responders)) {
                actions.push(Action::Recover { responders, accepts_loss: false });
                actions.extend((!state.has_fault).then_some(Action::Recover { responders, accepts_loss: true }));
            }
        }
        let pairs = list_subsets(nodes, 2..=2).filter(|&nodes| state.are_connected(nodes));
        actions.extend(pairs.map(|nodes| Action::ExchangeReports { nodes }));
        if state.moved != 0 {
            actions.extend(list_subsets(nodes & !state.moved, 1..=1).map(|node| Action::Move { node }));
        }
        for (commit, log) in state.commits.iter().enumerate() {
            if !state.has_fault && head.members.count_ones() > 1 {
                let old_holders = list_subsets(log.past_holders & !log.holders, 1..=1);
                actions.extend(old_holders.map(|node| Action::RollBack { node, commit }));
            }
            // Any member may believe that it leads.
            let side = if log.is_successor { state.moved } else { nodes & !state.moved };
            if log.holders & log.members & side & !state.superseded != 0 {
                let is_replaceable = |&node: &u8| state.iter_logs(node).all(|other| can_replace_log(log, other));
                let learners = list_subsets(side & !log.holders, 1..=1).filter(is_replaceable);
                actions.extend(learners.map(|node| Action::Enroll { node, commit }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Commit { members, quorum } => {
                state.append_commit(quorum, Commit { members, ..previous.commits[previous.head] });
            }
            Action::Recover { responders, accepts_loss } => {
                let best = state.exchange_reports(responders)?;
                let logs = || previous.commits.iter().filter(|log| log.holders & responders != 0);
                let generation = logs().map(|log| log.generation).max()? + 1;
                let intact = logs().fold(0, |set, log| set | log.holders & responders);
                if accepts_loss {
                    (state.head, state.moved, state.has_fault) = (best.prefix.ilog2() as usize, responders, true);
                    let members = Some(best.members & responders).filter(|members| members & best.holders != 0)?;
                    state.append_commit(members, Commit { generation, members, is_successor: true, ..best });
                } else if state.is_current(&best, responders)
                    && has_majority(best.members, responders)
                    && has_read_quorum(best.members, best.members.count_ones() / 2 + 1, intact, 0)
                {
                    state.append_commit(best.members & responders, Commit { generation, ..best });
                }
            }
            Action::RollBack { node, commit } => {
                state.store_commit(node, commit);
                state.has_fault = true;
            }
            Action::Enroll { node, commit } => state.store_commit(node, commit),
            Action::ExchangeReports { nodes } => _ = state.exchange_reports(nodes),
            Action::Move { node } => state.moved |= node,
        }
        let mut sets = vec![&mut state.superseded, &mut state.moved];
        for Commit { members, holders, past_holders, .. } in &mut state.commits {
            *past_holders = if state.has_fault { 0 } else { *past_holders };
            sets.extend([members, holders, past_holders]);
        }
        sets.retain(|_| !self.0.trace);
        sort_nodes(&mut sets);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always("the cluster's history has the best log once all nodes answer", |_, state| {
            let best = state.clone().exchange_reports(u8::MAX);
            best.is_some_and(|best| has_bit(best.prefix, state.head))
        })]
    }
}
