# 329: traffic beside another program eroded the history

**Found by** a model that checked its record of clients' requests. While another program kept two of three disks nearly full, sends that nobody retained halved a history.

**Cause.** The budget of 324 shrank by every byte written to the log, although the stored data did not grow.

**Fix** (`crates/storage/src/file/capacity.rs`). The log no longer lowers the budget, and neither do the log files' sizes. History gives way once the stored data itself has grown by an eighth.

**Cost.** If another program leaves less than that eighth, sends are refused when it is used up, and the history stays.

**Test.** `own_rows_make_a_shortage_lasting_but_the_log_does_not` in `crates/storage/src/file/tests/faults.rs`.
