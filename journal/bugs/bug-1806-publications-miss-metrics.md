# 1806: The alerts miss MQTT publications

- **Found by** a tester (a model), with real nodes. 50 refused publications left `listcast_request_errors_total` at 0.
- **Cause:** Only the API's handlers recorded requests, and the guide named only storage nodes as targets.
- **Fix:** The MQTT server records each publication that the cluster answers as a send. The guide also names the nodes with applications.
- **Test:** `test_publications_are_counted_like_other_sends` in tests/mqtt/test_mqtt_load.py.
- **Cost:** One histogram sample per publication. A refusal by the token or the topic's syntax is not counted.
