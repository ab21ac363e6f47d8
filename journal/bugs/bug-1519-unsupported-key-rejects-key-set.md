# 1519: One unsupported key rejected its whole key set

**Found by** a tester (a model) that compared the product with the standards, on release 0.5.0.

**How it showed.** After a rotation to a set that also had an ES512 or RSA-OAEP key, the removed key stayed valid, and the new one was refused.

**Cause.** The keys were parsed and converted into one result.

**Fix.** Each key is parsed by itself. One that cannot be used is skipped with a warning, and one whose `key_ops` exclude signatures silently. The file is parsed only when it changes, so the warning does not repeat.

**Test.** `test_key_set_applies_without_its_unsupported_keys` in tests/mqtt/test_mqtt_keys.py.
