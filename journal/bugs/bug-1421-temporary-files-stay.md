# 1421: `--keep` never deleted the temporary files of an interrupted backup

**Found by** a tester, a model, on real nodes.

**How it showed.** `chunks/HASH#1` stayed, with its payloads.

**Cause.** `object_store` hides such names from its listings, and refuses to delete them.

**Fix.** A directory is listed and deleted from directly, and a temporary file counts as an unused one.

**Test.** `test_keep_deletes_temporary_files_of_an_interrupted_backup` in tests/durability/test_damaged_backups.py.

**Cost.** None.
