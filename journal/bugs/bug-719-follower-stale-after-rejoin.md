# Bug 719: A follower kept a wrong state after a removal and a new join

**Found by.** A model that tested the leads of earlier tests.

**How it showed.** The gateway's presence list kept a user who had gone, and lacked one who had come.

**Cause.** The recipe and the gateway read the state again only after a gap. The time between two memberships has none.

**Fix.** Both read it again after `joined` and `long_absence` too, and ignore the messages that the new pages cover. The gateway passes no cursor, so it acknowledges all of them.

**Cost.** One more read of the state per join.

**Test.** `test_gateway_reads_the_presence_list_again_after_a_rejoin` and `test_follower_yields_only_exact_states_through_skips_and_a_rejoin` in examples.
