# A device's session is a durable member

## Problem

No phone or browser can be a peer: it cannot hold the cluster's secret, and millions of them do not fit into the directory. They should still get the promises of a peer, through any node, and without group state at the relays.

## Options

Calculated for 10 subscriptions on different shards, as log entries:

| | The edge is the member | Each group logs the session's edge | The session is the member, and its route is soft state |
|---|--:|--:|--:|
| Resume | 11 | 11 | 1 claim, and 1 fence with each group's first ack |
| An edge with 50,000 devices dies | 1,050,000 | 550,000 | 50,000 claims |

The first also needs a day of history in every group. We took the third. Its first version existed only on paper. The rest of this entry says what changed when it was modeled and built.

## Identity: a reserved prefix instead of a new type

The plan was an enum of a peer or a session in every member list, row, key and message. That changes four stored formats, and makes every recipient larger.
A device's ID is instead a `PeerId` with a 5-byte prefix and 88 bits of the SHA-256 hash of its session's name. To a shard it is a member that is never in the directory, which is a state that absent peers have always had.
So cursors, gaps, the archive, idempotency keys, receipts and segments work unchanged, and a group without devices has no new field. The prefix stops an edge from acting as a peer.

The headers use the same idea: they are a prefix of the payload of a device's message. Only the three places that hand a payload to a peer's application remove it. The cost is that a peer cannot send or read headers yet.

## One fence

A shard has one record per name and device, with the highest epoch that it has seen. The session is the same record under the session's name. An epoch is the log index of its claim, so it keeps growing through expiries, splits and restores.
A fence outside the group also survives the group's deletion, and the record of a group with a million senders stays small. It is forgotten after two hours, like a departed caller.

## Intents are only rolled back

The paper design logged an intent for each subscribe and unsubscribe, which the next owner completed. One rule replaces them: **the record lists every group in which the device may be a member, and a group without a filter is left.**
A subscribe lists the group, joins, and then saves the filter with its first sequence. A clean start and an expiry only clear the filters.
The primary needs no outbox either. When a will or an expiry is due, its own edge *adopts* the session, as a connection without a device, and runs the same code.

A lost `Connected` needed a provisional state on paper. Here it lists the session's filters, which is true however often it is repeated.

## The model

`testing/model/src/takeover.rs` has the record, one group, two filters, and owners that are never evicted. Measured: 3,584,164 states with 3 owners, 2 messages and 3 requests, and 279,206 with 4 owners and wills. All 11 planted bugs are caught.

It contradicts the paper design in one point: "old acks remain true and need no fence". An old owner passes a message that matches none of its filters, while a new owner adds a filter that matches it. The old ack then releases a message that nobody got, in 13 steps.
So acks are fenced, and the call that finds a further filter's first sequence raises the fence. It also confirms that a stream must pause while it adds a filter, and that a leave must raise the fence even if the device is no member.

A will is not ordered by its old epoch, as planned. Whoever claims a session with a due will sends it first, under an idempotency key, and is established only then.

## Routes belong to groups, and the edge drives every repair

| | Paper design | Built |
|---|---|---|
| Route | Session to edge, at each primary | Name to edges. The primary does not know where a device is |
| Lost multicast | The reconciler reminds each session | The edge polls each of its shards twice a second, and gets the heads that have changed |
| Lost routes | The edge watches the shard's epoch | A route table has an ID, which each poll returns. The directory does not show every new epoch |
| Removal count | Replicated | A log index in the route. A new primary starts it at its present index, so it needs no memory of earlier removals |
| Eviction | A message to the old edge, which can be lost | An edge attaches to its session's name like to a group, and a claim raises that index |

The primary multicasts to the edges itself. The sender's multicast would be cheaper for the primary, but a member that receives one infers that it is in the group, so edges need their own message anyway.
A device's send reaches peers by the usual multicast from its edge.

An edge keeps one cache per group, from which all its devices read, and one fetch per missing range. A fetch is a member's fetch under the device's ID, so it reads sealed segments too.

## What costs more than it must

A send to a group without devices has the same allocations (34.63) and datagram bytes (3,164) as before, measured with `measure_sends` in the development profile. It allocates 0.7% more bytes (19,838). The CPU time was too noisy to compare.
For devices:

- Acks are calls, one per group and edge every 250 ms. Reports would share a log entry among groups, but have no answer, and the edge needs one before it confirms a disconnect.
- A connect takes two commits: the claim, and the attach that returns the record.
- A fetch for a device is not a backlog fetch, so it does not yield to live traffic.

## Retained values

They reuse the table of a compact group, with one difference: a replaced value stays while anybody is owed it. A group is in that mode exactly if it has keys and is not compact, which no earlier release could store, so it needs no flag.
A group that a device creates has a reserved ID as its only admin, which marks it for deletion when it is unused.

## What the simulator found

A quarter of the random seeds have devices. Their checker compares each connection's deliveries with the committed log. Three bugs passed the scripts and failed a seed:

| Bug | Fix |
|---|---|
| The primary queued fetches by endpoint, so one device's fetch was served under the membership of another on the same edge | The queue's key includes the device |
| An archived device was restored for its attach, and archived again before the edge repeated it (seed 577) | The request waits for the restore |
| A restore for a call kept the device's time of absence, so it became dormant early (seed 3661) | Its joins, leaves and acks reset that time |

All three come from treating a device as a peer that is never in the directory. Code that keys state by endpoint, or learns of a member's return from the directory, needs the same review.

Seed 8002189 found a fourth. A device disconnected from an isolated edge, which confirmed that after it had lost the session and the will had been sent. The shard now refuses such a release.
In seed 8005813, a filter in a group that had just been deleted started at the shard's upper bound for deleted names. That call now reads the name's row.

`mutants.toml` has 16 mutants whose names start with `devices-`. The [MQTT adapter](mqtt-adapter.md) adds pipelined publications and a state of the front end.
