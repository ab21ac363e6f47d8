# Bug 774: A shared worker got a gap for messages that it had received

**Found by.** A model that tested the client libraries and commands.

**How it showed.** A worker had read 1 to 3. After a purge of 1 to 4 and a reconnect, it got the gap 1 to 4.

**Cause.** A shared subscription resumes after the acks, and the libraries dropped only the events that they had delivered whole.

**Fix.** They remove the delivered sequences from a gap.

**Test.** `test_gap_after_a_reconnect_omits_the_messages_of_running_handlers` in sdk/conformance.
