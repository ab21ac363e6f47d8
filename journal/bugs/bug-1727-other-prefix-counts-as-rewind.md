# 1727: A subscription of another prefix holds back an ack

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1722.
- **Cause:** Each new subscription counted as a rewind of every group.
- **Fix:** It does so only for the groups of its prefix.
- **Test:** `test_rewind_holds_back_an_ack_before_its_first_message_is_read` in the conformance suite.
