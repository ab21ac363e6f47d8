# 1023: Absent peers delay the election of a leader

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1001. With 800 of them, a failover soon after a restart took 3.8 s.
- **Cause:** The initial allowance for a late leader counted the peers that are down, which send it nothing.
- **Fix:** It counts the live ones. The failover takes 0.5 s.
- **Test:** The tester's script, 3 of 3 runs. It measures a time, so it is not in CI.
