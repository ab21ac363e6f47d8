# 1814: `token revoke` with the token of another cluster revokes a local one

- **Found by** a tester (a model), with two real clusters. 0.5.0 has it too.
- **Cause:** The command took only the ID from the token, and IDs start at 1 in every cluster.
- **Fix:** It also sends a hash of the token's stored key, and the node refuses if its token has another. Authenticating with the token first was rejected, because an expired one could then not be revoked.
- **Test:** tests/access_control/test_foreign_tokens.py.
- **Cost:** One optional parameter of `DELETE /v1/tokens/{id}`.
