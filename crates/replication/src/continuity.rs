//! Decides whether a recovered log may have been rolled back, and to which index it then skips.
//!
//! Disks that start from images are a valid quorum, so a recovery cannot refuse them. It only keeps the log from giving
//! out an index, and with it a sequence, that a lost history has used. See `journal/sequence-skips.md`.

use listcast_directory::{Assignment, Context, is_same_era};
use listcast_wire::{Endpoint, Incarnation, Time};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// What a driver knows beyond its disk. The default is that of a disk which is never rolled back.
#[derive(Clone)]
pub struct Continuity {
    /// The disk has all that this peer's processes have synced from this incarnation on. 0 includes the creation of the
    /// cluster. `None` vouches for no earlier process.
    pub first_incarnation: Option<Incarnation>,
    /// Returns the Unix time at a time of the process.
    pub read_wall_clock: Arc<dyn Fn(Time) -> Duration + Send + Sync>,
}

impl Default for Continuity {
    fn default() -> Self {
        Self { first_incarnation: Some(0), read_wall_clock: Arc::new(|_| Duration::ZERO) }
    }
}

impl Continuity {
    pub(crate) fn create_report(&self, context: &Context) -> ContinuityReport {
        ContinuityReport {
            first_incarnation: self.first_incarnation.unwrap_or(Incarnation::MAX),
            wall_time: (self.read_wall_clock)(context.now),
        }
    }
}

/// A replica's [`Continuity`] when it describes its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ContinuityReport {
    first_incarnation: Incarnation,
    wall_time: Duration,
}

/// Returns the index to which the primary of `assignment` must skip a log that ends at `last_index`, unless `reports`
/// prove that no higher index has committed. They are those of the members with an intact log.
pub(crate) fn find_skip_index(
    context: &Context,
    assignment: &Assignment,
    reports: &[(Endpoint, ContinuityReport)],
    last_index: u64,
) -> Option<u64> {
    if is_floor_unused(context, assignment) || is_log_current(context, assignment, reports) {
        return None;
    }
    // A minority of wrong clocks must not decide: a low floor may be below the lost history, and a high one above the next.
    let mut wall_times = Vec::from_iter(reports.iter().map(|(_, report)| report.wall_time));
    wall_times.sort_unstable();
    let wall_time = wall_times.get(wall_times.len() / 2).copied().unwrap_or_default();
    Some(assignment.choose_skip_index(wall_time, last_index))
}

/// Returns whether the log skips to the floor of an accepted loss, under which it has certainly not served before.
fn is_floor_unused(context: &Context, assignment: &Assignment) -> bool {
    let start_index = assignment.active.as_ref().map_or(0, |active| active.start.index);
    start_index < assignment.get_index_floor(context.directory)
        && context
            .directory
            .last_generation()
            .is_none_or(|(version, _)| version <= context.directory.get_loss_version())
}

fn is_log_current(context: &Context, assignment: &Assignment, reports: &[(Endpoint, ContinuityReport)]) -> bool {
    let Some(active) = &assignment.active else { return !context.directory.is_founder_unproven() };
    let is_proven = |(holder, report): &&(Endpoint, ContinuityReport)| {
        let mut members = active.members.iter().filter(|member| member.index == holder.index);
        members.any(|member| member == holder || report.first_incarnation <= member.incarnation)
    };
    let (proven_count, member_count) = (reports.iter().filter(is_proven).count(), active.members.len());
    let read_quorum = member_count.saturating_sub(context.directory.settings().get_write_quorum(member_count)) + 1;
    // The controllers may have been rolled back together with the unproven members. If those are a majority, they may
    // have served in a later configuration, of which the proven ones know nothing.
    let may_be_superseded = !is_same_era(active.start.epoch, assignment.epoch) && proven_count < reports.len();
    proven_count >= read_quorum && !(may_be_superseded && 2 * proven_count < member_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::{ClusterSettings, Configuration, Directory, NetworkConditions, ShardId};
    use listcast_wire::{PeerId, PeerIndex};

    const MEMBER_INCARNATION: Incarnation = 10;
    const WALL_TIME: Duration = Duration::from_secs(1_800_000_000);

    /// Returns the skip of a 5/4 shard whose members have all restarted, and sent `reports`.
    fn find_skip(is_new_era: bool, reports: &[(Incarnation, Duration)]) -> Option<u64> {
        let directory = Directory::new([1; 16], ClusterSettings::default());
        let create_endpoint = |index, incarnation| Endpoint { index: PeerIndex(index), incarnation };
        let members = Vec::from_iter((0..5).map(|index| create_endpoint(index, MEMBER_INCARNATION)));
        let mut active = Configuration { members, ..Configuration::default() };
        active.start.epoch = (300 << 32) | 1;
        let epoch = (301 << 32) | if is_new_era { 2 } else { 1 };
        let assignment = Assignment { epoch, active: Some(active), ..Assignment::new(ShardId::ROOT) };
        let (local, local_id, network) = (Endpoint::default(), PeerId([0; 16]), &NetworkConditions::UNMEASURED);
        let context = Context { now: Time(0), directory: &directory, local, local_id, network };
        let reports = (0..).zip(reports).map(|(index, &(first_incarnation, wall_time))| {
            (create_endpoint(index, 20), ContinuityReport { first_incarnation, wall_time })
        });
        find_skip_index(&context, &assignment, &Vec::from_iter(reports), 100)
    }

    #[test]
    fn log_skips_without_a_proven_read_quorum_and_in_a_new_era_without_a_proven_majority() {
        let cases = [(false, 1, 4, true), (false, 2, 3, false), (true, 2, 3, true), (true, 3, 2, false)];
        for (is_new_era, proven_count, unproven_count, is_skip_expected) in cases {
            let first_incarnations =
                [vec![MEMBER_INCARNATION; proven_count], vec![MEMBER_INCARNATION + 1; unproven_count]];
            let reports = Vec::from_iter(first_incarnations.concat().into_iter().map(|first| (first, WALL_TIME)));
            assert_eq!(find_skip(is_new_era, &reports).is_some(), is_skip_expected, "{is_new_era}, {proven_count}");
        }
    }

    #[test]
    fn minority_of_wrong_clocks_does_not_change_the_skip() {
        let find_index = |times: [Duration; 5]| find_skip(true, &times.map(|time| (Incarnation::MAX, time))).unwrap();
        let expected_index = find_index([WALL_TIME; 5]);
        for wrong_time in [Duration::ZERO, WALL_TIME - Duration::from_secs(60), WALL_TIME * 2] {
            assert_eq!(find_index([wrong_time, WALL_TIME, wrong_time, WALL_TIME, WALL_TIME]), expected_index);
        }
        assert!(find_index([WALL_TIME + Duration::from_millis(1); 5]) > expected_index);
        assert!(find_index([WALL_TIME * 100; 5]) < 1 << 53);
    }
}
