# 811: After a NAT forgot its flows, the leader's crash left no leader

**Who found it.** A model, testing real processes against the published failures of other systems.

**How it showed.** Five storage nodes ran behind a gateway that gives each flow its own source port. After it forgot its flows and the leader was killed, the other four elected nobody.

**Cause.** A process has one introduced link, which uses the address of its latest handshake. That was a translated source port. Frames to the advertised address took the same link,
and the hellos that should have repaired it went to the forgotten port too.

**Fix.** A link that is silent, or retransmits, sends its hello to every address that still leads to its process. The controllers' survey already queries the advertised ones.

**Cost.** Up to eight hellos instead of one, for a silent neighbor with several addresses.

**Test.** `link_whose_latest_address_fails_returns_to_an_earlier_one` in `crates/transport/tests/transport/introduction.rs`.
