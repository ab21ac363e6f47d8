# 1706: An empty CA file selected the default roots, and an absent one ended a client

**Found by** a tester (a model) of the clients, on release 0.5.0.

**How it showed.** The TypeScript client accepted a public CA's certificate while its CA file was empty. A reconnecting Python or TypeScript client failed permanently if the file was absent for a second.

**Cause.** Node.js takes an empty `ca` for none. Both reconnect loops took every error but `unavailable` for a rejected token.

**Fix.** The TypeScript client requires a certificate in the file, and takes only `undefined` for no file. Only `unauthorized` ends a reconnect.

**Test.** `test_empty_ca_file_does_not_select_the_certificates_of_the_system` and `test_client_reconnects_after_its_ca_file_was_absent` in sdk/conformance/test_tls.py.
