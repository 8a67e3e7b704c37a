//! Reads a message from a slice, without buffers of its own.

use serde::de::value::Error;
use serde::de::{self, DeserializeSeed, Error as _, IntoDeserializer, Visitor};

use super::ESCAPED_COUNT;

type Result<T> = std::result::Result<T, Error>;

/// Bounds the stack that a recursive type can take.
const MAX_DEPTH: usize = 128;

pub(super) struct Decoder<'de> {
    /// The unread part of the innermost struct.
    bytes: &'de [u8],
    depth: usize,
}

/// The remaining elements of a sequence, tuple, map or struct.
struct Elements<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    count: usize,
}

#[cold]
fn create_error(message: &'static str) -> Error {
    Error::custom(message)
}

impl<'de> Decoder<'de> {
    pub fn new(bytes: &'de [u8]) -> Self {
        Self { bytes, depth: 0 }
    }

    #[inline]
    fn read_bytes(&mut self, length: usize) -> Result<&'de [u8]> {
        (self.bytes.split_off(..length)).ok_or_else(|| create_error("a value is truncated"))
    }

    #[inline]
    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        Ok(self.read_bytes(LENGTH)?.as_chunks().0[0])
    }

    fn read_varint(&mut self) -> Result<u128> {
        let mut value = 0;
        for shift in (0..u128::BITS).step_by(7) {
            let [byte] = self.read_array()?;
            let bits = u128::from(byte & 0x7f);
            if bits.leading_zeros() < shift {
                break;
            }
            value |= bits << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(create_error("a varint exceeds 128 bits"))
    }

    fn read_unsigned<T: TryFrom<u128>>(&mut self) -> Result<T> {
        T::try_from(self.read_varint()?).map_err(|_| create_error("an integer is out of range"))
    }

    fn read_signed<T: TryFrom<i128>>(&mut self) -> Result<T> {
        let zigzag = self.read_varint()?;
        let value = (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed();
        T::try_from(value).map_err(|_| create_error("an integer is out of range"))
    }

    fn read_bool(&mut self) -> Result<bool> {
        match self.read_array()? {
            [byte @ 0..=1] => Ok(byte == 1),
            _ => Err(create_error("a flag is neither 0 nor 1")),
        }
    }

    fn read_prefixed_bytes(&mut self) -> Result<&'de [u8]> {
        let length = self.read_unsigned()?;
        self.read_bytes(length)
    }

    fn read_string(&mut self) -> Result<&'de str> {
        str::from_utf8(self.read_prefixed_bytes()?).map_err(Error::custom)
    }

    fn read_count(&mut self) -> Result<usize> {
        let count = self.read_unsigned()?;
        if count == ESCAPED_COUNT && self.read_unsigned::<usize>()? != count {
            return Err(create_error("the length of a sequence is unknown"));
        }
        Ok(count)
    }

    fn read_nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(create_error("the values are nested too deeply"));
        }
        self.depth += 1;
        let result = read(self);
        self.depth -= 1;
        result
    }
}

macro_rules! deserialize_values {
    ($decoder:ident; $($method:ident => $visit:ident($value:expr),)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            let $decoder = self;
            visitor.$visit($value)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Decoder<'de> {
    type Error = Error;

    deserialize_values! {
        decoder;
        deserialize_bool => visit_bool(decoder.read_bool()?),
        deserialize_u8 => visit_u8(u8::from_le_bytes(decoder.read_array()?)),
        deserialize_i8 => visit_i8(i8::from_le_bytes(decoder.read_array()?)),
        deserialize_f32 => visit_f32(f32::from_le_bytes(decoder.read_array()?)),
        deserialize_f64 => visit_f64(f64::from_le_bytes(decoder.read_array()?)),
        deserialize_u16 => visit_u16(decoder.read_unsigned()?),
        deserialize_u32 => visit_u32(decoder.read_unsigned()?),
        deserialize_u64 => visit_u64(decoder.read_unsigned()?),
        deserialize_u128 => visit_u128(decoder.read_unsigned()?),
        deserialize_i16 => visit_i16(decoder.read_signed()?),
        deserialize_i32 => visit_i32(decoder.read_signed()?),
        deserialize_i64 => visit_i64(decoder.read_signed()?),
        deserialize_i128 => visit_i128(decoder.read_signed()?),
        deserialize_char => visit_borrowed_str(decoder.read_string()?),
        deserialize_str => visit_borrowed_str(decoder.read_string()?),
        deserialize_string => visit_borrowed_str(decoder.read_string()?),
        deserialize_bytes => visit_borrowed_bytes(decoder.read_prefixed_bytes()?),
        deserialize_byte_buf => visit_borrowed_bytes(decoder.read_prefixed_bytes()?),
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(create_error("the format does not describe its types"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.read_bool()? {
            true => self.read_nested(|decoder| visitor.visit_some(decoder)),
            false => visitor.visit_none(),
        }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let count = self.read_count()?;
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let count = self.read_count()?;
        self.read_nested(|decoder| visitor.visit_map(Elements { decoder, count }))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value> {
        self.read_nested(|decoder| visitor.visit_seq(Elements { decoder, count }))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(count, visitor)
    }

    /// Skips the fields that `visitor` does not read.
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        let field_count = self.read_unsigned()?;
        let (bytes, depth) = (self.read_prefixed_bytes()?, self.depth);
        Decoder { bytes, depth }.deserialize_tuple(field_count, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.read_nested(|decoder| visitor.visit_enum(decoder))
    }
}

impl<'de> de::SeqAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.count == 0 {
            return Ok(None);
        }
        self.count -= 1;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    /// A wrong count must not cause a large allocation.
    fn size_hint(&self) -> Option<usize> {
        Some(self.count.min(self.decoder.bytes.len()))
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Decoder<'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let index: u32 = self.read_unsigned()?;
        Ok((seed.deserialize(index.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Decoder<'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_tuple(self, count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        de::Deserializer::deserialize_struct(self, "", fields, visitor)
    }
}
