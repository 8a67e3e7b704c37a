//! Combines the given options with those of the dataset's earlier imports.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Seek;
use std::path::Path;

use anyhow::{Context, bail};
use indicatif::ProgressBar;
use lumen_core::Timestamp;
use serde_json::{Map, Value};

use super::{Dataset, Datasets, NO_TAG, NamedLines};
use crate::columns::Column;
use crate::comparison::DEFAULT_KEY_COLUMN;
use crate::formats::{open_seekable_file, read_file};
use crate::privacy::DropList;
use crate::rows::RowCollector;
use crate::validation::validate_open_file;
use crate::{
    ChoiceAction, ImportOptions, Question, QuestionKind, ValidatedFile, format_count, format_names,
    format_options,
};

/// A dataset remembers these by their values.
const REUSED_OPTIONS: [&str; 16] = [
    "key",
    "source",
    "timestamp_column",
    "date_order",
    "time_zone",
    "undated_rows",
    "private_columns",
    "private_rows",
    "invalid_coordinates",
    "cell_labels",
    "table",
    "core_only",
    "separator",
    "quotes",
    "header_line",
    "last_line",
];
const LINE_LIST_OPTIONS: [&str; 2] = ["skip_lines", "keep_lines"];
/// The value of `--forget` for the omitted rows that the file no longer has.
pub const MISSING_ROWS: &str = "missing-rows";
/// The value of `--forget` for the withheld rows that have lost their mark or their dataset.
pub const WITHHELD_ROWS: &str = "withheld-rows";

/// The columns that earlier imports of a dataset have dropped.
#[derive(Clone, Debug, Default)]
pub struct WithheldColumns {
    keys: Vec<u64>,
    /// Stay although their key is that of a dropped column, as with `M` and `m`.
    published_names: BTreeSet<String>,
}

impl WithheldColumns {
    pub fn contains(&self, name: &str) -> bool {
        !self.keys.is_empty()
            && self.keys.contains(&Column::from_name(name).key)
            && !self.published_names.contains(name)
    }
}

/// How one file is imported.
pub struct Settings {
    /// The given options, and the reused ones.
    pub options: ImportOptions,
    /// As its earlier imports left it.
    pub dataset: Option<Dataset>,
    is_dataset_stored: bool,
    reused_options: Map<String, Value>,
    /// The hashes of the omitted rows that the file no longer has.
    missing_rows: Vec<u64>,
    /// The rows that `--skip-lines` omits for the first time.
    added_omission_count: usize,
    content_hash: Option<String>,
}

impl Settings {
    /// Validates the file at `path`, or stdin for `-`, with the options of its dataset. Blocks.
    pub fn validate_file(
        datasets: &Datasets,
        path: &Path,
        given_options: &ImportOptions,
        timestamp_limit: Timestamp,
        progress: &ProgressBar,
    ) -> anyhow::Result<(Self, ValidatedFile)> {
        let file_name = given_options.file_name.as_deref().unwrap_or(path);
        let failure = format!("nothing was published from {}", file_name.display());
        let (mut settings, input) =
            Self::new(datasets, path, given_options).context(failure.clone())?;
        loop {
            settings.merge_options(datasets, given_options)?;
            settings.find_named_lines(&input, path, timestamp_limit, progress)?;
            let mut error = match validate_open_file(
                input.try_clone()?,
                path,
                &settings.options,
                timestamp_limit,
                progress,
            ) {
                Ok(file) => return Ok((settings, file)),
                Err(error) => error,
            };
            if let Some(question) = error.downcast_mut::<Question>() {
                // A dataset can change its format, and a backup can have its name.
                if (question.choices.iter()).any(|choice| {
                    choice.action == ChoiceAction::Remove
                        && choice.option != "table"
                        && settings.reused_options.remove(&choice.option).is_some()
                }) {
                    continue;
                }
                *question = settings.adapt_question(question.clone());
            }
            return Err(
                error.context(match format_options(&settings.reused_options) {
                    text if text.is_empty() => failure,
                    text => format!("{failure}, whose dataset has the options {text}"),
                }),
            );
        }
    }

    fn new(
        datasets: &Datasets,
        path: &Path,
        options: &ImportOptions,
    ) -> anyhow::Result<(Self, File)> {
        let is_known = |name: &&String| {
            [MISSING_ROWS, WITHHELD_ROWS].contains(&name.as_str())
                || REUSED_OPTIONS.contains(&name.replace('-', "_").as_str())
        };
        if let Some(name) = options.forget.iter().find(|name| !is_known(name)) {
            let names = REUSED_OPTIONS.join(", ").replace('_', "-");
            let message = format!(
                "--forget names {name:?}, but its values are {names}, {MISSING_ROWS} and {WITHHELD_ROWS}"
            );
            bail!(Question::for_inapplicable_option("forget", message));
        }
        let name = options
            .dataset
            .clone()
            .or_else(|| derive_dataset_name(path, options));
        if name.is_none() && options.keep_equal_rows {
            let message = "--keep-equal-rows needs a dataset. Pass --dataset".into();
            bail!(Question::for_inapplicable_option(
                "keep_equal_rows",
                message
            ));
        }
        let stored_dataset =
            (datasets.state.datasets.iter()).find(|dataset| Some(&dataset.name) == name.as_ref());
        let mut reused_options = stored_dataset
            .map(Self::list_reusable_options)
            .unwrap_or_default();
        let earlier_lines =
            ["header_line", "last_line"].map(|name| reused_options.get(name)?.as_u64());
        let given_options = options.to_map();
        reused_options.retain(|name, _| {
            !given_options.contains_key(name)
                && !options
                    .forget
                    .iter()
                    .any(|value| value.replace('-', "_") == *name)
        });
        let mut input = open_seekable_file(path)?;
        let mut content_hash = None;
        if options.last_line.is_some() || reused_options.contains_key("last_line") {
            input.rewind()?;
            content_hash = Some(
                blake3::Hasher::new()
                    .update_reader(&input)?
                    .finalize()
                    .to_string(),
            );
        }
        let is_after = |header_line: Option<u64>, last_line: Option<u64>| {
            last_line.is_some() && header_line > last_line
        };
        if options.dataset.is_none()
            && (is_after(options.header_line, earlier_lines[1])
                || is_after(earlier_lines[0], options.last_line))
        {
            let question = Question::new(
                QuestionKind::Layout,
                "an earlier import read another table of this file",
            );
            bail!(question.with_action(
                "Name the dataset of this table",
                "dataset",
                ChoiceAction::Enter("NAME".into())
            ));
        }
        if let Some(line) = reused_options.get("last_line")
            && stored_dataset.is_some_and(|dataset| dataset.content_hash != content_hash)
        {
            let message = format!(
                "the previous import omitted everything after line {line}, and the file has changed since"
            );
            bail!(
                Question::new(QuestionKind::Layout, message)
                    .with_action(
                        "Name the last line to import",
                        "last_line",
                        ChoiceAction::Enter("LINE".into())
                    )
                    .with_choice(
                        "Import every line",
                        "forget",
                        [&options.forget[..], &["last-line".into()]].concat()
                    )
            );
        }
        let create_dataset = |name| Dataset {
            name,
            tag: rand::random_range(NO_TAG + 1..=u32::MAX),
            ..Dataset::default()
        };
        let settings = Self {
            options: options.clone(),
            dataset: stored_dataset.cloned().or(name.map(create_dataset)),
            is_dataset_stored: stored_dataset.is_some(),
            reused_options,
            missing_rows: Vec::new(),
            added_omission_count: 0,
            content_hash,
        };
        Ok((settings, input))
    }

    pub(super) fn list_reusable_options(dataset: &Dataset) -> Map<String, Value> {
        let mut options = dataset.options.clone();
        options.retain(|name, _| REUSED_OPTIONS.contains(&name.as_str()));
        options
    }

    fn merge_options(
        &mut self,
        datasets: &Datasets,
        given_options: &ImportOptions,
    ) -> anyhow::Result<()> {
        let mut options = given_options.to_map();
        options.extend(self.reused_options.clone());
        self.options = serde_json::from_value(options.into())?;
        let tag = self.dataset.as_ref().map(|dataset| dataset.tag);
        let other_datasets = datasets
            .iter_datasets()
            .filter(|other| Some(other.tag) != tag);
        self.options.foreign_skipped_rows = other_datasets
            .flat_map(|other| &other.skipped_rows)
            .copied()
            .collect();
        if let Some(dataset) = &self.dataset {
            let mut added_columns = DropList::from_values(&given_options.add_columns);
            let names = dataset
                .dropped_columns
                .iter()
                .filter(|name| !added_columns.match_column(name));
            self.options.withheld_columns = WithheldColumns {
                keys: names.map(|name| Column::from_name(name).key).collect(),
                published_names: dataset.columns.clone(),
            };
        }
        Ok(())
    }

    /// Adds to the options the present lines of the rows that earlier imports have skipped or kept.
    fn find_named_lines(
        &mut self,
        input: &File,
        path: &Path,
        timestamp_limit: Timestamp,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let Some(dataset) = &self.dataset else {
            return Ok(());
        };
        let mut earlier_lines = dataset.options.clone();
        earlier_lines.retain(|name, _| LINE_LIST_OPTIONS.contains(&name.as_str()));
        if earlier_lines.is_empty() && dataset.skipped_rows.is_empty() {
            return Ok(());
        }
        // The search needs the lines above the header, which are known only by number.
        let mut earlier: ImportOptions = serde_json::from_value(earlier_lines.into())?;
        let search_rows = |earlier: &ImportOptions| {
            let search_options = ImportOptions {
                skip_lines: earlier.skip_lines.clone(),
                keep_lines: earlier.keep_lines.clone(),
                ..self.options.clone()
            };
            let mut collector = RowCollector::new(&search_options)?;
            let hashes = dataset.skipped_rows.iter().chain(&dataset.kept_rows);
            collector.named_lines = NamedLines::for_search(hashes.copied());
            // The validation reports an error of the file, and rows that are not found cause a question.
            let _ = read_file(
                input.try_clone()?,
                path,
                timestamp_limit,
                progress,
                &mut collector,
            );
            anyhow::Ok(collector.named_lines)
        };
        let mut found = search_rows(&earlier)?;
        // The header may have moved to a line that was skipped.
        if found.first_line.is_none() {
            earlier.skip_lines.clear();
            found = search_rows(&earlier)?;
        }
        let (mut skip_lines, missing_rows) = found.take_lines(&dataset.skipped_rows);
        let (mut keep_lines, _) = found.take_lines(&dataset.kept_rows);
        let is_title = |line: &u64| Some(*line) < found.first_line;
        skip_lines.extend(earlier.skip_lines.into_iter().filter(is_title));
        keep_lines.extend(earlier.keep_lines.into_iter().filter(is_title));
        let options = &mut self.options;
        self.added_omission_count = (options.skip_lines.iter())
            .filter(|line| !skip_lines.contains(line))
            .count();
        self.missing_rows = missing_rows;
        for lines in [&mut skip_lines, &mut keep_lines] {
            lines.retain(|line| {
                !options.skip_lines.contains(line) && !options.keep_lines.contains(line)
            });
            lines.sort_unstable();
        }
        options.skip_lines.extend(skip_lines);
        options.keep_lines.extend(keep_lines);
        Ok(())
    }

    pub fn get_stored_dataset(&self) -> Option<&Dataset> {
        self.dataset.as_ref().filter(|_| self.is_dataset_stored)
    }

    pub fn get_given_source(&self) -> Option<&str> {
        (self.options.source.as_deref()).filter(|_| !self.is_reused("source"))
    }

    /// Whether `--source` names other observations than in the previous import.
    pub fn has_other_source(&self) -> bool {
        let earlier_source = self
            .get_stored_dataset()
            .and_then(|dataset| dataset.options.get("source")?.as_str());
        self.get_given_source()
            .is_some_and(|source| Some(source) != earlier_source)
    }

    pub fn is_reused(&self, option: &str) -> bool {
        self.reused_options.contains_key(option)
    }

    pub fn is_forgotten(&self, name: &str) -> bool {
        self.options.forget.iter().any(|value| value == name)
    }

    /// The values of `--forget`, and `name`.
    pub fn extend_forget_list(&self, name: &str) -> Vec<String> {
        [&self.options.forget[..], &[name.into()]].concat()
    }

    /// A reused option cannot be omitted, so this offers to forget it instead.
    pub fn adapt_question(&self, mut question: Question) -> Question {
        for choice in &mut question.choices {
            if choice.action == ChoiceAction::Remove
                && self.reused_options.contains_key(&choice.option)
            {
                let names = self.extend_forget_list(&choice.option.replace('_', "-"));
                (choice.option, choice.action) = ("forget".into(), ChoiceAction::Set(names.into()));
            }
        }
        question
    }

    /// The note that names the dataset, and what this import takes from it.
    pub fn describe_dataset(&self) -> Option<String> {
        let dataset = self.dataset.as_ref()?;
        let mut options = self.reused_options.clone();
        let withheld_columns = &self.options.withheld_columns;
        let names = Vec::from_iter(
            dataset
                .dropped_columns
                .iter()
                .filter(|name| withheld_columns.contains(name))
                .cloned(),
        );
        options.extend((!names.is_empty()).then(|| ("drop_columns".into(), names.into())));
        if dataset.skipped_rows.len() > self.missing_rows.len()
            && !self.options.skip_lines.is_empty()
        {
            options.insert("skip_lines".into(), self.options.skip_lines.clone().into());
        }
        let name = &dataset.name;
        Some(match (self.is_dataset_stored, format_options(&options)) {
            (false, _) => format!("Dataset {name:?}: this is its first import."),
            (true, text) if text.is_empty() => format!("Dataset {name:?}: imported before."),
            (true, text) => {
                format!("Dataset {name:?}: reusing the options of its earlier imports, {text}.")
            }
        })
    }

    /// The columns with a value that no earlier import has seen, and that `--add-columns` does not name.
    fn list_unseen_columns<'a>(&self, file: &'a ValidatedFile) -> Vec<&'a str> {
        let Some(dataset) = self.get_stored_dataset() else {
            return Vec::new();
        };
        let names = dataset
            .columns
            .iter()
            .map(String::as_str)
            .chain([crate::SOURCE_COLUMN]);
        let keys = foldhash::HashSet::from_iter(names.map(|name| Column::from_name(name).key));
        let mut added_columns = DropList::from_values(&self.options.add_columns);
        // Nested names can be data, as in a map of counts, so they matter only beside a dropped one.
        let nested_names = (file.member_names.iter()).filter(|name| {
            !dataset.dropped_columns.is_empty() && !file.columns.contains_key(*name)
        });
        let names = (file.columns.iter())
            .filter_map(|(name, &has_value)| has_value.then_some(name))
            .chain(nested_names)
            .map(String::as_str);
        Vec::from_iter(names.filter(|name| {
            !keys.contains(&Column::from_name(name).key) && !added_columns.match_column(name)
        }))
    }

    /// An unseen column may be a dropped one under another name.
    pub fn ask_about_columns(&self, file: &ValidatedFile) -> Option<Question> {
        let names = Some(self.list_unseen_columns(file)).filter(|names| !names.is_empty())?;
        let message = format!(
            "the dataset {:?} has not seen {} of the file: {}",
            self.dataset.as_ref()?.name,
            format_count(names.len(), "column"),
            format_names(&names)
        );
        let quote_name = |name: &&str| match name.contains([',', '"']) {
            true => format!("\"{}\"", name.replace('"', "\"\"")),
            false => name.to_string(),
        };
        let extend_list = |list: &[String]| {
            Vec::from_iter(list.iter().cloned().chain(names.iter().map(quote_name)))
        };
        Some(
            Question::new(QuestionKind::PrivateData, message)
                .with_choice(
                    "Publish the rows without them",
                    "drop_columns",
                    extend_list(&self.options.drop_columns),
                )
                .with_choice(
                    "Publish them too",
                    "add_columns",
                    extend_list(&self.options.add_columns),
                )
                .with_action(
                    "Import another file with this name as a separate dataset",
                    "dataset",
                    ChoiceAction::Enter("NAME".into()),
                ),
        )
    }

    /// Whether the missing rows are no longer withheld. A newly omitted row may be unrelated to them,
    /// so it replaces only a row such as a total, which would otherwise cause a question of its own.
    fn are_missing_rows_resolved(&self) -> bool {
        let is_suspicious =
            |hash| (self.dataset.iter()).any(|dataset| dataset.suspicious_rows.contains(hash));
        self.missing_rows.len() <= self.added_omission_count
            && self.missing_rows.iter().all(is_suspicious)
            || self.is_forgotten(MISSING_ROWS)
    }

    /// An omitted row that was edited looks new. The file lacks `private_count` dropped private rows.
    pub fn ask_about_omitted_rows(&self, private_count: usize) -> Option<Question> {
        let row_count = private_count
            + if self.are_missing_rows_resolved() {
                0
            } else {
                self.missing_rows.len()
            };
        let message = format!(
            "the file no longer has {} that an earlier import omitted. Such a row may have been edited, and be among the new rows",
            format_count(row_count, "row")
        );
        let question = Question::new(QuestionKind::PrivateData, message)
            .with_action(
                "Omit the edited rows",
                "skip_lines",
                ChoiceAction::Enter("LINE,...".into()),
            )
            .with_choice(
                "Publish the new rows, once each such row is omitted or deleted",
                "forget",
                self.extend_forget_list(MISSING_ROWS),
            );
        (row_count > 0).then_some(question)
    }

    /// The dataset after the import of `file`, with [`NO_TAG`] if it has none.
    /// `has_key` says whether its rows were compared by key.
    pub fn update_dataset(&self, file: &ValidatedFile, has_key: bool, now: Timestamp) -> Dataset {
        let mut dataset = self.dataset.clone().unwrap_or_default();
        (dataset.imported_at_us, dataset.content_hash) = (now.0, self.content_hash.clone());
        dataset.options = self.options.to_map();
        (dataset.options).retain(|name, _| {
            REUSED_OPTIONS
                .iter()
                .chain(&LINE_LIST_OPTIONS)
                .any(|option| option == name)
        });
        if has_key {
            dataset
                .options
                .entry("key")
                .or_insert(vec![DEFAULT_KEY_COLUMN].into());
        }
        let mut added_columns = DropList::from_values(&self.options.add_columns);
        let names = file
            .columns
            .keys()
            .chain(&file.member_names)
            .filter(|name| !self.is_dataset_stored || added_columns.match_column(name));
        dataset.columns.extend(names.cloned());
        (dataset.dropped_columns).retain(|name| self.options.withheld_columns.contains(name));
        dataset
            .dropped_columns
            .extend(file.summary.dropped_columns.iter().cloned());
        (dataset.columns).retain(|name| !dataset.dropped_columns.contains(name));
        let list_hashes = |lines: &[u64]| {
            Vec::from_iter(
                file.named_lines
                    .rows
                    .iter()
                    .filter(|row| lines.contains(&row.0))
                    .map(|row| row.1),
            )
        };
        dataset.skipped_rows = list_hashes(&self.options.skip_lines);
        dataset.kept_rows = list_hashes(&self.options.keep_lines);
        if !self.are_missing_rows_resolved() {
            dataset.skipped_rows.extend(&self.missing_rows);
        }
        (dataset.suspicious_rows)
            .retain(|hash| self.missing_rows.contains(hash) && dataset.skipped_rows.contains(hash));
        (dataset.suspicious_rows).extend(list_hashes(&file.named_lines.suspicious_lines));
        let included_columns = file.private_cells.keys().filter(|(_, is_whole)| *is_whole);
        dataset
            .included_columns
            .extend(included_columns.map(|(name, _)| name.clone()));
        dataset
    }
}

/// The file's name without its directory and extension, and the tables that `--table` selects.
/// `None` for stdin and for a pipe.
fn derive_dataset_name(path: &Path, options: &ImportOptions) -> Option<String> {
    let is_stream =
        path == "-" || path == "/dev/stdin" || path.starts_with("/dev/fd") || !path.is_file();
    let mut path = options
        .file_name
        .as_deref()
        .or((!is_stream).then_some(path))?;
    if path
        .extension()
        .is_some_and(|extension| extension.eq_ignore_ascii_case("gz"))
    {
        path = path.file_stem()?.as_ref();
    }
    let name = path.file_stem()?.to_string_lossy();
    let tables = Vec::from_iter(BTreeSet::from_iter(
        options.table.iter().map(String::as_str),
    ));
    Some(if tables.is_empty() {
        name.into()
    } else {
        format!("{name}/{}", tables.join("+"))
    })
}
