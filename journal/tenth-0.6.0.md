# A tenth of the fleet with 0.6.0

## Questions

1. After the fixes of [1001](recovery-traffic.md), how long do 15,000 nodes at full load need to serve again after packet loss, a partition, an overload, and a restart of 30% or of all nodes?
2. Which stages of a send make up its median and its p99?

One machine cannot answer these. It runs at most 2,400 nodes at this density, its controllers see a sixth of the admissions, and its loopback has no queues. 50 machines of 4 cores are the smallest cluster on which the collapse of 0.5.0 was measured.
