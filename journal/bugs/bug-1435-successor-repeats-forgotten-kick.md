# 1435: A successor repeated a kick that it had forgotten

**Found by** a tester, a model, on real nodes.

**How it showed.** After a restore, `user forget alice` succeeded. The leader restarted, another member joined, and alice was kicked again.

**Cause.** The fix of [1423](bug-1423-successor-revives-tokens.md) repeats each kick that the successor lacks.

**Fix.** A successor's controllers store the time of each kick that they forget, and inherit only a later one.

**Test.** `test_late_member_repeats_no_forgotten_kick` in tests/durability/test_successor_inheritance.py.

**Cost.** A field in the controllers' state, with up to 16,384 users. The kick of a further user can return.
