# 1801: Refused commands had taken effect

**Found by** a tester (a model) of teams and operators' commands, on release 0.5.0.

**How it showed.** `cluster settings --peer-expiry 1s --retention 0s` exited with 3, but had set the expiry, which freed a backlog. `namespace create --site` exited with 3 if its node stopped while it waited for the shards.

**Cause.** The route checked and committed one setting after the other. Both routes passed on the refusal of a read that followed their change.

**Fix.** All settings are checked first, and go to the controllers as one command, `SetSettings`. The answer is built from the status that the check has read. Before version 6 is active, the node sends one command per setting, and a failure after the first is unknown. A read after a namespace's change fails as unknown.

**Test.** tests/refusals/test_refused_commands.py, and `change_of_several_settings_applies_all_or_none` in crates/controller.

**Cost.** One new operator command in protocol version 6.

**A later audit** of the commands found the same in `cluster recover`. It exited with 3 after it had recovered the controllers, if a shard then needed `--accept-data-loss`. It now exits with 4 (tests/commands/test_partial_recovery.py). `namespace update` without a setting succeeded without an effect, and is now a usage error.
