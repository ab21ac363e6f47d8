# 1712: A signal breaks a busy `listen`, and hides the lines that `send --lines` has saved

- **Found by** two testers (models), with real nodes. 13 of 1,887 stops of `listen` failed with EINTR.
- **Cause:** `poll` is not restarted after a signal. `send` had no handler, and an error that no operation had caused exited with 1 even after a partial effect.
- **Fix:** The `poll` is repeated. `send --lines` treats a signal like a failure, and each partial effect exits with 4.
- **Test:** tests/commands/test_stop_signals.py. The EINTR needs about a minute of stops to show, so it has no test in CI.
