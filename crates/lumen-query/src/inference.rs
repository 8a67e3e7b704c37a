//! Infers the narrowest type that represents every value of a column.

use crate::ColumnType;
use crate::number::parse_quantity;

/// In a column of numbers or booleans, these stand for a missing value.
const PLACEHOLDERS: [&str; 4] = ["na", "n/a", "nan", "null"];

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

impl TypeInference {
    /// Adds the text of one cell.
    pub fn add_text(&mut self, text: &str) {
        let text = text.trim();
        if self.has_text || text.is_empty() {
            return;
        }
        let is_word = |word: &str| word.eq_ignore_ascii_case(text);
        let is_integer = text.parse::<i64>().is_ok();
        let is_quantity = parse_quantity(text).is_some();
        // Digits in several groups are as often a code as a number.
        let has_groups = || text.matches([',', '.']).count() > 1 || text.contains([' ', '\'', '’']);
        let flag = match text.trim_start_matches('-').split_once(',') {
            _ if is_integer && is_quantity => &mut self.has_integer,
            _ if is_integer && !text.starts_with('0') => &mut self.has_long_integer,
            _ if PLACEHOLDERS.into_iter().any(is_word) => &mut self.has_placeholder,
            _ if is_word("true") || is_word("false") => &mut self.has_boolean,
            _ if !is_quantity || has_groups() => &mut self.has_text,
            Some((whole, fraction)) if whole != "0" && whole.len() <= 3 && fraction.len() == 3 => {
                &mut self.has_ambiguous_comma
            }
            Some(_) => &mut self.has_decimal_comma,
            None => &mut self.has_fraction,
        };
        *flag = true;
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
