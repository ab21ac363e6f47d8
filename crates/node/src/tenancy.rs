//! An operator's changes of the tokens and the namespaces.

use crate::Node;
use listcast_directory::control::OperatorCommand;
use listcast_directory::{
    ClusterToken, Directory, Namespace, Prefix, ProposalOutcome, Rights, SiteId, Tenancy, TenancyChange, TenancyError,
    TokenId, UserName,
};
use listcast_frames::refuse_invalid;
use listcast_group::{DEFAULT_TIMEOUT, ErrorCode, OperationError};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The time for which the local directory is expected to lag behind the controllers'.
pub(crate) const DIRECTORY_LAG_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for which a creation waits for the shards to reach their home site. They also move afterwards.
const HOME_MOVE_TIMEOUT: Duration = Duration::from_secs(5);
/// The shards read a row for each archived former member before they answer the proposal of a namespace with a site.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(60);
const DIRECTORY_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the Unix time by which tokens expire.
pub fn read_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn convert_error(error: TenancyError) -> OperationError {
    refuse_invalid(error.to_string())
}

impl Node {
    /// Returns the first local directory that satisfies `condition`, or `None` after `deadline`.
    pub(crate) async fn wait_for_directory(
        &self,
        deadline: Instant,
        condition: impl Fn(&Directory) -> bool,
    ) -> Result<Option<Directory>, OperationError> {
        loop {
            let directory = Some(self.get_directory().await?).filter(&condition);
            if directory.is_some() || Instant::now() >= deadline {
                return Ok(directory);
            }
            sleep(DIRECTORY_POLL_INTERVAL).await;
        }
    }

    /// Returns the site called `site_name`, if it has a storage peer, which may be down.
    pub async fn find_storage_site(&self, site_name: &str) -> Result<SiteId, OperationError> {
        self.get_current_tenancy().await?;
        let directory = self.get_directory().await?;
        let sites =
            BTreeSet::from_iter(directory.iter_peers().filter(|(_, peer)| peer.is_storage).map(|(_, peer)| peer.site));
        directory.find_site(site_name).filter(|site| sites.contains(site)).ok_or_else(|| {
            let names = Vec::from_iter(sites.iter().filter_map(|&site| directory.get_site_name(site)).take(16));
            refuse_invalid(format!(
                "the site {site_name:.255?} has no storage node; those that have one include {names:?}"
            ))
        })
    }

    /// Returns the tokens and the namespaces of the local directory. It waits briefly for one with `min_revision`.
    pub async fn get_tenancy(&self, min_revision: u64) -> Result<Arc<Tenancy>, OperationError> {
        let deadline = Instant::now() + DIRECTORY_LAG_TIMEOUT;
        let mut interval = POLL_INTERVAL;
        loop {
            let tenancy = self.get_directory().await?.tenancy().clone();
            if tenancy.revision() >= min_revision || Instant::now() >= deadline {
                return Ok(tenancy);
            }
            sleep(interval).await;
            interval += interval / 2;
        }
    }

    /// Like [`Self::get_tenancy`], with every change that the controllers had committed before the call.
    pub async fn get_current_tenancy(&self) -> Result<Arc<Tenancy>, OperationError> {
        let (version, deadline) =
            (self.get_cluster_status().await?.directory_version, Instant::now() + DEFAULT_TIMEOUT);
        let directory = self.wait_for_directory(deadline, |directory| directory.version() >= version).await?;
        directory.map(|directory| directory.tenancy().clone()).ok_or_else(|| {
            let message = format!("this node's directory has not reached the version {version}");
            OperationError::refused(ErrorCode::Unavailable, message)
        })
    }

    /// Creates a token that every node accepts. Returns its ID, its record, and its text, which is stored nowhere.
    pub async fn create_token(
        &self,
        prefix: Prefix,
        rights: Rights,
        lifetime: Option<Duration>,
    ) -> Result<(TokenId, ClusterToken, String), OperationError> {
        if rights == Rights::default() || lifetime.is_some_and(|lifetime| lifetime.as_millis() == 0) {
            return Err(refuse_invalid("a token needs at least one right, and a lifetime of at least 1 ms"));
        }
        self.change_tenancy(|tenancy| {
            let (id, created_at_ms) = (tenancy.revision() + 1, read_unix_time_ms());
            let (text, stored_key) = listcast_auth::generate_cluster_token(id);
            let expires_at_ms =
                lifetime.map(|time| (time.as_millis() + u128::from(created_at_ms)).try_into().unwrap_or(u64::MAX));
            let token = ClusterToken { prefix, rights, stored_key, created_at_ms, expires_at_ms };
            Ok((TenancyChange::CreateToken(token), (id, token, text)))
        })
        .await
    }

    /// Revokes a token. Each node ends its connections within 5 s. With a `fingerprint`, it is refused if the token `id`
    /// has another one.
    pub async fn revoke_token(&self, id: TokenId, fingerprint: Option<&str>) -> Result<(), OperationError> {
        if let Some(fingerprint) = fingerprint
            && let Some(token) = self.get_current_tenancy().await?.tokens().get(&id)
            && !listcast_auth::compute_key_fingerprint(&token.stored_key).eq_ignore_ascii_case(fingerprint)
        {
            let message = format!("the token with the ID {id} is not the given one, which may be of another cluster");
            return Err(refuse_invalid(message));
        }
        self.change_tenancy(|_| Ok((TenancyChange::RevokeToken(id), ()))).await
    }

    /// Creates `namespace`, and returns it with its ID. The groups that have its prefix already belong to it, but with
    /// a site, there must be none.
    pub async fn create_namespace(&self, namespace: Namespace) -> Result<Namespace, OperationError> {
        if namespace.prefix.is_empty() {
            return Err(refuse_invalid("the prefix of a namespace must not be empty"));
        }
        let plan_creation = move |tenancy: &Tenancy| {
            let mut namespace = namespace;
            namespace.id = tenancy.revision() + 1;
            Ok((TenancyChange::SetNamespace(namespace), namespace))
        };
        let namespace = self.change_tenancy(plan_creation).await?;
        if let Some(site) = namespace.site {
            let deadline = Instant::now() + HOME_MOVE_TIMEOUT;
            self.wait_for_proposal(&namespace).await?;
            let has_moved = |directory: &Directory| directory.get_home_site_status(site).away_shard_count == 0;
            drop(self.wait_for_directory(deadline, has_moved).await);
        }
        Ok(namespace)
    }

    /// Fails unless the proposal of `namespace`, if there is one, ends with its creation.
    async fn wait_for_proposal(&self, &Namespace { id, prefix, .. }: &Namespace) -> Result<(), OperationError> {
        let has_ended = |directory: &Directory| {
            directory.tenancy().revision() >= id && directory.tenancy().proposal().is_none_or(|other| other.id != id)
        };
        let directory = self.wait_for_directory(Instant::now() + PROPOSAL_TIMEOUT, has_ended).await.ok().flatten();
        let tenancy = directory.as_ref().map(Directory::tenancy);
        let is_created =
            tenancy.and_then(|tenancy| tenancy.namespaces().get(&prefix)).is_some_and(|next| next.id == id);
        match tenancy.and_then(|tenancy| tenancy.find_outcome(id)) {
            _ if is_created => Ok(()),
            Some(ProposalOutcome::Created(_)) => Ok(()),
            Some(ProposalOutcome::PrefixInUse) => Err(OperationError::refused(
                ErrorCode::GroupExists,
                format!(
                    "the prefix {prefix:?} cannot get a site, because a group has it; a deleted group counts until its \
                     members have acknowledged its last events, and its idempotency keys have expired or are purged"
                ),
            )),
            Some(ProposalOutcome::Unanswered(shard)) => Err(OperationError::refused(
                ErrorCode::Unavailable,
                format!("shard {shard} has not confirmed in time that no group has the prefix {prefix:?}"),
            )),
            None => Err(OperationError::unknown(
                ErrorCode::Unavailable,
                format!("this node has not learned whether the namespace {prefix:?} was created"),
            )),
        }
    }

    /// Changes the settings of the namespace with `prefix`, and returns it.
    pub async fn update_namespace(
        &self,
        prefix: Prefix,
        update: impl Fn(&mut Namespace),
    ) -> Result<Namespace, OperationError> {
        self.change_tenancy(|tenancy| {
            let namespace = tenancy.namespaces().get(&prefix).copied();
            let mut namespace = namespace.ok_or_else(|| TenancyError::NamespaceNotFound(prefix.to_string()))?;
            update(&mut namespace);
            Ok((TenancyChange::SetNamespace(namespace), namespace))
        })
        .await
    }

    /// Deletes the namespace with `prefix`. Its groups stay.
    pub async fn delete_namespace(&self, prefix: Prefix) -> Result<(), OperationError> {
        self.change_tenancy(|_| Ok((TenancyChange::DeleteNamespace(prefix), ()))).await
    }

    /// Refuses the JWTs that `user` has now, and returns the Unix time in milliseconds from which new ones are accepted.
    pub async fn kick_user(&self, user: UserName) -> Result<u64, OperationError> {
        // A JWT's time is in seconds. So the kick covers the present second, and the call returns after that.
        let time_ms = (read_unix_time_ms() + 1).next_multiple_of(1000);
        let plan_change = |tenancy: &Tenancy| {
            let time_ms = time_ms.max(tenancy.kicks().get(&user).copied().unwrap_or(0));
            Ok((TenancyChange::KickUser(user, time_ms), time_ms))
        };
        let kick_time_ms = self.change_tenancy(plan_change).await?;
        sleep(Duration::from_millis(time_ms.saturating_sub(read_unix_time_ms()))).await;
        Ok(kick_time_ms)
    }

    /// Accepts the earlier JWTs of the kicked `user` again.
    pub async fn forget_kick(&self, user: UserName) -> Result<(), OperationError> {
        self.change_tenancy(|_| Ok((TenancyChange::ForgetKick(user), ()))).await
    }

    /// Makes the change that `plan_change` returns, and plans it again whenever another change has come first.
    async fn change_tenancy<T>(
        &self,
        plan_change: impl Fn(&Tenancy) -> Result<(TenancyChange, T), TenancyError>,
    ) -> Result<T, OperationError> {
        let (mut tenancy, deadline) = (self.get_current_tenancy().await?, Instant::now() + DEFAULT_TIMEOUT);
        if !self.get_directory().await?.is_version_5_active() {
            let message = "tokens and namespaces need protocol version 5; see `listcast cluster upgrade`";
            return Err(refuse_invalid(message));
        }
        while Instant::now() < deadline {
            let (revision, (change, result)) = (tenancy.revision(), plan_change(&tenancy).map_err(convert_error)?);
            if let Err(TenancyError::ProposalPending(_)) = tenancy.check_change(&change) {
                tenancy = self.get_tenancy(revision + 1).await?;
                continue;
            }
            tenancy.check_change(&change).map_err(convert_error)?;
            let answer = self.submit_command(OperatorCommand::ChangeTenancy { revision, change }).await;
            // A refusal may be that of a repeated copy, so only the next revision shows the outcome.
            match (answer, self.get_tenancy(revision + 1).await) {
                (Ok(()), _) => return Ok(result),
                (Err(_), Ok(next)) if next.revision() > revision => tenancy = next,
                (Err(error), _) => return Err(OperationError::unknown(error.code, error.message)),
            }
            if tenancy.has_effect_of(revision, &change) {
                return Ok(result);
            }
        }
        Err(OperationError::refused(ErrorCode::Overloaded, "other changes of tokens or namespaces kept coming first"))
    }
}
