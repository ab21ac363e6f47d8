# A history counts from the last ack, and a retained value is a pinned message

## Problem

The manual says that a message is stored until its last ack, and then for `history_ms`. The shard counted from the send (bug 1603).
A retained publication in an ordinary group used the table of a compact group, so every limit, lag and eviction had to know which of two kinds of group it had, and most did not (bugs 1516 to 1518, and 1531).

## Options

None of these was measured. They were compared by their state and their work per operation.

| Option for the history | Result |
|---|---|
| Change the manual | A weaker promise |
| One sequence with the clock at which all before it were acknowledged | Not built. One former member that is owed one message would keep the whole later history for a retention period |
| Date the acks at the reviews | Not built. It needs a review per sixteenth of the period, or a history lasts up to twice as long |
| **Each trim dates the ranges that have ceased to be owed** | Built. Neighbors within a sixteenth of the period are merged, so there are about as many ranges as spans, which a trim visits anyway |

| Option for retained values | Result |
|---|---|
| Keep the table, and correct each of its users | Not built. The record would still grow with each owed publication, and none would be sealed |
| Move a value to a span when it is replaced | Not built. A run may have passed its row by then, so it would count as sealed without being in a segment |
| Keep each current value in a span of its own | Not built. Each trim would visit up to 200,000 spans |
| **A span counts it while it is owed or in the history, and the table afterwards** | Built. A trim visits only the values in the ranges that it drops. A current value's row is never dropped for its segment |

## The upgrade

Both change the effect of released entries. So the primary logs `AdoptVersion6Rules` once version 6 is active, and the header remembers it.

A history is converted at its group's next change, which avoids a pass over all groups. What nobody is owed at that time keeps the clock of its send.
Earlier retained publications cannot move to spans, for the reason in the table. They stay in the table until nobody is owed them, and evictions and lags count them there.
