//! `listcast init`.

use crate::{duration::parse_duration, expected_settings, output::Output};
use clap::builder::FalseyValueParser;
use listcast_node::{
    ClusterSettings, ErrorCode, InitOptions, NodeError, OperationError, belongs_to_cluster, find_seed_in_cluster,
    init_cluster,
};
use std::{path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub struct InitArguments {
    /// The data directory of the first node
    #[arg(long = "data-dir", env = "LISTCAST_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
    /// The file of the cluster secret, which every node needs
    #[arg(long, env = "LISTCAST_SECRET_FILE", value_name = "FILE")]
    secret_file: PathBuf,
    /// The number of replicas of each shard
    #[arg(long, env = "LISTCAST_REPLICAS", default_value_t = ClusterSettings::default().replica_count)]
    replicas: u8,
    /// The number of fsyncs that a write needs [default: 4, or --replicas if that is less]
    #[arg(long, env = "LISTCAST_WRITE_QUORUM")]
    write_quorum: Option<u8>,
    /// The time without progress after which a member's messages expire
    #[arg(long, env = "LISTCAST_RETENTION", default_value = "24h", value_parser = parse_duration)]
    retention: Duration,
    /// The initial number of shards; they split by themselves
    #[arg(long, env = "LISTCAST_SHARDS", default_value_t = ClusterSettings::default().initial_shard_count)]
    shards: u32,
    /// The largest payload of a message, at most 1048576
    #[arg(long, env = "LISTCAST_MAX_PAYLOAD_BYTES", default_value_t = ClusterSettings::default().max_payload_bytes)]
    max_payload_bytes: u32,
    /// The number of hosts that hold each sealed segment; 0 turns sealing off [default: --replicas]
    #[arg(long, env = "LISTCAST_SEGMENT_COPIES")]
    segment_copies: Option<u8>,
    /// The size of unsealed retained messages at which a shard seals them, at least 1MiB [default: 512MiB]
    #[arg(long, env = "LISTCAST_SEAL_SIZE", value_name = "SIZE")]
    seal_size: Option<bytesize::ByteSize>,
    /// The seeds of the first node; no cluster is created if one of them already belongs to a cluster
    #[arg(long = "seed", env = "LISTCAST_SEED", value_name = "HOST:PORT", value_delimiter = ',')]
    seeds: Vec<String>,
    /// Wait until a seed has answered that it belongs to no cluster, and at most one address, which may be this node's, is silent
    #[arg(long, env = "LISTCAST_WAIT_FOR_SEEDS", value_parser = FalseyValueParser::new())]
    wait_for_seeds: bool,
}

pub async fn run_init(arguments: InitArguments, output: Output) -> anyhow::Result<()> {
    let InitArguments { data_directory, secret_file, replicas, .. } = arguments;
    let settings = ClusterSettings {
        replica_count: replicas,
        write_quorum: arguments.write_quorum.unwrap_or(ClusterSettings::default().write_quorum.min(replicas)),
        retention: arguments.retention,
        initial_shard_count: arguments.shards,
        max_payload_bytes: arguments.max_payload_bytes,
        segment_copy_count: arguments.segment_copies,
        seal_bytes: arguments.seal_size.map(|size| size.as_u64()),
        ..ClusterSettings::default()
    };
    if !belongs_to_cluster(&data_directory)
        && let Some(seed) = find_seed_in_cluster(&arguments.seeds, &secret_file, arguments.wait_for_seeds).await?
    {
        let message =
            format!("the seed {seed:?} already belongs to a cluster; `listcast node` joins it without `init`");
        return Err(OperationError::refused(ErrorCode::InvalidRequest, message).into());
    }
    let start_command =
        format!("listcast node --data-dir {data_directory:?} --secret-file {secret_file:?} --listen IP:PORT");
    let options = InitOptions { data_directory: data_directory.clone(), secret_file, settings: settings.clone() };
    let client_paths = crate::file_modes::ClientPaths::find_absent(&data_directory);
    let cluster = match init_cluster(options) {
        Err(NodeError::AlreadyInitialized(_) | NodeError::DirectoryInUse(_)) if belongs_to_cluster(&data_directory) => {
            expected_settings::verify_repeated_init(&data_directory, &settings)?;
            let text = format!("{data_directory:?} is already initialized; nothing has changed");
            return Ok(output.print_result(&serde_json::json!({ "is_already_initialized": true }), text)?);
        }
        result => result?,
    };
    client_paths.set_modes();
    expected_settings::record_initial_settings(&data_directory, &settings);
    let mut text = format!("created cluster {}; start its first node with:\n  {start_command}", cluster.cluster_id);
    if replicas > 1 {
        text += "\nit accepts operations once a node on a second host has joined with --seed; a cluster of one host \
                 needs `init --replicas 1`";
    }
    Ok(output.print_result(&cluster, text)?)
}
