# 1205: A holder's restart forgets known damage

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** The scrub had found damage in one of two copies. After a restart of that holder, the holder of the intact copy could be decommissioned.

**Cause.** Damage was only in the holder's memory, and a new process judged each copy by its length.

**Fix.** The holder creates an empty file `COPY.damaged` beside the copy, and removes it with the copy. A rename would have hidden the copy from release 0.5.0, which ignores the mark.
Errors of a disk that is unreadable as a whole are not stored: a new process finds them again with its first read, and a disk that has recovered keeps its copies.

**Cost.** A further kind of file in `sealed/`. A read-only disk cannot store the mark.

**Test.** `restart_keeps_the_damage_that_the_scrub_has_found` in crates/holder/tests/holder/main.rs, and `mark_of_damage_survives_a_restart_and_is_removed_with_its_copy` in crates/holder/src/file.rs.
