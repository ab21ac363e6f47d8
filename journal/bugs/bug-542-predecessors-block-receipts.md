# Bug 542: The former members of a name's deleted groups blocked its receipts

**Found by.** A model that checked its record of clients' requests against the promises.

**How it showed.** Six deleted groups of a name had 240,000 absent former members. The receipts of the next group, which had two members, were refused as `overloaded`.

**Cause.** Memory does not tell which messages an archived former member was owed. Once one of the live group was archived, its receipts needed all of the name's, and those are limited to 200,000.

**Fix.** While its deleted groups put a name beyond that limit, a group keeps its own former members in memory, so its receipts need none from the archive.

**Cost.** Up to 200,000 former members of such a group stay in memory, which is what its receipts could have restored. Its reviews scan the archive.

**Limit.** Receipts are still refused if a group's own departures take its name beyond 200,000 archived peers within seven periods. The manual now states that limit.

**Test.** `former_members_of_deleted_groups_do_not_block_the_receipts_of_their_successor` in crates/shard/tests/host/absences.rs.
