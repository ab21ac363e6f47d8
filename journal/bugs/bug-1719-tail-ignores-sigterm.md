# 1719: `tail` ignores SIGTERM

- **Found by** a tester (a model), whose script was lost. It was reproduced with a reader that stops reading.
- **Cause:** A blocking write ran on the thread that handles the signal.
- **Fix:** The write runs on another thread.
- **Test:** `test_tail_stops_while_its_output_is_blocked` in tests/commands/test_stop_signals.py.
