# 1521: A kick missed the token of an issuer whose clock was ahead

**Found by** a tester (a model) that compared the product with the standards, on release 0.5.0.

**How it showed.** With an `iat` 20 s ahead, the kicked user's connection stayed, and the token opened new ones.

**Cause.** A kick compares a node's time with the issuer's.

**Fix.** Each key remembers the most by which an `iat` has been ahead of the node's clock, and every `iat` is corrected by that. A connection's token therefore never counts as issued after its CONNECT, so a kick covers every connection that existed. An `iat` over 60 s ahead is refused, like an `nbf`.

Refusing every `iat` up to 60 s after the kick needs no estimate, but locks a user out for a minute after each kick, which breaks the promise that a later token works.

**Test.** `test_kick_covers_the_tokens_of_an_issuer_whose_clock_is_ahead` in tests/mqtt/test_mqtt_keys.py.

**Cost.** The estimate is in memory. A node that has seen no fresh token of that key since its start accepts a token that was issued within the lead before the kick. Nothing in such a token tells it from a later one.
