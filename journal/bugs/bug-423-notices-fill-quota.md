# Bug 423: Records of `long_absence` filled the quota for all groups

**Found by.** A model that attacked the fixes of groups and expiry.

**How it showed.** Deleted groups had 210,000 members that never returned. A quota of 8 MiB then refused every send, for good.

**Cause.** The records of the fix of bug 406 ended only with an ack or a decommission.

**Fix.** When space is scarce, or at 262,144 records, a shard folds those of peers that have left the directory into a Bloom filter of 32 KiB. A peer that the
filter matches gets the notice when it arrives.

**Cost.** Two new entries and a header field. Each shard that has folded may give other peers a needless notice: 2% of them at 20,000 folded records, and most
at 300,000 (calculated).

**Test.** `notices_of_departed_peers_give_way_to_a_full_disk_and_still_arrive_once` in crates/shard/tests/host/absences.rs.
