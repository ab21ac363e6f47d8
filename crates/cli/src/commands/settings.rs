//! `listcast cluster settings`.

use crate::{connection::ConnectionArguments, output::Output};
use listcast_frames::json::SettingsBody;
use listcast_local_cluster::duration::parse_duration;
use reqwest::Method;
use serde_json::json;
use std::time::Duration;

const PATH: &str = "/v1/cluster/settings";

#[derive(clap::Args)]
pub struct SettingsArguments {
    /// Change how long a member may make no progress before it gets a gap notice
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retention: Option<Duration>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_settings(
    SettingsArguments { retention, connection }: SettingsArguments,
    output: Output,
) -> anyhow::Result<()> {
    let settings: SettingsBody = match retention {
        Some(retention) => {
            let body = json!({ "retention_ms": u64::try_from(retention.as_millis())? });
            connection.call_route_with_body(Method::PATCH, PATH, &body).await?
        }
        None => connection.call_route(Method::GET, PATH).await?,
    };
    let SettingsBody { replica_count, write_quorum, retention_ms, max_payload_bytes, shard_count } = settings;
    let retention = jiff::SignedDuration::try_from(Duration::from_millis(retention_ms))?;
    let text = format!(
        "retention          {retention:#}\nreplicas           {replica_count}\nwrite quorum       {write_quorum}\n\
         shards             {shard_count}\nmax payload bytes  {max_payload_bytes}"
    );
    Ok(output.print_result(&settings, text)?)
}
