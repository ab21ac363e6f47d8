# 1820: `init --seed` created a second cluster during a rotation of the secret

**Found by** a tester, a model, on real nodes.

**How it showed.** The host had swapped its two secret files, and its seeds had not. `init` exited with 0, although they ran.

**Cause.** The check of the seeds read only the current secret, and so dropped their answers.

**Fix.** It reads both files, as a node does.

**Test.** `test_init_finds_a_seed_that_has_yet_to_swap_its_secrets` in tests/availability/test_init_seeds.py.

**Cost.** None.
