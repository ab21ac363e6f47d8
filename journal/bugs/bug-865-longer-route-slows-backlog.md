# 865: After its route has become longer, a member fetches slowly beside a distant sender

**Who found it.** A model that tested the fix of [855](bug-855-late-multicasts-stop-fetches.md), of which this is the rest.

**How it shows.** In the scenario of 855, the member's one-way delay rises by a constant 40 ms, without jitter. On an unlimited link it gets about 2,000 of 5,000 messages in 40 s, in 3 of 3 runs,
and the rest within 4 s once the distant sender stops. Nothing is lost. A member that restarts after the rise passes, and so does 11f5469, in one run each. So this is a regression.

**Cause (from the code).** `update_queueing_delay` absorbs a longer route at 0.24 ms per second, and `StandingQueues::add_sample` takes the constant excess for a standing queue.
By calculation, that lasts about 100 s for 40 ms, and 6 min for 100 ms.

**Fix.** [One mechanism for catching up](../catch-up.md) has replaced the code above.

**Test.** It is under `tests/catch_up`.
