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
| 849 | [Each reader's first page can time out on a slow link (open)](bug-849-first-page-times-out-on-slow-link.md) |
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
