# 749: sends are refused after a suspend

**Found by.** A model that tested the fix of bug 602.

**How it showed.** After a suspend that is longer than the timeout, the first changes of a client library are refused as past their deadline.

**Cause.** A regression of the fix of bug 602: the node reads `CLOCK_BOOTTIME`, and the libraries `CLOCK_MONOTONIC`.

**Fix.** Not merged yet: advancing the upper bound of the node's clock by the greater of the elapsed monotonic and wall time made the script pass.

**Test.** Entry 749 of tests/known_bugs/scripts.toml, which is expected to fail.
