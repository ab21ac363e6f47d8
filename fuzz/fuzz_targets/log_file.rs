//! The headers, frames and records of a log file. A fuzzer cannot guess checksums, so this target compiles the
//! storage's private modules itself, and also seals the input as a frame's header and as its payload.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/storage/src/integrity.rs"]
mod integrity;
#[path = "../../crates/storage/src/file/log_format.rs"]
mod log_format;

use log_format::{Frame, FrameLocation, decode_version_header, iter_records};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let location = FrameLocation { storage_id: 0, file_index: 0, offset: 0 };
    _ = integrity::unseal(&mut input.to_vec(), 0);
    _ = decode_version_header(&[input, &xxhash_rust::xxh3::xxh3_64(input).to_le_bytes()].concat());
    if let Some((fields, rest)) = input.split_first_chunk::<32>() {
        let mut file = fields.to_vec();
        integrity::seal(&mut file, 0, location.get_marker());
        file.extend_from_slice(rest);
        Frame::decode_header(location, &mut file).and_then(|frame| frame.verify_payload(&mut file));
    }
    let mut file = Vec::new();
    Frame { location, number: 0, payload_bytes: input.len(), file_bytes: 0 }.encode_into(input, &mut file);
    let offset = xxhash_rust::xxh3::xxh3_64(input) as usize % file.len();
    file[offset] ^= 0xff;
    let payload = Frame::decode_header(location, &mut file).and_then(|frame| frame.verify_payload(&mut file)).unwrap();
    assert!(payload == input && iter_records(payload).map(<[u8]>::len).sum::<usize>() <= input.len());
});
