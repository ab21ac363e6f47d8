# Bug 639: A pipelined HTTP send of a closed connection followed a later send

**Found by.** A model that tested the fix of bug 636.

**How it showed.** As bug 636, with a GET before the POST.

**Cause.** The answer to the retransmitted GET made the connection count as recently active.

**Fix.** A gap counts until a probe has been acknowledged, as on a WebSocket.

**Test.** tests/send_order/test_closed_connections.py.
