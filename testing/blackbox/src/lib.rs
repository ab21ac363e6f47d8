//! A black-box test of listcast: real node processes under faults and load, checked against the documented promises.
//!
//! This crate depends on no other crate of the workspace. It uses the `listcast` binary, HTTP, the JSON WebSocket and MQTT.
//! [`recorder`] writes a [`history`], and [`check`] reads nothing but histories.
//!
//! # The promises and their checks
//!
//! | [`check::Promise`] | promise | check |
//! |---|---|---|
//! | `Integrity` | A delivered message was sent, unchanged, by that sender to that group. | Each delivery matches an earlier call and its payload digest. |
//! | `OneOrder` | A group has one order, whose sequences skip only after a reboot, and which a recreated name never reuses. | No sequence has two messages, and only reboots and sends of unknown outcome account for unobserved sequences. The other checks see the history without its skips. |
//! | `Idempotency` | A retry with the same key or session counter takes effect at most once and returns the original sequence. | No message has two sequences, and no retry of a saved message is denied. |
//! | `Refusal` | A refused send has had and will have no effect. | No message whose attempts were all refused is delivered. |
//! | `RealTime` | An operation takes effect at one instant between its call and its return. A deposed primary answers no read. | Sends, creations, deletions and reads report no sequence below one observed before the call, and none that a later call received. |
//! | `SendOrder` | Send order is call order, pipelined and across restarts. An unknown send never follows a later one. | Sequences increase along a connection, and from each ended send to the sender's later calls. |
//! | `Membership` | A member receives nothing outside `first_sequence..=last_sequence`. Only members and admins send. | Each delivery, membership event and saved send lies in an interval in which the peer may have been a member. |
//! | `MembershipEvents` | Every `joined` and `left` arrives in the group's order, and once per subscription. | The events alternate, none first arrives after something later, and each acknowledged change has one. |
//! | `Denial` | `not_member`, `group_not_found` and `group_exists` are true, and so is each success. | Some order of the concurrent operations gives the reported state. |
//! | `Permission` | Only an admin deletes or purges a group or changes another peer's membership, and only an open group admits any peer. | Each such success, and each `forbidden`, fits a creation that can have been the current one. |
//! | `Delivery` | A saved send reaches every member, also after a leave, a deletion, a crash or a lost disk. An unknown send reaches all or none. | No subscription skips a sequence that the peer is owed, and at the end each is delivered or in a gap notice. |
//! | `ExactlyOnce` | Within a subscription nothing repeats, and it resumes after the cursor given. | Sequences increase strictly from the cursor. |
//! | `DurableAck` | An answered `ack` holds even if the node loses its disk. | A subscription without a cursor repeats nothing that an answered ack covers. |
//! | `Gap` | A gap notice comes only if something was missed, after a purge or a whole retention period without progress. | Each notice covers owed messages and follows such a purge or period, or lies below an earlier ack. |
//! | `Condition` | A send with `expected_sequence` is saved only as that sequence, and refused only if it would get another. | Each saved one has its sequence, and each `sequence_conflict` fits a last sequence that the group can have had. |
//! | `History` | A history returns every saved message, unless it was purged. | A page is consecutive, starts where it should, and says that it is the last only at the group's end. Its messages count as deliveries for `Integrity`, `OneOrder` and `Refusal`. |
//! | `CompactState` | The state of a compact group has each key's last value. | It equals the sends up to its `last_sequence`, which is not stale. `Delivery` demands each key's last value within each membership. |
//! | `Deletion` | Only its sender or an admin deletes a message, and no read that starts after the answer has its payload. | Each deleted message has its sender and an earlier deletion. Each answer fits the caller, and in a history, the purges. |
//! | `Backup` | A backup has everything that was acknowledged before it started. | The pages of a restored cluster pass `History`, `CompactState` and `Deletion` as reads during the backup, and have what a member had not acknowledged. |
//! | `HomeSite` | A prefix gets a site only if it has no group. Its shards serve without the site, and return to it. | Each success and each `group_exists` fits the groups' creations. The recorder observes the rest. |
//! | `Receipts` | Exactly the members of a message that have not acknowledged it are pending. | No pending peer is a non-member or has an answered ack, and each other member has sent an ack. |
//! | `Admins` | Exactly one replacement of the same `expected_admins` takes effect. | Each list has one successor, no read is stale or returns a refused list, and each conflict has a contender. |
//! | `Timeout` | Every operation ends within its timeout. | Each call has an answer within the timeout plus 10 s, not counting pauses. |
//! | `Recovery` | The cluster heals with no operator, within the recovery rule. | After the faults every peer saves a send, every group answers, and no shard is unavailable or under-replicated. |
//! | `SingleSubscriber` | A second subscriber is refused unless it says `takeover`, which ends the first. | Observed by the recorder. |
//! | `Process` | No disk content crashes a node. SIGTERM ends it within 10 s. A backlog is not held in memory. | Observed by the recorder: exits, and peak RSS against the backlog's size. |
//! | `Protocol` | Each request has one well-formed answer with a documented code. | Observed by the recorder. |
//!
//! A transient message need not arrive. One that does is checked for `Integrity`, `Refusal`, `SendOrder`, `Membership` and
//! `ExactlyOnce`, across all subscriptions of its receiver.
//!
//! The devices use MQTT, and move between the nodes. They are checked for `Integrity`, `OneOrder`, `Idempotency`,
//! `Refusal`, `SendOrder`, `Delivery`, `ExactlyOnce` and `Recovery`, in groups of their own. That includes their wills.
//!
//! A subscription may skip, without a gap notice, what the application has acknowledged since it subscribed, and what it
//! has acknowledged of a membership that has ended.
//!
//! The checks report only what no execution explains. Where operations are concurrent or an outcome is unknown, every
//! possibility counts. An operation of unknown outcome may take effect at any later time, until a later send of the same
//! caller to the same group, or a later change on the same connection, is acknowledged.

pub mod check;
mod client;
mod cluster;
mod devices;
pub mod faults;
pub mod history;
pub mod recorder;

/// Parses a duration on the command line, such as `100ms` or `24h`.
pub fn parse_duration(text: &str) -> Result<std::time::Duration, jiff::Error> {
    text.parse::<jiff::SignedDuration>()?.try_into()
}
