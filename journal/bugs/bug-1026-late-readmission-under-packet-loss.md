# 1026: A few members are admitted late after a restart under packet loss

- **Found by** a tester (a model), with real nodes. After a restart of 270 nodes under 20% packet loss, 1 to 5 members needed 25 to over 50 s for their admission, beside an idle leader. The median was 1.5 s. It took over 25 s in 7 of 7 restarts, against 1 of 6 with 0.5.0. Nothing was lost.
- **Cause:** From 256 peers on, a member took any silence after a redirect for the overload of a whole fleet, and backed off to 30 s.
- **Fix:** A member that its directory lists knows how many peers can be waiting. Its backoff ends at 1 ms per peer, and at least 2 s, so that they send 1,000 requests a second together. A new peer cannot know that number, and keeps the 30 s.
- **Test:** `backoff_of_a_restarted_member_grows_with_its_directory` in crates/cluster/tests/cluster.rs.
- **Rerun:** The tester's script, with 270 real nodes, had every node ready after 20 and 12 s, on an overloaded machine.
