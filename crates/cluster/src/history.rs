//! The most recent deltas, kept for neighbors that are behind or have restarted.

use listcast_directory::{Delta, Directory};
use listcast_wire::{DirectoryVersion, Time, encode_into, take_decoded};
use std::collections::VecDeque;
use std::time::Duration;

/// About five minutes of the reference fleet's churn. The oldest deltas are dropped beyond it, unless they are recent.
const MAX_HISTORY_BYTES: usize = 768 * 1024;
/// In a burst, deltas are kept for this long. Otherwise a pause of seconds would cost a peer a whole snapshot.
const RECENT_DURATION: Duration = Duration::from_secs(30);
const MAX_RECENT_BYTES: usize = 4 << 20;
/// The limits grow so that a restart of all peers fits: the last one to be admitted needs every delta since its start.
const RECENT_DURATION_PER_PEER: Duration = Duration::from_micros(800);
const RECENT_BYTES_PER_PEER: usize = 48;
/// A block of at least this size takes no further delta.
const FULL_BLOCK_BYTES: usize = 4096;
/// An answer ends after the delta that reaches this number of changes.
const MAX_CHANGES_PER_ANSWER: usize = 1024;

/// The concatenated encodings of consecutive deltas.
struct Block {
    /// The version to which the first delta applies.
    base_version: DirectoryVersion,
    updated_at: Time,
    bytes: Vec<u8>,
}

/// The deltas that end at the directory's version. Peers that share a directory cache read its deltas and keep none of
/// their own.
#[derive(Default)]
pub(crate) struct History {
    blocks: VecDeque<Block>,
    byte_count: usize,
}

impl History {
    /// Records the `encoding` of the delta that has just been applied to `base_version`.
    pub fn record_delta(&mut self, now: Time, base_version: DirectoryVersion, encoding: &[u8]) {
        self.byte_count += encoding.len();
        match self.blocks.back_mut() {
            Some(block) if block.bytes.len() < FULL_BLOCK_BYTES => {
                block.bytes.extend_from_slice(encoding);
                block.updated_at = now;
            }
            full_block => {
                full_block.into_iter().for_each(|block| block.bytes.shrink_to_fit());
                self.blocks.push_back(Block { base_version, updated_at: now, bytes: encoding.into() });
            }
        }
    }

    pub fn release_expired(&mut self, now: Time, peer_count: usize) {
        let max_age = RECENT_DURATION.max(RECENT_DURATION_PER_PEER * peer_count as u32);
        let max_bytes = MAX_RECENT_BYTES.max(RECENT_BYTES_PER_PEER * peer_count);
        while self.byte_count > MAX_HISTORY_BYTES
            && let Some(block) =
                self.blocks.pop_front_if(|block| now - block.updated_at > max_age || self.byte_count > max_bytes)
        {
            self.byte_count -= block.bytes.len();
        }
    }

    /// Returns the first deltas after `version`, or `None` if the history does not reach back that far.
    pub fn get_deltas_after(&self, directory: &Directory, version: DirectoryVersion) -> Option<Vec<Delta>> {
        let mut change_count = 0;
        let has_room = |delta: &Delta| {
            let has_room = change_count < MAX_CHANGES_PER_ANSWER;
            change_count += delta.changes.len().max(1);
            has_room
        };
        let deltas: Vec<_> = self.iter_deltas_after(directory, version).take_while(has_room).collect();
        (version >= directory.version() || !deltas.is_empty()).then_some(deltas)
    }

    /// Returns whether a peer at `version` can catch up from this history.
    pub fn covers_version(&self, directory: &Directory, version: DirectoryVersion) -> bool {
        version >= directory.version() || self.iter_deltas_after(directory, version).next().is_some()
    }

    /// Returns the concatenated encodings of the deltas from `version` to `directory`, if all are retained.
    pub fn encode_deltas_after(&self, directory: &Directory, version: DirectoryVersion) -> Option<Vec<u8>> {
        let mut encodings = Vec::new();
        if let Some(cache) = directory.cache() {
            for base_version in version..directory.version() {
                encode_into(&cache.get_delta(base_version + 1)?, &mut encodings);
            }
        } else if version < directory.version() {
            let first_index = self.blocks.partition_point(|block| block.base_version <= version).checked_sub(1)?;
            let mut bytes = &self.blocks[first_index].bytes[..];
            for _ in self.blocks[first_index].base_version..version {
                take_decoded::<Delta>(&mut bytes).ok()?;
            }
            let later_parts = self.blocks.range(first_index + 1..).map(|block| &block.bytes[..]);
            encodings = Vec::from_iter([bytes].into_iter().chain(later_parts)).concat();
        }
        (version <= directory.version()).then_some(encodings)
    }

    /// Iterates over the retained deltas whose versions follow `version` without a gap.
    fn iter_deltas_after(&self, directory: &Directory, version: DirectoryVersion) -> impl Iterator<Item = Delta> {
        let first_index = self.blocks.partition_point(|block| block.base_version <= version).saturating_sub(1);
        let deltas = self.blocks.range(first_index..).flat_map(|block| {
            let mut bytes = &block.bytes[..];
            std::iter::from_fn(move || take_decoded::<Delta>(&mut bytes).ok())
        });
        let mut deltas = deltas.skip_while(move |delta| delta.version <= version);
        (version..directory.version()).map_while(move |base_version| match directory.cache() {
            Some(cache) => cache.get_delta(base_version + 1),
            None => deltas.next().filter(|delta| delta.version == base_version + 1),
        })
    }
}
