//! The options of an import.

use std::path::PathBuf;

use clap::ValueEnum;
pub use lumen_query::dates::DateOrder;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Map, Value};

use super::datasets::WithheldColumns;
use super::{Question, QuestionKind};

/// How to read and publish a file. An absent value is inferred, and an ambiguous file is an error.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct ImportOptions {
    /// Validate the file and count its new rows, but publish nothing
    #[arg(long)]
    pub dry_run: bool,
    /// The column with each row's date, or several, as in year,month,day or Date,Time; by default the
    /// timestamp is the time of publication
    #[arg(long, value_name = "NAME,...")]
    #[serde(deserialize_with = "deserialize_list")]
    pub timestamp_column: Vec<String>,
    /// The order in dates such as 01/02/2024
    #[arg(long, value_name = "ORDER")]
    pub date_order: Option<DateOrder>,
    /// The time zone of times without an offset, as in Europe/Brussels; by default UTC
    #[arg(long, value_name = "NAME")]
    pub time_zone: Option<String>,
    /// What to do with rows that have no date in the timestamp column
    #[arg(long, value_name = "ACTION")]
    pub undated_rows: Option<UndatedRows>,
    /// What to do with rows that have a latitude beyond 90 or a longitude beyond 180 degrees
    #[arg(long, value_name = "ACTION")]
    pub invalid_coordinates: Option<InvalidCoordinates>,
    /// What to do with text that a workbook's number format adds to a value, as in 7 g
    #[arg(long, value_name = "ACTION")]
    pub cell_labels: Option<Inclusion>,
    /// What to do with private or hidden columns and with contact details; by default the import asks
    #[arg(long, value_name = "ACTION")]
    pub private_columns: Option<Inclusion>,
    /// What to do with rows that are marked private or are hidden; by default the import asks
    #[arg(long, value_name = "ACTION")]
    pub private_rows: Option<Inclusion>,
    /// Publish the rows without these columns
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub drop_columns: Vec<String>,
    /// The dataset that the file is a version of; by default the file's name without its extension
    #[arg(long, value_name = "NAME")]
    pub dataset: Option<String>,
    /// The columns that identify a row; by default occurrenceID, if its values are present and distinct
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',')]
    pub key: Vec<String>,
    /// Publish the new rows although the file also lacks or changes published ones
    #[arg(long)]
    pub append: bool,
    /// Make the dataset equal to the file: publish changed rows as corrections, and withdraw the rows
    /// that are gone or now private
    #[arg(long)]
    pub replace: bool,
    /// Publish these columns although the dataset has not seen them, or has dropped them
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub add_columns: Vec<String>,
    /// Do not reuse these options of the dataset, as in timestamp-column
    #[arg(long, value_name = "OPTION,...", value_delimiter = ',')]
    pub forget: Vec<String>,
    /// Count rows that equal those of another dataset as already published
    #[arg(long)]
    pub skip_equal_rows: bool,
    /// Publish rows that equal those of another dataset as separate observations
    #[arg(long)]
    pub keep_equal_rows: bool,
    /// Add the column import_source with this value, so that no row equals one of another file
    #[arg(long, value_name = "NAME")]
    pub source: Option<String>,
    /// Where to look for published rows; by default `network` after `key import`, after damage or a
    /// restore of the data directory, or once the key is seen in use elsewhere, and otherwise `local`
    #[arg(long, value_name = "SCOPE")]
    pub duplicate_check: Option<DuplicateCheck>,
    /// The file's format
    #[arg(long)]
    pub format: Option<ImportFormat>,
    /// The sheet, the file of an archive or the JSON member that has the rows; repeat it for several
    #[arg(long, value_name = "NAME")]
    #[serde(deserialize_with = "deserialize_list")]
    pub table: Vec<String>,
    /// The character between cells
    #[arg(long)]
    pub separator: Option<Separator>,
    /// The meaning of a double quote at the start of a cell
    #[arg(long)]
    pub quotes: Option<Quotes>,
    /// The line with the column names; earlier lines are ignored
    #[arg(long, value_name = "LINE")]
    pub header_line: Option<u64>,
    /// Ignore the rows that start after this line
    #[arg(long, value_name = "LINE")]
    pub last_line: Option<u64>,
    /// Ignore the rows that start on these lines
    #[arg(long, value_name = "LINE,...", value_delimiter = ',')]
    pub skip_lines: Vec<u64>,
    /// Import the table rows on these lines although they look like headers, units or totals
    #[arg(long, value_name = "LINE,...", value_delimiter = ',')]
    pub keep_lines: Vec<u64>,
    /// Import a Darwin Core Archive without the rows of its extension files
    #[arg(long)]
    pub core_only: bool,
    /// Read a Darwin Core Archive as its meta.xml declares, although the header lines of a file differ
    #[arg(long)]
    pub ignore_headers: bool,
    /// The name of an uploaded file, which tells it from another file with equal rows
    #[arg(skip)]
    pub file_name: Option<PathBuf>,
    /// The modification time of an uploaded file, which tells it from another file of its name
    #[arg(skip)]
    pub file_modified_ms: Option<i64>,
    /// Set by the import, from the dataset
    #[arg(skip)]
    #[serde(skip)]
    pub withheld_columns: WithheldColumns,
    /// Set by the import, if an earlier one has omitted rows
    #[arg(skip)]
    #[serde(skip)]
    pub needs_content_hashes: bool,
}

impl ImportOptions {
    /// The options that differ from their defaults.
    pub(super) fn to_map(&self) -> Map<String, Value> {
        let mut options: Map<_, _> =
            serde_json::from_value(serde_json::json!(self)).expect("a struct is an object");
        let default_options = serde_json::json!(Self::default());
        options.retain(|name, value| *value != default_options[name]);
        options
    }

    /// Whether `--last-line` omits `line_number`.
    pub(super) fn is_past_end(&self, line_number: u64) -> bool {
        line_number > self.last_line.unwrap_or(u64::MAX)
    }

    /// Refuses an option that would have no effect on a file of `format`.
    pub(super) fn check_applicability(&self, format: ImportFormat) -> Result<(), Question> {
        let refuse = Question::for_inapplicable_option;
        for (option, value) in &self.to_map() {
            if !format.supports_option(option, value) {
                let cause = format!("does not apply to {}", format.describe());
                return Err(refuse(option, &cause));
            }
            if self.timestamp_column.is_empty()
                && ["date_order", "time_zone", "undated_rows"].contains(&option.as_str())
            {
                let mut question = refuse(option, "has no effect without --timestamp-column");
                question.kind = QuestionKind::Timestamps;
                let label = "Name the column with the dates";
                return Err(question.with_input(label, "timestamp_column", "NAME"));
            }
            let is_blank = value.as_str().map(str::trim) == Some("");
            if is_blank && ["dataset", "source"].contains(&option.as_str()) {
                return Err(refuse(option, "is blank"));
            }
        }
        let is_skipped = |line: &u64| self.skip_lines.contains(line);
        if self.keep_lines.iter().any(is_skipped) {
            Err(refuse("keep_lines", "names a line of --skip-lines"))
        } else if self.core_only && !self.table.is_empty() {
            Err(refuse("core_only", "cannot be combined with --table"))
        } else if self.replace && self.append {
            Err(refuse("append", "contradicts --replace"))
        } else if self.keep_equal_rows && self.skip_equal_rows {
            Err(refuse("keep_equal_rows", "contradicts --skip-equal-rows"))
        } else {
            Ok(())
        }
    }
}

/// Accepts one text for a list of one.
fn deserialize_list<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum List {
        One(Option<String>),
        Several(Vec<String>),
    }
    Ok(match List::deserialize(deserializer)? {
        List::One(text) => Vec::from_iter(text),
        List::Several(texts) => texts,
    })
}

/// The format of an imported file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ImportFormat {
    /// A table with any separator
    #[default]
    #[value(alias = "tsv")]
    Csv,
    /// A Darwin Core Archive
    Dwca,
    /// A JSON array of objects
    Json,
    /// One JSON object per line
    Jsonl,
    /// Signed records from `export --format backup` or `records`
    Records,
    /// An Excel workbook
    Xlsx,
}

impl ImportFormat {
    pub(super) fn has_lines(self) -> bool {
        !matches!(self, Self::Json | Self::Records)
    }

    /// An option that is not listed here changes or selects rows, which every format but a backup has.
    fn supports_option(self, option: &str, value: &Value) -> bool {
        match option {
            // The reader refuses a table that matches nothing.
            "dry_run" | "format" | "file_name" | "file_modified_ms" | "table" => true,
            "private_columns" | "private_rows" if value == "include" => true,
            "cell_labels" => self == Self::Xlsx,
            "separator" => self == Self::Csv,
            "core_only" | "ignore_headers" => self == Self::Dwca,
            "quotes" => matches!(self, Self::Csv | Self::Dwca),
            "header_line" => matches!(self, Self::Csv | Self::Xlsx),
            "last_line" | "skip_lines" | "keep_lines" => self.has_lines(),
            _ => self != Self::Records,
        }
    }

    pub(super) fn describe(self) -> &'static str {
        match self {
            Self::Csv => "a CSV or TSV table",
            Self::Dwca => "a Darwin Core Archive",
            Self::Json => "a JSON document",
            Self::Jsonl => "JSON Lines",
            Self::Records => "a backup of signed records",
            Self::Xlsx => "an XLSX workbook",
        }
    }
}

/// The treatment of rows without a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum UndatedRows {
    /// Do not publish them
    Skip,
    /// Give them the time of publication
    SigningTime,
}

/// The treatment of rows with a latitude or longitude that is out of range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum InvalidCoordinates {
    /// Do not publish them
    Skip,
    /// Publish them unchanged
    Publish,
}

/// The treatment of private data, or of text that a number format adds to a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Inclusion {
    /// Do not publish it
    Drop,
    /// Publish it for everyone to read
    Include,
}

/// Where an import looks for the author's earlier records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum DuplicateCheck {
    /// The records written through this peer
    Local,
    /// Also the whole ring
    Network,
}

/// The character between cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
#[repr(u8)]
pub enum Separator {
    /// U+0009
    #[value(aliases = ["\t", "\\t"])]
    Tab = b'\t',
    /// `;`
    #[value(alias = ";")]
    Semicolon = b';',
    /// `|`
    #[value(alias = "|")]
    Pipe = b'|',
    /// `,`
    #[value(alias = ",")]
    Comma = b',',
}

/// The meaning of a double quote at the start of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Quotes {
    /// It encloses the cell, as in RFC 4180
    Enclosing,
    /// It is part of the text
    Literal,
}
