# 1716: A half-closed HTTP client's send follows its later one

- **Found by** a tester (a model), whose script was lost.
- **How it showed:** The client half-closes, its machine acknowledges the probe, and it closes, which sends nothing. Its later send starts before the node has looked at that acknowledgment. On loopback that interval is microseconds, and four simpler tests passed. The test drops the probes, and pauses the node while its kernel repeats them.
- **Cause:** An acknowledgment counted for 100 ms, whatever had started since.
- **Fix:** The dispatcher holds the change, writes the probe itself, and polls a group's held changes before it starts any other request of that group (crates/connection/src/held_changes.rs). That stalls nobody, and replaces the 100 ms and the repeated probes.
- **Not chosen:** Refusing the change if another of its group has started since the acknowledgment. The kernel's timestamps have a resolution of milliseconds, so a busy group would refuse valid requests.
- **Test:** `test_send_whose_client_gives_up_after_the_probe_does_not_follow_a_later_one` in tests/availability/test_http_clients.py.
- **Cost,** by counting: one lookup in an empty map per request. Each held change costs every request of its group about four system calls, so a group holds at most 64.

No probe helps behind a TCP proxy, which acknowledges them all ([bug 636](bug-636-retransmitted-send-follows-later-send.md)).
