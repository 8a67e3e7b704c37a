//! Conditions on the fields of a payload, in the form that is sent to holders.
//!
//! Their evaluation is part of the wire version: a reader discards a page with a record that it would not select.

use std::cell::LazyCell;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use unicode_normalization::UnicodeNormalization;

use crate::field::{Field, parse_array};
use crate::number::parse_quantity;
use crate::{Members, QueryError, get_cell_text, parse_finite_number};

/// The most field names in a filter, with aliases expanded.
pub const MAX_FILTER_PATH_COUNT: usize = 64;
/// The most values and ranges in a filter.
pub const MAX_FILTER_VALUE_COUNT: usize = 256;
/// The most bytes of all field names and values in a filter.
pub const MAX_FILTER_TEXT_BYTES: usize = 8192;

/// A test of one value. Its texts are normalized, and its numbers are finite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Predicate {
    /// The value is `text`, or another spelling of `quantity`.
    Equals { text: String, quantity: Option<f64> },
    /// The value is these words, or continues after them with a space.
    StartsWithWords(String),
    /// The value is a number from `min` to `max`, inclusive.
    InRange { min: f64, max: f64 },
}

impl Predicate {
    pub fn from_value(value: &str) -> Self {
        let text = normalize_text(value);
        let quantity = parse_quantity(&text);
        Self::Equals { text, quantity }
    }

    fn get_text(&self) -> &str {
        match self {
            Self::Equals { text, .. } | Self::StartsWithWords(text) => text,
            Self::InRange { .. } => "",
        }
    }

    fn has_finite_numbers(&self) -> bool {
        match self {
            Self::Equals { quantity, .. } => quantity.is_none_or(f64::is_finite),
            Self::StartsWithWords(_) => true,
            Self::InRange { min, max } => min.is_finite() && max.is_finite(),
        }
    }
}

/// Holds if any value of `field` satisfies any of the `predicates`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Condition {
    pub field: Field,
    pub predicates: Vec<Predicate>,
}

impl Condition {
    fn matches_value(&self, value: &RawValue) -> bool {
        match parse_array(value) {
            Some(elements) => elements.iter().any(|element| self.matches_scalar(element)),
            None => self.matches_scalar(value),
        }
    }

    fn matches_scalar(&self, value: &RawValue) -> bool {
        let cell = get_cell_text(value);
        let normalized = LazyCell::new(|| normalize_text(&cell));
        let cell_quantity = LazyCell::new(|| parse_quantity(&normalized));
        let number = LazyCell::new(|| parse_finite_number(&cell));
        self.predicates.iter().any(|predicate| match predicate {
            Predicate::Equals { text, quantity } => {
                *normalized == *text || (quantity.is_some() && *cell_quantity == *quantity)
            }
            Predicate::StartsWithWords(words) => starts_with_words(&normalized, words),
            Predicate::InRange { min, max } => {
                number.is_some_and(|number| (*min..=*max).contains(&number))
            }
        })
    }
}

/// Conditions that a payload must all satisfy. [`FilterOptions`](crate::FilterOptions) builds one.
///
/// Cloning is cheap. Deserialization enforces the limits, so that they bound the work per record also
/// for a filter from another peer.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(transparent)]
pub struct Filter(Arc<[Condition]>);

// `Filter::new` refuses NaN.
impl Eq for Filter {}

impl Filter {
    pub(crate) fn new(conditions: Vec<Condition>) -> Result<Self, QueryError> {
        let paths = conditions.iter().flat_map(|condition| &condition.field.0);
        let predicates = conditions
            .iter()
            .flat_map(|condition| &condition.predicates);
        let texts =
            (paths.clone().map(String::as_str)).chain(predicates.clone().map(Predicate::get_text));
        for (count, max_count, unit) in [
            (conditions.len(), MAX_FILTER_PATH_COUNT, "conditions"),
            (paths.count(), MAX_FILTER_PATH_COUNT, "field names"),
            (predicates.clone().count(), MAX_FILTER_VALUE_COUNT, "values"),
            (texts.map(str::len).sum(), MAX_FILTER_TEXT_BYTES, "bytes"),
        ] {
            if count > max_count {
                return Err(QueryError(format!(
                    "the filter has {count} {unit}, but the limit is {max_count}"
                )));
            }
        }
        if !predicates.clone().all(Predicate::has_finite_numbers) {
            return Err(QueryError("a number of the filter is not finite".into()));
        }
        for condition in &conditions {
            condition.field.check_paths()?;
        }
        Ok(Self(conditions.into()))
    }

    /// A filter that matches no payload.
    pub fn create_unsatisfiable() -> Self {
        Self(Arc::new([Condition {
            field: Field(vec!["a".into()]),
            predicates: Vec::new(),
        }]))
    }

    /// This filter without the conditions that have a range, so it matches at least the same payloads.
    pub fn omit_range_conditions(&self) -> Self {
        let is_range = |predicate: &Predicate| matches!(predicate, Predicate::InRange { .. });
        let conditions = (self.0.iter()).filter(|it| !it.predicates.iter().any(is_range));
        Self(conditions.cloned().collect())
    }

    /// Whether `payload` is a JSON object that satisfies every condition. A missing field satisfies none.
    pub fn matches_payload(&self, payload: &[u8]) -> bool {
        Members::from_payload(payload).is_some_and(|members| {
            self.0.iter().all(|condition| {
                let map_value = |value| condition.matches_value(value).then_some(());
                condition.field.find_value(&members, &map_value).is_some()
            })
        })
    }
}

impl<'de> Deserialize<'de> for Filter {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(Vec::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

pub(crate) fn starts_with_words(text: &str, words: &str) -> bool {
    text.strip_prefix(words)
        .is_some_and(|remainder| remainder.is_empty() || remainder.starts_with(' '))
}

/// Removes differences in case, in whitespace and in the encoding of accents.
pub(crate) fn normalize_text(text: &str) -> String {
    let text = text.trim();
    if text.bytes().all(|byte| matches!(byte, b' '..=b'~')) && !text.contains("  ") {
        return text.to_ascii_lowercase();
    }
    let text: String = text.nfkc().flat_map(char::to_lowercase).collect();
    Vec::from_iter(text.split_whitespace()).join(" ")
}
