//! The quorum rule of elections, which tolerates empty disks and one rolled-back disk.

use super::log_store::decode_batch;
use super::message::LogCondition;
use super::replica::Replica;
use crate::state::{MemberChange, RaftId, RunId};
use listcast_wire::Time;
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

/// Returns whether these votes include a copy of every committed entry, even if one of their disks is rolled back.
fn is_safe_quorum(votes: &[LogCondition], voter_count: usize) -> bool {
    let count_votes = |condition| votes.iter().filter(|&&vote| vote == condition).count();
    let majority = voter_count / 2 + 1;
    let current_count = count_votes(LogCondition::Current);
    let intact_count = current_count + count_votes(LogCondition::Restored);
    // An empty disk holds no entry, so the other votes must overlap every majority, even if one of them is rolled back.
    let overlap_count = voter_count - majority + 1;
    let can_count_empty = current_count >= overlap_count || intact_count > overlap_count;
    let total_count = intact_count + usize::from(can_count_empty && votes.contains(&LogCondition::Empty));
    current_count >= majority || total_count >= voter_count.min(majority + 1)
}

/// Returns whether every majority of `voter_count` voters has a member whose whole log is among `votes`, even if one
/// disk is rolled back. A sole voter's log is the only copy, so it has to be trusted.
fn overlaps_every_majority(votes: &[LogCondition], voter_count: usize) -> bool {
    let intact_count = votes.iter().filter(|&&vote| vote != LogCondition::Empty).count();
    let reliable_count = intact_count - usize::from(voter_count > 1 && votes.contains(&LogCondition::Restored));
    2 * reliable_count >= voter_count
}

impl Replica {
    /// Returns the change of the group that is logged but not known to be committed, and its log index. A leader
    /// proposes only when its whole log is committed, and each entry is stored with that commit index, so there is at most one.
    fn find_pending_change(&self) -> Option<(u64, MemberChange)> {
        let mut entries = self.node.store().get_unapplied_entries().iter();
        entries.find_map(|entry| Some((entry.index, decode_batch(entry).ok()?.member_change?)))
    }

    /// Returns one copy per campaign of a vote request, for a learner whose promotion is pending. raft-rs asks only voters.
    pub(super) fn copy_vote_request_for_learner(&self, message: &Message) -> Option<Message> {
        let is_request = matches!(message.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote);
        if is_request
            && self.iter_voters().find(|&raft_id| raft_id != self.options.raft_id) == Some(message.to)
            && let Some((_, MemberChange::Promote(raft_id))) = self.find_pending_change()
        {
            return Some(Message { to: raft_id, ..message.clone() });
        }
        None
    }

    /// Returns whether `vote` is from a learner that does not know its pending promotion to be committed. It then holds
    /// no later batch. It cannot campaign either, so its rejection must not block the election.
    fn is_from_unpromoted_learner(&self, vote: &Message) -> bool {
        self.find_pending_change()
            .is_some_and(|(index, change)| change == MemberChange::Promote(vote.from) && vote.commit < index)
    }

    pub(super) fn handle_vote(&mut self, now: Time, vote: Message, condition: LogCondition, run_id: RunId) {
        if vote.reject {
            self.step_message(now, vote.clone());
            if !self.is_from_unpromoted_learner(&vote) {
                return;
            }
        }
        let is_expected = match (self.node.raft.state, vote.msg_type) {
            (StateRole::PreCandidate, MessageType::MsgRequestPreVoteResponse) => {
                vote.reject || vote.term == self.get_term() + 1
            }
            (StateRole::Candidate, MessageType::MsgRequestVoteResponse) => {
                let is_authorized = self.election.authorized_runs.get(&vote.from) == Some(&run_id);
                vote.term == self.get_term() && (is_authorized || condition == LogCondition::Current)
            }
            _ => false,
        };
        let is_member = self.get_members().iter().any(|member| member.raft_id == vote.from);
        if is_expected && is_member && now <= self.election.deadline {
            self.election.withheld_votes.insert(vote.from, (condition, vote));
            self.release_votes_if_safe(now);
        }
    }

    /// Returns the log conditions of those of `voters` that have voted, the candidate included.
    fn collect_votes(&self, voters: &[RaftId]) -> Vec<LogCondition> {
        let get_condition = |raft_id: &RaftId| match self.election.withheld_votes.get(raft_id) {
            Some(&(condition, _)) => Some(condition),
            None => (*raft_id == self.options.raft_id).then(|| self.get_log_condition()),
        };
        voters.iter().filter_map(get_condition).collect()
    }

    /// Returns whether the votes would show what the next group has committed, if the pending change has taken effect.
    fn are_votes_safe_after_pending_change(&self) -> bool {
        let mut voters = Vec::from_iter(self.iter_voters());
        match self.find_pending_change() {
            Some((_, MemberChange::Promote(raft_id))) => voters.push(raft_id),
            Some((_, MemberChange::Remove(raft_id))) => voters.retain(|&voter_id| voter_id != raft_id),
            _ => return true,
        }
        let votes = self.collect_votes(&voters);
        // With only half of the next group, one later rollback could hide this term from that group's next election.
        2 * votes.len() > voters.len() && overlaps_every_majority(&votes, voters.len())
    }

    fn release_votes_if_safe(&mut self, now: Time) {
        let voters = Vec::from_iter(self.iter_voters());
        if is_safe_quorum(&self.collect_votes(&voters), voters.len())
            && (self.options.is_vote_forced || self.are_votes_safe_after_pending_change())
        {
            for (_, vote) in std::mem::take(&mut self.election.withheld_votes).into_values() {
                self.step_message(now, vote);
            }
        }
    }

    /// Tells the operator why a campaign has timed out although it had the votes that intact logs would need.
    pub(super) fn warn_if_votes_are_unsafe(&mut self, now: Time) {
        let voters = Vec::from_iter(self.iter_voters());
        let votes = self.collect_votes(&voters);
        let has_quorum = votes.len() >= voters.len().min(voters.len() / 2 + 2);
        if self.election.withheld_votes.is_empty() || !has_quorum || !self.election.take_warning_permit(now) {
            return;
        }
        let empty_voters = self.election.withheld_votes.iter().filter(|(_, vote)| vote.0 == LogCondition::Empty);
        let addresses = Vec::from_iter(empty_voters.filter_map(|(id, _)| Some(self.contacts.get(id)?.address)));
        if addresses.is_empty() {
            tracing::warn!(
                "a new controller may have a newer log than this one; start every other storage node or, if one is \
                 permanently lost, restart this one with --force-controller-vote"
            );
        } else {
            tracing::warn!(
                empty_controllers = ?addresses,
                "too few intact controller logs for a safe election; start every other storage node and, if that is not \
                 enough, restart the empty controllers with --force-controller-vote"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::LogCondition::{Current, Empty, Restored};
    use super::{is_safe_quorum, overlaps_every_majority};

    #[test]
    fn overlap_excludes_empty_logs_and_one_restored_log() {
        assert!(overlaps_every_majority(&[Current, Current], 3));
        assert!(!overlaps_every_majority(&[Current, Restored], 3));
        assert!(!overlaps_every_majority(&[Current, Restored, Empty], 3));
        assert!(overlaps_every_majority(&[Restored; 3], 3));
        assert!(overlaps_every_majority(&[Restored; 3], 4));
        assert!(!overlaps_every_majority(&[Restored, Restored, Restored, Empty], 5));
        assert!(overlaps_every_majority(&[Restored], 1));
        assert!(!overlaps_every_majority(&[Empty], 1));
    }

    #[test]
    fn restarted_voters_need_one_vote_more_than_a_majority() {
        assert!(is_safe_quorum(&[Current; 3], 5));
        assert!(!is_safe_quorum(&[Current, Current, Restored], 5));
        assert!(is_safe_quorum(&[Restored; 4], 5));
        assert!(!is_safe_quorum(&[Restored, Empty, Empty], 3));
    }

    #[test]
    fn empty_vote_counts_only_if_the_others_tolerate_a_rollback() {
        assert!(is_safe_quorum(&[Current, Empty], 2));
        assert!(!is_safe_quorum(&[Restored, Empty], 2));
        assert!(!is_safe_quorum(&[Current, Restored, Empty], 3));
        assert!(is_safe_quorum(&[Restored, Restored, Restored, Empty], 4));
        assert!(!is_safe_quorum(&[Restored, Restored, Restored, Empty], 5));
    }
}
