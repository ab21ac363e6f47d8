# 1716: A half-closed HTTP client's send follows its later one (open)

- **Found by** a tester (a model), whose script was lost. It is the limit in [the design](../http-connections.md#a-half-close).
- **How it shows:** The client half-closes, its machine acknowledges the probe, and it closes, which sends nothing. Its later send starts before the node has looked at that acknowledgment. On loopback that interval is microseconds, and four simpler tests passed. The test drops the probes, and pauses the node while its kernel repeats them.
- **Cause:** An acknowledgment counts for 100 ms, whatever has started since.
- **Test:** `test_send_whose_client_gives_up_after_the_probe_does_not_follow_a_later_one` in tests/availability/test_http_clients.py, an expected failure.

No fix was built. These were worked out:

| Option | Problem |
|---|---|
| Refuse the change if another of its group has started since the acknowledgment | The kernel's timestamps have a resolution of milliseconds, so a busy group would refuse valid requests |
| The dispatcher holds the change, writes the probe itself, and polls the held changes of a group before it starts any other of that group | It stalls nobody and needs no 100 ms, so it is **the fix left to try**. It moves the probe into the event loop, and needs a bound on the system calls that silent clients cause for each change |

Neither helps behind a TCP proxy, which acknowledges every probe ([bug 636](bug-636-retransmitted-send-follows-later-send.md)).
