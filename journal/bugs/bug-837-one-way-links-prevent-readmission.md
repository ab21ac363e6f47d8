# 837: A node whose links were all one-way was not admitted after a restart

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** A node that could send to two peers and receive only from two others served until it restarted, and then stayed not ready. One-way rings of seven nodes failed too.

**Cause.** A hello was answered only over the reverse of its path.

**Fix.** If a first hello is repeated 500 ms after an answer, the next answer also searches for a path. It names the hello's relays, as the last step then does for the answer's,
so each direction gets its own route. With the shared routes of [836](bug-836-one-remaining-link-fails-majority.md), four rings of seven were served within 11 s, and within 6 s after a restart.

**Cost.** Such a hello is longer by one byte, and 19 per relay.

**Limits.** Only a hello from the address that the directory lists for its peer starts a search, so that an outsider's replay still causes one datagram.
A peer that is new, has moved or is behind a NAT needs a path that works in both directions.

**Tests.** `unadmitted_peer_whose_links_are_all_one_way_exchanges_frames_with_every_peer` and `hello_that_is_replayed_from_another_address_starts_no_search` in `crates/transport/tests/transport/detours.rs`.
