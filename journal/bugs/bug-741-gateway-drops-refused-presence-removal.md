# Bug 741: The gateway kept a departed user online after a refused removal

**Found by.** A model that tested the clients and examples.

**How it showed.** A user left while the disk quota was full, or while the gateway was no member of the presence group, and stayed in the list.

**Cause.** The gateway did not retry `storage_full` or `not_member`, and removed its stale keys only at its start.

**Fix.** It retries a removal until it is saved or the group is gone. After each read of the state, it also makes its own keys match its open connections.

**Cost.** Two sends per second for each pending removal. A connection whose key was refused needs no removal.

**Test.** `test_gateway_removes_a_user_who_left_while_it_was_no_member` and `test_gateway_repairs_its_presence_keys_after_a_rejoin` in examples.
