//! The words by which the names of columns are recognized in several languages.
//!
//! A list is a string of lowercase words without accents. `*` stands for any prefix or suffix.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// Words that occur in the column names of most tables of observations.
const OBSERVATION_WORDS: &str = "species taxon taxa scientific* vernacular* name count number \
    quantity abundance date time year site place station plot location locality habitat observer lat \
    latitude lon lng longitude note notes remarks comment comments id sex stage weather \
    temperature area cover soil depth height length weight bird birds animal plant \
    soort* naam aantal datum tijd locatie art anzahl ort uhrzeit espece nom nombre lieu \
    heure especie fecha cantidad lugar specie gatunek";

const MISSING_VALUES: [&str; 7] = ["", "-", "?", "na", "n/a", "nan", "null"];

/// Splits at punctuation, digits and case changes, as in `GPSLatitude2`, and removes case and accents.
pub fn split_words(text: &str) -> Vec<String> {
    Vec::from_iter(separate_words(text).split_whitespace().map(String::from))
}

/// Whether `list` has any of the words of `text`.
pub fn has_listed_word(list: &str, text: &str) -> bool {
    split_words(text).iter().any(|word| is_listed(list, word))
}

/// Whether `list` has every word of `text`.
pub fn has_only_listed_words(list: &str, text: &str) -> bool {
    split_words(text).iter().all(|word| is_listed(list, word))
}

/// The same words in one text, with one space before and after each.
pub fn separate_words(text: &str) -> String {
    // Text from a word processor or a web page can have zero-width characters inside a word.
    let is_zero_width = |it| {
        matches!(
            it,
            '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}'
        )
    };
    let is_kept = |&character: &char| !is_combining_mark(character) && !is_zero_width(character);
    let characters: Vec<char> = match text.is_ascii() {
        true => text.bytes().map(char::from).collect(),
        false => text.nfkd().filter(is_kept).collect(),
    };
    let is_lowercase = |index| {
        characters
            .get(index)
            .is_some_and(|it: &char| it.is_lowercase())
    };
    let mut words = String::with_capacity(text.len() + 8);
    words.push(' ');
    for (index, &character) in characters.iter().chain([&' ']).enumerate() {
        let starts_word = character.is_uppercase()
            && (is_lowercase(index.wrapping_sub(1)) || is_lowercase(index + 1));
        if (starts_word || !character.is_alphabetic()) && !words.ends_with(' ') {
            words.push(' ');
        }
        if character.is_ascii_alphabetic() {
            words.push(character.to_ascii_lowercase());
        } else if character.is_alphabetic() {
            words.extend(character.to_lowercase());
        }
    }
    words
}

pub fn is_listed(list: &str, word: &str) -> bool {
    list.split_ascii_whitespace().any(|pattern| {
        let (has_prefix, has_suffix) = (pattern.starts_with('*'), pattern.ends_with('*'));
        let stem = &pattern[usize::from(has_prefix)..pattern.len() - usize::from(has_suffix)];
        match (has_prefix, has_suffix) {
            (true, true) => word.contains(stem),
            (true, false) => word.ends_with(stem),
            (false, true) => word.starts_with(stem),
            (false, false) => word == stem,
        }
    })
}

/// Whether `text` is a usual column name, such as `Species` or `eventDate`.
pub fn is_observation_column(text: &str) -> bool {
    let words = split_words(text);
    words.len() <= 3 && words.iter().any(|word| is_listed(OBSERVATION_WORDS, word))
}

/// Whether `text` is blank, or a placeholder such as `NA`.
pub fn is_missing_value(text: &str) -> bool {
    let text = text.trim();
    let is_equal = |label: &&str| label.eq_ignore_ascii_case(text);
    MISSING_VALUES.iter().any(is_equal)
}

/// Whether `text` is a number, or a date or time in digits.
pub fn is_numeric(text: &str) -> bool {
    !text.contains(char::is_alphabetic) && text.contains(char::is_numeric)
}
