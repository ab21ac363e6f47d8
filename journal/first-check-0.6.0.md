# The independent tests of 0.6.0's first fixes

Twelve testers (models) ran the real programs, and none had written the code. Three had a part of the system each, and the
others a group of fixes. Their finds are the [bugs](bugs/README.md) 1019 to 1025, 1120 to 1123, 1210, 1211, 1312, 1313, 1429 to 1437,
1538 to 1551, 1614, 1615, 1722 to 1731 and 1813. **Every tester found a bug, and 34 of the 51 were caused by a fix.**

No tester has seen the fixes of 1123, 1210, 1211, 1313 and 1551. Those of 1021 to 1023, 1121, 1431, 1433 to 1436, 1717, 1721, 1723 to 1725 and 1727 were only read, or rerun with their first scripts.

## The recorded history

It ran on f305aa7a, before the later fixes: 28 runs of 8 to 205 nodes, with 542,044 calls, 1.75 million events and 630 faults and operator steps.
Nine runs started on 0.5.0, and 3.7 million datagrams were duplicated or delayed. No peer lost, repeated or reordered a saved message.
No run rolled back one disk, dropped an unsynced write or stepped a clock.

The recorder's checker needs one correction: the deletion of a key's current value appends a removal, which it takes for the end of a lease.

## Changed tests

A tester who had not changed them read the changes of existing tests.

| Test | Change | Verdict |
|---|---|---|
| The cut-off node in tests/availability, and two simulations | Expect refusals 11 s later | Follows the manual (1014) |
| The shared group's `joined` in the conformance suite | Drops the case that asserted 1704 | Right. It now also asserts that the group waits |
| The state of a deleted value; the exit code of `send --lines` | Expect the new behavior | As strict |
| Three tests of purges in crates/shard | Had asserted 1606 | As strict |
| The MQTT tests of restores | Accept a notice without a group, as no backup can name it | As strict otherwise |
| `client_that_does_not_read_has_bounded_output_and_times_out` | Allows 256 KiB more | **Weaker.** The product's limit has risen, so that acks are still read |
| The simulator's receipts | Excused every refusal after a decommission | Was weaker, and is narrowed. Nobody has read that again |
| The simulator's device sessions and backups; the fixtures' manifest versions | Had wide exceptions | Were weaker, and are narrowed. One new exception, for 1548, is justified |
| Four set-ups of segments and deletions | Avoid the loss of the controllers' leader, or a payload above the limit | No assertion is weaker |

35 mutants were adapted or added. Some were planted by hand, and the runner was not run.

## Failures without a known cause

- `test_cluster_recovers_on_same_disks_once_its_member_acknowledges` failed once in CI, and 2 of about 165 times under load. Both small disks of 0.2.0 had room for neither a checkpoint nor the log, as in bug 1111's upgrade. 0.5.0 passed 48 runs, which is too few to compare. [The cause](intermittent-tests-0.6.0.md#full-disks-of-020-whose-start-frees-nothing) is known now.
- `test_partial_partition_stalls_no_node_for_long[bridge]` failed 2 of 10 runs on three shared cores, and 1 of 10 with 0.5.0.
- `test_backlog_arrives_after_route_has_become_longer` failed once, at a load average above 100.
- In the simulator's seed 506, a cut-off peer's `GetReceipts` ended 24 ms after its deadline. That was [1732](bugs/bug-1732-query-ends-late-behind-ack.md).

Groups with `history_ms=3000` that still retained an acknowledged message were no bug. Sixty such groups, with and without restarts, freed it 3.4 to 4.5 s after the ack.

## Leads that nobody has run

- **Segments.** After a restore, an assignment lacks `sealed_since` until the first summary. A former holder with a lease may escape the check of removals.
- **Recoveries.** One later storage disk among older copies brings its home sites. A peer that stops while the controllers recover counts as absent from the start. The members of a first restore pass no revocations to a second. `lost` gaps after a restore are probably as late as 1024's. S3 and a rehearsal beside a live cluster had no tester.
- **Groups.** A restore of archived members that a full disk blocks suspends the group's expiry. Above 4,096 archived members, each `show` scans the archive. A decommissioned last admin stays listed, so a later admin's expiry recreates 1612. The conversion of a history of 0.5.0 shows older owed messages to new members.
- **MQTT.** A compact key that is replaced between `Mark` and `Suspend`. A late TCP ack that makes a half-closed TLS client look abandoned. A forced recovery with suspended devices. A kicked token at a node that has not learned its issuer's clock.
- **Delivery.** After 5 s of 30% loss, the last delivery took 3 to 13 s, against 2 to 6 s with 0.5.0. The reachability check pings two further primaries per attempt, which may isolate a peer falsely if most are dead. Behind a TCP proxy, the fix of 1718 may run an abandoned POST late.
