# Bug 428: Expiry is late if many syncs take over a second (open)

**Found by.** A model that attacked the fixes of full disks.

**How it shows.** With 40% of the syncs delayed by 1.2 s, a message with a period of 20 s is retained for over 40 s. Nothing is lost.

**Cause.** A tick whose commit takes a second more than twice as long as the previous one counts as an outage, and so does the step before it (bugs 411 and 425).

**Why it stays.** An idle primary sees the same in two cases: one sync has taken 1.2 s, or the disk has stalled from just after the previous tick until 1.2 s after this one. Counting the second case expires messages early,
which is worse. These options were considered, and none was built:

- A higher limit than one second, or a comparison with the slowest recent commit. Both count repeated outages of that length, which is bug 411 again.
- Ticks every 250 ms after a slow commit, which would bound the length of an outage. If each sync is slow with a fixed probability, they keep the disk in a slow sync nearly all the time, and delay the calls too.
- Taking back only a multiple of the slow commit's duration instead of the whole step. That counts an outage which has lasted for the whole step.
- Treating a slow commit that directly follows another's completion as proof of a slow disk, and forgiving one late commit for each. By calculation, the test's clock would run at 71% instead of 51%, so its message would expire after about 35 s. But an outage that starts in that moment would count, which makes an expiry early.

A bound shows that no better accounting of the same ticks helps. In the test, 24% of the ticks are late, and each may end an outage that began just after the previous tick. The same observations thus fit a disk that is down
for nearly half of the time, and a clock that never expires early cannot run faster than about 55% (calculated). The test needs over 62%.

**Test.** tests/retention/test_expiry.py, which is expected to fail.
