# 1304: A device that resumes after a purge gets the purged messages, and no gap

- **Found by** a tester (a model), with real nodes. A session got all 50 purged messages, which its edge had cached for a slow device.
- **Cause:** The edge preferred a cached message to the gap in the device's status, and a purge did not make the edges take new statuses.
- **Fix:** The gap comes first, as in a member, and a purge raises the status floor.
- **Test:** The scripted simulation `resumed_session_gets_a_gap_for_purged_messages_that_its_edge_has_cached`, with a mutant. `buffered_message_is_not_delivered_after_the_notice_of_its_purge_which_is_confirmed` checks the same of a member.
- **Cost:** After a purge, each connected device of the group attaches again. A device gets a gap for an expired message that its edge still has.
