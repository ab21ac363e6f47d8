//! `listcast cluster settings`.

use crate::{connection::ConnectionArguments, output::Output};
use listcast_frames::json::SettingsBody;
use listcast_local_cluster::duration::parse_duration;
use reqwest::Method;
use serde_json::{Map, Value};
use std::time::Duration;

const PATH: &str = "/v1/cluster/settings";

#[derive(clap::Args)]
pub struct SettingsArguments {
    /// Change how long a member may make no progress before it gets a gap notice
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retention: Option<Duration>,
    /// Decommission each peer without a lease once it has been down for this long, such as 7d, or `off`
    #[arg(long, value_name = "DURATION", value_parser = parse_peer_expiry)]
    peer_expiry: Option<Duration>,
    /// Change the number of hosts that hold each sealed segment
    #[arg(long, value_name = "COUNT")]
    segment_copies: Option<u8>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Returns zero for `off`.
fn parse_peer_expiry(text: &str) -> anyhow::Result<Duration> {
    if text.trim().eq_ignore_ascii_case("off") {
        return Ok(Duration::ZERO);
    }
    let period = parse_duration(text).map_err(anyhow::Error::msg)?;
    anyhow::ensure!(period.as_secs() > 0, "expected at least 1s or `off`, got {period:?}");
    Ok(period)
}

pub fn format_millis(millis: u64) -> String {
    format!("{:#}", jiff::SignedDuration::from_millis(millis.try_into().unwrap_or(i64::MAX)))
}

pub async fn run_settings(
    SettingsArguments { retention, peer_expiry, segment_copies, connection }: SettingsArguments,
    output: Output,
) -> anyhow::Result<()> {
    let mut changes = Map::from_iter(segment_copies.map(|count| ("segment_copy_count".into(), count.into())));
    for (name, period) in [("retention_ms", retention), ("peer_expiry_ms", peer_expiry)] {
        if let Some(period) = period {
            changes.insert(name.into(), u64::try_from(period.as_millis())?.into());
        }
    }
    let settings: SettingsBody = match changes.is_empty() {
        true => connection.call_route(Method::GET, PATH).await?,
        false => connection.call_route_with_body(Method::PATCH, PATH, &Value::Object(changes)).await?,
    };
    let SettingsBody { replica_count, write_quorum, retention_ms, max_payload_bytes, shard_count, .. } = settings;
    let (retention, peer_expiry) =
        (format_millis(retention_ms), settings.peer_expiry_ms.map_or("off".into(), format_millis));
    let text = format!(
        "retention          {retention}\nreplicas           {replica_count}\nwrite quorum       {write_quorum}\n\
         shards             {shard_count}\nmax payload bytes  {max_payload_bytes}\npeer expiry        {peer_expiry}\n\
         segment copies     {}",
        settings.segment_copy_count
    );
    Ok(output.print_result(&settings, text)?)
}
