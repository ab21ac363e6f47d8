# Bug 131: A member whose join a restore had undone got no `long_absence`

**Found by.** A model that tested backup and restore.

**How it showed.** The application's last event stayed `joined`, although its node ran through the restore.

**Cause.** Three. A peer whose admission is undone restarts within its process, and forgot all but its sampled groups. An ended membership in the backup counted as one that could still give a `left`.
And the notice was only in memory.

**Fix.** Such a restart passes its memberships on in `delivery.position`. Only an interval that reaches past the fork point counts. That file also keeps the notice until it is acknowledged.

**Cost.** A restart within the process writes the name of each group once.

**Test.** `undone_join_gives_long_absence_until_it_is_acknowledged_also_after_a_restart_within_the_process` in crates/member.
