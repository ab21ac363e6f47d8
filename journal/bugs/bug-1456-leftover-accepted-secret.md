# 1456: A leftover accepted secret blocked the move to a further successor

- **Found by** a tester, which is a model. The fix of 1446 caused it.
- **How it showed:** After a refused step 1 of a rotation, `secret reload` with a further successor's secret exited with 3.
- **Cause:** The reload demanded the prefix of the accepted secret also when it was no step of a rotation.
- **Fix:** Only a step of a rotation checks that prefix.
- **Test:** tests/durability/test_leftover_accepted_secret.py.
