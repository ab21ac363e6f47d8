# Tokens and namespaces

**Problem.** Rights belonged to peer IDs. A replacement pod could not enter a closed group, so users made every group open. Any application could then join another team's groups, list their members and take their names.
Quotas existed per group and per disk, but not per team.

## Tokens

| Option | Result |
|---|---|
| Signed tokens, with a list of revocations | Not built. It needs a signing key on every node, cannot list what exists, and still needs the list |
| The shards check a token in each call | Not built. It adds bytes to every send and stops nobody: peers are trusted, and a node's operator token overrides it |
| Hashes in the directory, checked by the client's node | Chosen. The check is a bit test and a comparison of the prefix. [Its cost](tls.md#cost) is below the noise |

- **Clients never send a token**, but answer a challenge with an HMAC, for which a node would need the token. Storing the HMAC's key would make the directory's file a credential. So the answer is SCRAM's.
- **Changes are a compare-and-swap on one revision.** A delayed copy of a creation could otherwise revive a revoked token. The revision is also the token's ID, so a node that sees a higher ID knows that its directory
  lags, and waits instead of refusing a new token.
- **`join` and `admin` set the call's operator flag**, after the node has checked the prefix. The shards did not change.
- **`api.token` stays unlimited**, since existing programs and a namespace's backend use it. Writing a team's token to that file limits a sidecar without any option in the clients.
- A prefix on the subscription was not enough. A `subscriber_id` replaces any subscriber with that ID, so the node hashes it with the token's prefix. A takeover could end a wider subscription, so it is refused.

## Quotas

A namespace's groups are in all shards.

| Option | Result |
|---|---|
| Each shard gets its share of the hash space | Not built. With eight shards, one group could use only an eighth of the quota |
| The leader marks a full namespace in the directory | Not built. Each change is a delta to every peer, and even one group overshoots |
| Shards ask for allowances before they accept | Not built. It is exact, but sends wait for the controllers |
| Each primary counts its part, and exchanges it with the leader for the sum of the others | Chosen |

A primary reports every second, and within 20 ms once its part has moved by a sixteenth of the quota divided by the number of shards. Both intervals grow beyond 100 shards, so the leader gets at most 5,000 reports a second.
The count follows each change of a group's size. A periodic scan would have refused a busy namespace whose messages are acknowledged at once.

Simulated, with eight shards and a quota of 1,024 messages that 1 MB/s fills in a second: one group saves exactly 1,024, and 32 groups save 1,087. After the leader is killed, they save none.

At first, a new primary counted the other parts as 0 until the leader answered. On real processes, a full namespace of 1 MiB then saved 92 and 128 more messages of 3 KB after a restart of all storage nodes (measured, two runs).
Such a primary now asks the members to repeat those sends, as when it is busy, and none was saved in four runs. It waits for at most four report intervals, so that an outage of the controllers does not stop the namespace.

A new leader, or one that has seen a split, answers only once every shard has reported, or after three intervals.
