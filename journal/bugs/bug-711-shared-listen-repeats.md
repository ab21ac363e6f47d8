# Bug 711: `listen --shared` repeated messages when a worker was added

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** With a reader of 5 lines a second, a group stalled for 60 s, and both workers then printed over 100 of the same messages.

**Cause.** `listen` filled the pipe with about 850 lines. A release needs their acks, which took longer than its timeout.

**Fix.** With `--shared` it prints only one line more than the reader took in the last 100 ms, and at most 33. The rest stays in the library, which can drop it at a release.

**Cost.** A shared `listen` polls a pipe once per millisecond, which limits it to about 30,000 lines a second (calculated).

**Test.** `shared_listen_prints_little_ahead_of_its_reader` in crates/cli.
