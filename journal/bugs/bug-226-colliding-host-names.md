# Bug 226: Two host names with one hash counted as one host

**Found by.** A model that tested the core.

**How it showed.** Of three storage hosts, two had names with the same 32-bit hash. The replica target was 2, and one crash stopped the sends.

**Cause.** A host's ID was the hash of its name, and nothing compared the names.

**Fix.** The leader has the names, and gives a new storage host the next ID that no other has. Hosts that already share an ID keep it, because the peers of one
machine must never have two.

**Cost.** The leader holds each storage host's name once more. No format changes.

**Test.** `storage_hosts_whose_names_have_the_same_hash_count_separately` in crates/controller.
