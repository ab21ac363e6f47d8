# The audit of `init`, backups, restores and the routes

A model read these paths for a refusal after a change, and for a success without an effect. It ran only the cases that it suspected.

| Path | Result |
|---|---|
| `init` | Its only exit with 3, for a seed in a cluster, precedes every write. A repeated `init` says that nothing has changed, and fails for other settings. A tester found what the reading missed: it overlooks its seeds during a rotation (1820) |
| `cluster backup` | [1818](bugs/bug-1818-backup-is-refused-after-writes.md). A refusal before the first file may still create the empty destination. A failed `--keep` exits with 1, and says that the backup is complete |
| `cluster restore` | It never exits with 3, and no node starts in an unfinished directory |
| The routes of groups | Each parses its whole request, and submits one operation |
| Settings and namespaces | [1817](bugs/bug-1817-null-setting-has-no-effect.md). A null for `retention_ms`, `segment_copy_count` or `public` still counts as absent, because no answer has it |
| Tokens, kicks, the secret and the upgrade | Each checks, and then makes one change. An absent token, kick or namespace is refused |
| Decommissions and recoveries | [1615](bugs/bug-1615-join-overtakes-decommission.md) and [1816](bugs/bug-1816-partial-recovery-is-reported-as-refused.md) |
