//! Group names.

use crate::{ErrorCode, OperationError};
use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// 1 to 255 bytes of UTF-8, compared exactly. `Display` prints the raw text, so logs and terminals use `Debug`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "CompactString")]
pub struct GroupName(CompactString);

impl GroupName {
    /// The length limit of a name.
    pub const MAX_BYTES: usize = 255;

    /// Returns the name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the hash that selects the group's shard. It is part of the disk and wire formats.
    pub fn get_hash(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.0.as_bytes())
    }
}

impl TryFrom<CompactString> for GroupName {
    type Error = OperationError;

    fn try_from(text: CompactString) -> Result<Self, Self::Error> {
        if !(1..=Self::MAX_BYTES).contains(&text.len()) {
            let message = format!("a group name must have 1 to {} bytes, got {}", Self::MAX_BYTES, text.len());
            return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
        }
        Ok(Self(text))
    }
}

impl FromStr for GroupName {
    type Err = OperationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        CompactString::from(text).try_into()
    }
}

impl fmt::Display for GroupName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

impl fmt::Debug for GroupName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}
