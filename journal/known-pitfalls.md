# Failures of other systems

Random seeds rarely produce some histories that have broken comparable systems, so each of these got a scripted test or a planted bug.
Run a test with `cargo test --workspace NAME`. A name with hyphens is a planted bug.

| failure | test |
|---|---|
| Acknowledged before the fsync | `saved_messages_survive_power_loss_everywhere`, `acknowledge-before-fsync` |
| Replicas serve different histories | `swapped_pauses_around_a_power_loss` |
| Corruption spreads from a minority | `flipped_bit_on_every_replica`, `primary_whose_rows_are_damaged`, `copy_with_a_lost_group_record` |
| A replica change loses records | `replacement_of_a_replica_survives_a_fault_at_each_step` |
| An erased replica elects a stale one | `erased_replica_and_lagging_replica_refuse`; `count-empty-log`, which `three_replicas_with_a_damaged_log_wait` catches |
| A disk is restored from a backup | `restart_on_an_old_disk_loses_nothing`, `a_stale_log_a_rollback_and_an_empty_disk`, `old_disk_under_a_sender_or_a_receiver` |
| A full disk stops or resets a stream | `full_disks_refuse_sends`, `restart_on_a_full_disk` |
| A retry across a failover is written twice | `pipelined_sends_whose_replies_are_lost`, `restarts_of_the_node_do_not_show` |
| Duplicate detection expires or is lost | `keyed_retry_after_failover`, `session_retry_is_recognized`, `link_resynchronizes_after_giving_up` |
| Messages are reordered between nodes | `bursts_of_mixed_sizes_stay_in_order` |
| A join is acknowledged too early | `acknowledged_join_and_leave_hold` |
| A gap notice is false or missing | `gap_notice_comes_only_after`, `return_after_the_retention_period_to_a_silent_group` |
| A slow consumer stalls others | `stalled_reader_and_paused_relay`, `slow_reader_with_many_backlogs` |
| A reconnect storm | `sends_continue_while_most_members_return` |
| A clock jumps | `restarts_with_clocks_days_apart` (simulated; no test steps a real wall clock) |
| One faulty node accuses many | `half_connected_peer`, `one_reporter_cannot_evict_healthy_peers` |
| Membership traffic outgrows its queue | `traffic_falls_to_idle_after_churn` (25 peers, 150 simulated seconds) |
| A follower cuts acknowledged entries; two failovers leave diverged logs | `two_quick_failovers_with_diverged_logs`, `keep-diverged-log` |
| The in-sync set shrinks to one | `last_replica_with_a_working_disk_acknowledges_nothing` |
| A replica restarts with less data | `trust-restarted-replica`, `count-rolled-back-log` |
| A commit under a set that the configuration service has not accepted | `commit-under-proposal-alone`, `no-joint-quorum` |
| A replica is admitted before it has caught up | `snapshot-omits-uncommitted-rows`, the model's `propose-lagging-quorum` |
| A recovery read does not fence | `skip-fence` |
| A fenced write is reported as refused | `isolated_primary_gives_no_stale_answer`, `report-unknown-as-refused` |
| Recovery misses a set that took writes | the model's `serve-before-activation` |
| Old copies go before new ones are whole | `backlog_of_a_stalled_reader_survives`, `all_holders_of_a_backlog_drain_at_once` |
| A deposed primary serves reads | `idle_deposed_primary_answers_no_read`, `deny-without-log-entry`, `status-without-barrier` |
| Readers see uncommitted entries | `answer-before-commit` |
| The configuration service gets one change per group | `a_lost_site_is_healed`; the controllers know only shards |

## The bounds of the shard's model

The controllers are one linearizable record, and splits are not modelled. The invariants: the activated primary has every committed entry;
commits agree; and no member's log is rolled back unless its disk failed.

All invariants hold within these bounds, each with one client write and at most one rollback (measured):

| peers | replicas/write quorum | appointments | membership changes | restarts | states |
|---|---|---|---|---|---|
| 3 | 3/2 | 1 | 1 | 3 | 8,346,290 |
| 3 | 3/2 | 2 | 0 | 2 | 9,841,162 |
| 3 | 2/2 | 2 | 0 | 2 | 10,001,499 |
| 3 | 2/2 | 1 | 2 | 2 | 5,297,223 |
| 4 | 3/2 | 1 | 1 | 1 | 10,466,741 |
| 4 | 4/3 | 1 | 0 | 3 | 22,385,583 |
| 5 | 5/4 | 1 | 0 | 1 | 6,300,670 |
| 3, with a fork | 1/1 | 1 | 1 | 2 | 7,621,991 |
| 3, with a fork | 3/2 | 1 | 1 | 2 | 2,659,188 |
| 3, with a fork | 3/2 | 2 | 0 | 2 | 17,417,824 |
| 3, with a fork and an era per epoch | 3/2 | 2 | 0 | 2 | 17,412,841 |
| 5, with a fork | 5/4 | 1 | 0 | 1 | 8,049,989 |

Every appointment may also choose new members. The tests show that each of 16 planted bugs gives a counterexample, and
that a second undetected rollback does too. The search of 1/1 with two appointments was stopped at 36 GB.
