# 1713: The clients trust different certificates, and a byte order mark stops a node

- **Found by** two testers (models), with real nodes.
- **Cause:** The PEM and JSON parsers do not skip the mark. Each client uses the verifier of its platform.
- **Fix:** The mark is removed before a file is parsed. Python and TypeScript allow partial chains, as Rust does, and TypeScript reads the system's bundle.
- **`CA:TRUE`:** rustls-webpki refuses an issued certificate with that flag before it checks a signature, and has no option for that. It now gets a copy with that one byte cleared, and verifies the issuer's signature over the original bytes (crates/tls/src/ca_leaf.rs). So every other check stays the library's. This path runs only after that refusal.
- **Not chosen:** A path builder of our own would repeat the library's checks. Refusing such certificates in the other clients would stop deployments that work.
- **Test:** tests/commands/test_byte_order_marks.py, and tests/access_control/test_client_certificates.py, where all three clients also refuse such a certificate with five kinds of defect.
