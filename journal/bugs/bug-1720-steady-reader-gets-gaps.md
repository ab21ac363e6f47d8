# 1720: A steady reader gets `expired` gaps

- **Found by** a tester (a model), whose script was lost. It was reproduced with a reader of eight groups that acknowledges a message every 20 ms, a window of 300 messages and a period of 2 s. It got five gaps.
- **Cause:** A group counted as ignored from the moment at which the node wrote its message. That message then waited in the window behind those of other groups for over a period, so the node confirmed a stall. Bugs 434 to 436 had covered only messages that wait inside the node.
- **Fix:** For each subscriber, the node keeps its last ack, and a lower bound on when the newest acknowledged message was delivered (crates/member/src/inbox/read_progress.rs). Their difference is the time that a message waits in that subscriber's buffers. It is taken out of a group's idle time, but never beyond the last ack. So a group still expires if its holder stops, or acknowledges later deliveries of other groups.
- **Not chosen:** Counting any ack as progress of all groups would retain an ignored group for good. One estimate for all subscribers lets a fast one hide the queue of a slow one. A delivery time per message would cost every delivery.
- **Test:** tests/retention/test_steady_readers.py, and `delivered_message_is_ignored_only_once_its_holder_has_acknowledged_a_later_delivery` in crates/member. The simulator's checker accepts any gap of messages older than the period (bug 1508), and was not extended.
- **Cost:** Two or three hash lookups per ack and report, not measured. A group that a lagging subscriber ignores expires later, by up to twice that subscriber's lag.
- **A first version failed** when the reader subscribed again: the estimates ended with the subscription, and the idle times jumped back. A group now keeps its estimate when it is rewound. A script showed that in two of three runs; `new_subscription_keeps_the_progress_of_the_wait_in_the_buffers_of_the_old_one` does so always.
- **Followed by** bugs 1730 and 1731.
