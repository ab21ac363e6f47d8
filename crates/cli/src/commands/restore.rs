//! `listcast cluster restore`.

use super::backup::{ProgressPrinter, format_start_time};
use crate::backup_store::BackupStore;
use crate::file_modes::ClientPaths;
use crate::output::Output;
use anyhow::Context;
use bytesize::ByteSize;
use listcast_backup::{BackupId, Part, Repository, RestoreProgress};
use listcast_node::RestoredDirectory;
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// A directory, or s3://BUCKET/PREFIX, whose endpoint and credentials come from the AWS_* environment variables
    #[arg(value_name = "SOURCE")]
    source: String,
    /// The data directory to create. It may hold an identity.key
    #[arg(long = "data-dir", env = "LISTCAST_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
    /// The secret of the new cluster. Part 1 creates the file, and the other parts need a copy of it
    #[arg(long, env = "LISTCAST_SECRET_FILE", value_name = "FILE")]
    secret_file: PathBuf,
    /// Divide the backup among COUNT hosts, and restore the share of this one
    #[arg(long, value_name = "NUMBER/COUNT", default_value = "1/1")]
    part: Part,
    /// The backup to restore, which must be the same for all parts [default: the newest that has ended]
    #[arg(long)]
    id: Option<BackupId>,
}

pub async fn run_restore(arguments: RestoreArguments, output: Output) -> anyhow::Result<()> {
    let RestoreArguments { source, data_directory, secret_file, part, id } = arguments;
    let describe_source = || format!("{source:?}");
    let store = BackupStore::open(&source, false).with_context(describe_source)?;
    let repository = Repository::open(&store).await.with_context(describe_source)?;
    let backup = repository.open_backup(id).await.with_context(describe_source)?;
    let (summary, printer) = (backup.summarize(), ProgressPrinter::new(output));
    let name = format!("backup {} of {}", summary.id, format_start_time(&summary));
    output.print_progress(format!("restoring {name}"))?;

    let client_paths = ClientPaths::find_absent(&data_directory);
    let mut target = RestoredDirectory::create(&data_directory, &secret_file, part, &backup.get_restore_tag(part))?;
    let (options, is_secret_created) = (target.options, target.is_secret_created);
    let result = backup.restore(&mut target, options, &|progress| printer.print_restore(progress)).await;
    let RestoreProgress { shard_count, byte_count, .. } = result.with_context(describe_source)?;
    target.finish(backup.get_cluster_id(), backup.read_final_id().await.with_context(describe_source)?)?;
    client_paths.set_modes();

    let seed = if part.is_first() { "" } else { " --seed FIRST_HOST:PORT" };
    let text = format!(
        "restored {shard_count} of the {} shards of {name} ({}); start its node with:\n  listcast node --data-dir \
         {data_directory:?} --secret-file {secret_file:?} --listen IP:PORT{seed}\nevery peer of the new cluster needs that secret",
        summary.shard_count,
        ByteSize(byte_count),
    );
    let result = json!({
        "backup": summary,
        "shard_count": shard_count,
        "byte_count": byte_count,
        "peer_id": options.peer_id,
        "is_secret_created": is_secret_created,
    });
    Ok(output.print_result(&result, text)?)
}
