//! Authenticates the cluster's tokens, and follows those that are in use until they are revoked or expire.

use crate::state::ApiState;
use listcast_auth::create_unauthorized_error;
use listcast_connection::TokenGrant;
use listcast_directory::{ClusterToken, Tenancy, TokenId};
use listcast_group::OperationError;
use listcast_node::read_unix_time_ms;
use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A restore may use an ID again, but not with the same stored key.
type GrantTable = HashMap<(TokenId, [u8; 32]), Arc<TokenGrant>>;
type TenancyResult = Result<Arc<Tenancy>, OperationError>;

/// The tokens that a request or a connection has used since the last check, or still uses.
#[derive(Default)]
pub(crate) struct Grants {
    table: Mutex<GrantTable>,
    /// A node without such tokens does not wake up for checks.
    insertion: Notify,
    /// The start and the result of the last question to the controllers. Clients that have yet to authenticate share it.
    last_query: tokio::sync::Mutex<Option<(Instant, TenancyResult)>>,
}

impl Grants {
    fn lock_table(&self) -> MutexGuard<'_, GrantTable> {
        self.table.lock().expect("nothing panics while it holds the lock")
    }

    fn share_grant(&self, id: TokenId, token: ClusterToken) -> Arc<TokenGrant> {
        let create_grant = || {
            self.insertion.notify_one();
            Arc::new(TokenGrant { id, token, is_revoked: false.into() })
        };
        self.lock_table().entry((id, token.stored_key)).or_insert_with(create_grant).clone()
    }
}

/// Returns a tenancy that has the token `id`, if that was valid at the time of the call.
async fn find_tenancy(state: &ApiState, id: TokenId) -> TenancyResult {
    // An ID is a revision, so this waits for a token that has just been created through another node.
    let (call_time, tenancy) = (Instant::now(), state.node.get_tenancy(id).await?);
    if tenancy.revision() >= id {
        return Ok(tenancy);
    }
    // Only the controllers know whether the token is wrong, or this node is cut off.
    let mut last_query = state.grants.last_query.lock().await;
    match &*last_query {
        Some((start_time, result)) if *start_time >= call_time => result.clone(),
        _ => last_query.insert((Instant::now(), state.node.get_current_tenancy().await)).1.clone(),
    }
}

/// Checks `authorization`, which claims to have the token `id`. Returns the grant, and the value of the proof header.
pub(crate) async fn authenticate_token(
    state: &ApiState,
    id: TokenId,
    authorization: &str,
) -> Result<(Arc<TokenGrant>, Option<String>), OperationError> {
    let token = find_tenancy(state, id).await?.tokens().get(&id).copied();
    let token = token.filter(|token| !token.is_expired(read_unix_time_ms())).ok_or_else(create_unauthorized_error)?;
    let proof = state.authenticator.authenticate_cluster_token(Instant::now(), authorization, &token.stored_key)?;
    Ok((state.grants.share_grant(id, token), proof))
}

/// Marks the grants whose tokens are no longer valid. It runs until it is cancelled.
pub(crate) async fn follow_revocations(state: Arc<ApiState>) {
    loop {
        let grants = Vec::from_iter(state.grants.lock_table().values().cloned());
        if grants.is_empty() {
            state.grants.insertion.notified().await;
            continue;
        }
        // It is read after `grants`, so it is not older than the directory that any of them came from.
        let (tenancy, time_ms) = (state.node.get_tenancy(0).await, read_unix_time_ms());
        let is_invalid = |grant: &Arc<TokenGrant>| {
            let is_removed =
                tenancy.as_ref().is_ok_and(|tenancy| tenancy.tokens().get(&grant.id) != Some(&grant.token));
            is_removed || grant.token.is_expired(time_ms)
        };
        let revoked_grants = Vec::from_iter(grants.into_iter().filter(is_invalid));
        revoked_grants.iter().for_each(|grant| grant.is_revoked.store(true, Ordering::Relaxed));
        // A revoked grant stays while it is used, so this is repeated for a connection that was being handed over.
        if !revoked_grants.is_empty() {
            state.node.close_revoked_connections();
        }
        drop(revoked_grants);
        state.grants.lock_table().retain(|_, grant| Arc::strong_count(grant) > 1);
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
