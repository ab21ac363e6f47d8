# 834: Readers of large pages collapsed on a slow link

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** 16 readers of 1 MiB pages behind 10 Mbit/s had 73 errors and 7 pages in 60 s.

**Cause.** The fix of [817](bug-817-saturated-link-times-out-calls.md) shortens pages from a fixed 16 MiB of queued replies on, which a slow link cannot carry within the timeout.

**Fix.** A page also ends at what its reader's link can carry in 2 s besides its queue, at the rate that [833](bug-833-late-multicasts-prevent-catch-up.md) measures.

**Cost.** More and shorter pages on a link under 4 Mbit/s.

**Limits.** The rate is known only from 500 ms of backlog on, and for 10 s after it. So a reader's first page starts with its full size, which was [849](bug-849-first-page-times-out-on-slow-link.md).

**Test.** `page_is_shortened_to_what_the_link_of_its_reader_has_recently_carried` in `crates/peer/src/network.rs`.
