//! Numbers as tables spell them.

use serde_json::value::RawValue;

/// With a plus sign, this many digits may be a telephone number.
const MIN_TELEPHONE_DIGIT_COUNT: usize = 7;
pub(crate) const SIGNS: [char; 3] = ['+', '-', '−'];
const THOUSANDS_SEPARATORS: [char; 9] = [
    ',', '.', ' ', '\u{a0}', '\u{2007}', '\u{2009}', '\u{202f}', '\'', '’',
];
/// The decimal digits that survive a conversion to `f64`.
pub(crate) const MAX_EXACT_DIGIT_COUNT: usize = f64::DIGITS as usize;

/// Parses a number with optional thousands separators. A single comma or period is a decimal mark.
pub fn parse_number(text: &str) -> Option<f64> {
    parse_number_with(text, |literal| literal.parse().ok())
}

/// Like [`parse_number`], for any type. `parse_literal` accepts the syntax of `f64`.
pub(crate) fn parse_number_with<T>(
    text: &str,
    parse_literal: impl Fn(&str) -> Option<T>,
) -> Option<T> {
    let parse_decimal =
        |text: &str| parse_literal(text).or_else(|| parse_literal(&text.replace(',', ".")));
    parse_decimal(text).or_else(|| {
        let separator = text.matches(THOUSANDS_SEPARATORS).next()?;
        let mut groups = text.split(separator).skip(1);
        groups
            .all(|group| group.bytes().take_while(u8::is_ascii_digit).count() == 3)
            .then(|| parse_decimal(&text.replace(separator, "")))?
    })
}

/// Like [`parse_number`], but ignores surrounding whitespace, accepts the minus sign U+2212, and
/// refuses `NaN` and infinities.
pub fn parse_finite_number(text: &str) -> Option<f64> {
    let text = text.trim();
    let number = match text.strip_prefix('−') {
        Some(magnitude) => -parse_number(magnitude)?,
        None if text.starts_with(char::is_alphabetic) => return None,
        None => parse_number(text)?,
    };
    number.is_finite().then_some(number)
}

/// `None` for a number that may be an identifier, which equals only its own spelling: one with a
/// leading zero or only digits and a letter, as in `007` and `1E5`, or with more digits than `f64` distinguishes.
pub(crate) fn parse_quantity(text: &str) -> Option<f64> {
    let number = parse_finite_number(text)?;
    let is_identifier =
        is_unsigned_code(text) || number.abs() >= 10_f64.powi(MAX_EXACT_DIGIT_COUNT as i32);
    (!is_identifier).then_some(number)
}

fn is_unsigned_code(text: &str) -> bool {
    matches!(text.as_bytes(), [b'0', b'0'..=b'9', ..])
        || (text.contains(['e', 'E']) && text.chars().all(char::is_alphanumeric))
}

/// Whether the number `text` is spelled like a code: `007`, `-007`, `1E5` or `+32470123456`.
pub(crate) fn is_code(text: &str) -> bool {
    let Some(digits) = text.strip_prefix(SIGNS) else {
        return is_unsigned_code(text);
    };
    let is_telephone_number = text.starts_with('+') && digits.len() >= MIN_TELEPHONE_DIGIT_COUNT;
    digits.bytes().all(|byte| byte.is_ascii_digit())
        && (is_unsigned_code(digits) || is_telephone_number)
}

pub(crate) fn is_json_number(value: &RawValue) -> bool {
    matches!(value.get().as_bytes(), [b'-' | b'0'..=b'9', ..])
}
