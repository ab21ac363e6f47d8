//! The keys of a compact group that are removed when the membership of their last sender ends.
//!
//! Invariant: a listed key has a value, and the owner of an active lease is a member.

use super::{Group, StoredMessage};
use crate::state::Header;
use compact_str::CompactString;
use listcast_group::Sequence;
use listcast_group::protocol::Message;
use listcast_wire::PeerId;
use minicbor::{Decode, Decoder, Encode, Encoder};
use std::collections::{BTreeMap, BTreeSet};

/// The encoded size of a lease without its key.
const LEASE_BYTES: usize = 20;
/// The size of a removal's entry and row without their keys, for a group name of a usual length.
const REMOVAL_BYTES: usize = 160;

/// Estimates the space that `count` removals, whose keys have `key_bytes` in total, take in the log and in rows.
pub(crate) fn estimate_removal_bytes(count: usize, key_bytes: usize) -> u64 {
    (REMOVAL_BYTES * count + 2 * key_bytes) as u64
}

#[derive(Clone, Default)]
pub(super) struct KeyLeases {
    owners: BTreeMap<CompactString, PeerId>,
    /// The keys of `owners` that await their removal. Each removal is a log entry, because it takes a sequence.
    ended_keys: BTreeSet<CompactString>,
    /// The last sequence of the membership of each owner of `ended_keys`. Unless it is empty, as before protocol version
    /// 6, it is stored instead of them, so the end of a membership does not grow the record by its keys.
    end_sequences: BTreeMap<PeerId, Sequence>,
    /// The inverse of `owners`. This field and the next two are not stored.
    keys_by_owner: BTreeSet<(PeerId, CompactString)>,
    key_bytes: usize,
    /// Whether `owners` is stored with the keys, in [parts](super::parts).
    pub is_parted: bool,
}

impl KeyLeases {
    fn set_owners(&mut self, owners: BTreeMap<CompactString, PeerId>) {
        self.keys_by_owner = owners.iter().map(|(key, &owner)| (owner, key.clone())).collect();
        (self.key_bytes, self.owners) = (owners.keys().map(CompactString::len).sum(), owners);
    }

    pub fn find_owner(&self, key: &str) -> Option<PeerId> {
        self.owners.get(key).copied()
    }

    /// Completes a decoded value with the `owners` from the parts.
    pub fn restore_owners(&mut self, owners: BTreeMap<CompactString, PeerId>) {
        self.set_owners(owners);
        self.is_parted = true;
    }
}

fn iter_owned_keys(keys: &BTreeSet<(PeerId, CompactString)>, owner: PeerId) -> impl Iterator<Item = CompactString> {
    let keys = keys.range((owner, CompactString::default())..).take_while(move |(peer, _)| *peer == owner);
    keys.map(|(_, key)| key.clone())
}

impl<C> Encode<C> for KeyLeases {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        let owner_count = if self.is_parted { 0 } else { self.owners.len() };
        encoder.array(if self.end_sequences.is_empty() { 2 } else { 3 })?.map(owner_count as u64)?;
        for (key, owner) in self.owners.iter().take(owner_count) {
            encoder.str(key)?.encode_with(owner, context)?;
        }
        if !self.end_sequences.is_empty() {
            return encoder.array(0)?.encode_with(&self.end_sequences, context)?.ok();
        }
        encoder.array(self.ended_keys.len() as u64)?;
        self.ended_keys.iter().try_for_each(|key| encoder.str(key)?.ok())
    }
}

impl<'b, C> Decode<'b, C> for KeyLeases {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, minicbor::decode::Error> {
        let (owners, ended_keys, end_sequences): (BTreeMap<&str, PeerId>, Vec<&str>, _) =
            match decoder.probe().array()? {
                Some(2) => decoder.decode_with(context).map(|(owners, keys)| (owners, keys, BTreeMap::new()))?,
                _ => decoder.decode_with(context)?,
            };
        let ended_keys = ended_keys.into_iter().map(Into::into).collect();
        let mut leases = Self { ended_keys, end_sequences, ..Self::default() };
        leases.set_owners(owners.into_iter().map(|(key, owner)| (key.into(), owner)).collect());
        Ok(leases)
    }
}

impl Group {
    fn get_key_leases(&self) -> Option<&KeyLeases> {
        self.extras.as_ref()?.key_leases.as_deref()
    }

    pub(super) fn estimate_lease_bytes(&self) -> usize {
        self.get_key_leases().map_or(0, |leases| leases.key_bytes + LEASE_BYTES * leases.owners.len())
    }

    pub(super) fn estimate_lease_removal_bytes(&self) -> u64 {
        self.get_key_leases().map_or(0, |leases| estimate_removal_bytes(leases.owners.len(), leases.key_bytes))
    }

    /// Derives the keys whose lease has ended. Must follow the decoding of the record, and that of its parts.
    pub(in crate::state) fn restore_ended_leases(&mut self) {
        let Some(extras) = &mut self.extras else { return };
        let (Some(leases), Some(compaction)) = (&mut extras.key_leases, &extras.compaction) else { return };
        for (&owner, &end_sequence) in &leases.end_sequences {
            let keys = iter_owned_keys(&leases.keys_by_owner, owner);
            leases.ended_keys.extend(keys.filter(|key| compaction.find_latest_sequence(key) <= Some(end_sequence)));
        }
    }

    /// Returns a key whose lease has ended, and its former owner.
    pub fn find_ended_lease(&self) -> Option<(&str, PeerId)> {
        let leases = self.get_key_leases()?;
        leases.ended_keys.iter().find_map(|key| Some((key.as_str(), leases.find_owner(key)?)))
    }

    /// Must follow the message `sequence`, with which `owner` has set `key`.
    pub(in crate::state) fn lease_key(&mut self, key: String, owner: PeerId, sequence: Sequence) {
        let latest = self.get_compaction().and_then(|compaction| compaction.find_latest(&key));
        if latest.is_some_and(|(latest_sequence, _)| latest_sequence == sequence) {
            self.clear_key_lease(&key);
            let leases = self.extras.get_or_insert_default().key_leases.get_or_insert_default();
            leases.key_bytes += key.len();
            leases.keys_by_owner.insert((owner, key.as_str().into()));
            leases.owners.insert(key.as_str().into(), owner);
        }
    }

    /// Must accompany each message for `key`.
    pub(super) fn clear_key_lease(&mut self, key: &str) {
        let Some(slot) = self.extras.as_mut().map(|extras| &mut extras.key_leases) else { return };
        if let Some(leases) = slot
            && let Some((key, owner)) = leases.owners.remove_entry(key)
        {
            leases.key_bytes -= key.len();
            if leases.ended_keys.remove(&key) && leases.ended_keys.is_empty() {
                leases.end_sequences.clear();
            }
            leases.keys_by_owner.remove(&(owner, key));
            slot.take_if(|leases| leases.owners.is_empty());
        }
    }

    /// Must accompany the end of the membership of `owner`. A later join does not undo it.
    pub(in crate::state) fn end_key_leases(&mut self, owner: PeerId, header: &Header) {
        if let Some(leases) = self.extras.as_mut().and_then(|extras| extras.key_leases.as_mut()) {
            let mut keys = iter_owned_keys(&leases.keys_by_owner, owner).peekable();
            let has_stored_keys = !leases.ended_keys.is_empty() && leases.end_sequences.is_empty();
            if keys.peek().is_some() && header.has_version_6_rules() && !has_stored_keys {
                leases.end_sequences.insert(owner, self.last_sequence);
            }
            // Building a set from sorted keys takes a tenth of the time of their insertion.
            if leases.ended_keys.is_empty() {
                leases.ended_keys = keys.collect()
            } else {
                leases.ended_keys.extend(keys)
            }
        }
    }

    /// Appends the removal of `key` if its lease has ended and `sequence` is the next one.
    pub(in crate::state) fn remove_leased_key(
        &mut self,
        key: String,
        (sequence, log_index): (Sequence, u64),
        saved_at_ms: Option<u64>,
        header: &Header,
    ) {
        let leases = self.get_key_leases().filter(|leases| leases.ended_keys.contains(key.as_str()));
        let Some(sender) = leases.and_then(|leases| leases.find_owner(&key)) else { return };
        if sequence == self.get_next_sequence(header) {
            let message = Message { sequence, sender, key: Some(key), saved_at_ms, ..Message::default() };
            self.add_message(StoredMessage { log_index, message }, header);
        }
    }
}
