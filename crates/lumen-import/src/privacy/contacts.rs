//! Recognizes email addresses and telephone numbers in free text.

use std::borrow::Cow;
use std::sync::LazyLock;

use aho_corasick::AhoCorasick;
use itertools::Itertools;
use unicode_normalization::UnicodeNormalization;

use crate::json_filter::is_nested;
use crate::vocabulary::{has_listed_word, has_only_listed_words, is_listed, split_words};

/// These stand for `@` once all brackets are round.
const DISGUISES: [&str; 4] = [" (at) ", "(at)", " @ ", "%40"];
/// As in `icon@2x.png`.
const FILE_EXTENSIONS: &str = "png jpg jpeg gif webp svg tif tiff wav";
/// After one of these, any long number is a telephone number.
const LABEL_WORDS: &str = "tel* phone ph mobile cell gsm whatsapp sms";
const DIGIT_COUNTS: std::ops::RangeInclusive<usize> = 9..=15;
/// After a label, shorter numbers count too, such as those without an area code.
const MIN_LABELED_DIGIT_COUNT: usize = 8;
/// A cell with only these words, one of which has a stem of [`TELEPHONE_STEMS`], is a label.
const TELEPHONE_LABEL_WORDS: &str = "tel telnr telephon* telefo* phone cellphone phonenumber mobile mobiel \
    mobil mobilnummer cell cellular celular gsm whatsapp handy* number no nr home work contact observer";
const MAX_LABEL_BYTES: usize = 32;
/// A long number in a column with such a word is no telephone number, whatever its row says.
const IDENTIFIER_WORDS: &str = "id key code catalog* date time timestamp";

/// Excludes most cells faster than splitting them into words.
static TELEPHONE_STEMS: LazyLock<AhoCorasick> = LazyLock::new(|| {
    let stems = ["tel", "phone", "mobi", "cel", "gsm", "whatsapp", "handy"];
    let mut builder = AhoCorasick::builder();
    builder.ascii_case_insensitive(true);
    builder.build(stems).expect("the list is small")
});

/// Whether `text`, or a value at any depth of the JSON `text`, is a label such as `phone`, as in a
/// table of types and values.
pub fn has_telephone_label(text: &str) -> bool {
    let is_label = |text: &str| {
        text.len() <= MAX_LABEL_BYTES
            && text.bytes().any(|byte| byte.is_ascii_alphabetic())
            && TELEPHONE_STEMS.is_match(text)
            && has_only_listed_words(TELEPHONE_LABEL_WORDS, text)
    };
    if !is_nested(text) || !TELEPHONE_STEMS.is_match(text) {
        return is_label(text);
    }
    // A colon follows the name of a member.
    let mut parts = text.split('"').tuple_windows();
    parts.any(|(part, suffix)| is_label(part) && !suffix.trim_start().starts_with(':'))
}

/// Whether the cell `text` of the column `name` is the number to which a label in its row refers.
pub fn is_labeled_number(name: &str, text: &str) -> bool {
    is_dialable_number(text) && !has_listed_word(IDENTIFIER_WORDS, name)
}

/// Whether all of `text` can be a telephone number, which takes a label to tell from an identifier.
pub fn is_dialable_number(text: &str) -> bool {
    // A spreadsheet or pandas stores a number without separators as a decimal.
    let text = text.trim().trim_end_matches(".0");
    let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
    let is_part = |character: char| {
        character.is_ascii_digit() || character.is_whitespace() || "+()/-.".contains(character)
    };
    let groups = text.split(['-', '/', '.']).map(str::len);
    let is_date = matches!(Vec::from_iter(groups)[..], [4, 2, 2] | [2, 2, 4]);
    (MIN_LABELED_DIGIT_COUNT..=*DIGIT_COUNTS.end()).contains(&digit_count)
        && text.chars().all(is_part)
        && text.matches('.').count() != 1
        && !is_date
}

pub fn has_contact_details(text: &str) -> bool {
    let (mut digit_count, mut space_count, mut has_symbol) = (0, 0, false);
    for byte in text.bytes() {
        digit_count += usize::from(byte.is_ascii_digit());
        space_count += usize::from(byte == b' ');
        // 0xef starts the full-width forms.
        has_symbol |= matches!(byte, b'@' | b'%' | b']' | b')' | 0xef);
    }
    let may_have_address = has_symbol || space_count >= 4 && text.contains(" dot ");
    let may_have_number = digit_count >= *DIGIT_COUNTS.start();
    let text: Cow<str> = match text.is_ascii() {
        false if may_have_address || may_have_number => text.nfkc().collect(),
        _ => text.into(),
    };
    may_have_address && has_email_address(&text) || may_have_number && has_telephone_number(&text)
}

fn has_email_address(text: &str) -> bool {
    let markers = ["@", "%40", "at)", "at]", " dot "];
    if !markers.iter().any(|marker| text.contains(marker)) {
        return false;
    }
    let mut text = text.to_lowercase();
    if text.contains(" dot ") {
        text = text.replace(" at ", "@").replace(" dot ", ".");
    }
    text = text
        .replace('[', "(")
        .replace(']', ")")
        .replace(" (dot) ", ".");
    let text = DISGUISES
        .iter()
        .fold(text, |text, it| text.replace(it, "@"));
    text.match_indices('@').any(|(index, _)| {
        let is_delimiter =
            |character: char| !character.is_alphanumeric() && !".-".contains(character);
        let domain = text[index + 1..].split(is_delimiter).next().unwrap_or("");
        let domain = domain.trim_end_matches('.');
        let (_, suffix) = domain.rsplit_once('.').unwrap_or_default();
        text[..index].ends_with(|character: char| character.is_alphanumeric() || character == '_')
            && suffix.len() > 1
            && suffix.chars().all(char::is_alphabetic)
            && !is_listed(FILE_EXTENSIONS, suffix)
    })
}

fn has_telephone_number(text: &str) -> bool {
    let bytes = text.as_bytes();
    let can_start = |&index: &usize| {
        matches!(bytes[index], b'+' | b'(' | b'0'..=b'9')
            && (index == 0 || b" (:,;\"\n".contains(&bytes[index - 1]))
    };
    (0..bytes.len()).filter(can_start).any(|start| {
        let is_part =
            |byte: &&u8| matches!(byte, b'0'..=b'9' | b' ' | b'(' | b')' | b'/' | b'-' | b'.');
        // The limit keeps a long list of numbers from taking quadratic time.
        let later_bytes = bytes[start + 1..].iter().take(40);
        let end = start + 1 + later_bytes.take_while(is_part).count();
        let number =
            text[start..end].trim_end_matches(|character: char| !character.is_ascii_digit());
        let next_byte = bytes.get(start + number.len()).unwrap_or(&b' ');
        let has_label = || {
            let prefix = &text[text.floor_char_boundary(start.saturating_sub(16))..start];
            split_words(prefix).last().is_some_and(|word| {
                is_listed(LABEL_WORDS, word) || word == "call" && number.starts_with('0')
            })
        };
        let is_continuation =
            bytes[start] != b'+' && matches!(bytes[..start], [.., b'0'..=b'9', b' ']);
        !is_continuation
            && DIGIT_COUNTS.contains(&number.bytes().filter(u8::is_ascii_digit).count())
            && !next_byte.is_ascii_alphabetic()
            && *next_byte != b':'
            && (start > 0 && has_label() || has_telephone_shape(number.trim_start_matches('(')))
    })
}

/// Tells a telephone number from coordinates, dates and identifiers with as many digits.
fn has_telephone_shape(number: &str) -> bool {
    let period_count = number.matches('.').count();
    if period_count == 1 || period_count > 1 && number.contains(' ') {
        return false;
    }
    let groups = number.split(|character: char| !character.is_ascii_digit());
    let lengths = Vec::from_iter(groups.map(str::len).filter(|&length| length > 0));
    let digit_count: usize = lengths.iter().sum();
    match (number.as_bytes(), &lengths[..]) {
        ([b'+', ..], _) => digit_count >= 10,
        // Round numbers, the first of which is no geographic area code.
        ([b'1', _, b'0', b' ', _, _, b'0', b' ', .., b'0'], [3, 3, 4])
        | ([_, b'0', b'0', b' ', _, _, b'0', b' ', .., b'0'], [3, 3, 4]) => false,
        (_, [3, 3, 4] | [1, 3, 3, 4]) => true,
        (_, [2, 2, 4, ..]) => false,
        ([b'0', b'0', ..], [2 | 4, _, _, ..]) => digit_count >= 11,
        ([b'0', b'1'..=b'9', ..], [3..=5, _]) if number.contains('-') => digit_count == 11,
        ([b'0', b'1'..=b'9', ..], [2..=5, _, ..]) => {
            digit_count <= 12 && (digit_count > 9 || lengths.len() > 2)
        }
        _ => false,
    }
}
