//! The rows on their way from a storage's user to the engine.

use super::Table;
use bytes::{Buf, BufMut, Bytes};

/// Encoded rows, which cost their producer no allocation. The tail of a value is usually a payload that has left the
/// processor's cache, so the engine's thread copies it.
#[derive(Clone, Default)]
pub struct Batch {
    heads: Vec<u8>,
    tails: Vec<Bytes>,
    /// The size of the keys and values.
    byte_count: usize,
}

impl Batch {
    /// Adds a row whose value is `head` and then `tail`. Returns the new size of the batch.
    pub(crate) fn add_row(&mut self, table: Table, key: &[u8], index: u64, head: &[u8], tail: Bytes) -> usize {
        self.heads.put_u8(table as u8);
        self.heads.put_u64_le(index);
        for bytes in [key, head] {
            self.heads.put_u32_le(u32::try_from(bytes.len()).expect("a key or value is smaller than 4 GiB"));
        }
        self.heads.extend_from_slice(key);
        self.heads.extend_from_slice(head);
        self.byte_count += key.len() + head.len() + tail.len();
        self.tails.push(tail);
        self.byte_count + size_of_val(&self.tails[..])
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.tails.is_empty()
    }

    /// Passes the table's index, the key, the index and the value of each row to `visit`. They share one allocation.
    pub(super) fn visit_rows(self, mut visit: impl FnMut(usize, Bytes, u64, Bytes)) {
        let (mut heads, mut bytes) = (&self.heads[..], Vec::with_capacity(self.byte_count));
        let copy_row = |tail: Bytes| {
            let (table, index) = (usize::from(heads.get_u8()), heads.get_u64_le());
            let [key_length, head_length] = [(); 2].map(|()| heads.get_u32_le() as usize);
            bytes.put((&mut heads).take(key_length + head_length));
            bytes.extend_from_slice(&tail);
            (table, index, key_length, head_length + tail.len())
        };
        let rows: Vec<_> = self.tails.into_iter().map(copy_row).collect();
        let mut bytes = Bytes::from(bytes);
        for (table, index, key_length, value_length) in rows {
            visit(table, bytes.split_to(key_length), index, bytes.split_to(value_length));
        }
    }
}
