//! Answers that members share, and the multicasts that a member declines.

use crate::harness::{DAY, Harness, create_report, create_send, get_group};
use listcast_directory::testing::create_admission;
use listcast_group::delivery::{Fetch, Report};
use listcast_group::protocol::{ToMember, ToShard};
use listcast_group::{Operation, Position, Sequence};
use listcast_shard::ShardOutput;
use listcast_wire::{Lane, PeerId};
use std::time::Duration;

const DISTANT_MEMBER: u8 = 5;

/// Creates a group with 20 messages, the members 2 to 4 in one site, and `DISTANT_MEMBER` in another.
fn create_backlog() -> Harness {
    let mut harness = Harness::new(DAY);
    (2..DISTANT_MEMBER).for_each(|number| harness.add_member(number));
    harness.directory.apply_changes(vec![create_admission(DISTANT_MEMBER, "distant", DISTANT_MEMBER)]).unwrap();
    harness.run_call(Operation::Join { peer: Some(PeerId([DISTANT_MEMBER; 16])) }, None).unwrap();
    (0..20).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
    harness
}

/// Fetches a part of the messages after `after`, all of which member `number` lacks. Returns the last sequence of the answer and
/// its other readers, if there is one.
fn fetch_part(harness: &mut Harness, number: u8, after: Sequence, through: Sequence) -> Option<(Sequence, Vec<u32>)> {
    harness.call_count += 1;
    harness.outputs.clear();
    let (id, report) = (harness.call_count, create_report(get_group(), Position::default()));
    let missing_ranges = vec![(after + 1, 20)];
    let fetch =
        Fetch { id, report, after, through, max_bytes: 1 << 20, needs_commit: false, is_backlog: true, missing_ranges };
    harness.send_as_peer(number, ToShard::Fetches(vec![fetch]));
    harness.advance_time(Duration::from_millis(20));
    harness.outputs.iter().find_map(|output| match output {
        ShardOutput::ToMember { lane: Lane::Backlog, message: ToMember::Answers(answers), .. } => {
            let readers = answers[0].other_readers.iter().flat_map(|readers| readers.indexes());
            Some((answers[0].batch.through, readers.map(|index| index.0).collect()))
        }
        _ => None,
    })
}

#[test]
fn answer_lists_the_members_of_its_site_that_lack_it_and_they_get_no_own_copy_for_a_second() {
    let harness = &mut create_backlog();
    assert_eq!(fetch_part(harness, DISTANT_MEMBER, 0, 2), Some((2, vec![])));
    assert_eq!(fetch_part(harness, 2, 0, 2), Some((2, vec![])));
    assert_eq!(fetch_part(harness, 3, 10, 12), Some((12, vec![2])));
    assert_eq!(fetch_part(harness, 4, 4, 6), Some((6, vec![2])));
    assert_eq!(fetch_part(harness, 4, 14, 16), Some((16, vec![2, 3])));
    assert_eq!(fetch_part(harness, 2, 2, 6), Some((4, vec![])));
    assert_eq!(fetch_part(harness, 2, 4, 6), None);
    assert_eq!(fetch_part(harness, DISTANT_MEMBER, 4, 6), Some((6, vec![])));
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(fetch_part(harness, 2, 4, 6), Some((6, vec![])));
    harness.advance_time(Duration::from_secs(4));
    assert_eq!(fetch_part(harness, 4, 18, 20), Some((20, vec![])));
}

#[test]
fn member_is_omitted_from_multicasts_until_a_report_or_a_new_process_accepts_them() {
    let is_listed = |harness: &mut Harness| {
        harness.run_call(create_send(), None).unwrap();
        harness.outputs.iter().any(|output| {
            matches!(output, ShardOutput::ToMember { message: ToMember::Reply { fan_out: Some(fan_out), .. }, .. }
                if fan_out.destinations.indexes().iter().any(|index| index.0 == 2))
        })
    };
    let send_report = |harness: &mut Harness, declines_multicasts| {
        let report = Report { declines_multicasts, ..create_report(get_group(), Position::default()) };
        harness.send_as_peer(2, ToShard::Reports(vec![report]));
    };
    let harness = &mut create_backlog();
    for declines_multicasts in [true, false, true] {
        send_report(harness, declines_multicasts);
        assert_eq!(is_listed(harness), !declines_multicasts);
    }
    harness.admit_peer(2);
    assert!(is_listed(harness));
}
