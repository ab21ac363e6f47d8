# 1728: A stopped pipeline saves a half-written line

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1712, in 62 of 750 stops.
- **Cause:** The signal ended the producer too, and the end of the input reached the command before the runtime had noticed the signal.
- **Fix:** The signal's handler sets a flag, which is read before each line is sent.
- **Test:** The tester's script, with 300 stops. It shows the race only on a loaded machine, so it is not in CI.
