//! Repeats in a successor the removals that a moving peer knows from the predecessor, before that peer is admitted.
//! Only then does the peer overwrite its old directory, so a crash loses none of them.

use super::{Leader, MAX_BATCH_ITEM_COUNT};
use crate::state::{State, find_peer};
use listcast_directory::control::{FromController, Sender, ToController};
use listcast_directory::{Change, DeltaError, Removal};

/// The limit on the hashes of lists that a leader remembers. A forgotten list is only sent again.
const MAX_INHERITED_HASH_COUNT: usize = 4096;

impl Leader {
    /// Plans the removals of the queued requests, and passes the requests that have none left on to the admissions.
    pub(super) fn plan_inherited_removals(&mut self, state: &State) -> Result<(), DeltaError> {
        let mut change_count = 0;
        while change_count < MAX_BATCH_ITEM_COUNT
            && let Some((sender, mut request)) = self.inheriting_admissions.pop_front()
        {
            let is_own_cluster = request.expected_cluster_id.is_none_or(|id| id == self.draft.directory.cluster_id());
            let inherited = request.inherited_removals.take();
            match inherited.filter(|inherited| is_own_cluster && !self.inherited_hashes.contains(&inherited.hash)) {
                None => _ = self.admissions.push_request(sender, ToController::Admit(request)),
                Some(inherited) if inherited.removals.is_empty() => self.request_removals(sender, request.nonce),
                Some(mut inherited) => {
                    while change_count < MAX_BATCH_ITEM_COUNT
                        && let Some(removal) = inherited.removals.pop()
                    {
                        change_count += usize::from(self.repeat_removal(state, removal));
                    }
                    self.draft.apply_changes()?;
                    if inherited.removals.is_empty() {
                        if self.inherited_hashes.len() >= MAX_INHERITED_HASH_COUNT {
                            self.inherited_hashes.clear();
                        }
                        self.inherited_hashes.insert(inherited.hash);
                    }
                    request.inherited_removals = Some(inherited);
                    self.inheriting_admissions.push_front((sender, request));
                }
            }
        }
        Ok(())
    }

    fn request_removals(&mut self, sender: Sender, nonce: u64) {
        self.draft.send_message(sender, FromController::SendRemovals { nonce });
    }

    /// Returns whether it has added a change.
    fn repeat_removal(&mut self, state: &State, removal: Removal) -> bool {
        let directory = &self.draft.directory;
        let (peer_id, change, is_needless) = match removal {
            Removal::Revocation(peer_id) => (peer_id, Change::Revoke { peer_id }, directory.is_revoked(&peer_id)),
            Removal::Decommission(version, peer_id) => {
                // A peer that an operator has moved may have joined groups since, which a decommission would end.
                let absence = state.tables.lifecycles.as_ref().and_then(|lifecycles| lifecycles.absences.get(&peer_id));
                let has_moved = match find_peer(directory, &peer_id) {
                    Some((_, record)) => record.incarnation > directory.restored_version(),
                    None => absence.is_some_and(|absence| absence.unjoined_clock.is_none()),
                };
                let is_known = state.tables.decommission_versions.get(&peer_id) >= Some(&version)
                    || directory.is_decommissioned(&peer_id);
                (peer_id, Change::Decommission { peer_id }, is_known || has_moved)
            }
        };
        if is_needless {
            return false;
        }
        // The restored disk of a peer that was removed after the backup may have the only copy of a shard.
        let has_role = |index| self.shards.loads.is_named(index) || directory.controllers().contains(&index);
        if directory.find_index(&peer_id).is_some_and(has_role) {
            tracing::warn!(%peer_id, ?removal, "the predecessor has removed a peer that has roles here; it stays");
            return false;
        }
        // It may have been an expiry, and only an operator can give the peer this cluster's secret. So it may join again.
        self.expiries.update.expired_peers.extend(matches!(removal, Removal::Decommission(..)).then_some(peer_id));
        self.roster.remove_peer(&mut self.draft, peer_id, change);
        true
    }
}
