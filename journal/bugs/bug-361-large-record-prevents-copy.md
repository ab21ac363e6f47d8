# Bug 361: A shard with a record of over 128 MiB was never copied

**Found by.** A model that checked its record of clients' requests against the promises.

**How it showed.** A compact group was created with 200,000 new offline members and deleted, 26 times. A node with a replaced disk then rejected every snapshot of that shard as malformed.

**Cause.** The receiver limited one record to 128 MiB ([bug 312](bug-312-large-snapshot-rejected.md)), but only the disk's share limits the former members that a compact group keeps in its record.

**Fix.** The receiver accepts any record that a segment can store, which is 4 GiB. The lower limit protected nothing, because the receiver holds all of a snapshot's records in memory anyway.

**Rejected.** Refusing the creations that lead to such a record would not help a cluster that has one already.

**Cost.** The receiver buffers the record once more while it arrives.

**Test.** `record_of_over_128_mib_is_copied` in crates/replication/src/snapshot/tests.rs.
