# Rolling upgrades

## Problem

Peers refused each other unless their protocol versions were equal, so each release stopped the whole fleet. Each shard's primary also chose by itself when to log new entries, which an older replica could not have applied.

## Options

| Option | Finding |
|---|---|
| Each link negotiates a version | Admitted peers exchange packets without a handshake. A multicast passes relays, and a log entry reaches replicas that join later, so the version of one link says too little |
| The cluster switches by itself once every live peer can | It would remove the way back at the moment at which the last node restarts, before anybody has seen the new release under load |
| **One active version in the directory, which an operator raises** | Chosen. Every peer already has the directory, and every role is given it |

## Rules

1. A release supports a range of versions, and writes only what the active one allows.
2. The controllers admit a process only if it supports the active version. They treat a request of a listed process in the same way, because it may have been down, but running, at the activation.
3. They activate a version only if every live peer supports it. Admissions and activations are ordered by the directory's log.

So every live peer supports the active version. The simulator checks that in each peer's directory.

A peer that is down does not prevent an activation, or one dead host would block a fleet's upgrade. A process that is too old exits. One that is too new keeps asking, since the refusal may come from a deposed leader.

Hellos carry the range only to give a clear error between releases that cannot decode each other's requests. The version query for 0.1.0 is gone: such a node is still reported when it sends a hello.

The range and the release number take 5 bytes for each peer in memory. A snapshot holds them as runs, and a restart with the same release adds nothing to its delta.

## From 0.4.0 to 0.5.0

**The storage's version.** Release 0.4.0 checks only the versions in its storages, so the manifests get version 5 once the node's directory shows the activation. Overwriting the log's header from the node was rejected, because that file uses direct I/O.
A replica whose directory lags can store an entry of version 5 up to two seconds before its manifest says so. That matters only if it crashes then and is started with 0.4.0, which the cluster refuses.

**Earlier clusters.** A leader activates version 5 by itself if no peer of its directory has ever announced a release. Such a cluster has come from 0.3.0 or earlier, and cannot go back.

**Finding a missing condition.** Two real builds find only what the workload reaches. The simulator reaches more, but has one build, so it checks the variants that are received and logged against a frozen list.
Comparing the identifiers in a value's `Debug` output was rejected, because every renamed type would fail. The list compares a variant's index, and its name only where several enums share theirs.

**`Header::is_upgraded` stays.** It selects the rules of format 2 at about 35 places in the application of entries. A frozen module would have to hold a copy of that whole state machine.
