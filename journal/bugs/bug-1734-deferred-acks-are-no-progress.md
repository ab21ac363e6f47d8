# 1734: A team's steady reader gets a gap during the outage of another shard

- **Found by** a tester (a model), with real nodes. The fix of 1813 had undone that of [1720](bug-1720-steady-reader-gets-gaps.md) for teams.
- **How it showed:** A reader worked through a window of a group whose shard was down. Messages of a healthy shard expired behind it.
- **Cause:** A team's ack waits until a primary has confirmed its token, and only an applied ack counted as the application's activity.
- **Fix:** A deferred ack counts as activity when it arrives, if it covers a further delivered message. A repeated one does not. The cursor still waits.
- **Test:** `deferred_ack_of_a_further_message_is_progress_for_the_groups_that_wait_behind_it` in crates/member.
- **Cost:** One lookup per deferred ack. A revoked token can delay an expiry while its node is cut off.
