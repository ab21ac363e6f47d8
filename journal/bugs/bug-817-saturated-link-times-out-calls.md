# 817: Readers of large pages timed out on a saturated link

**Who found it.** A model, testing the core on real processes.

**How it showed.** Of 50 readers of 1 MiB pages on 100 Mbit/s, 2 to 4 timed out, although a round of pages takes 4.5 s.

**Cause.** Each reader's time and received bytes per page showed two.

- The failing readers had received less than one page in 10 s, and the primary had refused 40 frames. Its bulk queues hold 48 MiB, so the last replies were dropped. A repetition came up to 2 s later,
  and by then a reader that had just been served had taken the room.
- Three of 400 pages arrived twice. A repetition was executed while the first reply was still queued, and its page was ready only after that had left.

**Fix.** From 16 MiB of queued replies on, pages get shorter, down to one message at 42 MiB. Readers follow `next_after` anyway. A call whose reply is still queued is dropped before it is executed.
No reader failed in two runs with 50, nor in one with 90.

**Tried.** A congestion window that tolerates no loss had no effect. Counting all queued bytes shortened the pages of fast readers while a slow site caught up, which the script of 806 showed.

**Cost.** More and shorter pages while a primary's link is saturated.

**Tests.** `pages_to_many_slow_readers_are_shortened_instead_of_dropped` and `call_is_answered_only_while_its_reply_is_queued` in `crates/peer/src/network.rs`.
