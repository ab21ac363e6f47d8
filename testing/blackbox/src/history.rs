//! The history file: one JSON record per line.
//!
//! A call reaches the file before it reaches the node, and a delivery before its ack. The history of a killed recorder
//! therefore lacks at most some answers and some unacknowledged deliveries.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::check::Promise;

const FORMAT_VERSION: u32 = 1;

/// Microseconds since the Unix epoch, or a duration in microseconds.
pub type Microseconds = i64;
/// A group name, an error code, or the first 12 hex digits of a peer ID.
pub type Name = CompactString;

/// Converts `duration` to the history's unit.
pub fn to_microseconds(duration: Duration) -> Microseconds {
    duration.as_micros().try_into().unwrap_or(Microseconds::MAX)
}

/// One line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// The anchor's wall time plus the monotonic time since the anchor.
    pub time: Microseconds,
    /// The peer concerned. Empty for records about the whole recorder.
    pub peer: Name,
    /// What happened.
    pub entry: Entry,
}

/// The content of a record.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants' comments cover their fields")]
pub enum Entry {
    /// The first record. `monotonic_time` is the machine's monotonic clock at the record's time.
    Anchor { version: u32, monotonic_time: Microseconds, retention: Microseconds },
    /// The peer's client started. Its earlier unanswered calls belong to a killed recorder.
    ClientStart,
    /// A request. `id` increases with each call of a peer. `connection` names its WebSocket or session; HTTP has none.
    Call { id: u64, connection: Option<u64>, group: Name, operation: Operation },
    /// The call was repeated on a new connection under its session counter.
    Retry { id: u64 },
    /// The answer to a call.
    Return { id: u64, outcome: Outcome },
    /// A `subscribe` request. The peer's following events belong to it.
    Subscribe { cursors: BTreeMap<Name, u64> },
    /// An event of the peer's subscription.
    Event { group: Name, event: Event },
    /// The answer to a read of a history or of a compact group's state.
    Page { group: Name, page: Page },
    /// The answer to a read of the receipts of `sequence`.
    Receipts { group: Name, receipts: Receipts },
    /// A request to add `marker` to the admins: a creation for version 0, or else a replacement of the previous version.
    AdminCall { marker: AdminMarker },
    /// The answer to the [`Entry::AdminCall`] of `marker`.
    AdminReturn { marker: AdminMarker, outcome: Outcome },
    /// The answer to a read of the admins.
    AdminRead { call_time: Microseconds, marker: AdminMarker },
    /// The answer to the creation of a namespace with a home site.
    HomeCreation { call_time: Microseconds, prefix: Name, outcome: Outcome },
    /// A send with `durable: false`. `message` increases with each one of a peer.
    TransientCall { message: u64, connection: u64, group: Name },
    /// The answer to an [`Entry::TransientCall`], unless its outcome is unknown.
    TransientReturn { message: u64, is_refused: bool },
    /// A `transient` event of the peer's subscription.
    Transient { group: Name, sender: Name, message: u64 },
    /// What the device in the record's `peer` did or saw.
    Device(DeviceEntry),
    /// A shared subscriber released a group.
    Release,
    /// The nodes ran an earlier release until now, whose membership events had no ID and were not recorded.
    Upgrade,
    /// Most nodes may have lost their markers, as in a reboot, so each group may skip sequences once.
    MarkerLoss,
    /// A fault was injected or removed.
    Fault { description: String },
    /// The peer's process, or the recorder, did not run from `start` to the record's time.
    Pause { start: Microseconds },
    /// The peer left the cluster permanently, and is owed nothing.
    Retirement,
    /// The peer's workload ended, and all faults are removed.
    WorkloadEnd,
    /// The answer to `GET /v1/cluster` after the workload.
    Health { unavailable_shard_count: u64, under_replicated_shard_count: u64 },
    /// The number of sealed segments in an answer to `GET /v1/cluster` after the workload.
    Segments { count: u64 },
    /// The highest resident set size of any local node.
    PeakMemory { bytes: u64 },
    /// A violation that the recorder observed directly.
    Anomaly { promise: Promise, description: String },
}

/// A step of an MQTT client.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants' comments cover their fields")]
pub enum DeviceEntry {
    /// The device exists.
    Start,
    /// The will of the next CONNECT, which has no delay. It is numbered like a publication.
    Will { group: Name, message: u64 },
    /// A CONNACK.
    Connected,
    /// The SUBACK for all groups of the devices.
    Subscribed,
    /// An attempt to publish. `message` increases with each message of the device.
    Publish { group: Name, message: u64 },
    /// A PUBACK or a PUBREC.
    Answer { message: u64, is_saved: bool },
    /// A message for the application, at QoS 2 if `is_exactly_once`.
    Delivery { group: Name, sequence: u64, sender: Name, message: u64, is_exactly_once: bool },
    /// The device has published its last message, after all faults were removed.
    WorkloadEnd,
}

/// The options with which a group is created. Its name determines them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GroupKind {
    /// No option.
    Plain,
    /// A history that outlasts the recording.
    History,
    /// Each message has the key [`get_message_key`].
    Compact,
}

impl GroupKind {
    /// Returns the kind of the group `name`.
    pub fn from_name(name: &str) -> Self {
        match name.split_once('/') {
            Some(("history", _)) => Self::History,
            Some(("compact", _)) => Self::Compact,
            _ => Self::Plain,
        }
    }
}

/// Every prefix that gets a home site starts with this.
pub const HOME_PREFIX: &str = "home-";

/// Returns the key of `message` in a compact group. Each key is half as frequent as the one before.
pub fn get_message_key(message: u64) -> u32 {
    message.trailing_zeros()
}

/// A page of a history or of a compact group's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// When it was requested, or when its backup started.
    pub call_time: Microseconds,
    /// Whether it was read from the restore of a backup. Its record then has the time at which the backup ended.
    #[serde(default)]
    pub is_restored: bool,
    /// Only [`Event::Message`] and [`Event::DeletedMessage`].
    pub messages: Vec<Event>,
    /// What the page claims to cover.
    pub range: PageRange,
}

/// Who has yet to acknowledge a message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipts {
    /// When they were requested.
    pub call_time: Microseconds,
    /// The message.
    pub sequence: u64,
    /// The peers that have not acknowledged it.
    pub pending: Vec<Name>,
}

/// An admin ID of no peer, which identifies one list of admins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdminMarker {
    /// The number of replacements before this list.
    pub version: u32,
    /// Distinguishes the contenders for `version`.
    pub nonce: u64,
}

/// The fields of a page besides its messages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the names are those of the API")]
pub enum PageRange {
    History { after: u64, first_available_sequence: u64, next_after: Option<u64> },
    State { after: Option<u32>, last_sequence: u64, next_after: Option<u32> },
}

/// A request to a group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the names are those of the API")]
pub enum Operation {
    Create { members: Vec<Name>, open: bool },
    Delete,
    Purge,
    Join { peer: Name },
    Leave { peer: Name },
    Send { message: u64, length: usize, digest: u32, has_key: bool, expected_sequence: Option<u64> },
    DeleteMessage { sequence: u64 },
    Ack { sequence: u64, has_id: bool },
    Show,
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// With the result's `sequence`, `first_sequence` or `last_sequence`.
    Acknowledged(u64),
    /// With the error code.
    Refused(Name),
    /// With the error code, or `disconnected` if the node closed the connection.
    Unknown(Name),
    /// The client stopped waiting, so the node may not have read the request yet.
    Abandoned,
}

impl Outcome {
    /// Returns the error code if the call was refused because of the group's state.
    pub fn get_denial(&self) -> Option<&str> {
        let Self::Refused(code) = self else { return None };
        let denials = ["not_member", "group_not_found", "group_exists", "forbidden", "sequence_conflict"];
        denials.contains(&code.as_str()).then_some(code)
    }

    /// Whether the group's shard answered: with a success or a denial.
    pub fn is_definite(&self) -> bool {
        matches!(self, Self::Acknowledged(_)) || self.get_denial().is_some()
    }
}

/// An event of a subscription.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the names are those of the API")]
pub enum Event {
    Message { sequence: u64, sender: Name, message: u64, digest: u32 },
    DeletedMessage { sequence: u64, sender: Name },
    Gap { first_sequence: u64, last_sequence: u64, reason: Name },
    Joined { first_sequence: u64, event_id: u64 },
    Left { last_sequence: u64, event_id: u64 },
}

impl Event {
    /// Returns a pair that sorts the events of a group in their order. Its second part is the ID of a membership event.
    pub fn get_position(&self) -> (u64, Option<u64>) {
        match *self {
            Self::Message { sequence, .. }
            | Self::DeletedMessage { sequence, .. }
            | Self::Gap { last_sequence: sequence, .. } => (sequence, None),
            Self::Joined { first_sequence, event_id } => (first_sequence.saturating_sub(1), Some(event_id)),
            Self::Left { last_sequence, event_id } => (last_sequence, Some(event_id)),
        }
    }

    /// Returns the first and last sequence that a message or a gap notice covers.
    pub fn get_range(&self) -> Option<(u64, u64)> {
        match *self {
            Self::Message { sequence, .. } | Self::DeletedMessage { sequence, .. } => Some((sequence, sequence)),
            Self::Gap { first_sequence, last_sequence, .. } => Some((first_sequence, last_sequence)),
            Self::Joined { .. } | Self::Left { .. } => None,
        }
    }
}

/// Reads a history, without a last line that its recorder did not finish.
pub fn read_history(path: &Path) -> Result<Vec<Record>> {
    let mut reader = BufReader::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?);
    let (mut records, mut line) = (Vec::<Record>::new(), Vec::new());
    while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        let line_number = records.len() + 1;
        records.push(serde_json::from_slice(&line).with_context(|| format!("{}:{line_number}", path.display()))?);
        line.clear();
    }
    let has_anchor =
        matches!(records.first(), Some(Record { entry: Entry::Anchor { version: FORMAT_VERSION, .. }, .. }));
    ensure!(has_anchor, "{} does not start with an anchor of format version {FORMAT_VERSION}", path.display());
    Ok(records)
}

fn read_monotonic_clock() -> Microseconds {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1_000
}

/// Appends records to a history file. The wall clock is read once, so a later step of it has no effect.
pub(crate) struct HistoryWriter {
    file: Mutex<BufWriter<File>>,
    clock_offset: Microseconds,
    /// The time of the anchor, which an earlier process may have written.
    pub start_time: Microseconds,
}

impl HistoryWriter {
    /// Creates the history at `path`, or continues it with its anchor after a power loss.
    pub fn open(path: &Path, retention: Duration) -> Result<Self> {
        let file = OpenOptions::new().create(true).append(true).open(path)?;
        if file.metadata()?.len() > 0 {
            return Self::resume(path, file);
        }
        let start_time = to_microseconds(SystemTime::UNIX_EPOCH.elapsed()?);
        let monotonic_time = read_monotonic_clock();
        let writer =
            Self { file: Mutex::new(BufWriter::new(file)), clock_offset: start_time - monotonic_time, start_time };
        let entry = Entry::Anchor { version: FORMAT_VERSION, monotonic_time, retention: to_microseconds(retention) };
        writer.write_record(&Record { time: start_time, peer: Name::default(), entry });
        writer.flush();
        Ok(writer)
    }

    fn resume(path: &Path, file: File) -> Result<Self> {
        let records = read_history(path)?;
        let Record { time: start_time, entry: Entry::Anchor { monotonic_time, .. }, .. } = records[0] else {
            unreachable!("read_history returns the anchor first")
        };
        let complete_length = std::fs::read(path)?.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1);
        file.set_len(complete_length as u64)?;
        let writer =
            Self { file: Mutex::new(BufWriter::new(file)), clock_offset: start_time - monotonic_time, start_time };
        let is_same_boot = records.iter().all(|record| record.time <= writer.get_time());
        ensure!(is_same_boot, "cannot continue {}: the monotonic clock is behind its records", path.display());
        writer.append("", Entry::MarkerLoss);
        Ok(writer)
    }

    pub fn get_time(&self) -> Microseconds {
        read_monotonic_clock() + self.clock_offset
    }

    pub fn append(&self, peer: &str, entry: Entry) {
        self.write_record(&Record { time: self.get_time(), peer: peer.into(), entry });
    }

    pub fn report_fault(&self, description: String) {
        eprintln!("{:8.2} s  {description}", (self.get_time() - self.start_time) as f64 / 1e6);
        self.append("", Entry::Fault { description });
    }

    pub fn report_anomaly(&self, peer: &str, promise: Promise, description: String) {
        eprintln!("{:8.2} s  {promise:?} violated: {description}", (self.get_time() - self.start_time) as f64 / 1e6);
        self.append(peer, Entry::Anomaly { promise, description });
    }

    pub fn flush(&self) {
        self.file.lock().unwrap().flush().expect("cannot write the history file");
    }

    pub fn write_record(&self, record: &Record) {
        let mut line = serde_json::to_vec(record).expect("a record has only string keys");
        line.push(b'\n');
        self.file.lock().unwrap().write_all(&line).expect("cannot write the history file");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resumes_after_an_unfinished_line_with_the_same_anchor() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("history.jsonl");
        let start_time = HistoryWriter::open(&path, Duration::from_secs(1)).unwrap().start_time;
        OpenOptions::new().append(true).open(&path).unwrap().write_all(b"{\"time\":1").unwrap();
        let writer = HistoryWriter::open(&path, Duration::from_secs(1)).unwrap();
        writer.append("a", Entry::ClientStart);
        writer.flush();
        assert_eq!(writer.start_time, start_time);
        assert_eq!(read_history(&path).unwrap().len(), 3);
    }
}
