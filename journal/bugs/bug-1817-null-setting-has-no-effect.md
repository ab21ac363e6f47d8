# 1817: A PATCH with null succeeds without an effect

- **Found by** a model, in the [audit of the routes](../audit-of-commands.md).
- **How it showed:** `GET /v1/cluster/settings` reports a peer expiry that is off as null. A PATCH with that null answered 200, and peers went on expiring. A null for a namespace's `site` answered 200 too.
- **Cause:** Both fields took null for an absent value, unlike the other settings that can be off.
- **Fix:** Null turns the expiry off. For a namespace that has a site, it is refused like any other change of that.
- **Test:** tests/commands/test_null_settings.py.
