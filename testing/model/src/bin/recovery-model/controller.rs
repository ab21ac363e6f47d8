//! Controllers. Raft is abstracted to leader completeness within a generation: a new entry extends any entry that has
//! the generation's commits, and its index in `entries` stands for (term, log index). An entry stays deliverable
//! forever and commits once a quorum has ever stored it, which covers pauses, partitions and delayed messages.
use crate::{Options, has_bit, has_majority, has_read_quorum, list_subsets, sort_nodes};
use arrayvec::ArrayVec;
use stateright::{Model, Property};

const OLD: usize = 0;
const NEW: usize = 1;

#[rustfmt::skip]
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Phase { #[default] Stable, EnterJoint, LeaveJoint }

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Entry {
    prefix: u8, // This entry and its ancestors. Orders entries like their indexes.
    start: u8,  // Index of the generation's start entry.
    ballot: u8, // The generation number.
    phase: Phase,
    phase_start: u8,       // Index of the entry that began `phase`.
    members: [u8; 2],      // The OLD and NEW sets of nodes.
    voters: [u8; 2],       // Members whose present process is the named voter.
    acknowledged: [u8; 2], // Members whose named voter has ever stored this entry.
    holders: u8,           // Nodes whose log ends with this entry.
    running: u8,           // In a start entry: nodes whose process runs this generation's Raft instance.
}

#[derive(Clone, Default, Hash, PartialEq)]
pub struct State {
    entries: ArrayVec<Entry, 8>,
    committed: u8,
    promised: [u8; 4], // By ballot: nodes whose stored promise is at least that ballot.
    fenced: [u8; 4],   // By ballot: nodes whose process waits for the read round.
    faulty: u8,        // Nodes whose disk was erased or rolled back, and has not caught up.
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Propose { parent: usize, phase: Phase, members: u8 },
    Store { node: u32, entry: usize },
    Join { node: u32, entry: usize },
    Recover { responders: u8, ballot: usize, best: usize },
    Fence { node: u32, ballot: usize },
    Restart { node: u32, has_fault: bool },
}

impl State {
    fn find_holders(&self, predicate: impl Fn(&&Entry) -> bool) -> u8 {
        self.entries.iter().filter(predicate).fold(0, |nodes, entry| nodes | entry.holders)
    }

    fn find_better_logs(&self, best: &Entry) -> u8 {
        self.find_holders(|entry| (entry.ballot, entry.prefix) > (best.ballot, best.prefix))
    }

    /// Returns NEW if the last membership change up to `entry` is complete, and OLD while both sets apply.
    fn get_first_side(&self, &Entry { phase, phase_start, .. }: &Entry) -> usize {
        usize::from(phase == Phase::Stable || phase == Phase::LeaveJoint && has_bit(self.committed, phase_start))
    }

    fn can_recover(&self, best: &Entry, responders: u8, intact: u8, trusted: u8) -> bool {
        best.members[self.get_first_side(best)..].iter().all(|&members| {
            has_majority(members, responders)
                && has_read_quorum(members, members.count_ones() / 2 + 1, responders & intact, trusted)
        })
    }

    /// Ends the Raft IDs of `nodes`. The `faulty` ones also lose their log and their promise.
    fn restart_nodes(&mut self, nodes: u8, faulty: u8) {
        for entry in &mut self.entries {
            (entry.running, entry.voters) = (entry.running & !nodes, entry.voters.map(|set| set & !nodes));
            entry.holders &= !faulty;
        }
        self.fenced = self.fenced.map(|set| set & !nodes);
        (self.promised, self.faulty) = (self.promised.map(|set| set & !faulty), self.faulty | faulty);
    }

    fn store_promise(&mut self, nodes: u8, ballot: usize) {
        self.promised[1..=ballot].iter_mut().for_each(|set| *set |= nodes);
    }

    /// Commits with the smallest quorum that Raft can use: the OLD set alone commits in `Phase::EnterJoint`.
    fn store_entry(&mut self, nodes: u8, stored: Entry) {
        self.store_promise(nodes, stored.ballot.into());
        self.faulty &= !nodes;
        for index in 0..self.entries.len() {
            let mut entry = self.entries[index];
            let (first, last) = (self.get_first_side(&entry), usize::from(entry.phase != Phase::EnterJoint));
            let is_conflict = |later: &Entry| later.start == entry.start && !has_bit(later.prefix, index);
            let is_superseded = self.entries[index..].iter().any(is_conflict);
            let storing = if has_bit(stored.prefix, index) { nodes } else { 0 };
            let acknowledged = [OLD, NEW].map(|side| entry.acknowledged[side] | storing & entry.voters[side]);
            entry.acknowledged = if is_superseded { [0; 2] } else { acknowledged };
            if [first, last].iter().all(|&side| has_majority(entry.members[side], entry.acknowledged[side])) {
                self.committed |= entry.prefix;
            }
            entry.holders = if entry.prefix == stored.prefix { entry.holders | nodes } else { entry.holders & !nodes };
            self.entries[index] = entry;
        }
        self.entries
            .iter_mut()
            .filter(|entry| entry.prefix & !self.committed == 0)
            .for_each(|entry| entry.acknowledged = [0; 2]);
    }
}

pub struct Controllers(pub Options);

impl Controllers {
    /// The `faulty` responders are erased or rolled back. All other logs are trusted, which covers unrestarted
    /// processes and the operator command. A log with a sole member has a provisional cluster ID, and is ignored.
    fn can_adopt(&self, state: &State, best: &Entry, responders: u8, faulty: u8) -> bool {
        let trusted = state.find_holders(|_| true) & !faulty;
        best.members[NEW].count_ones() > 1
            && list_subsets(responders & !trusted, 0..=self.0.rollbacks)
                .any(|rolled_back| state.can_recover(best, responders, trusted | rolled_back, trusted))
    }

    /// After a restart of all nodes, recovery succeeds without any `lost_count` of them, whichever log is the best.
    /// Earlier disk faults must be among the lost nodes or the `rollback_count` rollbacks.
    fn can_restart(&self, state: &State, lost_count: u32, rollback_count: u32, trusted: u8) -> bool {
        let state = State { committed: 0, ..state.clone() }; // Worst case: no disk has stored the last commit index.
        list_subsets((1 << self.0.nodes) - 1, lost_count..=lost_count).all(|lost| {
            state.entries.iter().all(|best| {
                ((state.faulty | state.find_better_logs(best)) & !lost).count_ones() > rollback_count
                    || state.can_recover(best, !lost, state.find_holders(|_| true) | state.faulty, trusted)
            })
        })
    }
}

impl Model for Controllers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (mut state, nodes) = (State::default(), (1 << self.0.members.max(2)) - 1);
        let founder_log = [(Phase::Stable, [1, 1]), (Phase::EnterJoint, [1, 3]), (Phase::LeaveJoint, [1, 3])];
        let log = if self.0.members == 1 { founder_log.to_vec() } else { vec![(Phase::Stable, [nodes; 2])] };
        for (phase, members) in log {
            state.committed = state.committed << 1 | 1;
            state.entries.push(Entry { prefix: state.committed, phase, members, voters: members, ..Entry::default() });
        }
        state.entries[0].running = nodes;
        state.store_entry(nodes, state.entries[state.entries.len() - 1]);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_capacity = state.entries.len() < self.0.entries;
        for (index, entry @ &Entry { members, voters, phase, start, .. }) in state.entries.iter().enumerate() {
            let (running, is_settled) = (state.entries[usize::from(start)].running, state.get_first_side(entry) == NEW);
            let caught_up = running & state.find_holders(|other| other.start == start);
            let is_active = has_bit(state.committed, start) && caught_up != 0;
            let list_later = || (index + 1..state.entries.len()).filter(|&later| state.entries[later].start == start);
            let is_missing =
                |other: usize| has_bit(state.committed & !entry.prefix, other) && state.entries[other].start == start;
            if has_capacity && is_active && !(0..8).any(is_missing) {
                let mut propose_entry =
                    |phase, members| actions.push(Action::Propose { parent: index, phase, members });
                propose_entry(if is_settled { Phase::Stable } else { phase }, members[NEW]);
                if is_settled {
                    list_subsets(members[NEW] | caught_up, self.0.floor..=7)
                        .filter(|&next| next != members[NEW] || next & caught_up & !voters[NEW] != 0)
                        .for_each(|next| propose_entry(Phase::EnterJoint, next));
                } else if has_bit(state.committed, entry.phase_start) {
                    propose_entry(Phase::LeaveJoint, members[NEW]);
                }
            }
            // `Join` happens when a learner's addition is proposed, which can commit only if a quorum still runs.
            let side = usize::from(phase != Phase::EnterJoint);
            if is_active && has_majority(members[side], voters[side]) && list_later().count() == 0 {
                actions.extend((0..self.0.nodes).map(|node| Action::Join { node, entry: index }));
            }
            // A follower stores any prefix of a log that is newer than its own, unless it has that prefix.
            let newest = &state.entries
                [list_later().rfind(|&later| has_bit(state.entries[later].prefix, index)).unwrap_or(index)];
            let ahead = state
                .find_holders(|log| log.start == start && (log.prefix > newest.prefix || has_bit(log.prefix, index)));
            actions.extend(
                list_subsets(running & !ahead, 1..=1).map(|set| Action::Store { node: set.ilog2(), entry: index }),
            );
            // Any entry may be the best log, because a rolled-back disk or a former member may report it.
            for ballot in (usize::from(entry.ballot) + 1..=self.0.ballots).filter(|_| has_capacity) {
                let faulty = state.find_better_logs(entry) | state.promised[ballot] & !state.fenced[ballot];
                list_subsets(members[state.get_first_side(entry)] | members[NEW], 1..=7)
                    .filter(|&responders| self.can_adopt(state, entry, responders, faulty))
                    .for_each(|responders| actions.push(Action::Recover { responders, ballot, best: index }));
            }
        }
        for node in (0..self.0.nodes).filter(|_| self.0.interleave) {
            let ballots =
                (1..=self.0.ballots).filter(|&ballot| has_capacity && state.promised[ballot] >> node & 1 == 0);
            actions.extend(ballots.map(|ballot| Action::Fence { node, ballot }));
            actions.extend([false, true].map(|has_fault| Action::Restart { node, has_fault }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let (mut state, index) = (previous.clone(), previous.entries.len() as u8);
        let build_child = |parent: &Entry| {
            let sides = [previous.get_first_side(parent), NEW];
            let (members, voters) = (sides.map(|side| parent.members[side]), sides.map(|side| parent.voters[side]));
            let (prefix, phase_start, acknowledged) = (parent.prefix | 1 << index, index, [0; 2]);
            Entry { prefix, phase_start, members, voters, acknowledged, holders: 0, running: 0, ..*parent }
        };
        match action {
            Action::Propose { parent, phase, members } => {
                let parent = &previous.entries[parent];
                let mut entry = Entry { phase, ..build_child(parent) };
                if phase == parent.phase && state.get_first_side(parent) == OLD {
                    entry.phase_start = parent.phase_start;
                } else if phase == Phase::EnterJoint {
                    let running = state.entries[usize::from(entry.start)].running;
                    let caught_up = running & state.find_holders(|log| log.start == entry.start);
                    (entry.members[NEW], entry.voters[NEW]) = (members, members & (entry.voters[NEW] | caught_up));
                }
                state.entries.push(entry);
            }
            Action::Store { node, entry } => state.store_entry(1 << node, state.entries[entry]),
            Action::Join { node, entry } => {
                state.restart_nodes(1 << node, 1 << node); // The worst case, in which the promise is lost.
                state.entries[usize::from(previous.entries[entry].start)].running |= 1 << node;
                state.store_entry(1 << node, state.entries[entry]);
            }
            // Atomic, because each process that answers the read round was already fenced when that round began.
            Action::Recover { responders, ballot, best } => {
                let best = &previous.entries[best];
                let faulty = state.find_better_logs(best) | state.promised[ballot] & !state.fenced[ballot];
                state.restart_nodes(responders, responders & faulty);
                state.store_promise(responders, ballot);
                let mut entry = Entry { start: index, ballot: ballot as u8, running: responders, ..build_child(best) };
                entry.voters = entry.members.map(|set| set & responders);
                entry.phase = if entry.members[OLD] == entry.members[NEW] { Phase::Stable } else { Phase::LeaveJoint };
                state.entries.push(entry);
            }
            Action::Fence { node, ballot } => {
                state.restart_nodes(1 << node, 0);
                state.store_promise(1 << node, ballot);
                state.fenced[ballot] |= 1 << node;
            }
            Action::Restart { node, has_fault } => state.restart_nodes(1 << node, u8::from(has_fault) << node),
        }
        if state.entries.len() == self.0.entries {
            (state.promised, state.fenced) = ([0; 4], [0; 4]); // No further action reads them.
        }
        let mut sets = Vec::with_capacity(73);
        sets.extend(state.promised.iter_mut().chain(&mut state.fenced).chain([&mut state.faulty]));
        for Entry { members, voters, acknowledged, holders, running, .. } in &mut state.entries {
            sets.extend(members.iter_mut().chain(voters).chain(acknowledged).chain([holders, running]));
        }
        sets.retain(|set| **set != 0 && !self.0.trace);
        sort_nodes(&mut sets);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no fork", |_, state| {
                state.entries.iter().any(|log| log.prefix == state.committed)
            }),
            Property::<Self>::always("one more recovery keeps all commits", |model, state| {
                let mut incomplete = state.entries.iter().filter(|log| state.committed & !log.prefix != 0);
                !incomplete
                    .any(|log| model.can_adopt(state, log, (1 << model.0.nodes) - 1, state.find_better_logs(log)))
            }),
            // Skipped with `trace`, so that a counterexample continues until a commit is lost.
            Property::<Self>::always("unique generation numbers", |model, State { entries, .. }| {
                model.0.trace
                    || entries.iter().all(|a| entries.iter().all(|b| a.ballot != b.ballot || a.start == b.start))
            }),
            Property::<Self>::always("absent nodes", |model, state| {
                model.can_restart(state, model.0.absent, model.0.rollbacks, 0)
            }),
            Property::<Self>::always("lost disks", |model, state| model.can_restart(state, model.0.lost, 0, u8::MAX)),
        ]
    }
}
