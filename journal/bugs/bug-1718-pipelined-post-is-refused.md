# 1718: A pipelined POST before a half-close is refused

- **Found by** a tester (a model), whose script was lost. It was reproduced with a read that takes 150 ms, a POST and an immediate half-close. The POST got "the client has closed its connection".
- **Cause:** The node takes the age of the client's last segment for that of its FIN, and looked at it only at the first change. By then the client's machine had acknowledged the read's response, so the half-close looked late.
- **Fix:** `record_input_end` (crates/api/src/presence.rs) classifies the end before each write.
- **Test:** `test_send_behind_a_slow_read_before_a_half_close_takes_effect` in tests/availability/test_http_clients.py.
- **Cost:** One `poll` per write of an HTTP response, not measured.
