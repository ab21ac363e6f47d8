# 1517: One absent subscriber made a group's retained publications fail after a million

**Found by.** A tester, which was a model.

**How it showed.** The 1,000,001st retained publication that an absent session was owed got `storage_full`.

**Cause.** Each replaced value had an element in the group's record, whose number is limited.

**Fix.** A replaced value is an ordinary message: it is in a span, and is sealed. Former members of such a group are archived. [The design](../history-and-retained-values.md) has the alternatives.

**Cost.** It needs protocol version 6. A current value that is sealed keeps its row too.

**Test.** `absent_member_is_owed_more_publications_than_a_compact_group_retains` in crates/shard/tests/host/retained_values.rs.
