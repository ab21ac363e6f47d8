# 1543: One token from a fast clock extends every later kick (open)

- **Found by** a tester (a model), with real nodes. The fix of [1521](bug-1521-kick-misses-fast-issuer.md) has caused it.
- **Cause:** A node subtracts a key's largest lead from every `iat`, until it restarts.
- **Why it stays:** A token that a correct clock issues 5 s after a kick equals one that a clock with a lead of 50 s has issued 45 s before it. Accepting both would be 1521 again, which is worse than a refusal for up to 60 s. A lead that expires would shorten the effect, and is not built.
- **Test:** `test_token_of_another_user_does_not_extend_a_kick` in tests/mqtt/test_mqtt_keys.py, as an expected failure.

## A lead now ends

A lead applies only to the tokens whose `iat` is at most 10 minutes after that of the token which has shown it. So one bad token no longer needs a restart, and every token that was seen stays covered. The test is `lead_ends_for_later_tokens_and_stays_for_earlier_ones`. A lead per user would pass the scenario test, but would accept a kicked user's tokens that the node has not seen yet, so that test stays an expected failure.

## No fix is possible beside that of 1521

The test's node sees a token of bob with `iat` 55 s ahead, a kick of alice at the time K, and at K + 2 s a token of alice with the `iat` K + 2 s. Two histories give it exactly these bytes at these times:

- Only bob's token has a wrong `iat`. Alice's was issued after the kick, and should work.
- The issuer's clock is 55 s ahead. Alice's token was issued 53 s before the kick, and must be refused.

No rule of a node can answer both correctly, so it refuses, which leaks nothing. A fix needs more input, such as the issuer's own time in the kick. That is a new field.
