//! Decodes the rows of a block.

use crate::{Region, Row};
use bytes::Bytes;

pub(super) type EncodedRow<'a> = (usize, &'a [u8], u64, &'a [u8]);

/// A row is the length of the prefix that its key shares with the previous one, the rest of the key, its index and value.
#[derive(Clone, Default)]
pub(crate) struct Block {
    bytes: Bytes,
    /// The end of the last region. The first row from there on is at `offset`, and has the key `key`.
    end_key: Bytes,
    offset: usize,
    key: Vec<u8>,
}

impl Block {
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, ..Self::default() }
    }

    /// `first_key` has the bytes that the first row shares with the row before `bytes`.
    pub fn from_slices(bytes: Bytes, first_key: &[u8]) -> Self {
        Self { bytes, key: first_key.into(), ..Self::default() }
    }

    /// Returns the rows of `region`, or `None` if the block is malformed. Ascending regions take one pass in all.
    pub fn decode_rows(&mut self, region: &Region) -> Option<Vec<Row>> {
        let Self { bytes, end_key, offset, key } = self;
        if region.keys.start < std::mem::replace(end_key, region.keys.end.clone()) {
            *offset = 0;
        }
        let (mut keys, mut rows) = (Vec::new(), Vec::new());
        while *offset < bytes.len() {
            let ((shared_bytes, suffix, index, value), rest): (EncodedRow, _) =
                postcard::take_from_bytes(&bytes[*offset..]).ok()?;
            key.truncate(shared_bytes);
            key.extend_from_slice(suffix);
            if **key >= **end_key {
                break;
            } else if **key >= *region.keys.start && region.indexes.contains(&index) {
                rows.push((keys.len()..keys.len() + key.len(), index, value));
                keys.extend_from_slice(key);
            }
            *offset = bytes.len() - rest.len();
        }
        let keys = Bytes::from(keys);
        let create_row =
            |(offsets, index, value)| Row { key: keys.slice(offsets), index, value: bytes.slice_ref(value) };
        Some(rows.into_iter().map(create_row).collect())
    }
}
