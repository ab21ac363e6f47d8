# 381: Disks can stay full after every backlog has been purged (open)

**Who found it.** A model that tested full disks.

**How it shows.** Three disks of 128 MiB hold 1,600 groups of 1,000 offline members, in 40 MiB of segments. A backlog of 20 MB causes `storage_full`, and all groups are purged.
The segments keep 58 MiB, and sends to other groups are still refused 90 s later, in 5 of 5 runs. Neither a restart nor deleting the groups helps. Larger disks do. Nothing is lost.
With 1,200 groups, or if the backlog expires instead, sends resume. 11f5469 also keeps refusing.

**Cause (from the code).** `record_purge` gives each recipient its own `GapDetails`. Their flag is a high bit of `progress_clock`, whose varint then takes 9 or 10 bytes.
A record grows by about 12 bytes, or 45%, and `read_space` counts the state twice. Records shrink only when they are archived, a retention period later.

**Fix.** None was tried. It needs a change of the stored record, and the formats are final.

**Test.** `tests/known_bugs/disks/purges_leave_disks_full.py`, expected to fail.
