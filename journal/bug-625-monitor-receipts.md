# Bug 625: `monitor.token` read receipts

**Found by.** A model that followed the other tests' leads.

**How it showed.** It got receipts, member lists and traces, although the manual granted only group summaries.

**Cause.** Every read without a payload needed only that token.

**Fix.** Receipts need `api.token`. Member lists and traces are not fixed: the dashboard needs them, so the manual now names them.

**Cost.** A monitor that reads receipts needs another token.

**Test.** `monitor_token_reads_no_receipts` in crates/cli/tests/interface/http_limits.rs, and `monitor_token_leaves_connections_to_the_application_and_reads_no_receipts` in crates/connection/tests/dispatcher/limits.rs.

**Without the fix.** The test of each interface failed when receipts needed only `monitor.token`.
