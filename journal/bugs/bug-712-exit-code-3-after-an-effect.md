# Bug 712: Exit code 3, which means no effect, followed an effect

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** `send --lines` exited with 3 after two saved lines, and `group sync` after its peer had left the group.

**Cause.** The exit code came from the first error alone. `group sync` also dropped the results in flight.

**Fix.** Both await every operation in flight. If any has or may have taken effect, `mark_partial_effect` makes the outcome unknown, and the message names the saved lines, also if the output was closed.

**Cost.** Scripts see 4 where they saw 3. One test expected 3 after 2,000 saved lines, and now expects 4 and the count.

**Test.** `sync_reports_a_refusal_only_without_an_effect`, `send_lines_keeps_the_order_and_stops_at_an_oversized_line` and `send_lines_names_the_saved_lines_if_its_output_is_closed` in crates/cli.
