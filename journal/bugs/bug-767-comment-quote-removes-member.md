# Bug 767: A quote in a comment made `group sync` remove a member

**Found by.** A model that tested the client libraries and commands.

**How it showed.** After `"ID1","Ada"  # the 27 " kiosk`, the row `"ID2","Bob"` was not read, with exit code 0.

**Cause.** Since bug 762, the quote opened a field. The next line was appended to the comment, and dropped with it.

**Fix.** A line that continues a field and names a peer is refused, unless it lists the same peer as it would alone. A quote in a comment opens no field unless a later line validly closes one.

**Test.** `quote_in_a_comment_opens_no_field` and `no_preceding_line_hides_a_row`, which tries 16,807 preceding lines, in crates/cli.
