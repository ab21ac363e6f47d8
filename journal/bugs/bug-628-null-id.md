# Bug 628: `"id": null` was not repeated, and such an ack was never answered

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** The answer to `show` had no `id`, and the ack got none.

**Cause.** The field read null as absent.

**Fix.** Null is an ID like any other.

**Cost.** An ack with `"id": null` is now answered.

**Test.** `null_is_an_id` in crates/frames/tests/codecs.rs.

**Without the fix.** The test failed when null was read as absent.
