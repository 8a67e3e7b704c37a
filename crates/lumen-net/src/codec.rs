//! The encoding of every message between peers. `docs/protocol.md` has the rules for extending one.
//!
//! It is Postbag's slim format: a struct states its field count and length, so a reader skips
//! trailing fields that it does not know, and gives missing ones their `#[serde(default)]`.

use std::ops::Deref;

use bytes::Bytes;
use postbag::cfg::Slim;
use serde::de::{DeserializeOwned, Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};
use zstd::zstd_safe::get_frame_content_size;

use crate::NetError;

/// Counts the compatible additions to the current wire version. Each peer announces its revision in
/// its peer record, and supports everything up to it.
pub const WIRE_REVISION: u16 = 0;

const FORMAT: Slim = Slim::new().with_header(false);
/// Saves most messages their reallocations.
const INITIAL_MESSAGE_BYTES: usize = 256;
const COMPRESSION_LEVEL: i32 = 1;
const MAX_DECOMPRESSED_BYTES: u64 = 2 << 20;

/// Encodes `message` for the wire.
pub fn encode_message<T: Serialize + ?Sized>(message: &T) -> Result<Vec<u8>, NetError> {
    let mut bytes = Vec::with_capacity(INITIAL_MESSAGE_BYTES);
    postbag::serialize(FORMAT, &mut bytes, message)
        .map_err(|error| NetError::Protocol(format!("cannot serialize the message: {error}")))?;
    Ok(bytes)
}

/// Decodes a message. Fails with `Unsupported` for a variant of `T` that this build does not know,
/// and for the empty frame with which the remote side refuses a request.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, NetError> {
    postbag::from_slice(FORMAT, bytes).map_err(|error| {
        if bytes.is_empty() || is_unknown_variant::<T>(bytes) {
            return NetError::Unsupported;
        }
        NetError::Protocol(format!("malformed message: {error}"))
    })
}

fn is_unknown_variant<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    let mut variant_count = usize::MAX;
    T::deserialize(VariantCounter(&mut variant_count)).ok();
    postbag::from_slice::<u32, _>(FORMAT, bytes).is_ok_and(|index| index as usize >= variant_count)
}

/// Learns the number of variants of an enum from its `Deserialize` implementation.
struct VariantCounter<'a>(&'a mut usize);

impl<'de> Deserializer<'de> for VariantCounter<'_> {
    type Error = serde::de::value::Error;

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        *self.0 = variants.len();
        self.deserialize_any(visitor)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
        Err(Error::custom("the counter has no input"))
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct identifier ignored_any
    }
}

/// A value with the bytes that its origin encoded. It is forwarded as those bytes, so that fields
/// unknown to this build survive, and with them a signature of the bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Encoded<T> {
    value: T,
    bytes: Bytes,
}

impl<T: Serialize> Encoded<T> {
    /// Encodes `value`.
    pub fn new(value: T) -> Result<Self, NetError> {
        let bytes = encode_message(&value)?.into_boxed_slice().into();
        Ok(Self { value, bytes })
    }
}

impl<T> Encoded<T> {
    /// The encoding at the origin. A receiver that stores the value must bound its length.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl<T> Deref for Encoded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bytes.serialize(serializer)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Bytes::deserialize(deserializer)?;
        let value = decode_message(&bytes).map_err(Error::custom)?;
        Ok(Self { value, bytes })
    }
}

/// A value that travels as one zstd frame of its encoding, for a message that repeats IDs.
#[derive(Clone, Debug)]
pub struct Compressed<T>(pub T);

impl<T: Serialize> Serialize for Compressed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = encode_message(&self.0).map_err(ser::Error::custom)?;
        let frame = zstd::bulk::compress(&bytes, COMPRESSION_LEVEL).map_err(ser::Error::custom)?;
        serializer.serialize_bytes(&frame)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Compressed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let frame = Bytes::deserialize(deserializer)?;
        let Ok(Some(length @ ..=MAX_DECOMPRESSED_BYTES)) = get_frame_content_size(&frame) else {
            let message = format!("expected a zstd frame of at most {MAX_DECOMPRESSED_BYTES} B");
            return Err(Error::custom(message));
        };
        let bytes = zstd::bulk::decompress(&frame, length as usize).map_err(Error::custom)?;
        decode_message(&bytes).map(Self).map_err(Error::custom)
    }
}

#[test]
fn compressed_value_is_decoded_only_up_to_the_limit() {
    let decode = |length: u64| {
        let message = encode_message(&Compressed("a".repeat(length as usize))).unwrap();
        assert!(message.len() < 200);
        decode_message::<Compressed<String>>(&message).map(|it| it.0.len())
    };
    assert_eq!(decode(1000).unwrap(), 1000);
    assert!(decode(MAX_DECOMPRESSED_BYTES).is_err());
}
