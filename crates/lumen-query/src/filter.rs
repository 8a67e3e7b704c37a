//! Conditions on the fields of a payload, in the form that is sent to holders.
//!
//! Their evaluation is part of the wire version: a reader discards a page with a record that it would not select.

use std::cell::{Cell, LazyCell};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use unicode_normalization::UnicodeNormalization;

use crate::date_span::visit_members;
use crate::field::{Field, parse_array};
use crate::inference::is_placeholder;
use crate::number::parse_quantity;
use crate::{DateSpan, Members, QueryError, get_cell_text, parse_finite_number};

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
    /// All days of the value are among these.
    InDateSpan(DateSpan),
    /// The value is not blank.
    IsPresent,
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
            _ => "",
        }
    }

    fn has_finite_numbers(&self) -> bool {
        match self {
            Self::Equals { quantity, .. } => quantity.is_none_or(f64::is_finite),
            Self::InRange { min, max } => min.is_finite() && max.is_finite(),
            _ => true,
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
    /// `None` if the payload has no value that the predicates can decide.
    fn evaluate(&self, members: &Members, timestamp_us: i64) -> Option<bool> {
        let result = Cell::new(None);
        let matches_scalar = |value: &RawValue| {
            result.set(result.get().max(self.evaluate_scalar(value, timestamp_us)));
            result.get() == Some(true)
        };
        self.field.find_value(members, &|value| {
            match parse_array(value) {
                Some(elements) => elements.into_iter().any(matches_scalar),
                None => matches_scalar(value),
            }
            .then_some(())
        });
        result.get()
    }

    fn evaluate_scalar(&self, value: &RawValue, timestamp_us: i64) -> Option<bool> {
        let cell = get_cell_text(value);
        let normalized = LazyCell::new(|| normalize_text(&cell));
        let cell_quantity = LazyCell::new(|| parse_quantity(&normalized));
        let number = LazyCell::new(|| parse_finite_number(&cell));
        let days = LazyCell::new(|| DateSpan::parse(&cell, timestamp_us));
        let is_present = !cell.trim().is_empty();
        let decide =
            |matches: bool| (matches || is_present && !is_placeholder(&cell)).then_some(matches);
        let results = self.predicates.iter().map(|predicate| match predicate {
            Predicate::Equals { text, quantity } => {
                decide(*normalized == *text || (quantity.is_some() && *cell_quantity == *quantity))
            }
            Predicate::StartsWithWords(words) => decide(starts_with_words(&normalized, words)),
            Predicate::InRange { min, max } => number.map(|number| (*min..=*max).contains(&number)),
            Predicate::InDateSpan(bounds) => days.as_ref()?.is_within(*bounds),
            Predicate::IsPresent => decide(is_present),
        });
        results.max().flatten()
    }
}

/// For each condition of a [`Filter`], the number of records without a value that it can decide.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingCounts(pub Vec<u32>);

impl MissingCounts {
    /// An absent count is 0.
    pub fn add_counts(&mut self, other: &Self) {
        let length = other.0.len().min(MAX_FILTER_PATH_COUNT);
        self.0.resize(self.0.len().max(length), 0);
        std::iter::zip(&mut self.0, &other.0)
            .for_each(|(own, other)| *own = own.saturating_add(*other));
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

    /// Whether `payload` is a JSON object that satisfies every condition. A missing field satisfies none.
    /// The record's `timestamp_us` only decides the order of day and month in a date.
    pub fn matches_payload(&self, payload: &[u8], timestamp_us: i64) -> bool {
        self.match_and_count(payload, timestamp_us, &mut MissingCounts::default())
    }

    /// Like [`Self::matches_payload`], and adds the fields that `payload` lacks to `counts`.
    pub fn match_and_count(
        &self,
        payload: &[u8],
        timestamp_us: i64,
        counts: &mut MissingCounts,
    ) -> bool {
        visit_members(payload, timestamp_us, self.has_date_alias(), |members| {
            let mut matches = true;
            for (index, condition) in self.0.iter().enumerate() {
                let result = condition.evaluate(members, timestamp_us);
                if result.is_none() {
                    counts.0.resize(self.0.len(), 0);
                    counts.0[index] += 1;
                }
                matches &= result == Some(true);
            }
            matches
        })
    }

    pub(crate) fn has_date_alias(&self) -> bool {
        self.0.iter().any(|it| it.field.has_date_alias())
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
