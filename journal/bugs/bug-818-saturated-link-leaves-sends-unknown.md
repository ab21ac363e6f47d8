# 818: On a saturated link, a few sends end as unknown (open)

**Who found it.** A model, testing the core on real processes.

**How it shows.** Of 142,000 sends of 20 peers on 100 Mbit/s, 0 to 25 end as unknown.

**Cause.** Measured with a log of each link's acknowledgments. The 100 links have windows of at least 8 KiB, which together exceed the queue, so 30% of the datagrams are lost and
retransmission timeouts are frequent. Some nodes take those stalls for late acknowledgments, and stretch their timeout from 75 to up to 540 ms. Their links then get a quarter of the median rate for seconds,
while the credit lets 400 kB wait in the transport, where a call can no longer be refused.

**Tried.** Each figure is from one to three runs on a busy machine.

| Change | Result |
|---|---|
| A congestion window that tolerates no loss | 0 and 14 unknown |
| A sender keeps only one second of a shard's answers in flight | 13, 12 and 4 unknown. It removes them in a model of a steadily slow link, but a link that slows down later still catches the calls that had waited |
| A window of at least 4 KiB that grows by at most an eighth per round trip | Loss falls to 12% in a model, and the longest delay from 6.6 to 5.7 s. On real processes, 0, 0 and 1 unknown |
| One retransmission per timeout for all probe replies, and a stall counts as late only up to the echoed round trip unless the ack reports a duplicate | The timeout's p99 fell from 334 to 155 ms, and no send was unknown in four runs, three of them limited by the processors. Merged |

The last row has two tests at the end of `crates/transport/tests/transport/failures.rs`, but it does not remove the bug. In eight runs side by side on an overloaded machine,
three had unknown sends without it (3, 1 and 1), and two with it (4 and 22).

A later attempt withdrew a call from the transport's queue after two thirds of its timeout, if none of it had been transmitted, and refused it. Side by side on an overloaded machine,
six runs had 0, 2, 8, 8, 22 and 33 unknown sends with it, and six of an earlier commit 2, 2, 3, 6, 52 and 96. Four other runs with it had 0, 0, 1 and 15. That shows no clear gain, so it was not merged.
Why the remaining calls time out was not measured. They may be in flight on a stalled link, or have lost a first copy that was sent unacknowledged.

**Partly fixed.** The [windows follow the calls' latency](../flow-control.md), so the excess waits in the sender, where it can be refused. No send was unknown in four runs on a busy machine, and the issue was closed too early:
on an idle one, 2 of 156,853 sends were unknown. The cause of the rest is not known.

Two more runs logged every transmitted call that timed out. At a load average of 70 they had none, in 161,000 and 140,000 sends, so the cause of the rest is still not known.

**Test.** tests/overload/test_saturated_link.py, which is expected to fail. It passes if the processors, not the link, limit the rate.
