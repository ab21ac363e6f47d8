# 1710: A cut-off node refuses a valid new token as `unauthorized`

- **Found by** a tester (a model), with real nodes.
- **Cause:** After 2 s without the token's revision, the node judged it by its outdated directory.
- **Fix:** It then asks the controllers, and answers `unavailable` if they do not answer. The clients that wait share one question, because they are not authenticated.
- **Test:** `test_node_that_is_cut_off_does_not_call_a_new_token_wrong` in tests/access_control/test_team_tokens.py.
- **Cost:** A token with an ID that the cluster has not reached makes the node ask for the status, one question at a time.
