# Bug 415: An offline former member received a purged message

**Found by.** A model that followed up the leads of the tests of groups.

**How it showed.** The admin of a recreated group with over 256 offline former members purged it, while one spared member retained the message. A former member
then got the message.

**Cause.** A purge did not reach archived recipients. Their gap was derived from what the group no longer retained.

**Fix.** A purge first restores all archived recipients of its name, as a deletion does with members, so one rule applies to all.

**Cost.** A purge waits for those rows, and holds their recipients in memory until the next review.

**Test.** `purge_of_a_successor_affects_only_the_peers_that_it_does_not_spare` in crates/shard/tests/host/absences.rs.
