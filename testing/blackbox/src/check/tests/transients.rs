//! Transient messages.

use super::*;

fn send_transient(history: &mut History, message: u64, is_refused: bool) {
    history.add("a", Entry::TransientCall { message, connection: message, group: GROUP });
    history.add("a", Entry::TransientReturn { message, is_refused });
}

#[test]
fn transient_message_is_optional_but_must_be_sent_new_in_order_and_for_a_member() {
    for (deliveries, expected) in [
        (&[1, 2][..], None),
        (&[2], None),
        (&[1, 1], Some(Promise::ExactlyOnce)),
        (&[2, 1], Some(Promise::SendOrder)),
        (&[3], Some(Promise::Refusal)),
        (&[4], Some(Promise::Membership)),
        (&[5], Some(Promise::Integrity)),
    ] {
        let mut history = History::new();
        (1..=3).for_each(|message| send_transient(&mut history, message, message == 3));
        history.leave(Outcome::Acknowledged(1));
        send_transient(&mut history, 4, false);
        history.join(2);
        for &message in deliveries {
            history.add("b", Entry::Transient { group: GROUP, sender: "a".into(), message });
        }
        history.recover_and_assert(expected.as_slice());
    }
}
