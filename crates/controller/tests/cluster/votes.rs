//! Reads elections from the messages between controllers. The directory lists the voters one change late.

use crate::harness::Cluster;
use crate::raft_monitor::{
    LogCondition, MemberChange, PRE_VOTE_REQUEST_CODE, PRE_VOTE_RESPONSE_CODE, RaftFields, parse_message,
};
use std::collections::BTreeMap;

/// The log condition of each member of a group by node, or `None` if it has not granted its pre-vote.
pub type Votes = BTreeMap<usize, Option<LogCondition>>;

/// Returns the last recent Raft message with `type_code` for each sender and recipient.
fn collect_messages(cluster: &Cluster, type_code: u8) -> BTreeMap<(usize, usize), RaftFields> {
    let messages = cluster.iter_recent_messages().filter_map(|sent| {
        let fields = parse_message(&sent.message)?;
        (fields.type_code == type_code).then_some(((sent.from, sent.to), fields))
    });
    messages.collect()
}

/// Returns the pre-votes of each recent candidate: those of its voters, and those of the voters after its pending change.
pub fn collect_elections(cluster: &Cluster) -> Vec<[Votes; 2]> {
    let responses = collect_messages(cluster, PRE_VOTE_RESPONSE_CODE);
    let mut elections = BTreeMap::<usize, [Votes; 2]>::new();
    for ((candidate, voter), request) in collect_messages(cluster, PRE_VOTE_REQUEST_CODE) {
        let [votes, next_votes] = elections.entry(candidate).or_default();
        let change = cluster.monitor.find_pending_change(&request);
        let grant = responses.get(&(voter, candidate)).filter(|vote| !vote.reject).map(|vote| vote.log_condition);
        for (node, raft_id, vote) in
            [(candidate, request.from, Some(request.log_condition)), (voter, request.to, grant)]
        {
            votes.extend((change != Some(MemberChange::Promote(raft_id))).then_some((node, vote)));
            next_votes.extend((change != Some(MemberChange::Remove(raft_id))).then_some((node, vote)));
        }
    }
    elections.into_values().collect()
}

/// Returns whether `docs/guarantees.md` requires a forced vote: a candidate has the pre-votes of all its voters, the log
/// of `faulty_node` is the only empty one, and it is one of 2 or 3 voters, before or after the pending change, of which
/// another has restarted.
pub fn needs_forced_vote(cluster: &Cluster, faulty_node: usize) -> bool {
    let is_blocked = |votes: &Votes| {
        votes.len() <= 3
            && votes.get(&faulty_node) == Some(&Some(LogCondition::Empty))
            && votes.values().any(|&vote| vote == Some(LogCondition::Restored))
    };
    let is_other_empty = |(&node, &vote): (&usize, &_)| node != faulty_node && vote == Some(LogCondition::Empty);
    collect_elections(cluster).iter().any(|groups| {
        groups[0].values().all(Option::is_some)
            && !groups.iter().flatten().any(is_other_empty)
            && groups.iter().any(is_blocked)
    })
}
