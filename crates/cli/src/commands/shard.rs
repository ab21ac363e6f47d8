//! `listcast shard`.

use super::recover::MIN_TIMEOUT;
use crate::{connection::ConnectionArguments, output::Output};
use reqwest::Method;
use serde_json::Value;

#[derive(clap::Subcommand)]
pub enum ShardCommand {
    /// Make a shard whose disks are permanently lost continue from its best intact log
    Recover {
        /// The shard's number, from `listcast status`
        shard: u32,
        /// Confirm that acknowledged operations may be lost
        #[arg(long, required = true)]
        accept_data_loss: bool,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

pub async fn run_shard(command: ShardCommand, output: Output) -> anyhow::Result<()> {
    let ShardCommand::Recover { shard, accept_data_loss, connection } = command;
    let connection = connection.with_answer_timeout(connection.timeout.max(MIN_TIMEOUT));
    let path = format!("/v1/shards/{shard}/recover?accept_data_loss={accept_data_loss}");
    let result: Value = connection.call_route(Method::POST, &path).await?;
    let text = format!(
        "shard {shard} continues from its best intact log; its members get a `lost` gap for the messages that it gives \
         up and the sequences that it skips"
    );
    Ok(output.print_result(&result, text)?)
}
