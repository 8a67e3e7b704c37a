//! Numbers as tables spell them.

const THOUSANDS_SEPARATORS: [char; 5] = [',', '.', ' ', '\'', '’'];
/// The decimal digits that survive a conversion to `f64`.
const MAX_EXACT_DIGIT_COUNT: usize = f64::DIGITS as usize;

/// Parses a number with optional thousands separators. A single comma or period is a decimal mark.
pub fn parse_number(text: &str) -> Option<f64> {
    let parse_decimal = |text: &str| {
        text.parse()
            .or_else(|_| text.replace(',', ".").parse())
            .ok()
    };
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
    let is_identifier = matches!(text.as_bytes(), [b'0', b'0'..=b'9', ..])
        || (text.contains(['e', 'E']) && text.chars().all(char::is_alphanumeric))
        || number.abs() >= 10_f64.powi(MAX_EXACT_DIGIT_COUNT as i32);
    (!is_identifier).then_some(number)
}
