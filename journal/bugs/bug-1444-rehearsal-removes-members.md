# 1444, 1448: A rehearsal's removals were repeated in the real restore

**Found by** a tester, a model, on real nodes.

**How it showed.** A rehearsal decommissioned a member, as the guide says. One of its hosts later joined the real restore, and the member lost its groups and its backlog. A rehearsal's revocation reached a live successor in the same way.

**Cause.** A successor took the removals of any disk with its cluster ID, which a rehearsal shares. Only tokens had a check of the history.

**Fix.** One function classifies the history of a moving peer, for all that is inherited. An ancestor passes on everything. Another successor passes on revocations and kicks if the peer is one of the predecessor's that has yet to join, and else nothing. The earlier test, whether the cluster knows the peer, also passed a rehearsal's host at its second admission.

**Test.** `test_host_of_a_rehearsal_passes_on_no_removal` in tests/durability/test_successor_inheritance.py.

**Cost.** A decommission in a first restore must be repeated in a second one of the same backup.

**Limit.** The nodes of a rehearsal from copies of disks have the identities of the predecessor's peers. They pass on its revocations, but no decommission.
