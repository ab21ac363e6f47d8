# 1805: `monitor.token` read every unlisted route

**Found by** a tester (a model) of teams and operators' commands, on release 0.5.0.

**How it showed.** It could list the names of kicked users, and the namespaces.

**Cause.** Every `GET` that no rule named was given to the lowest role.

**Fix.** The monitor's routes are listed, and any other needs the operator's token. The namespaces need `dashboard.token`, because the dashboard shows them.

**Test.** `each_token_has_only_its_own_rights` in crates/cli/tests/interface/tokens.rs.
