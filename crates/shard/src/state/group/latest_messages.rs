//! The sequence of the latest message of each key.

use super::parted_map::PartedMap;
use compact_str::CompactString;
use listcast_group::Sequence;
use serde::{Serialize, Serializer};
use std::collections::BTreeMap;
use std::ops::Deref;

#[derive(Clone, Default)]
pub(super) struct LatestMessages {
    by_key: BTreeMap<CompactString, Sequence>,
    /// The inverse, while the keys are stored in parts. They are then encoded as an empty map.
    pub by_sequence: Option<Box<PartedMap<CompactString>>>,
}

impl LatestMessages {
    pub fn set_parted(&mut self, is_parted: bool) {
        self.by_sequence = is_parted.then(|| {
            let inverse = BTreeMap::from_iter(self.by_key.iter().map(|(key, &sequence)| (sequence, key.clone())));
            let mut inverse = PartedMap::from(inverse);
            inverse.set_parted(true);
            inverse.into()
        });
    }

    /// Returns the earlier sequence of `key`.
    pub fn insert(&mut self, key: &str, sequence: Sequence) -> Option<Sequence> {
        let replaced = self.by_key.insert(key.into(), sequence);
        if let Some(inverse) = &mut self.by_sequence {
            replaced.iter().for_each(|replaced| _ = inverse.remove(replaced));
            inverse.insert(sequence, key.into());
        }
        replaced
    }

    pub fn remove(&mut self, key: &str) -> Option<Sequence> {
        let sequence = self.by_key.remove(key)?;
        self.by_sequence.iter_mut().for_each(|inverse| _ = inverse.remove(&sequence));
        Some(sequence)
    }

    /// Removes all keys, and returns their sequences in ascending order.
    pub fn take_sequences(&mut self) -> Vec<Sequence> {
        let mut sequences = Vec::from_iter(std::mem::take(&mut self.by_key).into_values());
        sequences.sort_unstable();
        if let Some(inverse) = &mut self.by_sequence {
            sequences.iter().for_each(|sequence| _ = inverse.remove(sequence));
        }
        sequences
    }
}

impl From<BTreeMap<CompactString, Sequence>> for LatestMessages {
    fn from(by_key: BTreeMap<CompactString, Sequence>) -> Self {
        Self { by_key, by_sequence: None }
    }
}

impl Deref for LatestMessages {
    type Target = BTreeMap<CompactString, Sequence>;

    fn deref(&self) -> &Self::Target {
        &self.by_key
    }
}

impl Serialize for LatestMessages {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let empty = BTreeMap::new();
        if self.by_sequence.is_some() { &empty } else { &self.by_key }.serialize(serializer)
    }
}
