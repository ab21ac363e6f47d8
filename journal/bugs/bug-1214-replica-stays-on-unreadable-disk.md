# 1214: A replica whose disk failed its reads was never replaced

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** The shard stayed under-replicated beside two spare hosts, and the drain of a healthy replica never ended.

**Cause.** Such a replica has holes, which it does not fill while its reads fail. Only failing writes made a host report itself as full, which is what moves replicas.

**Fix.** A host whose reads of rows have failed for 10 s reports the same.

**Cost.** `status` lists it as `storage full`. Once its replicas have left, nothing shows the fault, so it can get another one, and loses that at its next read.

**Test.** `replica_whose_reads_fail_moves_to_a_spare_host` in testing/sim/tests/scripted/disks.rs. The simulator checks the replicas only after it has healed the disks.
