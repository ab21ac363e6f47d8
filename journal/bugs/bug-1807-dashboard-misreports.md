# 1807: The dashboard turns green beside a long-dead peer, and misreports devices

- **Found by** a tester (a model), in Chromium.
- **Cause:** The page knew only the peers in the directory, which has neither devices nor peers that were down for ten minutes. A trace listed devices as members that had not reported. The rates left out the edge's counters.
- **Fix:** The page uses the controllers' count of absent peers, names devices by the end of their IDs, and adds the deliveries to devices and of transient messages. A trace omits devices. `sort=backlog` ranked by all that a name stores, so a history hid a backlog. The page now uses `sort=owed`, which ranks by the owed bytes. The released order stays, because a full disk needs it. One order for both would hide either the backlog or the history.
- **Test:** Two tests with mocked routes in tests/dashboard, and tests/commands/test_largest_backlogs.py. The rates and the trace have no test.
- **Cost:** The new order needs protocol version 6, and scans each listed group's recipients.
