# 1008: A caller with a fixed window was refused when its payloads grew

**Found by.** A tester, which is a model.

**How it showed.** A caller with 1,000 unresolved sends went from payloads of 800 bytes to 4,000, and had about 3,290 of 13,000 refused.

**Cause.** Only the bytes of a backlog decided whether it keeps growing.

**Fix.** The number of sends must grow by half too, unless the backlog exceeds 30 MiB. A burst that takes over 400 ms to submit is still refused: until it ends, it looks exactly like an overload, which must be refused within that time.

**Cost.** None.

**Test.** `backlog_is_an_overload_if_its_sends_multiply_but_not_if_they_grow` in crates/member.
