# 1702: A crashed worker's groups never moved to a worker with a narrower prefix

**Found by** a tester (a model) of the clients, on release 0.5.0.

**How it showed.** A shared worker without a prefix was killed. Its successor for `chat-` got no event, and the messages expired.

**Cause.** The 2 s of a reservation count only while a subscription covers the worker's groups. One arbitrary group stood for all of them.

**Fix.** The absence keeps the sorted names of its groups, and counts while any subscription's prefix matches one. That costs one range lookup per subscription.

**Test.** `groups_of_a_disconnected_worker_move_to_a_worker_of_any_narrower_prefix` in crates/connection/tests/dispatcher/prefixes.rs.
