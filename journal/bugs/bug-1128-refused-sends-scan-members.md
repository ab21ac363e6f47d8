# 1128: At `max_bytes`, each refused send visited every member

- **Found by** a tester (a model), with real nodes. Release 0.5.0 has it too.
- **How it showed:** A group of 40,000 offline members with a history was at its `max_bytes`. Each refused send took 2 to 5 ms of the primary, so 5,000 took 17 s, and sends to another group waited 2 s.
- **Cause:** To find the history that it could drop, each send computed the owed ranges from all recipients, and from the held ranges of archived former members. Without a history, a send at the limit did the same in its trim whenever one member had acknowledged something.
- **Fix:** The send reads the unowed ranges that the last trim has stored. A trim takes the owed ranges from a summary per chunk of 256 recipients, so it visits only the chunks that have changed. The summaries alone would leave a visit of each former member's range per refusal, and the stored ranges alone a visit of all members per ack.
- **Cost:** About 150 bytes per chunk of a group with over 256 members in memory, and 16 per range of a former member there. A trim still visits the ranges of former members. On real nodes, 5,000 refusals took 0.5 s instead of 7.0 s.
- **Tests:** `refused_send_visits_no_member`, `refused_send_visits_no_range_of_a_former_member` and `send_after_an_ack_at_max_bytes_visits_no_unchanged_member` in crates/shard/tests/host/large_groups.rs. `cached_ranges_agree_with_the_recipients` in crates/shard/src/state/tests.rs compares both with a scan after every entry.
