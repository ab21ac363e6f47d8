//! `listcast peer drain`.

use crate::{connection::ConnectionArguments, output::Output};
use listcast_client::{ErrorCode, OperationError};
use listcast_node::PeerStatus;
use reqwest::Method;
use serde_json::Value;
use std::time::Duration;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// Waits as long as the node answers its status within `--timeout`, because a backlog can take hours to copy.
pub async fn run_drain(connection: &ConnectionArguments, output: Output) -> anyhow::Result<()> {
    let unlimited_connection = connection.with_answer_timeout(Duration::MAX);
    let mut drain = std::pin::pin!(unlimited_connection.call_route::<Value>(Method::POST, "/v1/drain"));
    let result = tokio::select! {
        result = &mut drain => result,
        Err(error) = print_progress(connection, output) => {
            let message = format!("the drain may continue and stop the node: {error:#}");
            let error = OperationError::unknown(ErrorCode::Unavailable, message).into();
            // A node that is stopping answers the drain last.
            tokio::time::timeout(connection.timeout, drain).await.unwrap_or(Err(error))
        }
    };
    Ok(output.print_result(&result?, "the node has stopped")?)
}

async fn print_progress(connection: &ConnectionArguments, output: Output) -> anyhow::Result<()> {
    let mut printed_reason = String::new();
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        let status: PeerStatus = connection.call_route(Method::GET, "/v1/status").await?;
        if let Some(progress) = status.drain.filter(|progress| progress.reason != printed_reason) {
            output.print_progress(format!("waiting: {}", progress.reason))?;
            printed_reason = progress.reason;
        }
    }
}
