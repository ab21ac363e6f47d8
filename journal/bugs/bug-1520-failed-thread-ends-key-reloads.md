# 1520: One failed thread creation ended key reloads and kicks

**Found by** a tester (a model) that followed earlier testers' leads, on release 0.5.0.

**How it showed.** `pthread_create` failed for 3 s. The node stayed ready, but a removed key stayed valid, and a kicked user connected.

**Cause.** One task read the settings and the key file, the latter through `spawn_blocking`, which panics without a thread. Nothing watched that task, or most others.

**Fix.** The key file has a thread from the start, so a read that hangs delays no kick either. The panic hook of `listcast node` ends the process with 101, unless the panic is within a connection's task. A guard for each thread and task was the alternative, which the next new one would lack.

**Test.** `test_keys_and_kicks_apply_after_a_thread_limit` in tests/mqtt/test_mqtt_keys.py, and `only_a_panic_outside_a_connection_ends_the_process` in crates/cli/src/log_queue.rs.

**Cost.** One thread for a node with `--mqtt-jwks`.
