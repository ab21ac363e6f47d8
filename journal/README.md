# Journal

Each entry records one design decision or investigation: the problem, every option with its numbers, and what failed.
An entry describes the code of its day. The [manual](../docs/README.md) describes the present.

The [bugs](bugs/README.md) have an index of their own. `journal/write_index.py` generates both.

## Decisions: forwarding and transport

- [A lane that yields to live traffic](backlog-lane.md)
- [The next-hop rule](forwarding-rule.md)
- [The relays of a large group: CPU time and the tail under churn](large-group-relays.md)
- [Copies in proportion to random loss](loss-redundancy.md)
- [The multicast source and the fan-out limit](multicast-source.md)
- [A reverted virtual machine repeats its nonces](nonce-reuse.md)
- [Rerouting around a failed next hop](rerouting.md)
- [Large groups beside saturated hosts](saturated-relays.md)
- [The transport's timers and thresholds](transport-timers.md)
- [Transport: links without a handshake](transport.md)
- [No acknowledgments until loss is measured](unacknowledged-frames.md)

## Decisions: delivery and flow control

- [Admission control](admission-control.md)
- [Pacing the admissions after a restart](admission-pacing.md)
- [One mechanism for catching up](catch-up.md)
- [Overload that fed itself](congestion-collapse.md)
- [A window for the fan-out of a large group](fan-out-window.md)
- [Flow control from callers to subscribers](flow-control.md)
- [Why an overloaded large group fell behind](large-group-overload.md)
- [Repairing a large group that has fallen behind](large-group-repair.md)
- [Large groups at the primary](large-groups.md)
- [Members keep nothing on disk](member-state.md)
- [Making `joined` level-triggered](membership-audit.md)
- [Readmitting many peers at once](readmission.md)
- [One position, and one reconciler](reconciler.md)

## Decisions: shards and storage

- [The backlog tier: shards order, sealed segments store](backlog-tier.md)
- [Bounding a shard's state](bounded-state.md)
- [The priority of a copy over new calls](copy-priority.md)
- [Disk pressure drops no history](disk-pressure.md)
- [An extra replica for a large backlog](extra-replica.md)
- [The layout of the log and the index](group-log.md)
- [Fewer fsyncs per send](lazy-replica.md)
- [Many groups: shard size, checkpoints and creation](many-groups.md)
- [An old shard](old-shard.md)
- [Holes instead of whole copies](replication.md)
- [Idempotency keys in sealed segments](sealed-keys.md)
- [Reading little more than is delivered](segment-reads.md)
- [The cost and the priority of repairs](segment-repair.md)
- [Spreading old segments over new sites](segment-spread.md)
- [Immutable segments instead of a B-tree](segment-store.md)
- [A sequence never names two messages](sequence-skips.md)
- [Shard replication](shard-replication.md)
- [Stored formats that can change](stored-formats.md)
- [The write-ahead log and the row store](write-ahead-log.md)

## Decisions: controllers and failures

- [Controllers that restart on an old or empty disk](controller-amnesia.md)
- [Placement, rebalancing and marking peers down](controller-placement.md)
- [The controllers' Raft library](controller-raft-library.md)
- [What a directory of 150,000 costs each node](directory-at-scale.md)
- [The directory's memory layout](directory-layout.md)
- [Refusing a directory that has forked](directory-lineage.md)
- [Spreading the directory](directory-spreading.md)
- [Failover, slow hosts and mass failures](failover.md)
- [Telling a slow peer from a dead one](failure-detection-under-overload.md)
- [Watching for failures](failure-watching.md)
- [Recovering a shard whose disks are lost](forced-recovery.md)
- [Home sites](home-sites.md)
- [Copies, foreign seeds and cut-off nodes](identity-and-isolation.md)
- [Leases](leases.md)
- [Elections during a change of the controller group](pending-controller-changes.md)
- [A voter is one process](process-voters.md)
- [The traffic of a recovery](recovery-traffic.md)
- [Recovering from the loss of a site](site-loss.md)
- [Slow hosts beside other hosts' sends](slow-hosts.md)
- [Primaries with a slow CPU or link](slow-primaries.md)
- [Peers whose directory is stale, and that nobody contacts](stale-directories.md)
- [A recovered cluster is a successor](successor-clusters.md)
- [What a successor takes from the peers that move to it](successor-inheritance.md)
- [The keys of a successor](successor-keys.md)
- [Which secrets a node of a successor takes](successor-secrets.md)

## Decisions: clients and features

- [Who acknowledges, and when](acknowledgment-paths.md)
- [Flow control on the WebSocket](api-flow-control.md)
- [Three tokens, and clients that never send them](api-tokens.md)
- [A Unix socket for the local API](api-unix-socket.md)
- [Sharing and trusting a backup's destination](backup-destinations.md)
- [Timestamps, backward pages and unread counts](chat-reads.md)
- [The clients' acks, and what an event costs them](client-acks-and-cpu.md)
- [The clients' clock bounds, dead connections and event loops](client-clocks-and-liveness.md)
- [The TypeScript and Python clients](client-libraries.md)
- [Hiding a node's crash in the client](client-reconnect.md)
- [Isolating connections, and noticing dead ones](connection-limits.md)
- [A device's session is a durable member](device-sessions.md)
- [Exact lags and backlog holders](exact-lags.md)
- [HTTP requests that got no response](http-connections.md)
- [A keyed retry whose session cannot decide it](keyed-retry-and-sessions.md)
- [Deleting one message](message-deletion.md)
- [MQTT on device sessions](mqtt-adapter.md)
- [The rework of MQTT connections](mqtt-connection-rework.md)
- [The MQTT connection in the simulator](mqtt-simulation.md)
- [Online backup and restore](online-backup.md)
- [QoS 2 with stock clients](qos-2-with-stock-clients.md)
- [One session layer](session-layer.md)
- [Sessions of tenants](tenant-sessions.md)
- [Sends that need no disk](transient-sends.md)

## Decisions: CPU time and memory

- [The CPU time of a node without a shard](cold-node.md)
- [The CPU time of a send](cpu-per-send.md)
- [One event loop for the peer and its connections](data-thread.md)
- [The dense cluster, and the length of a batch](dense-cluster.md)
- [The event loop's timer and wake-ups](event-loop-timer.md)
- [Datagrams that carry no send](idle-datagrams.md)
- [Syncing without the log thread](inline-sync.md)
- [The tail of a loaded node, and threads for its I/O](io-threads.md)
- [The resident memory of a node](node-memory.md)
- [Where the cost of a sparse send goes](sparse-send-costs.md)
- [Removing wake-ups](sparse-wake-ups.md)
- [When the further threads start and stop](thread-start.md)
- [Wake-up moderation](wake-up-moderation.md)
- [Making a wake-up cheaper](wake-up-path.md)
- [Worker threads](worker-threads.md)

## Decisions: operations and others

- [The audit of `init`, backups, restores and the routes](audit-of-commands.md)
- [The cost of a refusal](cheap-refusals.md)
- [Telling members and edges of a deletion](deletion-notices.md)
- [The queue of erasures](erasure-queue.md)
- [The model of groups in CI](group-model.md)
- [The parts of a large group](group-parts.md)
- [The window of the busiest group](group-window.md)
- [A history counts from the last ack, and a retained value is a pinned message](history-and-retained-values.md)
- [Testing the image and the StatefulSet](kubernetes.md)
- [The tail and the heap of a loaded node](loaded-heap.md)
- [Packet loss and surges on busy hosts](loss-and-surges.md)
- [Where the manual differed from the brief, or from itself](manual-and-brief.md)
- [The manual's structure, and the size of the code](manual-and-code-size.md)
- [Roles that move, and the fleet's start](moving-roles.md)
- [0.5.0 on one machine, and what stands in the way](one-machine-0.5.0.md)
- [One machine with 0.6.0](one-machine-0.6.0.md)
- [The dashboard, the configuration file and the quota](operator-tools.md)
- [Retained values are owed until their acks](owed-values.md)
- [One release for three protocol versions](protocol-version-6.md)
- [Reminders during the repair of a large group](reminders-during-repair.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Rotating the cluster secret](secret-rotation.md)
- [The stages of a send](send-stages.md)
- [Records grow only into space that is counted](space-for-records.md)
- [The systemd unit](systemd-unit.md)
- [Tokens and namespaces](teams.md)
- [TLS for the API](tls.md)
- [Topics follow the namespaces](topics-follow-namespaces.md)
- [Moves of primaries that do not help](useless-moves.md)

## Tests and independent checks

- [Checking every delivery in the benchmark](benchmark-checker.md)
- [What the black-box test can prove from a history](blackbox-checks.md)
- [Tests that changed since 0.3.0 (891d658)](changed-tests-0.4.0.md)
- [Tests that changed since 0.4.0 (e8586bd4)](changed-tests-0.5.0.md)
- [Tests that changed since 11f5469](changed-tests.md)
- [The check after the last bug fixes](check-after-the-fixes.md)
- [Ending node processes with their parent](child-processes.md)
- [The independent check after the speed work](final-check.md)
- [The independent tests of 0.6.0's first fixes](first-check-0.6.0.md)
- [The independent check before and after the fleet's run](fleet-check.md)
- [Fuzzing on the stable compiler, and a corpus in CI](fuzzing.md)
- [Review of the shard and member roles, planted bugs and fuzzing](independent-review.md)
- [The intermittent tests of 0.6.0](intermittent-tests-0.6.0.md)
- [Failures of other systems](known-pitfalls.md)
- [The last check of the promises for 0.5.0](last-check-0.5.0.md)
- [The last check of the promises for 0.6.0](last-check-0.6.0.md)
- [The last review of 0.5.0](last-review-0.5.0.md)
- [Network faults on real processes](network-faults.md)
- [Overflow checks in release builds](overflow-checks.md)
- [The independent check of the rebuilt data path](rebuild-check.md)
- [One check for every removal of a peer](removal-check.md)
- [An independent check of the changes after a945cf0](second-final-check.md)
- [Failures in simulator seeds from 11,000,000](seed-hunt.md)
- [Purges, retention, absences, drains and decommissions in the seeds](seeded-lifecycle.md)
- [Simulator and model check](simulator.md)
- [One test harness](test-harness.md)
- [Tests that were first run only with their fixes](tests-without-their-fixes.md)
- [An independent check of the changes after 76316de](third-final-check.md)
- [Suspected weaknesses that the manual did not mention](threat-model-review.md)

## Measurements at scale

- [The baseline](baseline.md)
- [What the bug fixes cost the main job](cost-of-fixes.md)
- [The gaps outside the steady send](feature-gaps.md)
- [The full fleet with 0.6.0](fleet-0.6.0.md)
- [Where a fleet machine's CPU time goes](fleet-cpu.md)
- [A driver for a run that cannot be repeated](fleet-driver.md)
- [Starting a fleet](fleet-start.md)
- [Where the fleet's time goes](fleet-time.md)
- [The full fleet](full-fleet.md)
- [The fleet at its full load](full-load-fleet.md)
- [A long-running cluster, on real processes](long-running-cluster.md)
- [The benchmark with a preloaded backlog](preloaded-benchmark.md)
- [Measurements during the rebuild](rebuild-measurements.md)
- [Performance of the other features](release-0.1.0/features-performance.md)
- [On real machines](release-0.1.0/fleet.md)
- [Large groups](release-0.1.0/large-groups.md)
- [Performance](release-0.1.0/performance.md)
- [Scale](release-0.1.0/scale.md)
- [Release 0.4.0 on the slice](slice-0.4.0.md)
- [Release 0.5.0 on the slice](slice-0.5.0.md)
- [Operations on the slice](slice-operations.md)
- [The slice's tail at full load](slice-tail.md)
- [A tenth of the fleet with slowed machines](slowed-tenth.md)
- [A tenth of the fleet with 0.6.0](tenth-0.6.0.md)
