# 325: an added small host erases histories

**Found by.** A model that tested the operator's procedures.

**How it showed.** In one run, a fourth host with too small a disk erased 65% of the histories on three disks that were 12% full.

**Cause.** Inferred: copies start until that disk is scarce, and it then counts as needed by the write quorum.

**Fix.** None yet.

**Test.** Entry 325 of tests/known_bugs/scripts.toml, which is expected to fail.
