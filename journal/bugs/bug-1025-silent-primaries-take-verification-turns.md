# 1025: Silent primaries take the turns of the paced verification

- **Found by** a tester (a model), with real nodes, as a regression of the last fix of 1001. Without the controllers' majority, the healthy shards' last gaps took 26 and 55 s.
- **Cause:** A repeated contact of a silent primary also restarted the pause, which was too long because of [1024](bug-1024-paced-verification-delays-gaps.md).
- **Fix:** Only a first contact restarts it. The contact window limits the others.
- **Test:** tests/catch_up/test_verification_turns.py.
