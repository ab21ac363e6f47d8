# 1016: With a stalled disk, the log filled the disk, a checkpoint waited forever (1017), and memory grew (1018)

**Found by.** A tester, which is a model. Its scripts are lost, and the title is all that is left of its report.

**How it showed.** Not reproduced. One of three storage nodes had a stalled disk under 13 to 40 MB/s of sends, one run each. With all writes hung, its memory stopped at 320 MiB. With reads hung, it stopped at 130 MiB, and its files at 413 MiB. With only the writes of segments hung, they stopped at 160 and 492 MiB. The other two served throughout.

**Cause.** Not known. `is_congested` bounds the log at 96 MiB plus 8 s of the turnover, whatever the size of the disk, so a small disk may fill. A run with a disk of 300 MiB showed nothing, because retained messages filled all three replicas alike.

**Fix.** None.

**Cost.** None.

**Test.** None.
