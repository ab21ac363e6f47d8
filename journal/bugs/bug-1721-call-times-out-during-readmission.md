# 1721: A call times out during a readmission

- **Found by** a tester (a model), whose script was lost. Pauses, partitions and expired leases alone did not show it, over a WebSocket, with the Python library or in an embedded node. It was reproduced with a seed whose name resolves slowly, which may not have been the tester's trigger.
- **Cause:** Between two peer instances the node serves no client. It resolved the seeds' names there, for up to 5 s, or without a limit if it had no other address.
- **Fix:** The next instance starts with the addresses of the last lookup and the remembered ones. It resolves the names in the background while it is not admitted, as before.
- **Test:** tests/availability/test_readmission.py.
- **Cost:** If all those addresses are outdated, the readmission takes 2 s longer.
