# Bug 737: Shared handlers that send a reply ran twice at an orderly restart

**Found by.** A model that tested the API and the client libraries.

**How it showed.** Handlers worked for 1.5 s, sent a reply and acknowledged. After SIGTERM and a restart of their node, their messages were handled again.

**Cause.** A stopping node waited 7 s for the workers' releases, but took requests for only the first second. A later send waited for the next start, so its handler could not acknowledge in time.

**Fix.** The peer takes requests for as long as its drain waits for those acks. It hands over its roles meanwhile, so a stop takes no longer than before.

**Cost.** If a worker does not release its groups within the 7 s, the requests without a session that are in flight at that time end as unknown. Before, they were refused.

**Test.** The two `stopping_node_*` tests in crates/connection/tests/dispatcher/sharing.rs.
