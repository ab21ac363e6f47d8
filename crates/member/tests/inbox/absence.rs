//! The notices of the shards, and the ack of `long_absence`.

use crate::harness::*;
use listcast_group::protocol::{NoticeId, ToMember};
use listcast_member::Notice;

fn deliver_notice(harness: &mut Harness, hash: u64, age_millis: u64) {
    harness.deliver_message(ToMember::AbsenceNotice { id: NoticeId { hash, log_index: 7 }, age_millis });
}

/// Returns a member whose subscriber has acknowledged the event for one notice, and has then ended.
fn acknowledge_notice() -> Harness {
    let mut harness = Harness::new();
    harness.advance_time(RETENTION);
    deliver_notice(&mut harness, 1, 0);
    assert!(harness.member.is_absence_notice_due());
    harness.call_member(|member, context, _| {
        member.get_absence_state().record_event(context.now);
        member.get_absence_state().confirm_event();
        member.unsubscribe(SUBSCRIBER);
    });
    harness
}

#[test]
fn ack_ends_the_notice_at_once_and_a_flush_waits_until_the_shard_has_saved_it() {
    let mut harness = acknowledge_notice();
    assert!(!harness.member.is_absence_notice_due());
    harness.call_member(|member, context, _| member.flush_acks(context, 1, 60 * SECOND, None));
    harness.advance_time(10 * SECOND);
    assert_eq!(harness.member.poll_notice(), None);
    harness.deliver_message(ToMember::AbsenceAckSaved(NoticeId { hash: 1, log_index: 7 }));
    assert_eq!(harness.member.poll_notice(), Some(Notice::AcksFlushed { token: 1, result: Ok(()) }));
}

#[test]
fn acknowledged_event_stands_for_earlier_drops_and_not_for_later_ones() {
    let mut harness = acknowledge_notice();
    harness.advance_time(60 * SECOND);
    for (hash, age_millis, is_due) in [(2, 61_000, false), (3, 30_000, true)] {
        deliver_notice(&mut harness, hash, age_millis);
        assert_eq!(harness.member.is_absence_notice_due(), is_due);
    }
}

#[test]
fn later_drop_repeats_an_unacknowledged_event_after_one_retention_period() {
    let mut harness = Harness::new();
    harness.advance_time(RETENTION);
    deliver_notice(&mut harness, 1, 0);
    harness.call_member(|member, context, _| _ = member.get_absence_state().record_event(context.now));
    harness.advance_time(RETENTION / 2);
    deliver_notice(&mut harness, 2, 0);
    for expected in [false, true] {
        harness.call_member(|member, context, _| {
            assert_eq!(member.get_absence_state().needs_event(context.now, RETENTION), expected);
        });
        harness.advance_time(RETENTION / 2);
    }
}
