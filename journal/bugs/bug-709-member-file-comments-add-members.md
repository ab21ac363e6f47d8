# Bug 709: A member file added peers that it named only in a comment

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** `Bob,#ID`, a quoted comment line and the title `Self-hosted relays` each added a member to a closed group. A row `#N/A,ID` removed one.

**Cause.** The parser guessed: it took the first part of a line that had an ID, also behind a `#`, and took any first word `self` for the peer.

**Fix.** A line whose only peer follows a `#` is refused with its number, unless the line is plainly a comment, or the `#` is plainly part of a name (`Player #1`). `self` must be a whole column.

**Cost.** Some files that were accepted are refused.

**Test.** `line_that_may_or_may_not_list_a_peer_is_refused` and `commented_peers_are_not_listed` in crates/cli.

**Without the fix.** The test of ambiguous lines failed when the parser took the peer behind a `#`.
