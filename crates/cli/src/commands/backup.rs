//! `listcast cluster backup`.

use crate::backup_store::BackupStore;
use crate::connection::ConnectionArguments;
use crate::duration::parse_duration;
use crate::http_client::HttpConnection;
use crate::output::{Output, escape_text};
use anyhow::Context;
use bytesize::ByteSize;
use listcast_backup::{
    BackupError, BackupId, BackupOptions, BackupProgress, BackupSummary, ExportRequest, ExportResponse, Repository,
    RestoreProgress, Source, create_backup,
};
use listcast_group::{ErrorCode, OperationError};
use serde_json::json;
use std::cell::{Cell, RefCell};
use std::fmt::Write;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant, UNIX_EPOCH};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// The node answers each read sooner, unless many holders of a segment are silent.
const MIN_READ_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct BackupArguments {
    /// A directory, or s3://BUCKET/PREFIX, whose endpoint and credentials come from the AWS_* environment variables
    #[arg(value_name = "DESTINATION")]
    destination: String,
    /// The most that is read from the cluster in a second; 0 is no limit
    #[arg(long, value_name = "SIZE", default_value = "64MiB")]
    max_rate: ByteSize,
    /// Fail once a shard, a segment or the node has been unavailable for this long
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = parse_duration)]
    unavailable_timeout: Duration,
    /// After the backup, delete all but the newest COUNT
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
    /// Take no backup, and list those in DESTINATION
    #[arg(long, conflicts_with_all = ["keep", "verify"])]
    list: bool,
    /// Take no backup, and check every byte of one in DESTINATION
    #[arg(long, conflicts_with = "keep")]
    verify: bool,
    /// The backup to verify [default: the newest that has ended]
    #[arg(long, requires = "verify")]
    id: Option<BackupId>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Reads the cluster through the API of one node.
struct NodeSource {
    arguments: ConnectionArguments,
    idle_connections: RefCell<Vec<HttpConnection>>,
    start_time: Instant,
}

impl Source for NodeSource {
    async fn read_export(&self, request: ExportRequest) -> Result<ExportResponse, OperationError> {
        let mut connection = self.idle_connections.borrow_mut().pop().unwrap_or_default();
        let body = self.arguments.post_bytes(&mut connection, "/v1/cluster/export", request.encode().into()).await;
        let response = body.and_then(|body| ExportResponse::decode(&body).context("cannot decode the node's answer"));
        self.idle_connections.borrow_mut().push(connection);
        response.map_err(|error| {
            error
                .downcast()
                .unwrap_or_else(|error| OperationError::refused(ErrorCode::InvalidRequest, format!("{error:#}")))
        })
    }

    fn get_elapsed_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    async fn sleep(&self, duration: Duration) {
        if !duration.is_zero() {
            tokio::time::sleep(duration).await;
        }
    }
}

/// Prints at most one line in each [`PROGRESS_INTERVAL`].
pub(super) struct ProgressPrinter {
    output: Output,
    last_time: Cell<Instant>,
}

impl ProgressPrinter {
    pub fn new(output: Output) -> Self {
        Self { output, last_time: Cell::new(Instant::now()) }
    }

    fn print_line(&self, format_line: impl FnOnce() -> String) {
        if self.last_time.get().elapsed() >= PROGRESS_INTERVAL {
            self.last_time.set(Instant::now());
            // A closed output must not end the work.
            drop(self.output.print_progress(escape_text(&format_line())));
        }
    }

    fn print_backup(&self, progress: BackupProgress) {
        let BackupProgress { id, finished_shard_count, shard_count, written_bytes, retry_cause } = progress;
        self.print_line(|| {
            let (size, cause) = (ByteSize(written_bytes), retry_cause.map(|error| format!("; retrying: {error}")));
            format!(
                "backup {id}: {finished_shard_count} of {shard_count} shards, {size} written{}",
                cause.unwrap_or_default()
            )
        });
    }

    pub fn print_restore(&self, RestoreProgress { read_bytes, byte_count, .. }: RestoreProgress) {
        self.print_line(|| format!("{} of {} read", ByteSize(read_bytes), ByteSize(byte_count)));
    }
}

pub(super) fn format_start_time(summary: &BackupSummary) -> String {
    let time = i64::try_from(summary.started_at_ms / 1000).ok().filter(|&seconds| seconds > 0);
    time.and_then(|seconds| jiff::Timestamp::from_second(seconds).ok()).map_or("-".into(), |time| time.to_string())
}

/// Gives a refusal by the node its exit code.
fn convert_error(error: BackupError) -> anyhow::Error {
    if let BackupError::Refused(refusal) = error { refusal.into() } else { error.into() }
}

pub async fn run_backup(arguments: BackupArguments, output: Output) -> anyhow::Result<()> {
    let (location, is_backup) = (arguments.destination.clone(), !(arguments.list || arguments.verify));
    if is_backup {
        arguments.connection.wait_until_listening(listcast_auth::Role::Operator).await?;
    }
    let result = async {
        let store = BackupStore::open(&location, is_backup)?;
        let repository = Repository::open(&store).await?;
        match arguments {
            BackupArguments { list: true, .. } => list_backups(&repository, output).await,
            BackupArguments { verify: true, id, .. } => verify_backup(&repository, id, output).await,
            _ => take_backup(&repository, arguments, output).await,
        }
    };
    result.await.with_context(|| format!("{location:?}"))
}

async fn take_backup(
    repository: &Repository<'_, BackupStore>,
    arguments: BackupArguments,
    output: Output,
) -> anyhow::Result<()> {
    let BackupArguments { max_rate, unavailable_timeout, keep, connection, .. } = arguments;
    let source = NodeSource {
        arguments: connection.with_answer_timeout(connection.timeout.max(MIN_READ_TIMEOUT)),
        idle_connections: RefCell::default(),
        start_time: Instant::now(),
    };
    let bytes_per_second = Some(max_rate.as_u64()).filter(|&rate| rate > 0);
    let (wall_time, writer_id) = (UNIX_EPOCH.elapsed()?, getrandom::u64().map_err(std::io::Error::other)?);
    let options = BackupOptions { wall_time, bytes_per_second, unavailable_timeout, writer_id };
    let printer = ProgressPrinter::new(output);
    let summary = create_backup(&source, repository, options, &|progress| printer.print_backup(progress)).await;
    let (summary, written_bytes) = (summary.map_err(convert_error)?, repository.get_written_bytes());
    let BackupSummary { id, shard_count, byte_count, .. } = summary;
    let mut text = format!(
        "backup {id} is complete: {shard_count} shards and {}, of which {} are new, in {:.1?}",
        ByteSize(byte_count),
        ByteSize(written_bytes),
        source.get_elapsed_time()
    );
    let mut deleted_ids = Vec::new();
    if let Some(kept_count) = keep {
        deleted_ids =
            repository.prune_backups(id, kept_count).await.with_context(|| format!("{text}, but --keep has failed"))?;
        write!(text, "; deleted {} older backups", deleted_ids.len())?;
    }
    Ok(output.print_result(
        &json!({ "backup": summary, "written_bytes": written_bytes, "deleted_ids": deleted_ids }),
        text,
    )?)
}

async fn list_backups(repository: &Repository<'_, BackupStore>, output: Output) -> anyhow::Result<()> {
    let backups = repository.list_backups().await?;
    let mut text = format!("{:<8}  {:<10}  {:<20}  {:<6}  SIZE", "ID", "STATE", "STARTED", "SHARDS");
    for summary @ BackupSummary { id, state, shard_count, byte_count, .. } in &backups {
        let (state, start_time) = (format!("{state:?}").to_lowercase(), format_start_time(summary));
        write!(text, "\n{id:<8}  {state:<10}  {start_time:<20}  {shard_count:<6}  {}", ByteSize(*byte_count))?;
    }
    Ok(output.print_result(&json!({ "backups": backups }), text)?)
}

async fn verify_backup(
    repository: &Repository<'_, BackupStore>,
    id: Option<BackupId>,
    output: Output,
) -> anyhow::Result<()> {
    let printer = ProgressPrinter::new(output);
    let summary = repository.verify_backup(id, &|progress| printer.print_restore(progress)).await?;
    let text =
        format!("backup {} of {} is intact: {}", summary.id, format_start_time(&summary), ByteSize(summary.byte_count));
    Ok(output.print_result(&json!({ "backup": summary }), text)?)
}
