//! Applies the private marks in rows that are no observations: titles, further header rows, headings
//! and footers. Omitting such a row does not omit what it says about the others.

use std::collections::VecDeque;

use itertools::Itertools;

use super::layout::{Layout, has_column_names};
use super::row::Row;
use super::row_shape::ObservationShape;
use crate::columns::get_column_role;
use crate::format_excerpt;
use crate::privacy::{
    ColumnRole, has_annotation_mark, has_explicit_mark, has_private_mark, is_marked_name,
};
use crate::row_errors::SuspiciousRow;
use crate::rows::RowCollector;
use crate::vocabulary::{has_listed_word, is_numeric};

/// The rows above the header that can name groups of columns.
const MAX_GROUP_ROW_COUNT: usize = 3;
/// A note with one of these is a footer, whatever follows it.
const BACK_REFERENCE_WORDS: &str =
    "above preceding foregoing oben obige* bovenstaand* hierboven dessus";

/// Takes the rows above the header.
#[derive(Default)]
pub struct TitleScanner {
    recent_rows: VecDeque<Row>,
}

impl TitleScanner {
    pub fn add_row(&mut self, row: Row, collector: &mut RowCollector) {
        for title in row.iter_values() {
            collector.check_title(title);
        }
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
            let is_title = !row.is_blank_at(0) && row.get_width() <= 2;
            if is_title || row.has_numbers() {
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

/// The mark of a note that is a footer, unless the rows below it show that it is a heading.
struct PendingMark {
    description: String,
    line_number: u64,
    /// Whether no observation is directly above the note.
    starts_block: bool,
}

/// Takes the rows below the header, those that the options omit included.
pub struct BodyScanner<'a> {
    header: &'a Row,
    shape: ObservationShape<'a>,
    has_observations: bool,
    /// Whether the current row belongs to another table, beyond `--last-line`.
    is_in_other_table: bool,
    /// Whether a blank line or a row that is no observation has occurred beyond `--last-line`.
    has_table_ended: bool,
    pending_mark: Option<PendingMark>,
}

impl<'a> BodyScanner<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        Self {
            header: &layout.header,
            shape: ObservationShape::from_layout(layout),
            has_observations: false,
            is_in_other_table: false,
            has_table_ended: false,
            pending_mark: None,
        }
    }

    /// `suspicion` says what `row` looks like. Returns it, or a new one for a marked row that could
    /// be a heading or an observation.
    pub fn add_row(
        &mut self,
        row: &Row,
        next_row: Option<&Row>,
        suspicion: Option<&'static str>,
        collector: &mut RowCollector,
    ) -> Option<&'static str> {
        let line_number = row.line_number;
        let follows_observation = matches!(&self.pending_mark, Some(mark) if !mark.starts_block);
        if row.blank_line_count > 0 && follows_observation {
            self.apply_footer(collector);
        }
        if collector.options.is_past_end(line_number) {
            self.has_table_ended |=
                row.blank_line_count > 0 || !self.is_observation(row, suspicion);
            if self.track_other_table(row, next_row, suspicion, collector) {
                return suspicion;
            }
        }
        let is_skipped = collector.options.skip_lines.contains(&line_number);
        let is_kept = collector.options.keep_lines.contains(&line_number);
        let is_single_cell = row.get_width() == 1 && self.header.get_width() > 1;
        let is_note = !is_kept && row.get_width() > 1 && self.shape.is_marked_note(row);
        let is_other_row =
            suspicion.is_some_and(|text| !SuspiciousRow::SYNTAX_ERRORS.contains(&text));
        let is_annotation = match is_single_cell {
            true => !is_kept && !self.shape.is_unsplit_observation(row),
            false => is_note || is_other_row,
        };
        let is_subheader = !self.has_observations
            && (is_annotation || is_skipped && !is_single_cell && !self.shape.has_all_numbers(row));
        if is_subheader || is_annotation {
            let is_heading = is_single_cell || is_note && has_explicit_mark(row.get_text(0));
            self.add_annotation(row, is_subheader, is_heading, collector);
            let is_ambiguous = is_note && (is_subheader || next_row.is_some());
            return suspicion.or(is_ambiguous.then_some(SuspiciousRow::NOTE));
        }
        if !is_skipped {
            self.has_observations = true;
            self.pending_mark
                .take_if(|_| self.shape.is_observation(row));
        }
        // As in `Public,no`. Such a row can also be an observation, so it counts only as a footer.
        if 2 * row.get_width() <= self.header.get_width()
            && !is_kept
            && let Some(mark) = find_marked_pair(row)
        {
            self.set_pending_mark(row, describe_note(line_number, &mark, collector));
        }
        suspicion
    }

    /// Whether the current `row`, which is omitted, is an observation of the table. One that is malformed or
    /// below a footer must have the shape of the others. `suspicion` is the result of [`Self::add_row`].
    pub fn is_observation(&self, row: &Row, suspicion: Option<&str>) -> bool {
        let is_regular = suspicion.is_none() && !self.has_table_ended;
        !self.is_in_other_table
            && suspicion.is_none_or(|text| SuspiciousRow::SYNTAX_ERRORS.contains(&text))
            && (is_regular || self.shape.is_complete(row))
    }

    /// Returns whether `row` is the header or an observation of another table.
    fn track_other_table(
        &mut self,
        row: &Row,
        next_row: Option<&Row>,
        suspicion: Option<&str>,
        collector: &mut RowCollector,
    ) -> bool {
        self.is_in_other_table &= row.blank_line_count == 0;
        let has_numbers = row.has_numbers();
        let is_header = !has_numbers
            && (suspicion == Some(SuspiciousRow::OTHER_HEADER) || has_column_names(row))
            && next_row
                .is_some_and(|next_row| next_row.blank_line_count == 0 && next_row.get_width() > 1);
        if !is_header && !self.is_in_other_table
            || row.count_values() == 1
            || has_annotation_mark(row.get_text(0))
            || row.get_width() == 2
                && !has_numbers
                && (has_annotation_mark(row.get_text(1)) || find_marked_pair(row).is_some())
        {
            return false;
        }
        // The title of that table is directly above its header, and is no footer.
        self.pending_mark.take_if(|mark| {
            is_header
                && has_column_names(row)
                && mark.starts_block
                && mark.line_number + 1 == row.line_number
        });
        self.apply_footer(collector);
        self.is_in_other_table = true;
        true
    }

    fn add_annotation(
        &mut self,
        row: &Row,
        is_subheader: bool,
        is_heading: bool,
        collector: &mut RowCollector,
    ) {
        let (header, line_number) = (self.header, row.line_number);
        let is_skipped = collector.options.skip_lines.contains(&line_number);
        let has_names = is_skipped && !is_heading && !row.has_numbers();
        let mut mark = find_marked_pair(row).filter(|_| !is_subheader);
        for (index, (text, _)) in row.iter_cells().enumerate() {
            let (text, name) = (text.trim(), header.get_text(index).trim());
            let is_flag = || index > 0 && is_marked_pair(row.get_text(0), text);
            let is_marked_label = has_names && (is_flag() || is_marked_name(text));
            if is_subheader && (is_marked_label || has_private_mark(text)) {
                mark_column(header, index, collector);
            }
            let is_about_rows = !is_subheader || is_heading || name.is_empty();
            if is_about_rows && text != name && has_annotation_mark(text) {
                mark = Some(text.into());
            }
        }
        if let Some(mark) = mark {
            let description = describe_note(line_number, &mark, collector);
            collector.table_mark = Some(description.clone());
            self.set_pending_mark(row, description);
            if has_listed_word(BACK_REFERENCE_WORDS, &row.iter_values().join(" ")) {
                self.apply_footer(collector);
            }
        }
    }

    fn set_pending_mark(&mut self, row: &Row, description: String) {
        let follows_heading = self.pending_mark.as_ref().map(|mark| mark.starts_block);
        self.pending_mark = Some(PendingMark {
            description,
            line_number: row.line_number,
            starts_block: follows_heading
                .unwrap_or(row.blank_line_count > 0 || !self.has_observations),
        });
    }

    /// Applies the pending mark to all rows.
    pub fn apply_footer(&mut self, collector: &mut RowCollector) {
        if let Some(mark) = self.pending_mark.take() {
            collector.privacy.footer_mark = Some(mark.description);
        }
    }
}

/// Applies a mark in `text` to all rows, if the options omit its line. For formats without a header row.
pub fn check_omitted_note(line_number: u64, text: &str, collector: &mut RowCollector) {
    let options = collector.options;
    let is_omitted = options.skip_lines.contains(&line_number) || options.is_past_end(line_number);
    if is_omitted && has_annotation_mark(text) {
        collector.privacy.footer_mark = Some(describe_note(line_number, text, collector));
    }
}

fn mark_column(header: &Row, column_index: usize, collector: &mut RowCollector) {
    let name = header.get_text(column_index).trim();
    collector.privacy.hidden_columns.push(name.into());
}

fn describe_note(line_number: u64, text: &str, collector: &RowCollector) -> String {
    let location = collector.locations.describe_current_line(line_number);
    format!("{location} has the note {}", format_excerpt(text))
}

/// Finds a mark in a row of alternating names and values, as in `Public,no`.
fn find_marked_pair(row: &Row) -> Option<String> {
    let mut pairs = row.iter_values().tuples();
    let (name, value) = pairs.find(|(name, value)| is_marked_pair(name, value))?;
    Some(format!("{name:.60} {value:.60}"))
}

/// Whether `value` is a mark because of `name`.
fn is_marked_pair(name: &str, value: &str) -> bool {
    let role = match get_column_role(name) {
        // As in `Private position,Result`, both can be the titles of groups of columns.
        ColumnRole::PrivateValueOrFlag | ColumnRole::LocationFlag if !is_numeric(value) => {
            ColumnRole::AmbiguousFlag
        }
        role => role,
    };
    role.marks_row(value) && !has_annotation_mark(value)
}
