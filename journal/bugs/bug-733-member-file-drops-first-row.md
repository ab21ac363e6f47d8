# Bug 733: `group sync` dropped a first row with `self`

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** With `name,peer` and `Ada,self`, the command removed its own peer.

**Cause.** `self` counted only in the first field, and any number of lines before the first ID counted as headers.

**Fix.** `self` counts in any column. A header never has that word, and no header follows the names of the columns.

**Cost.** A file with two rows of column names is refused.

**Test.** `first_row_is_not_taken_for_a_header` in crates/cli.

**Without the fix.** The test passed although any number of lines could be headers, because `Ada` has only hex digits and was refused as a damaged ID. With `Eve` it failed.
