# Bug 625: `monitor.token` read receipts

**Found by.** A model that followed the other tests' leads.

**How it showed.** It got receipts, member lists and traces, although the manual granted only group summaries.

**Cause.** Every read without a payload needed only that token.

**Fix.** Receipts need `api.token`. Member lists, traces and the list of a member's groups need the new `dashboard.token`, which `listcast dashboard` prints. Giving the dashboard `api.token` would put the right to send
into a URL, and leaving it `monitor.token` would remove its member and trace panels. A summary still names the admins and up to 16 holders of the backlog, which is what an alert has to show.

**Cost.** A monitor that reads receipts needs another token.

**Test.** tests/access_control/test_monitor_token.py, `monitor_token_reads_no_receipts` in crates/cli/tests/interface/http_limits.rs, and `monitor_token_leaves_connections_to_the_application_and_reads_no_receipts` in crates/connection/tests/dispatcher/limits.rs.

**Without the fix.** The test of each interface failed when receipts needed only `monitor.token`.
