//! An operator's changes of the tokens and the namespaces.

use crate::Node;
use listcast_directory::control::OperatorCommand;
use listcast_directory::{ClusterToken, Namespace, Prefix, Rights, Tenancy, TenancyChange, TenancyError, TokenId};
use listcast_frames::refuse_invalid;
use listcast_group::{DEFAULT_TIMEOUT, ErrorCode, OperationError};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The time for which the local directory is expected to lag behind the controllers'.
const DIRECTORY_LAG_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the Unix time by which tokens expire.
pub fn read_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn convert_error(error: TenancyError) -> OperationError {
    refuse_invalid(error.to_string())
}

impl Node {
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
        loop {
            let directory = self.get_directory().await?;
            if directory.version() >= version {
                return Ok(directory.tenancy().clone());
            }
            if Instant::now() >= deadline {
                let message = format!("this node's directory has not reached the version {version}");
                return Err(OperationError::refused(ErrorCode::Unavailable, message));
            }
            sleep(POLL_INTERVAL).await;
        }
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

    /// Revokes a token. Each node ends its connections within 5 s.
    pub async fn revoke_token(&self, id: TokenId) -> Result<(), OperationError> {
        self.change_tenancy(|_| Ok((TenancyChange::RevokeToken(id), ()))).await
    }

    /// Creates `namespace`, and returns it with its ID. The groups that have its prefix already belong to it.
    pub async fn create_namespace(&self, namespace: Namespace) -> Result<Namespace, OperationError> {
        if namespace.prefix.is_empty() {
            return Err(refuse_invalid("the prefix of a namespace must not be empty"));
        }
        self.change_tenancy(move |tenancy| {
            let mut namespace = namespace;
            namespace.id = tenancy.revision() + 1;
            Ok((TenancyChange::SetNamespace(namespace), namespace))
        })
        .await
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
