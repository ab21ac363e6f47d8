# Bug 644: A flush failed behind the repetition of a refused ack, and succeeded behind an invalid ack

**Found by.** A model that tested the fix of bug 642.

**How it showed.** A pipelined repetition was saved, and the flush behind it failed. After an ack without an `id` beyond the last sequence, flushes confirmed the refused ack.

**Cause.** A call covered a refusal only at its result, and an ack without an `id` removed it before the peer had checked that ack.

**Fix.** Both cover it from their arrival, until they are refused themselves.

**Cost.** A covered refusal counts toward the limit until the next flush.

**Test.** `pipelined_flush_follows_the_result_of_the_ack_that_covers_a_refused_one` in crates/connection.
