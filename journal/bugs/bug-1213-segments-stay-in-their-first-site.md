# 1213: Sealed segments never spread to sites that were added later

- **Found by** a tester (a model), with real nodes. It is in 0.5.0 too.
- **How it showed:** Five hosts of one site sealed a backlog, and the cluster grew to 5 + 2 + 2. After the loss of the first site, a member got 0 of 1,200 saved messages.
- **Cause:** Only the choice of a new holder considered sites. The review counted hosts.
- **Fix:** The review also [moves copies](../segment-spread.md) out of a site that has over half of them.
- **The same mistake elsewhere:** A crowded disk could shed the only copy of its site if the segment had a surplus in another. It now keeps it. A repair that adopts an unlisted copy, a restore and a node that changes its `--site` can all leave an uneven spread, which the same review corrects.
- **No bug:** New hosts raise the copy target, which the repair already followed. Shards with a home site place their segments as others do. A lower `--segment-copies` frees a copy once its disk is three quarters full, which the manual now says.
- **Why the simulator missed it:** It checked the number of hosts, but not their sites. Each run with sealing now ends with that check.
- **Tests:** testing/sim/tests/scripted/segment_spread.rs, and `test_sealed_messages_survive_the_loss_of_the_first_site` in tests/durability/test_sealed_segments.py.
- **Cost:** Each moved copy crosses a link between sites once. With several sites, a primary with segments searches the directory for candidates every 5 s.
