# Bug 505: History pages and `tail` hid missing messages

**Found by.** A model that tested the features of groups, a model that checked recorded histories, and one that tested the clients.

**How it showed.** A former member was owed an old message, and later ones had been dropped. A page after the old one looked complete, and `tail`
logged nothing.

**Cause.** `first_available_sequence` was the first retained message, whatever `after` was, and a page ran across holes.

**Fix.** The field is the start of the run of messages that the page is in, and the page ends with that run. If a hole follows, `next_after` is set,
so the next page shows it. Messages that a forced recovery has lost count as a hole too. Pages of a compact group are not cut, since replaced values
are no loss.

**Cost.** A reader needs one more page per hole.

**Test.** `pages_show_every_hole_after_their_cursor` in crates/shard.
