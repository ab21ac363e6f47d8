//! `listcast.binary.v1` keeps the bytes of release 0.1.0, whose encoder wrote the files in `binary_v1/`.

use bytes::Bytes;
use listcast_frames::{ServerItem, binary_v1, json};

/// Returns the hex digits and the JSON of each line.
fn parse_lines(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.lines().map(|line| line.split_once(' ').unwrap())
}

#[test]
fn released_commands_decode_like_their_json_frames() {
    for (digits, text) in parse_lines(include_str!("binary_v1/commands.txt")) {
        let mut frame = Bytes::from(hex::decode(digits).unwrap());
        assert_eq!(
            binary_v1::take_command(&mut frame).unwrap(),
            (300, json::decode_command(text, listcast_wire::PeerId([0; 16])).unwrap().1)
        );
        assert!(frame.is_empty());
    }
}

/// The JSON is the serde form of the current `ServerItem`, so it gains the fields that the type gains.
#[test]
fn server_items_have_the_released_bytes() {
    for (expected, text) in parse_lines(include_str!("binary_v1/server_items.txt")) {
        let item: ServerItem<u64> = serde_json::from_str(text).expect(text);
        let mut frame = Vec::new();
        binary_v1::encode_server_item(&item, &mut frame);
        assert_eq!(hex::encode(frame), expected, "{text}");
    }
}
