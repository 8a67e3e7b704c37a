//! Tells a repeated or extended file from another file that has some equal rows.
//!
//! The history holds two digests per imported file: of its rows, and of those with its path.
//! A third one stores an answer of the user, so the loss of the history can only cause a question.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::spelling::hash_value;
use super::unfinished_rows::{UnfinishedRows, read_unfinished_rows};
use crate::ImportOptions;

const HISTORY_FILE: &str = "import-history-v1";
const MAX_DIGEST_COUNT: usize = 1 << 16;

/// Where an earlier version of a file was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EarlierVersion {
    /// Its import was interrupted, and another file has published some of its remaining rows.
    Overlapped,
    OtherPath,
    SamePath,
}

pub struct ImportHistory<'a> {
    file_path: &'a Path,
    options: &'a ImportOptions,
    path: PathBuf,
    /// The oldest is first.
    file_digests: Vec<u64>,
}

impl<'a> ImportHistory<'a> {
    pub fn from_data_directory(
        data_directory: &Path,
        file_path: &'a Path,
        options: &'a ImportOptions,
    ) -> io::Result<Self> {
        let path = data_directory.join(HISTORY_FILE);
        let file_digests = read_digests(&path)?;
        Ok(Self {
            file_path,
            options,
            path,
            file_digests,
        })
    }

    /// Whether an earlier import had `row_count` of `rows`, in any order, and the others are adjacent.
    /// The last row is adjacent to the first. `file_path` selects the imports of that path by release 0.2.0.
    pub fn has_file(&self, rows: &[u64], row_count: usize, file_path: Option<&Path>) -> bool {
        let Some(first_rows) = rows.get(..row_count) else {
            return false;
        };
        let file_digests = foldhash::HashSet::from_iter(self.file_digests.iter().copied());
        let mut digest = first_rows.iter().fold(0, add_row);
        let next_rows = rows.iter().cycle().skip(row_count);
        rows.iter().zip(next_rows).any(|(first_row, next_row)| {
            digest = add_row(digest, next_row).wrapping_sub(add_row(0, first_row));
            file_digests.contains(&file_path.map_or(digest, |path| hash_value((digest, path))))
        })
    }

    /// Call this before the import `import_id` publishes `new_rows`, which are among `rows`. Returns the
    /// IDs of the interrupted imports whose remaining rows are all in `rows`.
    pub fn record_file(
        mut self,
        import_id: u32,
        mut rows: Vec<u64>,
        mut new_rows: Vec<u64>,
    ) -> io::Result<Vec<u32>> {
        let data_directory = self.path.with_file_name("");
        let file_digest = rows.iter().fold(0, add_row);
        let digests = [
            file_digest,
            self.add_path(file_digest, self.options.header_line),
        ];
        rows.sort_unstable();
        new_rows.sort_unstable();
        let mut continued_ids = Vec::new();
        for import in read_unfinished_rows(&data_directory)? {
            if (import.row_keys.iter()).any(|key| new_rows.binary_search(key).is_ok()) {
                self.file_digests
                    .retain(|digest| !import.file_digests.contains(digest));
                self.file_digests.push(mark_overlap(import.file_digests[0]));
            }
            if import.import_id != import_id && import.is_subset(&rows) {
                continued_ids.push(import.import_id);
            }
        }
        if !new_rows.is_empty() {
            let import = UnfinishedRows {
                import_id,
                file_digests: digests,
                row_keys: new_rows,
            };
            import.write_file(&data_directory)?;
        }
        let overlap_digest = mark_overlap(file_digest);
        self.file_digests
            .retain(|digest| !digests.contains(digest) && *digest != overlap_digest);
        self.file_digests.extend(digests);
        self.write_file()?;
        Ok(continued_ids)
    }

    /// Whether [`Self::record_skipped_rows`] was called with exactly `rows`, in any order.
    pub fn has_skipped_rows(&self, rows: &[u64]) -> bool {
        self.file_digests.contains(&hash_skipped_rows(rows))
    }

    /// Stores that the user counts the similar `rows` as published.
    pub fn record_skipped_rows(mut self, rows: &[u64]) -> io::Result<()> {
        self.file_digests.push(hash_skipped_rows(rows));
        self.write_file()
    }

    fn write_file(&self) -> io::Result<()> {
        let start_index = self.file_digests.len().saturating_sub(MAX_DIGEST_COUNT);
        write_digests(&self.path, &self.file_digests[start_index..])
    }

    /// The tables that `--table` selects, in any order, and `--header-line` are part of the path.
    fn add_path(&self, file_digest: u64, header_line: Option<u64>) -> u64 {
        let file_digest = self
            .options
            .table
            .iter()
            .map(hash_value)
            .chain(header_line.filter(|&line| line > 1).map(hash_value))
            .fold(file_digest, u64::wrapping_add);
        match self.options.file_modified_ms {
            Some(modified_ms) => hash_value((file_digest, self.file_path, modified_ms)),
            None => hash_value((file_digest, self.file_path)),
        }
    }

    /// Finds an earlier file that has exactly the rows at the ascending `published_indexes`, or that
    /// is a prefix of `rows` with all of them, and whose import was interrupted.
    pub fn find_earlier_version(
        &self,
        rows: &[u64],
        published_indexes: &[usize],
    ) -> Option<EarlierVersion> {
        let file_digests = std::collections::HashSet::<_>::from_iter(&self.file_digests);
        let is_known = |digest: u64| file_digests.contains(&digest);
        // Release 0.2.0 recorded no header line. Such an entry is of this table if no table can
        // follow it, and the published rows do not fit above it.
        let header_line = self.options.header_line;
        let is_only_table = self.options.last_line.is_none()
            && header_line.is_some_and(|line| line <= published_indexes.len() as u64 + 1);
        // A browser reveals no directory, so the name of an upload identifies only an unchanged file.
        let is_same_file = |digest| {
            (is_known(self.add_path(digest, header_line))
                || is_only_table && is_known(self.add_path(digest, None)))
                && (self.options.file_name.is_none() || digest == rows.iter().fold(0, add_row))
        };
        let published_rows = published_indexes.iter().map(|&index| &rows[index]);
        let prefix_digests = rows.iter().scan(0, |digest, row| {
            *digest = add_row(*digest, row);
            Some(*digest)
        });
        prefix_digests
            .skip(*published_indexes.last()?)
            .chain([published_rows.fold(0, add_row)])
            .filter_map(|digest| match is_known(digest) {
                true if is_same_file(digest) => Some(EarlierVersion::SamePath),
                true => Some(EarlierVersion::OtherPath),
                false => is_known(mark_overlap(digest)).then_some(EarlierVersion::Overlapped),
            })
            .max()
    }
}

/// The entry that replaces `file_digest` for [`EarlierVersion::Overlapped`].
fn mark_overlap(file_digest: u64) -> u64 {
    !file_digest
}

fn hash_skipped_rows(rows: &[u64]) -> u64 {
    hash_value(("skipped", rows.iter().fold(0, add_row)))
}

/// A missing file has no digests.
pub fn read_digests(path: &Path) -> io::Result<Vec<u64>> {
    let content = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        content => content?,
    };
    Ok(Vec::from_iter(
        content
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(u64::from_be_bytes),
    ))
}

/// Replaces the file at `path` atomically and durably.
pub fn write_digests<'a>(
    path: &Path,
    digests: impl IntoIterator<Item = &'a u64>,
) -> io::Result<()> {
    let directory = path.with_file_name("");
    let mut file = tempfile::NamedTempFile::new_in(&directory)?;
    file.write_all(&Vec::from_iter(
        digests.into_iter().flat_map(|digest| digest.to_be_bytes()),
    ))?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}

/// Independent of the order of rows.
fn add_row(file_digest: u64, row: &u64) -> u64 {
    file_digest.wrapping_add(hash_value(row))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_import_does_not_own_the_rows_of_a_later_file() -> io::Result<()> {
        let options = ImportOptions::default();
        for (other_rows, expected) in [
            ([3, 4], EarlierVersion::Overlapped),
            ([4, 5], EarlierVersion::SamePath),
        ] {
            let directory = tempfile::tempdir()?;
            let open_history = |name: &'static str| {
                ImportHistory::from_data_directory(directory.path(), Path::new(name), &options)
            };
            open_history("a.csv")?.record_file(1, vec![1, 2, 3], vec![1, 2, 3])?;
            assert!(
                open_history("b.csv")?
                    .record_file(2, other_rows.into(), other_rows.into())?
                    .is_empty()
            );
            let find_version =
                || io::Result::Ok(open_history("a.csv")?.find_earlier_version(&[1, 2, 3], &[0, 2]));
            assert_eq!(find_version()?, Some(expected));
            assert_eq!(
                open_history("a.csv")?.record_file(3, vec![3, 2, 1], vec![2])?,
                [1]
            );
            assert_eq!(find_version()?, Some(EarlierVersion::SamePath));
        }
        Ok(())
    }

    #[test]
    fn sorted_file_is_found_beside_adjacent_new_rows() -> io::Result<()> {
        let (directory, options) = (tempfile::tempdir()?, ImportOptions::default());
        let open_history =
            || ImportHistory::from_data_directory(directory.path(), Path::new("a.csv"), &options);
        open_history()?.record_file(1, vec![1, 2, 3], Vec::new())?;
        for (rows, path, expected) in [
            (&[3, 2, 1][..], None, true),
            (&[3, 2, 1, 8, 9], Some("a.csv"), true),
            (&[8, 3, 2, 1, 9], Some("a.csv"), true),
            (&[3, 8, 9, 2, 1], Some("a.csv"), true),
            (&[3, 2, 1], Some("b.csv"), false),
            (&[3, 2, 8, 9], None, false),
            (&[3, 2], None, false),
        ] {
            let result = open_history()?.has_file(rows, 3, path.map(Path::new));
            assert_eq!(result, expected, "{rows:?} at {path:?}");
        }
        Ok(())
    }

    #[test]
    fn only_extended_and_interrupted_files_have_an_earlier_version() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let options = ImportOptions::default();
        let open_history =
            || ImportHistory::from_data_directory(directory.path(), Path::new("a.csv"), &options);
        open_history()?.record_file(1, vec![1, 2, 3], vec![1, 2, 3])?;
        let history = open_history()?;
        for (rows, published_indexes, expected) in [
            ([3, 4, 1, 2], &[0, 2, 3][..], true),
            ([1, 2, 3, 4], &[0, 2], true),
            ([1, 2, 3, 4], &[0, 3], false),
            ([1, 2, 4, 5], &[0, 1], false),
        ] {
            let result = history.find_earlier_version(&rows, published_indexes);
            let expected = expected.then_some(EarlierVersion::SamePath);
            assert_eq!(result, expected, "{rows:?} with {published_indexes:?}");
        }
        Ok(())
    }
}
