# Copies in proportion to random loss

This replaces the reaction to loss in [unacknowledged-frames.md](unacknowledged-frames.md).

## Problem

Two losses within 6,000 packets made a primary, and everybody who answered it, send every datagram twice. On the slice, 0.1% loss cost 30 datagrams
per send instead of 15.6, and queueing made the copies more likely, not less. A nearly saturated fleet whose queues drop a few packets would have doubled its traffic.
