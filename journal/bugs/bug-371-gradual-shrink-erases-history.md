# Bug 371: A file system that shrank in small steps erased history

**Found by.** A model that attacked the fix of bug 359.

**How it showed.** A disk with 70% of history shrank from 200 to 175 MiB in steps of 1 MiB. 2,300 of 31,200 messages were dropped without any send.

**Cause.** Each capacity was compared with the previous reading, and no step reached the 128th that counts as a decrease.

**Fix.** It is compared with the highest reading since the last decrease that counted.

**Cost.** A log that grows slowly on a small file system can count as a decrease too. History then shrinks a little less far.

**Test.** `capacity_that_falls_in_small_steps_drops_no_history` in crates/shard/tests/host/quotas.rs.
