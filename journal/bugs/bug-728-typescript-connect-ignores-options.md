# Bug 728: TypeScript's `connect` accepted unknown options and wrong types

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** `timeout` was ignored, and `timeoutMs: "60000"` made a call hang.

**Cause.** `resolveLimits` checked nothing.

**Fix.** It uses the check of the other methods, and refuses a target that is missing or ambiguous.

**Cost.** None.

**Test.** "connect refuses unknown options and wrong types" in sdk/typescript/test.
