# A tenth of the fleet with slowed machines

## Question

Slow machines decided [the full run](full-load-fleet.md). The handover of slow primaries and the rerouting around saturated relays have been tried only in the simulator and with nine processes.
Do they keep 99.99% of the sends and the large groups' tail when 5% of the machines lose 30% of their CPU time? One machine cannot answer that, and a slice has only one slowed machine, so it shows no interaction between two.

Two further questions need only 20 such machines: why are sends refused below the capacity, and why does a preloaded backlog raise the p99?
