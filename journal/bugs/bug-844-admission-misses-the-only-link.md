# 844: A restarted member took 54 s to find its only link

**Who found it.** A model that ran the simulator's random partial partitions with more seeds.

**How it showed.** In seed 598, a restarted member whose only link led to another member refused sends for 54 s.

**Cause.** That member was neither a seed nor a remembered address. The rotation of candidates had one random peer in about 13 s, drawn with replacement and often a controller.
So the wait had no bound, and any change of the random sequence moved the failure to other seeds.

**Fix.** From its sixth attempt on, an admission request also goes to each listed peer in turn. The member of seed 598 is admitted after 3 s, and 2,000 seeds pass.

**Cost.** One more handshake per attempt of a peer that has a directory and is not admitted. The scan takes 2 s or more per listed peer, so it helps only small clusters.

**Test.** `restarted_member_is_admitted_through_whichever_member_it_has_its_only_link_to` in `testing/sim/tests/scripted/partitions.rs`.
