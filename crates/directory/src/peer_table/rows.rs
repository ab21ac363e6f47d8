//! The peers of a snapshot chunk, as fixed-size rows that are copied into the arrays. Every start decodes all of them.
//!
//! A row is the offset from the chunk's first index (2 bytes), the bits of [`HotFields`] (8), the host (4), the peer ID
//! (16), the exchange key (32), the address suffix (4) and the port (2), with little-endian integers. The prefix (12)
//! of an IPv6 address follows, and then the first incarnation (8) if the offset has [`FIRST_INCARNATION_FLAG`].

use super::{ContactFields, HotFields, IPV6_FLAG, PeerTable};
use crate::Location;
use crate::chunked_array::CHUNK_LENGTH;
use listcast_wire::{PeerId, PeerIndex};
use std::ops::Range;

const ROW_BYTES: usize = 68;
/// Format version 2 never sets it.
const FIRST_INCARNATION_FLAG: u16 = 1 << 15;

pub(crate) struct Row {
    position: usize,
    hot_fields: HotFields,
    peer_id: PeerId,
    contact: ContactFields,
    ipv6_prefix: [u8; 12],
    first_incarnation: u64,
}

fn take_array<const LENGTH: usize>(bytes: &mut &[u8]) -> Option<[u8; LENGTH]> {
    bytes.split_off(..LENGTH)?.try_into().ok()
}

impl PeerTable {
    pub(crate) fn encode_rows(&self, indexes: Range<u32>) -> Vec<u8> {
        let positions = indexes.start as usize..indexes.end.min(self.index_limit) as usize;
        let mut bytes = Vec::with_capacity(positions.len() * ROW_BYTES);
        for (offset, position) in (0u16..).zip(positions) {
            let hot_fields @ HotFields { bits, host } = self.hot_fields.get(position);
            if hot_fields.get_state().is_some() {
                let ContactFields { exchange_key, address_suffix, port } = self.contact_fields.get(position);
                let first_incarnation = self.first_incarnations.get(position);
                let flag = if first_incarnation == 0 { 0 } else { FIRST_INCARNATION_FLAG };
                bytes.extend_from_slice(&(offset | flag).to_le_bytes());
                bytes.extend_from_slice(&bits.to_le_bytes());
                bytes.extend_from_slice(&host.to_le_bytes());
                bytes.extend_from_slice(&self.peer_ids.get(position).0);
                bytes.extend_from_slice(&exchange_key);
                bytes.extend_from_slice(&address_suffix);
                bytes.extend_from_slice(&port.to_le_bytes());
                if bits & IPV6_FLAG != 0 {
                    bytes.extend_from_slice(&self.ipv6_prefixes.get(position));
                }
                if flag != 0 {
                    bytes.extend_from_slice(&first_incarnation.to_le_bytes());
                }
            }
        }
        bytes
    }

    /// Returns `None` unless the rows are complete, ascend within `indexes` and satisfy `is_valid`.
    pub(crate) fn decode_rows(
        mut bytes: &[u8],
        indexes: Range<u32>,
        is_valid: impl Fn(Location) -> bool,
    ) -> Option<Vec<Row>> {
        let (mut rows, bytes, mut min_index) = (Vec::with_capacity(bytes.len() / ROW_BYTES), &mut bytes, indexes.start);
        while !bytes.is_empty() {
            let flagged_offset = u16::from_le_bytes(take_array(bytes)?);
            let index = indexes.start.checked_add((flagged_offset & !FIRST_INCARNATION_FLAG).into())?;
            let hot_fields = HotFields {
                bits: u64::from_le_bytes(take_array(bytes)?),
                host: u32::from_le_bytes(take_array(bytes)?),
            };
            hot_fields.get_state()?;
            ((min_index..indexes.end).contains(&index) && is_valid(hot_fields.get_location(PeerIndex(index))))
                .then_some(())?;
            let (peer_id, exchange_key, address_suffix) =
                (PeerId(take_array(bytes)?), take_array(bytes)?, take_array(bytes)?);
            let contact = ContactFields { exchange_key, address_suffix, port: u16::from_le_bytes(take_array(bytes)?) };
            let ipv6_prefix = if hot_fields.bits & IPV6_FLAG == 0 { [0; 12] } else { take_array(bytes)? };
            let first_incarnation =
                if flagged_offset & FIRST_INCARNATION_FLAG == 0 { 0 } else { u64::from_le_bytes(take_array(bytes)?) };
            rows.push(Row { position: index as usize, hot_fields, peer_id, contact, ipv6_prefix, first_incarnation });
            min_index = index + 1;
        }
        Some(rows)
    }

    /// Adds `rows`, whose indexes are vacant and below `index_limit`. A row with a known peer ID is ignored.
    pub(crate) fn insert_rows(&mut self, rows: &[Row]) {
        self.reserve_slots(self.peer_count + rows.len());
        for run in rows.chunk_by(|left, right| left.position / CHUNK_LENGTH == right.position / CHUNK_LENGTH) {
            let last_position = run[run.len() - 1].position;
            let peer_ids = self.peer_ids.get_chunk_mut(last_position);
            let contact_fields = self.contact_fields.get_chunk_mut(last_position);
            for row in run {
                peer_ids[row.position % CHUNK_LENGTH] = row.peer_id;
                contact_fields[row.position % CHUNK_LENGTH] = row.contact;
            }
        }
        let slot_positions = Vec::from_iter(rows.iter().map(|row| self.hash_peer_id(&row.peer_id).0));
        self.slots.prefetch_elements(slot_positions.into_iter());
        for row in rows {
            if self.find_slot(&row.peer_id).is_none() {
                let index = PeerIndex(row.position as u32);
                self.insert_slot(index);
                self.ipv6_prefixes.set(row.position, row.ipv6_prefix);
                self.first_incarnations.set(row.position, row.first_incarnation);
                self.set_hot_fields(index, row.hot_fields);
                self.peer_count += 1;
            }
        }
    }
}
