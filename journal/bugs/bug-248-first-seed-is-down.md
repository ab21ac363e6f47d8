# Bug 248: A forced recovery on new addresses gave up running nodes whose first seed was down

**Found by.** A model that tested the fix of bug 246.

**How it showed.** In 3 of 25 runs, up to 32 saved messages were lost although every storage node ran.

**Cause.** [246's fix](bug-246-recovery-gives-up-running-nodes.md) took only the first seed out of the slow rotation.

**Fix.** A storage node sends each request to as many of its first seeds as it has `--seed` names, up to eight. The simulator sets no such count, and so still asks one.

**Failed.** Asking the first eight addresses while no peer answers, remembered ones included. With that timing, `distant_members_keep_up_with_batched_sends` in the simulator ended 96 messages behind instead of 0.
Without the first attempt, `accepted_loss_spares_the_backlog_of_a_holder_that_has_just_returned` saw a shard that made "no progress". Neither failure was explained, and each may be a bug that other timings show too.

**Cost.** Up to seven more datagrams per request for admission.

**Test.** `storage_peer_repeats_its_admission_to_all_given_seeds` in crates/cluster.
