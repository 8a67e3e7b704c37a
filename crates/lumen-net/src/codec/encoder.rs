//! Writes a message into one buffer.

use serde::de::value::Error;
use serde::ser::{self, Error as _, Serialize};

use super::ESCAPED_COUNT;

type Result<T = ()> = std::result::Result<T, Error>;

pub(super) struct Encoder(pub Vec<u8>);

/// The fields of a struct, whose length is written at `length_index` once it is known.
pub(super) struct StructEncoder<'a> {
    encoder: &'a mut Encoder,
    length_index: usize,
}

impl Encoder {
    fn write_varint(&mut self, mut value: u128) -> Result {
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.push(value as u8);
        Ok(())
    }

    fn start_sequence(&mut self, count: Option<usize>) -> Result<&mut Self> {
        let count = count.ok_or_else(|| Error::custom("the length of a sequence is unknown"))?;
        if count == ESCAPED_COUNT {
            self.write_varint(count as u128)?;
        }
        self.write_varint(count as u128).map(|()| self)
    }
}

macro_rules! serialize_values {
    ($($($method:ident($type:ty))* => |$encoder:ident, $value:ident| $body:expr;)*) => {$($(
        #[inline]
        fn $method(self, $value: $type) -> Result {
            let $encoder = self;
            $body
        }
    )*)*};
}

impl<'a> ser::Serializer for &'a mut Encoder {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = StructEncoder<'a>;
    type SerializeStructVariant = StructEncoder<'a>;

    serialize_values! {
        serialize_bool(bool) => |encoder, value| encoder.serialize_u8(value.into());
        serialize_u8(u8) serialize_i8(i8) serialize_f32(f32) serialize_f64(f64) => |encoder, value| {
            encoder.0.extend_from_slice(&value.to_le_bytes());
            Ok(())
        };
        serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) => |encoder, value| encoder.write_varint(value.into());
        serialize_u128(u128) => |encoder, value| encoder.write_varint(value);
        serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) => |encoder, value| encoder.serialize_i128(value.into());
        serialize_i128(i128) => |encoder, value| encoder.write_varint((value << 1 ^ value >> 127).cast_unsigned());
        serialize_char(char) => |encoder, value| encoder.serialize_str(value.encode_utf8(&mut [0; 4]));
        serialize_str(&str) => |encoder, value| encoder.serialize_bytes(value.as_bytes());
        serialize_bytes(&[u8]) => |encoder, value| {
            encoder.write_varint(value.len() as u128)?;
            encoder.0.extend_from_slice(value);
            Ok(())
        };
        serialize_unit_struct(&'static str) => |_encoder, _name| Ok(());
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_none(self) -> Result {
        self.serialize_bool(false)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        (true, value).serialize(self)
    }

    fn serialize_unit(self) -> Result {
        Ok(())
    }

    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Result {
        self.serialize_u32(index)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        index: u32,
        _: &str,
        value: &T,
    ) -> Result {
        (index, value).serialize(self)
    }

    fn serialize_seq(self, count: Option<usize>) -> Result<Self> {
        self.start_sequence(count)
    }

    fn serialize_map(self, count: Option<usize>) -> Result<Self> {
        self.start_sequence(count)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }

    fn serialize_tuple_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Self> {
        self.serialize_u32(index).map(|()| self)
    }

    fn serialize_struct(self, _: &str, field_count: usize) -> Result<StructEncoder<'a>> {
        self.write_varint(field_count as u128)?;
        let length_index = self.0.len();
        self.0.push(0);
        Ok(StructEncoder {
            encoder: self,
            length_index,
        })
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        _: &str,
        field_count: usize,
    ) -> Result<StructEncoder<'a>> {
        self.serialize_u32(index)?;
        self.serialize_struct(name, field_count)
    }
}

macro_rules! implement_sequences {
    ($($trait:ident: $($method:ident)*;)*) => {$(
        impl ser::$trait for &mut Encoder {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
                value.serialize(&mut **self)
            })*

            fn end(self) -> Result {
                Ok(())
            }
        }
    )*};
}

implement_sequences! {
    SerializeSeq: serialize_element;
    SerializeTuple: serialize_element;
    SerializeTupleStruct: serialize_field;
    SerializeTupleVariant: serialize_field;
    SerializeMap: serialize_key serialize_value;
}

impl StructEncoder<'_> {
    fn write_length(self) -> Result {
        let (start, end) = (self.length_index, self.encoder.0.len());
        self.encoder.write_varint((end - start - 1) as u128)?;
        let bytes = &mut self.encoder.0;
        // The varint's last byte takes the reserved one, and any others move before that.
        bytes.swap_remove(start);
        let moved_count = bytes.len() - end;
        if moved_count > 0 {
            bytes[start..].rotate_right(moved_count);
        }
        Ok(())
    }
}

macro_rules! implement_structs {
    ($($trait:ident)*) => {$(
        impl ser::$trait for StructEncoder<'_> {
            type Ok = ();
            type Error = Error;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, _: &str, value: &T) -> Result {
                value.serialize(&mut *self.encoder)
            }

            fn end(self) -> Result {
                self.write_length()
            }
        }
    )*};
}

implement_structs!(SerializeStruct SerializeStructVariant);
