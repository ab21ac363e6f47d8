# 1130: Each summary of a group visited every member

- **Found by** the same timing as [1129](bug-1129-retransmitted-sends-scan-members.md), and repeated with real nodes.
- **How it showed:** 2,000 `show` calls for a group of 40,000 offline members took 10.2 s, in which a send to another group took up to 0.14 s. They now take 1.0 s.
- **Cause:** The count of absent members and the list of backlog holders each visited all recipients.
- **Fix:** Each chunk of members caches its members' first owed sequences, so a binary search counts those that lag. The live ones among them are subtracted, and are found from the live peers if those are few. The search for holders skips each chunk whose recipients together are owed fewer messages than the last holder so far.
- **Cost:** 8 bytes per member of a group with over 256 members whose summary is read.
- **What still grows:** A summary visits all members if the cluster has at least a quarter as many live peers, and the stored keys of a compact group.
- **Tests:** `summary_visits_no_unchanged_offline_member` in crates/shard/tests/host/large_groups.rs. `summaries_of_chunks_agree_with_a_scan` in crates/shard/src/state/group/lag.rs compares the results with a scan.
