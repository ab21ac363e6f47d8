# Large groups at the primary

**Problem.** Forwarding spreads the cost of a send to 40,000 members, but some work stayed at the primary. The four items
below were found by reading the code with the counts in mind, and fixed before the first run at full size. So the costs
before are calculated, and those after are simulated (`listcast-scale large-group`, 150,000 peers, three sites).

| work | before | decision | after |
|---|---|---|---|
| Creation | 40,000 unicast statuses, each to a new neighbor: 1 s of key agreements in one flush, which looks like a failure | New members all have the same status, so it is multicast. Other statuses leave 64 every 10 ms | Created in 0.4 s; no fetch at the first send |
| Destinations | 40,000 lookups by ID and a sort for every send | Cached per group until the membership or the directory changes | 5% of a core at 10 sends/s, cursor reports included |
| Many senders at once | Each held reply has a list of 160 kB: 320 MB for 2,000 senders | A primary that holds a million destinations tells callers to try again | |
| Retried sends | 2,000 replies of 17 kB need 2.7 s on the uplink. Callers retry after 1 s, and the primary did the fan-out of each retry itself | It does not, if it has handed out that send's destinations | |

The last two rows were first run only as 50 senders to 40,000 members and 2,000 senders to 2,500, on the guess that 80
million deliveries were too many to simulate. They take 7 minutes on 8 threads: no fetch, no failed send, and 2.5 s to the
last member at p99. With 10,000 members it is 0.98 s.

Pacing alone was considered for creation. It takes 6 s, and a send in that time would make every member without a status
fetch one.

## A join's cost

With one sorted vector, a join cost the primary 51 µs in a group of 6 and 192 µs in a group of 40,000 (measured). The first
measurement said 18 ms: its window held the cursor reports of the last send. With chunks of 256 recipients, of which a small
group has one inline, three seeds on a busy machine gave 103 and 87, 59 and 104, and 70 and 92 µs. The noise is as large as
the difference, and an idle machine has not been measured.

## Not fixed

- **A dead sender is noticed through the unacknowledged reply.** A reply that fits one datagram may ask for no
  acknowledgment. Then the ring's pings find the failure: 1 to 2.2 s in four runs, and at most about 4.5 s.

## A membership's memory

The first figure was 178 bytes, and met the target by luck: the hash table was 85% full. Just after it doubles, the figure
was 318. With boxed positions the vacant slots are small, and it is 170 to 197 (measured by the counting allocator).
