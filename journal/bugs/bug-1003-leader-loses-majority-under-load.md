# 1003: Under load, the controllers' leader lost its majority repeatedly

**Found by.** The fleet benchmark, read by a model.

**How it showed.** The leader stepped down four times in 30 s of overload, and nothing failed over meanwhile.

**Cause.** Followers adapted their election timeout to a late leader, but the leader stepped down after a fixed 1.2 s, even if its own heartbeat was what was late. A recovery then started although all voters ran, because a late report counted as none.

**Fix.** The leader does not count the delay of its own heartbeat as silence, and waits for a follower three times as long as that follower's longest recent gap, up to 5 s. A voter that has answered a survey counts as running until it reports otherwise. Without an ended voter, a running majority has 15 s to elect a leader instead of 5.

**Cost.** A leader that is cut off after a time of lateness steps down up to 5 s later. **Open:** Raft's messages still share the node's socket and thread. [Pacing the admissions](../admission-pacing.md) cut the full fleet's first election after a restart from 45 s to 11, but its leader lost the majority later.

**Test.** `leader_keeps_its_term_beside_late_followers` in crates/controller.
