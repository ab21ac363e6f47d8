# Bug 724: The dashboard hid down members and unavailable shards

**Found by.** A model that tested the dashboard in a browser.

**How it showed.** It marked 3 of 20 killed members, counted down peers without a leader, stayed green with 208 peers down, showed counts that read as shard IDs, and listed groups that could not be opened.

**Cause.** Only backlog holders had a mark. The count and the summary ignored each other. Names lost their spaces in HTML, and the page ignored `deleted`.

**Fix.** The page asks for the state of each listed member. Without a leader the count is unknown, and with down peers the summary is a warning. The table names shard IDs. A listed name is a button that keeps its spaces, and a deleted group is marked.

**Not fixed.** The API does not describe a deleted group, so the page cannot name the peers that it still owes messages.

**Cost.** Up to four more requests per poll of a group. Four steps of the tests waited for a green summary while a relay was down, and now wait for either healthy text.

**Test.** In tests/dashboard: "each member that is not up is marked", "a listed group opens with its exact name, or is marked as deleted", and new assertions in three others.
