# Bug 207: After the upgrade, lagging replicas deleted their backlog

**Found by.** A model that tested the copies.

**How it showed.** Five nodes of 0.1.0 stopped one after the other. After the upgrade, three deleted their whole backlog before they had a new one, and two
failures lost most of it.

**Cause.** A converted log has only its last epoch, and its rows had no index but the log's last. Two logs that ended differently therefore had no row in
common.

**Fix.** Converted rows have index 1 on every replica. The first snapshot between two different conversions compares them by digest
(`snapshot/imported_rows.rs`), and includes only those that the receiver lacks. The receiver keeps what matches, and discards only live rows that the sender
does not have. Beyond 48 MiB, the missing rows become holes by key range, and still nothing that matches is discarded. Only beyond 256 separate ranges of
unmatched rows does the receiver give up the rest and copy it.

**Rejected.** Dating each row by the shard's clock, which 0.1.0 stored with it: the clock advances once a minute, and keys and deleted names have none. One hole
over all converted rows, with the old rows kept beneath it: no replica could serve them if the primary failed meanwhile.

**Cost.** A shard with a lagging replica serves only after both have read its backlog once, at one round trip per 2 MiB. A new snapshot part and item in the
protocol. Copies that 11f5469 has converted stay valid; if one of those lags, it is copied whole.

**Test.** `lagging_replica_keeps_its_converted_backlog_and_receives_the_rest` in crates/cli, which receives 4.1 MB without the fix; the tests `imported_*` in
crates/replication.
