# Bug 724: The dashboard hid down members and unavailable shards

**Found by.** A model that tested the dashboard in a browser.

**How it showed.** It marked 3 of 20 killed members, counted down peers without a leader, stayed green with 208 peers down, showed counts that read as shard IDs, and listed groups that could not be opened.

**Cause.** Only backlog holders had a mark. The count and the summary ignored each other. Names lost their spaces in HTML, and the page ignored `deleted`.

**Fix.** The page asks for the state of each listed member. Without a leader the count is unknown, and with down peers the summary is a warning. The table names shard IDs. A listed name is a button that keeps its spaces, and a deleted group is marked.

**The holders of a deleted group's backlog.** Every read of such a group answered `group_not_found`. The read `backlog` now gives its summary, with the holders that the shard has archived, unless those are over 200,000.
The page opens a deleted group with it, and `group show` names the holders in its error. `show` itself, and the other reads, still refuse a deleted group, because programs test with them whether it exists.
The bug's script tried only those reads, so the tests below replace it.

**Cost.** Up to four more requests per poll of a group. A read of `backlog` brings the group's archived peers into memory. Four steps of the tests waited for a green summary while a relay was down, and now wait for either healthy text.

**Test.** In tests/dashboard: "each member that is not up is marked", "a listed group opens with its exact name, and a deleted one shows who holds its backlog", and new assertions in three others.
Also `show_names_the_backlog_holders_of_a_deleted_group` in crates/cli, `backlog_of_a_deleted_group_names_its_archived_holders` in crates/shard, and `test_backlog_names_the_peers_that_a_deleted_group_owes_messages` in sdk/conformance.
