# 1209: Damaged copies are replaced on the same failing disk forever

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** A disk failed every read and accepted writes. After 109 repairs of 17 segments, each still had four readable copies, and `status` counted five.

**Cause.** A holder reported a new copy as intact without reading it, and found the damage of each copy separately.

**Fix.** An order succeeds only once the first block of its copy has been read from the device, so the primary chooses another holder. After failed reads of three copies in a row, the holder reports all its copies as damaged.

**Cost.** One read of 16 KiB per placed copy.

**Test.** `disk_whose_reads_hang_or_fail_confirms_no_copy_and_takes_none` in crates/holder/tests/holder/main.rs, and `test_copies_move_off_a_disk_that_fails_reads_and_accepts_writes` in tests/durability/test_sealed_segments.py.
