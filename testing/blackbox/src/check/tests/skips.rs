//! Skips of a group's sequences.

use super::*;

const FLOOR: u64 = 1 << 48;

fn create_skip(has_lost_markers: bool) -> History {
    let mut history = History::new();
    if has_lost_markers {
        history.add("", Entry::MarkerLoss);
    }
    history.send_and_deliver(FLOOR + 1);
    history
}

#[test]
fn each_skip_needs_its_own_loss_of_markers() {
    create_skip(true).recover_and_assert(&[]);
    create_skip(false).recover_and_assert(&[Promise::OneOrder]);
    let mut history = create_skip(true);
    history.send_and_deliver(2 * FLOOR + 1);
    history.recover_and_assert(&[Promise::OneOrder]);
}

#[test]
fn skip_is_repeated_only_before_a_sequence_above_it_was_observed() {
    // The floor of 2027-01-10 06:30:15 UTC.
    let (second_floor, second_skip_time) = (227_047_234_560_000, 1_799_562_615 * SECOND);
    let first_floor = second_floor - (1 << 20);
    for (observation_time, expected) in [(second_skip_time, &[][..]), (second_skip_time - SECOND, &[Promise::OneOrder])]
    {
        let mut history = History::new();
        history.add("", Entry::MarkerLoss);
        history.time = observation_time;
        history.send_and_deliver(first_floor + 1);
        history.time = second_skip_time + SECOND;
        history.send_and_deliver(second_floor + 1);
        history.recover_and_assert(expected);
    }
}

#[test]
fn skip_hides_no_missing_message_and_no_false_gap() {
    let mut history = create_skip(true);
    history.send(2, Outcome::Acknowledged(FLOOR + 2));
    history.send_and_deliver(FLOOR + 3);
    history.recover_and_assert(&[Promise::Delivery]);
    let mut history = History::new();
    history.add("", Entry::MarkerLoss);
    history.add_gap(2, FLOOR, "lost");
    history.send_and_deliver(FLOOR + 1);
    history.recover_and_assert(&[Promise::Gap]);
}
