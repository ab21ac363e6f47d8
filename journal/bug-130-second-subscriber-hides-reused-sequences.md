# Bug 130: A second subscriber hides the reused sequences from the first

**Found by.** A model that tested the fix of bug 126.

**How it shows.** Restored nodes save sends before `cluster recover`, and the member's node restarts. A new subscriber is given those sends, acknowledges none, and leaves. The subscriber that had read the lost history
then reconnects. Its cursor and its repeated ack skip the sends, without a gap.

**Cause.** The node trusts a position up to which it has delivered in the present history, whoever got those deliveries. Only the up to 16 groups that `delivery.position` samples are protected.

**Fix.** None yet, and none was built. The node sees the same requests when the second subscriber itself reconnects with the cursor of what it has read, and a gap would then be [bug 124](bug-124-false-gap-after-restore.md).
The `subscriber_id` would separate the two for a library, but a library repeats its acks before it subscribes, and a restart of the node forgets the IDs. What is left to try: the node names its history to the
client, and the libraries return that name with their cursors and acks.

**Test.** tests/known_bugs/recoveries/second_worker_hides_reused_sequences.py, which is expected to fail.
