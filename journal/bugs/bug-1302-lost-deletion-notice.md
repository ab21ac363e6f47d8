# 1302: With 64 or more slow members, a relay's crash loses the notice of a deletion

- **Found by** a tester (a model), with 104 real nodes. 30 s after the deletion, 29 of 70 nodes delivered the payload.
- **Cause:** The status was multicast once. No report showed whether it had arrived, and a reminder to 64 or more members was only the head. A purge had the same fault.
- **Fix:** A report has the log index of a status that lists a deletion or a purge, and the reconciler repeats the status until it has that report. See [the notices](../deletion-notices.md).
- **Test:** `notice_of_a_deletion_or_a_purge_is_repeated_until_it_is_confirmed_also_by_a_new_primary` in the shard, with a mutant.
- **Cost:** Protocol version 6, and up to 9 bytes in the reports of such a group. A new primary sends one status to each live member that is behind a deletion or a purge.
