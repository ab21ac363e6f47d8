//! The age of the oldest unacknowledged message.

use crate::harness::*;
use listcast_group::delivery::BehindMask;
use listcast_group::protocol::Interval;

fn measure_lag_seconds(harness: &mut Harness) -> f64 {
    let mut lag_seconds = 0.0;
    harness.call_member(|member, context, _| {
        lag_seconds = member.get_oldest_unacknowledged_time().map_or(0.0, |time| (context.now - time).as_secs_f64());
    });
    lag_seconds
}

#[test]
fn lag_is_the_age_of_the_oldest_unacknowledged_message_although_the_subscriber_makes_progress() {
    // The second number of messages causes compactions.
    for (message_count, tolerance) in [(100, 0.0), (5000, 0.25)] {
        let mut harness = Harness::new();
        harness.set_status(0, 0, &[Interval::open(1, 1)]);
        harness.push_statuses();
        harness.advance_time(10 * SECOND);
        assert_eq!(measure_lag_seconds(&mut harness), 0.0, "a membership event is no message");
        for sequence in 1..=message_count {
            harness.statuses.get_mut(&get_group(0)).unwrap().last_sequence = sequence;
            harness.deliver_multicast(0, sequence, 6, BehindMask::ALL);
            harness.advance_time(SECOND);
        }
        for sequence in [0, message_count / 2, message_count - 10] {
            harness.ack(0, sequence, 0);
            harness.advance_time(SECOND);
            let (lag_seconds, expected) = (measure_lag_seconds(&mut harness), (message_count - sequence) as f64);
            assert!(
                (expected..=expected * (1.0 + tolerance) + 3.0).contains(&lag_seconds),
                "{lag_seconds} s, expected {expected} s"
            );
        }
        harness.ack(0, message_count, 0);
        harness.advance_time(SECOND);
        assert_eq!(measure_lag_seconds(&mut harness), 0.0);
    }
}
