# 1317: Each deletion of a message visited every member

- **Found by** a tester (a model), with real nodes. Release 0.5.0 has it too.
- **How it showed:** In a group of 40,000 offline members, each `delete_message` took about 9 ms of the primary. 1,000 deletions took 9 s, and sends to another group waited 2.5 s or ended as `unavailable`.
- **Cause:** A deletion was handled like a change of every membership. It looked up each recipient in the directory, and discarded the cached destinations, so that the next send looked them all up again.
- **Fix:** A deletion in a large group takes the live members from the destinations that the sends cache, and adds the former members that are in memory. It compares the members' positions instead of building each one's status. Collecting the deletions of a batch was the other option, but single deletions would still have visited every member.
- **Cost:** As for a send, the first deletion after a change of the directory looks up all members. On real nodes, 1,000 deletions took 0.06 s instead of 3.3 s.
- **Tests:** `deletion_visits_no_offline_member` in crates/shard/tests/host/large_groups.rs. `deletion_in_a_large_group_notifies_each_live_recipient_at_once` checks the cached list after a leave, a rejoin, a join and a restart of a member.
