# Bug 735: `send --lines` overloaded its own client

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** 400 lines of 1 MB failed at about line 330 as `overloaded`, and later lines were saved.

**Cause.** The pipeline was limited in lines, and the client in bytes.

**Fix.** The pipeline also stops at 16 MiB.

**Cost.** None.

**Test.** `send_lines_stays_within_the_limit_of_its_client` in crates/cli.
