//! The names of segments and of their copies.

use listcast_directory::{LogPosition, ShardId};
use serde::{Deserialize, Serialize};
use std::fmt;

/// An ID that one primary has issued. An epoch has one primary, and two histories share no epoch, so it is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UniqueId {
    /// The primary's shard.
    pub shard: ShardId,
    /// A committed entry of the primary's epoch. A log that lacks it is of another history.
    pub position: LogPosition,
    /// The number of IDs that the primary had issued before.
    pub counter: u64,
}

/// Names the contents of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The ID from the primary that built it.
    pub origin: UniqueId,
    /// Its size without checksums and parity.
    pub data_bytes: u32,
}

/// Names one placement of a segment on one holder. A copy that is placed again gets a new ID, so a delayed release
/// cannot delete it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyId {
    /// The segment.
    pub segment: SegmentId,
    /// The ID from the primary that placed it.
    pub placement: UniqueId,
    /// Whether release 0.4.0 has placed the copy. Its holders could delete it to make room. Now it only names the file.
    pub is_evictable: bool,
}

impl UniqueId {
    fn parse_text(text: &str) -> Option<Self> {
        let mut numbers = text.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        let [shard, epoch, index, counter] = [(); 4].map(|()| numbers.next().flatten());
        let shard = ShardId::try_from(u32::try_from(shard?).ok()?).ok()?;
        Some(Self { shard, position: LogPosition { epoch: epoch?, index: index? }, counter: counter? })
    }
}

impl fmt::Display for UniqueId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shard, position: LogPosition { epoch, index }, counter } = *self;
        write!(formatter, "{:x}-{epoch:x}-{index:x}-{counter:x}", u32::from(shard))
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.origin, self.data_bytes)
    }
}

impl SegmentId {
    /// Returns the ID whose [`fmt::Display`] is exactly `text`.
    pub fn parse_text(text: &str) -> Option<Self> {
        let (origin, data_bytes) = text.split_once('.')?;
        let id = Self { origin: UniqueId::parse_text(origin)?, data_bytes: data_bytes.parse().ok()? };
        (id.to_string() == text).then_some(id)
    }
}

impl CopyId {
    /// Returns the ID whose [`fmt::Display`] is exactly `name`.
    pub fn parse_file_name(name: &str) -> Option<Self> {
        let [extension, placement, segment] = *name.rsplitn(3, '.').collect::<Vec<_>>() else { return None };
        let segment = SegmentId::parse_text(segment)?;
        let copy =
            Self { segment, placement: UniqueId::parse_text(placement)?, is_evictable: extension == "evictable" };
        (copy.to_string() == name).then_some(copy)
    }
}

/// The name of the copy's file.
impl fmt::Display for CopyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let extension = if self.is_evictable { "evictable" } else { "required" };
        write!(formatter, "{}.{}.{extension}", self.segment, self.placement)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_exact_file_name_parses() {
        let name = "b-10000000a7f-2c-0.70000.16-20000000a7f-ff-3.evictable";
        let copy = CopyId::parse_file_name(name).unwrap();
        assert_eq!((u32::from(copy.placement.shard), copy.segment.data_bytes, copy.is_evictable), (22, 70_000, true));
        assert!(!CopyId::parse_file_name(&name.replace("evictable", "required")).unwrap().is_evictable);
        for other in ["incoming", &name.replace("evictable", "tmp"), &format!("0{name}"), &name.replace("b-", "0-")] {
            assert_eq!(CopyId::parse_file_name(other), None, "{other}");
        }
    }
}
