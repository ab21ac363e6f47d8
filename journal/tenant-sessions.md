# Sessions of tenants

**Problem.** A session's name had the user and the client ID, so two tenants with the same `sub` shared it ([1523](bugs/README.md)). The sessions of 0.5.0 have to resume, and their records do not name a tenant. One user could also store any number of sessions.

| Option | Result, by reasoning |
|---|---|
| A name with the prefix | Loses every stored session behind `--mqtt-prefix`, and shortens the client IDs |
| That name, and the old one as a fallback | Each CONNECT reads two shards, and no shard can decide between them |
| The old ID unless it is taken | Changes nothing without a collision, but a tenant's ID then depends on the others, and so do its revocations and idempotency keys |
| One name, and a device ID with the prefix | Chosen. A record's key is the name's hash and the device, so both candidates are in one shard |

The edge claims the ID that a new session would have, and the shard tells it to take the other one if that is the tenant's. A claim stores the hash of the prefix and the user, its *account*. A record without an account belongs to a tenant that has one of its filters under its prefix, or to the first that connects if it has no filter. Every filter is under the empty prefix. The issuer is not part of the account: tenants without prefixes share their topics, and a new issuer URL would end all sessions.

A session of 0.5.0 behind a prefix keeps its ID until it ends, and pays one more attempt per CONNECT. The next one has the new ID, so an idempotency key from before does not match. A revocation of the old ID still refuses it.

**The limit.** Each shard counts the sessions of each account, and refuses the 1,025th. A count across the shards would put a second shard into every first CONNECT. The groups of subscriptions are bounded by those sessions. A group with a retained message records no creator, and its count would not bound the bytes, so the namespace's quota limits those.

**Measured,** together with all other changes of MQTT since f4e3528c, by `bench/mqtt/run listcast` with 6,000 devices. The runs alternated, on a machine with a load of over 100, so their latencies say nothing. The difference was not profiled.

| | Deliveries per CPU-second | KiB per device |
|---|---|---|
| Before | 17,668, 18,610, 18,773 | 10.0 to 10.3 |
| After | 16,547, 17,075, 17,231 | 10.6 |
