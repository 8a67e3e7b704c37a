//! The view of a JSON payload as one row of a table.

use std::borrow::Cow;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

/// The members of a JSON object in their order, with repeated names and the spelling of each value.
#[derive(Clone, Default)]
pub struct Members<'a>(pub Vec<(Cow<'a, str>, &'a RawValue)>);

/// Borrows a JSON string unless it has escape sequences.
#[derive(Deserialize)]
struct JsonString<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Members<'a> {
    /// `None` unless `payload` is a JSON object.
    pub fn from_payload(payload: &'a [u8]) -> Option<Self> {
        serde_json::from_str(str::from_utf8(payload).ok()?).ok()
    }

    /// Each name with the text of its value.
    pub fn iter_cells(&self) -> impl Iterator<Item = (&str, Cow<'a, str>)> + Clone {
        self.0
            .iter()
            .map(|(name, value)| (name.as_ref(), get_cell_text(value)))
    }
}

/// The content of a string, nothing for null, and the JSON text of any other value.
pub fn get_cell_text(value: &RawValue) -> Cow<'_, str> {
    match value.get() {
        "null" => "".into(),
        text if text.starts_with('"') => {
            serde_json::from_str(text).map_or(text.into(), |JsonString(content)| content)
        }
        text => text.into(),
    }
}

impl<'de> Deserialize<'de> for Members<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::with_capacity(32)))
    }
}

impl<'de> Visitor<'de> for Members<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((JsonString(name), value)) = map.next_entry()? {
            self.0.push((name, value));
        }
        Ok(self)
    }
}

/// Encodes `members` as a JSON object, in their order.
pub fn encode_object<'a>(members: impl IntoIterator<Item = (&'a str, impl Serialize)>) -> Vec<u8> {
    let mut serializer = serde_json::Serializer::new(Vec::with_capacity(1024));
    serializer.collect_map(members).expect("names are strings");
    serializer.into_inner()
}
