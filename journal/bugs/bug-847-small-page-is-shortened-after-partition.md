# 847: After a short partition, a page of a small state had one entry

**Who found it.** A model that ran the black-box test with all faults.

**How it showed.** 3 s after a partition of 4 s, three state pages of a few small keys had one entry each. It was a regression of [834](bug-834-pages-time-out-on-slower-link.md).

**Cause.** The stall counted as 4 s of backlog with almost no bytes, so the link's rate was about zero for 10 s.

**Fix.** One stall supplies at most half of the time that establishes a rate. A page with up to 32 KiB of payloads is never shortened.

**Tried.** Ignoring every stall of three timeouts doubled the errors in the script of 834, because a saturated link has many of them.

**Cost.** None measured: the script of 834 has 15 errors in about 240 pages, as before.

**Tests.** The third case of `page_is_shortened_to_what_the_link_of_its_reader_has_recently_carried` in `crates/peer/src/network.rs`, and `small_page_is_never_shortened` in `crates/peer/src/short_pages.rs`.
