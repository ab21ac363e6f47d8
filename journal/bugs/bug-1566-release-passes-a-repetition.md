# 1566: The PUBREL of a purged delivery passes that of an earlier one

- **Found by** the simulator (`--mqtt`, seed 278). A client that passes messages on at their PUBRELs reordered them.
- **Cause:** An open delivery that is not repeated got its PUBREL at once, while an earlier, repeated one waited for its PUBREC.
- **Fix:** Its PUBREL waits for that PUBREC. New deliveries wait too, because the client still holds the identifier.
- **Test:** `release_of_an_abandoned_delivery_follows_that_of_an_earlier_one` in crates/mqtt, and the simulator's checker without its exception.
- **Cost:** One round trip in that case.
