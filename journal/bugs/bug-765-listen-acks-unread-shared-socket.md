# Bug 765: `listen` acknowledged the unread lines of a closed socket that had another writer

**Found by.** A model that tested the first fix of bug 760.

**How it showed.** The reader of a full socket died, and all 20 lines were acknowledged although it had read none.

**Cause.** Another process's blocked write consumed the error that reports discarded bytes, and `listen` trusted the empty queue.

**Fix.** The queue of a closed socket never counts. This replaces the first fix of bug 760.

**Cost.** The lines that were read in the last 10 ms before the close are printed again by the next run.

**Test.** `listen_acknowledges_nothing_of_a_closed_socket_whose_error_another_writer_has_taken` in crates/cli.
