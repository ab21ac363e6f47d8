# 849: Each reader's first page can time out on a slow link (open)

**Who found it.** The model that fixed [834](bug-834-pages-time-out-on-slower-link.md), of which this is the rest.

**How it shows.** Of 16 readers that start together behind 10 Mbit/s, 15 or 16 get a timeout for their first page of 1 MiB. A prompt retry gets a shorter page.

**Cause.** A link's rate is known only after 500 ms of backlog, and by then the page is one frame that has partly left.

**Tried.** If a reader repeats its call while its link has over 5 s of backlog, the primary reads the page again and sends a shortened copy on the data lane.
In one run each, the script had 0 errors, and readers that follow `next_after` for 25 s had 0 instead of 18, with 7% fewer messages.
It was not kept, because two side effects that the code suggests are untested and unsolved. The second read can show a write that the caller has pipelined after it.
And each repetition adds a copy, which is as large as the page if that has one message.

**Other options.** A short first page would split pages on every healthy link, which is [847](bug-847-small-page-is-shortened-after-partition.md) again.
Another fix would send a page in parts, so that the reader's node can return those that it has when the timeout nears.

**Test.** `tests/known_bugs/routes/first_page_times_out_on_slow_link.py`, expected to fail.
