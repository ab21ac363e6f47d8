# Bug 758: A closing shared worker kept all its groups, and their messages expired

**Found by.** A model that tested the client libraries after the fix of bug 705, which caused it.

**How it showed.** While a `close` waited 8 s for one handler, an idle worker got nothing. Groups with a retention of 3 s gave it `expired` gaps.

**Cause.** The libraries only delayed their `unsubscribe`. The node still gave the worker events and new groups, which it discarded.

**Fix.** A shared subscriber that starts with a `subscriber_id` and without credit is asked for all its groups, and gets none until it grants credit. A closed subscription with running handlers subscribes again in that way, so each group moves after its own handlers.

**Rejected.** A new command for it. A subscriber without credit cannot take an event, so a group that it is given only stalls.

**Cost.** One release per group at such a close. A client that gives a `subscriber_id` and `credit` 0 gets its share when it first grants credit, instead of when it subscribes.

**Test.** `test_closing_worker_keeps_only_the_groups_of_its_running_handlers` in sdk/conformance, and `worker_without_credit_is_asked_for_its_groups_and_gets_none_until_it_grants_some` in crates/connection.
Two planted bugs of sdk/conformance/test_mutations.py name the new text of the same lines.
