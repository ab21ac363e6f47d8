# 849: Each reader's first page can time out on a slow link (open)

**Who found it.** The model that fixed [834](bug-834-pages-time-out-on-slower-link.md), of which this is the rest.

**How it shows.** Of 16 readers that start together behind 10 Mbit/s, 15 or 16 get a timeout for their first page of 1 MiB. A prompt retry gets a shorter page.

**Cause.** A link's rate is known only after 500 ms of backlog, and by then the page is one frame that has partly left.

**Fix.** None was built. A short first page would split pages on every healthy link, which is [847](bug-847-small-page-is-shortened-after-partition.md) again.
A fix has to send a page in parts, so that the reader's node can return those that it has when the timeout nears.

**Test.** `tests/known_bugs/routes/first_page_times_out_on_slow_link.py`, expected to fail.
