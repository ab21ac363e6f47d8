# 1708: A refused ack moves a group while its handler runs

- **Found by** a tester (a model), with real nodes.
- **Cause:** The session layer ended a hold for each ack, before the member had validated it.
- **Fix:** It ignores an ack beyond the head that the member knows, also as the confirmation of a `long_absence`.
- **Test:** `test_refused_ack_moves_no_group` in tests/exactly_once/test_refused_acks.py.
- **Not covered:** An ack that arrives before the process has any status of the group still counts.
