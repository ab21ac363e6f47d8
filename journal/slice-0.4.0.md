# Release 0.4.0 on the slice

## Question

Flow control, the new catch-up and the cipher of 0.4.0 have run only on one machine. Their windows follow latency, which on throttled machines varies far more than over loopback.
Do they cost the sparse fleet CPU or tail latency, or refuse sends that 0.3.0 took? The slice is the smallest cluster with such machines and a fleet's share of load per node.
