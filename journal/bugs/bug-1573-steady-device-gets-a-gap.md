# 1573: A steady device gets an `expired` gap after a short outage

- **Found by** a tester (a model), with real nodes. It is [1731](bug-1731-short-outage-expires-steady-reader.md) for devices. 0.5.0 has it too.
- **How it showed:** A message waited for over its retention period behind the messages of another group, which the device acknowledged steadily. A disconnect of a third of a period then made it expire.
- **Cause:** An edge's answer that a device is active only deferred the expiry. Nothing recorded that time, so it counted as soon as the device had no route.
- **Fix:** After an ack, the edge reports each group whose deliveries have waited for a sixteenth of its retention period, and the primary logs that as progress. An attach tells the edge the period. Logging the answers instead would not do: the primary asks only when the period is over, so an outage shortly before that would still count the whole wait.
- **Test:** `test_steady_device_gets_no_gap_after_a_short_outage` in tests/mqtt/test_mqtt_expiry.py.
- **Cost:** Protocol version 6. Up to 16 messages and entries per period for each waiting group of a device, and a scan of a connection's groups at most every 250 ms while it acknowledges. After a group's period is shortened, the reports keep their interval until the next attach.
