# Bug 214: Status counted a node that had missed a rotation

**Found by.** A model that tested the operator's tools.

**How it showed.** One of five nodes missed the first two steps of a rotation. `status` showed five voters and two tolerated losses, and two losses stopped the
cluster.

**Cause.** A packet of an introduced link does not show its sender's secret, so the node kept its link to the leader, and really followed it. It could open no
other link, and so could not vote for a successor. Its answers over that link also marked it up again every second.

**Fix.** A process that starts to send with another secret repeats the handshakes of its introduced links, as it did after a withdrawal. A neighbor without that
secret cannot complete one, so it is cut off and shown as failed.

**Rejected.** Not counting a lagging member as a voter, which was the first guess. This member did not lag.

**Cost.** One retransmission per introduced link in step 2 of a rotation.

**Test.** `neighbor_that_has_missed_a_rotation_loses_its_introduced_link` in crates/transport.
