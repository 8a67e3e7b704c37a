//! Finds the header among the first rows of a delimited file or a sheet.

use std::ops::Range;

use anyhow::{bail, ensure};

use super::row::Row;
use crate::rows::RowCollector;
use crate::vocabulary::{
    is_listed, is_missing_value, is_numeric, is_observation_column, split_words,
};
use crate::{ImportOptions, Question, QuestionKind, format_names};

/// The rows from which the separator and the header are inferred.
pub const SAMPLE_ROW_COUNT: usize = 100;
/// The names of the header that the preview repeats.
const NOTED_NAME_COUNT: usize = 4;
/// With the usual column names, these start a row of metadata above a header, as in `Author,Ann`.
const METADATA_WORDS: &str = "title project survey author* by export* created source version wind \
    start end on of visit";

pub struct Layout {
    /// The rows above the header.
    pub titles: Vec<Row>,
    pub header: Row,
    /// The first rows below the header.
    pub sample: Vec<Row>,
}

impl Layout {
    /// Takes as the header the first row that is at least as wide as the median row.
    pub fn from_rows(mut rows: Vec<Row>, options: &ImportOptions) -> anyhow::Result<Self> {
        let first_line = options.header_line.unwrap_or(1);
        ensure!(
            !rows.is_empty(),
            "the file has no rows from line {first_line} on"
        );
        let mut widths = Vec::from_iter(rows.iter().map(Row::get_width).filter(|&width| width > 1));
        widths.sort_unstable();
        let min_width = match options.header_line {
            Some(_) => 0,
            None => widths.get(widths.len() / 2).copied().unwrap_or(0),
        };
        let is_header =
            |row: &Row| row.get_width() >= min_width && row.count_values() >= min_width.min(2);
        // A header can start with `#` too, so such lines are comments only above a recognizable one.
        let comment_count = match rows.iter().position(|row| !is_comment(row)) {
            Some(index) if options.header_line.is_none() && has_column_names(&rows[index]) => index,
            _ => 0,
        };
        let header_index = rows[comment_count..].iter().position(is_header);
        let mut sample = rows.split_off(comment_count + header_index.unwrap_or(0));
        Ok(Self {
            titles: rows,
            header: sample.remove(0),
            sample,
        })
    }

    /// Counts the sampled rows that have several cells, the header included.
    pub fn count_split_rows(&self) -> usize {
        let rows = self.sample.iter().chain([&self.header]);
        rows.filter(|row| row.get_cell_count() > 1).count()
    }

    /// Refuses a header that could be data and a title that could be the header, and describes the
    /// header in the preview.
    pub fn check_header(&self, collector: &mut RowCollector) -> anyhow::Result<()> {
        let options = collector.options;
        let line_number = self.header.line_number;
        let location = collector.locations.describe_current_line(line_number);
        let label = format!("The header is {location}");
        let ask = |message: String| {
            let question = QuestionKind::Layout.ask(message);
            question.with_choice(&label, "header_line", line_number)
        };
        let describe_value = |description: String| {
            format!(
                "{location} should name the columns, but has {description}. If it is an observation, add a header that names every column"
            )
        };
        if let Some(header_line) = options.header_line {
            ensure!(
                line_number == header_line,
                "--header-line is {header_line}, but that line has no text"
            );
        } else if let Some(row) = self.find_other_header(options) {
            let other_location = collector.locations.describe_current_line(row.line_number);
            let (other_width, width) = (row.get_width(), self.header.get_width());
            let message = format!(
                "the header could be {other_location} ({other_width} cells) or {location} ({width} cells), as in a file with two tables"
            );
            let label = format!("The header is {other_location}");
            bail!(ask(message).with_choice(&label, "header_line", row.line_number));
        } else if let Some(value) = self.header.iter_values().find(|value| is_numeric(value)) {
            bail!(ask(describe_value(format!("the value {value:?}"))));
        } else if let Some(index) = self.find_gap_between_tables() {
            let column_number = index + 1;
            bail!(ask(format!(
                "{location} seems to start two tables, side by side, because the columns after column {column_number} have another number of rows. Move one to its own file"
            )));
        } else if let Some(value) = self.find_name_among_values() {
            let message = describe_value(format!("{value:?}, which resembles the values below it"));
            // The preview shows the effect of the wrong header best. That of an upload offers
            // publication, so it must have no open question.
            ensure!(options.dry_run && options.file_name.is_none(), ask(message));
            collector.summary.notes.push(format!("The file may have no header: {message}. Otherwise publication needs --header-line {line_number}."));
        }
        self.check_name_count(&location, options)?;
        if options.skip_lines.contains(&line_number) {
            let message = format!("--skip-lines names {location}, which is the header");
            let question = QuestionKind::InapplicableOption
                .ask(message)
                .with_value_removal("skip_lines", &options.skip_lines, &line_number);
            bail!(question.with_input("Name the real header", "header_line", "LINE"));
        }
        let names = format_names(self.header.iter_values().take(NOTED_NAME_COUNT));
        let mut note =
            format!("{label}. It names the columns and is not published as a row: {names}");
        note.extend((self.header.count_values() > NOTED_NAME_COUNT).then_some(" and more"));
        note.extend((line_number > 1).then_some(". Everything above it is ignored"));
        collector.summary.header_line.get_or_insert(line_number);
        collector.summary.notes.push(note + ".");
        Ok(())
    }

    /// Asks if every row has an empty cell beyond the header. A value there is an error of its row.
    fn check_name_count(&self, location: &str, options: &ImportOptions) -> Result<(), Question> {
        let name_count = self.header.get_cell_count();
        let cell_count = infer_cell_count(self.sample.iter(), name_count);
        let mut long_rows = Vec::from_iter(&self.sample);
        long_rows.retain(|row| {
            row.get_cell_count() > name_count && !options.skip_lines.contains(&row.line_number)
        });
        let is_explained = |row: &&Row| {
            row.get_width() > self.header.get_width()
                || options.keep_lines.contains(&row.line_number)
        };
        if cell_count == name_count || long_rows.is_empty() || long_rows.iter().any(is_explained) {
            return Ok(());
        }
        let question = QuestionKind::Layout.ask(format!("{location} has {name_count} names, but the rows have {cell_count} cells, of which the last is empty. If the header lacks a name, add it"));
        let lines = [&options.keep_lines[..], &[long_rows[0].line_number]].concat();
        let label = "The header is complete, and the rows end with a separator";
        Err(question.with_choice(label, "keep_lines", lines))
    }

    fn find_other_header(&self, options: &ImportOptions) -> Option<&Row> {
        let (titles, header, sample) = (&self.titles, &self.header, &self.sample);
        let is_table = self.count_split_rows() > sample.len().div_ceil(2).max(1);
        let is_title = |index: usize| {
            let row = &titles[index];
            let value_count = row.count_values();
            // Unlike `Site,North pond` and `Date,2024-01-31`, these have the shape of a table.
            let starts_table = titles.get(index + 1).is_some_and(|next_row| {
                let next_count = next_row.count_values();
                next_count > 1 && has_column_names(row)
                    || next_count == value_count
                        && (value_count > 2 || value_count == 2 && !is_metadata(next_row, row))
                        && !row.get_first_value().contains(':')
            });
            let has_title_shape = is_comment(row) && has_column_names(header)
                || is_table
                    && !starts_table
                    && (header.blank_line_count > 0 || 2 * value_count <= header.get_width());
            options.skip_lines.contains(&row.line_number)
                || has_title_shape && self.is_header_likelier_than(row)
        };
        // A title is as wide as the header of a single column.
        let is_below_title = |row: &&Row| header.get_width() == 1 && row.blank_line_count > 0;
        let index = (0..titles.len()).find(|&index| !is_title(index));
        index.map_or(sample.first().filter(is_below_title), |index| {
            titles.get(index)
        })
    }

    /// Whether more than its width shows that the header is no observation below `title`, which would
    /// then be a header that lacks names or starts with `#`.
    fn is_header_likelier_than(&self, title: &Row) -> bool {
        let header = &self.header;
        let name_count = count_column_names(header);
        let title_value_count = title.count_values();
        let is_phrase = title_value_count == 1 && title.text.trim().contains(' ');
        let title_name_count = count_column_names(title);
        let is_name_above_numbers = |(index, (name, _)): (usize, (&str, bool))| {
            let texts = self.sample.iter().map(|row| row.get_text(index));
            let values = texts.filter(|text| !is_missing_value(text));
            let has_digits = |text: &&str| text.contains(char::is_numeric);
            !is_missing_value(name)
                && match has_digits(&name) {
                    true => 2 * values.clone().filter(|text| is_numeric(text)).count(),
                    false => 2 * values.clone().filter(has_digits).count(),
                } > values.count()
        };
        if header.iter_cells().enumerate().any(is_name_above_numbers) {
            is_phrase
                || name_count >= title_name_count
                || title_name_count < title_value_count && !has_column_names(title)
                || header.blank_line_count > 0
        } else {
            !has_column_names(title)
                && (header.blank_line_count > 0
                    || name_count > title_name_count && title_value_count < header.get_width())
        }
    }

    /// Finds a column without a name after which several columns end earlier than those before it, or later.
    fn find_gap_between_tables(&self) -> Option<usize> {
        let (width, last_row) = (self.header.get_width(), self.sample.last()?);
        let is_blank =
            |row: &Row, indexes: &Range<usize>| indexes.clone().all(|index| row.is_blank_at(index));
        let ends_early = |indexes: Range<usize>| {
            let mut rows = self
                .sample
                .iter()
                .skip_while(|row| !is_blank(row, &indexes));
            !is_blank(&self.sample[0], &indexes)
                && is_blank(last_row, &indexes)
                && rows.all(|row| is_blank(row, &indexes))
        };
        (2..width.saturating_sub(2)).find(|&index| {
            self.header.is_blank_at(index) && (ends_early(0..index) || ends_early(index + 1..width))
        })
    }

    /// Finds a name that is also a value of its column, or that has the shape of a scientific name, as
    /// all those values do.
    fn find_name_among_values(&self) -> Option<&str> {
        let rows = self.sample.iter().filter(|row| {
            !row.iter_values().eq(self.header.iter_values()) && row.blank_line_count == 0
        });
        let is_binomial = |text: &str| {
            text.split_once(' ').is_some_and(|(genus, epithet)| {
                genus.starts_with(char::is_uppercase) && epithet.starts_with(char::is_lowercase)
            })
        };
        let has_usual_name = self.header.iter_values().any(is_observation_column);
        let is_value = |(index, (name, _)): &(usize, (&str, bool))| {
            let mut values = rows.clone().map(|row| row.get_text(*index));
            !name.trim().is_empty() && values.clone().any(|value| value == *name)
                || !has_usual_name && is_binomial(name) && values.all(is_binomial)
        };
        let (_, (name, _)) = self.header.iter_cells().enumerate().find(is_value)?;
        (!has_column_names(&self.header)).then_some(name)
    }
}

/// Whether `row` has several values, most of which are usual column names.
pub fn has_column_names(row: &Row) -> bool {
    let name_count = count_column_names(row);
    name_count > 1 && 2 * name_count > row.count_values() && !row.has_numbers()
}

/// Counts the values of `row` that are usual column names.
pub fn count_column_names(row: &Row) -> usize {
    let values = row.iter_values();
    values.filter(|value| is_observation_column(value)).count()
}

/// The cells of a complete row: `column_count`, or more if all of `rows` end with further separators.
pub fn infer_cell_count<'a>(rows: impl Iterator<Item = &'a Row>, column_count: usize) -> usize {
    let counts = rows.map(Row::get_cell_count);
    let complete_counts = counts.filter(|&count| count >= column_count);
    complete_counts.min().unwrap_or(column_count)
}

fn is_comment(row: &Row) -> bool {
    row.text.starts_with('#')
}

/// Whether `row` starts with a label such as `Start time`. A value such as `Plot A` has another word or
/// a digit, or repeats that of `previous_row`.
fn is_metadata(row: &Row, previous_row: &Row) -> bool {
    let label = row.get_first_value();
    let is_known = |word: &String| is_observation_column(word) || is_listed(METADATA_WORDS, word);
    label.contains(char::is_alphabetic)
        && !label.contains(char::is_numeric)
        && previous_row.iter_values().next() != Some(label)
        && split_words(label).iter().all(is_known)
}
