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

#[derive(Clone, Default)]
pub(super) struct KeyLeases {
    owners: BTreeMap<CompactString, PeerId>,
    /// The keys of `owners` that await their removal. Each removal is a log entry, because it takes a sequence.
    ended_keys: BTreeSet<CompactString>,
    /// The inverse of `owners`. This field and the next two are not stored.
    keys_by_owner: BTreeSet<(PeerId, CompactString)>,
    key_bytes: usize,
    /// Whether `owners` is stored with the keys, in [parts](super::parts).
    pub is_parted: bool,
}

impl KeyLeases {
    fn new(owners: BTreeMap<CompactString, PeerId>, ended_keys: BTreeSet<CompactString>, is_parted: bool) -> Self {
        let keys_by_owner = owners.iter().map(|(key, &owner)| (owner, key.clone())).collect();
        Self { key_bytes: owners.keys().map(CompactString::len).sum(), owners, ended_keys, keys_by_owner, is_parted }
    }

    pub fn find_owner(&self, key: &str) -> Option<PeerId> {
        self.owners.get(key).copied()
    }

    /// Completes a decoded value with the `owners` from the parts.
    pub fn restore_owners(&mut self, owners: BTreeMap<CompactString, PeerId>) {
        *self = Self::new(owners, std::mem::take(&mut self.ended_keys), true);
    }
}

impl<C> Encode<C> for KeyLeases {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        let owner_count = if self.is_parted { 0 } else { self.owners.len() };
        encoder.array(2)?.map(owner_count as u64)?;
        for (key, owner) in self.owners.iter().take(owner_count) {
            encoder.str(key)?.encode_with(owner, context)?;
        }
        encoder.array(self.ended_keys.len() as u64)?;
        self.ended_keys.iter().try_for_each(|key| encoder.str(key)?.ok())
    }
}

impl<'b, C> Decode<'b, C> for KeyLeases {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, minicbor::decode::Error> {
        let (owners, ended_keys): (BTreeMap<&str, PeerId>, Vec<&str>) = decoder.decode_with(context)?;
        let owners = owners.into_iter().map(|(key, owner)| (key.into(), owner)).collect();
        Ok(Self::new(owners, ended_keys.into_iter().map(Into::into).collect(), false))
    }
}

impl Group {
    fn get_key_leases(&self) -> Option<&KeyLeases> {
        self.extras.as_ref()?.key_leases.as_deref()
    }

    pub(super) fn estimate_lease_bytes(&self) -> usize {
        self.get_key_leases().map_or(0, |leases| leases.key_bytes + LEASE_BYTES * leases.owners.len())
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
            leases.ended_keys.remove(&key);
            leases.keys_by_owner.remove(&(owner, key));
            slot.take_if(|leases| leases.owners.is_empty());
        }
    }

    /// Must accompany the end of the membership of `owner`. A later join does not undo it.
    pub(in crate::state) fn end_key_leases(&mut self, owner: PeerId) {
        if let Some(leases) = self.extras.as_mut().and_then(|extras| extras.key_leases.as_mut()) {
            let keys =
                leases.keys_by_owner.range((owner, CompactString::default())..).take_while(|(peer, _)| *peer == owner);
            let keys = keys.map(|(_, key)| key.clone());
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
