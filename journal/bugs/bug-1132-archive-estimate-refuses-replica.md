# 1132: A replaced disk of the same size gets no replica of many archived members (open)

- **Found by** a tester (a model), with real nodes. Release 0.5.0 has it too.
- **How it showed:** With 1.15 million archived members, disks of 64 MiB had 28 to 30 MiB free. A replaced one got no replica.
- **Cause,** by reading: `estimate_stored_bytes` counts 64 bytes per archived member, about twice its size, and the primary requires that of the receiver.
- **Not attempted,** for lack of time. The size of a page with a record is known exactly, but the receiver also needs room for its second copy.
- **Test:** An expected failure in tests/large_groups/test_replaced_disk_with_archived_members.py.
