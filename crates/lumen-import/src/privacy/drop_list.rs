//! Matches the names of `--drop-columns` with the columns of a file.

use std::collections::BTreeSet;

use crate::columns::{MAX_COLUMN_COUNT, hash_column_name};
use crate::{Question, QuestionKind, format_names};

const OPTION_NAME: &str = "drop_columns";

struct DropEntry {
    /// As the user typed it.
    text: String,
    /// The name between double quotes, which matches only that spelling.
    exact_name: Option<String>,
    key: u64,
    matched_names: BTreeSet<String>,
}

pub struct DropList(Vec<DropEntry>);

impl DropList {
    /// `values` are the option's text, which may have been split at every comma.
    pub fn from_values(values: &[String]) -> Self {
        let mut texts = Vec::<String>::new();
        for part in values.iter().flat_map(|value| value.split(',')) {
            let is_open = |text: &str| {
                text.trim_start().starts_with('"') && text.matches('"').count() % 2 == 1
            };
            match texts.last_mut() {
                Some(text) if is_open(text) => text.extend([",", part]),
                _ => texts.push(part.into()),
            }
        }
        let create_entry = |text: &String| {
            let text = text.trim();
            let suffix = text.strip_prefix('"');
            let quoted_text = suffix.and_then(|text| text.strip_suffix('"'));
            DropEntry {
                text: text.into(),
                exact_name: quoted_text.map(|text| text.replace("\"\"", "\"")),
                key: hash_column_name(text),
                matched_names: BTreeSet::new(),
            }
        };
        Self(texts.iter().map(create_entry).collect())
    }

    /// The value that matches only the column `name`.
    pub fn quote_name(name: &str) -> String {
        format!("\"{}\"", name.replace('"', "\"\""))
    }

    /// Returns whether any reading of the list drops the column `name`.
    pub fn match_column(&mut self, name: &str) -> bool {
        if self.0.is_empty() {
            return false;
        }
        // An archive names a column by its whole term if another term has the same last segment.
        let segment = name.rsplit(['/', '#']).next().unwrap_or(name);
        let matches_segment = name.contains("://") && self.match_name(segment);
        self.match_name(name) || matches_segment
    }

    fn match_name(&mut self, name: &str) -> bool {
        let keys = Vec::from_iter(name.split(',').map(hash_column_name));
        let whole_key = [hash_column_name(name)];
        let mut is_matched = false;
        for index in 0..self.0.len() {
            let starts_with = |keys: &[u64]| {
                let entries = self.0[index..].iter().take(keys.len());
                let unquoted_entries = entries.filter(|entry| entry.exact_name.is_none());
                unquoted_entries.map(|entry| &entry.key).eq(keys)
            };
            let is_exact = self.0[index].exact_name.as_deref() == Some(name);
            let entry_count = match starts_with(&keys) {
                true => keys.len(),
                false => usize::from(is_exact || starts_with(&whole_key)),
            };
            for entry in &mut self.0[index..index + entry_count] {
                let names = &mut entry.matched_names;
                if !names.contains(name) && names.len() < MAX_COLUMN_COUNT {
                    names.insert(name.into());
                }
                is_matched = true;
            }
        }
        is_matched
    }

    /// Asks about a name that has matched no column, or several.
    pub fn check_matches(&self) -> Result<(), Question> {
        if let Some(entry) = self.0.iter().find(|entry| entry.matched_names.is_empty()) {
            let text = &entry.text;
            let message = format!("--drop-columns names {text:?}, but the file has no such column");
            let texts = Vec::from_iter(self.0.iter().map(|entry| entry.text.clone()));
            return Err(QuestionKind::InapplicableOption
                .ask(message)
                .with_input("Correct the name", OPTION_NAME, "NAME,...")
                .with_value_removal(OPTION_NAME, &texts, text));
        }
        let Some(entry) = self.0.iter().find(|entry| entry.matched_names.len() > 1) else {
            return Ok(());
        };
        let (text, names) = (&entry.text, format_names(&entry.matched_names));
        let message =
            format!("{text:?} in --drop-columns can refer to each of the columns {names}");
        let names = BTreeSet::from_iter(self.0.iter().flat_map(|entry| &entry.matched_names));
        let quoted_names = Vec::from_iter(names.into_iter().map(|name| Self::quote_name(name)));
        let label = "Put each exact name in double quotes";
        Err(QuestionKind::Layout
            .ask(message)
            .with_choice("Drop all of them", OPTION_NAME, quoted_names)
            .with_input(label, OPTION_NAME, "NAME,..."))
    }
}
