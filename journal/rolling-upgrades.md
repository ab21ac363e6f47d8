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

## Not shown yet

Only version 4 exists, so the tests use a next release that differs in nothing but its announcement. No format depends on the active version yet.
