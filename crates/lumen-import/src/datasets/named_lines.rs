//! Remembers the rows of `--skip-lines` and `--keep-lines` by their content, because edits move them.

use itertools::Itertools;

/// The rows of one file that are named by number, or that a search finds by their hashes.
#[derive(Default)]
pub struct NamedLines {
    /// With a value, rows are only searched for these hashes, and not validated.
    searched_hashes: Option<foldhash::HashSet<u64>>,
    /// The line of the first row.
    pub first_line: Option<u64>,
    /// The line and the hash of each named or found row, in the order of the file.
    pub rows: Vec<(u64, u64)>,
}

impl NamedLines {
    pub fn for_search(hashes: impl IntoIterator<Item = u64>) -> Self {
        Self {
            searched_hashes: Some(hashes.into_iter().collect()),
            ..Self::default()
        }
    }

    /// Returns whether the row with the cells `texts` should be validated.
    pub fn add_row<'a>(
        &mut self,
        line_number: u64,
        texts: impl IntoIterator<Item = &'a str>,
        is_named: bool,
    ) -> bool {
        self.first_line.get_or_insert(line_number);
        if is_named || self.searched_hashes.is_some() {
            let hash = hash_texts(texts);
            if (self.searched_hashes.as_ref()).is_none_or(|hashes| hashes.contains(&hash)) {
                self.rows.push((line_number, hash));
            }
        }
        self.searched_hashes.is_none()
    }

    /// Takes the last row with `hash`, if more than `copy_count` rows have it, and returns its line.
    pub fn take_line(&mut self, hash: u64, copy_count: usize) -> Option<u64> {
        let indexes = self.rows.iter().positions(|row| row.1 == hash);
        let index = indexes.skip(copy_count).last()?;
        Some(self.rows.remove(index).0)
    }
}

/// Is stored, so it must never change. Ignores blank cells and whitespace around values.
pub fn hash_texts<'a>(texts: impl IntoIterator<Item = &'a str>) -> u64 {
    let mut hasher = blake3::Hasher::new();
    let texts = texts.into_iter().map(str::trim).enumerate();
    for (index, text) in texts.filter(|(_, text)| !text.is_empty()) {
        hasher
            .update(&(index as u64).to_le_bytes())
            .update(text.as_bytes());
    }
    let mut hash = [0; 8];
    hasher.finalize_xof().fill(&mut hash);
    u64::from_le_bytes(hash)
}
