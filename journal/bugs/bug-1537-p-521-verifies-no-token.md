# 1537: A P-521 key is loaded, but verifies no token

- **Found by** a tester (a model), with real nodes.
- **Cause:** The library parses such a key, and has no ES512.
- **Fix:** The node verifies ES512 itself, with aws-lc-rs.
- **Test:** `test_token_of_a_key_on_p_521_connects` in tests/mqtt/test_mqtt_keys.py, also with wrong claims and another key.
- **Cost:** None.
