# Bug 168: A lost history keeps serving if the recovered node was drained (open)

**Found by.** A model that attacked the attempted fix of [bug 157](bug-157-moved-recovered-nodes-stay-apart.md).

**How it shows.** One of five nodes is recovered, new nodes join, and it is drained. The other four start. Both sides still save sends after 120 s, without any partition.

**Cause.** The four know no node of the recovered cluster. In a second case, 70 absent members displaced them from the attempted fix's list of 64 peers.

**Fix.** None. Both are cases of bug 157, whose argument and known issue cover them.

**Test.** That of bug 157.
