//! Shows the simulator the enum variants that a peer receives or logs, so that it can tell whether the active protocol
//! version has them. A node sets no auditor.

use serde::ser::{self, Serialize};
use std::cell::Cell;
use std::fmt;

/// Is called with the name of an enum, and the index and the name of its variant.
pub type VariantAuditor = fn(&'static str, u32, &'static str);

thread_local! {
    static AUDITOR: Cell<Option<VariantAuditor>> = const { Cell::new(None) };
}

/// Replaces the auditor of this thread.
pub fn set_variant_auditor(auditor: Option<VariantAuditor>) {
    AUDITOR.set(auditor);
}

/// Passes each variant in `value` to the auditor of this thread, if it has one. A tagged part is opaque.
#[inline]
pub fn audit_variants(value: &impl Serialize) {
    if let Some(auditor) = AUDITOR.get() {
        visit_variants(value, auditor);
    }
}

#[cold]
fn visit_variants(value: &impl Serialize, auditor: VariantAuditor) {
    value.serialize(Visitor(auditor)).expect("a value that is sent or stored can be serialized");
}

#[derive(Clone, Copy)]
struct Visitor(VariantAuditor);

macro_rules! ignore_values {
    ($($method:ident($($parameter:ty),*))*) => {$(
        fn $method(self, $(_: $parameter),*) -> fmt::Result {
            Ok(())
        }
    )*};
}

macro_rules! begin_compounds {
    ($($method:ident($($parameter:ty),*))*) => {$(
        fn $method(self, $(_: $parameter),*) -> Result<Self, fmt::Error> {
            Ok(self)
        }
    )*};
}

macro_rules! visit_fields {
    ($($compound:ident: $($method:ident($($name:ty)?))+;)*) => {$(
        impl ser::$compound for Visitor {
            type Ok = ();
            type Error = fmt::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> fmt::Result {
                value.serialize(*self)
            })+

            fn end(self) -> fmt::Result {
                Ok(())
            }
        }
    )*};
}

type Name = &'static str;

visit_fields! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key() serialize_value();
    SerializeStruct: serialize_field(Name);
    SerializeStructVariant: serialize_field(Name);
}

impl ser::Serializer for Visitor {
    type Ok = ();
    type Error = fmt::Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    ignore_values! {
        serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8])
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_f32(f32) serialize_f64(f64) serialize_none() serialize_unit() serialize_unit_struct(Name)
    }

    begin_compounds! {
        serialize_seq(Option<usize>) serialize_map(Option<usize>) serialize_tuple(usize)
        serialize_tuple_struct(Name, usize) serialize_struct(Name, usize)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> fmt::Result {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> fmt::Result {
        value.serialize(self)
    }

    fn serialize_unit_variant(self, name: Name, index: u32, variant: Name) -> fmt::Result {
        self.0(name, index, variant);
        Ok(())
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        variant: Name,
        value: &T,
    ) -> fmt::Result {
        self.serialize_unit_variant(name, index, variant).and_then(|()| value.serialize(self))
    }

    fn serialize_tuple_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Result<Self, fmt::Error> {
        self.serialize_unit_variant(name, index, variant).map(|()| self)
    }

    fn serialize_struct_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Result<Self, fmt::Error> {
        self.serialize_unit_variant(name, index, variant).map(|()| self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}
