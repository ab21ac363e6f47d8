//! The JSON and binary frames of the local API.
#![no_main]

use bytes::Bytes;
use listcast_frames::{binary, json};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(text) = str::from_utf8(input) {
        _ = json::decode_command(text, listcast_wire::PeerId([0; 16]));
    }
    let mut frame = Bytes::copy_from_slice(input);
    while !frame.is_empty() {
        _ = binary::take_server_item(&mut frame.clone());
        if let Ok((id, command)) = binary::take_command(&mut frame) {
            let mut encoded = Vec::new();
            binary::encode_command(id, &command, &mut encoded);
            assert_eq!(binary::take_command(&mut &encoded[..]).ok(), Some((id, command)));
        }
    }
});
