//! Keeps a copy of a running member's disk out of the group, where two processes would promise for one member (rule 17).
//!
//! A process at the address of its predecessor has shown that the predecessor is gone. One at another address is not
//! listened to until the predecessor has left a query unanswered.

use crate::{Consensus, Origin, StateMachine};
use listcast_wire::{PeerId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A predecessor that has not answered within this time is replaced.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(1);
const QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// A challenge is forgotten this long after its last query, which exceeds the interval of a survey's rounds.
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(5);

/// For each node whose process is in doubt, the times of the first and the last unanswered query.
pub(crate) type Challenges = BTreeMap<PeerId, (Time, Time)>;

impl<M: StateMachine> Consensus<M> {
    /// Returns whether `origin` may speak for its node. If not, its predecessor is queried.
    pub(crate) fn check_takeover(&mut self, now: Time, origin: Origin) -> bool {
        let contact = self.environment.contacts.get_origin(&origin.peer_id);
        let admitted_address = self.get_log().and_then(|log| log.state.find_address(&origin.peer_id));
        let Some(known_address) = contact.map(|contact| contact.address).or(admitted_address) else { return true };
        let is_known = [Some(known_address), admitted_address].contains(&Some(origin.address))
            || contact.is_some_and(|contact| contact.process_key == origin.process_key);
        self.challenges.retain(|_, (_, query_time)| now - *query_time < CHALLENGE_LIFETIME);
        let challenge = self.challenges.get(&origin.peer_id).copied();
        if is_known || challenge.is_some_and(|(start_time, _)| now - start_time >= CHALLENGE_TIMEOUT) {
            self.challenges.remove(&origin.peer_id);
            return true;
        }
        if challenge.is_none_or(|(_, query_time)| now - query_time >= QUERY_INTERVAL) {
            self.challenges.insert(origin.peer_id, (challenge.map_or(now, |(start_time, _)| start_time), now));
            self.send_query(known_address, 0, None);
        }
        false
    }
}
