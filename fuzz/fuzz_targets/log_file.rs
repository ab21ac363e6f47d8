//! The headers, frames and records of a log file. A fuzzer cannot guess checksums, so this target compiles the
//! storage's private module itself, and also parses the input as the payload of a valid frame.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/storage/src/file/log_format.rs"]
mod log_format;

use log_format::{FileHeader, FrameHeader, iter_records};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    _ = FileHeader::decode(input);
    _ = FileHeader::decode(&[input, &xxhash_rust::xxh3::xxh3_64(input).to_le_bytes()].concat());
    if let Some((fields, rest)) = input.split_first_chunk::<24>() {
        let file = [fields.as_slice(), &xxhash_rust::xxh3::xxh3_64_with_seed(fields, 0).to_le_bytes(), rest].concat();
        FrameHeader::decode(&file, 0, 0).and_then(|header| header.get_payload(&file, 0));
    }
    let file = [FrameHeader::encode(input, 0, 0, 0).as_slice(), input].concat();
    let payload = FrameHeader::decode(&file, 0, 0).and_then(|header| header.get_payload(&file, 0)).unwrap();
    assert!(iter_records(payload).map(<[u8]>::len).sum::<usize>() <= input.len());
});
