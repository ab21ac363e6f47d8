# 1818: A backup exits with 3 after it has written files

- **Found by** a model, in the [audit of the commands](../audit-of-commands.md).
- **How it showed:** The node got another operator's token during a backup. The command reported a refusal, and left an incomplete backup.
- **Cause:** The refusal of any read became that of the command.
- **Fix:** After the backup has claimed its number, it fails with 1, as for any other interruption.
- **Test:** tests/commands/test_refused_backup.py.
