# Bug 706: The exactly-once recipe dropped most effects of concurrent handlers

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** The manual's steps applied 8 to 14 of 200 deposits, and acknowledged all.

**Cause.** The recipe stored one cursor per group. A message that committed early made all earlier ones look like repeats.

**Fix.** The recipe records each applied sequence. It prunes those rows below a floor, which a handler takes from the lowest sequence that is still running in its process: everything below was either committed there or acknowledged before. It needs no cursors, so nothing has to be acknowledged at the start. The recipe is now code, which a test extracts from the manual.

**Rejected.** Saying that handlers must run one at a time, which only names the condition.

**Cost.** Two more statements per transaction. The SQLite example keeps its cursor, because its loop is sequential.

**Test.** `test_concurrent_handlers_apply_each_effect_once_through_crashes_and_rejoins` in examples/test_recipes.py. It replaces the original script, which passes on a change of wording alone.

**Without the fix.** The test failed in both modes when each message raised the floor to its predecessor, which is one cursor per group.
