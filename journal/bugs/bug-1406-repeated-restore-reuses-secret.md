# 1406: A repeated restore reused the secret

**Found by** a tester, a model, on real nodes.

**How it showed.** With the secret file of a rehearsal, the rehearsal's other hosts went on serving its data, or the members of the first successor could not join the second.

**Cause.** `cluster restore` accepted any successor's secret.

**Fix.** Part 1 always generates the secret, and refuses a file that exists, unless the data directory's marker shows that its own unfinished attempt has written it. The secret ends with the backup's fingerprint and the number of parts, which the other parts compare. Marking a used secret in a second file was rejected: copies on other hosts would lack the mark.

**Test.** `test_secret_serves_one_restore_and_only_its_parts` in tests/durability/test_rehearsed_restores.py.

**Cost.** `secret create-successor` no longer serves a restore. The other parts start once part 1 has written the secret, which it does first.
