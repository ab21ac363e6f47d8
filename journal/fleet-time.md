# Where the fleet's time goes

## Questions

1. On a tenth of the fleet with slowed machines, a retained backlog and a destroyed machine: which rule refuses the sends that [the last tenth](slowed-tenth.md) lost, and what do the slowest deliveries wait for?
2. On the whole fleet: how long does the main job take beside the least that these machines allow, and why are the last machines last?

One machine cannot answer these, because it has no tunnel, no slow neighbor and too few peers for cold keys. `listcast bench fleet report` now prints each step's duration for half, 90% and all of the machines,
and the shares of their time, with the machines ranked by the p99 of the deliveries to them.

No tenth met all targets. The whole fleet runs anyway, because the second question needs its size: the tenth has a hundredth of the pairs of a peer and a primary, and a tenth of the directory's changes.
