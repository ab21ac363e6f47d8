//! Repeats in a successor what a moving peer knows from the predecessor, before that peer is admitted. Only then does
//! the peer overwrite its old directory, so a crash loses nothing of it. See `journal/successor-inheritance.md`.

use super::draft::Draft;
use super::{Leader, MAX_BATCH_ITEM_COUNT};
use crate::state::{Predecessor, State, find_peer};
use listcast_directory::control::{FromController, Sender, ToController};
use listcast_directory::{
    Change, DeferredHome, DeltaError, Homes, InheritedDirectory, InheritedTenancy, Namespace, ProposalOutcome,
    ProtocolVersion, Release, Removal, TenancyChange,
};
use listcast_wire::{DirectoryVersion, PeerId};
use std::collections::BTreeSet;

/// The limit on the hashes of lists that a leader remembers. A forgotten list is only sent again.
const MAX_INHERITED_HASH_COUNT: usize = 4096;

enum MergeProgress {
    Complete,
    NeedsTenancy,
    NeedsNextBatch,
}

/// How the history on the disk of a moving peer relates to this cluster's.
#[derive(Clone, Copy)]
enum HistoryRelation {
    /// This cluster descends from it.
    Ancestor,
    /// It is another successor, which a peer of this cluster's predecessor has joined. Its decommissions do not count,
    /// because they include the peers that have just not moved there.
    Sibling,
    /// It is another successor, and nothing shows that it has been in real use.
    Rehearsal,
}

impl Leader {
    /// `restored_version` identifies the history on the disk of `peer_id`.
    fn classify_history(&self, state: &State, restored_version: DirectoryVersion, peer_id: PeerId) -> HistoryRelation {
        let directory = &self.draft.directory;
        if restored_version == 0
            || state.tables.predecessor.is_some_and(|predecessor| predecessor.restored_version == restored_version)
            || directory.tenancy().find_origin_revision(restored_version).is_some()
        {
            HistoryRelation::Ancestor
        } else if self.has_joined(state, peer_id) == Some(false) {
            HistoryRelation::Sibling
        } else {
            HistoryRelation::Rehearsal
        }
    }

    /// Returns whether `peer_id` has been admitted since this successor's start, or `None` if it is unknown.
    fn has_joined(&self, state: &State, peer_id: PeerId) -> Option<bool> {
        match find_peer(&self.draft.directory, &peer_id) {
            Some((_, record)) => Some(record.incarnation > self.draft.directory.restored_version()),
            None => Some(state.tables.lifecycles.as_ref()?.absences.get(&peer_id)?.unjoined_clock.is_none()),
        }
    }

    /// Plans the removals of the queued requests, and passes the requests that have none left on to the admissions.
    pub(super) fn plan_inherited_removals(&mut self, state: &State) -> Result<(), DeltaError> {
        let mut change_count = 0;
        while change_count < MAX_BATCH_ITEM_COUNT
            && let Some((sender, mut request)) = self.inheriting_admissions.pop_front()
        {
            let is_own_cluster = request.expected_cluster_id.is_none_or(|id| id == self.draft.directory.cluster_id());
            if let Some(inherited) = request.inherited_directory.take().filter(|_| is_own_cluster) {
                let relation = self.classify_history(state, inherited.restored_version, sender.peer_id);
                let progress = match (relation, state.tables.predecessor) {
                    (HistoryRelation::Rehearsal, _) | (_, None) => MergeProgress::Complete,
                    (_, Some(predecessor)) if predecessor.restored_version == inherited.restored_version => {
                        self.merge_directory(state, predecessor, &inherited, request.is_storage)?
                    }
                    (_, Some(predecessor)) => self.merge_sibling_directory(state, predecessor, &inherited)?,
                };
                match progress {
                    MergeProgress::Complete => {
                        request.inherited_removals = request.inherited_removals.and_then(|removals| match relation {
                            HistoryRelation::Ancestor => Some(removals),
                            HistoryRelation::Sibling => removals.into_revocations(),
                            HistoryRelation::Rehearsal => None,
                        });
                    }
                    MergeProgress::NeedsTenancy => {
                        self.request_removals(sender, request.nonce);
                        continue;
                    }
                    MergeProgress::NeedsNextBatch => {
                        request.inherited_directory = Some(inherited);
                        self.inheriting_admissions.push_front((sender, request));
                        break;
                    }
                }
            }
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

    /// Plans one batch of what `inherited` has and this cluster lacks.
    fn merge_directory(
        &mut self,
        state: &State,
        predecessor: Predecessor,
        inherited: &InheritedDirectory,
        is_storage: bool,
    ) -> Result<MergeProgress, DeltaError> {
        if !predecessor.is_backup && self.plan_inherited_activation(inherited.active_version) {
            self.draft.apply_changes()?;
            return Ok(MergeProgress::NeedsNextBatch);
        }
        // Only a storage peer's disk shows that the shards' logs are as late as its homes, which would hide older groups.
        let includes_homes = is_storage && !predecessor.is_backup;
        let merged_revision =
            if includes_homes { self.inherited_homes_revision } else { self.inherited_tenancy_revision };
        if inherited.tenancy_revision <= predecessor.tenancy_revision.max(merged_revision) {
            return Ok(MergeProgress::Complete);
        }
        let Some(tenancy) = &inherited.tenancy else { return Ok(MergeProgress::NeedsTenancy) };
        if !(includes_homes && self.plan_inherited_homes(tenancy)) {
            self.plan_inherited_tenancy(state, predecessor, tenancy, inherited.active_version, false);
        }
        if !self.draft.changes.is_empty() {
            self.draft.apply_changes()?;
            return Ok(MergeProgress::NeedsNextBatch);
        }
        self.inherited_tenancy_revision = self.inherited_tenancy_revision.max(inherited.tenancy_revision);
        if includes_homes {
            self.inherited_homes_revision = inherited.tenancy_revision;
            self.defer_missing_homes(state, tenancy);
        }
        Ok(MergeProgress::Complete)
    }

    /// Like [`Self::merge_directory`], for the directory of another successor or of an earlier ancestor.
    fn merge_sibling_directory(
        &mut self,
        state: &State,
        predecessor: Predecessor,
        inherited: &InheritedDirectory,
    ) -> Result<MergeProgress, DeltaError> {
        let origin_revision = self.draft.directory.tenancy().find_origin_revision(inherited.restored_version);
        let merged_revision = self.sibling_tenancy_revisions.get(&inherited.restored_version).copied();
        if (origin_revision.is_none() && inherited.active_version < 6)
            || merged_revision.max(origin_revision) >= Some(inherited.tenancy_revision)
        {
            return Ok(MergeProgress::Complete);
        }
        let Some(tenancy) = &inherited.tenancy else { return Ok(MergeProgress::NeedsTenancy) };
        if let Some(tenancy_revision) =
            origin_revision.or_else(|| tenancy.find_fork_revision(self.draft.directory.tenancy()))
        {
            let origin = Predecessor { tenancy_revision, ..predecessor };
            let is_older = origin_revision.is_none() && tenancy_revision < predecessor.tenancy_revision;
            self.plan_inherited_tenancy(state, origin, tenancy, inherited.active_version, is_older);
        }
        if !self.draft.changes.is_empty() {
            self.draft.apply_changes()?;
            return Ok(MergeProgress::NeedsNextBatch);
        }
        if self.sibling_tenancy_revisions.len() >= MAX_INHERITED_HASH_COUNT {
            self.sibling_tenancy_revisions.clear();
        }
        self.sibling_tenancy_revisions.insert(inherited.restored_version, inherited.tenancy_revision);
        Ok(MergeProgress::Complete)
    }

    /// Plans the next step towards the activation of `version`, and returns whether there is one. The predecessor's
    /// outdated processes have ended. An outdated one that runs in this cluster prevents it, as it does the command.
    fn plan_inherited_activation(&mut self, version: ProtocolVersion) -> bool {
        let directory = &self.draft.directory;
        if version <= directory.active_version() || !Release::CURRENT.protocols.contains(version) {
            return false;
        }
        let outdated = directory.iter_outdated_peers(version).map(|(index, record)| record.get_endpoint(index));
        let outdated = Vec::from_iter(outdated);
        if outdated.iter().any(|endpoint| endpoint.incarnation > directory.restored_version()) {
            tracing::warn!(
                version,
                "the predecessor's state needs a protocol version that a live peer does not support"
            );
            return false;
        }
        for &endpoint in outdated.iter().take(MAX_BATCH_ITEM_COUNT) {
            self.roster.mark_down(&mut self.draft, endpoint);
        }
        !outdated.is_empty() || self.activate_version(version).is_ok()
    }

    /// Returns whether it has added a change.
    fn plan_inherited_homes(&mut self, inherited: &InheritedTenancy) -> bool {
        let directory = &self.draft.directory;
        if let Some(homes) = inherited.find_later_homes(directory) {
            // A shard that has served may have new groups with those prefixes, which a move would hide.
            let mut members = self.shards.assignments.values().flat_map(|assignment| assignment.get_members());
            let has_served = members.any(|member| member.incarnation > directory.restored_version());
            if !has_served && directory.is_version_6_active() {
                self.draft.changes.push(Change::InheritHomes(homes.into()));
                return true;
            }
            // No change of an earlier version adds a site without a peer.
            if !has_served && self.plan_inherited_activation(6) {
                return true;
            }
        }
        false
    }

    fn defer_missing_homes(&mut self, state: &State, inherited: &InheritedTenancy) {
        let added_homes = &mut self.draft.batch.deferred_homes;
        let prefixes = state.tables.deferred_homes.iter().chain(&*added_homes).map(|home| home.namespace.prefix);
        let prefixes = BTreeSet::from_iter(prefixes);
        let homes = inherited.list_missing_homes(&self.draft.directory).into_iter();
        let new_homes = homes.filter(|home| !prefixes.contains(&home.namespace.prefix));
        added_homes.extend(new_homes.take(Homes::MAX_PREFIX_COUNT.saturating_sub(prefixes.len())));
    }

    /// Plans the next step for the first deferred home. Its proposal fails if the prefix has a name in another range.
    pub(super) fn plan_deferred_home(&mut self, state: &State) -> Result<(), DeltaError> {
        let Some(home) = state.tables.deferred_homes.first() else { return Ok(()) };
        self.draft.apply_changes()?;
        let Draft { directory, changes, batch, .. } = &mut self.draft;
        let (tenancy, Namespace { id, prefix, .. }) = (directory.tenancy(), home.namespace);
        let site = directory.find_site(&home.site_name);
        if tenancy.proposal().is_some() || site.is_none() || !directory.is_version_5_active() {
            return Ok(());
        }
        let namespace = Namespace { id: tenancy.revision() + 1, site, ..home.namespace };
        let creation = TenancyChange::SetNamespace(namespace);
        if home.is_present(directory) {
            if home.is_deleted && tenancy.namespaces().get(&prefix).is_some_and(|other| other.id == id) {
                changes.push(Change::Tenancy(TenancyChange::DeleteNamespace(prefix).into()));
            }
            batch.finished_home = Some(prefix);
        } else if tenancy.find_outcome(id) == Some(ProposalOutcome::PrefixInUse)
            || tenancy.check_change(&creation).is_err()
        {
            tracing::error!(
                ?prefix,
                site = home.site_name,
                "a group or a namespace has this prefix, so the predecessor's groups with it stay unreachable"
            );
            batch.finished_home = Some(prefix);
        } else if directory.iter_shards().all(|(shard, _)| directory.get_primary(shard).is_some()) {
            changes.push(Change::Tenancy(creation.into()));
            batch
                .deferred_homes
                .push(DeferredHome { namespace: Namespace { site: None, ..namespace }, ..home.clone() });
        }
        self.draft.apply_changes()
    }

    /// `active_version` is that of the directory that has `inherited`. It `is_older` if it has started from an earlier state
    /// than this cluster.
    fn plan_inherited_tenancy(
        &mut self,
        state: &State,
        predecessor: Predecessor,
        inherited: &InheritedTenancy,
        active_version: ProtocolVersion,
        is_older: bool,
    ) {
        let directory = &self.draft.directory;
        if !directory.is_version_5_active() {
            return;
        }
        let Predecessor { tenancy_revision, last_kick_time_ms, .. } = predecessor;
        // The activation of version 6 replaces each directory that has lost its tenancy.
        let is_damaged =
            active_version < 6 && inherited.has_lost_changes(directory.tenancy(), tenancy_revision, last_kick_time_ms);
        let is_needed = |change: &TenancyChange| match change {
            // A history from an older state has the kicks that the predecessor has forgotten since.
            TenancyChange::KickUser(_, time_ms) if is_older && *time_ms <= last_kick_time_ms => false,
            // The committed directory still has a kick that this batch forgets.
            TenancyChange::KickUser(user, time_ms) => {
                state.tables.forgotten_kicks.get(user).max(state.directory.tenancy().kicks().get(user)) < Some(time_ms)
            }
            _ => !is_damaged,
        };
        let changes = inherited.iter_missing_changes(directory.tenancy(), tenancy_revision).filter(is_needed);
        self.draft.changes.extend(changes.take(MAX_BATCH_ITEM_COUNT).map(|change| Change::Tenancy(change.into())));
    }

    /// Repeats each deferred revocation that an operator's command could make now. It must follow the commands.
    pub(super) fn plan_deferred_revocations(&mut self, state: &State, voters: &[PeerId]) -> Result<(), DeltaError> {
        for &peer_id in &state.tables.deferred_revocations {
            let index = self.draft.directory.find_index(&peer_id);
            if !self.draft.directory.is_revoked(&peer_id)
                && index.is_none_or(|index| self.check_quorums_without(index, voters).is_ok())
                && self.check_expired_peer(state, peer_id)
            {
                if self.dismiss_needed_voter(peer_id, voters).is_err() {
                    self.deferred.clear_retry_time(&peer_id);
                    break;
                }
                self.record_holder_removal(peer_id);
                self.roster.remove_peer(&mut self.draft, peer_id, Change::Revoke { peer_id });
                self.draft.apply_changes()?;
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
                let has_moved = self.has_joined(state, peer_id) == Some(true);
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
        // It may also have the only copy of a sealed segment. A decommissioned peer can return with that.
        let may_hold_segments = matches!(removal, Removal::Revocation(_))
            && find_peer(directory, &peer_id).is_some_and(|(_, record)| record.is_storage)
            && self.shards.iter_sealed_shards().next().is_some();
        if may_hold_segments || directory.find_index(&peer_id).is_some_and(has_role) {
            tracing::warn!(%peer_id, ?removal, "the predecessor has removed a peer that has roles here");
            let deferred = &mut self.draft.batch.deferred_revocations;
            let is_deferred = state.tables.deferred_revocations.contains(&peer_id) || deferred.contains(&peer_id);
            deferred.extend((matches!(removal, Removal::Revocation(_)) && !is_deferred).then_some(peer_id));
            return false;
        }
        // It may have been an expiry, and only an operator can give the peer this cluster's secret. So it may join again.
        self.expiries.update.expired_peers.extend(matches!(removal, Removal::Decommission(..)).then_some(peer_id));
        self.roster.remove_peer(&mut self.draft, peer_id, change);
        true
    }
}
