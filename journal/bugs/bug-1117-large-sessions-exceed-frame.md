# 1117: Large sessions cannot resume together

- **Found by** a tester (a model), with real nodes. 68 sessions with 128 KB of filters each got 0x89 on a healthy cluster.
- **Cause:** The answers to up to 128 attaches shared one frame, which the transport drops above 8 MiB.
- **Fix:** The answers are divided by their encoded size.
- **Test:** `test_sessions_whose_filters_exceed_a_frame_resume_together` in tests/mqtt/test_mqtt_load.py.
- **Cost:** Each answer is encoded twice.
