//! The commands and tables as releases 0.2.0 and 0.3.0 stored them. **Never change these types.**
//!
//! Each is decoded by position and encoded again as format version 4 would have. Deltas and refused commands are still
//! positional, so they keep their types.

use crate::state::RefusedCommands;
use bytes::Bytes;
use listcast_directory::Delta;
use listcast_wire::{DecodeError, PeerId, as_positional, as_tagged, encode_tagged, take_decoded};
use minicbor::Encode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(crate) fn convert_batch(mut bytes: &[u8]) -> Result<Bytes, DecodeError> {
    let batch: Batch = take_decoded(&mut bytes)?;
    Ok(encode_tagged(&Batch { refused_commands: take_trailing_field(&mut bytes)?, ..batch }))
}

pub(crate) fn convert_tables(mut bytes: &[u8]) -> Result<Bytes, DecodeError> {
    let mut tables: Tables = take_decoded(&mut bytes)?;
    tables.decommission_versions = take_trailing_field(&mut bytes)?;
    tables.refused_commands = take_trailing_field(&mut bytes)?;
    Ok(encode_tagged(&tables))
}

/// Decodes a field that 0.3.0 has added, before which the value may end.
fn take_trailing_field<T: DeserializeOwned + Default>(bytes: &mut &[u8]) -> Result<T, DecodeError> {
    if bytes.is_empty() { Ok(T::default()) } else { take_decoded(bytes) }
}

#[derive(Deserialize, Encode)]
struct Batch {
    #[cbor(n(0), with = "as_positional")]
    deltas: Vec<Delta>,
    #[cbor(n(1), with = "as_positional")]
    assignments: Vec<TaggedAssignment>,
    #[n(2)]
    storage_changes: Vec<(u32, bool)>,
    #[cbor(n(3), with = "as_positional")]
    site_distances: Vec<((u16, u16), u32)>,
    #[cbor(n(4), with = "as_positional")]
    host_names: Vec<(u32, String)>,
    #[cbor(n(5), with = "as_positional")]
    #[serde(skip)]
    refused_commands: RefusedCommands,
}

#[derive(Deserialize, Encode)]
struct Tables {
    #[cbor(n(0), with = "as_positional")]
    assignments: Vec<(u32, TaggedAssignment)>,
    #[n(1)]
    full_peers: Vec<u32>,
    #[cbor(n(2), with = "as_positional")]
    site_distances: Vec<((u16, u16), u32)>,
    #[cbor(n(3), with = "as_positional")]
    host_names: Vec<String>,
    #[n(4)]
    #[serde(skip)]
    decommission_versions: BTreeMap<PeerId, u64>,
    #[cbor(n(5), with = "as_positional")]
    #[serde(skip)]
    refused_commands: RefusedCommands,
}

#[derive(Serialize, Deserialize)]
struct TaggedAssignment(#[serde(serialize_with = "as_tagged::serialize")] Assignment);

type Endpoint = (u32, u64);

#[derive(Deserialize, Encode)]
struct Assignment {
    #[cbor(n(0), with = "as_positional")]
    shard: u32,
    #[n(1)]
    revision: u64,
    #[n(2)]
    directory_version: u64,
    #[n(3)]
    epoch: u64,
    #[n(4)]
    primary: Endpoint,
    #[n(5)]
    active: Option<Configuration>,
    #[n(6)]
    activation_count: u64,
    #[n(7)]
    target: Vec<Endpoint>,
}

#[derive(Deserialize, Encode)]
#[serde(from = "StoredConfiguration")]
struct Configuration {
    #[n(0)]
    members: Vec<Endpoint>,
    #[n(1)]
    start: (u64, u64),
    #[n(2)]
    incomplete_members: Vec<Endpoint>,
    #[n(3)]
    former_members: Vec<Endpoint>,
    #[n(4)]
    accepted_loss_epoch: Option<u64>,
    #[n(5)]
    index_floor: u64,
}

type StoredConfiguration = (Vec<Endpoint>, (u64, u64), Vec<Endpoint>, Vec<Endpoint>, StoredLoss);

/// The first two variants are the optional epoch that 0.2.0 stored.
#[derive(Deserialize)]
enum StoredLoss {
    None,
    Epoch(u64),
    IndexFloor(Option<u64>, u64),
}

impl From<StoredConfiguration> for Configuration {
    fn from((members, start, incomplete_members, former_members, loss): StoredConfiguration) -> Self {
        let (accepted_loss_epoch, index_floor) = match loss {
            StoredLoss::None => (None, 0),
            StoredLoss::Epoch(epoch) => (Some(epoch), 0),
            StoredLoss::IndexFloor(epoch, index_floor) => (epoch, index_floor),
        };
        Self { members, start, incomplete_members, former_members, accepted_loss_epoch, index_floor }
    }
}
