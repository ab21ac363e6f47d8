# 1220: After a common hang, hung followers were replaced late

- **Found by** a tester, which is a model. The fix of 1218 caused it.
- **How it showed:** All disks hung for 40 s, and those of both followers stayed hung. Sends then failed for another 86 s beside two healthy spare hosts, against 25 s before. That happened in 6 of 13 runs.
- **Cause:** The timeout for a follower was three times the primary's last sync, without a limit, and the blocked shard synced nothing more.
- **Fix:** That term is at most 12 s. Slower syncs serve no call within its default timeout anyway.
- **Test:** tests/availability/test_hung_followers.py. It failed in two of three runs without the fix, and in none of four with it.
