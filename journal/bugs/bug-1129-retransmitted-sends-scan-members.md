# 1129: Each retransmission of a send visited every member

- **Found by** timing each kind of call on a shard's host with 300 and with 50,000 offline members, after [1317](bug-1317-deletions-scan-offline-members.md). It was not reproduced with real nodes.
- **How it showed:** A send and its retransmission took 3.4 ms in the large group, and 0.04 ms in the small one. Senders retransmit when answers are late, so this adds load to a primary that is already slow.
- **Cause:** The repeated answer lists the destinations of the multicast, and looked up every recipient for that.
- **Fix:** Like a deletion, it takes the live members from the cached destinations. If a quarter of the members or more are live, both scan all members, because a search for each would cost more.
- **Test:** `retransmitted_send_visits_no_offline_member` in crates/shard/tests/host/large_groups.rs.
