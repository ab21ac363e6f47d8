# Bug 148: An undone join gave no `long_absence` if the controllers had kept their majority

**Found by.** A model that tested the operator's procedures.

**How it showed.** Both replicas that had a join died. After `cluster recover --accept-data-loss` or `shard recover`, the running member got no event, and missed all later sends.

**Cause.** A member checked its memberships only in a new generation of the controllers. `shard recover` did not show in the directory at all.

**Fix.** The directory has the version of the last accepted loss, of the cluster or of one shard. When it rises, a member fetches the status of each current or recently delivered group, and gets the notice if no interval includes its join.
`delivery.position` has that version for the next process. The first version of this fix lost it at each update of that record, so the simulator found a needless notice after a later, regular leave.

**Cost.** One fetch per membership after each such command, also for the other shards. A group delivers again after that answer. Not measured.

**Test.** `loss_within_one_generation_gives_long_absence_only_for_an_undone_join` and `leave_after_a_checked_loss_gives_the_next_process_no_long_absence` in crates/member.
