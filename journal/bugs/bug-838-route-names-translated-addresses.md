# 838: Routes through several relays failed behind NATs

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** With random source ports, links cut down to a tree, and a restart of the leader, some sends were still refused after 60 s.

**Cause.** The reply to a probe named each relay by the source address that the next hop had seen. Only that hop can send to such an address, so the prober adopted a route that did not work.

**Fix.** The reply that returns through the probe's relays names none, and the prober takes the addresses from its envelope. Six such partitions were served within 7 s each.

**Cost.** None. A route whose reverse is cut still needs untranslated addresses.

**Test.** `route_works_although_its_relays_have_translated_source_addresses` in `crates/transport/tests/transport/detours.rs`.
