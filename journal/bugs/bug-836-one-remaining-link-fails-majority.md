# 836: One remaining link to a cut-off site made the majority refuse sends

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** With 105 peers in two sites and all links between them cut but one, up to 21% of the majority's sends were refused for the whole partition.
It was a regression of [823](bug-823-primary-behind-one-backup.md).

**Cause.** The controllers found a route, so the other site's primaries stayed live. But each member had to find the same link again, by a random walk of its own.

**Fix.** A route is found at random only once.

- A relay of a search also forwards it over the route or detour that it knows, without a rate limit.
- Half of the searches start at a controller. The leader has a route to each primary, or else [replaces it](bug-812-partitioned-primary-keeps-shards.md).
- From its second timeout on, a link also tries the latest route to any other destination.
- A link on a route probes it without its first relay, so that the controller does not stay in the path.

In the tester's script no send fails now, also in the first seconds after the cut.

**Cost.** One more probe every 2 s on a route of several relays. A peer that has used such a route sends one more probe per timeout, at the rate limit of the others.
Controllers get half of the searches, at most 500 a second up to 10,000 peers (calculated).

**Test.** `every_peer_finds_the_sole_link_between_two_sites_once_a_controller_uses_it` in `crates/transport/tests/transport/detours.rs`. Without the fix, none of its 98 peers finds the link.
