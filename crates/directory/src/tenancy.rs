//! The tokens and the namespaces, by which teams share a cluster. See `journal/teams.md`.
//!
//! Invariants:
//! - Each change raises the revision by 1, and the controllers apply it only at the revision that its author has seen. So
//!   a delayed copy has no effect, and no ID is used twice in one history.
//! - A successor continues from its restored version, so it repeats no ID of the lost history.
//! - No prefix of a namespace starts with that of another, so a name is in at most one.
//! - A namespace that gives names another [home](Homes) is only proposed, until every shard has found its prefix unused.

use crate::topic_changes::{TopicChange, TopicChanges, TopicRule};
use crate::{Directory, Homes, NameFloor, ShardId, SiteId};
use listcast_wire::{DirectoryVersion, HomeIndex, as_positional, impl_serde_as_tagged};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

/// The first bytes of the group names that a token or a namespace covers.
pub type Prefix = arrayvec::ArrayString<{ Tenancy::MAX_PREFIX_BYTES }>;
/// The subject of the JWTs of MQTT clients.
pub type UserName = arrayvec::ArrayString<{ Tenancy::MAX_USER_BYTES }>;
/// The revision that has created a token.
pub type TokenId = u64;
/// The revision that has created a namespace.
pub type NamespaceId = u64;

/// What a token may do with the groups of its prefix. No right includes another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    /// Send messages.
    Send,
    /// Subscribe, acknowledge, and read messages, members, receipts and traces.
    Read,
    /// Add and remove the node's own peer, also in a closed group.
    Join,
    /// Create groups, and act as an admin of each.
    Admin,
}

impl Right {
    /// All rights, each with its name.
    pub const ALL: [(Self, &str); 4] =
        [(Self::Send, "send"), (Self::Read, "read"), (Self::Join, "join"), (Self::Admin, "admin")];
}

/// A set of rights. The bits are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Rights(#[n(0)] u32);

impl Rights {
    /// Returns the set of `rights`.
    #[inline]
    pub fn from_slice(rights: &[Right]) -> Self {
        Self(rights.iter().fold(0, |bits, &right| bits | 1 << right as u32))
    }

    /// Returns whether a right is in both sets.
    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// Returns whether `right` is in the set.
    pub fn contains(self, right: Right) -> bool {
        self.intersects(Self::from_slice(&[right]))
    }

    /// Iterates over the rights and their names.
    pub fn iter(self) -> impl Iterator<Item = (Right, &'static str)> {
        Right::ALL.into_iter().filter(move |&(right, _)| self.contains(right))
    }
}

/// What the cluster knows of a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ClusterToken {
    /// It covers the groups whose names start with this.
    #[cbor(n(0), with = "as_positional")]
    pub prefix: Prefix,
    /// What it may do with them.
    #[n(1)]
    pub rights: Rights,
    /// The hash of the token's hash, with which a node verifies a client. It does not authenticate a client.
    #[cbor(n(2), with = "as_positional")]
    pub stored_key: [u8; 32],
    /// The Unix time of its creation.
    #[n(3)]
    pub created_at_ms: u64,
    /// The Unix time from which it is refused.
    #[n(4)]
    pub expires_at_ms: Option<u64>,
}

impl ClusterToken {
    /// Returns whether the token has expired at the Unix time `time_ms`.
    pub fn is_expired(&self, time_ms: u64) -> bool {
        self.expires_at_ms.is_some_and(|expiry| expiry <= time_ms)
    }
}

/// The settings that the groups with one prefix share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Namespace {
    /// Distinguishes it from a deleted namespace with the same prefix.
    #[n(0)]
    pub id: NamespaceId,
    /// It has the groups whose names start with this.
    #[cbor(n(1), with = "as_positional")]
    pub prefix: Prefix,
    /// The retained bytes of all its groups at which their sends are refused.
    #[n(2)]
    pub max_bytes: Option<u64>,
    /// How many levels of an MQTT topic name its group.
    #[n(3)]
    pub group_levels: Option<u8>,
    /// The site of its groups' primaries. It never changes.
    #[cbor(n(4), with = "as_positional", default)]
    pub site: Option<SiteId>,
}

impl_serde_as_tagged!(ClusterToken);
impl_serde_as_tagged!(Namespace);

/// One modification of a [`Tenancy`]. The variants are stored, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TenancyChange {
    /// Adds a token, whose ID is the new revision. If the table is full, it first drops the expired ones.
    CreateToken(ClusterToken),
    /// Removes a token.
    RevokeToken(TokenId),
    /// Adds or proposes a namespace whose ID is the new revision, or replaces the one with the same ID and prefix.
    SetNamespace(Namespace),
    /// Removes a namespace. Its groups stay, and so does their home.
    DeleteNamespace(Prefix),
    /// Ends the proposal. Only the controllers make this change.
    EndProposal(ProposalOutcome),
    /// Refuses the user's JWTs from before this Unix time in milliseconds.
    KickUser(UserName, u64),
    /// Removes a kick.
    ForgetKick(UserName),
}

/// What has become of a proposed namespace. The variants are stored, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProposalOutcome {
    /// It is created.
    Created(NameFloor),
    /// A name with its prefix is in use.
    PrefixInUse,
    /// This shard has not answered in time.
    Unanswered(ShardId),
}

/// Why a [`TenancyChange`] does not apply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum TenancyError {
    #[error("the cluster has {} tokens that have not expired; revoke one first", Tenancy::MAX_TOKEN_COUNT)]
    TooManyTokens,
    #[error("the cluster has no token with the ID {0}")]
    TokenNotFound(TokenId),
    #[error("the cluster has {} namespaces; delete one first", Tenancy::MAX_NAMESPACE_COUNT)]
    TooManyNamespaces,
    #[error("the namespace {0:?} exists, and namespaces must not overlap")]
    NamespaceExists(String),
    #[error("the namespace {0:?} does not exist")]
    NamespaceNotFound(String),
    #[error("the site of the namespace {0:?} is fixed at its creation")]
    SiteIsFixed(String),
    #[error("the namespace {0:?} is being created")]
    ProposalPending(String),
    #[error("the cluster has had {} home sites, which is the limit", HomeIndex::LIMIT)]
    TooManyHomeSites,
    #[error("{} prefixes have had a site, which is the limit", Homes::MAX_PREFIX_COUNT)]
    TooManyHomePrefixes,
    #[error("the prefix of a namespace with a site must not be empty or start with {:?}", Homes::ROUTING_NAME_START)]
    ReservedPrefix,
    #[error("only the controllers end a proposal")]
    ReservedChange,
    #[error("the cluster has {} kicked users; forget those whose tokens have expired", Tenancy::MAX_KICK_COUNT)]
    TooManyKicks,
    #[error("the user {0:?} has not been kicked")]
    KickNotFound(String),
}

/// The tokens and the namespaces of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Tenancy {
    #[n(0)]
    revision: u64,
    #[n(1)]
    tokens: BTreeMap<TokenId, ClusterToken>,
    #[cbor(n(2), with = "as_positional")]
    namespaces: BTreeMap<Prefix, Namespace>,
    #[cbor(n(3), default)]
    homes: Homes,
    #[n(4)]
    proposal: Option<Namespace>,
    #[cbor(n(5), with = "as_positional", default)]
    last_outcome: Option<(NamespaceId, ProposalOutcome)>,
    #[cbor(n(6), with = "as_positional", default)]
    kicks: BTreeMap<UserName, u64>,
    /// Needs protocol version 6.
    #[n(7)]
    topic_changes: Option<TopicChanges>,
    /// The restored version of each of the latest predecessors since protocol version 6, and the revision from which its
    /// successor has started, oldest first.
    #[n(8)]
    origins: Option<Vec<(DirectoryVersion, u64)>>,
}

const MAX_ORIGIN_COUNT: usize = 64;

impl Tenancy {
    /// The length limit of a [`Prefix`].
    pub const MAX_PREFIX_BYTES: usize = 128;
    /// The most tokens of a cluster.
    pub const MAX_TOKEN_COUNT: usize = 4096;
    /// The most namespaces of a cluster.
    pub const MAX_NAMESPACE_COUNT: usize = 1024;
    /// The length limit of a [`UserName`].
    pub const MAX_USER_BYTES: usize = 128;
    /// The most kicked users of a cluster.
    pub const MAX_KICK_COUNT: usize = 16_384;

    /// It grows with each change.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The tokens that have not been revoked, including expired ones.
    pub fn tokens(&self) -> &BTreeMap<TokenId, ClusterToken> {
        &self.tokens
    }

    /// Returns whether the token `id` has been removed. That is false for a token of a later revision.
    #[inline]
    pub fn is_token_revoked(&self, id: TokenId) -> bool {
        id <= self.revision && !self.tokens.contains_key(&id)
    }

    /// The namespaces, by their prefixes.
    pub fn namespaces(&self) -> &BTreeMap<Prefix, Namespace> {
        &self.namespaces
    }

    /// The Unix time in milliseconds at which each user was last kicked.
    pub fn kicks(&self) -> &BTreeMap<UserName, u64> {
        &self.kicks
    }

    /// The home sites, and the prefixes that have one.
    #[inline]
    pub fn homes(&self) -> &Homes {
        &self.homes
    }

    /// The namespace for which the shards are checking that its prefix is unused.
    #[inline]
    pub fn proposal(&self) -> Option<&Namespace> {
        self.proposal.as_ref()
    }

    /// Returns what has become of the namespace `id`, if it is the last one whose proposal has ended.
    pub fn find_outcome(&self, id: NamespaceId) -> Option<ProposalOutcome> {
        self.last_outcome.filter(|&(other_id, _)| other_id == id).map(|(_, outcome)| outcome)
    }

    /// Returns the site of `namespace`, if creating it changes the home of a name.
    fn find_new_site(&self, namespace: &Namespace) -> Option<SiteId> {
        namespace.site.filter(|&site| !self.homes.is_at_site(&namespace.prefix, site))
    }

    fn check_creation(&self, namespace @ Namespace { prefix, .. }: &Namespace) -> Result<(), TenancyError> {
        let overlaps = |other: &&Prefix| other.starts_with(prefix.as_str()) || prefix.starts_with(other.as_str());
        if let Some(other) = self.namespaces.keys().find(overlaps) {
            return Err(TenancyError::NamespaceExists(other.to_string()));
        }
        if let Some(proposal) = self.proposal {
            return Err(TenancyError::ProposalPending(proposal.prefix.to_string()));
        }
        if self.namespaces.len() >= Self::MAX_NAMESPACE_COUNT {
            return Err(TenancyError::TooManyNamespaces);
        }
        let Some(site) = self.find_new_site(namespace) else { return Ok(()) };
        if prefix.chars().next().is_none_or(|first| first == Homes::ROUTING_NAME_START) {
            return Err(TenancyError::ReservedPrefix);
        }
        self.homes.find_index(site).ok_or(TenancyError::TooManyHomeSites)?;
        self.homes.has_capacity_for(prefix).then_some(()).ok_or(TenancyError::TooManyHomePrefixes)
    }

    /// Returns the namespace that has the group or the topic `name`.
    #[inline]
    pub fn find_namespace(&self, name: &str) -> Option<&Namespace> {
        let (prefix, namespace) = self.namespaces.range::<str, _>((Unbounded, Included(name))).next_back()?;
        name.starts_with(prefix.as_str()).then_some(namespace)
    }

    /// Returns how the namespace of the topic `name` splits it.
    pub fn find_topic_rule(&self, name: &str) -> Option<TopicRule<'_>> {
        self.find_namespace(name).map(Namespace::get_topic_rule)
    }

    /// It grows with each change that can give a topic another group.
    #[inline]
    pub fn get_topic_version(&self) -> u32 {
        self.topic_changes.as_ref().map_or(0, |changes| changes.version)
    }

    /// Iterates over the changes after the topic version `version`, as far as they are remembered.
    pub fn iter_topic_changes(&self, version: u32) -> impl Iterator<Item = &TopicChange> {
        self.topic_changes.iter().flat_map(move |changes| changes.iter_after(version))
    }

    /// Fails unless `change` applies to this revision.
    pub fn check_change(&self, change: &TenancyChange) -> Result<(), TenancyError> {
        match change {
            TenancyChange::CreateToken(token) => {
                let has_room = self.tokens.len() < Self::MAX_TOKEN_COUNT
                    || self.tokens.values().any(|other| other.is_expired(token.created_at_ms));
                has_room.then_some(()).ok_or(TenancyError::TooManyTokens)
            }
            TenancyChange::KickUser(user, _) => {
                let has_room = self.kicks.len() < Self::MAX_KICK_COUNT || self.kicks.contains_key(user);
                has_room.then_some(()).ok_or(TenancyError::TooManyKicks)
            }
            TenancyChange::ForgetKick(user) => {
                self.kicks.get(user).map(drop).ok_or_else(|| TenancyError::KickNotFound(user.to_string()))
            }
            TenancyChange::RevokeToken(id) => self.tokens.get(id).map(drop).ok_or(TenancyError::TokenNotFound(*id)),
            TenancyChange::SetNamespace(namespace) if namespace.id == self.revision + 1 => {
                self.check_creation(namespace)
            }
            TenancyChange::SetNamespace(Namespace { id, prefix, site, .. }) => {
                let namespace = self.namespaces.get(prefix).filter(|namespace| namespace.id == *id);
                let namespace = namespace.ok_or_else(|| TenancyError::NamespaceNotFound(prefix.to_string()))?;
                (namespace.site == *site).then_some(()).ok_or_else(|| TenancyError::SiteIsFixed(prefix.to_string()))
            }
            TenancyChange::EndProposal(_) => Err(TenancyError::ReservedChange),
            TenancyChange::DeleteNamespace(prefix) => {
                self.namespaces.get(prefix).map(drop).ok_or_else(|| TenancyError::NamespaceNotFound(prefix.to_string()))
            }
        }
    }

    /// Returns whether this revision has the effect of `change`, if that was made for `revision`.
    pub fn has_effect_of(&self, revision: u64, change: &TenancyChange) -> bool {
        match change {
            TenancyChange::CreateToken(token) => self.tokens.get(&(revision + 1)) == Some(token),
            TenancyChange::KickUser(user, time_ms) => self.kicks.get(user) >= Some(time_ms),
            TenancyChange::ForgetKick(user) => !self.kicks.contains_key(user),
            TenancyChange::RevokeToken(id) => !self.tokens.contains_key(id),
            TenancyChange::SetNamespace(namespace) => {
                self.namespaces.get(&namespace.prefix).into_iter().chain(&self.proposal).any(|other| other == namespace)
            }
            TenancyChange::EndProposal(_) => self.proposal.is_none(),
            TenancyChange::DeleteNamespace(prefix) => !self.namespaces.contains_key(prefix),
        }
    }

    /// Continues the history with `predecessor_version` as its successor with `restored_version`.
    pub(crate) fn start_successor(
        &mut self,
        predecessor_version: DirectoryVersion,
        restored_version: DirectoryVersion,
    ) {
        let origins = self.origins.get_or_insert_default();
        origins.drain(..(origins.len() + 1).saturating_sub(MAX_ORIGIN_COUNT));
        origins.push((predecessor_version, self.revision));
        self.raise_revision(restored_version);
    }

    /// Returns the revision at which this history has left that of its ancestor with `restored_version`.
    pub fn find_origin_revision(&self, restored_version: DirectoryVersion) -> Option<u64> {
        self.origins.iter().flatten().find(|origin| origin.0 == restored_version).map(|origin| origin.1)
    }

    /// Returns the revision up to which both have the same changes, if they have started from one history.
    pub(crate) fn find_fork_revision(&self, other: &Self) -> Option<u64> {
        let mut origins = self.origins.iter().flatten().rev();
        origins.find_map(|&(version, revision)| {
            let (_, other_revision) = other.origins.iter().flatten().find(|origin| origin.0 == version)?;
            Some(revision.min(*other_revision))
        })
    }

    fn raise_revision(&mut self, revision: u64) {
        self.revision = self.revision.max(revision);
    }

    /// Adopts `homes` and their `namespaces`, which replace those that they overlap. It ends a pending proposal.
    pub(crate) fn replace_homes(&mut self, homes: Homes, namespaces: impl Iterator<Item = Namespace>) {
        (self.homes, self.proposal, self.revision) = (homes, None, self.revision.saturating_add(1));
        for namespace @ Namespace { id, prefix, .. } in namespaces {
            self.raise_revision(id);
            self.namespaces
                .retain(|other, _| !other.starts_with(prefix.as_str()) && !prefix.starts_with(other.as_str()));
            self.namespaces.insert(prefix, namespace);
        }
    }

    /// The controllers have called [`Self::check_change`].
    pub(crate) fn apply_change(&mut self, change: &TenancyChange, records_topic_changes: bool) {
        let prefix = match *change {
            TenancyChange::SetNamespace(Namespace { prefix, .. }) | TenancyChange::DeleteNamespace(prefix) => {
                Some(prefix)
            }
            TenancyChange::EndProposal(_) => self.proposal.map(|namespace| namespace.prefix),
            _ => None,
        };
        let find_level_count = |tenancy: &Self| Some(tenancy.namespaces.get(&prefix?)?.get_topic_rule().level_count);
        let old_level_count = find_level_count(self);
        self.update_tables(change);
        let level_count = find_level_count(self);
        if let Some(prefix) = prefix.filter(|_| records_topic_changes && level_count != old_level_count) {
            self.topic_changes.get_or_insert_default().push_change(TopicChange { prefix, level_count });
        }
    }

    fn update_tables(&mut self, change: &TenancyChange) {
        self.revision = self.revision.saturating_add(1);
        match *change {
            TenancyChange::CreateToken(token) => {
                if self.tokens.len() >= Self::MAX_TOKEN_COUNT {
                    self.tokens.retain(|_, other| !other.is_expired(token.created_at_ms));
                }
                self.tokens.insert(self.revision, token);
            }
            TenancyChange::KickUser(user, time_ms) => drop(self.kicks.insert(user, time_ms)),
            TenancyChange::ForgetKick(user) => drop(self.kicks.remove(&user)),
            TenancyChange::RevokeToken(id) => drop(self.tokens.remove(&id)),
            TenancyChange::SetNamespace(namespace) if self.find_new_site(&namespace).is_some() => {
                self.proposal = Some(namespace)
            }
            TenancyChange::EndProposal(outcome) => {
                let Some(namespace) = self.proposal.take() else { return };
                self.last_outcome = Some((namespace.id, outcome));
                if let (ProposalOutcome::Created(floor), Some(site)) = (outcome, namespace.site) {
                    self.homes.move_prefix(namespace.prefix, site, floor);
                    self.namespaces.insert(namespace.prefix, namespace);
                }
            }
            TenancyChange::SetNamespace(namespace) => drop(self.namespaces.insert(namespace.prefix, namespace)),
            TenancyChange::DeleteNamespace(prefix) => drop(self.namespaces.remove(&prefix)),
        }
    }
}

/// The retained bytes of the namespaces that have a quota. It omits zeros.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct NamespaceUsage {
    /// The shard whose groups a report counts. The answer counts those of all other shards.
    #[cbor(n(0), with = "as_positional")]
    pub shard: ShardId,
    /// The bytes of each namespace.
    #[n(1)]
    pub byte_counts: BTreeMap<NamespaceId, u64>,
}

impl NamespaceUsage {
    /// Returns the interval at which each primary repeats its report, so that the leader gets at most 100 a second.
    pub fn get_report_interval(directory: &Directory) -> std::time::Duration {
        std::time::Duration::from_millis(10 * directory.shard_count().max(100) as u64)
    }
}

impl Directory {
    /// The cluster's tokens and namespaces.
    #[inline]
    pub fn tenancy(&self) -> &Arc<Tenancy> {
        &self.contents.tenancy
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, ClusterSettings};
    use listcast_wire::{decode, encode};

    fn apply_checked(tenancy: &mut Tenancy, change: TenancyChange) -> Result<(), TenancyError> {
        let revision = tenancy.revision();
        tenancy.check_change(&change)?;
        tenancy.apply_change(&change, true);
        assert!(tenancy.has_effect_of(revision, &change));
        Ok(())
    }

    fn create_namespace(tenancy: &mut Tenancy, prefix: &str) -> Result<(), TenancyError> {
        let namespace = Namespace { id: tenancy.revision() + 1, prefix: prefix.parse().unwrap(), ..Default::default() };
        apply_checked(tenancy, TenancyChange::SetNamespace(namespace))
    }

    fn create_token(created_at_ms: u64, expires_at_ms: Option<u64>) -> TenancyChange {
        let (prefix, rights) = ("team/".parse().unwrap(), Rights::from_slice(&[Right::Read]));
        TenancyChange::CreateToken(ClusterToken { prefix, rights, stored_key: [1; 32], created_at_ms, expires_at_ms })
    }

    #[test]
    fn name_is_in_at_most_one_of_a_limited_number_of_namespaces() {
        let mut tenancy = Tenancy::default();
        (0..Tenancy::MAX_NAMESPACE_COUNT)
            .for_each(|index| create_namespace(&mut tenancy, &format!("{index}/")).unwrap());
        for prefix in ["7", "7/", "7/inner/"] {
            assert_eq!(create_namespace(&mut tenancy, prefix), Err(TenancyError::NamespaceExists("7/".into())));
        }
        assert_eq!(create_namespace(&mut tenancy, "other/"), Err(TenancyError::TooManyNamespaces));
        let find_prefix = |name| tenancy.find_namespace(name).map(|namespace| namespace.prefix.as_str());
        assert_eq!(
            ["7/", "7/a", "70/a", "7", "7a", "!"].map(find_prefix),
            [Some("7/"), Some("7/"), Some("70/"), None, None, None]
        );
    }

    #[test]
    fn only_an_expired_token_makes_room_in_a_full_table() {
        let mut tenancy = Tenancy::default();
        apply_checked(&mut tenancy, create_token(0, Some(10))).unwrap();
        (1..Tenancy::MAX_TOKEN_COUNT).for_each(|_| apply_checked(&mut tenancy, create_token(0, None)).unwrap());
        assert_eq!(apply_checked(&mut tenancy, create_token(9, None)), Err(TenancyError::TooManyTokens));
        apply_checked(&mut tenancy, create_token(10, None)).unwrap();
        assert!(tenancy.tokens().keys().copied().eq(2..=Tenancy::MAX_TOKEN_COUNT as u64 + 1));
    }

    #[test]
    fn snapshot_keeps_the_tenancy() {
        let mut directory = Directory::new([0; 16], ClusterSettings::default());
        let namespace = Namespace {
            id: 2,
            prefix: "team/".parse().unwrap(),
            max_bytes: Some(5),
            group_levels: Some(2),
            site: None,
        };
        let changes = [create_token(1, Some(2)), TenancyChange::SetNamespace(namespace)];
        directory.apply_changes(changes.map(|change| Change::Tenancy(change.into())).into()).unwrap();
        let decoded: Directory = decode(&encode(&directory)).unwrap();
        assert_eq!((decoded.tenancy(), decoded.tenancy().revision()), (directory.tenancy(), 2));
    }
}
