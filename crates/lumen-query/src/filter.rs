//! Conditions on the fields of a payload. Holders and readers evaluate the same filter.
//!
//! Its evaluation is part of the wire version: a reader discards a page with a record that it would not select.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::field::{Field, parse_array};
use crate::predicate::{Predicate, evaluate_predicates};
use crate::{Members, ObservationFields, QueryError};

/// The most field names in a filter.
pub const MAX_FILTER_PATH_COUNT: usize = 64;
/// The most values and ranges in a filter.
pub const MAX_FILTER_VALUE_COUNT: usize = 256;
/// The most bytes of all field names and values in a filter.
pub const MAX_FILTER_TEXT_BYTES: usize = 8192;

/// An array below this path is a position of a GeoJSON line or polygon, and no list of alternatives.
const GEOJSON_COORDINATE_PREFIX: &str = "geometry.coordinates.";

/// Holds if any value of `field` satisfies any of the `predicates`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Condition {
    pub field: Field,
    pub predicates: Vec<Predicate>,
}

impl Condition {
    /// `None` if the payload has no value that the predicates can decide.
    fn evaluate(&self, fields: &ObservationFields) -> Option<bool> {
        let result = Cell::new(None);
        self.field.0.iter().find_map(|path| {
            let matches_scalar = |value: &RawValue| {
                let parse_days = |text: &str| fields.parse_days(path, text);
                let decision = evaluate_predicates(&self.predicates, value, parse_days);
                result.set(result.get().max(decision));
                decision == Some(true)
            };
            fields.find_value(path, &|value| {
                match parse_array(value).filter(|_| !path.starts_with(GEOJSON_COORDINATE_PREFIX)) {
                    Some(elements) => elements.into_iter().any(matches_scalar),
                    None => matches_scalar(value),
                }
                .then_some(())
            })
        });
        result.get()
    }
}

/// The spellings of a name are alternatives, unless several are separate members, such as `n` and `N`.
fn evaluate_spellings(conditions: &[Condition], fields: &ObservationFields) -> Option<bool> {
    let exactly_named = conditions.iter().filter(|condition| {
        (fields.members().0.iter()).any(|(name, _)| condition.field.0.iter().any(|it| it == name))
    });
    if conditions.len() == 1 || exactly_named.clone().count() < 2 {
        return conditions.iter().map(|it| it.evaluate(fields)).max()?;
    }
    exactly_named.map(|it| it.evaluate(fields)).min()?
}

/// For each field of a [`Filter`], the number of records without a value that it can decide.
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

/// The fields that a payload must all match, each with the conditions on the spellings of its name.
/// [`FilterOptions`](crate::FilterOptions) builds one.
///
/// Cloning is cheap. Deserialization enforces the limits, so that they bound the work per record also
/// for a filter from another peer.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(transparent)]
pub struct Filter(Arc<[Vec<Condition>]>);

// `Filter::new` refuses NaN.
impl Eq for Filter {}

impl Filter {
    pub(crate) fn new(groups: Vec<Vec<Condition>>) -> Result<Self, QueryError> {
        let conditions = groups.iter().flatten();
        let paths = conditions.clone().flat_map(|it| &it.field.0);
        let predicates = conditions.clone().flat_map(|it| &it.predicates);
        let lengths = (paths.clone().map(String::len))
            .chain(predicates.clone().map(Predicate::count_text_bytes));
        for (count, max_count, unit) in [
            (paths.count(), MAX_FILTER_PATH_COUNT, "field names"),
            (predicates.clone().count(), MAX_FILTER_VALUE_COUNT, "values"),
            (lengths.sum(), MAX_FILTER_TEXT_BYTES, "bytes"),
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
        // It would match every payload, also one that is no JSON object.
        if groups.is_empty() {
            return Err(QueryError("the filter has no condition".into()));
        }
        // The limit of names then bounds the conditions too.
        if groups.iter().any(Vec::is_empty) || conditions.clone().any(|it| it.field.0.is_empty()) {
            return Err(QueryError("a condition of the filter has no field".into()));
        }
        for condition in conditions {
            condition.field.check_paths()?;
        }
        Ok(Self(groups.into()))
    }

    /// Whether `payload` is a JSON object that matches in every field. A missing field does not match.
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
        let members = Members::from_payload(payload).unwrap_or_default();
        let fields = ObservationFields::new(&members, timestamp_us);
        let mut matches = true;
        for (index, conditions) in self.0.iter().enumerate() {
            let result = evaluate_spellings(conditions, &fields);
            if result.is_none() {
                counts.0.resize(self.0.len(), 0);
                counts.0[index] += 1;
            }
            matches &= result == Some(true);
        }
        matches
    }

    /// The name of each filtered field, with its count among `counts`.
    pub fn name_missing_counts(&self, counts: &MissingCounts) -> BTreeMap<String, u64> {
        let names = self.0.iter().map(|group| group[0].field.0.join("|"));
        let counts = counts.0.iter().map(|&count| count.into());
        names.zip(counts.chain(std::iter::repeat(0))).collect()
    }
}

impl<'de> Deserialize<'de> for Filter {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(Vec::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
