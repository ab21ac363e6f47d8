# Bug 718: The recipe for a compact group gave a state that never existed

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** 263 of 1,500 keys were outdated at the sequence where the manual called the state exact.

**Cause.** A follower that is behind skips a replaced change, and gets its replacement later. No follower can see the replaced value.

**Fix.** The manual gives a condition that a follower can test. A replacement exists when its predecessor is skipped, so it is at most any `last_sequence` that is read afterwards. The state is exact at or beyond such a sequence, unless another skip has followed. The recipe is code, which a test extracts from the manual.

**Cost.** One read of the group's summary per run of skips. A follower that never catches up never has an exact state.

**Test.** `test_follower_yields_only_exact_states_through_skips_and_a_rejoin` in examples/test_recipes.py compares each yielded state with the history. It replaces the original script, which passes on a change of wording alone.

**Without the fix.** The test passed although the recipe ignored skips, because its first event was a `joined`, so the follower read the state again and followed no change. Now the test takes that event first, and asserts that the follower has applied 750 changes and skipped 750. It failed with that recipe.
