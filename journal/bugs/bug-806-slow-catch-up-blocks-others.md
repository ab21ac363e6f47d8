# 806: Catch-up behind one slow link stopped the repair of replicas, and others' reads

**Who found it.** A model, testing the overlay under stress on real processes.

**How it showed.** 150 members behind 40 Mbit/s fetched 8 MB each. Shards stayed under-replicated for over 90 s, and half of the history reads on fast links timed out.

**Cause.** Each timeout of a fetch queued another copy of its answer, and answers could fill the whole bulk lane.

**Fix.** A call, reply or answer is not queued while an earlier copy is in the transport (`peer/src/queued_frames.rs`). Answers and multicasts, which can be fetched again, share 16 MiB of the send queues.
Beyond that, only a neighbor with a nearly empty queue gets one, up to 42 MiB, so snapshots, pages, appends and replies keep room.

**Cost.** One hash table entry per reliable call, reply and answer. A burst of multicasts is dropped from 16 MiB on instead of 80, and then fetched.

**Test.** `repetition_is_queued_only_once_its_first_copy_has_left_the_transport` and `answers_to_slow_neighbors_leave_room_for_other_neighbors_and_for_replies` in `crates/peer/src/network.rs`.
