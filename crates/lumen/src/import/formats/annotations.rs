//! Applies the private marks in rows that are no observations: titles, further header rows, headings
//! and footers. Omitting such a row does not omit what it says about the others.

use std::collections::VecDeque;

use super::row::Row;
use crate::import::columns::Column;
use crate::import::privacy::{
    has_annotation_mark, has_explicit_mark, has_private_mark, is_marked_name,
};
use crate::import::rows::RowCollector;
use crate::import::vocabulary::is_numeric;

/// The rows above the header that can name groups of columns.
const MAX_GROUP_ROW_COUNT: usize = 3;

/// Takes the rows above the header.
#[derive(Default)]
pub struct TitleScanner {
    recent_rows: VecDeque<Row>,
}

impl TitleScanner {
    pub fn add_row(&mut self, row: Row, collector: &mut RowCollector) {
        row.iter_values()
            .for_each(|title| collector.check_title(title));
        if let Some(mark) = find_marked_pair(&row) {
            collector.table_mark = Some(format!("a title is {mark:?}"));
        }
        // A phrase can span cells and lines.
        let rows = self.recent_rows.front().into_iter().chain([&row]);
        let text = Vec::from_iter(rows.flat_map(Row::iter_values)).join(" ");
        if collector.table_mark.is_none() && has_explicit_mark(&text) {
            collector.check_title(&text);
        }
        self.recent_rows.push_front(row);
        self.recent_rows.truncate(MAX_GROUP_ROW_COUNT);
    }

    /// Marks the columns from each private group name to the next group name.
    pub fn mark_column_groups(self, header: &Row, collector: &mut RowCollector) {
        for (row, distance) in self.recent_rows.iter().zip(1..) {
            if row.line_number + distance != header.line_number || row.get_width() == 0 {
                break;
            }
            // As in `Birds of private gardens` or `Site,Hidden Valley`.
            let is_title = !row.get_text(0).trim().is_empty() && row.get_width() <= 2;
            if is_title || row.iter_values().any(is_numeric) {
                continue;
            }
            let mut is_marked = false;
            for index in 0..header.get_width() {
                let text = row.get_text(index).trim();
                if !text.is_empty() {
                    is_marked = is_marked_name(text);
                }
                if is_marked {
                    mark_column(header, index, collector);
                }
            }
        }
    }
}

/// Takes the rows below the header, those that the options omit included.
pub struct BodyScanner<'a> {
    header: &'a Row,
    has_observations: bool,
    /// The mark of the latest annotation, unless an observation follows it.
    footer_mark: Option<String>,
}

impl<'a> BodyScanner<'a> {
    pub fn new(header: &'a Row) -> Self {
        Self {
            header,
            has_observations: false,
            footer_mark: None,
        }
    }

    /// `is_suspicious` says whether `row` looks like units, a total, a heading or a footer.
    pub fn add_row(&mut self, row: &Row, is_suspicious: bool, collector: &mut RowCollector) {
        let (header, line_number) = (self.header, row.line_number);
        let is_skipped = collector.options.skip_lines.contains(&line_number);
        let is_heading = row.get_width() == 1 && header.get_width() > 1;
        let is_annotation =
            is_suspicious || is_heading && !collector.options.keep_lines.contains(&line_number);
        let is_subheader = !self.has_observations && (is_skipped || is_annotation);
        if !is_subheader && !is_annotation {
            if !is_skipped {
                (self.has_observations, self.footer_mark) = (true, None);
            }
            // As in `Public,no`. Such a row can also be an observation, so it counts only as the last.
            if 2 * row.get_width() <= header.get_width()
                && let Some(mark) = find_marked_pair(row)
            {
                self.footer_mark = Some(describe_note(line_number, &mark, collector));
            }
            return;
        }
        let has_names = is_skipped && !is_heading && !row.iter_values().any(is_numeric);
        let mut mark = find_marked_pair(row).filter(|_| !is_subheader);
        for (index, (text, _)) in row.iter_cells().enumerate() {
            let (text, name) = (text.trim(), header.get_text(index).trim());
            let is_flag = || index > 0 && is_marked_pair(row.get_text(0), text);
            if is_subheader
                && (has_private_mark(text)
                    || has_names && is_flag()
                    || has_names && is_marked_name(text))
            {
                mark_column(header, index, collector);
            }
            let is_about_rows = !is_subheader || is_heading || name.is_empty();
            if is_about_rows && text != name && has_annotation_mark(text) {
                mark = Some(format!("{text:.60}"));
            }
        }
        if let Some(mark) = mark {
            self.footer_mark = Some(describe_note(line_number, &mark, collector));
            collector.table_mark = self.footer_mark.clone();
        }
    }

    pub fn finish_table(self, collector: &mut RowCollector) {
        if self.footer_mark.is_some() {
            collector.privacy.footer_mark = self.footer_mark;
        }
    }
}

/// Applies a mark in `text` to all rows, if the options omit its line. For formats without a header row.
pub fn check_omitted_note(line_number: u64, text: &str, collector: &mut RowCollector) {
    let is_omitted = collector.options.skip_lines.contains(&line_number)
        || collector.selection.is_past_end(line_number);
    if is_omitted && has_annotation_mark(text) {
        collector.privacy.footer_mark = Some(describe_note(
            line_number,
            &format!("{text:.60}"),
            collector,
        ));
    }
}

fn mark_column(header: &Row, column_index: usize, collector: &mut RowCollector) {
    let name = header.get_text(column_index).trim();
    collector.privacy.hidden_columns.push(name.into());
}

fn describe_note(line_number: u64, text: &str, collector: &RowCollector) -> String {
    let location = collector.locations.describe_current_line(line_number);
    format!("{location} has the note {text:?}")
}

/// Finds a mark in a row of alternating names and values, as in `Public,no`.
fn find_marked_pair(row: &Row) -> Option<String> {
    let values = Vec::from_iter(row.iter_values());
    let mut pairs = values.as_chunks().0.iter();
    let [name, value] = pairs.find(|[name, value]| is_marked_pair(name, value))?;
    Some(format!("{name:.60} {value:.60}"))
}

/// Whether `value` is a mark because of `name`.
fn is_marked_pair(name: &str, value: &str) -> bool {
    Column::from_name(name).role.marks_row(value) && !has_annotation_mark(value)
}
