//! Reads elections from the messages between controllers. The directory lists the voters one change late.

use crate::harness::Cluster;
use serde::Deserialize;
use std::collections::BTreeMap;

const PRE_VOTE_REQUEST_CODE: u8 = 4;
const PRE_VOTE_RESPONSE_CODE: u8 = 5;

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum LogCondition {
    Current,
    Restored,
    Empty,
}

/// The fields of a serialized Raft message that describe a vote.
#[derive(Deserialize)]
struct VoteFields {
    type_code: u8,
    log_condition: LogCondition,
    reject: bool,
}

/// Returns the last recent Raft message with `type_code` for each sender and recipient.
fn collect_messages(cluster: &Cluster, type_code: u8) -> BTreeMap<(usize, usize), VoteFields> {
    let messages = cluster.recent_messages.iter().filter_map(|sent| {
        let value = serde_json::to_value(&sent.message).unwrap();
        let fields = VoteFields::deserialize(value["body"].get("Raft")?).unwrap();
        (fields.type_code == type_code).then_some(((sent.from, sent.to), fields))
    });
    messages.collect()
}

/// Returns whether `docs/guarantees.md` requires a forced vote: a candidate has the pre-votes of all its 2 or 3 voters,
/// the log of `faulty_node` is the only empty one, and another voter has restarted.
pub fn needs_forced_vote(cluster: &Cluster, faulty_node: usize) -> bool {
    let requests = collect_messages(cluster, PRE_VOTE_REQUEST_CODE);
    let responses = collect_messages(cluster, PRE_VOTE_RESPONSE_CODE);
    requests.iter().filter(|((_, to), _)| *to == faulty_node).any(|(&(candidate, _), request)| {
        let mut votes = vec![(candidate, request.log_condition)];
        for &(_, voter) in requests.keys().filter(|(from, _)| *from == candidate) {
            let Some(grant) = responses.get(&(voter, candidate)).filter(|vote| !vote.reject) else { return false };
            votes.push((voter, grant.log_condition));
        }
        votes.len() <= 3
            && votes.iter().all(|&(voter, condition)| (condition == LogCondition::Empty) == (voter == faulty_node))
            && votes.iter().any(|&(_, condition)| condition == LogCondition::Restored)
    })
}
