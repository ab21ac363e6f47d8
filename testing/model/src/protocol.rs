//! The steps of the protocol and its invariants.

use stateright::{Model, Property};

use crate::state::{Configuration, EPOCH_STEP, Epoch, Log, MAX_PEER_COUNT, Peer, Phase, Position, Primary, State};
use crate::{PlantedBug, ShardModel};

/// One atomic step. The first field of a primary's step is its peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The controllers appoint the peer's current process in a new epoch.
    Appoint(usize),
    /// The peer restarts and loses its unsynced entries.
    Restart(usize),
    /// The peer restarts on an empty disk.
    Erase(usize),
    /// The peer restarts with a prefix of its log, of the given length.
    RollBack(usize, u8),
    /// The peer restarts with a prefix of the log that its last snapshot replaced.
    RestoreReplacedLog(usize, u8),
    /// The peer restarts with a prefix of its log, of the given length, and then one entry of the given epoch of a fork.
    Fork(usize, u8, u8),
    /// The primary fences a member's peer and reads its log position.
    Probe(usize, usize),
    /// The primary ends recovery and appends the no-op of its epoch.
    AppendNoOp(usize),
    /// The primary appends a client's entry.
    AppendWrite(usize),
    /// The primary brings a peer's log up to its own, by appends or a snapshot, and gets the ack. Its own is an fsync.
    Replicate(usize, usize),
    /// The primary proposes the peers in a bit set as its configuration.
    Propose(usize, u8),
    /// The controllers accept the primary's proposal.
    Activate(usize),
    /// The primary learns that its proposal was accepted.
    LearnActivation(usize),
    /// The primary commits what its quorums hold.
    Commit(usize),
}

impl Model for ShardModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { epoch: 1, ..State::default() };
        state.committed.append_entry(1);
        state.active.start = state.committed.get_position();
        let mut acks = [None; MAX_PEER_COUNT];
        for (peer, ack) in
            acks.iter_mut().enumerate().take(self.bounds.replica_count.min(self.bounds.peer_count).into())
        {
            state.peers[peer] = Peer { promise: 1, log: state.committed, durable_length: 1, ..Peer::default() };
            (state.active.members[peer], *ack) = (Some(0), Some((0, 1)));
        }
        state.peers[0].primary =
            Some(Primary { phase: Phase::Serving, acks, commit_index: 1, ..create_primary(&state) });
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let peer_count = usize::from(self.bounds.peer_count);
        for (index, peer) in state.peers.iter().enumerate().take(peer_count) {
            if state.epoch < self.get_last_epoch() {
                actions.push(Action::Appoint(index));
            }
            if state.restart_count < self.bounds.restart_count {
                actions.extend([Action::Restart(index), Action::Erase(index)]);
            }
            if self.can_roll_back(state) {
                actions.extend((1..peer.durable_length).map(|length| Action::RollBack(index, length)));
                actions.extend((1..=peer.replaced_log.length).map(|length| Action::RestoreReplacedLog(index, length)));
            }
            if self.can_roll_back(state) && self.bounds.has_fork && state.rollback_count == 0 {
                for length in 0..=peer.durable_length {
                    let epochs = peer.log.get_prefix(length).get_position().0 + 1..self.get_last_epoch();
                    let epochs = epochs.filter(|epoch| epoch.is_multiple_of(EPOCH_STEP));
                    actions.extend(epochs.map(|epoch| Action::Fork(index, length, epoch)));
                }
            }
            match peer.primary.map(|primary| primary.phase) {
                None => {}
                Some(Phase::Recovering { .. }) => {
                    actions.extend((0..peer_count).map(|other| Action::Probe(index, other)));
                    actions.push(Action::AppendNoOp(index));
                }
                Some(Phase::Activating | Phase::Serving) => {
                    actions.extend((0..peer_count).map(|other| Action::Replicate(index, other)));
                    actions.extend((1..1 << peer_count).map(|member_set| Action::Propose(index, member_set)));
                    let steps = [Action::AppendWrite, Action::Activate, Action::LearnActivation, Action::Commit];
                    actions.extend(steps.map(|create_action| create_action(index)));
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut next = *previous;
        let state = &mut next;
        match action {
            Action::Appoint(peer) => {
                state.epoch += EPOCH_STEP;
                (state.peers[peer].promise, state.peers[peer].primary) = (state.epoch, Some(create_primary(state)));
            }
            Action::Restart(peer) => self.restart_peer(state, peer, None),
            Action::Erase(peer) => self.restart_peer(state, peer, Some(Log::default())),
            Action::RollBack(peer, length) => {
                self.restart_peer(state, peer, Some(previous.peers[peer].log.get_prefix(length)))
            }
            Action::RestoreReplacedLog(peer, length) => {
                self.restart_peer(state, peer, Some(previous.peers[peer].replaced_log.get_prefix(length)));
            }
            Action::Fork(peer, length, epoch) => {
                let mut log = previous.peers[peer].log.get_prefix(length);
                log.append_entry(epoch);
                self.restart_peer(state, peer, Some(log));
            }
            Action::Probe(peer, other) => self.probe_member(state, peer, other)?,
            Action::AppendNoOp(peer) => self.finish_recovery(&mut state.peers[peer])?,
            Action::AppendWrite(peer) => self.append_write(state, peer)?,
            Action::Replicate(peer, other) => self.replicate_log(state, peer, other)?,
            Action::Propose(peer, member_set) => self.propose_configuration(state, peer, member_set)?,
            Action::Activate(peer) => {
                let primary = state.peers[peer].primary?;
                let is_current = primary.epoch == state.epoch && primary.configuration == state.active;
                state.active =
                    primary.proposal.filter(|_| is_current || self.has_bug(PlantedBug::ActivateUnconditionally))?;
            }
            Action::LearnActivation(peer) => {
                let primary = state.peers[peer].primary.as_mut()?;
                primary.configuration = primary.proposal.take().filter(|proposal| *proposal == previous.active)?;
                primary.phase = Phase::Serving;
            }
            Action::Commit(peer) => self.commit_entries(state, peer)?,
        }
        (next != *previous).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("commits agree", |_, state: &State| !state.has_conflicting_commit),
            Property::always("the activated primary has every committed entry", |_, state: &State| {
                let is_activated =
                    |peer: &&Peer| peer.primary.is_some_and(|primary| primary.epoch == state.active.start.0);
                state.peers.iter().filter(is_activated).all(|peer| state.committed.is_prefix_of(peer.log))
            }),
            Property::always("members are intact unless a disk failed", |_, state: &State| {
                let is_intact =
                    |peer: &Peer| peer.log.get_prefix(peer.durable_length).get_position() >= state.active.start;
                state.has_disk_fault || state.active.iter_members().all(|(peer, _)| is_intact(&state.peers[peer]))
            }),
            Property::sometimes("the last epoch commits after a write and all restarts", |model, state: &State| {
                let Self { bounds, .. } = model;
                state.committed.contains_epoch(model.get_last_epoch())
                    && state.committed.length == 1 + bounds.appointment_count + bounds.write_count
                    && (state.restart_count, state.change_count) == (bounds.restart_count, bounds.change_count)
            }),
        ]
    }
}

fn create_primary(state: &State) -> Primary {
    Primary {
        epoch: state.epoch,
        phase: Phase::Recovering { intact_set: 0, unrestarted_set: 0 },
        configuration: state.active,
        proposal: None,
        acks: [None; MAX_PEER_COUNT],
        commit_index: 0,
    }
}

/// Makes `peer` reject the epochs before `epoch`. Returns `None` if it has heard of a later one.
fn fence_peer(peer: &mut Peer, epoch: u8) -> Option<()> {
    peer.primary.take_if(|primary| primary.epoch < epoch);
    (peer.promise <= epoch).then(|| peer.promise = epoch)
}

impl ShardModel {
    fn get_last_epoch(&self) -> Epoch {
        1 + EPOCH_STEP * self.bounds.appointment_count
    }

    /// Returns whether `log` descends from `start`, and then the positions by which a recovery orders the logs.
    fn rank_log(&self, log: Log, start: Position) -> (bool, Position, Position) {
        let is_same_era = |&(epoch, _): &Position| {
            epoch == start.0 || !(epoch.is_multiple_of(EPOCH_STEP) || self.bounds.has_era_per_epoch)
        };
        let (end, era_end) = (log.get_position(), log.iter_positions().rfind(is_same_era).unwrap_or_default());
        let is_descendant = (era_end.0 >= start.0 && era_end.1 >= start.1)
            || (end >= start && self.has_bug(PlantedBug::SkipDescentCheck));
        (is_descendant, if self.has_bug(PlantedBug::RankByLastEntry) { end } else { era_end }, end)
    }

    fn can_roll_back(&self, state: &State) -> bool {
        state.restart_count < self.bounds.restart_count && state.rollback_count < self.bounds.rollback_count
    }

    /// Restarts a peer on its own disk, or on one that holds `faulty_log`.
    fn restart_peer(&self, state: &mut State, index: usize, faulty_log: Option<Log>) {
        let peer = &mut state.peers[index];
        let log = faulty_log.unwrap_or(peer.log.get_prefix(peer.durable_length));
        *peer = Peer {
            incarnation: peer.incarnation + 1,
            promise: if self.has_bug(PlantedBug::ForgetEpochOfLog) { 0 } else { log.get_position().0 },
            log,
            durable_length: log.length,
            primary: None,
            ..*peer
        };
        state.restart_count += 1;
        state.has_disk_fault |= faulty_log.is_some();
        state.rollback_count += u8::from(faulty_log.is_some_and(|log| log.length > 0));
        if !self.can_roll_back(state) {
            state.peers.iter_mut().for_each(|peer| peer.replaced_log = Log::default());
        }
    }

    fn probe_member(&self, state: &mut State, index: usize, other: usize) -> Option<()> {
        let Primary { epoch, configuration, .. } = state.peers[index].primary?;
        let named_incarnation = configuration.members[other]?;
        if !self.has_bug(PlantedBug::SkipFence) {
            fence_peer(&mut state.peers[other], epoch)?;
        }
        let (member, peer) = (state.peers[other], &mut state.peers[index]);
        let rank @ (is_descendant, ..) = self.rank_log(member.log, configuration.start);
        if rank > self.rank_log(peer.log, configuration.start) && !self.has_bug(PlantedBug::IgnoreBetterLog) {
            peer.primary = None;
            return Some(());
        }
        let Phase::Recovering { intact_set, unrestarted_set } = &mut peer.primary.as_mut()?.phase else { return None };
        if is_descendant || self.has_bug(PlantedBug::CountEmptyLog) {
            *intact_set |= 1 << other;
            if member.incarnation == named_incarnation || self.has_bug(PlantedBug::TrustRestartedReplica) {
                *unrestarted_set |= 1 << other;
            }
        }
        Some(())
    }

    fn finish_recovery(&self, peer: &mut Peer) -> Option<()> {
        let primary = peer.primary.as_mut()?;
        let Phase::Recovering { intact_set, unrestarted_set } = primary.phase else { return None };
        let member_count = primary.configuration.count_members();
        let read_quorum = member_count + 1
            - self.settings.get_write_quorum(member_count)
            - usize::from(self.has_bug(PlantedBug::ShrinkRecoveryQuorum));
        let is_safe = unrestarted_set.count_ones() as usize >= read_quorum
            || intact_set.count_ones() as usize >= member_count.min(read_quorum + 1);
        (is_safe && peer.log.length > 0).then(|| {
            primary.phase = Phase::Activating;
            peer.log.append_entry(primary.epoch);
        })
    }

    fn append_write(&self, state: &mut State, index: usize) -> Option<()> {
        let peer = &mut state.peers[index];
        let primary = peer.primary.filter(|_| state.write_count < self.bounds.write_count)?;
        peer.log.append_entry(primary.epoch);
        state.write_count += 1;
        Some(())
    }

    fn replicate_log(&self, state: &mut State, index: usize, other: usize) -> Option<()> {
        let (log, primary, can_roll_back) =
            (state.peers[index].log, state.peers[index].primary?, self.can_roll_back(state));
        let backup = &mut state.peers[other];
        let incarnation = backup.incarnation;
        fence_peer(backup, primary.epoch)?;
        let needs_snapshot = !backup.log.is_prefix_of(log);
        if needs_snapshot && can_roll_back {
            backup.replaced_log = backup.log;
        }
        backup.log = log;
        if needs_snapshot || !self.has_bug(PlantedBug::AckBeforeSync) {
            backup.durable_length = log.length;
        }
        state.peers[index].primary.as_mut()?.acks[other] = Some((incarnation, log.length));
        Some(())
    }

    /// Returns the highest index that the write quorum of `configuration` has acknowledged, and that a second log or
    /// the controllers have.
    fn get_quorum_index(&self, primary: &Primary, configuration: &Configuration) -> u8 {
        let mut indexes = [0; MAX_PEER_COUNT];
        for (peer, named_incarnation) in configuration.iter_members() {
            let is_named =
                |incarnation| incarnation == named_incarnation || self.has_bug(PlantedBug::AcceptAnyIncarnation);
            indexes[peer] = primary.acks[peer].filter(|(incarnation, _)| is_named(*incarnation)).map_or(0, |ack| ack.1);
        }
        indexes.sort_unstable();
        match self.settings.get_write_quorum(configuration.count_members()) {
            1 if !self.has_bug(PlantedBug::CommitBeyondRecordedStart) => {
                configuration.start.1.max(indexes[MAX_PEER_COUNT - 2])
            }
            write_quorum => indexes[MAX_PEER_COUNT - write_quorum],
        }
    }

    fn propose_configuration(&self, state: &mut State, index: usize, member_set: u8) -> Option<()> {
        let primary = state.peers[index].primary.as_mut().filter(|primary| primary.proposal.is_none())?;
        let allowed_sizes = self.settings.get_min_replica_count()..=usize::from(self.settings.replica_count) + 1;
        if !allowed_sizes.contains(&(member_set.count_ones() as usize)) {
            return None;
        }
        // Every ack of this epoch covers its no-op, because a replication step sends the whole log.
        let mut proposal = Configuration { start: (primary.epoch, u8::MAX), ..Configuration::default() };
        for peer in (0..MAX_PEER_COUNT).filter(|peer| member_set & (1 << peer) != 0) {
            let (incarnation, durable_index) = primary.acks[peer]?;
            proposal.members[peer] = Some(incarnation);
            proposal.start.1 = proposal.start.1.min(durable_index);
        }
        let is_sole_position = proposal.count_members() == 1
            && proposal.members == primary.configuration.members
            && proposal.start > primary.configuration.start;
        if primary.phase == Phase::Serving && !is_sole_position {
            let is_lagging = self.get_quorum_index(primary, &proposal) < primary.commit_index;
            if (is_lagging && !self.has_bug(PlantedBug::ProposeLaggingQuorum))
                || proposal.members == primary.configuration.members
                || state.change_count == self.bounds.change_count
            {
                return None;
            }
            state.change_count += 1;
        }
        primary.proposal = Some(proposal);
        Some(())
    }

    fn commit_entries(&self, state: &mut State, index: usize) -> Option<()> {
        let peer = &mut state.peers[index];
        let primary = peer.primary.as_mut()?;
        let old_index = self.get_quorum_index(primary, &primary.configuration);
        let commit_index =
            match (primary.phase, primary.proposal.map(|proposal| self.get_quorum_index(primary, &proposal))) {
                (Phase::Serving, None) => old_index,
                (Phase::Serving, Some(_)) if self.has_bug(PlantedBug::UseOldQuorumOnly) => old_index,
                (Phase::Serving, Some(new_index)) if self.has_bug(PlantedBug::UseNewQuorumOnly) => new_index,
                (Phase::Serving, Some(new_index)) => old_index.min(new_index),
                (_, Some(new_index)) if self.has_bug(PlantedBug::ServeBeforeActivation) => new_index,
                _ => return None,
            };
        primary.commit_index = primary.commit_index.max(commit_index);
        let committed = peer.log.get_prefix(commit_index);
        if state.committed.is_prefix_of(committed) {
            state.committed = committed;
        }
        state.has_conflicting_commit |= !committed.is_prefix_of(state.committed);
        Some(())
    }
}
