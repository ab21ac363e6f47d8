# 1713: The clients trust different certificates, and a byte order mark stops a node

- **Found by** two testers (models), with real nodes.
- **Cause:** The PEM and JSON parsers do not skip the mark. Each client uses the verifier of its platform.
- **Fix:** The mark is removed before a file is parsed. **The differences between the verifiers stay open.**
- **Test:** tests/commands/test_byte_order_marks.py, and tests/access_control/test_client_certificates.py with two expected failures.
