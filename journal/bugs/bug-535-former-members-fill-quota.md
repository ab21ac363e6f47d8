# Bug 535: The former members of one name filled the quota for all groups

**Found by.** A model that followed up a lead about the shares of the disk.

**How it showed.** A name was created with 5,000 offline members and deleted, again and again. Three quotas of 16 MiB filled, and another group's send was refused.

**Cause.** Only messages and idempotency keys counted toward a share, and creations and joins were refused only on a full disk.

**Fix.** A name's members and former members have a share of their own. A creation or join that would exceed it is refused. The same run now ends at 11 MiB.

**Rejected.** One share for both, with which a backlog would prevent joins, and each send would have to count the archive.

**Cost.** Such a refusal is new. While a shard's archive exceeds a share, each creation and join scans it. A name with both a large backlog and many members takes as much as two names would.

**Test.** `former_members_of_one_name_leave_space_for_other_groups` in crates/shard/tests/host/quotas.rs.
