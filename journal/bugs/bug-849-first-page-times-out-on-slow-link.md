# 849: Each reader's first page could time out on a slow link

**Who found it.** The model that fixed [834](bug-834-pages-time-out-on-slower-link.md), of which this is the rest.

**How it showed.** Of 16 readers that start together behind 10 Mbit/s, 15 or 16 got a timeout for their first page of 1 MiB. A prompt retry got a shorter page.

**Cause.** A link's rate is known only after 500 ms of backlog, and by then the page is one frame that has partly left.

**Fix.** A reader repeats its call at least every 2 s. The primary then decodes the queued reply, and shortens it to what the link carries in 2 s. If that is under half of what the frame has yet to transmit,
it takes the frame's position in the transport's queue. A receiver of any release discards an incomplete frame when the next one of its lane begins, so no format changes.

**Tried before.** Reading the page again, and sending a shortened copy on the data lane. The second read could show a write that the caller had pipelined after it, and each repetition added a copy.
The replacement is a part of the first read, and each one at least halves the rest.

**Other options.** A short first page would split pages on every healthy link, which is [847](bug-847-small-page-is-shortened-after-partition.md) again. Sending a page in parts needs a new message.

**Cost.** The transmitted part of a replaced page is wasted. A page that the link needs over 4 s for is decoded and encoded once per repetition.

**Tests.** tests/catch_up/test_pages.py, and `replacement_of_a_partly_transmitted_frame_takes_its_position` in crates/transport/tests/transport/delivery.rs.
