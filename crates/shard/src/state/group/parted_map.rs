//! A map by sequence that a large group stores in [parts](super::parts) instead of in its record.

use listcast_group::Sequence;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::ops::Deref;

/// A part has this many consecutive sequences. It is in the keys of stored records.
const PART_SEQUENCE_COUNT: u64 = 32;

pub(crate) type PartNumber = u64;

#[derive(Clone, Default)]
struct ChangedParts(Vec<PartNumber>);

#[derive(Clone)]
pub(super) struct PartedMap<V> {
    map: BTreeMap<Sequence, V>,
    /// Present while the map is stored in parts. It is then encoded as an empty one.
    changed_parts: Option<Box<ChangedParts>>,
}

impl<V> PartedMap<V> {
    pub fn is_parted(&self) -> bool {
        self.changed_parts.is_some()
    }

    /// If `is_parted`, all parts count as changed afterwards.
    pub fn set_parted(&mut self, is_parted: bool) {
        let mut numbers = Vec::from_iter(self.map.keys().map(|sequence| sequence / PART_SEQUENCE_COUNT));
        numbers.dedup();
        self.changed_parts = is_parted.then(|| ChangedParts(numbers).into());
    }

    /// Moves the numbers of the changed parts to `numbers`.
    pub fn drain_changed_parts(&mut self, numbers: &mut Vec<PartNumber>) {
        self.changed_parts.iter_mut().for_each(|changed| numbers.append(&mut std::mem::take(&mut changed.0)));
    }

    pub fn iter_part(&self, number: PartNumber) -> impl Iterator<Item = (Sequence, &V)> {
        let first = number.saturating_mul(PART_SEQUENCE_COUNT);
        let elements = self.map.range(first..=first.saturating_add(PART_SEQUENCE_COUNT - 1));
        elements.take_while(|_| self.is_parted()).map(|(&sequence, value)| (sequence, value))
    }

    pub fn has_part(&self, number: PartNumber) -> bool {
        self.iter_part(number).next().is_some()
    }

    fn record_change(&mut self, sequence: Sequence) {
        let number = sequence / PART_SEQUENCE_COUNT;
        if let Some(changed) = self.changed_parts.as_mut().filter(|changed| changed.0.last() != Some(&number)) {
            changed.0.push(number);
        }
    }

    pub fn insert(&mut self, sequence: Sequence, value: V) {
        self.record_change(sequence);
        self.map.insert(sequence, value);
    }

    pub fn remove(&mut self, sequence: &Sequence) -> Option<V> {
        self.map.remove(sequence).inspect(|_| self.record_change(*sequence))
    }

    pub fn get_mut(&mut self, sequence: &Sequence) -> Option<&mut V> {
        self.record_change(*sequence);
        self.map.get_mut(sequence)
    }
}

impl<V> Default for PartedMap<V> {
    fn default() -> Self {
        BTreeMap::new().into()
    }
}

impl<V> From<BTreeMap<Sequence, V>> for PartedMap<V> {
    fn from(map: BTreeMap<Sequence, V>) -> Self {
        Self { map, changed_parts: None }
    }
}

impl<V> Deref for PartedMap<V> {
    type Target = BTreeMap<Sequence, V>;

    fn deref(&self) -> &Self::Target {
        &self.map
    }
}

impl<V: Serialize> Serialize for PartedMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let empty = BTreeMap::new();
        if self.is_parted() { &empty } else { &self.map }.serialize(serializer)
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for PartedMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from)
    }
}
