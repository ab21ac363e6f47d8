//! The bytes of every variant of every message between peers. Deltas are with the controller's golden files.

use crate::message::Message;
use bytes::Bytes;
use listcast_cluster::ClusterMessage;
use listcast_directory::{Assignment, ClusterToken, Configuration, Namespace, Right, Rights, ShardId};
use listcast_golden::{CURRENT_VERSION, Line, create_samples, read_files};
use listcast_group::delivery::Broadcast;
use listcast_wire::{decode, encode};
use serde::{Deserialize, Serialize};
use std::fmt::Debug;

const BROADCAST_PREFIX: &str = "Broadcast.";

fn create_sample_lines<'de, T: Deserialize<'de>, M: Serialize>(
    prefix: &str,
    byte_strings: &[&'de [u8]],
    create_message: fn(T) -> M,
) -> Vec<Line> {
    let create_line = |(name, sample)| Line::new(&format!("{prefix}{name}"), &[&encode(&create_message(sample))]);
    create_samples(byte_strings).into_iter().map(create_line).collect()
}

fn create_lines() -> Vec<Line> {
    // A tagged value is a byte string in the positional encoding, so its sample must be given.
    let configuration = Configuration { members: vec![Default::default()], index_floor: 9, ..Configuration::default() };
    let assignment = Assignment { epoch: 8, active: Some(configuration.clone()), ..Assignment::new(ShardId::ROOT) };
    let (prefix, rights) = ("team/".parse().unwrap(), Rights::from_slice(&[Right::Read]));
    let token = ClusterToken { prefix, rights, stored_key: [7; 32], created_at_ms: 6, expires_at_ms: Some(7) };
    let namespace = Namespace {
        id: 5,
        prefix,
        max_bytes: Some(4),
        group_levels: Some(3),
        site: Some(listcast_directory::SiteId(2)),
    };
    let homes = listcast_directory::InheritedHomes::default();
    let directory = listcast_directory::Directory::new([8; 16], Default::default());
    let inherited = listcast_directory::InheritedDirectory::new(&directory, true);
    let tagged_values = [
        encode(&assignment),
        encode(&configuration),
        encode(&token),
        encode(&namespace),
        encode(&homes),
        encode(&inherited),
    ]
    .map(|bytes| decode::<Bytes>(&bytes).unwrap());
    let mut byte_strings = vec![&b"bytes"[..], b""];
    byte_strings.extend(tagged_values.iter().map(|bytes| &bytes[..]));
    let channels = [
        create_sample_lines("Cluster.", &byte_strings, Message::Cluster),
        create_sample_lines("ToController.", &byte_strings, Message::ToController),
        create_sample_lines("FromController.", &byte_strings, Message::FromController),
        create_sample_lines("Consensus.", &byte_strings, Message::Consensus),
    ];
    let bodies = channels.each_ref().map(|lines| decode::<(u8, &[u8])>(&lines[0].values[0]).unwrap().1);
    byte_strings.extend(bodies);
    let messages = create_sample_lines("", &byte_strings, |message: Message| message);
    let broadcasts = create_sample_lines(BROADCAST_PREFIX, &byte_strings, |broadcast: Broadcast| broadcast);
    [channels.concat(), messages, broadcasts].concat()
}

/// Asserts that `bytes` decode as the variants that `name` lists, without a loss.
fn assert_round_trip<'a, T: Debug + Serialize + Deserialize<'a>>(name: &str, bytes: &'a [u8]) {
    let message: T = decode(bytes).unwrap_or_else(|error| panic!("{name}: {error}"));
    let text = format!("{message:?}").to_lowercase();
    // Neither an address nor an extended field prints its variant.
    assert!(
        name.to_lowercase().replace('_', "").split('.').all(|variant| text.contains(variant)
            || ["v4", "v6", "none", "some", "extendednone", "extendedsome"].contains(&variant)),
        "{name}: {text}"
    );
    assert_eq!(encode(&message), bytes, "{name}");
}

#[test]
fn messages_of_each_release_keep_their_bytes() {
    for (version, lines) in read_files("golden", create_lines) {
        if version == CURRENT_VERSION {
            let advice = "a message has changed: run `LISTCAST_UPDATE_GOLDEN=1 cargo test --workspace --lib golden`";
            assert!(lines == create_lines(), "{advice}");
        }
        for Line { name, values } in &lines {
            match name.strip_prefix(BROADCAST_PREFIX) {
                Some(name) => assert_round_trip::<Broadcast>(name, &values[0]),
                None => assert_round_trip::<Message>(name, &values[0]),
            }
        }
    }
}

#[test]
fn control_message_with_a_field_of_a_later_release_is_decoded() {
    let message = ClusterMessage::Ping { timestamp: 1, version: 2, is_reliable: true };
    let (channel, mut body): (u8, Vec<u8>) = decode(&encode(&Message::Cluster(message.clone()))).unwrap();
    // The first byte has the length of the CBOR array.
    body[0] += 1;
    body.push(7);
    assert!(matches!(decode(&encode(&(channel, body))), Ok(Message::Cluster(decoded)) if decoded == message));
}
