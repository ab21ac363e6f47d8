# 1211: A drained node whose disk hangs never exits

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** `peer drain` moved all copies, but the process ran until it got SIGTERM.

**Cause.** The timeout of bug 338 started only at a signal, or after the stop. A drain's stop waits for the disk's threads.

**Fix.** `listcast node` starts that timeout at the start of any shutdown.

**Cost.** As after SIGTERM, such a node exits with 1, so `peer drain` still reports an unknown outcome. It cannot report success, because a service manager may restart the node, which cancels the drain.

**Test.** `test_drained_node_exits_while_its_reads_hang` in tests/availability/test_node_process.py.
