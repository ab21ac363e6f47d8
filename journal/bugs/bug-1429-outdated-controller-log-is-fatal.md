# 1429: A controller that had missed the activation never started with the new release

**Found by** a tester, a model, on real nodes. The fix of [1407](bug-1407-missed-activation-drops-fields.md) had caused it.

**How it showed.** A cut-off controller of 0.5.0 stored the controllers' snapshot, and exited as outdated. The new release then exited with `the controller's log is in an unknown format`.

**Cause.** The old release encodes the snapshot again without the fields of version 6. The new one refuses that directory, and took each decoding error for a later format.

**Fix.** That refusal has its own error, and such a log counts as empty, like a damaged one.

**Test.** `test_controller_that_missed_the_activation_starts_with_the_later_release` in tests/upgrades/test_missed_activation.py.

**Cost.** That node copies the controllers' state again before it votes.
