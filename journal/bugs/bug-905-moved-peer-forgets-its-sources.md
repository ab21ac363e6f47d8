# 905: An admitted peer asked each named source for the directory only once

**How it showed.** After 20 nodes were restored from images at new addresses, one member stayed at "fetching the directory" for 53 s. Fifteen such restores did not show it again: all nodes were ready within 4 s (measured).

**Cause (from the code).** A peer with a stored directory dropped each source that the leader had named after one request. If those requests failed, it went on with the stale addresses of its directory, one every 2 s.

**Fix.** Until it has the version that admitted it, it asks the named sources in turn, as a peer without a directory does.

**Test.** `admitted_peer_whose_stored_addresses_are_stale_keeps_asking_the_named_source` in crates/cluster fails without the fix.
