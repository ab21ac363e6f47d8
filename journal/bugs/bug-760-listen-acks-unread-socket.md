# Bug 760: `listen` acknowledged the unread lines of a closed socket

**Found by.** A model that tested the clients and commands.

**How it showed.** A Node.js parent read nothing of its child's output and was killed. About 2,900 messages were acknowledged, and the next subscriber started behind them without a gap.

**Cause.** Closing a socket discards its unread bytes, and the only trace is a pending error. A blocked write consumed it, so the empty queue counted as read.

**Fix.** The queue of a closed socket no longer counts. A first fix trusted it while `listen` had no write of its own running or failed, which left [bug 765](bug-765-listen-acks-unread-shared-socket.md).

**Cost.** The lines that were read in the last 10 ms before the close are printed again by the next run.

**Test.** `listen_acknowledges_nothing_of_a_full_socket_whose_reader_exits` in crates/cli.
