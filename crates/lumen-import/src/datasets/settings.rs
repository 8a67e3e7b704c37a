//! Combines the given options with those of the dataset's earlier imports.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use itertools::Itertools;
use lumen_core::Timestamp;
use lumen_query::Members;
use serde_json::{Map, Value};

use super::{Dataset, Datasets, NO_TAG, NamedLines, STREAMS_TAG, WithheldList, WithholdingReason};
use crate::columns::{get_column_role, hash_column_name};
use crate::comparison::{DEFAULT_KEY_COLUMN, hash_source};
use crate::files::hash_content;
use crate::formats::InputFile;
use crate::privacy::DropList;
use crate::rows::RowCollector;
use crate::validation::RowDetails;
use crate::vocabulary::is_listed;
use crate::{
    ChoiceAction, ImportOptions, Question, QuestionKind, SOURCE_COLUMN, ValidatedFile,
    format_count, format_names, format_options,
};

/// A dataset remembers these by their values.
const REUSED_OPTIONS: &str = "key source timestamp_column date_order time_zone undated_rows \
    private_columns private_rows invalid_coordinates cell_labels table core_only separator quotes \
    ignore_headers header_line last_line";
/// These describe where one table is, so no other table of its file inherits them.
const LAYOUT_OPTIONS: &str = "table core_only header_line last_line";
const LINE_LIST_OPTIONS: &str = "skip_lines keep_lines";
/// The value of `--forget` for the omitted rows that the file no longer has.
pub const MISSING_ROWS: &str = "missing-rows";
/// The value of `--forget` for the withheld rows that have lost their mark or their dataset.
pub const WITHHELD_ROWS: &str = "withheld-rows";
/// The value of `--forget` for the withdrawn rows that the file has again.
pub const WITHDRAWN_ROWS: &str = "withdrawn-rows";
/// The value of `--forget` for the records that have a row's key, but belong to another file.
pub const FOREIGN_RECORDS: &str = "foreign-records";
/// The value of `--forget` for the records that may be those of rows that are omitted without a certain mark.
pub const PUBLISHED_ROWS: &str = "published-rows";
/// The value of `--forget` for the published columns that are now hidden.
pub const PUBLISHED_COLUMNS: &str = "published-columns";
/// The value of `--forget` for the records that may be those of tables that are not read.
pub const OTHER_TABLES: &str = "other-tables";

/// The columns that earlier imports of a dataset have dropped.
#[derive(Clone, Debug, Default)]
pub struct WithheldColumns {
    keys: Vec<u64>,
    /// Stay although their key is that of a dropped column, as with `M` and `m`.
    published_names: BTreeSet<String>,
    /// The columns that only these tables publish.
    table_columns: BTreeMap<String, BTreeSet<String>>,
}

impl WithheldColumns {
    pub fn contains(&self, name: &str) -> bool {
        !self.keys.is_empty()
            && self.keys.contains(&hash_column_name(name))
            && !self.published_names.contains(name)
    }

    /// The hashes of the names of the further columns that `table` is published without.
    pub fn list_table_keys(&self, table: Option<&str>) -> Vec<u64> {
        let columns = self.table_columns.iter();
        let columns =
            columns.filter(|(_, tables)| !table.is_some_and(|name| tables.contains(name)));
        columns.map(|(name, _)| hash_column_name(name)).collect()
    }
}

impl Dataset {
    /// The options that its next import reuses.
    pub(super) fn list_reusable_options(&self) -> Map<String, Value> {
        let mut options = self.options.clone();
        options.retain(|name, _| is_listed(REUSED_OPTIONS, name));
        options
    }

    /// [`Self::imported_tables`], and those of the latest import.
    fn list_imported_tables(&self) -> BTreeMap<String, BTreeSet<String>> {
        let (mut tables, options) = (
            self.imported_tables.clone(),
            self.parse_options().unwrap_or_default(),
        );
        let names = tables
            .entry(options.source.unwrap_or_default())
            .or_default();
        names.extend(options.table);
        names.extend(names.is_empty().then(String::new));
        tables
    }

    pub fn parse_options(&self) -> serde_json::Result<ImportOptions> {
        serde_json::from_value(self.list_reusable_options().into())
    }
}

/// How one file is imported.
pub struct Settings {
    /// The given options, and the reused ones.
    pub options: ImportOptions,
    /// As its earlier imports left it.
    pub dataset: Option<Dataset>,
    is_dataset_stored: bool,
    has_inherited_options: bool,
    reused_options: Map<String, Value>,
    pub withheld_list: WithheldList,
    /// The datasets of the other tables of the file.
    pub sibling_tags: Vec<u32>,
    /// The lines that are skipped only because an earlier import skipped their rows.
    pub reused_lines: Vec<u64>,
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
        let input = InputFile::open(path, timestamp_limit, progress).context(failure.clone())?;
        let mut settings = Self::new(datasets, &input, given_options).context(failure.clone())?;
        loop {
            settings.merge_options(given_options)?;
            settings.find_named_lines(&input)?;
            let mut error = match input.validate(&settings.options) {
                Ok(file) if settings.inherit_options(datasets, &file, given_options) => continue,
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
                if question.kind != QuestionKind::PrivateData {
                    *question = settings.offer_header_search(question.clone());
                }
            }
            let context = match format_options(&settings.reused_options) {
                text if text.is_empty() => failure,
                text => format!("{failure}, whose dataset has the options {text}"),
            };
            return Err(error.context(context));
        }
    }

    fn new(
        datasets: &Datasets,
        input: &InputFile,
        options: &ImportOptions,
    ) -> anyhow::Result<Self> {
        let names = format!(
            "{REUSED_OPTIONS} {MISSING_ROWS} {WITHHELD_ROWS} {WITHDRAWN_ROWS} {FOREIGN_RECORDS} {PUBLISHED_ROWS} {PUBLISHED_COLUMNS} {OTHER_TABLES}"
        );
        let names = names.replace('_', "-");
        let forgotten_names = Vec::from_iter(options.forget.iter().map(|it| it.replace('_', "-")));
        if let Some(name) = forgotten_names.iter().find(|it| !is_listed(&names, it)) {
            let cause = format!(
                "names {name:?}, but its values are {}",
                names.replace(' ', ", ")
            );
            bail!(Question::for_inapplicable_option("forget", &cause));
        }
        let file_stem = get_file_stem(input.path, options).filter(|_| options.dataset.is_none());
        let tables = options.table.iter().sorted().dedup().join("+");
        let name = options.dataset.clone().or(match tables.is_empty() {
            true => file_stem.clone(),
            false => file_stem.as_ref().map(|stem| format!("{stem}/{tables}")),
        });
        let siblings = Vec::from_iter(datasets.iter_datasets().filter(|dataset| {
            let stem = dataset.name.split('/').next();
            stem == file_stem.as_deref() && Some(&dataset.name) != name.as_ref()
        }));
        let given_options = options.to_map();
        for option in ["replace", "keep_equal_rows"] {
            let question =
                Question::for_inapplicable_option(option, "needs a dataset. Pass --dataset");
            ensure!(
                name.is_some() || !given_options.contains_key(option),
                question
            );
        }
        let stored_dataset = name.as_ref().and_then(|name| datasets.find_dataset(name));
        let mut reused_options =
            stored_dataset.map_or_else(Map::new, Dataset::list_reusable_options);
        let get_line = |name| reused_options.get(name)?.as_u64();
        let is_after =
            |line: Option<u64>, last_line: Option<u64>| last_line.is_some() && line > last_line;
        if options.dataset.is_none()
            && (is_after(options.header_line, get_line("last_line"))
                || is_after(get_line("header_line"), options.last_line))
        {
            let question =
                QuestionKind::Layout.ask("an earlier import read another table of this file");
            bail!(question.with_input("Name the dataset of this table", "dataset", "NAME"));
        }
        reused_options.retain(|name, _| !is_overridden(options, name));
        let has_last_line = options.last_line.is_some() || reused_options.contains_key("last_line");
        let content_hash = has_last_line
            .then(|| hash_content(input.read_from_start()?))
            .transpose()?;
        if let Some(line) = reused_options.get("last_line")
            && stored_dataset.is_some_and(|dataset| dataset.content_hash != content_hash)
        {
            let message = format!(
                "the previous import omitted everything after line {line}, and the file has changed since"
            );
            let names = [&options.forget[..], &["last-line".into()]].concat();
            bail!(
                QuestionKind::Layout
                    .ask(message)
                    .with_input("Name the last line to import", "last_line", "LINE")
                    .with_choice("Import every line", "forget", names)
            );
        }
        let create_dataset = |name| Dataset {
            name,
            tag: rand::random_range(NO_TAG + 1..STREAMS_TAG),
            dropped_columns: BTreeSet::from_iter(siblings.iter().flat_map(|sibling| {
                let names = sibling.dropped_columns.iter();
                names.chain(sibling.table_columns.keys()).cloned()
            })),
            ..Dataset::default()
        };
        Ok(Self {
            options: options.clone(),
            dataset: stored_dataset.cloned().or(name.map(create_dataset)),
            is_dataset_stored: stored_dataset.is_some(),
            has_inherited_options: false,
            reused_options,
            withheld_list: WithheldList::load(datasets)?,
            sibling_tags: siblings.iter().map(|sibling| sibling.tag).collect(),
            reused_lines: Vec::new(),
            content_hash,
        })
    }

    /// The first import of a table takes the options of the latest other table of its file that has the
    /// same columns. Returns whether that has added an option, which happens only once.
    fn inherit_options(
        &mut self,
        datasets: &Datasets,
        file: &ValidatedFile,
        given_options: &ImportOptions,
    ) -> bool {
        if self.is_dataset_stored || std::mem::replace(&mut self.has_inherited_options, true) {
            return false;
        }
        let names = file
            .details
            .columns
            .keys()
            .chain(&file.details.member_names);
        let names = names
            .chain(&file.summary.dropped_columns)
            .map(String::as_str);
        let keys = foldhash::HashSet::from_iter(names.chain([SOURCE_COLUMN]).map(hash_column_name));
        let siblings = datasets.iter_datasets().filter(|dataset| {
            self.sibling_tags.contains(&dataset.tag)
                && (dataset.columns.iter()).all(|name| keys.contains(&hash_column_name(name)))
        });
        let mut options = siblings
            .last()
            .map_or_else(Map::new, Dataset::list_reusable_options);
        options.retain(|name, _| {
            !is_listed(LAYOUT_OPTIONS, name) && !is_overridden(given_options, name)
        });
        self.reused_options = options;
        !self.reused_options.is_empty()
    }

    fn merge_options(&mut self, given_options: &ImportOptions) -> anyhow::Result<()> {
        let mut options = given_options.to_map();
        options.extend(self.reused_options.clone());
        self.options = serde_json::from_value(options.into())?;
        let mut rows = self.withheld_list.rows.iter();
        self.options.needs_content_hashes = rows.any(|row| row.hashes.content != 0);
        if let Some(dataset) = &self.dataset {
            let mut added_columns = DropList::from_values(&given_options.add_columns);
            let mut names = dataset.dropped_columns.clone();
            names.retain(|name| !added_columns.match_column(name));
            let mut table_columns = dataset.table_columns.clone();
            table_columns.retain(|name, _| !added_columns.match_column(name));
            self.options.withheld_columns = WithheldColumns {
                table_columns,
                keys: names.iter().map(hash_column_name).collect(),
                published_names: dataset.columns.clone(),
            };
        }
        Ok(())
    }

    /// Adds to the options the present lines of the rows that earlier imports have skipped or kept.
    fn find_named_lines(&mut self, input: &InputFile) -> anyhow::Result<()> {
        let Some(dataset) = &self.dataset else {
            return Ok(());
        };
        let mut earlier_lines = dataset.options.clone();
        earlier_lines.retain(|name, _| is_listed(LINE_LIST_OPTIONS, name));
        let source = self.get_source_hash();
        let skipped_rows = Vec::from_iter(self.withheld_list.rows.iter().filter(|row| {
            let has_source =
                row.hashes.source == source || row.reason == WithholdingReason::Summary;
            row.dataset_tag == dataset.tag && row.is_skipped() && has_source
        }));
        if earlier_lines.is_empty() && skipped_rows.is_empty() {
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
            let hashes = skipped_rows.iter().map(|row| &row.hashes.content);
            let hashes = hashes.chain(&dataset.kept_rows);
            collector.details.named_lines = NamedLines::for_search(hashes.copied());
            // The validation reports an error of the file, and rows that are not found cause a question.
            let _ = input.read_rows(&mut collector);
            anyhow::Ok(collector.details.named_lines)
        };
        let mut found = search_rows(&earlier)?;
        // The header may have moved to a line that was skipped.
        if found.first_line.is_none() {
            earlier.skip_lines.clear();
            found = search_rows(&earlier)?;
        }
        let options = &mut self.options;
        // A given line is the copy that the user means.
        let mut given_rows = found.rows.clone();
        given_rows.retain(|row| options.skip_lines.contains(&row.0));
        found.rows.retain(|row| !given_rows.contains(row));
        let mut skip_lines = Vec::new();
        for row in skipped_rows {
            match given_rows.iter().position(|it| it.1 == row.hashes.content) {
                Some(index) => _ = given_rows.swap_remove(index),
                None => {
                    skip_lines.extend(found.take_line(row.hashes.content, row.copy_count as usize))
                }
            }
        }
        let kept_rows = dataset.kept_rows.iter();
        let mut keep_lines = Vec::from_iter(kept_rows.filter_map(|&hash| found.take_line(hash, 0)));
        let is_title = |line: &u64| Some(*line) < found.first_line;
        skip_lines.extend(earlier.skip_lines.into_iter().filter(is_title));
        keep_lines.extend(earlier.keep_lines.into_iter().filter(is_title));
        let given_lines = [&options.skip_lines[..], &options.keep_lines].concat();
        for lines in [&mut skip_lines, &mut keep_lines] {
            lines.retain(|line| !given_lines.contains(line));
            lines.sort_unstable();
        }
        options.skip_lines.extend(&skip_lines);
        self.reused_lines = skip_lines;
        options.keep_lines.extend(keep_lines);
        Ok(())
    }

    pub fn get_stored_dataset(&self) -> Option<&Dataset> {
        self.dataset.as_ref().filter(|_| self.is_dataset_stored)
    }

    pub fn get_source_hash(&self) -> u64 {
        hash_source(self.options.source.as_deref())
    }

    /// Whether the options name the rows after the earlier `--last-line` for publication. In a changed
    /// file, another line number does not say which rows it has moved.
    pub fn overrides_last_line(&self) -> bool {
        let is_unchanged = |dataset: &Dataset| dataset.content_hash == self.content_hash;
        self.options.last_line.is_none() && is_overridden(&self.options, "last_line")
            || self.content_hash.is_some() && self.get_stored_dataset().is_some_and(is_unchanged)
    }

    /// The `--last-line` of the previous import.
    pub fn get_earlier_last_line(&self) -> Option<u64> {
        self.get_stored_dataset()?
            .options
            .get("last_line")?
            .as_u64()
    }

    /// The published columns that `file` drops only because it hides or annotates them.
    pub fn list_newly_hidden_columns<'a>(&self, file: &'a ValidatedFile) -> Vec<&'a String> {
        let Some(dataset) = self.get_stored_dataset() else {
            return Vec::new();
        };
        let mut named_columns = DropList::from_values(&self.options.drop_columns);
        Vec::from_iter(file.summary.dropped_columns.iter().filter(|&name| {
            dataset.columns.contains(name)
                && !dataset.table_columns.contains_key(name)
                && !dataset.included_columns.contains(name)
                && !get_column_role(name).is_private()
                && !named_columns.match_column(name)
        }))
    }

    /// Whether the dataset may have rows of the same source from a table that `--table` does not select.
    pub fn omits_imported_table(&self) -> bool {
        let (tables, source) = (&self.options.table, self.options.source.as_deref());
        let dataset = self.get_stored_dataset().filter(|_| !tables.is_empty());
        let names = dataset.and_then(|it| it.list_imported_tables().remove(source.unwrap_or("")));
        names.is_some_and(|names| names.iter().any(|name| !tables.contains(name)))
    }

    pub fn get_dataset_tag(&self) -> u32 {
        self.dataset.as_ref().map_or(NO_TAG, |dataset| dataset.tag)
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

    /// The given values of `--skip-lines`, and `lines`.
    pub fn extend_skip_list(&self, lines: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let given_lines = self.options.skip_lines.iter().copied();
        (given_lines
            .filter(|line| !self.reused_lines.contains(line))
            .chain(lines))
        .collect()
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

    /// Once a title is added or deleted, the reused `--header-line` names a row that is no header.
    fn offer_header_search(&self, question: Question) -> Question {
        let label = "The header has moved to another line, so find it again";
        match self.is_reused("header_line") {
            true => question.with_choice(label, "forget", self.extend_forget_list("header-line")),
            false => question,
        }
    }

    /// The note that names the dataset, and what this import takes from it.
    pub fn describe_dataset(&self) -> Option<String> {
        let dataset = self.dataset.as_ref()?;
        let mut options = self.reused_options.clone();
        let mut names = Vec::from_iter(dataset.dropped_columns.clone());
        names.retain(|name| self.options.withheld_columns.contains(name));
        options.extend((!names.is_empty()).then(|| ("drop_columns".into(), names.into())));
        if !self.reused_lines.is_empty() {
            options.insert("skip_lines".into(), self.options.skip_lines.clone().into());
        }
        let name = &dataset.name;
        Some(match (self.is_dataset_stored, format_options(&options)) {
            (false, text) if text.is_empty() => {
                format!("Dataset {name:?}: this is its first import.")
            }
            (false, text) => format!(
                "Dataset {name:?}: this is its first import, with the options of the file's other tables, {text}."
            ),
            (true, text) if text.is_empty() => format!("Dataset {name:?}: imported before."),
            (true, text) => {
                format!("Dataset {name:?}: reusing the options of its earlier imports, {text}.")
            }
        })
    }

    /// Asks about the columns with a value that no earlier import has seen, and that `--add-columns` does
    /// not name. One may be a dropped column under another name.
    pub fn ask_about_columns(&self, details: &RowDetails) -> Option<Question> {
        let (dataset, options) = (self.get_stored_dataset()?, &self.options);
        // Every row of its imports was private.
        if dataset.columns.is_empty() {
            return None;
        }
        let known_names = dataset
            .columns
            .iter()
            .map(String::as_str)
            .chain([SOURCE_COLUMN]);
        let keys = foldhash::HashSet::from_iter(known_names.map(hash_column_name));
        let mut names = Vec::from_iter(details.columns.keys().filter(|it| details.columns[*it]));
        // Nested names can be data, as in a map of counts, so they matter only beside a dropped one.
        if !dataset.dropped_columns.is_empty() {
            let is_nested = |name: &&String| !details.columns.contains_key(*name);
            names.extend(details.member_names.iter().filter(is_nested));
        }
        let mut added_columns = DropList::from_values(&options.add_columns);
        names.retain(|name| {
            !keys.contains(&hash_column_name(name)) && !added_columns.match_column(name)
        });
        let message = format!(
            "the dataset {:?} has not seen {} of the file: {}",
            dataset.name,
            format_count(names.len(), "column"),
            format_names(&names)
        );
        let question = self.create_column_question(message, &names);
        (!names.is_empty()).then(|| self.offer_header_search(question).with_separate_dataset())
    }

    /// Offers to drop or to publish the columns `names`.
    pub fn create_column_question(&self, message: String, names: &[&String]) -> Question {
        let options = &self.options;
        let values = names.iter().map(|name| match name.contains([',', '"']) {
            true => DropList::quote_name(name),
            false => name.to_string(),
        });
        let [dropped, added] = [&options.drop_columns, &options.add_columns]
            .map(|list| list.iter().cloned().chain(values.clone()).collect_vec());
        QuestionKind::PrivateData
            .ask(message)
            .with_choice("Publish the rows without them", "drop_columns", dropped)
            .with_choice("Publish them too", "add_columns", added)
    }

    /// The dataset after the import of `file`, with [`NO_TAG`] if it has none.
    /// `has_key` says whether its rows were compared by key.
    pub fn update_dataset(
        &self,
        file: &ValidatedFile,
        has_key: bool,
        now: Timestamp,
    ) -> io::Result<Dataset> {
        let mut dataset = self.dataset.clone().unwrap_or_default();
        (dataset.imported_at_us, dataset.content_hash) = (now.0, self.content_hash.clone());
        let stored_tables = self.get_stored_dataset().map(Dataset::list_imported_tables);
        dataset.imported_tables = stored_tables.unwrap_or_default();
        let source = self.options.source.clone().unwrap_or_default();
        let tables = dataset.imported_tables.entry(source).or_default();
        if self.is_forgotten(OTHER_TABLES) {
            tables.clear();
        }
        if self.options.table.is_empty() {
            let names = file.locations.iter_tables().map(|(name, _)| name);
            tables.extend(names.pad_using(1, |_| "").map(String::from));
        }
        dataset.options = self.options.to_map();
        let names = format!("{REUSED_OPTIONS} {LINE_LIST_OPTIONS}");
        dataset.options.retain(|name, _| is_listed(&names, name));
        if has_key && self.options.key.is_empty() {
            let key = vec![DEFAULT_KEY_COLUMN].into();
            dataset.options.insert("key".into(), key);
        }
        let mut added_columns = DropList::from_values(&self.options.add_columns);
        let names = (file.details.columns.keys()).chain(&file.details.member_names);
        let has_no_columns = dataset.columns.is_empty();
        let is_accepted = |name: &&String| has_no_columns || added_columns.match_column(name);
        dataset.columns.extend(names.filter(is_accepted).cloned());
        let dropped_columns = &mut dataset.dropped_columns;
        dropped_columns.retain(|name| self.options.withheld_columns.contains(name));
        dataset.table_columns = self.options.withheld_columns.table_columns.clone();
        for name in &file.summary.dropped_columns {
            let tables = list_publishing_tables(file, name)?;
            if tables.is_empty() {
                dataset.table_columns.remove(name);
                dropped_columns.insert(name.clone());
            } else {
                dataset.table_columns.insert(name.clone(), tables);
            }
        }
        dataset.columns = &dataset.columns - dropped_columns;
        let rows = file.details.named_lines.rows.iter();
        let kept_rows = rows.filter(|row| self.options.keep_lines.contains(&row.0));
        dataset.kept_rows = kept_rows.map(|row| row.1).collect();
        for (name, _) in file.details.private_cells.keys().filter(|column| column.1) {
            dataset.included_columns.insert(name.clone());
        }
        Ok(dataset)
    }
}

/// Whether `options` give or forget the option `name`.
fn is_overridden(options: &ImportOptions, name: &str) -> bool {
    options.to_map().contains_key(name)
        || options.forget.iter().any(|it| it.replace('-', "_") == name)
}

/// Those of several tables that have the column `name`, although another one drops it.
fn list_publishing_tables(file: &ValidatedFile, name: &str) -> io::Result<BTreeSet<String>> {
    if !file.locations.has_several_tables || !file.details.columns.contains_key(name) {
        return Ok(BTreeSet::new());
    }
    let find_column = |index, row: &Members| row.0.iter().any(|it| it.0 == name).then_some(index);
    let row_indexes = file.map_rows(|_| true, find_column)?;
    let tables = (file.locations.iter_tables())
        .filter(|(_, indexes)| row_indexes.iter().any(|index| indexes.contains(index)));
    Ok(tables.map(|(table, _)| table.into()).collect())
}

/// The file's name without its directory and extension. `None` for stdin and for a pipe.
fn get_file_stem(path: &Path, options: &ImportOptions) -> Option<String> {
    let is_stream =
        path == "-" || path == "/dev/stdin" || path.starts_with("/dev/fd") || !path.is_file();
    let local_path = (!is_stream).then_some(path);
    let mut path = options.file_name.as_deref().or(local_path)?;
    if path
        .extension()
        .is_some_and(|it| it.eq_ignore_ascii_case("gz"))
    {
        path = path.file_stem()?.as_ref();
    }
    Some(path.file_stem()?.to_string_lossy().into())
}
