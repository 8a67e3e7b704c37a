//! The hashes by which an import recognizes a row among published records.

use lumen_query::{Members, get_cell_text};
use serde_json::value::RawValue;

use crate::columns::{ColumnMeaning, hash_column_name};
use crate::stable_hash::hash_value;
use crate::vocabulary::{has_listed_word, has_only_listed_words};
use crate::{ImportOptions, SOURCE_COLUMN};

/// The key of a file in which its values are present and distinct.
pub const DEFAULT_KEY_COLUMN: &str = "occurrenceID";
/// Deeper JSON values are compared as text.
const MAX_NESTING_DEPTH: usize = 16;
/// As in the IDs of GBIF, iNaturalist and eBird. Few files number as many rows.
const MIN_SERIAL_DIGIT_COUNT: usize = 7;
/// A column with such a name identifies something that has many observations. A site is absent, because a
/// list of nests has one row for each.
const RECURRING_ENTITY_WORDS: &str = "station trap device sensor camera logger recorder observer \
    taxon species";
const IDENTIFIER_WORDS: &str = "id uuid guid uri url lsid key code number nr serial";

/// In ascending order of the evidence that an equal key in another file names the same observation.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyKind {
    /// Recurs in unrelated files, as a row number does.
    #[default]
    Short,
    /// A long number that starts with a valid date. It counts as a serial number only beside one.
    DatePrefix,
    /// It may also be a Unix time, so it causes a question about a withheld row, but alone matches no record.
    SerialNumber,
    /// A UUID or a URI.
    Global,
}

/// Ignores the column order, the case and punctuation of names, blank cells, and whitespace around values.
#[derive(Clone, Copy, Default)]
pub struct RowIdentity {
    pub digest: u64,
    /// The hash that version 1 of the history has for the row.
    pub history_digest: u64,
    /// The hash of the values in the key columns; `None` if all are blank.
    pub key: Option<u64>,
    /// The highest kind among those values.
    pub key_kind: KeyKind,
    /// What the column of `--source` adds to the digest, or 0.
    pub source: u64,
}

impl RowIdentity {
    /// Both lists have values of [`hash_column_name`]. The digests omit `ignored_columns`.
    pub fn from_members(members: &Members, key_columns: &[u64], ignored_columns: &[u64]) -> Self {
        let mut cells = Vec::from_iter(
            (members.iter_cells()).map(|(name, text)| (ColumnMeaning::from_name(name), name, text)),
        );
        cells.sort_unstable_by_key(|(column, name, _)| (column.key, *name));
        let mut row = Self::default();
        for group in cells.chunk_by(|left, right| left.0.key == right.0.key) {
            for (column, name, text) in group.iter().filter(|(.., text)| !text.trim().is_empty()) {
                // Names such as `M` and `m` can be different columns of one row.
                let name_hash = match group.len() {
                    1 => column.key,
                    _ => hash_value(*name),
                };
                let hash = hash_nested_value(name_hash, text, 0);
                if key_columns.contains(&column.key) {
                    row.key = Some(row.key.unwrap_or(0).wrapping_add(hash));
                    row.key_kind = row.key_kind.max(classify_key(text));
                }
                if *name == SOURCE_COLUMN {
                    row.source = hash;
                }
                if !ignored_columns.contains(&column.key) {
                    let history_hash = hash_value((column.history_key, text.trim()));
                    row.digest = row.digest.wrapping_add(hash);
                    row.history_digest = row.history_digest.wrapping_add(history_hash);
                }
            }
        }
        row
    }

    /// What the cell adds to the digest of its row.
    pub fn hash_cell(name: &str, text: &str) -> u64 {
        hash_nested_value(hash_column_name(name), text, 0)
    }
}

/// A row that `--private-rows drop` omits. It may have been published before it got its mark.
pub struct DroppedRow {
    pub location: String,
    /// The columns with a mark, and that of `--source`.
    pub ignored_columns: Vec<u64>,
    pub identity: RowIdentity,
}

impl DroppedRow {
    pub fn from_payload(payload: &[u8], location: String, options: &ImportOptions) -> Option<Self> {
        let members = Members::from_payload(payload)?;
        let mut ignored_columns = vec![hash_column_name(SOURCE_COLUMN)];
        for (name, text) in members.iter_cells() {
            let column = ColumnMeaning::from_name(name);
            ignored_columns.extend(column.role.marks_row(&text).then_some(column.key));
        }
        let key_columns = list_key_columns(options);
        Some(Self {
            location,
            identity: RowIdentity::from_members(&members, &key_columns, &ignored_columns),
            ignored_columns,
        })
    }
}

/// The [`hash_column_name`] of each column of `--key`, or else of the default.
pub fn list_key_columns(options: &ImportOptions) -> Vec<u64> {
    let names = options.key.iter().map(String::as_str);
    let names = names.chain(options.key.is_empty().then_some(DEFAULT_KEY_COLUMN));
    names.map(hash_column_name).collect()
}

/// Whether the key column `name` identifies something that recurs in unrelated files, such as a station.
pub fn is_recurring_entity(name: &str) -> bool {
    has_listed_word(RECURRING_ENTITY_WORDS, name)
        && has_only_listed_words(
            &format!("{RECURRING_ENTITY_WORDS} {IDENTIFIER_WORDS}"),
            name,
        )
}

fn classify_key(text: &str) -> KeyKind {
    let is_uuid = |part: &str| part.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    let mut parts = text.split(|it: char| !it.is_ascii_hexdigit() && it != '-');
    let scheme = text.trim().split_once(':').map(|it| it.0.to_lowercase());
    if parts.any(is_uuid) || matches!(scheme.as_deref(), Some("urn" | "http" | "https")) {
        return KeyKind::Global;
    }
    let numbers = text.split(|it: char| !it.is_ascii_digit());
    let numbers = numbers.filter(|it| it.trim_start_matches('0').len() >= MIN_SERIAL_DIGIT_COUNT);
    let kinds = numbers.map(|digits| match starts_with_date(digits) {
        true => KeyKind::DatePrefix,
        false => KeyKind::SerialNumber,
    });
    kinds.max().unwrap_or_default()
}

/// As `202505010600` and `2025050101` do.
fn starts_with_date(digits: &str) -> bool {
    digits.len() >= 8
        && ["19", "20"].contains(&&digits[..2])
        && jiff::civil::Date::strptime("%Y%m%d", &digits[..8]).is_ok()
}

/// The [`RowIdentity::source`] of the rows that `--source` gives `name`.
pub fn hash_source(name: Option<&str>) -> u64 {
    name.map_or(0, |name| RowIdentity::hash_cell(SOURCE_COLUMN, name))
}

/// Ignores the order of members, blank members, escape sequences, and whitespace around values.
fn hash_nested_value(column: u64, text: &str, depth: usize) -> u64 {
    let text = text.trim();
    if depth < MAX_NESTING_DEPTH
        && text.starts_with('{')
        && let Some(members) = Members::from_payload(text.as_bytes())
    {
        let cells = (members.iter_cells()).filter(|(_, text)| !text.trim().is_empty());
        let mut cells = Vec::from_iter(cells);
        cells.sort_by_key(|(name, _)| *name);
        return cells.iter().fold(column, |hash, (name, text)| {
            hash_value(hash_nested_value(
                hash_value((hash, *name)),
                text,
                depth + 1,
            ))
        });
    }
    if depth < MAX_NESTING_DEPTH
        && text.starts_with('[')
        && let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(text)
    {
        return items.iter().fold(!column, |hash, item| {
            hash_value(hash_nested_value(hash, &get_cell_text(item), depth + 1))
        });
    }
    hash_value((column, text))
}
