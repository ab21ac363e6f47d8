//! Reads a map of cursors into a list of bounded length.

use crate::MAX_CURSOR_COUNT;
use listcast_group::{GroupName, Sequence};
use serde::de::{Deserialize, Deserializer, Error, MapAccess, Visitor};
use std::fmt;

/// A JSON object or, since postcard encodes both alike, a binary list of pairs.
#[derive(Default)]
pub(crate) struct Cursors(pub Vec<(GroupName, Sequence)>);

impl<'de> Deserialize<'de> for Cursors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Cursors {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map from group names to sequences")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some(entry) = entries.next_entry()? {
            if self.0.len() == MAX_CURSOR_COUNT {
                return Err(Error::custom(format!("a subscription has at most {MAX_CURSOR_COUNT} cursors")));
            }
            self.0.push(entry);
        }
        Ok(self)
    }
}
