//! The rules for column names.

use std::cell::RefCell;

use anyhow::{bail, ensure};
use foldhash::HashSetExt;

use super::privacy::ColumnRole;
use super::stable_hash::hash_sequence;
use lumen_client::export_columns::{JSON_METADATA_NAMES, METADATA_COLUMNS, OPAQUE_COLUMNS};

pub const MAX_COLUMN_COUNT: usize = 4096;
/// Longer names are not memoized, which bounds the memory of each thread.
const MAX_MEMOIZED_NAME_BYTES: usize = 256;

/// What the name of a column means.
#[derive(Clone, Copy, Debug)]
pub struct ColumnMeaning {
    /// Equal for `eventDate`, `event_date` and `Event Date`, but not for `♂` and `♀`, `<5` and `>5`,
    /// or `1.5` and `15`.
    pub key: u64,
    /// Covers only letters and digits. Version 1 of the import history is defined by it.
    pub history_key: u64,
    pub role: ColumnRole,
}

impl ColumnMeaning {
    /// Memoized, because every row repeats its names.
    pub fn from_name(name: &str) -> Self {
        thread_local! {
            static COLUMNS: RefCell<foldhash::HashMap<Box<str>, ColumnMeaning>> = RefCell::default();
        }
        COLUMNS.with_borrow_mut(|columns| {
            if let Some(column) = columns.get(name) {
                return *column;
            }
            let letters = name.chars().filter(|character| character.is_alphanumeric());
            let column = Self {
                key: hash_characters(normalize_name(name).chars()),
                history_key: hash_characters(letters),
                role: ColumnRole::from_name(name),
            };
            if columns.len() > MAX_COLUMN_COUNT {
                columns.clear();
            }
            if name.len() <= MAX_MEMOIZED_NAME_BYTES {
                columns.insert(name.into(), column);
            }
            column
        })
    }
}

/// The [`ColumnMeaning::key`] of `name`.
pub fn hash_column_name(name: impl AsRef<str>) -> u64 {
    ColumnMeaning::from_name(name.as_ref()).key
}

pub fn get_column_role(name: &str) -> ColumnRole {
    ColumnMeaning::from_name(name).role
}

/// Ignores case.
pub fn hash_characters(characters: impl Iterator<Item = char>) -> u64 {
    hash_sequence(characters.flat_map(char::to_lowercase).map(u32::from))
}

/// Whether `character` only separates or encloses words. Symbols, such as `%` and `?`, have a meaning.
pub fn is_separator(character: char) -> bool {
    character.is_whitespace()
        || character.is_control()
        || r#"_-.,:;/\()[]{}"'«»"#.contains(character)
        || matches!(character, '\u{200b}'..='\u{201f}' | '\u{feff}')
}

/// Removes the separators, except between digits, and a minus as in `-5` or `Rh-`.
fn normalize_name(name: &str) -> String {
    let mut normalized = String::new();
    let mut separators = String::new();
    for character in name.trim().chars() {
        if is_separator(character) {
            separators.push(character);
            continue;
        }
        if character.is_numeric() {
            let follows_digit = normalized.ends_with(char::is_numeric);
            match separators.as_str() {
                "" => {}
                "." | "," if follows_digit || normalized.is_empty() => normalized.push('.'),
                "-" if normalized.ends_with(char::is_alphabetic) => {}
                text if text.ends_with('-') => normalized.push('-'),
                _ if follows_digit => normalized.push(' '),
                _ => {}
            }
        }
        separators.clear();
        normalized.push(character);
    }
    if separators.ends_with('-') || normalized.is_empty() {
        normalized.push_str(&separators);
    }
    normalized
}

pub fn check_column_count(column_count: usize) -> anyhow::Result<()> {
    ensure!(
        column_count <= MAX_COLUMN_COUNT,
        "there are more than the maximum of {MAX_COLUMN_COUNT} columns"
    );
    Ok(())
}

/// Refuses too many columns, a repeated name, and the columns of an export.
pub fn check_column_names(names: &[&str]) -> anyhow::Result<()> {
    check_column_count(names.len())?;
    ensure!(
        !names.windows(2).any(|pair| pair == &METADATA_COLUMNS[1..])
            && !OPAQUE_COLUMNS.iter().all(|name| names.contains(name))
            && !names.starts_with(&JSON_METADATA_NAMES),
        "this is the output of `lumen export`, and importing it would publish its rows again. \
         To restore records, export them with --format backup"
    );
    let mut distinct_names = foldhash::HashSet::with_capacity(names.len());
    if let Some(name) = names.iter().find(|name| !distinct_names.insert(**name)) {
        bail!("two columns are named {name:?}. Rename one");
    }
    Ok(())
}
