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
