# 804: On a minority side, new sends ended as unknown for the whole partition

**Who found it.** A model, testing the documented caveats on real processes.

**How it showed.** A member that was cut off with one or two of five storage nodes stayed ready, and every send was unknown after its timeout.

**Cause.** A sender transmitted each new call whatever had become of the earlier ones, and the pong of any primary or controller ended its reachability check.

**Fix.** - A shard that answers nothing for 2 s after a call is *silent*. The sender holds new writes back and probes it, so their timeout is a refusal. Only a commit answers a probe.
  With 1 s, the model of 1,000 senders at twice the capacity had refusals after its overload, because the queue alone took 1.8 s.
- A primary without a commit for 2 s drops calls, and says so. The sender then counts the call as not transmitted, but only if it was transmitted once.
- A pong says whether its sender is a controller with a leader or a primary that has committed within 15 s. An idle primary that is pinged commits an empty entry
  every 5 s, unless it follows a leader. Other pongs only postpone the isolation to about 12 s, which outlasts an election.

**Cost.** The first write after an outage of over 2 s waits for a probe's commit. An outage of all quorums that lasts over about 12 to 27 s makes nodes not ready, and they then refuse at once
instead of waiting for a longer timeout. Three new messages between peers.

**Test.** `minority_side_refuses_new_calls_and_is_not_ready` in `testing/sim/tests/scripted/partitions.rs`, which fails without the fix, and two tests beside it that a short outage is only a delay and that
a healthy shard keeps its members ready without a leader. `timeouts_do_not_release_more_calls_to_a_silent_shard` in `crates/member/src/calls/tests.rs` now allows no call instead of 99.
