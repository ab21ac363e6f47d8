# 1809: Commands do not wait for a replaced disk, and two usage errors exit with 1

- **Found by** a tester (a model), with real nodes.
- **Cause:** A directory with only `identity.key` counted as unused. Checks after the parser returned an ordinary error.
- **Fix:** Each directory with an identity counts as used, and those checks exit with 2.
- **Test:** tests/commands/test_arguments.py.
