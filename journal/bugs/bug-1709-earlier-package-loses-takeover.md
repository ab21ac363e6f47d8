# 1709: With a package of 0.4.0 or earlier, a replaced subscriber ends its successor

- **Found by** two testers (models), with real nodes.
- **Cause:** Those packages send `resume` before a repeated `subscribe`. Since 0.5.0 the node answers that unknown `op` with an error that has no `id`, which they ignore, and then takes the `subscribe` for a new one.
- **Fix:** An unknown `op` without an `id` fails the connection's next `subscribe`, as an invalid page of cursors does. So the application of such a package gets `invalid_request` at its first reconnect. Serving `resume` again was rejected: earlier packages get no code of their own. `clock` before the admission already ends with an error.
- **Test:** tests/upgrades/test_earlier_packages.py. It demands that the replaced subscriber gets an error and no subscription, and that its successor, which has the current package, resumes.
- **Cost:** Such a package must be replaced together with its node, as the changelog says.
