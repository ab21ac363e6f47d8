# Bug 140: After a start from images, a purge hides the reused sequences from a running library

**Found by.** A model that tested the fix of bug 130.

**How it shows.** All nodes start from images without `cluster recover`, save new messages, and purge them before the client reconnects. Its gap omits those up to its position.

**Cause.** A shard finds a fork point by the age of its retained messages, as in [127](bug-127-cursor-hides-gap-of-expired-sends.md), whose rule needs a known loss. This is a case of [109](bug-109-crashed-peer-accepts-fork.md).

**Fix.** None was built. Applying that rule always would give a gap for messages that were read, after any ordinary restart and purge. What is left to try: a group stores its fork points when it drops messages.

**Test.** Only the script of 109.
