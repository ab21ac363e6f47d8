# Bug 253: A test restarted its member as a storage node

**Found by.** A model that ran the command's interface tests in parallel.

**How it showed.** `acks_are_saved_at_sigterm_and_their_repetition_costs_no_log_entry_per_group` failed in 2 to 3% of its runs. The member had become the second voter just before its SIGTERM, and the only shard stopped committing.

**Cause.** The test, not the product. `restart_node` does not repeat `--no-storage`, so the member returned as a storage node. With `--replicas 1` and two voters, a commit needs both.

**Fix.** The fixture restarts the member with `--no-storage`, as its comment always described it. No assertion has changed.
