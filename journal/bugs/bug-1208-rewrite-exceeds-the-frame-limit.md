# 1208: The rewrite of a segment with many deletions stops its shard

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** After the deletion of every second of 62,000 messages, no call to the shard succeeded until all its nodes were restarted.

**Cause.** An extent had only consecutive messages, so each deletion divided one. The segment's list grew from 64 KiB to 8.49 MB, and one log entry had all of it, above the frame limit of 8 MiB.

**Fix.** A rewrite, rebuild or salvage keeps an extent whole, with an empty value for each message that is gone. The list has a bit mask of those, and keeps about its size: 243 extents instead of 31,000 in this case.
A list above 4 MiB is never logged. Only a cluster that has not activated protocol version 6 can reach that, and its rewrite then waits for the activation.

**Rejected, by reading.** Dividing the result into several segments. They would have to replace their input atomically across several entries, and the replicas would still get 31,000 location rows.

**Cost.** One byte per padded message, and 34 bytes per padded extent in the list. The mask is a new field of protocol version 6.

**Test.** `padding_keeps_the_list_of_a_replacement_as_short_as_that_of_its_input` in crates/shard/src/state/extents.rs.
