# Bugs

Each entry records one bug: its cause, the fix, and the options that lost. The open ones are in the
[known issues](../../docs/known-issues.md), and the design decisions in the [journal](../README.md).

| ID | Bug |
|--:|---|
| 101 | [An early image of the first node erased a shard on all replicas](bug-101-founder-image-erases-shard.md) |
| 102 | [An old disk of a sole voter made the other controllers erase their logs](bug-102-sole-voter-erases-controller-logs.md) |
| 103 | [After a restore or a forced recovery, a member skipped newly saved sends](bug-103-sequences-recur-after-recovery.md) |
| 104 | [After a restore, a member that kept running received nothing](bug-104-running-member-stuck-after-restore.md) |
| 105 | [After a restore, session IDs recurred](bug-105-session-ids-recur-after-restore.md) |
| 106 | [A disk that returned after a restore made the cluster drop messages and keys](bug-106-returning-disk-drops-restored-rows.md) |
| 107 | [A restored cluster reused epochs, so a returning disk delivered undone payloads](bug-107-restored-cluster-reuses-epochs.md) |
| 108 | [A dropped replica that returned after 64 epochs delivered undone payloads](bug-108-forgotten-epochs-hide-fork.md) |
| 109 | [A crashed peer accepted a forked directory](bug-109-crashed-peer-accepts-fork.md) |
| 110 | [After a start from the first node's early image, cursors without `cluster_id` skip messages](bug-110-founder-image-repeats-sequences.md) |
| 111 | [With `--replicas 1`, a rolled-back disk lost messages silently](bug-111-single-replica-rollback.md) |
| 112 | [A Kubernetes founder with a new volume created a second cluster](bug-112-founder-creates-second-cluster.md) |
| 113 | [`cluster up` created a second cluster](bug-113-cluster-up-creates-second-cluster.md) |
| 114 | [Backups that were started beside the live cluster forked its controllers](bug-114-started-copies-fork-controllers.md) |
| 115 | [An early image that had started without a network stopped most shards](bug-115-founder-image-stops-shards.md) |
| 116 | [One node with an earlier cluster's `shards/` stopped every shard](bug-116-foreign-shards-stop-cluster.md) |
| 117 | [An early image of the first node exited with 78 instead of rejoining](bug-117-founder-image-exits-as-superseded.md) |
| 118 | [A controller log of the undone history blocked the restored cluster's next start](bug-118-undone-controller-log-blocks-restart.md) |
| 119 | [A node with the halves of a restored shard never received that shard](bug-119-undone-split-blocks-replica.md) |
| 120 | [After a second restore of one backup, a stopped peer was refused](bug-120-second-restore-refuses-peer.md) |
| 121 | [A member skipped the sends that restored nodes saved before `cluster recover`](bug-121-send-before-recovery-is-skipped.md) |
| 122 | [After a restore, a valid cursor ended a subscription](bug-122-restore-invalidates-cursor.md) |
| 123 | [After a restore, a running peer never reached some storage nodes again](bug-123-undone-process-keeps-its-link.md) |
| 124 | [A reconnect after a restore gave a false gap](bug-124-false-gap-after-restore.md) |
| 125 | [A shared worker skipped the sends from before a recovery](bug-125-shared-worker-skips-after-restore.md) |
| 126 | [A running member followed restored images](bug-126-running-member-follows-images.md) |
| 127 | [A cursor of a lost history hid the gap of expired sends](bug-127-cursor-hides-gap-of-expired-sends.md) |
| 128 | [After a recovery, an acknowledged ack had no effect](bug-128-ack-after-recovery-has-no-effect.md) |
| 129 | [A shared worker dropped the sends of a group that was created again after a restore](bug-129-undone-group-forgets-reused-sequences.md) |
| 130 | [A second subscriber hid the reused sequences from the first](bug-130-second-subscriber-hides-reused-sequences.md) |
| 131 | [A member whose join a restore had undone got no `long_absence`](bug-131-undone-join-gives-no-notice.md) |
| 132 | [After a restore, a reader of pages could not acknowledge the backup's messages](bug-132-page-reader-cannot-acknowledge.md) |
| 133 | [An image from during the second host's admission erased a shard on all replicas](bug-133-fork-outranks-committed-log.md) |
| 134 | [An ack call that was in flight through a restore dropped new messages](bug-134-ack-in-flight-through-restore.md) |
| 136 | [After a restore, a shared worker's library dropped the gap of saved sends](bug-136-shared-worker-drops-gap.md) |
| 137 | [A removal before `cluster recover` gave no `left`](bug-137-left-is-dropped-after-restore.md) |
| 138 | [An `ack_durably` that spanned a restore skipped saved sends](bug-138-durable-ack-spans-restore.md) |
| 139 | [A running subscription skips sends in a group that has been idle since its cursor](bug-139-given-cursor-has-no-history.md) |
| 140 | [After a start from images, a purge hides the reused sequences from a running library](bug-140-purge-hides-reused-sequences.md) |
| 141 | [The Rust client's ack that completed a release named no history](bug-141-release-ack-has-no-history.md) |
| 142 | [After a restore, any page read let a subscriber's undone ack skip sends](bug-142-page-admits-undone-ack.md) |
| 143 | [After a restore, a page reader that continues cannot acknowledge the backup's messages](bug-143-resumed-page-reader-cannot-acknowledge.md) |
| 144 | [The nodes that a forced recovery has given up resume the lost history](bug-144-absent-majority-resumes-lost-history.md) |
| 145 | [After a recovery, an ack call behind a named position hid purged sends](bug-145-named-ack-hides-purged-sends.md) |
| 146 | [A forced recovery prefers an early image to intact replicas](bug-146-forced-recovery-prefers-early-image.md) |
| 147 | [The rehearsal of a restore rolled a healthy cluster back](bug-147-rehearsal-undoes-healthy-cluster.md) |
| 148 | [An undone join gave no `long_absence` if the controllers had kept their majority](bug-148-loss-within-generation-gives-no-notice.md) |
| 149 | [After a restore, running peers stayed outside the cluster for minutes](bug-149-peers-do-not-rejoin-after-restore.md) |
| 150 | [A member on a restored node got no `long_absence` for its undone join](bug-150-restored-member-gets-no-notice.md) |
| 151 | [A restore ended a subscription whose group had been idle since its cursor](bug-151-restore-ends-subscription-with-cursor.md) |
| 152 | [After a start from images, the ack of a subscription's cursor skipped sends](bug-152-ack-of-given-cursor-skips-sends.md) |
| 153 | [After a restore, a subscription repeated the messages of a group that its peer had left](bug-153-restore-repeats-messages-after-leave.md) |
| 154 | [A page reader could not acknowledge after a second restore](bug-154-second-restore-refuses-page-acks.md) |
| 155 | [A join that `shard recover` undid gave no `long_absence`](bug-155-shard-recovery-undoes-join-silently.md) |
| 156 | [A member on a restored node got no notice if other peers kept running](bug-156-fork-point-after-skip-hides-undone-join.md) |
| 157 | [A lost history keeps serving if the recovered nodes have moved](bug-157-moved-recovered-nodes-stay-apart.md) |
| 158 | [A leader contacted a rehearsed restore, which replaced its cluster](bug-158-leader-contacts-rehearsed-restore.md) |
| 159 | [After a restore, each reconnect repeated an unacknowledged gap](bug-159-reconnect-repeats-lost-gap.md) |
| 160 | [An earlier subscription's progress hid a confirmed cursor](bug-160-earlier-progress-hides-confirmed-cursor.md) |
| 161 | [A page reader could not acknowledge after a third restore](bug-161-third-restore-refuses-page-acks.md) |
| 162 | [After a start from images, a late ack in a group that had been left skipped new messages](bug-162-late-ack-after-undone-leave.md) |
| 163 | [After a start from images, a shared worker's late ack of a released group failed or skipped messages](bug-163-late-ack-after-release.md) |
| 164 | [After `shard recover` gave up a backlog, a recreated name reused its sequences](bug-164-shard-recover-reuses-deleted-sequences.md) |
| 165 | [A rehearsal on the address of an absent node replaced the healthy cluster](bug-165-rehearsal-on-absent-address-replaces-cluster.md) |
| 166 | [After a restore had undone a leave and a join, a subscriber got an `acknowledged` gap](bug-166-undone-join-gives-acknowledged-gap.md) |
| 167 | [A shared worker got no notice of an undone join if it had released the group](bug-167-released-group-gets-no-long-absence.md) |
| 168 | [A lost history keeps serving if the recovered node was drained (open)](bug-168-lost-history-misses-recovered-nodes.md) |
| 169 | [A rehearsed recovery on a new address replaced the healthy cluster](bug-169-moved-rehearsal-replaces-cluster.md) |
| 170 | [After a start from images has undone a leave, a library drops a page's ack without an error (open)](bug-170-page-ack-after-undone-leave-is-dropped.md) |
| 201 | [A decommission gave up the last copy of a backlog](bug-201-decommission-drops-last-copy.md) |
| 202 | [A decommission counted an empty disk as a copy](bug-202-empty-disk-counts-as-copy.md) |
| 203 | [A forced recovery dropped a backlog that running nodes held](bug-203-recovery-drops-held-backlog.md) |
| 204 | [After drains, one restart stopped the cluster](bug-204-restart-after-drains.md) |
| 205 | [A drain left a single host](bug-205-drain-leaves-one-host.md) |
| 206 | [A decommissioned peer rejoined without a notice](bug-206-decommissioned-peer-rejoins.md) |
| 207 | [After the upgrade, lagging replicas deleted their backlog](bug-207-upgrade-deletes-intact-copies.md) |
| 208 | [After the upgrade, one failure blocked a backlog](bug-208-one-failure-after-upgrade-blocks-backlog.md) |
| 209 | [The upgrade made a briefly absent member dormant](bug-209-upgrade-makes-absentee-dormant.md) |
| 210 | [The upgrade exposed a predecessor's messages](bug-210-upgrade-exposes-predecessor.md) |
| 211 | [The upgrade stored a backlog twice](bug-211-upgrade-stores-backlog-twice.md) |
| 212 | [A key of 0.1.0 matched every payload](bug-212-old-key-matches-other-payload.md) |
| 213 | [A refused drain left the node draining](bug-213-refused-drain-stays-in-effect.md) |
| 214 | [Status counted a node that had missed a rotation](bug-214-status-counts-node-with-old-secret.md) |
| 215 | [`init` reported success without a cluster](bug-215-init-reports-success-without-cluster.md) |
| 216 | [An unchanged configuration stopped a replaced node](bug-216-unchanged-configuration-stops-node.md) |
| 217 | [A repeated revocation left the peer in a group](bug-217-repeated-revocation-has-no-effect.md) |
| 218 | [A restart deleted the extra replica](bug-218-restart-deletes-extra-replica.md) |
| 219 | [The Kubernetes manifest failed with IPv6 pod addresses](bug-219-manifest-fails-with-ipv6.md) |
| 220 | [A repeated `init` failed after a change of the retention](bug-220-repeated-init-fails.md) |
| 221 | [The upgrade moved a linked storage](bug-221-upgrade-moves-linked-storage.md) |
| 222 | [A removal counted a controller whose disk had failed](bug-222-removal-counts-failed-voter.md) |
| 223 | [A removal left fewer live hosts than the floor](bug-223-removal-leaves-too-few-live-hosts.md) |
| 224 | [Status tolerated the loss of a site during an outage](bug-224-status-tolerates-site-loss-in-outage.md) |
| 225 | [SIGTERM waited for the conversion from 0.1.0](bug-225-sigterm-waits-for-conversion.md) |
| 226 | [Two host names with one hash counted as one host](bug-226-colliding-host-names.md) |
| 227 | [A removal counted the copy of a peer whose failure was not detected yet](bug-227-removal-counts-undetected-failure.md) |
| 228 | [After two of five nodes were drained under 11f5469, the upgraded controllers have no leader](bug-228-upgrade-after-drains-has-no-leader.md) |
| 229 | [`peer drain` reported a refusal for a drain that went on](bug-229-drain-exits-as-refused-after-taking-effect.md) |
| 230 | [`cluster up` fails to restart if an API port has been taken](bug-230-cluster-up-reuses-ephemeral-port.md) |
| 231 | [a released data directory is still in use](bug-231-child-process-keeps-directory-lock.md) |
| 235 | [`cluster recover` did not wait for a starting node](bug-235-recover-does-not-wait-for-its-node.md) |
| 236 | [A peer that was away through a forced recovery and its decommission rejoined](bug-236-absent-peer-rejoins-after-decommission.md) |
| 237 | [The operator's commands did not wait for a node that is down](bug-237-operator-commands-do-not-wait.md) |
| 238 | [`peer drain` reported a refusal for a drain that had completed or begun](bug-238-repeated-drain-exits-as-refused.md) |
| 239 | [A forced recovery reported success before its shards found their backlog missing](bug-239-recovery-ends-before-backlog-is-missed.md) |
| 240 | [After an upgrade from 0.1.0, the receipts of an owed message were refused](bug-240-upgrade-refuses-receipts.md) |
| 241 | [A command failed while its node answered but was not admitted](bug-241-command-fails-before-admission.md) |
| 242 | [`cluster up` could not restart beside a further peer, or after a revocation](bug-242-cluster-up-fails-after-changes.md) |
| 243 | [`cluster recover` recovered nothing while peers started and stopped](bug-243-churn-prevents-recovery.md) |
| 244 | [A restore of a backup of 0.1.0 changed `cluster_id`](bug-244-old-backup-changes-cluster-id.md) |
| 245 | [A refused revocation or decommission took effect](bug-245-refused-removal-takes-effect.md) |
| 246 | [A forced recovery gave up running nodes that had moved to new addresses](bug-246-recovery-gives-up-running-nodes.md) |
| 247 | [With 256 live peers, a forced recovery never recovered a shard](bug-247-recovery-times-out-in-large-cluster.md) |
| 248 | [A forced recovery on new addresses gave up running nodes whose first seed was down](bug-248-first-seed-is-down.md) |
| 249 | [Restored nodes exited if the retention had changed since the backup](bug-249-restore-stops-nodes-with-current-retention.md) |
| 250 | [A forced recovery gave up running nodes whose seed name had several addresses](bug-250-seed-name-with-several-addresses.md) |
| 251 | [A removed peer's waiting call took effect after its removal](bug-251-removed-peer-waiting-call.md) |
| 252 | [A storage node's backoff exceeded the wait of a forced recovery](bug-252-admission-backoff-exceeds-recovery-wait.md) |
| 253 | [A test restarted its member as a storage node](bug-253-test-restarts-member-with-storage.md) |
| 254 | [A refused command took effect if its copy waited behind 4,096 other refusals](bug-254-refusal-is-evicted-before-its-copy.md) |
| 255 | [Running nodes that a forced recovery had dropped stored nothing after their return](bug-255-returned-nodes-stay-without-storage.md) |
| 256 | [A forced recovery ignored the intact log of a replaced replica](bug-256-recovery-ignores-replaced-replica.md) |
| 257 | [`init` refused a new data directory with an empty volume at `shards/`](bug-257-init-refuses-mounted-storage.md) |
| 258 | [A forced recovery returns removed peers to their groups](bug-258-recovery-returns-removed-peers.md) |
| 259 | [A forced recovery ignored the newer replaced replica of a ready node](bug-259-recovery-ignores-newer-replaced-replica.md) |
| 301 | [Read errors made replicas delete intact segments](bug-301-read-errors-delete-segments.md) |
| 302 | [Backups with smaller disks filled up, and nothing committed again](bug-302-full-backups.md) |
| 303 | [A node that had once had no free byte never freed any](bug-303-full-node-never-recovers.md) |
| 304 | [A full disk stayed full after everything was purged](bug-304-full-disk-keeps-purged-rows.md) |
| 305 | [A full node that was cut off never got its replicas back](bug-305-full-node-never-rejoins.md) |
| 306 | [One bad sector per replica made intact messages undeliverable](bug-306-disjoint-damage.md) |
| 307 | [A shard was not copied while one of its large groups was busy](bug-307-busy-group-prevents-copy.md) |
| 308 | [A compaction let a discarded row replace a saved one](bug-308-discarded-row-replaces-saved-row.md) |
| 309 | [With three replicas at the quota, one crash stopped shards although a substitute ran](bug-309-crash-at-quota.md) |
| 310 | [One bad sector made a replica store the backlog twice](bug-310-bad-sector-duplicates-backlog.md) |
| 311 | [A repaired hole returned at the next start](bug-311-repaired-hole-returns.md) |
| 312 | [Every snapshot was rejected if the changing records exceeded 128 MiB](bug-312-large-snapshot-rejected.md) |
| 313 | [Rebuilding a disk with thousands of shards did not end](bug-313-many-shards-stall-rebuild.md) |
| 314 | [A host whose reads or checkpoints stalled kept its primary roles](bug-314-stalled-reads-keep-roles.md) |
| 315 | [A host at its thread limit silently stopped its shards](bug-315-thread-limit.md) |
| 316 | [One segment that could not be opened disabled the storage](bug-316-unopenable-segment.md) |
| 317 | [Under steady writes, the scrub never returned to older segments](bug-317-scrub-never-returns.md) |
| 318 | [`shards.damaged` kept the space that the rebuilt replicas needed](bug-318-damaged-directory-keeps-space.md) |
| 319 | [One failed sync erased the histories of a primary's shards](bug-319-failed-sync-erases-history.md) |
| 320 | [A host whose disk had recovered was refused as a substitute](bug-320-penalty-blocks-substitute.md) |
| 321 | [One full disk and a restart of another node erased all histories](bug-321-absent-replica-erases-history.md) |
| 322 | [Read errors made a replica store its backlog again and again](bug-322-read-errors-duplicate-backlog.md) |
| 323 | [A node that returned with a delivered backlog erased histories](bug-323-returning-node-erases-history.md) |
| 324 | [Another program on one disk erased the histories of all replicas](bug-324-other-program-erases-history.md) |
| 325 | [an added small host erased histories](bug-325-small-host-erases-histories.md) |
| 326 | [intermittent read errors erased histories](bug-326-read-errors-erase-histories.md) |
| 327 | [A node at its thread limit panicked at the next change of the directory](bug-327-thread-limit-crashes-node.md) |
| 328 | [the same excess was dropped every second](bug-328-excess-is-dropped-repeatedly.md) |
| 329 | [traffic beside another program eroded the history](bug-329-traffic-erodes-history.md) |
| 330 | [one orderly restart erased the histories](bug-330-restart-erases-histories.md) |
| 331 | [One restart filled the other disks, and every send was refused](bug-331-substitutes-fill-disks.md) |
| 332 | [the copy before an upgrade erased the histories](bug-332-upgrade-copy-erases-histories.md) |
| 333 | [a mounted storage measured its parent's file system](bug-333-mounted-storage-measures-parent.md) |
| 334 | [small groups lost all their history at once](bug-334-small-groups-lose-all-history.md) |
| 335 | [one slow disk delayed every send](bug-335-slow-backup-delays-sends.md) |
| 336 | [a stalled backup rejoined between two sends](bug-336-stalled-backup-rejoins.md) |
| 337 | [intermittent write errors on one host refused all sends](bug-337-write-errors-refuse-sends.md) |
| 338 | [A node whose writes hung never exited after SIGTERM](bug-338-hung-writes-prevent-exit.md) |
| 339 | [a large full disk freed its space minutes after a purge](bug-339-large-disk-frees-space-late.md) |
| 340 | [Histories of short messages in many groups never gave way](bug-340-short-messages-never-displace-history.md) |
| 341 | [A restart forgot the base of the live size](bug-341-restarts-raise-history-base.md) |
| 342 | [One disk erased histories needlessly, or refused sends for good beside them](bug-342-minority-disk-decides-history.md) |
| 346 | [After the upgrade of full disks, a retry was acknowledged with one stored copy](bug-346-retry-acknowledged-with-one-copy.md) |
| 347 | [The keys of compact groups made histories shrink too much or too little](bug-347-compact-keys-distort-live-size.md) |
| 350 | [With two slow disks among five hosts, their shards stayed slow](bug-350-two-slow-hosts-keep-primaries.md) |
| 351 | [A rolling restart filled quotas with copies](bug-351-rolling-restart-fills-quotas.md) |
| 352 | [Beside a slow disk, one SIGTERM stopped sends for 25 s](bug-352-excluded-backup-lags.md) |
| 353 | [One host's intermittent write errors blocked the drain of another](bug-353-write-errors-block-drain.md) |
| 355 | [A slightly lowered quota erased history without any send](bug-355-lowered-quota-erases-history.md) |
| 356 | [While a host was down, history on a smaller disk made every send fail](bug-356-absent-host-keeps-history.md) |
| 357 | [Deleting groups with large records freed no space for a refused group](bug-357-deleted-groups-free-no-space.md) |
| 358 | [A held retry blocked the calls that would free upgraded full disks](bug-358-held-retry-blocks-calls.md) |
| 359 | [A file system that shrank under a running node erased history](bug-359-online-shrink-erases-history.md) |
| 360 | [With three replicas, a restart left a quota full of copies](bug-360-restart-leaves-full-quota.md) |
| 361 | [A shard with a record of over 128 MiB was never copied](bug-361-large-record-prevents-copy.md) |
| 362 | [Beside a disk that the history had outgrown, the next smallest one refused sends](bug-362-second-smallest-disk-keeps-history.md) |
| 363 | [At the replica floor, history on a smaller disk does not give way](bug-363-full-disk-at-the-floor.md) |
| 364 | [History did not give way to the archived former members of long names](bug-364-archived-names-displace-no-history.md) |
| 365 | [A paused follower that gained a little space exceeded its quota](bug-365-resumed-follower-exceeds-quota.md) |
| 367 | [A restart let one backlog outgrow two smaller disks](bug-367-absent-small-disk-raises-shares.md) |
| 368 | [Membership churn under a long name erased another group's history](bug-368-churn-inflates-live-size.md) |
| 369 | [Names of different lengths made histories shrink far below two thirds](bug-369-long-names-inflate-live-size.md) |
| 370 | [A node could not start with an empty or damaged storage on a mount point](bug-370-mounted-storage-cannot-start-empty.md) |
| 371 | [A file system that shrank in small steps erased history](bug-371-gradual-shrink-erases-history.md) |
| 372 | [After a split, history can shrink to far below two thirds](bug-372-split-keeps-mean-name-length.md) |
| 373 | [Deleting large groups on full disks stopped all shards](bug-373-deletions-take-the-reserve.md) |
| 374 | [Under bursts of history, the backups compacted too slowly, and sends were refused](bug-374-backups-compact-late.md) |
| 375 | [New admins on full disks stopped all shards](bug-375-admins-take-the-reserve.md) |
| 376 | [A failed read of an archived member made its primary spin](bug-376-failed-restore-read-spins.md) |
| 377 | [A controller whose syncs blocked took a role and stopped the cluster](bug-377-elected-controller-with-blocked-disk.md) |
| 378 | [One failed sync left a new mount point without a storage](bug-378-mounted-creation-is-not-repeated.md) |
| 379 | [A storage in an unwritable parent directory could not start empty](bug-379-unwritable-parent-prevents-empty-start.md) |
| 380 | [Names of different lengths still made histories shrink too far](bug-380-mixed-names-still-inflate-live-size.md) |
| 381 | [Disks can stay full after every backlog has been purged](bug-381-purges-leave-disks-full.md) |
| 382 | [A restart beside a controller with a failed disk stopped the cluster](bug-382-restart-beside-failed-disk.md) |
| 383 | [A leader whose disk blocks just after its first entry has no successor](bug-383-blocked-leader-has-no-successor.md) |
| 384 | [A running controller whose writes fail blocks a forced recovery](bug-384-failed-disk-blocks-forced-recovery.md) |
| 385 | [Short messages under long names get `storage_full` although nothing is owed](bug-385-long-name-histories-refuse-sends.md) |
| 401 | [A subscriber that waited for its own fetch got a gap](bug-401-waiting-subscriber-gets-gap.md) |
| 402 | [A returned, subscribed member lost new messages](bug-402-returned-member-still-dormant.md) |
| 403 | [A restart of 3 s made a member dormant](bug-403-short-restart-makes-member-dormant.md) |
| 404 | [The exactly-once recipe made a consumer dormant at its next restart](bug-404-cursor-recipe-makes-consumer-dormant.md) |
| 405 | [A change of a retention period dropped unexpired messages of former members](bug-405-period-change-drops-former-members.md) |
| 406 | [A removed member got no message, gap, `left` or `long_absence`](bug-406-drop-without-notice.md) |
| 407 | [A wall clock step suppressed `long_absence`](bug-407-clock-step-hides-long-absence.md) |
| 408 | [A returning member got no backlog after an unrelated peer had restarted](bug-408-returning-member-not-notified.md) |
| 409 | [Recreating a name exempted its old messages from a raised cluster period](bug-409-successor-pins-cluster-period.md) |
| 410 | [One outage expired a short group's message early](bug-410-outage-expires-message-early.md) |
| 411 | [Repeated pauses expired a message after a seventh of its period](bug-411-repeated-pauses-expire-early.md) |
| 412 | [Beyond 1,024 memberships, `joined` and `left` were dropped silently](bug-412-membership-events-dropped.md) |
| 413 | [A large expiry or decommission stopped a shard](bug-413-oversized-entry-stops-shard.md) |
| 414 | [A busy subscriber that had missed nothing got `long_absence`](bug-414-needless-long-absence.md) |
| 415 | [An offline former member received a purged message](bug-415-purged-message-delivered.md) |
| 416 | [A former member's gap was dropped as soon as it arose](bug-416-gap-dropped-at-once.md) |
| 417 | [A stalled worker's backlog never expired while another worker acknowledged](bug-417-stalled-worker-never-expires.md) |
| 418 | [A recreated group kept its predecessor's expiry time](bug-418-successor-keeps-old-expiry-time.md) |
| 419 | [An acknowledged `long_absence` repeated](bug-419-acknowledged-long-absence-repeats.md) |
| 420 | [A purge was reported as `expired`, and an expiry as `purged`](bug-420-wrong-gap-reason.md) |
| 421 | [A restored identity got no `long_absence`](bug-421-restored-identity-gets-no-notice.md) |
| 422 | [One lost report left a member pending, and its group full](bug-422-lost-ack-report.md) |
| 423 | [Records of `long_absence` filled the quota for all groups](bug-423-notices-fill-quota.md) |
| 424 | [Each new gap kept an offline peer's old memberships](bug-424-new-gaps-keep-old-memberships.md) |
| 425 | [Nothing expired while commits took over a second](bug-425-slow-commits-stop-expiry.md) |
| 426 | [A deleted group with a long period dropped its gaps early](bug-426-deleted-group-drops-gap-early.md) |
| 427 | [A successor's purge skipped its archived former members](bug-427-purge-skips-archived-members.md) |
| 428 | [Expiry is late if many syncs take over a second (open)](bug-428-slow-syncs-delay-expiry.md) |
| 429 | [A purge with hundreds of thousands of archived former members ends as unknown](bug-429-purge-of-archived-members-times-out.md) |
| 430 | [A repeated ack kept a stalled member's messages from expiring](bug-430-repeated-ack-prevents-expiry.md) |
| 431 | [Restarts of its node kept a stalled subscriber's messages from expiring](bug-431-restarts-prevent-expiry.md) |
| 432 | [Replaced pages of archived members stayed on disk](bug-432-replaced-pages-stay-live.md) |
| 433 | [A peer whose archived row was lost got no notice](bug-433-lost-archive-row-gives-no-notice.md) |
| 434 | [A group expired while it waited for a busy shared worker](bug-434-idle-worker-expires-waiting-group.md) |
| 435 | [A restart of its node expired the backlog of a busy consumer](bug-435-restart-expires-busy-backlog.md) |
| 436 | [A new subscription or worker gave a busy consumer `expired` gaps](bug-436-resubscription-expires-busy-backlog.md) |
| 437 | [Restarts kept a stalled subscriber's backlog beyond its credit from expiring](bug-437-restarts-prevent-expiry-beyond-credit.md) |
| 438 | [A rejoined member's gap was dropped as soon as it arose](bug-438-shorter-period-drops-new-gap.md) |
| 439 | [A group retained messages that every recipient had acknowledged](bug-439-hold-outlasts-dormant-member.md) |
| 440 | [A purge that spared many archived former members ended as unknown](bug-440-protected-purge-times-out.md) |
| 501 | [A send to a recreated group was acknowledged and never delivered](bug-501-predecessor-key-drops-send.md) |
| 502 | [A recreated name reused a sequence](bug-502-recreated-name-reuses-sequence.md) |
| 503 | [A keyed retry was delivered twice within its group's retention period](bug-503-key-expires-before-group-period.md) |
| 504 | [With over 64 sessions, a retry was saved twice](bug-504-session-retry-saved-twice.md) |
| 505 | [History pages and `tail` hid missing messages](bug-505-page-hides-missing-messages.md) |
| 506 | [One group's idempotency keys filled the quota for all groups](bug-506-keys-fill-the-disk.md) |
| 507 | [A compact group grew past `max_bytes` and its share](bug-507-compact-group-exceeds-limits.md) |
| 508 | [A new member of a compact group read values that were removed before its join](bug-508-compact-group-reveals-removed-value.md) |
| 509 | [Recreated names reused sequences after a split](bug-509-sequence-floor-diverges.md) |
| 510 | [A conditional send was acknowledged as another sequence](bug-510-conditional-send-gets-other-sequence.md) |
| 511 | [A call was never answered beside a group with the same 32 hash bits](bug-511-colliding-group-hash.md) |
| 512 | [With larger payloads, a state page never answered](bug-512-state-page-never-answers.md) |
| 513 | [Receipts forgot a reader that was removed while offline](bug-513-receipts-forget-offline-reader.md) |
| 514 | [Receipts reported nobody as pending after a name was created again](bug-514-receipts-after-recreation.md) |
| 515 | [A predecessor's messages counted toward the new group's `max_bytes`](bug-515-predecessor-counts-toward-max-bytes.md) |
| 516 | [Acknowledged messages kept a group at `max_bytes`](bug-516-acknowledged-messages-count.md) |
| 517 | [Sends were refused while history could give way](bug-517-history-does-not-give-way.md) |
| 518 | [A compact group without keys said that it had 200,000](bug-518-removals-count-as-keys.md) |
| 519 | [`sort=rate` reported 0 for every group](bug-519-rate-is-always-zero.md) |
| 520 | [`sort=backlog` counted acknowledged history](bug-520-history-hides-backlog.md) |
| 521 | [A retry was `superseded` by a request that was refused](bug-521-refused-request-supersedes.md) |
| 522 | [A reused session counter was executed on another shard](bug-522-counter-reused-on-other-shard.md) |
| 523 | [The `storage_full` alert stayed after a purge](bug-523-storage-full-alert-stays.md) |
| 524 | [After any caller had departed, other peers' first retries ended as `session_expired`](bug-524-departed-peer-expires-other-sessions.md) |
| 525 | [A key from before the upgrade ignored a period that was raised after it](bug-525-old-key-ignores-raised-period.md) |
| 526 | [A successor's send erased an idempotency key of its predecessor](bug-526-successor-erases-key.md) |
| 527 | [the retry of a send from before the upgrade is refused](bug-527-upgrade-refuses-true-retry.md) |
| 528 | [a group without members that was recreated before the upgrade drops a keyed send](bug-528-empty-recreated-group-drops-keyed-send.md) |
| 529 | [A retry from before the upgrade ended as unknown although an archived member proved its group](bug-529-archived-member-hides-key-origin.md) |
| 530 | [A replayed creation of format version 2 differed from a checkpointed one](bug-530-replayed-creation-differs-from-checkpoint.md) |
| 531 | [A compact group's page showed a removed value without its removal](bug-531-page-shows-removed-value.md) |
| 532 | [Setting a removed key again exceeded `max_bytes`](bug-532-replaced-removal-counts-twice.md) |
| 533 | [Waits for receipts made the sends to a large group time out](bug-533-receipt-waits-block-sends.md) |
| 534 | [A retry that kept ending as unknown was saved twice](bug-534-unknown-retry-saved-twice.md) |
| 535 | [The former members of one name filled the quota for all groups](bug-535-former-members-fill-quota.md) |
| 536 | [Report 536: A pipelined deletion overtakes a request for receipts (no bug)](bug-536-deletion-overtakes-receipts.md) |
| 537 | [Repeated short waits for receipts still made sends time out](bug-537-short-receipt-waits-block-sends.md) |
| 538 | [Receipts reported nobody as pending after a pending membership was dropped](bug-538-receipts-omit-dropped-membership.md) |
| 539 | [Requests for receipts without a wait still made sends time out](bug-539-receipts-without-wait-block-sends.md) |
| 540 | [One unknown retry kept all of its group's old idempotency keys for ever](bug-540-unknown-retry-renews-other-keys.md) |
| 542 | [The former members of a name's deleted groups blocked its receipts](bug-542-predecessors-block-receipts.md) |
| 543 | [A retry evicted the oldest of a session's 131,072 results](bug-543-retry-evicts-session-result.md) |
| 601 | [Clients without a token exhausted a node's memory](bug-601-probe-bodies.md) |
| 602 | [A closed WebSocket's sends took effect after a later send](bug-602-closed-connection-order.md) |
| 603 | [An HTTP send whose client had given up followed a later send](bug-603-abandoned-http-order.md) |
| 604 | [`flush_acks` and close code 1000 confirmed an ack that was not replicated](bug-604-flush-ignored-ack-calls.md) |
| 605 | [`release` overtook an earlier ack with an `id`](bug-605-release-overtook-ack.md) |
| 606 | [A late `release` lost messages](bug-606-late-release.md) |
| 607 | [Waits for receipts blocked their connection](bug-607-waits-blocked-connection.md) |
| 608 | [An orderly stop closed with 1001 although acks were unread](bug-608-close-with-unread-acks.md) |
| 609 | [`flush_acks` confirmed acks that a readmission had discarded](bug-609-flush-after-readmission.md) |
| 610 | [Embedded `shutdown` succeeded although acks were lost](bug-610-shutdown-hid-lost-acks.md) |
| 611 | [Over HTTP, keys that were not UTF-8 overwrote each other](bug-611-lossy-query.md) |
| 612 | [`subscribe` started without the cursors of a refused page](bug-612-refused-cursor-page.md) |
| 613 | [An acknowledged `left` repeated after a subscription with a cursor](bug-613-left-after-cursor.md) |
| 614 | [The heartbeat's timeout never fired while results were unread](bug-614-heartbeat-with-unread-results.md) |
| 615 | [After its own pause, a node dropped clients that had kept sending heartbeats](bug-615-pause-dropped-clients.md) |
| 616 | [Pipelined `show` requests took a gigabyte on storage nodes](bug-616-pipelined-show.md) |
| 617 | [Incomplete messages, cursor pages and HTTP bodies had no total limit](bug-617-totals.md) |
| 618 | [Waits of closed connections kept their slots for an hour](bug-618-abandoned-waits.md) |
| 619 | [A thousand idle connections stopped a node's API and storage](bug-619-descriptors.md) |
| 620 | [With millions of cursors, a fetch timeout blocked the event loop repeatedly](bug-620-fetch-pause-livelock.md) |
| 621 | [A failed cursor check ended the next subscription](bug-621-stale-cursor-error.md) |
| 622 | [A replaced shared subscriber was not told](bug-622-replaced-worker.md) |
| 623 | [WebSocket `update` ignored `"history_ms": null`](bug-623-null-history.md) |
| 624 | [A non-member's cursor or ack beyond the last sequence was accepted](bug-624-non-member-sequence.md) |
| 625 | [`monitor.token` read receipts](bug-625-monitor-receipts.md) |
| 626 | [A client of 0.1.0 got the same `left` in every subscription](bug-626-old-client-left.md) |
| 627 | [The WebSocket refused `self` in `set_admin` and `groups`](bug-627-websocket-self.md) |
| 628 | [`"id": null` was not repeated, and such an ack was never answered](bug-628-null-id.md) |
| 630 | [Steady sends to an unavailable shard stalled the connection's other sends](bug-630-timeouts-count-as-progress.md) |
| 631 | [A former member's valid ack was refused](bug-631-valid-ack-is-refused.md) |
| 632 | [Embedded `shutdown` succeeded although the acks after a drain were dropped](bug-632-shutdown-hid-late-acks.md) |
| 633 | [After its own pause, a node dropped a client that had kept reading](bug-633-pause-dropped-reading-client.md) |
| 634 | [Oversized sends to a silent shard stalled the connection's other commands](bug-634-local-refusals-count-as-progress.md) |
| 635 | [A wrong cursor of a shared subscriber turned later messages into gaps](bug-635-shared-cursor-turns-messages-into-gaps.md) |
| 636 | [A retransmitted send of a closed connection followed a later send](bug-636-retransmitted-send-follows-later-send.md) |
| 637 | [A flush confirmed an earlier ack that had been refused](bug-637-flush-confirms-refused-ack.md) |
| 638 | [The sends of a slow subscriber without credit did not start](bug-638-slow-reader-sends-never-start.md) |
| 639 | [A pipelined HTTP send of a closed connection followed a later send](bug-639-pipelined-send-follows-later-send.md) |
| 640 | [A flush confirmed an ack that was refused before it reached the peer](bug-640-flush-confirms-locally-refused-ack.md) |
| 641 | [`shutdown` after `abort` succeeded with an unsaved ack](bug-641-shutdown-after-abort-hides-unsaved-ack.md) |
| 642 | [A repeated flush confirms a refused ack](bug-642-repeated-flush-confirms-refused-ack.md) |
| 643 | [One ack for an unavailable shard made every other client's `close` fail](bug-643-silent-shard-fails-other-clients-close.md) |
| 644 | [A flush failed behind the repetition of a refused ack, and succeeded behind an invalid ack](bug-644-flush-misreports-refused-ack.md) |
| 645 | [Overlapping flushes of a group timed out on a healthy cluster](bug-645-group-flushes-starve.md) |
| 646 | [An embedded application's second `flush_acks` confirmed acks that a readmission had discarded](bug-646-second-flush-confirms-lost-acks.md) |
| 647 | [`ApiServer::shutdown` succeeded although acks were lost](bug-647-server-shutdown-hides-unsaved-acks.md) |
| 648 | [The second `flush_acks` confirmed an ack that the command queue had refused](bug-648-second-flush-confirms-queue-refusal.md) |
| 649 | [The second `flush_acks` confirmed an `ack_durably` that a readmission had interrupted](bug-649-flush-confirms-interrupted-durable-ack.md) |
| 650 | [After many dropped acks, each `flush_acks` of an embedded node failed](bug-650-dropped-acks-fail-every-flush.md) |
| 701 | [Python calls from two threads took effect out of order](bug-701-python-threads-reorder-calls.md) |
| 702 | [After one `ack_durably`, later acks of the group were dropped](bug-702-ack-durably-blocks-later-acks.md) |
| 703 | [An orderly restart of the node made shared workers handle messages twice](bug-703-shared-workers-repeat-at-restart.md) |
| 704 | [A shared worker lost acks at a reconnect, and `close` succeeded](bug-704-shared-worker-loses-acks.md) |
| 705 | [A shared worker that closed repeated the messages of its running handlers](bug-705-shared-close-repeats-running-handlers.md) |
| 706 | [The exactly-once recipe dropped most effects of concurrent handlers](bug-706-recipe-drops-concurrent-effects.md) |
| 707 | [The gateway tutorial lost messages after the README's commands](bug-707-gateway-loses-messages.md) |
| 708 | [`listen` withheld the acks of a slow reader](bug-708-listen-withholds-acks.md) |
| 709 | [A member file added peers that it named only in a comment](bug-709-member-file-comments-add-members.md) |
| 710 | [`listen` repeated lines after SIGTERM](bug-710-listen-repeats-after-sigterm.md) |
| 711 | [`listen --shared` repeated messages when a worker was added](bug-711-shared-listen-repeats.md) |
| 712 | [Exit code 3, which means no effect, followed an effect](bug-712-exit-code-3-after-an-effect.md) |
| 713 | [Reads failed at an orderly restart of the node](bug-713-reads-fail-at-orderly-restart.md) |
| 714 | [One unavailable shard blocked a client's sends to the others](bug-714-silent-shard-blocks-other-sends.md) |
| 715 | [An ack for one unavailable shard failed the whole subscription](bug-715-ack-blocks-subscription.md) |
| 716 | [A refused takeover left a subscriber that nobody read](bug-716-refused-takeover-leaves-subscriber.md) |
| 717 | [Adding a worker blocked one that had many groups](bug-717-releases-block-worker.md) |
| 718 | [The recipe for a compact group gave a state that never existed](bug-718-state-recipe-is-inexact.md) |
| 719 | [A follower kept a wrong state after a removal and a new join](bug-719-follower-stale-after-rejoin.md) |
| 720 | [The gateway showed a departed user as online for good](bug-720-gateway-keeps-absent-user.md) |
| 721 | [The host migration example built on ticks that it had not seen](bug-721-host-builds-on-unseen-ticks.md) |
| 722 | [The SQLite consumer could not start once one of its groups was deleted](bug-722-consumer-fails-on-deleted-group.md) |
| 723 | [The dashboard's lag was wrong](bug-723-dashboard-lag-is-wrong.md) |
| 724 | [The dashboard hid down members and unavailable shards](bug-724-dashboard-misleads.md) |
| 725 | [A command that started during its node's restart ignored `--timeout`](bug-725-command-ignores-timeout-at-connect.md) |
| 726 | [`send --lines` failed if the reader of its output paused](bug-726-send-lines-fails-behind-slow-reader.md) |
| 727 | [A wait for receipts timed out after a reconnect](bug-727-receipt-wait-times-out.md) |
| 728 | [TypeScript's `connect` accepted unknown options and wrong types](bug-728-typescript-connect-ignores-options.md) |
| 729 | [An ignored `acknowledged` gap stopped a group's acks for good](bug-729-ignored-gap-blocks-acks.md) |
| 730 | [The delay of acks in a client library expired a working consumer's messages](bug-730-ack-delay-expires-messages.md) |
| 731 | [A takeover that was reported as refused ended the other subscriber](bug-731-refused-takeover-has-effect.md) |
| 732 | [The chat example discarded `joined` and `left` of the peer's other groups](bug-732-chat-discards-other-groups-events.md) |
| 733 | [`group sync` dropped a first row with `self`](bug-733-member-file-drops-first-row.md) |
| 734 | [`tail` missed removals in a compact group without a warning](bug-734-tail-hides-removals.md) |
| 735 | [`send --lines` overloaded its own client](bug-735-send-lines-overloads-own-client.md) |
| 736 | [An ack beyond the events that were read blocked every later `ack_message`](bug-736-ack-ahead-blocks-later-acks.md) |
| 737 | [Shared handlers that send a reply ran twice at an orderly restart](bug-737-stop-refuses-handlers-operations.md) |
| 738 | [`joined` repeated when a shared worker was added](bug-738-joined-repeats-at-release.md) |
| 739 | [A client's next shared subscription repeated the messages of running handlers](bug-739-resubscribe-repeats-running-handlers.md) |
| 740 | [A stopping node refused the sessions of shared handlers](bug-740-stop-refuses-sessions.md) |
| 741 | [The gateway kept a departed user online after a refused removal](bug-741-gateway-drops-refused-presence-removal.md) |
| 742 | [Browsers lacked the messages between two memberships of their gateway](bug-742-gateway-omits-messages-after-rejoin.md) |
| 743 | [The only standby exited and left the match without a host](bug-743-standby-exits-without-a-host.md) |
| 744 | [A disconnect ended a shared `close` before its handlers](bug-744-reconnect-during-close.md) |
| 745 | [Shared workers repeated acknowledged messages after a restart of all nodes](bug-745-cluster-restart-repeats-shared-messages.md) |
| 746 | [A member file's comment added its peer](bug-746-member-file-numeric-comment.md) |
| 747 | [A list in one `--cursor` repeated messages](bug-747-cursor-list-repeats-messages.md) |
| 748 | [A worker that kept subscribing again never got a group back](bug-748-resubscribing-worker-loses-group.md) |
| 749 | [After a system suspend, a healthy node refused a client's changes](bug-749-suspend-refuses-changes.md) |
| 750 | [a shared takeover on the same client repeats messages](bug-750-shared-takeover-repeats-handlers.md) |
| 755 | [The SQLite consumer exited at every start after a gap](bug-755-consumer-exits-after-gap.md) |
| 756 | [A shared worker that closed while it was disconnected did not wait for its handlers](bug-756-close-while-disconnected.md) |
| 757 | [A reconnect repeated the messages of an earlier subscription's running handlers](bug-757-reconnect-after-resubscribe.md) |
| 758 | [A closing shared worker kept all its groups, and their messages expired](bug-758-closing-worker-keeps-all-groups.md) |
| 759 | [The standby example exited in a match that reused a name](bug-759-standby-exits-in-recreated-match.md) |
| 760 | [`listen` acknowledged the unread lines of a closed socket](bug-760-listen-acks-unread-socket.md) |
| 761 | [The gateway omitted a gap for a browser without messages, and repeated gaps](bug-761-gateway-omits-and-repeats-gap.md) |
| 762 | [A quoted CSV field with a line break added a peer](bug-762-member-file-quoted-line-break.md) |
| 763 | [A shared worker's messages repeat after a disconnect of over 2 s](bug-763-long-disconnect-repeats-messages.md) |
| 764 | [Some lists in one `--cursor` still repeated messages](bug-764-cursor-list-passes-check.md) |
| 765 | [`listen` acknowledged the unread lines of a closed socket that had another writer](bug-765-listen-acks-unread-shared-socket.md) |
| 766 | [A shared group stayed paused after a hung worker was killed](bug-766-group-stays-paused-after-hung-worker.md) |
| 767 | [A quote in a comment made `group sync` remove a member](bug-767-comment-quote-removes-member.md) |
| 768 | [A closed subscription that was taken over ended its successor](bug-768-closed-subscription-ends-successor.md) |
| 769 | [`listen --count` did not acknowledge the last line of a socket](bug-769-listen-repeats-read-socket-lines.md) |
| 770 | [A client's own late `subscribe` ended its subscription](bug-770-retransmitted-subscribe-ends-subscription.md) |
| 771 | [The SQLite consumer ignored a `lost` gap below its cursor](bug-771-consumer-ignores-gap-below-cursor.md) |
| 772 | [A restart repeated a `left` that a closing worker had acknowledged](bug-772-restart-repeats-left.md) |
| 773 | [A stopping node expired the reservation of a worker that it refused](bug-773-stopping-node-expires-reservation.md) |
| 774 | [A shared worker got a gap for messages that it had received](bug-774-gap-covers-received-messages.md) |
| 775 | [The handover record omitted unanswered acks with an `id`](bug-775-handover-record-omits-ack-calls.md) |
| 776 | [A close frame moved the groups of a worker that would reconnect](bug-776-close-frame-moves-groups.md) |
| 777 | [After a restore, the gateway example read in a loop and reported no gap](bug-777-gateway-after-restore.md) |
| 778 | [`listen` refused the cursor of a deleted group whose name resembles a list](bug-778-cursor-of-deleted-group-refused.md) |
| 779 | [The TypeScript client stopped acknowledging after overlapping ranges](bug-779-overlapping-ranges-stop-acks.md) |
| 780 | [A new unshared subscription dropped the acks of running handlers](bug-780-new-subscription-drops-handler-acks.md) |
| 781 | [The acks for an unavailable shard stopped a library's acks for the others](bug-781-silent-shard-blocks-ack-requests.md) |
| 782 | [A disconnected subscriber ended a successor that had started without `takeover`](bug-782-old-subscriber-ends-later-successor.md) |
| 783 | [After a new subscription's first message, one earlier handler acknowledged the others' messages](bug-783-resubscribe-acks-running-handlers.md) |
| 784 | [After two new subscriptions, an ack did not cover the older cursor](bug-784-ack-misses-older-cursor.md) |
| 785 | [Blocking handlers delayed acks until a working consumer's messages expired](bug-785-blocking-handlers-delay-acks.md) |
| 786 | [A command exited with 3 at a proxy's error, and took effect](bug-786-proxy-error-exits-as-refused.md) |
| 787 | [The standby exited during an outage of its node](bug-787-standby-exits-after-node-outage.md) |
| 788 | [The chat example acknowledged messages that it could not print](bug-788-chat-acks-unprinted-messages.md) |
| 789 | [The SQLite consumer never joined its groups on a replaced node](bug-789-consumer-never-joins-on-new-node.md) |
| 790 | [A second `close` succeeded after the first had reported unsaved acks](bug-790-second-close-hides-unsaved-acks.md) |
| 791 | [Blocking handlers kept the Python and TypeScript clients from reconnecting](bug-791-blocking-handlers-prevent-reconnect.md) |
| 792 | [One unavailable shard kept a restarted SQLite consumer from all its groups](bug-792-unavailable-shard-blocks-consumer.md) |
| 793 | [With `ack_delay` 0, the Rust client's `recv` spun while its node was down](bug-793-zero-ack-delay-spins.md) |
| 794 | [The SQLite consumer never repeated a join that a full disk had refused](bug-794-consumer-never-repeats-refused-join.md) |
| 795 | [The chat example acknowledges the lines that stay unread in its pipe](bug-795-chat-acks-unread-pipe.md) |
| 796 | [A standby that crashed during its takeover never removed the old host](bug-796-standby-crash-keeps-old-host.md) |
| 797 | [On a busy event loop, Python and TypeScript subscriptions fell behind](bug-797-busy-event-loop-slows-subscription.md) |
| 798 | [After a standby's crash, the old host keeps its rights if no tick is retained](bug-798-standby-keeps-host-without-last-tick.md) |
| 799 | [`close` fails for the saved acks of left groups (open)](bug-799-close-fails-for-saved-acks-of-left-groups.md) |
| 801 | [After a partition, healthy members stayed marked down](bug-801-members-stay-marked-down.md) |
| 802 | [After a link flap, nodes advertised a container bridge's address](bug-802-link-flap-moves-node-to-bridge.md) |
| 803 | [After 5 s away, members never caught up while traffic continued](bug-803-members-never-catch-up.md) |
| 804 | [On a minority side, new sends ended as unknown for the whole partition](bug-804-minority-sends-stay-unknown.md) |
| 805 | [Members of a large cut-off site stayed ready](bug-805-cut-off-site-stays-ready.md) |
| 806 | [Catch-up behind one slow link stopped the repair of replicas, and others' reads](bug-806-slow-catch-up-blocks-others.md) |
| 807 | [Sends toward a slow site dropped healthy backups, and failed unrelated sends](bug-807-slow-site-fails-unrelated-sends.md) |
| 808 | [A node that started beside a container bridge stayed unreachable](bug-808-late-interface-leaves-node-unreachable.md) |
| 809 | [A node at another peer's former address was never admitted](bug-809-reused-address-is-never-admitted.md) |
| 810 | [A node exited with 78 on the refusal of its address's previous owner](bug-810-successor-exits-with-predecessors-refusal.md) |
| 811 | [After a NAT forgot its flows, the leader's crash left no leader](bug-811-nat-rebinding-blocks-election.md) |
| 812 | [A primary that only some peers reached kept its stopped shards](bug-812-partitioned-primary-keeps-shards.md) |
| 813 | [A running peer stayed isolated after all peers that it knew were replaced](bug-813-isolated-peer-never-rejoins.md) |
| 814 | [No name resolved while the first name server was silent](bug-814-silent-name-server.md) |
| 815 | [A node on 0.0.0.0 answered from another address than it advertised](bug-815-reply-source-address.md) |
| 816 | [A replayed hello gets a reply (open)](bug-816-replayed-hello-gets-reply.md) |
| 817 | [Readers of large pages timed out on a saturated link](bug-817-saturated-link-times-out-calls.md) |
| 818 | [On a saturated link, a few sends end as unknown (open)](bug-818-saturated-link-leaves-sends-unknown.md) |
| 819 | [A lagging member on a slow link kept a healthy one from catching up](bug-819-slow-member-stops-catch-up.md) |
| 820 | [Live multicasts kept a member from catching up](bug-820-live-multicasts-prevent-catch-up.md) |
| 821 | [A node that started before its advertised address existed stayed unreachable](bug-821-late-address-is-not-the-source.md) |
| 822 | [Without a controller leader, idle members refused sends to a healthy shard](bug-822-healthy-shard-is-refused-without-leader.md) |
| 823 | [Peers that were two or more relays apart could not reach each other](bug-823-primary-behind-one-backup.md) |
| 830 | [A rotation did not lock out an admitted holder of the old secret](bug-830-withdrawn-secret-copies-token.md) |
| 831 | [A hello could claim another process's exchange key](bug-831-hello-claims-another-key.md) |
| 832 | [SIGTERM waited for a name lookup](bug-832-sigterm-waits-for-name-lookup.md) |
| 833 | [A member of 1,000 groups never caught up on a slow link](bug-833-late-multicasts-prevent-catch-up.md) |
| 834 | [Readers of large pages collapsed on a slow link](bug-834-pages-time-out-on-slower-link.md) |
| 835 | [The only storage node kept its old address](bug-835-sole-storage-node-keeps-old-address.md) |
| 836 | [One remaining link to a cut-off site made the majority refuse sends](bug-836-one-remaining-link-fails-majority.md) |
| 837 | [A node whose links were all one-way was not admitted after a restart](bug-837-one-way-links-prevent-readmission.md) |
| 838 | [Routes through several relays failed behind NATs](bug-838-route-names-translated-addresses.md) |
| 839 | [The first send of an idle minority ended as unknown long after the cut](bug-839-idle-minority-sends-end-as-unknown.md) |
| 840 | [Batched sends left a distant member behind on an idle link](bug-840-batches-leave-distant-member-behind.md) |
| 841 | [After a pause, a distant member never caught up with a busy group](bug-841-distant-member-never-catches-up.md) |
| 842 | [One member's absence makes all members of a site behind a slow link fall behind](bug-842-small-site-never-catches-up.md) |
| 843 | [In a chain of links behind a NAT, a restarted node was sometimes not admitted](bug-843-restart-behind-nat-is-not-admitted.md) |
| 844 | [A restarted member took 54 s to find its only link](bug-844-admission-misses-the-only-link.md) |
| 845 | [A distant member on a limited link never catches up](bug-845-distant-limited-link-never-catches-up.md) |
| 846 | [One slow member keeps its site's fast members from catching up](bug-846-slow-member-delays-fast-members.md) |
| 847 | [After a short partition, a page of a small state had one entry](bug-847-small-page-is-shortened-after-partition.md) |
| 848 | [A node stayed ready after an orderly stop of all storage nodes](bug-848-node-stays-ready-after-orderly-stop.md) |
| 849 | [Each reader's first page could time out on a slow link](bug-849-first-page-times-out-on-slow-link.md) |
| 850 | [An idle peer's first write after a cut ends as unknown (open)](bug-850-idle-peer-send-after-cut-is-unknown.md) |
| 851 | [A site with few busy groups never catches up on a nearly full link](bug-851-site-with-few-busy-groups-never-catches-up.md) |
| 852 | [A distant member whose link one group nearly fills never catches up (open)](bug-852-nearly-full-distant-link-never-catches-up.md) |
| 853 | [One group's backlog stopped a member's other groups](bug-853-backlog-blocks-other-groups.md) |
| 854 | [The last storage node stayed ready without a quorum](bug-854-last-storage-node-stays-ready.md) |
| 855 | [A distant sender's late multicasts stopped all fetches of a member](bug-855-late-multicasts-stop-fetches.md) |
| 856 | [After a pause, the members of one group on a shared link never caught up](bug-856-paused-site-never-catches-up.md) |
| 857 | [Backlogs in many groups stopped a member's other groups](bug-857-many-backlogs-block-other-groups.md) |
| 858 | [A large site on a busy link does not catch up beside a stalling member](bug-858-stalling-member-blocks-site.md) |
| 860 | [A member with spare bandwidth stays behind beside one whose link is full](bug-860-full-link-delays-faster-member.md) |
| 861 | [A node that regained its readiness at once kept its old address](bug-861-readmitted-node-keeps-old-address.md) |
| 862 | [A member's pause ended the slow start of its primary's idle link](bug-862-pause-ends-slow-start.md) |
| 863 | [More than three slow members keep the fast members of their site behind](bug-863-many-slow-members-delay-fast-members.md) |
| 864 | [A member with an unlimited link stalls beside slow members of its site](bug-864-slow-members-stall-unlimited-members.md) |
| 865 | [After its route has become longer, a member fetches slowly beside a distant sender](bug-865-longer-route-slows-backlog.md) |
| 901 | [A decommission counted a segment's holder whose failure was not detected yet](bug-901-decommission-counts-failed-holder.md) |
| 902 | [A forced recovery across a rewrite gave gaps for messages that holders had](bug-902-recovery-across-a-rewrite.md) |
| 903 | [Readers waited after the loss of a segment was accepted](bug-903-readers-wait-after-accepted-loss.md) |
| 904 | [A missing segment kept its shard unavailable after its messages were gone](bug-904-purged-missing-segment.md) |
| 905 | [An admitted peer asked each named source for the directory only once](bug-905-moved-peer-forgets-its-sources.md) |
| 906 | [A skipped range covered the messages of a deleted group](bug-906-skip-covers-deleted-messages.md) |
| 907 | [The lost ack of a `left` was never repeated after a new join](bug-907-lost-ack-of-earlier-left.md) |
| 1001 | [After a restart of all nodes, the cluster served nothing for a minute](bug-1001-collapse-after-restart-of-all-nodes.md) |
| 1002 | [Sends fail for 30 s after many nodes restart or are cut off](bug-1002-slow-recovery-after-partial-restart.md) |
| 1003 | [Under load, the controllers' leader lost its majority repeatedly](bug-1003-leader-loses-majority-under-load.md) |
| 1004 | [A busy shard's new primary stays overloaded](bug-1004-overloaded-successor.md) |
| 1005 | [The last member of an overloaded large group waits 12 to 19 s](bug-1005-overloaded-large-group-lags.md) |
| 1006 | [A shard ignored a peer's waiting calls once 131,072 later ones had passed them](bug-1006-waiting-calls-fall-below-the-floor.md) |
| 1007 | [One saturated host made a peer's sends to an unrelated group fail](bug-1007-slow-host-pauses-all-groups.md) |
| 1008 | [A caller with a fixed window was refused when its payloads grew](bug-1008-growing-payloads-count-as-overload.md) |
| 1009 | [The start of a cluster with many shards is quadratic (open, reduced)](bug-1009-start-of-many-shards-is-quadratic.md) |
| 1010 | [A namespace's quota turned a failover of 0.5 s into 9 s](bug-1010-quota-prolongs-failover.md) |
| 1011 | [One unavailable shard kept every expired peer out of the cluster](bug-1011-unavailable-shard-keeps-expired-peers-out.md) |
| 1012 | [An operation that ended as unknown took effect after its peer's later transient send](bug-1012-unknown-operation-follows-transient-send.md) |
| 1013 | [Sequences skipped after a step of the wall clock, or a reboot of a minority](bug-1013-sequences-skip-after-clock-step.md) |
| 1014 | [A peer called itself cut off after 1.8 s, and refused sends that had time left](bug-1014-early-isolation-refuses-sends.md) |
| 1015 | [A start read every marker of the last day](bug-1015-start-reads-all-markers.md) |
| 1016 | [With a stalled disk, the log filled the disk, a checkpoint waited forever (1017), and memory grew (1018)](bug-1016-stalled-disk.md) |
| 1019 | [Silent shards took every retry of a sender, and its healthy shards got none](bug-1019-silent-shards-starve-healthy-ones.md) |
| 1020 | [Unavailable shards delayed the durable acks of healthy shards on the same primary](bug-1020-silent-shards-delay-durable-acks.md) |
| 1021 | [Returning members postpone the failover of a host that stays down](bug-1021-returning-members-postpone-failover.md) |
| 1022 | [A killed leader of the controllers is never admitted again](bug-1022-former-leader-asks-only-itself.md) |
| 1023 | [Absent peers delay the election of a leader](bug-1023-absent-peers-delay-election.md) |
| 1024 | [The paced verification delays gaps and refusals of cursors](bug-1024-paced-verification-delays-gaps.md) |
| 1025 | [Silent primaries take the turns of the paced verification](bug-1025-silent-primaries-take-verification-turns.md) |
| 1026 | [A few members are admitted late after a restart under packet loss](bug-1026-late-readmission-under-packet-loss.md) |
| 1027 | [After a restart of all nodes, every peer downloads the whole directory](bug-1027-restart-downloads-every-directory.md) |
| 1028 | [A hung spool stopped a member's group for good](bug-1028-hung-spool-stops-a-group.md) |
| 1040 | [An idle shard never hands over to a successor that was slow once](bug-1040-idle-shard-never-hands-over.md) |
| 1101 | [A checkpoint beside a busy large group took gigabytes of memory](bug-1101-busy-record-fills-memory.md) |
| 1102 | [One offline member of a compact group slowed its shard a hundredfold](bug-1102-trim-visits-owed-removals.md) |
| 1103 | [The leave of a compact group's last member, with many leased keys, stalled its shard](bug-1103-last-leave-takes-quadratic-time.md) |
| 1104 | [Waits for a large group's receipts saturated each primary in turn](bug-1104-receipt-polls-visit-all-members.md) |
| 1105 | [Joins of a busy group of 40,000 delayed its shard's other groups](bug-1105-join-discards-destinations.md) |
| 1106 | [A compact group never archived its former members](bug-1106-compact-group-never-archives.md) |
| 1107 | [Tens of thousands of former members made sends, purges and receipts stall their shard](bug-1107-former-members-stall-shard.md) |
| 1108 | [Above 32,768 former members, history that nobody was owed was retained](bug-1108-merged-ranges-retain-history.md) |
| 1109 | [Devices with their own topics in one group saturate their node](bug-1109-devices-with-own-subjects.md) |
| 1110 | [Message deletions on full disks stopped every shard](bug-1110-tombstones-fill-reserve.md) |
| 1111 | [Purges or deletions of groups with archived members on full disks stopped the shard](bug-1111-restored-members-fill-reserve.md) |
| 1112 | [Restarts of other edges postpone a dead edge's wills](bug-1112-edge-churn-postpones-wills.md) |
| 1113 | [With thousands of segments, a purge or a holder's loss saturates the primary](bug-1113-review-per-finished-task.md) |
| 1114 | [After a failover with 4,000 segments, `status` shows none for a minute](bug-1114-status-lacks-segments-after-failover.md) |
| 1115 | [Sessions that expire together take memory without a bound](bug-1115-mass-expiry-memory.md) |
| 1116 | [No home site could be created beside 2 million archived former members](bug-1116-home-site-beside-former-members.md) |
| 1117 | [Large sessions cannot resume together](bug-1117-large-sessions-exceed-frame.md) |
| 1118 | [Ended sessions kept their results without the stated limit per shard](bug-1118-results-of-ended-sessions.md) |
| 1119 | [A replica took several times the memory that the guide stated](bug-1119-memory-exceeds-formula.md) |
| 1120 | [On a full disk, a decommission never ran, and blocked all later ones](bug-1120-decommission-stalls-on-full-disk.md) |
| 1121 | [Compact groups that had filled the disk could not be deleted](bug-1121-compact-groups-not-deletable-on-full-disk.md) |
| 1122 | [A decommission that waited for space kept expired peers out](bug-1122-blocked-decommission-keeps-expired-peers-out.md) |
| 1123 | [A decommission that waits for space writes 3 MB/s](bug-1123-blocked-decommission-writes-forever.md) |
| 1124 | [The write-ahead log stopped with up to 255 KiB free](bug-1124-log-stops-before-last-blocks.md) |
| 1125 | [A failover of three replicas waited for a snapshot](bug-1125-failover-waits-for-snapshot.md) |
| 1126 | [The removal of leased keys filled a disk to its last byte](bug-1126-leased-keys-fill-the-disk.md) |
| 1127 | [Sends to a recreated compact group stalled its shard](bug-1127-recreated-compact-group-stalls-shard.md) |
| 1128 | [At `max_bytes`, each refused send visited every member](bug-1128-refused-sends-scan-members.md) |
| 1129 | [Each retransmission of a send visited every member](bug-1129-retransmitted-sends-scan-members.md) |
| 1130 | [Each summary of a group visited every member](bug-1130-summaries-scan-members.md) |
| 1131 | [Deleting the groups of archived members did not free a full disk](bug-1131-deleted-groups-keep-full-disk.md) |
| 1132 | [A replaced disk of the same size got no replica of many archived members](bug-1132-archive-estimate-refuses-replica.md) |
| 1133 | [Each summary of a compact group visits every key (open)](bug-1133-summaries-scan-compact-keys.md) |
| 1201 | [A short outage of a segment's holders destroys its messages and keys](bug-1201-rebuild-from-dropped-rows.md) |
| 1202 | [A drain or decommission accepts a holder that runs without storage](bug-1202-last-copy-on-a-peer-without-storage.md) |
| 1203 | [`peer revoke` bans the holders of last copies](bug-1203-revocation-of-an-absent-holder.md) |
| 1204 | [A decommission accepts last holders after a first sealing, or during a failover](bug-1204-removal-trusts-a-summary.md) |
| 1205 | [A holder's restart forgets known damage](bug-1205-restart-forgets-damage.md) |
| 1206 | [One holder with hung reads makes sealed messages unreadable](bug-1206-hung-reads-block-healthy-copies.md) |
| 1207 | [One holder with a hung sync stops all sealing and erasure](bug-1207-hung-sync-stops-sealing.md) |
| 1208 | [The rewrite of a segment with many deletions stops its shard](bug-1208-rewrite-exceeds-the-frame-limit.md) |
| 1209 | [Damaged copies are replaced on the same failing disk forever](bug-1209-repairs-return-to-a-failing-disk.md) |
| 1210 | [A drain does not end while commits take a second](bug-1210-slow-commits-delay-removals.md) |
| 1211 | [A drained node whose disk hangs never exits](bug-1211-drained-node-never-exits.md) |
| 1212 | [Damage to a block's parity was not noticed, and a repair copied it](bug-1212-damaged-parity-is-copied.md) |
| 1213 | [Sealed segments never spread to sites that were added later](bug-1213-segments-stay-in-their-first-site.md) |
| 1214 | [A replica whose disk failed its reads was never replaced](bug-1214-replica-stays-on-unreadable-disk.md) |
| 1215 | [A repeated release deleted the last copy of a segment](bug-1215-repeated-release-deletes-last-copy.md) |
| 1216 | [One backup whose reads hung stalled every new copy of its shard](bug-1216-hung-backup-stalls-copies.md) |
| 1217 | [On slow disks, a shard with archived members got no new replica](bug-1217-snapshot-with-slow-reads.md) |
| 1218 | [With syncs of 2.6 s on all disks, primaries changed and sends fail (partly open)](bug-1218-primaries-change-during-slower-syncs.md) |
| 1219 | [The fix of 352 prolonged the pause of shards with deletions](bug-1219-headroom-after-deletions.md) |
| 1220 | [After a common hang, hung followers were replaced late](bug-1220-common-hang-delays-replacements.md) |
| 1301 | [A member's node or an edge delivers a deleted value once its key has been replaced](bug-1301-replaced-value-unmasked.md) |
| 1302 | [With 64 or more slow members, a relay's crash loses the notice of a deletion](bug-1302-lost-deletion-notice.md) |
| 1303 | [Deleting a key's current value gives followers different states at one sequence](bug-1303-deleted-value-splits-state.md) |
| 1304 | [A device that resumes after a purge gets the purged messages, and no gap](bug-1304-edge-delivers-purged-messages.md) |
| 1305 | [A deletion after a failover during sealing never erases its segment](bug-1305-new-primary-marks-no-segment.md) |
| 1306 | [Steady deletions, or a sealing run, starve the erasure of other segments](bug-1306-erasures-are-starved.md) |
| 1307 | [Nothing sealed is erased while one of three hosts is down](bug-1307-no-erasure-while-a-host-is-down.md) |
| 1308 | [Old copies stay after a split, an interrupted sealing or a failed removal](bug-1308-old-copies-outlast-their-release.md) |
| 1309 | [Deleted payloads stay in `shards.damaged`, on former holders and on new replicas](bug-1309-unused-files-keep-payloads.md) |
| 1310 | [A backup suspends erasure, and a failover delays it](bug-1310-backup-and-failover-delay-erasure.md) |
| 1311 | [An embedded subscription delivers a deleted payload that the program has not received yet](bug-1311-embedded-queue-keeps-payload.md) |
| 1312 | [A slow MQTT subscriber gets a deleted retained value](bug-1312-deleted-value-waits-at-edge.md) |
| 1313 | [Nothing sealed is erased while one of three disks fails its reads](bug-1313-unreadable-disk-stops-erasure.md) |
| 1314 | [A deleted payload stayed in an undone row of a former primary](bug-1314-undone-row-keeps-payload.md) |
| 1315 | [At the limit of deleted messages, each refusal took 10 ms](bug-1315-refused-deletions-stall-shard.md) |
| 1316 | [A segment whose removal had failed stayed until the next start](bug-1316-failed-unlink-not-retried.md) |
| 1317 | [Each deletion of a message visited every member](bug-1317-deletions-scan-offline-members.md) |
| 1401 | [A rehearsal replaced and deleted the live cluster's backups](bug-1401-rehearsal-replaces-live-backups.md) |
| 1402 | [Two backups at once left none that could be restored](bug-1402-concurrent-backups.md) |
| 1403 | [A backup succeeded over a damaged file, and `--verify` named only the first](bug-1403-backup-over-damaged-file.md) |
| 1404 | [A restore continued from a rehearsal's disks](bug-1404-restore-continues-from-rehearsal.md) |
| 1405 | [A restore expired the leased members before they could get its secret](bug-1405-restore-expires-leased-members.md) |
| 1406 | [A repeated restore reused the secret](bug-1406-repeated-restore-reuses-secret.md) |
| 1407 | [A node that missed an activation kept and spread a directory without tokens, kicks and namespaces](bug-1407-missed-activation-drops-fields.md) |
| 1408 | [A backup failed while one segment got steady deletions](bug-1408-backup-during-deletions.md) |
| 1409 | [A successor from disks preferred a rehearsal's log to the live survivor's](bug-1409-successor-prefers-rehearsal.md) |
| 1410 | [A former storage node decommissioned a member that had moved, or made it exit](bug-1410-inherited-expiry-removes-moved-peer.md) |
| 1411 | [A forced recovery gave up the newest log, on a node that was cut off during the command](bug-1411-forced-recovery-ignores-interrupted-node.md) |
| 1412 | [The cut-off replicas of a forced shard go on acknowledging (open)](bug-1412-partitioned-replicas-of-forced-shard.md) |
| 1413 | [After a restore, a revocation hit another team's token](bug-1413-token-ids-recur.md) |
| 1414 | [A member whose leave was undone got messages without a notice](bug-1414-undone-leave-without-notice.md) |
| 1415 | [After a secret rotation, a peer that had missed the restore could never join](bug-1415-rotation-locks-out-absent-peer.md) |
| 1416 | [A whole restore on every host never served](bug-1416-whole-restore-on-every-host.md) |
| 1417 | [One unanswered S3 request stalled a backup for ten minutes, and then failed it](bug-1417-unanswered-s3-request.md) |
| 1418 | [Undone segments occupied the former storage nodes' disks after a restore](bug-1418-undone-segments-occupy-disks.md) |
| 1419 | [A member that returned late after a restore got `expired` instead of `lost`](bug-1419-late-member-gets-expired.md) |
| 1420 | [A rehearsal sent datagrams to the live cluster](bug-1420-rehearsal-pings-live-cluster.md) |
| 1421 | [`--keep` never deleted the temporary files of an interrupted backup](bug-1421-temporary-files-stay.md) |
| 1422 | [A repeated `init` failed after the upgrade if `--segment-copies` was below the write quorum](bug-1422-repeated-init-after-upgrade.md) |
| 1423 | [A successor revived revoked tokens and kicked users](bug-1423-successor-revives-tokens.md) |
| 1424 | [A successor undid an activation, and a drain then moved no segments](bug-1424-successor-undoes-activation.md) |
| 1425 | [A successor undid a home site, and its groups vanished](bug-1425-successor-undoes-home-site.md) |
| 1427 | [Giving up a backlog ended the memberships of long-absent members](bug-1427-given-up-backlog-ends-memberships.md) |
| 1428 | [Sequences recurred after restores that look like a restart (partly open)](bug-1428-sequences-recur.md) |
| 1429 | [A controller that had missed the activation never started with the new release](bug-1429-outdated-controller-log-is-fatal.md) |
| 1430 | [A restored backup of 0.5.0 told no MQTT session of the restore](bug-1430-restore-keeps-old-protocol-version.md) |
| 1431 | [A member's later home site hid the groups of a successor from disk copies](bug-1431-member-home-hides-groups.md) |
| 1432 | [A forced recovery also forced a shard that served at its start](bug-1432-forced-recovery-forces-later-outage.md) |
| 1433 | [A deferred revocation removed a voter whose log a recovery needed](bug-1433-deferred-revocation-removes-needed-voter.md) |
| 1434 | [A forced recovery gave up an awaited peer that had started meanwhile](bug-1434-forced-recovery-gives-up-started-peer.md) |
| 1435 | [A successor repeated a kick that it had forgotten](bug-1435-successor-repeats-forgotten-kick.md) |
| 1436 | [A damaged directory revoked valid tokens in a successor](bug-1436-damaged-directory-revokes-tokens.md) |
| 1437 | [A forced recovery right after a restart had to be repeated](bug-1437-early-recovery-must-be-repeated.md) |
| 1438 | [A second restore revived revoked tokens and kicked users](bug-1438-second-restore-revives-tokens.md) |
| 1439 | [A restored node started with the live cluster's secret](bug-1439-restored-node-with-old-secret.md) |
| 1440 | [An undone leave gave no notice while its ack was unconfirmed](bug-1440-undone-leave-without-ack.md) |
| 1441 | [A purge after a restore hid the `lost` gap](bug-1441-purge-hides-lost-gap.md) |
| 1442 | [A rehearsal's node that restarts with the live secret takes over a single node](bug-1442-rehearsal-restarts-with-live-secret.md) |
| 1443 | [A node that had joined a rehearsal stopped a single live node](bug-1443-joined-rehearsal-node.md) |
| 1444 | [A rehearsal's removals were repeated in the real restore](bug-1444-rehearsal-removes-members.md) |
| 1445 | [A member that had missed a restore passed no revocation on to the next one](bug-1445-ancestor-passes-on-no-revocation.md) |
| 1446 | [A restart let a successor rotate to a secret that its restored node then refused](bug-1446-restart-skips-prefix-check.md) |
| 1447 | [A later part of a restore deleted a linked `controller/`](bug-1447-restore-deletes-linked-store.md) |
| 1449 | [A forced recovery gave up peers that had run during the command](bug-1449-controller-restart-hides-running-peers.md) |
| 1450 | [A rotation to the secret of another successor stopped the cluster](bug-1450-rotation-to-foreign-prefix.md) |
| 1452 | [A recovery of old disks exited with 0, and announced no loss](bug-1452-accepted-loss-is-not-announced.md) |
| 1453 | [`cluster upgrade` omitted the peers that had been down for ten minutes](bug-1453-upgrade-omits-long-absent-peers.md) |
| 1454 | [A successor does not regain the groups of a second home site](bug-1454-second-home-site.md) |
| 1455 | [A successor's node could not be upgraded after a rollback and a rotation](bug-1455-rollback-and-rotation.md) |
| 1456 | [A leftover accepted secret blocked the move to a further successor](bug-1456-leftover-accepted-secret.md) |
| 1501 | [A resumed QoS 2 publication completes, and is never saved](bug-1501-resumed-qos-2-publication.md) |
| 1502 | [An UNSUBSCRIBE or an expiry drops started deliveries, and a pending UNSUBSCRIBE hides gaps](bug-1502-unsubscribe-drops-deliveries.md) |
| 1503 | [A subscribe that overlaps a `removed` notice is forgotten](bug-1503-subscribe-overlaps-removal.md) |
| 1504 | [A connection that its client has abandoned erases the live session, or repeats a publication](bug-1504-abandoned-connection.md) |
| 1505 | [A packet behind CONNECT and a lost CONNACK hide an expired session](bug-1505-lost-connack.md) |
| 1506 | [A late PUBACK acknowledges another message](bug-1506-late-puback.md) |
| 1507 | [An interrupted revocation keeps the filter, and has skipped part of its backlog](bug-1507-interrupted-revocation.md) |
| 1508 | [A connected device's backlog expires while it waits for the cluster](bug-1508-waiting-device-expires.md) |
| 1509 | [A PUBLISH within the Maximum Packet Size is dropped](bug-1509-maximum-packet-size.md) |
| 1510 | [A restore undoes a subscription, and the session is not told](bug-1510-restore-undoes-subscription.md) |
| 1511 | [After a restore, a new QoS 2 publication or delivery is taken for a repetition](bug-1511-qos-2-after-restore.md) |
| 1512 | [Publications behind a waiting subscribe or unsubscribe deadlock the connection](bug-1512-connection-deadlock.md) |
| 1513 | [A will follows a clean DISCONNECT if the client reconnects at once](bug-1513-will-after-disconnect.md) |
| 1514 | [The Keep Alive ends a live connection after a pause of its node, or on a slow link](bug-1514-keep-alive.md) |
| 1515 | [A browser's burst of 140 KB closes its connection](bug-1515-websocket-burst.md) |
| 1516 | [Retained publications bypassed a namespace's quota, and `max_bytes` never dropped their history](bug-1516-retained-publications-bypass-limits.md) |
| 1517 | [One absent subscriber made a group's retained publications fail after a million](bug-1517-absent-subscriber-blocks-retained-publications.md) |
| 1518 | [One retained value made a group's lags wrong](bug-1518-retained-value-hides-lag.md) |
| 1519 | [One unsupported key rejected its whole key set](bug-1519-unsupported-key-rejects-key-set.md) |
| 1520 | [One failed thread creation ended key reloads and kicks](bug-1520-failed-thread-ends-key-reloads.md) |
| 1521 | [A kick missed the token of an issuer whose clock was ahead](bug-1521-kick-misses-fast-issuer.md) |
| 1522 | [A revoked device kept receiving](bug-1522-revoked-device-keeps-receiving.md) |
| 1523 | [Users of two tenants with the same `sub` end each other's sessions](bug-1523-tenants-share-sessions.md) |
| 1524 | [`user forget` revives a kicked user's delayed will](bug-1524-forget-revives-will.md) |
| 1525 | [A change of the namespaces loses messages and wills](bug-1525-namespace-change-loses-messages.md) |
| 1526 | [A failover restarts a will's delay, and a refused CONNECT cancels the previous will](bug-1526-will-delay-restarts.md) |
| 1527 | [In MQTT 3.1.1, a later publication overtakes a refused one](bug-1527-refused-publication-overtaken.md) |
| 1528 | [PUBRELs are out of order after identifiers wrap, and a repetition with a lower expiry is refused](bug-1528-release-order.md) |
| 1529 | [A filter misses a key that starts with `/`, and the parent of `flat/#`](bug-1529-empty-first-level.md) |
| 1530 | [A retained publication to an absent group waits beside plain ones](bug-1530-creation-livelock.md) |
| 1531 | [At a quota, a device could not remove a retained value](bug-1531-value-not-removable-at-quota.md) |
| 1532 | [A client's packets panic its connection's task](bug-1532-command-limit-panic.md) |
| 1533 | [A restore ends sessions that subscribed during the backup, or leaves their memberships](bug-1533-subscribes-during-backup.md) |
| 1534 | [Subscribes far below the limit of 256 are refused](bug-1534-subscription-count.md) |
| 1535 | [A new filter gets no retained message of a topic that is being updated](bug-1535-replaced-value-lacks-retain-flag.md) |
| 1536 | [Valid topics and properties are refused, and smaller faults (one part is open)](bug-1536-valid-topics-and-properties.md) |
| 1537 | [A P-521 key is loaded, but verifies no token](bug-1537-p-521-verifies-no-token.md) |
| 1538 | [A retained value precedes the older messages of an ended filter](bug-1538-value-precedes-backlog.md) |
| 1539 | [A closing packet hides an abandoned connection](bug-1539-closing-packet-hides-abandonment.md) |
| 1540 | [The claim of an abandoned connection continues](bug-1540-abandoned-claim-continues.md) |
| 1541 | [A reused packet identifier blocks a session of MQTT 3.1.1](bug-1541-reused-identifier-blocks-session.md) |
| 1542 | [Two lost connections end a session at QoS 2](bug-1542-open-deliveries-end-session.md) |
| 1543 | [One token from a fast clock extends every later kick (open)](bug-1543-clock-lead-extends-kicks.md) |
| 1544 | [A packet that crosses a lost CONNACK confirms a new session](bug-1544-packet-crosses-connack.md) |
| 1545 | [A backlog expires while the device's acks are unread](bug-1545-unread-acks-cause-gap.md) |
| 1546 | [A will follows a DISCONNECT behind a waiting request](bug-1546-will-after-waiting-request.md) |
| 1547 | [An unsubscribed device is owed every later message](bug-1547-unsubscribed-device-stays-member.md) |
| 1548 | [A subscribe hides the dropped backlog of an ended filter](bug-1548-dropped-membership-hides-gap.md) |
| 1549 | [A CONNECT waits for the shard of an ended filter](bug-1549-suspension-delays-revocation.md) |
| 1550 | [A reconnect loses the retained values that wait behind a backlog](bug-1550-value-behind-backlog.md) |
| 1551 | [A retained value repeats at every reconnect](bug-1551-retained-value-repeats-forever.md) |
| 1552 | [A yielding claim follows a later connection](bug-1552-yielding-claim-follows-a-later-connection.md) |
| 1553 | [The packets of a closed connection end a later one's filters](bug-1553-packets-of-a-closed-connection-end-later-filters.md) |
| 1554 | [A will follows a DISCONNECT before protocol version 6](bug-1554-will-after-disconnect-before-version-6.md) |
| 1555 | [A will follows a DISCONNECT that is in transit at a takeover](bug-1555-disconnect-in-transit.md) |
| 1556 | [A closed connection's publication at a paused edge follows a later one (open)](bug-1556-publication-at-a-paused-edge-follows-a-later-one.md) |
| 1557 | [A small Maximum Packet Size made an MQTT connection panic](bug-1557-small-packet-size-panics.md) |
| 1558 | [A resumed session at QoS 2 exceeds the Receive Maximum of mqtt.js](bug-1558-held-identifiers-exceed-receive-maximum.md) |
| 1559 | [`mosquitto_sub` prints each message late after a lost PUBREC](bug-1559-mosquitto-keeps-a-repeated-publish.md) |
| 1560 | [Raising a filter to QoS 2 loses an unacknowledged delivery](bug-1560-higher-qos-loses-a-delivery.md) |
| 1561 | [Sessions trust their state after a start from disk images (partly open)](bug-1561-sessions-after-disk-images.md) |
| 1562 | [A session that 0.5.0 has served ends as unconfirmed](bug-1562-stale-unconfirmed-session.md) |
| 1563 | [The releases after a restore stall Paho and overrun mqtt.js](bug-1563-releases-stall-stock-clients.md) |
| 1564 | [A QoS 2 publication is saved twice after its group was created again](bug-1564-repetition-to-a-later-group.md) |
| 1565 | [The claim of a closed connection continues while its thread is late](bug-1565-claim-of-a-late-thread.md) |
| 1566 | [The PUBREL of a purged delivery passes that of an earlier one](bug-1566-release-passes-a-repetition.md) |
| 1567 | [A yielding claim that is delayed erases a later session](bug-1567-delayed-yielding-claim.md) |
| 1568 | [After a reboot, a repetition without the DUP flag is saved twice](bug-1568-repetition-without-dup.md) |
| 1569 | [After a reboot, mosquitto_sub repeats a message and lags by one](bug-1569-mosquitto-after-a-reboot.md) |
| 1570 | [The PUBREL of an oversized repetition passes earlier ones](bug-1570-release-of-an-oversized-repetition.md) |
| 1571 | [After a reboot, an earlier removal ends a later filter](bug-1571-removal-ends-a-later-filter.md) |
| 1572 | [The repetition of a dropped publication follows later ones (one part is open)](bug-1572-repetition-of-a-dropped-publication.md) |
| 1573 | [A steady device gets an `expired` gap after a short outage](bug-1573-steady-device-gets-a-gap.md) |
| 1574 | [A publication at QoS 2 is saved again after a change of the namespaces](bug-1574-repetition-after-a-namespace-change.md) |
| 1575 | [An expired value leaves a group's state without a sequence](bug-1575-state-changes-without-a-sequence.md) |
| 1576 | [A repetition right after a change of the namespaces is saved twice](bug-1576-repetition-during-a-namespace-change.md) |
| 1577 | [A removal that is repeated without the DUP flag erases a later value](bug-1577-removal-repeated-without-dup.md) |
| 1578 | [The records of dropped publications fill a disk at its limit](bug-1578-refused-sends-fill-a-disk.md) |
| 1579 | [An unsubscribed filter gets its last messages without its retained value](bug-1579-unsubscribe-drops-waiting-value.md) |
| 1601 | [A refused send dropped history](bug-1601-refused-send-drops-history.md) |
| 1602 | [Lowering `max_bytes` dropped the whole history, or left it above the limit](bug-1602-max-bytes-drops-whole-history.md) |
| 1603 | [A message was dropped at its last ack, although its group had a history](bug-1603-history-counts-from-send.md) |
| 1604 | [Receipts confirmed a message that an expired member or an ended device never got](bug-1604-receipts-forget-removed-recipient.md) |
| 1605 | [A leave was acknowledged before its leased keys were removed](bug-1605-leave-precedes-key-removal.md) |
| 1606 | [A purge of a recreated group spared too much](bug-1606-purge-spares-too-much.md) |
| 1607 | [A team's `admin` token drops idempotency keys, so a retry is saved twice](bug-1607-team-admin-purges-keys.md) |
| 1608 | [A saved conditional send's retry got `idempotency_conflict` after eight skips](bug-1608-forgotten-skip-refuses-retry.md) |
| 1609 | [A join that followed a decommission was acknowledged, and then undone](bug-1609-decommission-undoes-join.md) |
| 1610 | [An unread count ignored the peer's ack after a leave](bug-1610-unread-count-ignores-ack-after-leave.md) |
| 1611 | [`show` omitted the long-absent holders of a backlog](bug-1611-show-omits-archived-holders.md) |
| 1612 | [A lease's expiry left a closed group without an admin](bug-1612-expiry-removes-last-admin.md) |
| 1613 | [A full namespace refused to shrink a value that a former member was owed](bug-1613-full-namespace-refuses-smaller-value.md) |
| 1614 | [A device that unsubscribed right after its acks made its group's receipts unavailable](bug-1614-unsubscribe-drops-receipts.md) |
| 1615 | [A join overtook a decommission on the way to its primary, and was undone](bug-1615-join-overtakes-decommission.md) |
| 1616 | [`show` and `backlog` omitted the largest archived holder](bug-1616-summary-omits-largest-archived-holder.md) |
| 1701 | [An ack passed the messages that an earlier cursor had skipped](bug-1701-ack-passes-unread-messages.md) |
| 1702 | [A crashed worker's groups never moved to a worker with a narrower prefix](bug-1702-groups-of-a-crashed-worker-stay.md) |
| 1703 | [One prefix's ack removed another prefix's `long_absence`](bug-1703-long-absence-confirmed-by-another.md) |
| 1704 | [The ack of a later message dropped unprocessed `left` and `joined` events](bug-1704-message-ack-drops-membership-events.md) |
| 1705 | [Later calls overtake `ack_durably`](bug-1705-later-calls-overtake-durable-ack.md) |
| 1706 | [An empty CA file selected the default roots, and an absent one ended a client](bug-1706-empty-or-absent-ca-file.md) |
| 1707 | [Acks are lost behind two invalid ones, and after a timeout](bug-1707-confirmed-acks-are-lost.md) |
| 1708 | [A refused ack moves a group while its handler runs](bug-1708-refused-ack-moves-group.md) |
| 1709 | [With a package of 0.4.0 or earlier, a replaced subscriber ends its successor](bug-1709-earlier-package-loses-takeover.md) |
| 1710 | [A cut-off node refuses a valid new token as `unauthorized`](bug-1710-cut-off-node-calls-token-wrong.md) |
| 1711 | [One service's catch-up slowed the other services of its node](bug-1711-one-service-slows-the-others.md) |
| 1712 | [A signal breaks a busy `listen`, and hides the lines that `send --lines` has saved](bug-1712-signals-in-listen-and-send.md) |
| 1713 | [The clients trust different certificates, and a byte order mark stops a node](bug-1713-clients-trust-different-certificates.md) |
| 1714 | [An embedded subscription's valid ack is refused (not reproduced)](bug-1714-embedded-ack-is-refused.md) |
| 1715 | [An embedded subscription's ack removes another prefix's `long_absence`](bug-1715-embedded-long-absence.md) |
| 1716 | [A half-closed HTTP client's send follows its later one](bug-1716-half-closed-send-follows-later-one.md) |
| 1717 | [Nodes that share a `directory_cache` disturb each other](bug-1717-shared-directory-cache.md) |
| 1718 | [A pipelined POST before a half-close is refused](bug-1718-pipelined-post-is-refused.md) |
| 1719 | [`tail` ignores SIGTERM](bug-1719-tail-ignores-sigterm.md) |
| 1720 | [A steady reader gets `expired` gaps](bug-1720-steady-reader-gets-gaps.md) |
| 1721 | [A call times out during a readmission](bug-1721-call-times-out-during-readmission.md) |
| 1722 | [An ack passes unread messages before a rewound subscription has read one](bug-1722-ack-before-first-read-of-rewind.md) |
| 1723 | [A transient send overtakes `ack_durably`](bug-1723-transient-send-overtakes-ack.md) |
| 1724 | [An ack of `long_absence` confirms a prefix whose notice was discarded unread](bug-1724-absence-ack-confirms-discarded-notice.md) |
| 1725 | [A valid ack beyond the known head moves no shared group](bug-1725-valid-ack-moves-no-group.md) |
| 1726 | [`send --lines` hangs after SIGTERM if its output then blocks](bug-1726-send-hangs-after-signal.md) |
| 1727 | [A subscription of another prefix holds back an ack](bug-1727-other-prefix-counts-as-rewind.md) |
| 1728 | [A stopped pipeline saves a half-written line](bug-1728-interrupted-pipeline-saves-partial-line.md) |
| 1729 | [The ack of an earlier `long_absence` confirms a later one after a restart](bug-1729-absence-ack-across-restart.md) |
| 1730 | [An ignored message does not expire while its worker keeps subscribing again](bug-1730-crash-loop-postpones-expiry.md) |
| 1731 | [A steady reader gets an `expired` gap after a short outage of its node](bug-1731-short-outage-expires-steady-reader.md) |
| 1732 | [A request for receipts behind an unanswered ack ended after its deadline](bug-1732-query-ends-late-behind-ack.md) |
| 1733 | [A library loses a valid ack that has waited with an invalid one](bug-1733-invalid-ack-replaces-queued-one.md) |
| 1734 | [A team's steady reader gets a gap during the outage of another shard](bug-1734-deferred-acks-are-no-progress.md) |
| 1735 | [A restarting worker's delayed acks postpone the expiry of a message that it ignores](bug-1735-ack-delay-postpones-expiry.md) |
| 1736 | [A library's retries of invalid acks acknowledge later messages](bug-1736-retried-acks-pass-later-messages.md) |
| 1801 | [Refused commands had taken effect](bug-1801-refused-command-has-an-effect.md) |
| 1802 | [A revoked token purges a group through a node that was cut off](bug-1802-revoked-token-through-cut-off-node.md) |
| 1803 | [A decommission takes the controllers' majority](bug-1803-decommission-counts-silent-voters.md) |
| 1804 | [`peer decommission` and `peer revoke` report success for a mistyped ID](bug-1804-removal-of-a-mistyped-id.md) |
| 1805 | [`monitor.token` read every unlisted route](bug-1805-monitor-token-reads-unlisted-routes.md) |
| 1806 | [The alerts miss MQTT publications](bug-1806-publications-miss-metrics.md) |
| 1807 | [The dashboard turns green beside a long-dead peer, and misreports devices](bug-1807-dashboard-misreports.md) |
| 1808 | [The browser chat has silent holes if a user opens a second browser](bug-1808-chat-second-browser.md) |
| 1809 | [Commands do not wait for a replaced disk, and two usage errors exit with 1](bug-1809-replaced-disk-and-usage-errors.md) |
| 1810 | [An acknowledged decommission runs again](bug-1810-accepted-command-runs-again.md) |
| 1811 | [A crash right after a decommission leaves the controllers without a leader](bug-1811-crash-after-a-decommission.md) |
| 1812 | [The fault tolerance in `status` ignores a full disk](bug-1812-tolerance-counts-full-disks.md) |
| 1813 | [A revoked token's acks and transient sends take effect after a partition](bug-1813-revoked-token-acks-after-partition.md) |
| 1814 | [`token revoke` with the token of another cluster revokes a local one](bug-1814-foreign-token-revokes-a-local-one.md) |
| 1815 | [A recovery that had succeeded was reported as refused](bug-1815-successful-recovery-is-refused.md) |
| 1816 | [A partial recovery of many shards exited with 3](bug-1816-partial-recovery-is-reported-as-refused.md) |
| 1817 | [A PATCH with null succeeds without an effect](bug-1817-null-setting-has-no-effect.md) |
| 1818 | [A backup exits with 3 after it has written files](bug-1818-backup-is-refused-after-writes.md) |
| 1819 | [The Kubernetes manifests miss an expired lease and a drain](bug-1819-kubernetes-restarts.md) |
| 1820 | [`init --seed` created a second cluster during a rotation of the secret](bug-1820-init-ignores-accepted-secret.md) |
| 1821 | [A member on a hung disk fails its stop](bug-1821-counters-delay-a-stop.md) |
