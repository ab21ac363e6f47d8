# Bug 156: A member on a restored node got no notice if other peers kept running

**Found by.** A model that tested the fix of bug 150.

**How it showed.** As [150](bug-150-restored-member-gets-no-notice.md), with one idle peer that ran through the restore.

**Cause.** That peer keeps the shards from serving before `cluster recover`. They then skip first, so their fork points are above every position.

**Fix.** For a history from before such a recovery, the position is compared with the end of the peer's last membership instead.
A new client with stored cursors names no history, and gets no notice: a regular leave leaves the same state.

**No fix for the rest.** Take two runs that stop all nodes, back them up, and later restore them. In one, the peer joins a group in between, and in the other nothing happens.
After the restore, every disk and every request of a new client without cursors is the same, so the notice comes in both runs or in neither.
Giving it in both was tried: at an accepted loss, each earlier peer that had followed no undone generation raised it. The script then passed, but the simulator's seed 36 failed `NoticeOnlyIfAbsent`,
which forbids the notice for a peer that can have lost no membership. A narrower condition would still notify the second run, so the change was dropped.

**Cost.** A needless notice after a restore, if the client had missed the confirmation of a regular leave.

**Final fix.** Every peer that existed before an accepted loss gets the notice: see [successor clusters](../successor-clusters.md). The checker was wrong to forbid it.

**Test.** tests/notices/test_undone_joins.py.
