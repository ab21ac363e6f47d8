# One release for three protocol versions

**Problem.** Release 0.6.0 must share a cluster with 0.5.0, and the rolling upgrade from 0.4.0 has to stay. The rule had been that a release's lowest version is the previous release's highest.

**Options.**

| Option | Result |
|---|---|
| Versions 5 and 6 | A cluster of 0.4.0 would need two upgrades, and a stored directory of version 4 could not open without 0.5.0 |
| Versions 4 to 6 | Chosen. The conditions for version 5 exist and are tested, so keeping them costs nothing new |

The storage's manifest had a flag for the activation. It now has the active version, so 0.5.0 opens a disk until version 6 is active, and refuses it afterwards.

The simulator's seeds that started with version 4 now start with 4 or 5 in equal parts. Each has its own list of the variants that may be sent or logged.
