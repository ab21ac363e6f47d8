# Bug 762: A quoted CSV field with a line break added a peer

**Found by.** A model that tested the clients and commands.

**How it showed.** `group sync` added a peer to a closed group that only the second line of a note named.

**Cause.** The file was split at every line break, also inside quotes.

**Fix.** A row continues while a quoted field is open. A peer inside the continuation is refused with its line, because the quote may also be a stray one. Other fields with line breaks, which were refused, now work.

**Test.** `line_break_in_a_quoted_field_starts_no_row` in crates/cli.
