# Bug 338: A node whose writes hung never exited after SIGTERM

**Found by.** A model that followed up the leads of the tests of disks.

**How it showed.** With writes that did not return, the node was still running 20 s after SIGTERM. The manual promises 10 s.

**Cause.** The stop waits for the storages' threads and for the last writes of the directory, without a timeout.

**Fix.** `listcast node` exits with 1 if the stop has not ended after 9.5 s. An embedded node still waits, because it cannot release its data directory while a thread may write to it.

**Cost.** A very slow disk can turn a stop into the equivalent of a crash. A write that the kernel cannot interrupt still keeps the process.

**Test.** tests/availability/test_node_process.py.
