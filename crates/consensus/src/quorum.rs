//! Which reports suffice to start a generation (rules 8 and 9).

use crate::configuration::Processes;
use crate::log::LogPosition;
use crate::message::Report;
use listcast_wire::PeerId;
use std::collections::BTreeMap;

pub(crate) type Reports = BTreeMap<PeerId, Report>;

pub(crate) fn is_majority(count: usize, voters: &Processes) -> bool {
    2 * count > voters.len()
}

/// Returns whether the log at `best` has every entry that `voters` have committed, and no other recovery can miss the
/// reporters' promise. `is_trust_asserted` counts every intact log as trusted.
pub(crate) fn has_read_quorum(
    voters: &Processes,
    reports: &Reports,
    best: LogPosition,
    is_trust_asserted: bool,
) -> bool {
    let answers = voters.keys().filter_map(|peer_id| reports.get(peer_id));
    // A better log, whose node cannot coordinate, says nothing about `best`.
    let logs = answers.clone().filter_map(|report| report.log).filter(|log| log.position <= best);
    let trusted_logs = logs.clone().filter(|log| log.is_trusted || is_trust_asserted);
    is_majority(answers.count(), voters)
        && (trusted_logs.count() >= voters.len().div_ceil(2) || logs.count() >= count_required_logs(voters.len()))
}

/// Returns how many of `voter_count` logs a recovery needs if their processes have restarted, and one may be rolled back.
pub fn count_required_logs(voter_count: usize) -> usize {
    let overlap_count = voter_count.div_ceil(2);
    voter_count.min(overlap_count + 1)
}

/// Returns whether a majority of `voters` still runs, so that Raft can elect a leader by itself.
pub(crate) fn has_running_majority(voters: &Processes, reports: &Reports) -> bool {
    let running_voters = voters.iter().filter(|&(peer_id, &raft_id)| {
        reports.get(peer_id).is_some_and(|report| report.is_running && report.raft_id == raft_id)
    });
    is_majority(running_voters.count(), voters)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::LogSummary;

    /// `members` has one letter each: trusted, intact, empty, with a better log, or absent (`-`).
    fn check_quorum(members: &str, is_trust_asserted: bool) -> bool {
        let create_position = |index| LogPosition { index, ..LogPosition::default() };
        let peers = || (0..).map(|number| PeerId([number; 16])).zip(members.chars());
        let reports = peers().filter(|&(_, letter)| letter != '-').map(|(peer_id, letter)| {
            let position = create_position(if letter == 'b' { 3 } else { 1 });
            let log = LogSummary { position, is_trusted: letter == 't', ..LogSummary::default() };
            (peer_id, Report { log: (letter != 'e').then_some(log), ..Report::default() })
        });
        let voters = peers().map(|(peer_id, _)| (peer_id, 1)).collect();
        has_read_quorum(&voters, &reports.collect(), create_position(2), is_trust_asserted)
    }

    #[test]
    fn quorum_overlaps_every_majority_despite_one_rollback() {
        for members in ["i", "te", "ii", "tt-", "iii", "tte-", "iii-", "ttt--", "iiii-", "iiiii--"] {
            assert!(check_quorum(members, false), "{members}");
        }
        for members in ["ie", "ti-", "iie", "iie-", "tti--", "iiiee", "iiii---"] {
            assert!(!check_quorum(members, false) && check_quorum(members, true), "{members}");
        }
        for members in ["t-", "tee", "tb-", "tt--", "tteee"] {
            assert!(!check_quorum(members, true), "{members}");
        }
    }
}
