# Bug 141: The Rust client's ack that completed a release named no history

**Found by.** A model that tested the fix of bug 130.

**How it showed.** The handlers of a closed shared subscription acknowledged a lost history. The next subscription got no gap for the sends that had those sequences.

**Cause.** The release dropped the progress of the group before the ack had taken its history from there.

**Fix.** The ack is recorded first.

**Cost.** None.

**Test.** `test_ack_that_completes_a_release_names_its_history` in sdk/conformance.
