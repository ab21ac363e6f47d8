# 231: a released data directory is still in use

- **Who found it:** a model, running the tests of `init`.
- **How it showed:** once, an `init` right after `load_peer_id` failed. Its error was not recorded, so the cause is inferred.
- **Cause:** the lock ended only with its last descriptor, and a child that another thread is spawning has a copy until its `exec`. An application that embeds a node and restarts it has the same race.
- **Fix:** dropping a `DataDirectory` unlocks it.
- **Test:** `drop_releases_the_lock_although_a_child_process_has_its_descriptor`, which fails without the fix.
