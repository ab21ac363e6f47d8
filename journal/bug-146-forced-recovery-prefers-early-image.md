# Bug 146: A forced recovery prefers an early image to intact replicas (open)

**Found by.** A model that reviewed the fix of [bug 133](bug-133-fork-outranks-committed-log.md).

**How it shows.** Of five nodes, two are absent, two are intact, and the first starts without a network from an image of during the second's admission.
After `cluster recover --accept-data-loss`, 12 of 96 saved messages are gone, although two running nodes had them.

**Cause.** Between an accepted loss and the shard's next activation, the controllers may lack an activation. The highest last position then wins, which is the image's.

**Fix.** None was tried yet.

**Test.** tests/known_bugs/histories/forced_recovery_prefers_early_image.py, which is expected to fail.
