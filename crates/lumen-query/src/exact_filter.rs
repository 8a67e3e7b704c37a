//! The filter that decides a result. The reader applies it to the records that holders select.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use serde_json::value::RawValue;

use crate::date_span::visit_members;
use crate::decimal::Decimal;
use crate::field::{Field, find_in_members, parse_array};
use crate::filter::{
    Condition, MAX_FILTER_VALUE_COUNT, Predicate, normalize_text, starts_with_words,
};
use crate::number::{is_code, is_json_number, parse_quantity};
use crate::{
    DateSpan, Filter, Members, MissingCounts, QueryError, get_cell_text, parse_finite_number,
};

/// An array below this path is a position of a GeoJSON line or polygon, and no list of alternatives.
const GEOJSON_COORDINATE_PREFIX: &str = "geometry.coordinates.";

/// A value in the form in which equality compares it.
#[derive(Clone, Debug)]
pub(crate) struct ComparedValue {
    text: String,
    quantity: Option<Decimal>,
    /// Whether only normalization made `text` a number, as for `10²`.
    has_digit_symbol: bool,
}

impl ComparedValue {
    pub fn parse(value: &str) -> Self {
        let text = fold_case(normalize_text(value));
        let is_digit_symbol = |character: char| {
            character.is_numeric() && !matches!(character, '0'..='9' | '０'..='９')
        };
        let has_digit_symbol =
            value.contains(is_digit_symbol) && parse_finite_number(&text).is_some();
        let is_quantity = !has_digit_symbol && !is_code(&text) && parse_quantity(&text).is_some();
        let quantity = is_quantity.then(|| Decimal::parse(&text)).flatten();
        Self {
            text,
            quantity,
            has_digit_symbol,
        }
    }
}

/// A test of one value.
#[derive(Clone, Debug)]
pub(crate) enum ExactPredicate {
    Equals(ComparedValue),
    /// The words are normalized, and their case is folded.
    StartsWithWords(String),
    /// The bounds are inclusive.
    InRange {
        min: Decimal,
        max: Decimal,
    },
    InDateSpan(DateSpan),
}

impl ExactPredicate {
    /// Predicates of which at least one holds wherever this one does. The first counts against the
    /// limits of a user's filter.
    fn build_holder_predicates(&self) -> Vec<Predicate> {
        match self {
            Self::Equals(value) => {
                let spellings = list_case_spellings(&value.text);
                // `Predicate::Equals` takes the JSON number `1e5` for a code.
                let range = (value.quantity.as_ref())
                    .filter(|number| number.to_integer().is_some_and(|integer| integer >= 0))
                    .map(|number| Predicate::InRange {
                        min: number.rounded,
                        max: number.rounded,
                    });
                spellings
                    .iter()
                    .map(|text| Predicate::from_value(text))
                    .chain(range)
                    .collect()
            }
            Self::StartsWithWords(words) => list_case_spellings(words)
                .into_iter()
                .map(Predicate::StartsWithWords)
                .collect(),
            // Rounding preserves the order of numbers.
            Self::InRange { min, max } => vec![Predicate::InRange {
                min: min.rounded,
                max: max.rounded,
            }],
            Self::InDateSpan(bounds) => vec![Predicate::InDateSpan(*bounds)],
        }
    }
}

/// The letters that have the uppercase form of other lowercase letters, each with those.
const CASE_FOLDINGS: [(char, &str); 2] = [('ß', "ss"), ('ς', "σ")];

/// Applies [`CASE_FOLDINGS`] to the normalized `text`.
pub(crate) fn fold_case(mut text: String) -> String {
    for (letter, replacement) in CASE_FOLDINGS {
        if text.contains(letter) {
            text = text.replace(letter, replacement);
        }
    }
    text
}

/// The normalized texts that [`fold_case`] maps to `text`, which is the first. The list ends once it
/// is too long for a [`Filter`].
fn list_case_spellings(text: &str) -> Vec<String> {
    let mut spellings = vec![text.to_owned()];
    // From the end, so that a replacement changes no earlier index.
    for (index, _) in text.char_indices().rev() {
        for (letter, replacement) in CASE_FOLDINGS {
            let variants = Vec::from_iter(spellings.iter().filter_map(|spelling| {
                let suffix = spelling[index..].strip_prefix(replacement)?;
                Some(format!("{}{letter}{suffix}", &text[..index]))
            }));
            spellings.extend(variants);
        }
        if spellings.len() > MAX_FILTER_VALUE_COUNT {
            break;
        }
    }
    spellings
}

/// Holds if any value of `field` satisfies any of the `predicates`.
#[derive(Clone, Debug)]
pub(crate) struct ExactCondition {
    pub field: Field,
    pub predicates: Vec<ExactPredicate>,
}

impl ExactCondition {
    fn matches_members(&self, members: &Members, timestamp_us: i64) -> bool {
        self.field.0.iter().any(|path| {
            let map_value = |value| {
                let elements =
                    parse_array(value).filter(|_| !path.starts_with(GEOJSON_COORDINATE_PREFIX));
                let mut values = elements.unwrap_or_else(|| vec![value]).into_iter();
                values.find(|value| self.matches_scalar(value, timestamp_us))
            };
            find_in_members(members, path, &map_value).is_some()
        })
    }

    fn matches_scalar(&self, value: &RawValue, timestamp_us: i64) -> bool {
        let text = get_cell_text(value);
        let cell = LazyCell::new(|| ComparedValue::parse(&text));
        let number = LazyCell::new(|| Decimal::parse(&text));
        self.predicates.iter().any(|predicate| match predicate {
            ExactPredicate::Equals(expected) => {
                let quantity = if is_json_number(value) {
                    &*number
                } else {
                    &cell.quantity
                };
                (quantity.is_some() && *quantity == expected.quantity)
                    || (cell.has_digit_symbol == expected.has_digit_symbol
                        && cell.text == expected.text)
            }
            ExactPredicate::StartsWithWords(words) => starts_with_words(&cell.text, words),
            ExactPredicate::InRange { min, max } => number
                .as_ref()
                .is_some_and(|number| (min..=max).contains(&number)),
            ExactPredicate::InDateSpan(bounds) => DateSpan::parse(&text, timestamp_us)
                .is_some_and(|days| days.is_within(*bounds) == Some(true)),
        })
    }
}

/// Conditions that a payload must all satisfy. [`FilterOptions`](crate::FilterOptions) builds one.
#[derive(Clone, Debug)]
pub struct ExactFilter {
    /// Each group has the conditions on the spellings of one field name.
    groups: Vec<Vec<ExactCondition>>,
    holder_filter: Filter,
}

impl ExactFilter {
    pub(crate) fn new(groups: Vec<Vec<ExactCondition>>) -> Result<Self, QueryError> {
        let build_conditions = |max_expansion: usize| {
            Vec::from_iter(groups.iter().map(|group| {
                Condition {
                    field: Field(
                        group
                            .iter()
                            .flat_map(|condition| condition.field.0.clone())
                            .collect(),
                    ),
                    predicates: (group.iter().flat_map(|condition| &condition.predicates))
                        .flat_map(|predicate| {
                            predicate
                                .build_holder_predicates()
                                .into_iter()
                                .take(max_expansion)
                        })
                        .collect(),
                }
            }))
        };
        Filter::new(build_conditions(1))?;
        // Holders enforce the same limits on the expanded form. Without its values, a condition selects more.
        let mut conditions = build_conditions(usize::MAX);
        while Filter::new(conditions.clone()).is_err() {
            let largest = (conditions.iter_mut())
                .filter(|condition| condition.predicates != [Predicate::IsPresent])
                .max_by_key(|condition| condition.predicates.len());
            largest.expect("the names fit").predicates = vec![Predicate::IsPresent];
        }
        let holder_filter = Filter::new(conditions)?;
        Ok(Self {
            groups,
            holder_filter,
        })
    }

    /// The filter for holders, which matches every payload that this one does.
    pub fn get_holder_filter(&self) -> Filter {
        self.holder_filter.clone()
    }

    /// Whether `payload` is a JSON object that matches in every field. A missing field does not match.
    pub fn matches_payload(&self, payload: &[u8], timestamp_us: i64) -> bool {
        let adds_date = self.holder_filter.has_date_alias();
        visit_members(payload, timestamp_us, adds_date, |members| {
            (self.groups.iter()).all(|group| matches_group(group, members, timestamp_us))
        })
    }

    /// The name of each filtered field, with its count among the `counts` of the holder filter.
    pub fn name_missing_counts(&self, counts: &MissingCounts) -> BTreeMap<String, u64> {
        let names = self.groups.iter().map(|group| group[0].field.format_name());
        let counts = counts.0.iter().map(|&count| count.into());
        names.zip(counts.chain(std::iter::repeat(0))).collect()
    }
}

/// The spellings are alternatives, unless several are separate members, such as `n` and `N`.
fn matches_group(group: &[ExactCondition], members: &Members, timestamp_us: i64) -> bool {
    let mut exactly_named = group.iter().filter(|condition| {
        (members.0.iter()).any(|(name, _)| condition.field.0.iter().any(|path| path == name))
    });
    match exactly_named.clone().count() {
        0 | 1 => group
            .iter()
            .any(|condition| condition.matches_members(members, timestamp_us)),
        _ => exactly_named.all(|condition| condition.matches_members(members, timestamp_us)),
    }
}
