# 1713: The clients trust different certificates, and a byte order mark stops a node

- **Found by** two testers (models), with real nodes.
- **Cause:** The PEM and JSON parsers do not skip the mark. Each client uses the verifier of its platform.
- **Fix:** The mark is removed before a file is parsed. Python and TypeScript allow partial chains, as Rust does, and TypeScript reads the system's bundle.
- **Open:** rustls-webpki refuses an issued certificate with `CA:TRUE` before it checks a signature, and has no option for that. Accepting it takes a path builder of our own, or a patched copy of the certificate with substituted bytes for the signature. Both put unreviewed code into the verifier to avoid a refusal. Refusing it in the other clients would stop deployments that work.
- **Test:** tests/commands/test_byte_order_marks.py, and tests/access_control/test_client_certificates.py with one expected failure.
