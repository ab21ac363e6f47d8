# Members keep nothing on disk

Option 3 is replaced: see [reconciler.md](reconciler.md).

## Problem

A member must deliver exactly once after a crash, also on an empty or old disk. The first message of an idle group must
cost no extra round trip, so the member has to know its position in every group beforehand.

## Options (compared on paper)

1. **Cursors in a local log.** One more fsync stream per peer, and the shard's copy is still needed for a lost disk. An
   old disk gives a wrong position that must be detected.
2. **Each message carries the group's trim point**, below which everyone has acknowledged. No set-up, but one offline
   member holds the trim point back, and then every restarted member fetches.
3. **Primaries push the state.** When the directory shows a new incarnation, each primary sends that peer its intervals
   and cursors, after a barrier entry that proves the primary current. About 200 messages per restart at the reference
   size, or 5,000 a second in the fleet beside 5 million deliveries (extrapolated).

Option 3 was chosen. A lost push costs one fetch at the group's next message and nothing else.

## Details that matter

- The sender does the fan-out only for a new send. For a retry, the primary multicasts the stored message, because a
  retry under an idempotency key may carry another payload.
- A call that was transmitted and timed out is `unknown`, even if every answer was a redirect. Counting transmissions
  against redirects would allow `refused` more often, but is wrong as soon as one frame is duplicated.
- A cursor given at subscription is not an ack. Client libraries pass what they handed to the application, which may
  crash before processing it.
- When a sender is marked down, the primary repeats only the newest message of each group, and only if that sender sent
  it. Any earlier loss shows as a hole. Notifying on every member's departure would cost a 40,000-member group seven
  multicasts a second at the reference churn (extrapolated).
