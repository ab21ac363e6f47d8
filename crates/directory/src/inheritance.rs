//! What a successor takes from the directories of the peers that move to it, because it may start from an older log.
//! See `journal/successor-inheritance.md`.

use crate::directory::Contents;
use crate::{Directory, Homes, Namespace, ProtocolVersion, Tenancy, TenancyChange};
use listcast_wire::{DirectoryVersion, impl_serde_as_tagged};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The summary of a predecessor's directory on the disk of a moving peer.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct InheritedDirectory {
    /// Its [`Directory::restored_version`], which identifies its history.
    #[n(0)]
    pub restored_version: DirectoryVersion,
    /// Its [`Directory::active_version`].
    #[n(1)]
    pub active_version: ProtocolVersion,
    /// Its [`Tenancy::revision`].
    #[n(2)]
    pub tenancy_revision: u64,
    /// Absent until the leader has asked for it.
    #[n(3)]
    pub tenancy: Option<Box<InheritedTenancy>>,
}

/// The tenancy of a predecessor's directory.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct InheritedTenancy {
    #[n(0)]
    tenancy: Tenancy,
    /// The names of [`Homes::sites`]. The successor may have given them other IDs, or none.
    #[n(1)]
    site_names: Vec<String>,
}

/// The homes of a predecessor, which replace those of its successor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct InheritedHomes {
    #[n(0)]
    homes: Homes,
    /// The names of [`Homes::sites`].
    #[n(1)]
    site_names: Vec<String>,
    /// The namespaces that have a site.
    #[n(2)]
    namespaces: Vec<Namespace>,
}

/// A predecessor's home that a successor can no longer adopt unchecked. It repeats the proposal of the namespace instead.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DeferredHome {
    /// It has no site, and the ID of the successor's last proposal of it, or 0.
    #[n(0)]
    pub namespace: Namespace,
    /// The name of its site.
    #[n(1)]
    pub site_name: String,
    /// Whether the predecessor has deleted the namespace, whose groups keep the home.
    #[n(2)]
    pub is_deleted: bool,
}

impl_serde_as_tagged!(InheritedDirectory, InheritedHomes, DeferredHome);

impl DeferredHome {
    /// Returns whether the prefix has this home in `directory`.
    pub fn is_present(&self, directory: &Directory) -> bool {
        let index = directory.find_site(&self.site_name).and_then(|site| directory.homes().find_index(site));
        directory.homes().find_home(&self.namespace.prefix).is_some_and(|home| Some(home.index) == index)
    }
}

impl InheritedDirectory {
    /// Summarizes `directory`, with its tenancy if `includes_tenancy` is true.
    pub fn new(directory: &Directory, includes_tenancy: bool) -> Self {
        let copy_tenancy = || {
            let site_names = directory.homes().sites().iter().filter_map(|&site| directory.get_site_name(site));
            let site_names = site_names.map(str::to_owned).collect();
            Box::new(InheritedTenancy { tenancy: Tenancy::clone(directory.tenancy()), site_names })
        };
        Self {
            restored_version: directory.restored_version(),
            active_version: directory.active_version(),
            tenancy_revision: directory.tenancy().revision(),
            tenancy: includes_tenancy.then(copy_tenancy),
        }
    }
}

impl InheritedTenancy {
    /// Iterates over the revocations and kicks that `successor` lacks. Its history and this one have the same changes up
    /// to `shared_revision`, which must not exceed this one's revision.
    pub fn iter_missing_changes(
        &self,
        successor: &Tenancy,
        shared_revision: u64,
    ) -> impl Iterator<Item = TenancyChange> {
        let shared_ids = successor.tokens().range(..=shared_revision).map(|(&id, _)| id);
        let revoked_ids = shared_ids.filter(|id| !self.tenancy.tokens().contains_key(id));
        let kicks = self.tenancy.kicks().iter();
        let later_kicks =
            kicks.clone().filter(|(user, time_ms)| successor.kicks().get(*user).is_some_and(|old| old < time_ms));
        let new_kicks = kicks.filter(|(user, _)| !successor.kicks().contains_key(*user));
        let new_kicks = new_kicks.take(Tenancy::MAX_KICK_COUNT.saturating_sub(successor.kicks().len()));
        let kicks = later_kicks.chain(new_kicks).map(|(&user, &time_ms)| TenancyChange::KickUser(user, time_ms));
        revoked_ids.map(TenancyChange::RevokeToken).chain(kicks)
    }

    /// Returns the revision up to which it has the changes of `successor`, if both have succeeded the same cluster.
    pub fn find_fork_revision(&self, successor: &Tenancy) -> Option<u64> {
        self.tenancy.find_fork_revision(successor)
    }

    /// Returns whether it contradicts the IDs of the tenancy of `shared_revision`, or differs from that in more changes than
    /// its revision has counted since. Release 0.4.0 has then dropped its earlier changes, so an absent token need not be
    /// revoked. `shared_kick_time_ms` is the time of the latest kick in that revision.
    pub fn has_lost_changes(&self, successor: &Tenancy, shared_revision: u64, shared_kick_time_ms: u64) -> bool {
        let (tokens, kicks) = (self.tenancy.tokens(), self.tenancy.kicks());
        // One creation can remove many expired tokens.
        let last_creation_ms = tokens.values().map(|token| token.created_at_ms).max().unwrap_or_default();
        let shared_tokens = successor.tokens().range(..=shared_revision);
        let shared_ids = BTreeMap::from_iter(shared_tokens.clone().map(|(id, token)| (token.stored_key, id)));
        let has_shifted_id = tokens.iter().any(|(id, token)| match shared_ids.get(&token.stored_key) {
            Some(&shared_id) => shared_id != id,
            None => *id <= shared_revision && successor.tokens().contains_key(id),
        });
        let namespaces = self.tenancy.namespaces();
        let shared_namespaces = successor.namespaces().values().filter(|next| next.id <= shared_revision);
        let absent_namespaces =
            shared_namespaces.filter(|next| namespaces.get(&next.prefix).is_none_or(|other| other.id != next.id));
        let absent_tokens =
            shared_tokens.filter(|(id, token)| !tokens.contains_key(id) && !token.is_expired(last_creation_ms));
        let change_count = absent_tokens.count()
            + tokens.keys().filter(|&&id| id > shared_revision).count()
            + absent_namespaces.count()
            + namespaces.values().filter(|next| next.id > shared_revision).count()
            + kicks.values().filter(|&&time_ms| time_ms > shared_kick_time_ms).count();
        has_shifted_id || change_count as u64 > self.tenancy.revision().saturating_sub(shared_revision)
    }

    /// Returns the moves of prefixes in their order, from the first one that `successor` lacks.
    pub fn list_missing_homes(&self, successor: &Directory) -> Vec<DeferredHome> {
        let homes = self.tenancy.homes();
        let create_home = |(prefix, index)| {
            let mut sites = homes.sites().iter().zip(&self.site_names);
            let (&site, site_name) = sites.find(|(site, _)| homes.find_index(**site) == Some(index))?;
            let namespace = self.tenancy.namespaces().get(&prefix).filter(|next| next.site == Some(site));
            let is_deleted = namespace.is_none();
            let namespace = Namespace { id: 0, prefix, site: None, ..namespace.copied().unwrap_or_default() };
            Some(DeferredHome { namespace, site_name: site_name.clone(), is_deleted })
        };
        homes.list_moves().into_iter().filter_map(create_home).skip_while(|home| home.is_present(successor)).collect()
    }

    /// Returns the homes if they have more moves than those of `successor`, and it has room for their sites.
    pub fn find_later_homes(&self, successor: &Directory) -> Option<InheritedHomes> {
        let homes = self.tenancy.homes();
        let is_later = homes.move_count() > successor.homes().move_count()
            && homes.sites().len() == self.site_names.len()
            && successor.site_count() + self.site_names.len() <= Directory::MAX_SITE_COUNT;
        is_later.then(|| InheritedHomes {
            homes: homes.clone(),
            site_names: self.site_names.clone(),
            namespaces: self.tenancy.namespaces().values().filter(|next| next.site.is_some()).copied().collect(),
        })
    }
}

impl Contents {
    pub(crate) fn inherit_homes(&mut self, InheritedHomes { homes, site_names, namespaces }: &InheritedHomes) {
        let sites = Vec::from_iter(site_names.iter().map(|name| self.intern_site(name)));
        let convert_site = |old| homes.sites().iter().zip(&sites).find(|(site, _)| **site == old).map(|(_, new)| *new);
        let namespaces = namespaces.iter().map(|next| Namespace { site: next.site.and_then(convert_site), ..*next });
        Arc::make_mut(&mut self.tenancy).replace_homes(homes.with_sites(sites.clone()), namespaces);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::create_admission;
    use crate::{Change, ClusterSettings, ClusterToken, NameFloor, ProposalOutcome, Rights};
    use listcast_wire::{decode, encode};

    fn change_tenancy(directory: &mut Directory, changes: impl IntoIterator<Item = TenancyChange>) {
        directory.apply_changes(changes.into_iter().map(|change| Change::Tenancy(change.into())).collect()).unwrap();
    }

    fn transmit_tenancy(directory: &Directory) -> Box<InheritedTenancy> {
        decode::<InheritedDirectory>(&encode(&InheritedDirectory::new(directory, true))).unwrap().tenancy.unwrap()
    }

    fn create_token(key_byte: u8) -> TenancyChange {
        let (prefix, rights, stored_key) = (Default::default(), Rights::default(), [key_byte; 32]);
        TenancyChange::CreateToken(ClusterToken { prefix, rights, stored_key, created_at_ms: 0, expires_at_ms: None })
    }

    fn kick_user(user: &str, time_ms: u64) -> TenancyChange {
        TenancyChange::KickUser(user.parse().unwrap(), time_ms)
    }

    fn create_directory(changes: &[TenancyChange]) -> Directory {
        let mut directory = Directory::new([0; 16], ClusterSettings::default());
        change_tenancy(&mut directory, changes.iter().copied());
        directory
    }

    #[test]
    fn tokens_and_namespaces_reveal_lost_changes_despite_repeated_kicks() {
        let namespace = Namespace { id: 2, prefix: "team/".parse().unwrap(), ..Namespace::default() };
        let kicks = [1, 2, 3, 4].map(|time_ms| kick_user("a", time_ms));
        // The backup has the first two changes, and the damaged directory lacks `lost_count` of them.
        for (changes, lost_count) in [
            (vec![create_token(1), create_token(2)], 1),
            (vec![create_token(1), create_token(2), create_token(3)], 2),
            (vec![create_token(1), TenancyChange::SetNamespace(namespace)], 2),
        ] {
            let (successor, changes) = (create_directory(&changes[..2]), [&changes[..], &kicks].concat());
            let has_lost_changes =
                |changes| transmit_tenancy(&create_directory(changes)).has_lost_changes(successor.tenancy(), 2, 0);
            assert!(!has_lost_changes(&changes), "{changes:?}");
            assert!(has_lost_changes(&changes[lost_count..]), "{changes:?}");
        }
    }

    /// This is why bug 1436 stays open.
    #[test]
    fn lost_token_and_repeated_kicks_give_the_tenancy_of_a_revocation() {
        let damaged = create_directory(&[1, 2, 3].map(|time_ms| kick_user("a", time_ms)));
        let intact = create_directory(&[create_token(1), TenancyChange::RevokeToken(1), kick_user("a", 3)]);
        assert_eq!(damaged.tenancy(), intact.tenancy());
    }

    #[test]
    fn successor_lacks_only_the_revocations_of_shared_tokens_and_the_later_kicks() {
        let mut successor = Directory::new([0; 16], ClusterSettings::default());
        change_tenancy(&mut successor, [1, 2].map(create_token));
        let mut predecessor = successor.clone();
        change_tenancy(&mut successor, [create_token(3), kick_user("a", 5), kick_user("b", 5)]);
        let changes = [TenancyChange::RevokeToken(2), kick_user("b", 6), kick_user("c", 1)];
        change_tenancy(&mut predecessor, changes.into_iter().chain([kick_user("a", 4)]));
        let inherited = transmit_tenancy(&predecessor);
        assert_eq!(Vec::from_iter(inherited.iter_missing_changes(successor.tenancy(), 2)), changes);
        assert!(!inherited.has_lost_changes(successor.tenancy(), 2, 0));
        let mut damaged = Directory::new([0; 16], ClusterSettings::default());
        change_tenancy(&mut damaged, ["a", "b", "c"].map(|user| kick_user(user, 7)));
        assert!(transmit_tenancy(&damaged).has_lost_changes(successor.tenancy(), 2, 0));
        change_tenancy(&mut successor, changes);
        assert_eq!(inherited.iter_missing_changes(successor.tenancy(), 2).next(), None);
    }

    #[test]
    fn inherited_home_keeps_its_range_and_the_name_of_its_site() {
        let mut successor = Directory::new([0; 16], ClusterSettings::default());
        let mut predecessor = successor.clone();
        successor.apply_changes(vec![create_admission(0, "other", 0)]).unwrap();
        let overlapping = Namespace { id: 1, prefix: "team/inner/".parse().unwrap(), ..Namespace::default() };
        change_tenancy(&mut successor, [TenancyChange::SetNamespace(overlapping)]);
        predecessor.apply_changes(vec![create_admission(0, "home", 0)]).unwrap();
        let (prefix, site) = ("team/".parse().unwrap(), predecessor.find_site("home"));
        let outcome = ProposalOutcome::Created(NameFloor { sequence: 7, log_index: 9 });
        let namespace = Namespace { id: 1, prefix, site, ..Namespace::default() };
        change_tenancy(&mut predecessor, [TenancyChange::SetNamespace(namespace), TenancyChange::EndProposal(outcome)]);

        let inherited = transmit_tenancy(&predecessor);
        let change = Change::InheritHomes(inherited.find_later_homes(&successor).unwrap().into());
        successor.apply_changes(vec![decode(&encode(&change)).unwrap()]).unwrap();
        let site = successor.find_site("home");
        assert_eq!(successor.homes().find_home("team/a"), predecessor.homes().find_home("team/a"));
        assert_eq!(successor.homes().sites(), site.as_slice());
        assert!(successor.tenancy().namespaces().values().eq([&Namespace { site, ..namespace }]));
        assert_eq!(inherited.find_later_homes(&successor), None);
    }
}
