# 381: Disks can stay full after every backlog has been purged

**Who found it.** A model that tested full disks.

**How it shows.** Three disks of 128 MiB hold 1,600 groups of 1,000 offline members, in 40 MiB of segments. A backlog of 20 MB causes `storage_full`, and all groups are purged.
The segments keep 58 MiB, and sends to other groups are still refused 90 s later, in 5 of 5 runs. Neither a restart nor deleting the groups helps. Larger disks do. Nothing is lost.
With 1,200 groups, or if the backlog expires instead, sends resume. 11f5469 also keeps refusing.

**Cause (from the code).** `record_purge` gives each recipient its own `GapDetails`. Their flag is a high bit of `progress_clock`, whose varint then takes 9 or 10 bytes.
A record grows by about 12 bytes, or 45%, and `read_space` counts the state twice. Records shrink only when they are archived, a retention period later.

**Fix.** Format 4 stores each distinct `GapDetails` once per set of recipients (`recipient_codec.rs`). A purged range that starts right after its recipient's ack is stored with the start 0,
so the details of a whole purge are equal. A recipient then grows by the end of its gap and a two-byte reference.

**Rejected.** A list of purges in the group needs an exception for each recipient that was spared, was archived or already had a gap. Starting every range at 1 when the purge is applied
would have changed the effect of a released log entry, so a replayed log would have differed from its checkpoint.

**Tests.** `purge_is_stored_once_per_group`, and `tests/retention/test_purges.py`.
