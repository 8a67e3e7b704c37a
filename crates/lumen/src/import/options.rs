//! The options of an import.

use std::path::PathBuf;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// How to read and publish a file. An absent value is inferred, and an ambiguous file is an error.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct ImportOptions {
    /// Validate the file and count its new rows, but publish nothing
    #[arg(long)]
    pub dry_run: bool,
    /// The column with each record's time; by default it is the signing time
    #[arg(long, value_name = "NAME")]
    pub timestamp_column: Option<String>,
    /// The order in dates such as 01/02/2024
    #[arg(long, value_name = "ORDER", requires = "timestamp_column")]
    pub date_order: Option<DateOrder>,
    /// The time zone of times without an offset, as in Europe/Brussels; by default UTC
    #[arg(long, value_name = "NAME", requires = "timestamp_column")]
    pub time_zone: Option<String>,
    /// What to do with private_* columns; by default a value in one is an error
    #[arg(long, value_name = "ACTION")]
    pub private_columns: Option<PrivateColumns>,
    /// What to do with rows that differ from published ones only in spelling
    #[arg(long, value_name = "ACTION")]
    pub similar_rows: Option<SimilarRows>,
    /// Count rows that equal those of another file as already published
    #[arg(long)]
    pub skip_equal_rows: bool,
    /// Add the column import_source with this value, so that no row equals one of another file
    #[arg(long, value_name = "NAME")]
    pub source: Option<String>,
    /// Where to look for published rows; by default `network` after `key import`, after a restore of
    /// the data directory, or once the key is seen in use elsewhere, and otherwise `local`
    #[arg(long, value_name = "SCOPE")]
    pub duplicate_check: Option<DuplicateCheck>,
    /// The file's format
    #[arg(long)]
    pub format: Option<ImportFormat>,
    /// The character between cells
    #[arg(long)]
    pub separator: Option<Separator>,
    /// The meaning of a double quote at the start of a cell
    #[arg(long)]
    pub quotes: Option<Quotes>,
    /// The line with the column names; earlier lines are ignored
    #[arg(long, value_name = "LINE")]
    pub header_line: Option<u64>,
    /// Ignore the table rows that start on these lines
    #[arg(long, value_name = "LINE,...", value_delimiter = ',')]
    pub skip_lines: Vec<u64>,
    /// Import the table rows on these lines although they look like headers, units or totals
    #[arg(long, value_name = "LINE,...", value_delimiter = ',')]
    pub keep_lines: Vec<u64>,
    /// Import a Darwin Core Archive without the rows of its extension files
    #[arg(long)]
    pub core_only: bool,
    /// The name of an uploaded file, which tells it from another file with equal rows
    #[arg(skip)]
    pub file_name: Option<PathBuf>,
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
    /// One JSON object per line
    Jsonl,
    /// Signed records from `export --format records`
    Records,
}

/// The order of day and month in a numeric date that ends with the year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum DateOrder {
    /// 31/01/2024
    DayFirst,
    /// 01/31/2024
    MonthFirst,
}

/// The treatment of `private_*` columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum PrivateColumns {
    /// Publish the rows without them
    Drop,
    /// Publish them, irrevocably
    Include,
}

/// The treatment of rows that differ from published ones only in spelling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum SimilarRows {
    /// Count them as already published
    Skip,
    /// Publish them as new rows
    Publish,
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

/// The character between cells, in descending order of precedence for inference.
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
