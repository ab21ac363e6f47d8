//! The index and a block of a segment. A fuzzer cannot guess checksums, so this target compiles the storage's private
//! modules itself, and seals the input.
#![no_main]
#![allow(dead_code, unused_imports)]

#[path = "../../crates/storage/src/directory.rs"]
mod directory;
#[path = "../../crates/storage/src/integrity.rs"]
mod integrity;
#[path = "../../crates/storage/src/interface.rs"]
mod interface;
#[path = "../../crates/storage/src/region.rs"]
mod region;
#[path = "../../crates/storage/src/segment/mod.rs"]
mod segment;

use interface::Row;
use region::{KeyRange, Region};
use segment::{Cursor, Segment, Summary};
use std::io;

/// Answers every read with a sealed prefix of the input.
struct SealingDirectory<'a>(&'a [u8]);

impl directory::Directory for SealingDirectory<'_> {
    fn read_file(&self, _: &str, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        let mut bytes: Vec<u8> = self.0.iter().copied().skip(offset as usize).take(max_bytes).collect();
        integrity::seal(&mut bytes, 0, xxhash_rust::xxh3::xxh3_64_with_seed(&offset.to_le_bytes(), 0));
        Ok(bytes)
    }

    fn write_file(&mut self, _: &str, _: u64, _: &[u8]) -> io::Result<()> {
        unreachable!("reading writes nothing")
    }

    fn sync_names(&mut self) -> io::Result<()> {
        unreachable!("reading writes nothing")
    }

    fn remove_file(&mut self, _: &str) {
        unreachable!("reading writes nothing")
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&index_offset, file)) = input.split_first() else { return };
    let (directory, region) = (SealingDirectory(file), Region::from(KeyRange::all()));
    let summary = Summary { id: 0, index_offsets: index_offset.into()..file.len() as u64, region: region.clone() };
    let mut cursor = Cursor::new(region);
    cursor.add_segment(
        &Segment::open(&directory, summary).unwrap().0.into(),
        vec![KeyRange::from_prefix(b"a").into()],
        vec![1],
    );
    while cursor.read_row(&directory).unwrap().is_some() {}
});
