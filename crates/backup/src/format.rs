//! The stored format: the names of the files, the manifest, and the chunks that it names.

use crate::BackupError;
use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use listcast_directory::{LogPosition, ProtocolVersion, Release, ShardId};
use listcast_holder::SegmentId;
use listcast_storage::{Region, Row};
use listcast_wire::{Threshold, ThresholdKind, as_positional, decode_tagged, encode_tagged_into, take_decoded};
use minicbor::{Decode, Encode};

/// Counts the backups of one store from 1.
pub type BackupId = u64;

pub(crate) const MANIFEST_DIRECTORY: &str = "backups";
pub(crate) const CHUNK_DIRECTORY: &str = "chunks";
pub(crate) const SEGMENT_DIRECTORY: &str = "segments";
/// A chunk ends with the row that reaches this size.
pub(crate) const CHUNK_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Snapshot, 8 << 20, 1024);

/// A manifest is these bytes, the format version, a tagged [`Manifest`], and the SHA-256 of all three.
const MAGIC: &[u8] = b"listcast-backup\n";
const FORMAT_VERSION: u8 = 1;
const HASH_BYTES: usize = 32;
pub(crate) const WRONG_CHECKSUM: &str = "has a wrong checksum";
/// No log index or epoch reaches these, so the restored ones cannot overflow.
const MAX_POSITION: LogPosition = LogPosition { epoch: 1 << 62, index: 1 << 61 };

fn compute_hash(bytes: &[u8]) -> [u8; HASH_BYTES] {
    digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// The name of a manifest. An incomplete one records what a later backup need not copy again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ManifestName {
    pub id: BackupId,
    pub is_complete: bool,
}

impl ManifestName {
    pub fn parse_text(name: &str) -> Option<Self> {
        let (digits, extension) = name.strip_prefix(MANIFEST_DIRECTORY)?.strip_prefix('/')?.split_once('.')?;
        let parsed = Self { id: digits.parse::<u32>().ok()?.into(), is_complete: extension == "manifest" };
        (parsed.format_text() == name).then_some(parsed)
    }

    pub fn format_text(self) -> String {
        format!("{MANIFEST_DIRECTORY}/{:08}.{}", self.id, if self.is_complete { "manifest" } else { "incomplete" })
    }
}

/// Returns the name of the empty file with which the command `writer_id` claims the backup `id`.
pub(crate) fn get_claim_name(id: BackupId, writer_id: u64) -> String {
    format!("{MANIFEST_DIRECTORY}/{id:08}.claim-{writer_id:016x}")
}

/// Returns the name that the file `name` has once its write has ended.
pub(crate) fn remove_temporary_suffix(name: &str) -> &str {
    name.rsplit_once('#').filter(|(_, number)| number.parse::<u32>().is_ok()).map_or(name, |(name, _)| name)
}

/// Returns the ID of the backup whose manifest or claim is, or was to become, the file `name`.
pub(crate) fn parse_backup_id(name: &str) -> Option<BackupId> {
    let name = remove_temporary_suffix(name);
    let parse_claim = || {
        let (digits, writer_id) = name.strip_prefix(MANIFEST_DIRECTORY)?.strip_prefix('/')?.split_once(".claim-")?;
        let id = digits.parse::<u32>().ok()?.into();
        (get_claim_name(id, u64::from_str_radix(writer_id, 16).ok()?) == name).then_some(id)
    };
    ManifestName::parse_text(name).map(|name| name.id).or_else(parse_claim)
}

pub(crate) fn get_segment_name(segment: SegmentId) -> String {
    format!("{SEGMENT_DIRECTORY}/{segment}")
}

/// A file that is named by the SHA-256 of its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Chunk {
    #[cbor(n(0), with = "as_positional")]
    pub hash: [u8; HASH_BYTES],
    #[n(1)]
    pub byte_count: u32,
}

impl Chunk {
    pub fn from_contents(contents: &[u8]) -> Self {
        Self { hash: compute_hash(contents), byte_count: contents.len().try_into().expect("no row has 4 GiB") }
    }

    pub fn get_name(&self) -> String {
        format!("{CHUNK_DIRECTORY}/{}", hex::encode(self.hash))
    }
}

/// A file whose name determines its contents.
#[derive(Clone, Copy)]
pub(crate) enum DataFile {
    Chunk(Chunk),
    Segment(SegmentId),
}

impl DataFile {
    pub fn get_name_and_size(self) -> (String, u64) {
        match self {
            Self::Chunk(chunk) => (chunk.get_name(), chunk.byte_count.into()),
            Self::Segment(segment) => (get_segment_name(segment), segment.get_file_bytes()),
        }
    }

    /// Describes what is wrong with `contents`, unless they are exactly those of this file.
    pub fn find_damage(self, contents: &[u8]) -> Option<&'static str> {
        match self {
            Self::Chunk(chunk) => (compute_hash(contents) != chunk.hash).then_some(WRONG_CHECKSUM),
            Self::Segment(segment) => match segment.verify_file(contents) {
                Some(corrected) => (corrected != contents).then_some("has damage that its parity still corrects"),
                None => Some(WRONG_CHECKSUM),
            },
        }
    }
}

pub(crate) fn sum_chunk_bytes(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.byte_count)).sum()
}

/// Decodes a chunk of rows or records, which is a sequence of positional [`Row`]s. A record has the index 0.
pub(crate) fn decode_rows(contents: &Bytes) -> Option<Vec<Row>> {
    let (mut remaining, mut rows) = (&contents[..], Vec::new());
    while !remaining.is_empty() {
        let (key, index, value): (&[u8], u64, &[u8]) = take_decoded(&mut remaining).ok()?;
        rows.push(Row { key: contents.slice_ref(key), index, value: contents.slice_ref(value) });
    }
    Some(rows)
}

/// One shard at one committed position.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct ShardManifest {
    #[cbor(n(0), with = "as_positional")]
    pub shard: ShardId,
    #[n(1)]
    pub position: LogPosition,
    #[cbor(n(2), with = "as_positional")]
    pub header: Bytes,
    #[n(3)]
    pub records: Vec<Chunk>,
    /// They have every live row outside `missing_rows`, and may have dead ones and those of the other half of a split.
    #[n(4)]
    pub rows: Vec<Chunk>,
    /// Empty in a complete backup.
    #[cbor(n(5), with = "as_positional")]
    pub missing_rows: Vec<Region>,
    #[cbor(n(6), with = "as_positional")]
    pub segments: Vec<SegmentId>,
}

impl ShardManifest {
    fn iter_data_files(&self) -> impl Iterator<Item = DataFile> {
        let chunks = self.records.iter().chain(&self.rows).copied().map(DataFile::Chunk);
        chunks.chain(self.segments.iter().copied().map(DataFile::Segment))
    }

    /// Returns the name and the size of each file of the shard.
    pub fn iter_files(&self) -> impl Iterator<Item = (String, u64)> {
        self.iter_data_files().map(DataFile::get_name_and_size)
    }
}

/// The list of the files of one backup.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Manifest {
    #[cbor(n(0), with = "as_positional")]
    pub(crate) cluster_id: [u8; 16],
    /// The Unix time in milliseconds at which the backup started.
    #[n(1)]
    pub(crate) start_time_ms: u64,
    /// The records, the rows and the controllers' state may use every format of this version.
    #[n(2)]
    pub(crate) protocol_version: ProtocolVersion,
    /// The pieces of the controllers' snapshot, which is newer than every shard.
    #[n(3)]
    pub(crate) controllers: Vec<Chunk>,
    /// In a complete backup they cover each hash once, in ascending order.
    #[n(4)]
    pub(crate) shards: Vec<ShardManifest>,
    /// With `cluster_id`, it names the history: each successor has its own. Release 0.5.0 has it only in `controllers`.
    #[n(5)]
    pub(crate) restored_version: Option<u64>,
}

impl Manifest {
    /// Returns the contents of the manifest's file.
    pub fn encode_file(&self) -> Bytes {
        let mut contents = [MAGIC, &[FORMAT_VERSION]].concat();
        encode_tagged_into(self, &mut contents);
        contents.extend(compute_hash(&contents));
        contents.into()
    }

    /// Verifies and decodes the `contents` of the manifest `name`.
    pub(crate) fn decode_file(name: ManifestName, contents: &[u8]) -> Result<Self, BackupError> {
        let report_damage = |problem: &str| BackupError::from_damage(name.id, &name.format_text(), problem);
        let checked = contents.split_last_chunk().filter(|(checked, hash)| compute_hash(checked) == **hash);
        let (checked, _) = checked.ok_or_else(|| report_damage(WRONG_CHECKSUM))?;
        let (&version, body) = (checked.strip_prefix(MAGIC).and_then(<[u8]>::split_first))
            .ok_or_else(|| report_damage("is not a manifest"))?;
        let subject = format!("backup {}", name.id);
        if version > FORMAT_VERSION {
            return Err(BackupError::LaterVersion { subject, kind: "format", version: version.into() });
        }
        let manifest: Self = decode_tagged(body).map_err(|error| report_damage(&format!("is malformed: {error}")))?;
        check_protocol_version(subject, manifest.protocol_version)?;
        let is_in_range = |position: LogPosition| position < MAX_POSITION && position.index < MAX_POSITION.index;
        if !manifest.shards.iter().all(|shard| is_in_range(shard.position))
            || (name.is_complete && !manifest.is_whole())
        {
            return Err(report_damage("does not describe a whole cluster"));
        }
        Ok(manifest)
    }

    /// Returns whether the shards cover each hash once, and lack no row.
    pub(crate) fn is_whole(&self) -> bool {
        let mut next_hash = Some(0);
        let is_next = |shard: &ShardManifest| {
            let hashes = shard.shard.get_hash_range();
            std::mem::replace(&mut next_hash, hashes.end().checked_add(1)) == Some(*hashes.start())
                && shard.missing_rows.is_empty()
        };
        self.shards.iter().all(is_next) && next_hash.is_none()
    }

    /// Returns the shard that is `leaf`, or from which that was split. The manifest must be whole.
    pub(crate) fn find_shard(&self, leaf: ShardId) -> Option<&ShardManifest> {
        let index =
            self.shards.partition_point(|next| next.shard.get_hash_range().end() < leaf.get_hash_range().start());
        self.shards.get(index).filter(|found| found.shard.contains_shard(leaf))
    }

    /// Returns each file of the backup. The halves of a split shard may share some.
    pub(crate) fn iter_data_files(&self) -> impl Iterator<Item = DataFile> {
        let controllers = self.controllers.iter().copied().map(DataFile::Chunk);
        controllers.chain(self.shards.iter().flat_map(ShardManifest::iter_data_files))
    }

    /// Returns the name and the size of each file of the backup.
    pub(crate) fn iter_files(&self) -> impl Iterator<Item = (String, u64)> {
        self.iter_data_files().map(DataFile::get_name_and_size)
    }

    /// Returns a number that differs between any two backups, and between any two values of `salt`.
    pub(crate) fn compute_fingerprint(&self, salt: &[u8]) -> u32 {
        let hash = compute_hash(&[&self.encode_file(), salt].concat());
        u32::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// This release would take the rows of a later version for dead.
pub(crate) fn check_protocol_version(subject: String, version: ProtocolVersion) -> Result<(), BackupError> {
    let error = || BackupError::LaterVersion { subject, kind: "protocol", version: version.into() };
    (version <= Release::CURRENT.protocols.max).then_some(()).ok_or_else(error)
}
