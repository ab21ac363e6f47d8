# Bug 157: A lost history keeps serving if the recovered nodes have moved (open)

**Found by.** A model that fixed [bug 144](bug-144-absent-majority-resumes-lost-history.md), of which this is a remainder.

**How it shows.** One of five nodes is recovered on a new address. The other four start behind a partition. 20 s after its end, they have not rejoined.

**Cause.** Their leader pings only the recovered node's old address, and the recovered cluster no longer counts them as storage.

**Fix.** None was tried. Only the recovered side knows the other's addresses. If it pinged them, a rehearsal would replace the healthy cluster once it could reach it, as in [bug 147](bug-147-rehearsal-undoes-healthy-cluster.md).

**Test.** tests/known_bugs/recoveries/moved_recovered_nodes_stay_apart.py, which is expected to fail.
