# 1726: `send --lines` hangs after SIGTERM if its output then blocks

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1712.
- **Cause:** The first wait had consumed the signal.
- **Fix:** It prints no result after a signal. The error names the saved lines.
- **Test:** `test_send_stops_while_its_output_is_blocked` in tests/commands/test_stop_signals.py.
