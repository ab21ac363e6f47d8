# Bug 612: `subscribe` started without the cursors of a refused page

**Found by.** A model that followed the other tests' leads.

**How it showed.** After a page with `NaN` or a long `id`, messages below the cursor repeated.

**Cause.** Those two refusals lost the mark that makes the next `subscribe` fail.

**Fix.** Every refusal keeps it. A frame without a readable `op` counts as a page if it contains `cursors`.

**Cost.** None.

**Test.** `every_refused_page_of_cursors_is_reported_as_one` in crates/frames/tests/codecs.rs.

**Without the fix.** The test failed when either refusal lost the mark.
