# 1735: A restarting worker's delayed acks postpone the expiry of a message that it ignores

- **Found by** a tester (a model), with real nodes, as the rest of [1730](bug-1730-crash-loop-postpones-expiry.md).
- **How it showed:** A worker restarted every 0.9 s. With a period of 4 s, the gap came after 10.2 s instead of 6.5.
- **Cause:** The 500 ms for which a library holds an ack back count as a wait in the holder's buffers, which each end of a subscription keeps.
- **Fix:** If the holder has acknowledged a delivery that followed the message's last one, the group keeps the wait less that delay. Subtracting it always was rejected: a reader that keeps reconnecting before it reaches the message would get a false gap.
- **Test:** `delay_of_acks_does_not_postpone_the_expiry_of_a_message_that_each_subscription_passes` in crates/connection.
- **Cost:** One time per rewound group with an unacknowledged message.
