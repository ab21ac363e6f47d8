# Bug 631: A former member's valid ack was refused

**Found by.** A model that checked recorded histories against the promises.

**How it showed.** While the shard was paused, a repeated ack got "the ack 1 of group "room" is beyond its last sequence 2".

**Cause.** `handle_unknown_ack` compared the ack with the sequence bound only if `has_ended()`, which is false while a status is being fetched or a cursor
verified. Otherwise it refused the ack without a comparison.

**Fix.** An ack is refused only if it exceeds the bound, as in `verify_acks`.

**Cost.** None.

**Test.** `valid_ack_of_a_former_member_is_accepted_while_its_status_is_fetched_again` in crates/member.
