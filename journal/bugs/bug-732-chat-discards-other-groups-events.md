# Bug 732: The chat example discarded `joined` and `left` of the peer's other groups

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** After a run of the chat, `listen` printed neither for another group.

**Cause.** The TypeScript and Python libraries acknowledged each membership event when it was read, before the example's filter.

**Fix.** Both have Rust's `acks_membership_events`. The four examples that filter by group turn it off.

**Cost.** None.

**Test.** `test_chat_leaves_the_membership_events_of_other_groups` in examples.
