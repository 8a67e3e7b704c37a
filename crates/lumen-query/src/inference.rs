//! Infers the narrowest type that represents every value of a column.

use serde::Serialize;
use serde_json::value::RawValue;

use crate::decimal::Decimal;
use crate::number::{MAX_EXACT_DIGIT_COUNT, SIGNS, is_code, is_json_number, parse_quantity};
use crate::{ColumnType, get_cell_text, parse_finite_number};

/// In a column of numbers or booleans, these stand for a missing value.
const PLACEHOLDERS: [&str; 4] = ["na", "n/a", "nan", "null"];

pub(crate) fn is_placeholder(text: &str) -> bool {
    PLACEHOLDERS
        .iter()
        .any(|word| text.trim().eq_ignore_ascii_case(word))
}

/// Whether `text` is blank or a placeholder.
pub(crate) fn is_missing(text: &str) -> bool {
    text.trim().is_empty() || is_placeholder(text)
}

/// The kinds of value that a column has had.
#[derive(Clone, Copy, Debug, Default)]
pub struct TypeInference {
    has_text: bool,
    has_placeholder: bool,
    has_boolean: bool,
    has_integer: bool,
    /// An integer that an `f64` may round.
    has_long_integer: bool,
    has_fraction: bool,
    has_decimal_comma: bool,
    /// A comma that may also separate thousands, as in `1,250`.
    has_ambiguous_comma: bool,
}

/// How a part of a column affects the type of the whole column, beyond its own type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TypeHint {
    /// Every cell is blank or a placeholder, so the part fits any type.
    MissingValues,
    /// The part is numeric if another part has a decimal comma.
    AmbiguousComma,
    /// The part has a comma that can only be a decimal mark.
    DecimalComma,
}

/// Whether `text` is a number that an `f64` represents without the loss of a digit.
fn is_float(text: &str) -> bool {
    let is_short = text.len() <= MAX_EXACT_DIGIT_COUNT;
    parse_finite_number(text).is_some_and(|number| {
        (is_short && number.is_normal())
            || (text.contains(['.', ',', 'e', 'E'])
                && Decimal::parse(text).is_some_and(|number| number.fits_float()))
    })
}

impl TypeInference {
    /// Adds one cell. A JSON number is never a code.
    pub fn add_value(&mut self, value: &RawValue) {
        self.add_cell(&get_cell_text(value), !is_json_number(value));
    }

    /// Adds the text of one cell.
    pub fn add_text(&mut self, text: &str) {
        self.add_cell(text, true);
    }

    fn add_cell(&mut self, text: &str, may_be_code: bool) {
        let text = text.trim();
        if self.has_text || text.is_empty() {
            return;
        }
        let is_word = |word: &str| word.eq_ignore_ascii_case(text);
        let is_integer = text.parse::<i64>().is_ok();
        // Digits in several groups are as often a code as a number.
        let has_groups = || {
            text.matches([',', '.']).count() > 1
                || text.contains(['\'', '’'])
                || text.contains(char::is_whitespace)
        };
        let flag = match text.trim_start_matches(SIGNS).split_once(',') {
            _ if is_placeholder(text) => &mut self.has_placeholder,
            _ if is_word("true") || is_word("false") => &mut self.has_boolean,
            _ if may_be_code && is_code(text) => &mut self.has_text,
            _ if is_integer && parse_quantity(text).is_some() => &mut self.has_integer,
            _ if is_integer => &mut self.has_long_integer,
            _ if !is_float(text) || has_groups() => &mut self.has_text,
            Some((whole, fraction)) if whole != "0" && whole.len() <= 3 && fraction.len() == 3 => {
                &mut self.has_ambiguous_comma
            }
            Some(_) => &mut self.has_decimal_comma,
            None => &mut self.has_fraction,
        };
        *flag = true;
    }

    /// `None` if the type alone suffices to join this part of a column with others.
    pub fn get_hint(&self) -> Option<TypeHint> {
        let with_decimal_comma = Self {
            has_decimal_comma: true,
            ..*self
        };
        match self.get_type() {
            Some(ColumnType::Number) if self.has_decimal_comma => Some(TypeHint::DecimalComma),
            _ if with_decimal_comma.get_type() != Some(ColumnType::Number) => None,
            _ if self.has_ambiguous_comma => Some(TypeHint::AmbiguousComma),
            None | Some(ColumnType::Text) => Some(TypeHint::MissingValues),
            _ => None,
        }
    }

    /// `None` if every cell was blank.
    pub fn get_type(&self) -> Option<ColumnType> {
        let has_fraction = self.has_fraction || self.has_decimal_comma;
        let has_integer = self.has_integer || self.has_long_integer;
        let is_text = self.has_text
            || (self.has_ambiguous_comma && !self.has_decimal_comma)
            || (self.has_long_integer && has_fraction)
            || (self.has_boolean && (has_fraction || has_integer));
        [
            (is_text, ColumnType::Text),
            (has_fraction, ColumnType::Number),
            (has_integer, ColumnType::Integer),
            (self.has_boolean, ColumnType::Boolean),
            (self.has_placeholder, ColumnType::Text),
        ]
        .into_iter()
        .find_map(|(applies, column_type)| applies.then_some(column_type))
    }
}
