# A keyed retry whose session cannot decide it

**Problem.** A client repeated a saved send with its idempotency key during a failover, and a later request of its session took effect first. The retry was refused as `superseded`,
so the application could conclude that the message was not saved. A retry in an expired session ended as unknown, although its key was known too.

**Decision.** Both refusals say only that this attempt must not take effect. So the shard first reads the key's row, and an equal saved send gives the result. Otherwise the refusal stands.

**Rejected.** Logging that result under the session would start a new record of an expired session, and its other retries could then take effect twice. The entry has no session,
and a further retry reads the key again.

**Test.** tests/exactly_once/test_keyed_retries.py.
