//! Group names.

use crate::{ErrorCode, OperationError};
use compact_str::CompactString;
use listcast_wire::{HomeIndex, hash_name};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::{fmt, str::FromStr};

/// In memory, this byte and a code precede a name that has a home or starts with this byte. So a name takes 24 bytes.
const ESCAPE: u8 = 0;
/// The code of a name without a home. Each other code is a [`HomeIndex`].
const NO_HOME: u8 = HomeIndex::LIMIT;
/// In the binary encoding, this byte and the index precede a name that has a home. UTF-8 does not use it.
const HOME_MARKER: u8 = 0xff;

/// 1 to 255 bytes of UTF-8, compared exactly. `Display` prints the raw text, so logs and terminals use `Debug`.
///
/// A shard's primary gives each name that it receives the [home](Self::set_home) that the directory has for it. That
/// changes only [`Self::get_hash`] and the binary encoding, and no name with a home reaches an application.
#[derive(Clone)]
pub struct GroupName(CompactString);

impl GroupName {
    /// The length limit of a name.
    pub const MAX_BYTES: usize = 255;

    fn from_parts(text: &str, home: Option<HomeIndex>) -> Self {
        if home.is_none() && text.as_bytes().first() != Some(&ESCAPE) {
            return Self(text.into());
        }
        let mut escaped = CompactString::from_iter([ESCAPE, home.map_or(NO_HOME, u8::from)].map(char::from));
        escaped.push_str(text);
        Self(escaped)
    }

    #[inline]
    fn get_parts(&self) -> (&str, Option<HomeIndex>) {
        match *self.0.as_bytes() {
            [ESCAPE, code, ..] => (&self.0[2..], code.try_into().ok()),
            _ => (&self.0, None),
        }
    }

    /// Returns the name as text.
    #[inline]
    pub fn as_str(&self) -> &str {
        self.get_parts().0
    }

    /// Returns the hash by which a shard stores the group. To find that shard, ask the directory.
    #[inline]
    pub fn get_hash(&self) -> u64 {
        let (text, home) = self.get_parts();
        hash_name(text, home)
    }

    /// Returns the range into which [`Self::set_home`] has moved the hash.
    #[inline]
    pub fn get_home(&self) -> Option<HomeIndex> {
        self.get_parts().1
    }

    /// Moves the hash into the range `home`, or with `None` out of it. A name whose own hash is there stays as it is, so
    /// the text and the hash determine the encoding.
    #[inline]
    pub fn set_home(&mut self, home: Option<HomeIndex>) {
        let (text, old_home) = self.get_parts();
        let home = home.filter(|&home| HomeIndex::from_hash(hash_name(text, None)) != Some(home));
        if home != old_home {
            *self = Self::from_parts(text, home);
        }
    }

    /// Returns the name as applications know it.
    pub fn without_home(&self) -> Self {
        Self::from_parts(self.as_str(), None)
    }
}

impl TryFrom<CompactString> for GroupName {
    type Error = OperationError;

    fn try_from(text: CompactString) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl FromStr for GroupName {
    type Err = OperationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if !(1..=Self::MAX_BYTES).contains(&text.len()) {
            let message = format!("a group name must have 1 to {} bytes, got {}", Self::MAX_BYTES, text.len());
            return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
        }
        Ok(Self::from_parts(text, None))
    }
}

impl Serialize for GroupName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.get_parts() {
            (text, Some(home)) if !serializer.is_human_readable() => {
                let mut bytes = [0; 2 + Self::MAX_BYTES];
                bytes[..2].copy_from_slice(&[HOME_MARKER, home.into()]);
                bytes[2..][..text.len()].copy_from_slice(text.as_bytes());
                serializer.serialize_bytes(&bytes[..2 + text.len()])
            }
            (text, _) => serializer.serialize_str(text),
        }
    }
}

struct NameVisitor;

impl de::Visitor<'_> for NameVisitor {
    type Value = GroupName;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<GroupName, E> {
        text.parse().map_err(E::custom)
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<GroupName, E> {
        let (home, text) = match *bytes {
            [HOME_MARKER, index, ref text @ ..] => (Some(index.try_into().map_err(E::custom)?), text),
            _ => (None, bytes),
        };
        let mut name = self.visit_str::<E>(str::from_utf8(text).map_err(E::custom)?)?;
        name.set_home(home);
        Ok(name)
    }
}

impl<'de> Deserialize<'de> for GroupName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_str(NameVisitor),
            false => deserializer.deserialize_bytes(NameVisitor),
        }
    }
}

impl AsRef<str> for GroupName {
    #[inline]
    fn as_ref(&self) -> &str {
        self.as_str()
    }
}

impl PartialEq for GroupName {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for GroupName {}

impl PartialOrd for GroupName {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for GroupName {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_str().cmp(other.as_str())
    }
}

impl Hash for GroupName {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_str().hash(state)
    }
}

impl fmt::Display for GroupName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self.as_str(), formatter)
    }
}

impl fmt::Debug for GroupName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::{decode, encode};

    #[test]
    fn home_changes_only_the_hash_and_the_encoding() {
        for text in ["room", "\0", "\0\x01room", "\0 ", &"é".repeat(127), &"x".repeat(255)] {
            let plain: GroupName = text.parse().unwrap();
            assert_eq!((plain.as_str(), encode(&plain)), (text, encode(&text)));
            for home in (0..HomeIndex::LIMIT).map(|index| HomeIndex::try_from(index).ok()) {
                let mut name = plain.clone();
                name.set_home(home);
                let decoded: GroupName = decode(&encode(&name)).unwrap();
                assert_eq!((&decoded, HomeIndex::from_hash(decoded.get_hash())), (&plain, home));
                assert_eq!(encode(&decoded.without_home()), encode(&text));
            }
        }
    }

    #[test]
    fn malformed_encoding_is_refused() {
        for bytes in [&[][..], &[HOME_MARKER], &[HOME_MARKER, 0], &[HOME_MARKER, 32, b'a'], &[0xfe, 0, b'a']] {
            assert!(decode::<GroupName>(&encode(&bytes)).is_err(), "{bytes:?}");
        }
    }
}
