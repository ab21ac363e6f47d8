# Bug 163: After a start from images, a shared worker's late ack of a released group failed or skipped messages

**Found by.** A model that fuzzed the client libraries through restores.

**How it showed.** As [162](bug-162-late-ack-after-undone-leave.md), without a leave: the worker had released the group, as it does at each orderly stop of its node. `close` reported a refused ack.
If a flush had confirmed the earlier ack, the late one covered the new messages, without a gap.

**Cause.** A release dropped the group's progress, so the ack named no history.

**Fix.** A release records a [final ack](bug-153-restore-repeats-messages-after-leave.md) too.

**Limit.** The ack of a sequence that the library no longer tracks is a stored number, as in [109](bug-109-crashed-peer-accepts-fork.md). That is one from a group that was taken from its worker after 60 s,
or one that an earlier unshared subscription had acknowledged already.

**Cost.** That of 153.

**Test.** `test_late_ack_of_a_released_group_skips_no_message` in sdk/conformance.
