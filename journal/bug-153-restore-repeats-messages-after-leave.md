# Bug 153: After a restore, a subscription repeats the messages of a group that its peer had left (open)

**Found by.** A model that tested the fix of bug 139.

**How it shows.** A subscriber acknowledges the backup's messages and leaves. After the restore, the same subscription gets `joined` and those messages again.

**Cause.** A client forgets a group at `left_confirmed`, and the restore undoes the leave and the acks.

**Fix.** None was tried. The client would have to keep a position for each group that it has ever left, because a backup can have any age, and `left_confirmed` exists to bound that memory.

**Test.** tests/known_bugs/retries/restore_repeats_messages_after_leave.py, which is expected to fail.
