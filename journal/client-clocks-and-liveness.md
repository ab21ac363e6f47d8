# The clients' clock bounds, dead connections and event loops

## Slewed clocks

**Problem.** The libraries assumed that two clocks differ by 0.1%. chrony slews by up to one twelfth. After an idle period, a slow client's deadlines were in the node's past, and a
healthy node refused 100 of 100 sends (measured). A fast client's send started after its timeout, behind a later send (measured with the new test).

**Options.** Retrying a refusal while time remains would reorder pipelined calls, and does nothing for a fast clock. A sample before every change costs a round trip.
**Chosen:** a drift bound of 20%, which covers two clocks that are slewed in opposite directions (13/11). A change waits for a sample once the bounds are two thirds of its timeout
apart, and one is requested at half of that, which replaces the fixed interval of 5 s. With the default timeout, only a change after 16 s without any waits for a round trip.
The node now has 80% of the timeout to start a change. Half of the timeout as the limit was rejected: timeouts below two round trips could never send.

**Wrong guess.** The first test slewed only the monotonic clock, and passed without the fix, because the wall clock widened the bounds. NTP slews both.

## Connections that are dropped silently

**Problem.** Detection took 25 s, and calls time out after 10 s.

**Options.** Pinging every second costs idle CPU for each of up to 4,096 clients. A limit from the earliest deadline would reconnect at each short stall under overload, when some call
is always about to expire. **Chosen:** while an operation waits, the client checks every 250 ms, and a ping may take a third of the shortest timeout, but at least 1 s.

A ping can be queued behind requests that the node does not read yet, or behind a large request on a slow link. Reconnecting then would repeat all requests into the overload.
So the node writes a pong every 250 ms in both cases. picows reports only whole frames, so the Python client also reads the socket's byte count on Linux.

## Python calls from another event loop

**Problem.** Awaiting a call in another loop raised `RuntimeError`, and the send was saved. With the client's loop stopped, it hung.

**Options.** Refusing such calls would break `run_coroutine_threadsafe(client.send(...), loop)`. A future of the caller's loop fails there in the same way as before.
**Chosen:** a call from outside the client's loop returns a future that any loop may await. It is refused at once if the client's loop is not running, and its deadline starts at the call.
`subscribe`, `receive` and `close` are refused before any effect, because a cancelled `receive` across threads could lose its event.
