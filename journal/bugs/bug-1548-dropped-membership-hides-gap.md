# 1548: A subscribe hides the dropped backlog of an ended filter

- **Found by** a tester (a model), with real nodes. A device unsubscribed with a backlog, was absent for eight retention periods, and subscribed again at a full window. It got neither messages nor a notice. Without that subscribe it got `removed`. The fix of 1547 had caused it.
- **Cause:** A suspended device is a former member, so its group drops the membership in the end, and the next cursor is beyond it. The edge took that cursor for acks.
- **Fix:** An ended filter without its membership gets an `expired` gap, whatever the cursor is. An ack can end a membership too, so a complete filter leaves the record before the cursor is saved. Keeping such memberships was the alternative, but archived rows are dropped by generation.
- **Test:** `ended_filter_gets_a_gap_after_its_group_has_dropped_the_membership` in the scripted simulations.
- **Cost:** That gap starts at the filter's first sequence, so it can include messages that the device has acknowledged. It also says `expired` if a restore has lost the membership of an ended filter.
