//! Creates samples of a type from its `Deserialize` implementation, so that no variant can be left out.

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, Deserialize, DeserializeSeed, Visitor};
use std::collections::{BTreeSet, VecDeque};

/// Returns values of `T` that together have every variant of every enum in it, each named by its variants.
///
/// Numbers count up, options are present and lists have one element. A byte string is the first of `byte_strings` that
/// its type accepts.
pub fn create_samples<'de, T: Deserialize<'de>>(byte_strings: &[&'de [u8]]) -> Vec<(String, T)> {
    let (mut samples, mut seen_variants, mut queue) = (Vec::new(), BTreeSet::new(), VecDeque::from([Vec::new()]));
    while let Some(variant_indexes) = queue.pop_front() {
        let (sample, choices) = create_sample::<T>(&variant_indexes, byte_strings);
        seen_variants.extend(choices.iter().map(|choice| (choice.type_name, choice.index)));
        for (position, choice) in choices.iter().enumerate() {
            for index in (0..choice.variants.len()).filter(|&index| seen_variants.insert((choice.type_name, index))) {
                queue.push_back(choices[..position].iter().map(|earlier| earlier.index).chain([index]).collect());
            }
        }
        let names = Vec::from_iter(choices.iter().map(|choice| choice.variants[choice.index]));
        samples.push((names.join("."), sample));
    }
    samples.sort_by(|first, second| first.0.cmp(&second.0));
    samples
}

fn create_sample<'de, T: Deserialize<'de>>(variant_indexes: &[usize], byte_strings: &[&'de [u8]]) -> (T, Vec<Choice>) {
    let mut byte_string_indexes = Vec::new();
    loop {
        let mut source = Source {
            variant_indexes,
            choices: Vec::new(),
            byte_strings,
            byte_string_indexes: &mut byte_string_indexes,
            byte_string_count: 0,
            last_number: 0,
        };
        let error = match T::deserialize(&mut source) {
            Ok(sample) => return (sample, source.choices),
            Err(error) => error,
        };
        match source.byte_string_count.checked_sub(1).map(|position| &mut byte_string_indexes[position]) {
            Some(index) if *index + 1 < byte_strings.len() => *index += 1,
            _ => panic!("no sample of {} with the variants {variant_indexes:?}: {error}", std::any::type_name::<T>()),
        }
    }
}

/// The variant that a sample has of one enum.
struct Choice {
    type_name: &'static str,
    variants: &'static [&'static str],
    index: usize,
}

struct Source<'a, 'de> {
    /// Those of the first enums. The others get their first variant.
    variant_indexes: &'a [usize],
    choices: Vec<Choice>,
    byte_strings: &'a [&'de [u8]],
    byte_string_indexes: &'a mut Vec<usize>,
    byte_string_count: usize,
    last_number: u8,
}

impl Source<'_, '_> {
    fn take_number(&mut self) -> u8 {
        self.last_number = self.last_number % 127 + 1;
        self.last_number
    }
}

struct Elements<'s, 'a, 'de>(&'s mut Source<'a, 'de>, usize);

impl<'de> de::SeqAccess<'de> for Elements<'_, '_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(remaining_count) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = remaining_count;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, '_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Source<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let index = self.choices.last().expect("deserialize_enum has added a choice").index;
        Ok((seed.deserialize(U32Deserializer::new(index as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Source<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(self, length))
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(self, fields.len()))
    }
}

/// Defines the methods that visit `$value`.
macro_rules! define_methods {
    ($($method:ident)+ => |$source:pat_param, $visitor:ident| $value:expr) => {$(
        fn $method<V: Visitor<'de>>(self, $visitor: V) -> Result<V::Value, Error> {
            let $source = self;
            $value
        }
    )+};
}

impl<'de> de::Deserializer<'de> for &mut Source<'_, 'de> {
    type Error = Error;

    define_methods!(deserialize_any => |source, visitor| visitor.visit_u8(source.take_number()));
    // These take two bytes in a varint, and so differ from a `u8`.
    define_methods!(deserialize_u16 deserialize_u32 deserialize_u64 => |source, visitor| {
        visitor.visit_u16(1000 + u16::from(source.take_number()))
    });
    define_methods!(deserialize_bool => |source, visitor| visitor.visit_bool(source.take_number() % 2 == 1));
    define_methods!(deserialize_str deserialize_string => |_, visitor| visitor.visit_borrowed_str("text"));
    define_methods!(deserialize_unit => |_, visitor| visitor.visit_unit());
    define_methods!(deserialize_option => |source, visitor| visitor.visit_some(source));
    define_methods!(deserialize_seq => |source, visitor| visitor.visit_seq(Elements(source, 1)));
    define_methods!(deserialize_map => |source, visitor| visitor.visit_map(Elements(source, 1)));
    define_methods!(deserialize_bytes deserialize_byte_buf => |source, visitor| {
        let position = source.byte_string_count;
        source.byte_string_count += 1;
        source.byte_string_indexes.resize(source.byte_string_indexes.len().max(position + 1), 0);
        visitor.visit_borrowed_bytes(source.byte_strings[source.byte_string_indexes[position]])
    });

    serde::forward_to_deserialize_any! { u8 u128 i8 i16 i32 i64 i128 f32 f64 char unit_struct identifier ignored_any }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(self, length))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(self, length))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(self, fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.variant_indexes.get(self.choices.len()).copied().unwrap_or(0);
        self.choices.push(Choice { type_name: std::any::type_name::<V::Value>(), variants, index });
        visitor.visit_enum(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}
