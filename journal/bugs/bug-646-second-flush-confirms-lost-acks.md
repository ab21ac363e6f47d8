# Bug 646: An embedded application's second `flush_acks` confirmed acks that a readmission had discarded

**Found by.** A model that compared the embedded API with the manual and the client libraries.

**How it showed.** A node acknowledged 3 while its machine was offline, and returned with another address. The first flush ended as unknown, like a timeout. Its retry and `shutdown` succeeded with the cursor 0.

**Cause.** [609's fix](bug-609-flush-after-readmission.md) reported the loss once and dropped the acks. An ack given while no peer was admitted was likewise refused, and reported once.

**Fix.** The dispatcher passes both kinds to the next admitted peer of the same cluster, so the retry waits for them. 609 had rejected that, because the history may have changed. An applied ack now
[names its history](bug-130-second-subscriber-hides-reused-sequences.md), as a library's does. One that no peer has checked is passed as if the application gave it then. The first flush still fails.

**Limit.** These are still reported by one flush only: an invalid ack, the acks of a node that has joined another cluster, and those beyond 262,144 without an admitted peer.
An `ack_durably` in flight at the restart has its own unknown outcome, and is not passed on. [Bug 649](bug-649-flush-confirms-interrupted-durable-ack.md) has removed the last two limits.

**Rejected.** Failing each flush until the application repeats the ack, as in [642](bug-642-repeated-flush-confirms-refused-ack.md): many unconfirmed acks are in fact saved, and an application that resumes with its cursors never repeats them.

**Cost.** One fetch per such group after a readmission. `shutdown` fails while these acks are unsaved, also after a flush has reported them.

**Test.** `repeated_local_flush_succeeds_only_with_the_acks_from_before_an_admission` in crates/connection; `unsaved_ack_keeps_its_history_through_restarts_before_its_check` in crates/member.
