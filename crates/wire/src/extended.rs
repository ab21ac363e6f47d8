//! Adds fields to a released positional struct. See `docs/changing-formats.md`.
//!
//! An `Option` or a `bool` is encoded like an enum with two variants. [`Extended`] appends two more, which also have the
//! new fields. While those have their defaults, the struct keeps the bytes of the earlier release.

use serde::{Deserialize, Serialize};

/// The encoding of a [`Carrier`] with the value `T`, and of the new fields `E`.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants are those of `Option`, without and with the new fields")]
pub enum Extended<T, E> {
    None,
    Some(T),
    ExtendedNone(E),
    ExtendedSome(T, E),
}

/// A field whose encoding starts with a byte that is 0 or 1.
pub trait Carrier {
    /// What follows a 1.
    type Value;

    /// Returns the value, if the first byte is 1.
    fn get_value(&self) -> Option<&Self::Value>;

    /// The inverse of [`Self::get_value`].
    fn from_value(value: Option<Self::Value>) -> Self;
}

impl<T> Carrier for Option<T> {
    type Value = T;

    fn get_value(&self) -> Option<&T> {
        self.as_ref()
    }

    fn from_value(value: Self) -> Self {
        value
    }
}

impl Carrier for bool {
    type Value = ();

    fn get_value(&self) -> Option<&()> {
        self.then_some(&())
    }

    fn from_value(value: Option<()>) -> Self {
        value.is_some()
    }
}

impl<'a, T, E: Default + PartialEq> Extended<&'a T, E> {
    /// Uses a new variant only if `extension` differs from its default.
    #[inline]
    pub fn new(carrier: &'a impl Carrier<Value = T>, extension: E) -> Self {
        match (carrier.get_value(), extension == E::default()) {
            (None, true) => Self::None,
            (Some(value), true) => Self::Some(value),
            (None, false) => Self::ExtendedNone(extension),
            (Some(value), false) => Self::ExtendedSome(value, extension),
        }
    }
}

impl<T, E: Default> Extended<T, E> {
    /// Returns the carrier and the new fields.
    #[inline]
    pub fn into_parts<C: Carrier<Value = T>>(self) -> (C, E) {
        match self {
            Self::None => (C::from_value(None), E::default()),
            Self::Some(value) => (C::from_value(Some(value)), E::default()),
            Self::ExtendedNone(extension) => (C::from_value(None), extension),
            Self::ExtendedSome(value, extension) => (C::from_value(Some(value)), extension),
        }
    }
}

/// Implements `Serialize` and `Deserialize` for a struct: the released fields in their order, with `[carrier + new, ...]` in
/// place of the [`Carrier`]. The new fields are cloned. `field: function` serializes `function(field)`.
#[macro_export]
macro_rules! implement_extended_serde {
    ($name:ident $(<$lifetime:lifetime>)? {
        $($earlier:ident,)* [$carrier:ident + $($added:ident),+] $(, $later:ident $(: $convert:path)?)* $(,)?
    }) => {
        impl$(<$lifetime>)? serde::Serialize for $name$(<$lifetime>)? {
            #[inline]
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let Self { $($earlier,)* $carrier, $($added,)+ $($later,)* } = self;
                let extended = $crate::Extended::new($carrier, ($(Clone::clone($added),)+));
                ($($earlier,)* extended, $($($convert)?($later),)*).serialize(serializer)
            }
        }

        impl<'de $(: $lifetime, $lifetime)?> serde::Deserialize<'de> for $name$(<$lifetime>)? {
            #[inline]
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let ($($earlier,)* extended, $($later,)*) = serde::Deserialize::deserialize(deserializer)?;
                let ($carrier, ($($added,)+)) = $crate::Extended::into_parts(extended);
                Ok(Self { $($earlier,)* $carrier, $($added,)+ $($later,)* })
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use crate::{decode, encode};

    #[derive(Debug, PartialEq)]
    struct Sample {
        number: u64,
        text: Option<String>,
        added: Option<u64>,
        flag: bool,
    }

    implement_extended_serde!(Sample { number, [text + added], flag });

    #[test]
    fn default_extension_keeps_the_released_bytes_and_any_other_is_decoded() {
        for (text, added) in [None, Some("text")].into_iter().flat_map(|text| [(text, None), (text, Some(300))]) {
            let sample = Sample { number: 1000, text: text.map(String::from), added, flag: true };
            assert_eq!(decode::<Sample>(&encode(&sample)).unwrap(), sample);
            assert_eq!(encode(&sample) == encode(&(1000u64, text, true)), added.is_none());
        }
    }
}
