# 1115: Sessions that expire together take memory without a bound

- **Found by** a tester (a model), with real nodes. 100,000 sessions raised a replica from 225 MiB to over 700, with 133,000 running adoptions.
- **Cause:** The edge started an adoption for each offer, also for a repeated one.
- **Fix:** An edge runs one adoption per session and epoch, and at most 8,192. The primary repeats the other offers every 2 s, as before.
- **Test:** `offers_start_one_adoption_per_session_up_to_the_limit` in crates/edge.
- **Cost:** While 8,192 adoptions wait for a shard that is down, the node's other wills wait too.
