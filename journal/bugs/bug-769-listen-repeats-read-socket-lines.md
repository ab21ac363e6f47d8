# Bug 769: `listen --count` did not acknowledge the last line of a socket

**Found by.** A model that tested the client libraries and commands.

**How it showed.** A parent read the line of `listen --count 1` from a socket pair and closed it. Four of five runs printed the previous run's message.

**Cause.** Since bug 765, the queue of a closed socket does not count, and the reader closed before `listen` had seen it empty.

**Fix.** The last line break of `--count` is written only once the socket is empty, so a reader of lines is still there.

**Cost.** Up to 10 ms for that line.

**No fix.** A reader that closes earlier still gets its last lines again, because the kernel keeps no reliable record of what it had read.
Two runs were compared on a socket pair, in which the reader did and did not read the line before its close, and a second descriptor then took the error. `poll`, `SIOCOUTQ`, `SO_ERROR`, `SO_MEMINFO`, `SO_PEEK_OFF` and the next write were equal.
So was the state of a pipe whose descriptor travelled with the line as a marker, because both a read and a close drop it. The writer cannot know whether another process has such a descriptor, and may acknowledge only in the first run.
tests/exactly_once/test_client_acks.py shows it.

**Rejected.** Trusting a closed socket without a pending error: it loses messages if another writer has taken the error (bug 765).

**Test.** `listen_acknowledges_the_last_line_of_a_socket_whose_reader_then_closes` in crates/cli.
