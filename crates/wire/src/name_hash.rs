//! The hash that selects the shard of a name. It is part of the disk and wire formats. See `journal/home-sites.md`.

use serde::{Deserialize, Serialize};

const LOW_BIT_COUNT: u32 = u64::BITS - HomeIndex::BIT_COUNT;

/// Names the range of the hash space that a home site leads. The ranges count down from the end of that space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct HomeIndex(u8);

impl HomeIndex {
    /// The number of leading bits that all hashes of a range share.
    pub const BIT_COUNT: u32 = u8::BITS;
    /// The exclusive upper bound of the indexes.
    pub const LIMIT: u8 = 32;

    /// Returns the range that has `hash`, if there is one.
    pub fn from_hash(hash: u64) -> Option<Self> {
        Self::try_from(!(hash >> LOW_BIT_COUNT) as u8).ok()
    }

    /// Returns the hash of this range that has the low bits of `hash`.
    #[inline]
    pub fn move_hash(self, hash: u64) -> u64 {
        u64::from(!self.0) << LOW_BIT_COUNT | hash & (u64::MAX >> Self::BIT_COUNT)
    }
}

impl TryFrom<u8> for HomeIndex {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        (number < Self::LIMIT).then_some(Self(number)).ok_or("home index is not below 32")
    }
}

impl From<HomeIndex> for u8 {
    fn from(home: HomeIndex) -> u8 {
        home.0
    }
}

/// Returns the hash of `name`, which is in the range `home` if one is given.
#[inline]
pub fn hash_name(name: &str, home: Option<HomeIndex>) -> u64 {
    let hash = xxhash_rust::xxh3::xxh3_64(name.as_bytes());
    home.map_or(hash, |home| home.move_hash(hash))
}
