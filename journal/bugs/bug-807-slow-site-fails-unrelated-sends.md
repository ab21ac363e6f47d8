# 807: Sends toward a slow site dropped healthy backups, and failed unrelated sends

**Who found it.** A model, testing the overlay under stress on real processes.

**How it showed.** A storage node sent 6 MB/s toward a link of 10 Mbit/s. Up to 1,044 of 5,600 sends between fast nodes failed.

**Cause.** Its multicasts filled the data lane, which then refused appends and replies to every neighbor.

**Fix.** The limit on multicasts of [806](bug-806-slow-catch-up-blocks-others.md).

**Cost.** See 806.

**Test.** `answers_to_slow_neighbors_leave_room_for_other_neighbors_and_for_replies` in `crates/peer/src/network.rs`.
