# Bug 734: `tail` missed removals in a compact group without a warning

**Found by.** A model that tested the clients.

**How it showed.** `tail` was paused while a key was removed. It printed the sequences 1 and 3 and logged nothing, so the key seemed to have its
value.

**Cause.** `tail` took every hole in a compact group for replaced values, but an acknowledged removal is dropped too.

**Fix.** It logs every sequence that it skips, in any group.

**Cost.** It also logs replaced values, which a reader cannot tell from removals.

**Test.** `tail_logs_the_removal_that_it_misses_in_a_compact_group` in crates/cli.

**Without the fix.** The test failed when `tail` logged no skip in a compact group.
