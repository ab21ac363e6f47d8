# Pacing the admissions after a restart

## Problem

After a restart of all 150,000 nodes, the controllers needed 45 s to elect a leader, and it then admitted [700 peers a second](fleet-0.6.0.md#the-restart-of-all-nodes). A cold start has 2,300.
Each peer sent about ten requests in its first 30 s, each to several controllers. The replicas had precedence in the leader's queue, but not in its socket.

## Questions for a fleet

1. Does pacing slow the restart of 15,000 nodes, where the leader is not the limit?
2. Does the full fleet return within 90 s, and is every delivery then accounted for?

The simulator cannot set up 150,000 peers, and the flood that pacing removes grows with their number.
