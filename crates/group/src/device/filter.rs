//! The filters in a session's record.

use crate::Sequence;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Replaces `first_sequence` in the encoding of a filter with an [`Extension`], and both follow it. Sequences start at 1.
const END_TAG: Sequence = 0;

/// Selects messages of one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filter {
    /// The subjects, with `+` for one level and a final `#` for any number.
    pub pattern: String,
    /// The application's bits, which come with each matching message.
    pub options: u64,
    /// No earlier message matches.
    pub first_sequence: Sequence,
    /// Present if the filter stays only until the device has acknowledged what it is owed. Needs protocol version 6.
    pub end: Option<FilterEnd>,
    /// Present if retained values follow the messages below this sequence. They are owed until the device has acknowledged all.
    /// A filter with an `end` has none. Needs protocol version 6.
    pub value_boundary: Option<Sequence>,
}

/// Why a filter has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FilterEnd {
    /// No message after this sequence matches.
    Unsubscribed(Sequence),
    /// The filter matches nothing. It stands for the notice of an earlier membership's end, at this sequence.
    Removed(Option<Sequence>),
}

/// The encoding of a filter's `end`, or else of its `value_boundary`.
#[derive(Serialize, Deserialize)]
enum Extension {
    Unsubscribed(Sequence),
    Removed(Option<Sequence>),
    ValueBoundary(Sequence),
}

impl Filter {
    /// Returns the last sequence that can match, or `None` for the notice of a removal.
    pub fn get_last_sequence(&self) -> Option<Sequence> {
        match self.end {
            None => Some(Sequence::MAX),
            Some(FilterEnd::Unsubscribed(last_sequence)) => Some(last_sequence),
            Some(FilterEnd::Removed(_)) => None,
        }
    }
}

impl Serialize for Filter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { pattern, options, first_sequence, end, value_boundary } = self;
        let extension = match *end {
            Some(FilterEnd::Unsubscribed(last_sequence)) => Some(Extension::Unsubscribed(last_sequence)),
            Some(FilterEnd::Removed(last_sequence)) => Some(Extension::Removed(last_sequence)),
            None => value_boundary.map(Extension::ValueBoundary),
        };
        match extension {
            None => (pattern, options, first_sequence).serialize(serializer),
            Some(extension) => (pattern, options, END_TAG, (first_sequence, extension)).serialize(serializer),
        }
    }
}

struct FilterVisitor;

fn read_field<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a filter lacks a field"))
}

impl<'de> Visitor<'de> for FilterVisitor {
    type Value = Filter;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a filter")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Filter, A::Error> {
        let (pattern, options) = (read_field(&mut fields)?, read_field(&mut fields)?);
        let (first_sequence, extension) = match read_field(&mut fields)? {
            END_TAG => read_field(&mut fields).map(|(first_sequence, extension)| (first_sequence, Some(extension)))?,
            first_sequence => (first_sequence, None),
        };
        let (end, value_boundary) = match extension {
            None => (None, None),
            Some(Extension::Unsubscribed(last_sequence)) => (Some(FilterEnd::Unsubscribed(last_sequence)), None),
            Some(Extension::Removed(last_sequence)) => (Some(FilterEnd::Removed(last_sequence)), None),
            Some(Extension::ValueBoundary(boundary)) => (None, Some(boundary)),
        };
        Ok(Filter { pattern, options, first_sequence, end, value_boundary })
    }
}

impl<'de> Deserialize<'de> for Filter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, FilterVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::{decode, encode};

    #[test]
    fn filter_without_an_end_keeps_the_released_bytes() {
        for end in [None, Some(FilterEnd::Unsubscribed(9)), Some(FilterEnd::Removed(None))] {
            let filter = Filter { pattern: "a/#".into(), options: 2, first_sequence: 7, end, value_boundary: None };
            let filters = vec![filter.clone(), filter.clone()];
            assert_eq!(decode::<Vec<Filter>>(&encode(&filters)).unwrap(), filters);
            assert_eq!(encode(&filter) == encode(&("a/#", 2u64, 7u64)), end.is_none());
        }
    }

    #[test]
    fn value_boundary_has_fixed_bytes() {
        let filter = Filter { pattern: "a".into(), options: 2, first_sequence: 7, end: None, value_boundary: Some(9) };
        assert_eq!(encode(&filter)[..], [1, b'a', 2, 0, 7, 2, 9]);
        assert_eq!(decode::<Filter>(&encode(&filter)).unwrap(), filter);
    }
}
