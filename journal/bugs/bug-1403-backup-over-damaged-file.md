# 1403: A backup succeeded over a damaged file, and `--verify` named only the first

**Found by** a tester, a model, on real nodes.

**How it showed.** After one flipped bit in a chunk, every later backup was `complete` and could not be restored.

**Cause.** A backup compared only the sizes of the files that it reused. `--verify` returned at the first error, and ignored what parity had corrected.

**Fix.** A backup reads and checks each file that it reuses, and writes a damaged one again. It asserts that before its manifest is written. `--verify` names every damaged file, correctable ones included.

**Test.** `test_verification_names_each_damaged_file_and_next_backup_replaces_it` in tests/durability/test_damaged_backups.py.

**Cost.** Each backup reads its whole size from the destination, which is billed traffic on some S3 services. See [the options](../backup-destinations.md).
