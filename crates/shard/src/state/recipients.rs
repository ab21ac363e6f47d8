//! A group's recipients in peer order, in chunks, so that an insertion moves one chunk instead of half of the group.

use super::group::Recipient;
use listcast_wire::PeerId;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};
use smallvec::SmallVec;

const MAX_CHUNK_LENGTH: usize = 256;

/// Encoded as one sequence, so the chunk boundaries may differ between replicas. No chunk is empty.
#[derive(Clone, Default)]
pub(crate) struct Recipients {
    chunks: SmallVec<[Vec<Recipient>; 1]>,
}

/// Has the order of [`PeerId`], and compares faster.
fn get_sort_key(peer: PeerId) -> u128 {
    u128::from_be_bytes(peer.0)
}

fn search_chunk(chunk: &[Recipient], peer: PeerId) -> Result<usize, usize> {
    chunk.binary_search_by_key(&get_sort_key(peer), |recipient| get_sort_key(recipient.peer))
}

impl Recipients {
    pub fn len(&self) -> usize {
        self.chunks.iter().map(Vec::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Recipient> {
        self.chunks.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Recipient> {
        self.chunks.iter_mut().flatten()
    }

    /// Returns the recipients whose peer is greater than `after`.
    pub fn iter_after(&self, after: Option<PeerId>) -> impl Iterator<Item = &Recipient> {
        let chunks = &self.chunks[after.map_or(0, |peer| self.find_chunk_index(peer))..];
        chunks.iter().flatten().skip_while(move |recipient| Some(recipient.peer) <= after)
    }

    pub fn get(&self, peer: PeerId) -> Option<&Recipient> {
        let chunk = self.chunks.get(self.find_chunk_index(peer))?;
        search_chunk(chunk, peer).ok().map(|index| &chunk[index])
    }

    pub fn get_mut(&mut self, peer: PeerId) -> Option<&mut Recipient> {
        let chunk_index = self.find_chunk_index(peer);
        let chunk = self.chunks.get_mut(chunk_index)?;
        search_chunk(chunk, peer).ok().map(|index| &mut chunk[index])
    }

    /// Returns the recipient of `peer`. A new one has no interval.
    pub fn get_or_insert(&mut self, peer: PeerId) -> &mut Recipient {
        if self.chunks.is_empty() {
            self.chunks.push(Vec::new());
        }
        let mut chunk_index = self.find_chunk_index(peer);
        let mut index = match search_chunk(&self.chunks[chunk_index], peer) {
            Ok(index) => return &mut self.chunks[chunk_index][index],
            Err(index) => index,
        };
        if self.chunks[chunk_index].len() == MAX_CHUNK_LENGTH {
            // Insertions in peer order leave full chunks.
            let split_index = if index == MAX_CHUNK_LENGTH { index } else { MAX_CHUNK_LENGTH / 2 };
            let upper_part = self.chunks[chunk_index].split_off(split_index);
            self.chunks.insert(chunk_index + 1, upper_part);
            if index >= split_index {
                (chunk_index, index) = (chunk_index + 1, index - split_index);
            }
        }
        let recipient = Recipient {
            peer,
            acknowledged: Default::default(),
            expired_through: 0,
            progress_clock: 0,
            intervals: SmallVec::new(),
        };
        self.chunks[chunk_index].insert(index, recipient);
        &mut self.chunks[chunk_index][index]
    }

    pub fn retain(&mut self, mut should_keep: impl FnMut(&Recipient) -> bool) {
        self.chunks.iter_mut().for_each(|chunk| chunk.retain(&mut should_keep));
        self.chunks.retain(|chunk| !chunk.is_empty());
    }

    pub fn shrink_to_fit(&mut self) {
        self.chunks.iter_mut().for_each(Vec::shrink_to_fit);
    }

    /// Returns the index of the only chunk that can hold `peer`, or 0 if there is no chunk.
    fn find_chunk_index(&self, peer: PeerId) -> usize {
        let later_chunks = self.chunks.get(1..).unwrap_or_default();
        later_chunks.partition_point(|chunk| get_sort_key(chunk[0].peer) <= get_sort_key(peer))
    }
}

impl Serialize for Recipients {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|recipient| sequence.serialize_element(recipient))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Recipients {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut remaining = Vec::<Recipient>::deserialize(deserializer)?.into_iter();
        let chunk_count = remaining.len().div_ceil(MAX_CHUNK_LENGTH);
        Ok(Self { chunks: (0..chunk_count).map(|_| remaining.by_ref().take(MAX_CHUNK_LENGTH).collect()).collect() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::{decode, encode};
    use std::collections::BTreeSet;

    fn create_peer(number: u128) -> PeerId {
        PeerId(number.to_be_bytes())
    }

    #[test]
    fn behaves_like_a_sorted_set() {
        const PEER_COUNT: u128 = 1999;
        // The strides give an ascending, a scattered and a descending order of insertion.
        for stride in [1, 761, PEER_COUNT - 1] {
            let (mut recipients, mut expected) = (Recipients::default(), BTreeSet::new());
            for step in 1..=5000 {
                let peer = create_peer(step * stride % PEER_COUNT);
                assert_eq!(recipients.get(peer).is_some(), !expected.insert(peer));
                assert_eq!(recipients.get_or_insert(peer).peer, peer);
                assert_eq!(recipients.get_mut(peer).map(|recipient| recipient.peer), Some(peer));
                let next_peer = recipients.iter_after(Some(peer)).next().map(|recipient| recipient.peer);
                assert_eq!(next_peer.as_ref(), expected.range(peer..).nth(1));
                if step % 1500 == 0 {
                    let removed = create_peer(300)..create_peer(1000);
                    recipients.retain(|recipient| !removed.contains(&recipient.peer));
                    expected.retain(|peer| !removed.contains(peer));
                } else if step % 2200 == 0 {
                    recipients = decode(&encode(&recipients)).unwrap();
                }
            }
            assert_eq!(recipients.len(), expected.len());
            assert!(recipients.iter_after(None).map(|recipient| recipient.peer).eq(expected));
        }
    }
}
