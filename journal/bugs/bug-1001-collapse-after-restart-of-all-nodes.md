# 1001: After a restart of all nodes, the cluster served nothing for a minute

**Found by.** A tester, which is a model.

**How it showed.** A fleet of 15,000 needed over two minutes to recover, even at 1% of its load. `status` meanwhile counted the killed processes as live.

**Cause.** The peers' own recovery traffic saturated their hosts, and so starved the controllers' leader, which alone could end it. Fetches had no limit across primaries, admission requests went to up to eight addresses, and the reachability check pinged every primary.

**Fix.** One contact window per peer, one recipient per repeated admission request, a check of constant size, consensus timeouts that follow the measured lateness, and a roll call after a recovery. The verification of idle groups, which still starved the leader, is paced by the latency. Eight of nine runs then met the target of 12 s, so the bug stays open. [The design entry](../recovery-traffic.md) has the measurements, and what is left. In a large cluster, [members now ask in turn](../admission-pacing.md), after the controllers and replicas.

**Cost.** A new process contacts 4 primaries at once, and doubles that with each round trip. A silent shard is probed less often when many are silent. A restarted peer of a large cluster can need 4 s per primary to verify the cursors of its idle groups. No format changes.

**Test.** The last three of testing/sim/tests/scripted/stale_directory.rs, and the tests of crates/member/src/contact_window.rs. The last two of crates/member/tests/inbox/fetches.rs cover the pacing. What is left is an expected failure in tests/overload/test_busy_hosts.py.
