//! `listcast cluster recover`.

use crate::{
    connection::ConnectionArguments,
    output::{Output, escape_text},
};
use listcast_auth::Role;
use listcast_node::ClusterStatus;
use reqwest::Method;
use std::time::Duration;

/// The node ends a recovery that makes no progress much sooner.
pub(super) const MIN_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct RecoverArguments {
    /// Continue even if acknowledged operations may be lost. After a restore or a loss of the controllers, the nodes
    /// need a secret from `listcast secret create-successor`
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_recover(arguments: RecoverArguments, output: Output) -> anyhow::Result<()> {
    let RecoverArguments { accept_data_loss, connection } = arguments;
    connection.wait_until_listening(Role::Operator).await?;
    // Nodes that have just started cannot describe the outage yet.
    if let Ok(status) =
        connection.without_readiness_wait().call_route::<ClusterStatus>(Method::GET, "/v1/cluster").await
        // The error of a refusal lists the waits itself.
        && !status.needs_successor_secret()
        && (accept_data_loss || !status.may_recovery_lose_data())
    {
        status.describe_waits().iter().try_for_each(|line| output.print_progress(escape_text(line)))?;
    }
    output.print_progress(format!("risk: {}", ClusterStatus::describe_recovery_risk(accept_data_loss)))?;
    let connection = connection.with_answer_timeout(connection.timeout.max(MIN_TIMEOUT));
    let path = format!("/v1/cluster/recover?accept_data_loss={accept_data_loss}");
    let status: ClusterStatus = connection.call_route(Method::POST, &path).await?;
    let text = format!(
        "the cluster serves, and {} of {} shards are under-replicated; run `listcast peer decommission` for each peer \
         that is gone for good",
        status.under_replicated_shard_count, status.shard_count
    );
    Ok(output.print_result(&status, text)?)
}
