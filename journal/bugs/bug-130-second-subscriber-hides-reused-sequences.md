# Bug 130: A second subscriber hid the reused sequences from the first

**Found by.** A model that tested the fix of bug 126.

**How it showed.** Restored nodes saved sends before `cluster recover`, and the member's node restarted. A new subscriber was given those sends, acknowledged none, and left. The subscriber that had read the lost history
then reconnected. Its cursor and its repeated ack skipped the sends, without a gap.

**Cause.** A cursor or an ack was a bare number. The node trusts one up to which it has delivered in the present history, whoever got those deliveries.

**Fix.** The client names the history, so the node need not guess. This also fixes [109](bug-109-crashed-peer-accepts-fork.md) for a running library.

- `history` returns the ID of a connection's history: the first and the last seven generations of the controllers. One would not do, because a restored cluster has never heard of the lost ones.
  At a new generation the connection gets no further event, and a second answer tells it to reconnect. So no event needs a field.
- A library keeps that ID with each group's position and ack, and sends it if its connection has another. The node holds the group until it has the [fork point](bug-126-running-member-follows-images.md) of that history.
  The ack counts only up to there, and the sequences from there to the position are reused.
- The node returns the fork point, and the library forgets what it has read and processed beyond it. That replaces its exception for `lost` gaps of read sequences. It also ends two other errors: a stale `processed_sequence` acknowledged
  unprocessed events, and a `joined` or `left` was dropped if the lost history had had its `event_id`.
- The library repeats the undone position until it has read past it, because the node has the reused range only in memory.

**Rejected.** Telling subscribers apart by `subscriber_id`: a library repeats its acks before it subscribes, and a restart of the node forgets the IDs. One ID per client: its groups are checked at different times.
Closing the connection at a new generation: a worker whose handler blocks would lose its groups.

**No fix.** A cursor that the application has stored as a number. The node gets the same requests when the second subscriber itself returns with the cursor of what it has read, and a gap would then be [bug 124](bug-124-false-gap-after-restore.md).

**Cost.** After each start of a generation, every library reconnects once, and sends one command of about 200 bytes per group and per unflushed ack. The node fetches each such group's status once more.
A library keeps three more fields per group. None of this was measured. Sends in flight are retried, so a refusal for a timeout then becomes `unknown`.

**Test.** sdk/conformance/test_restores.py; tests/exactly_once/test_cursors_after_recovery.py.
tests/exactly_once/test_cursors_after_recovery.py shows the rest, and is expected to fail.
