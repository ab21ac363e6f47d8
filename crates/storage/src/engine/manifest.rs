//! The manifest: which segments, holes and log frames make up the storage. It is stored twice.

use super::Table;
use super::losses::{LossCounters, LostBlock};
use crate::Region;
use crate::directory::{Directory, is_resource_shortage};
use crate::integrity::{seal, unseal};
use crate::segment::{Condition, Finding, Segment, SegmentId, Summary};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;

/// The format version of a whole storage directory, while release 0.4.0 must be able to open it.
pub(crate) const FORMAT_VERSION: u64 = 4;
/// The later versions are those of the protocol, and have the same files. Each keeps earlier releases from taking its
/// records for damage.
const MAX_FORMAT_VERSION: u64 = 6;
/// Version 2 has a subset of the records, and its manifest lists no lost blocks.
pub(crate) const READABLE_VERSIONS: std::ops::RangeInclusive<u64> = 2..=MAX_FORMAT_VERSION;
pub(crate) const MANIFEST_NAMES: [&str; 2] = ["manifest-0", "manifest-1"];

/// A segment as a part of a table.
#[derive(Clone)]
pub(crate) struct TableSegment {
    pub segment: Arc<Segment>,
    /// Its rows in these regions have been discarded.
    pub masks: Vec<Region>,
    /// The last estimate of the size that a rewrite would have. This field and the next two are not stored.
    pub live_bytes: u64,
    pub is_damaged: bool,
    pub needs_erasure: bool,
    /// The blocks whose loss has been reported. Those of the state are not stored.
    pub lost_blocks: Vec<LostBlock>,
}

impl TableSegment {
    pub fn new(segment: Arc<Segment>, masks: &[Region]) -> Self {
        let live_bytes = segment.get_file_bytes();
        let mut this = Self {
            segment,
            masks: Vec::new(),
            live_bytes,
            is_damaged: false,
            needs_erasure: false,
            lost_blocks: Vec::new(),
        };
        this.add_masks(masks);
        this
    }

    pub fn get_id(&self) -> SegmentId {
        self.segment.summary.id
    }

    pub fn add_masks(&mut self, masks: &[Region]) {
        let old_count = self.masks.len();
        self.masks.extend(masks.iter().filter(|mask| mask.overlaps(&self.segment.summary.region)).cloned());
        if self.masks.len() > old_count {
            crate::region::remove_covered_regions(&mut self.masks);
        }
    }

    /// Returns the parts of the region of `block` that are not masked.
    pub fn get_unmasked_regions(&self, block: usize) -> Vec<Region> {
        let subtract_mask = |parts: Vec<Region>, mask| parts.iter().flat_map(|part| part.subtract(mask)).collect();
        self.masks.iter().fold(vec![self.segment.get_block_region(block)], subtract_mask)
    }
}

/// The part of a manifest that is the same in memory and in the file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Counts the manifests of the storage.
    number: u64,
    /// Random. It seeds the checksums of the log.
    pub storage_id: u64,
    /// The number of the log frame at which replay starts.
    pub first_frame: u64,
    pub holes: Vec<Region>,
}

#[derive(Clone, Default)]
pub(crate) struct Manifest {
    pub header: Header,
    /// The segments of each [`super::Table`], oldest first.
    pub tables: [Vec<TableSegment>; 2],
    /// It is stored as a byte after the losses, and only if it is true.
    pub has_unfinished_erasure: bool,
}

/// A lost block of rows: its segment, its number, its region, and whether it has been replaced.
type StoredLoss = (SegmentId, usize, Region, bool);
/// Format version 2 ends before the losses.
type StoredManifest = (Header, [Vec<(Summary, Vec<Region>)>; 2], Vec<StoredLoss>);
/// The second part is [`Manifest::has_unfinished_erasure`].
type DecodedManifest = (StoredManifest, bool);

/// Why no manifest can be read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ManifestError {
    #[error("both manifests are absent or invalid")]
    Lost,
    #[error("the manifest has format version {0}")]
    UnsupportedVersion(u64),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Which of the two files is written first. The other one is intact, so a crash leaves a valid manifest.
#[derive(Clone, Default)]
pub(crate) struct ManifestFiles {
    first_index: usize,
    /// Whether a file is damaged or out of date.
    pub needs_rewrite: bool,
    /// Whether a file has an earlier format version than the one that is written.
    pub has_earlier_version: bool,
    /// The highest version that has been read or activated.
    activated_version: u64,
    /// The number of the last attempted write.
    last_number: u64,
    /// The bytes of a write that would block, and how many of its three operations have completed.
    blocked_write: Option<(Vec<u8>, usize)>,
}

impl ManifestFiles {
    /// Makes the next write use at least `version`.
    #[cfg(feature = "file")]
    pub fn activate_format(&mut self, version: u64) {
        let version = version.min(MAX_FORMAT_VERSION);
        self.has_earlier_version |= version > self.get_version();
        self.activated_version = self.activated_version.max(version);
    }

    fn get_version(&self) -> u64 {
        self.activated_version.max(FORMAT_VERSION)
    }

    /// Returns the newest manifest of `files`, and notes whether the other one equals it.
    fn decode_newest(&mut self, files: [Vec<u8>; 2]) -> Result<DecodedManifest, ManifestError> {
        self.needs_rewrite = true;
        let is_identical = files[0] == files[1];
        let [first, second] = files.map(decode_manifest);
        let copies = [first?, second?];
        self.activated_version = copies.iter().flatten().map(|copy| copy.0).fold(self.activated_version, u64::max);
        self.has_earlier_version = copies.iter().flatten().any(|(version, _)| *version < self.get_version());
        let mut copies = copies.map(|copy| copy.map(|(_, manifest)| manifest));
        if let [Some(((first, ..), _)), Some(((second, ..), _))] = &copies
            && first.storage_id != second.storage_id
        {
            return Err(io::Error::other("the two manifests belong to different storages").into());
        }
        let numbers =
            copies.each_ref().map(|copy| copy.as_ref().map(|((header, ..), _)| (header.number, header.first_frame)));
        self.first_index = usize::from(numbers[1] < numbers[0]);
        let newest = copies[1 - self.first_index].take().ok_or(ManifestError::Lost)?;
        self.needs_rewrite = !is_identical || newest.0.0.number < self.last_number;
        if self.needs_rewrite {
            tracing::warn!("a manifest is damaged or out of date, and is written again");
        }
        self.last_number = self.last_number.max(newest.0.0.number);
        Ok(newest)
    }

    /// Sets `needs_rewrite` if a file is damaged.
    pub fn verify_files(&mut self, directory: &dyn Directory) {
        if !self.needs_rewrite {
            MANIFEST_NAMES.iter().for_each(|name| directory.evict_from_cache(name, 0, 0));
            let files = MANIFEST_NAMES.map(|name| directory.read_file(name, 0, usize::MAX));
            if !files.iter().any(|file| file.as_ref().is_err_and(is_resource_shortage)) {
                drop(self.decode_newest(files.map(Result::unwrap_or_default)));
            }
        }
    }

    /// Reads the manifest and the index of each segment. Also returns the indexes that were not intact, and the lost
    /// blocks that have not been replaced.
    pub(super) fn read_manifest(
        &mut self,
        directory: &dyn Directory,
        loss_counters: &mut LossCounters,
    ) -> Result<(Manifest, Vec<Finding>), ManifestError> {
        let [first, second] = MANIFEST_NAMES.map(|name| directory.read_file(name, 0, usize::MAX));
        let ((header, stored_tables, losses), has_unfinished_erasure) = self.decode_newest([first?, second?])?;
        let (mut manifest, mut findings) =
            (Manifest { header, tables: Default::default(), has_unfinished_erasure }, Vec::new());
        for (table, stored_segments) in [Table::State, Table::Rows].into_iter().zip(stored_tables) {
            for (summary, masks) in stored_segments {
                let segment_id = summary.id;
                let (segment, condition) = Segment::open(directory, summary)?;
                // Lost state is discarded, which an error of the whole device must not cause.
                if let Some(error) = condition.get_error().filter(|_| table == Table::State) {
                    return Err(error.into());
                }
                if condition != Condition::Intact {
                    findings.push(Finding { segment_id, block: segment.get_block_count() - 1, condition });
                }
                let mut next = TableSegment::new(Arc::new(segment), &masks);
                // A rebuilt index may give the same number to a block with a larger region.
                for (_, block, region, is_replaced) in losses.iter().filter(|loss| loss.0 == segment_id) {
                    if *block >= next.segment.get_block_count() || next.segment.get_block_region(*block) != *region {
                        continue;
                    } else if *is_replaced {
                        next.lost_blocks.push(loss_counters.create_lost_block(*block, true));
                    }
                    findings.push(Finding { segment_id, block: *block, condition: Condition::Lost });
                }
                manifest.tables[table as usize].push(next);
            }
        }
        Ok((manifest, findings))
    }

    /// Overwrites both files in place, which needs no free space unless the manifest has grown.
    pub fn write_manifest(&mut self, directory: &mut dyn Directory, manifest: &Manifest) -> io::Result<()> {
        let version = self.get_version();
        let blocked_write = self
            .blocked_write
            .take()
            .filter(|(bytes, _)| *bytes == encode_manifest(manifest, version, self.last_number));
        let (bytes, completed_count) = blocked_write.unwrap_or_else(|| {
            self.last_number = self.last_number.saturating_add(1);
            (encode_manifest(manifest, version, self.last_number), 0)
        });
        for operation_index in completed_count..=MANIFEST_NAMES.len() {
            let result = match operation_index {
                0 => directory.sync_names(),
                _ => directory.write_file(MANIFEST_NAMES[self.first_index], 0, &bytes).map(|()| self.first_index ^= 1),
            };
            if let Err(error) = result {
                self.blocked_write = (error.kind() == io::ErrorKind::WouldBlock).then_some((bytes, operation_index));
                return Err(error);
            }
        }
        (self.needs_rewrite, self.has_earlier_version) = (false, false);
        Ok(())
    }
}

fn encode_manifest(manifest: &Manifest, version: u64, number: u64) -> Vec<u8> {
    let get_stored_segment = |next: &TableSegment| (next.segment.summary.clone(), next.masks.clone());
    let tables = manifest.tables.each_ref().map(|table| table.iter().map(get_stored_segment).collect());
    let losses = manifest.tables[Table::Rows as usize].iter().flat_map(|next| {
        let get_stored_loss =
            |lost: &LostBlock| (next.get_id(), lost.block, next.segment.get_block_region(lost.block), lost.is_replaced);
        next.lost_blocks.iter().map(get_stored_loss)
    });
    let stored: StoredManifest = (Header { number, ..manifest.header.clone() }, tables, losses.collect());
    let mut bytes = Vec::new();
    listcast_wire::encode_into(&(version, stored), &mut bytes);
    bytes.extend(manifest.has_unfinished_erasure.then_some(1));
    seal(&mut bytes, 0, 0);
    bytes
}

/// Decodes a field before which the file may end.
fn take_trailing_field<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<(Option<T>, &[u8])> {
    if bytes.is_empty() {
        return Ok((None, bytes));
    }
    postcard::take_from_bytes(bytes).map(|(field, rest)| (Some(field), rest)).map_err(io::Error::other)
}

/// Returns the format version and the manifest, or `None` for a damaged file.
fn decode_manifest(mut bytes: Vec<u8>) -> Result<Option<(u64, DecodedManifest)>, ManifestError> {
    let Some(unsealed) = unseal(&mut bytes, 0) else { return Ok(None) };
    match postcard::take_from_bytes(&bytes[..unsealed.data_bytes]).map_err(io::Error::other)? {
        (version, rest) if READABLE_VERSIONS.contains(&version) => {
            let ((header, tables), rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            // Format version 3 has further bytes after the losses, which have no meaning now.
            let (losses, rest) = take_trailing_field(rest)?;
            Ok(Some((version, ((header, tables, losses.unwrap_or_default()), version > 3 && !rest.is_empty()))))
        }
        (version, _) => Err(ManifestError::UnsupportedVersion(version)),
    }
}

#[cfg(test)]
mod golden {
    use super::*;
    use listcast_golden::{Line, assert_unchanged, create_samples};

    fn create_lines() -> Vec<Line> {
        let (_, stored) = create_samples::<StoredManifest>(&[b"bytes"]).remove(0);
        let manifest = Manifest { header: stored.0.clone(), ..Default::default() };
        vec![
            Line::new("fields", &[&listcast_wire::encode(&stored)]),
            Line::new("file", &[&encode_manifest(&manifest, FORMAT_VERSION, 7)]),
        ]
    }

    #[test]
    fn manifest_keeps_its_bytes() {
        assert_unchanged("golden/manifest", create_lines);
    }
}
