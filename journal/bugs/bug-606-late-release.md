# Bug 606: A late `release` lost messages

**Found by.** A model that tested the node's API.

**How it showed.** A holder that answered after 63 s got message 6 after 1, and its ack discarded 2 to 5.

**Cause.** After 60 s the group went back to the same worker, which dropped the repeated events as the release demands. Its answer was then ignored. The end of a membership cancelled a release in the same way.

**Fix.** Each worker keeps the releases that it has not answered, and is no candidate for those groups. The timeout only lets another worker have them.

**Cost.** A sole worker that never answers gets no more events of that group.

**Rejected.** Rewinding again at the late answer. An event that is in flight at that time would arrive after it, and its ack would cover the dropped ones.

**Test.** `holder_gets_no_event_of_a_group_until_it_has_answered_the_release` and `overdue_group_moves_to_a_later_worker_and_stays_there` in crates/connection/tests/dispatcher/sharing.rs.
