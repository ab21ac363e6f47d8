//! The members of the group and their processes.

use crate::ConsensusError;
use listcast_wire::PeerId;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Names one Raft instance of one process. A process counts up from a random number.
pub(crate) type RaftId = u64;

/// The process that stands for each member.
pub(crate) type Processes = BTreeMap<PeerId, RaftId>;

/// The random ID that a group gets with its second voter.
pub type FinalId = [u8; 16];

/// Returns whether `final_id` has the form of [`crate::ConsensusOptions::successor_id`].
pub(crate) fn is_successor_id(final_id: FinalId) -> bool {
    final_id.ends_with(&[0; 8])
}

/// Names one recovery, and the Raft group that it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    /// Exceeds the number of every promise that the recovery's coordinator had seen.
    pub number: u64,
    /// A random number, which orders competing recoveries.
    pub id: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Configuration {
    pub generation: Generation,
    /// The index of the generation's start entry. It is committed only once a later entry is.
    pub start_index: u64,
    /// Created by the change that adds the second voter.
    pub log_id: Option<FinalId>,
    /// Whether that change has ended.
    pub is_final: bool,
    pub voters: Processes,
    /// The previous voters during a joint configuration, and empty otherwise.
    pub outgoing_voters: Processes,
    pub learners: Processes,
}

impl Configuration {
    /// Decodes a configuration that raft-rs accepts, and advances `bytes` past it.
    pub fn take_decoded(bytes: &mut &[u8]) -> Result<Self, ConsensusError> {
        let configuration: Self = listcast_wire::take_decoded(bytes)?;
        let are_ids_valid = configuration.iter_voter_sets().all(|voters| {
            let mut raft_ids = BTreeSet::from([raft::INVALID_ID]);
            voters.values().chain(configuration.learners.values()).all(|&raft_id| raft_ids.insert(raft_id))
        });
        if !are_ids_valid || configuration.voters.is_empty() {
            return Err(ConsensusError::from_cause("a configuration needs a voter and distinct nonzero Raft IDs"));
        }
        Ok(configuration)
    }

    pub fn get_final_id(&self) -> Option<FinalId> {
        self.log_id.filter(|_| self.is_final)
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    /// Iterates over the sets of which a commit needs a majority each, the older first.
    pub fn iter_voter_sets(&self) -> impl Iterator<Item = &Processes> {
        [&self.outgoing_voters, &self.voters].into_iter().filter(|voters| !voters.is_empty())
    }

    /// Iterates over all processes, with repetitions. A member's newest process comes first.
    pub fn iter_processes(&self) -> impl Iterator<Item = (PeerId, RaftId)> {
        let processes = self.learners.iter().chain(&self.voters).chain(&self.outgoing_voters);
        processes.map(|(&peer_id, &raft_id)| (peer_id, raft_id))
    }

    pub fn find_peer(&self, raft_id: RaftId) -> Option<PeerId> {
        self.iter_processes().find(|&(_, other_id)| other_id == raft_id).map(|(peer_id, _)| peer_id)
    }

    pub fn find_newest_process(&self, peer_id: PeerId) -> Option<RaftId> {
        self.iter_processes().find(|&(other_id, _)| other_id == peer_id).map(|(_, raft_id)| raft_id)
    }

    pub fn create_conf_state(&self) -> ConfState {
        let [voters, voters_outgoing, learners] =
            [&self.voters, &self.outgoing_voters, &self.learners].map(|set| set.values().copied().collect());
        ConfState { voters, voters_outgoing, learners, ..ConfState::default() }
    }

    /// Returns the changes that take raft-rs from this configuration to `next`.
    pub fn list_changes(&self, next: &Self) -> Vec<ConfChangeV2> {
        if self.is_joint() {
            return vec![ConfChangeV2::default()];
        }
        let list_singles = |change_type, processes: &Processes, is_included: &dyn Fn(RaftId) -> bool| {
            let raft_ids = processes.values().copied().filter(|&raft_id| is_included(raft_id));
            Vec::from_iter(raft_ids.map(|node_id| ConfChangeSingle { change_type, node_id, ..Default::default() }))
        };
        let learner_changes = [
            list_singles(ConfChangeType::RemoveNode, &self.learners, &|raft_id| next.find_peer(raft_id).is_none()),
            list_singles(ConfChangeType::AddLearnerNode, &next.learners, &|raft_id| self.find_peer(raft_id).is_none()),
        ];
        let voter_changes = [
            list_singles(ConfChangeType::RemoveNode, &self.voters, &|raft_id| {
                next.voters.values().all(|&id| id != raft_id)
            }),
            list_singles(ConfChangeType::AddNode, &next.voters, &|raft_id| {
                self.voters.values().all(|&id| id != raft_id)
            }),
        ];
        let create_change =
            |transition, changes: Vec<_>| ConfChangeV2 { transition, changes: changes.into(), ..Default::default() };
        let simple_changes =
            learner_changes.into_iter().flatten().map(|single| create_change(ConfChangeTransition::Auto, vec![single]));
        let joint_change =
            next.is_joint().then(|| create_change(ConfChangeTransition::Explicit, voter_changes.concat()));
        simple_changes.chain(joint_change).collect()
    }
}
