//! The notices that follow an accepted loss.

use std::collections::BTreeSet;

use super::{Promise, Violation};
use crate::history::{History, Observation, PeerNumber, Stamp};

/// One run of `listcast cluster recover --accept-data-loss` that has given something up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptedLoss {
    /// When the operator started the procedure.
    pub start: Stamp,
    /// The peers that had been admitted by then, and so may have had a membership that is undone.
    pub admitted_peers: BTreeSet<PeerNumber>,
    /// The number of peers at its end. No later peer can have lost anything.
    pub peer_count: usize,
}

/// Returns whether an accepted loss explains a `long_absence` of `peer` at `stamp`.
pub(super) fn may_have_lost_membership(history: &History, peer: PeerNumber, stamp: Stamp) -> bool {
    history.accepted_losses.iter().any(|loss| loss.start < stamp && peer < loss.peer_count)
}

/// Fails unless each of `complete_peers` has got `long_absence` after each loss that may have undone one of its joins.
pub(super) fn check_loss_notices(history: &History, complete_peers: &[PeerNumber]) -> Result<(), Violation> {
    for loss in &history.accepted_losses {
        let notices = history.records.iter().filter(|record| record.observation == Observation::LongAbsence);
        let notified_peers =
            BTreeSet::from_iter(notices.filter(|record| record.stamp > loss.start).map(|record| record.peer));
        let is_missed = |peer: &&PeerNumber| loss.admitted_peers.contains(peer) && !notified_peers.contains(peer);
        if let Some(peer) = complete_peers.iter().find(is_missed) {
            return Promise::SavedIsDelivered.fail(format!("peer {peer} has got no long_absence after {loss:?}"));
        }
    }
    Ok(())
}
