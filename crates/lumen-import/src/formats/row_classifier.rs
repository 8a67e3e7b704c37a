//! Recognizes rows below the header that are no observations: totals, footers and further tables.

use itertools::Itertools;

use super::column_totals::ColumnTotals;
use super::delimited::{SEPARATORS, spans_rows};
use super::layout::{Layout, SAMPLE_ROW_COUNT, has_column_names, infer_cell_count};
use super::row::Row;

use crate::columns::get_column_role;
use crate::row_errors::SuspiciousRow;
use crate::vocabulary::{
    has_listed_word, is_listed, is_missing_value, is_numeric, is_observation_column, split_words,
};

const TOTAL_LABELS: &str = "total totals subtotal sum totaal subtotaal summe gesamt ergebnis \
    gesamtergebnis insgesamt totale totaux somme suma summa totalt razem average итого всего 合計 合计";
/// A summary row has one of these in its label, as in `Total birds`.
const SUMMARY_WORDS: &str = "total* totaal* subtotal* sum summe gesamt* mean average avg median gemiddeld* \
    mittelwert moyenne mediaan mediane promedio medel medelv* gjennomsnitt durchschnitt srednia yhteensa celkem \
    osszesen toplam soma som overall";
/// These are also epithets and first names, so they count only as a whole label.
const STATISTIC_LABELS: &str = "max min maximum minimum highest lowest sd stdev stddev variance";
/// A note starts with one of these.
const NOTE_WORDS: &str = "export* generated created printed downloaded source note notes copyright page end eof \
    last legend rows row records bron quelle erstellt geexporteerd fuente";
const MIN_COMPLETE_ROWS_PER_SHORT_ROW: usize = 4;
const MIN_WORDS_IN_NOTE: usize = 4;
/// A note is split at its commas.
const MAX_VALUES_IN_NOTE: usize = 4;
/// In a table whose other rows all have this many values, a row with one is a heading or a note.
const MIN_VALUES_IN_DENSE_ROW: usize = 3;
/// Bounds the memory for a table whose labels are all distinct.
const MAX_LABEL_COUNT: usize = 4096;

/// Whether `label` names a total or a statistic.
fn has_summary_label(label: &str) -> bool {
    is_listed(STATISTIC_LABELS, &split_words(label).concat())
        || has_listed_word(SUMMARY_WORDS, label)
}

#[derive(Clone, Copy, Default)]
struct ColumnProfile {
    number_count: usize,
    text_count: usize,
}

/// What some observations of a table have in common.
#[derive(Default)]
struct Profile {
    columns: Vec<ColumnProfile>,
    row_count: usize,
    /// The rows with a blank line above them.
    spaced_count: usize,
    /// The rows with fewer cells than the header.
    short_count: usize,
    min_value_count: Option<usize>,
}

impl Profile {
    fn from_rows<'a>(rows: impl Iterator<Item = &'a Row>, header_width: usize) -> Self {
        let mut profile = Self::default();
        rows.for_each(|row| profile.add_row(row, header_width));
        profile
    }

    fn add_row(&mut self, row: &Row, header_width: usize) {
        self.columns.resize(header_width, ColumnProfile::default());
        for (column, (text, _)) in self.columns.iter_mut().zip(row.iter_cells()) {
            if is_numeric(text) {
                column.number_count += 1;
            } else if !is_missing_value(text) {
                column.text_count += 1;
            }
        }
        let min_count = self.min_value_count.unwrap_or(usize::MAX);
        self.min_value_count = Some(min_count.min(row.count_values()));
        self.row_count += 1;
        self.spaced_count += usize::from(row.blank_line_count > 0);
        self.short_count += usize::from(row.get_cell_count() < header_width);
    }

    /// Whether a value of `row` is of another type than its column, or `row` fits the columns too if
    /// two adjacent cells are joined.
    fn may_have_shifted_values(&self, row: &Row) -> bool {
        let texts = Vec::from_iter(row.iter_cells().take(row.get_width()).map(|cell| cell.0));
        let get_column = |index: usize| self.columns.get(index).copied().unwrap_or_default();
        // The values in the column of the type of `text`, and those of the other type.
        let count_types = |index: usize, text: &str| {
            let column = get_column(index);
            match is_numeric(text) {
                _ if is_missing_value(text) => (1, 0),
                true => (column.number_count, column.text_count),
                false => (column.text_count, column.number_count),
            }
        };
        let can_join = |index: usize| {
            let (left, right) = (texts[index - 1], texts[index]);
            let is_value = get_column(index - 1).text_count > 0
                || !is_numeric(left)
                || right.is_empty()
                || right.starts_with(' ')
                || left.trim().parse::<i64>().is_ok() && right.starts_with(char::is_numeric);
            // As in `Heron,3`, unless the column of the last value can be blank.
            let is_word_and_number = left.ends_with(char::is_alphabetic)
                && !right.starts_with(' ')
                && is_numeric(right)
                && get_column(texts.len() - 1).number_count == self.row_count;
            is_value
                && !is_word_and_number
                && (index + 1..texts.len())
                    .all(|index| !matches!(count_types(index - 1, texts[index]), (0, 1..)))
        };
        // Each further surplus cell could shift the values by one more column.
        row.get_cell_count() > self.columns.len() + 1
            || (0..texts.len()).any(|index| count_types(index, texts[index]).0 == 0)
            || (1..texts.len()).any(can_join)
    }

    /// Counts the cells of `row` that have text in a column of numbers.
    fn count_misplaced_texts(&self, row: &Row) -> usize {
        let is_misplaced = |(column, text): &(&ColumnProfile, &str)| {
            let is_numeric_column = column.number_count > 0 && column.text_count == 0;
            is_numeric_column && !is_missing_value(text) && !is_numeric(text)
        };
        let cells = self.columns.iter().zip(row.iter_texts());
        cells.filter(is_misplaced).count()
    }
}

fn has_note_text(row: &Row) -> bool {
    let text = row.get_first_value();
    text.starts_with(['#', '*', '©', '(', '/'])
        || text.contains(": ")
        || text.ends_with(':')
        || row.count_values() == 1 && text.split_whitespace().count() >= MIN_WORDS_IN_NOTE
        || (split_words(text).first()).is_some_and(|word| is_listed(NOTE_WORDS, word))
}

pub struct RowClassifier {
    header: Row,
    width: usize,
    /// The cells of a complete row, with trailing blank ones.
    cell_count: usize,
    /// `None` for a sheet.
    separator: Option<char>,
    /// The sampled rows after the first one, which is judged by them.
    later_rows: Option<Profile>,
    earlier_rows: Profile,
    /// The sampled rows with `cell_count` cells.
    regular_rows: Profile,
    total_labels: foldhash::HashSet<&'static str>,
    /// The first text of each earlier observation, such as the observer `Max`.
    earlier_labels: foldhash::HashSet<Box<str>>,
    totals: ColumnTotals,
    follows_other_header: bool,
    /// See [`MIN_VALUES_IN_DENSE_ROW`].
    is_dense: bool,
    /// Whether a short row needs a confirmation, because it may lack another cell than the last.
    expects_complete_rows: bool,
}

impl RowClassifier {
    pub fn new(layout: &Layout, separator: Option<char>) -> Self {
        let width = layout.header.get_width();
        let mut value_counts = layout.sample.iter().map(Row::count_values);
        let dense_count = value_counts.clone().filter(|&count| count > 1).count();
        let cell_count = infer_cell_count(layout.sample.iter(), layout.header.get_cell_count());
        let later_rows = Profile::from_rows(layout.sample.iter().skip(1), width);
        let regular_rows = (layout.sample.iter()).filter(|row| row.get_cell_count() == cell_count);
        let is_sparse = |count| (2..MIN_VALUES_IN_DENSE_ROW).contains(&count);
        let (short_rows, complete_rows): (Vec<_>, Vec<_>) =
            (layout.sample.iter()).partition(|row| row.get_cell_count() < width);
        // Some writers omit the blank cells at the end of a row. A flag must not move in any case.
        let expects_complete_rows = MIN_COMPLETE_ROWS_PER_SHORT_ROW * short_rows.len()
            <= complete_rows.len()
            && (complete_rows.iter().any(|row| row.get_width() < width)
                || (layout.header.iter_values()).any(|name| get_column_role(name).is_flag()));
        Self {
            expects_complete_rows,
            header: layout.header.clone(),
            width,
            cell_count,
            total_labels: TOTAL_LABELS.split(' ').collect(),
            earlier_labels: Default::default(),
            totals: ColumnTotals::new(&layout.sample, width),
            regular_rows: Profile::from_rows(regular_rows, width),
            separator,
            later_rows: Some(later_rows),
            earlier_rows: Profile::default(),
            follows_other_header: false,
            is_dense: dense_count > (layout.sample.len() / 2).max(1)
                && !value_counts.any(is_sparse),
        }
    }

    /// Takes each row in order. The result completes "the row looks like". `is_confirmed` says that
    /// the user has declared the row an observation.
    pub fn describe_suspicious_row(
        &mut self,
        row: &Row,
        next_row: Option<&Row>,
        is_confirmed: bool,
    ) -> Option<&'static str> {
        let is_units = self.later_rows.take().is_some_and(|later_rows| {
            !row.has_numbers() && later_rows.count_misplaced_texts(row) > 0
                || has_column_names(row) && !has_column_names(&self.header)
        });
        let follows_header = self.follows_other_header;
        let description = self
            .describe_label(row)
            .or(is_units.then_some("units, or the real header (see --header-line)"))
            .or(follows_header.then_some("the first row of another table"))
            .or_else(|| self.describe_deviation(row, next_row))
            .or_else(|| self.describe_syntax(row, next_row))
            .filter(|_| !is_confirmed);
        self.expects_complete_rows &= !is_confirmed || row.get_cell_count() >= self.width;
        self.follows_other_header = description == Some(SuspiciousRow::OTHER_HEADER);
        if description.is_some() {
            return description;
        } else if self.earlier_rows.row_count < SAMPLE_ROW_COUNT {
            self.earlier_rows.add_row(row, self.width);
        }
        if self.earlier_labels.len() < MAX_LABEL_COUNT
            && let Some(label) = row.iter_values().find(|it| !is_numeric(it))
            && !self.earlier_labels.contains(label)
        {
            self.earlier_labels.insert(label.into());
        }
        self.totals.add_row(row);
        None
    }

    fn describe_label(&self, row: &Row) -> Option<&'static str> {
        let first_value = row.iter_values().next()?;
        let label = first_value.trim_end_matches([':', ' ']).to_lowercase();
        let is_name = |(value, name): (&str, &str)| value.eq_ignore_ascii_case(name);
        let is_rule =
            |value: &str| value.len() > 2 && value.bytes().all(|byte| b"-=_*:+ ".contains(&byte));
        let label = label.trim_start_matches("grand ");
        let mut pairs = row.iter_values().zip(self.header.iter_values());
        if self.total_labels.contains(label) {
            Some("a total")
        } else if first_value.starts_with("```") {
            Some("the end of a Markdown code block")
        } else if pairs.all(is_name) && row.get_width() == self.width {
            Some("a repeated header")
        } else if row.iter_values().all(is_rule)
            || self.width > 1 && row.iter_values().all(is_missing_value)
        {
            Some("a placeholder without values")
        } else {
            None
        }
    }

    fn describe_deviation(&self, row: &Row, next_row: Option<&Row>) -> Option<&'static str> {
        let profile = &self.earlier_rows;
        // A blank line matters only if most rows have none above them.
        let is_compact = 2 * profile.spaced_count < profile.row_count;
        let starts_block = is_compact && row.blank_line_count > 0;
        let ends_block = next_row.is_none_or(|it| is_compact && it.blank_line_count > 0);
        let (is_at_boundary, value_count) = (starts_block || ends_block, row.count_values());
        let is_sparser = Some(value_count) < profile.min_value_count;
        let has_numbers = row.has_numbers();
        let misplaced_count = match has_numbers && !is_at_boundary {
            true => 0,
            false => profile.count_misplaced_texts(row),
        };
        let is_unusual = is_sparser || misplaced_count > 0;
        if !(is_at_boundary || is_unusual || value_count == 1) || value_count == 0 {
            return None;
        }
        let is_name = |value: &str| !value.contains(' ') && is_observation_column(value);
        let has_names = has_column_names(row) || starts_block && row.iter_values().any(is_name);
        let header_evidence = misplaced_count + usize::from(starts_block) + usize::from(has_names);
        let has_labels = |column: &ColumnProfile| column.text_count == profile.row_count;
        let is_total = match row.iter_values().filter(|it| !is_numeric(it)).at_most_one() {
            Ok(Some(label)) => {
                (is_at_boundary && !self.earlier_labels.contains(label) || is_sparser)
                    && has_summary_label(label)
            }
            Ok(None) => is_at_boundary && is_sparser && profile.columns.iter().any(has_labels),
            Err(_) => false,
        };
        let is_note = if value_count == 1 && self.width > 1 {
            self.is_dense || starts_block && is_sparser || misplaced_count > 0 || has_note_text(row)
        } else {
            (is_at_boundary && is_unusual || starts_block && ends_block)
                && value_count <= MAX_VALUES_IN_NOTE
                && has_note_text(row)
        };
        let is_first_short_row = profile.short_count == 0 && row.get_cell_count() < self.width;
        if !has_numbers && value_count > 1 && header_evidence >= 2 {
            Some(SuspiciousRow::OTHER_HEADER)
        } else if has_numbers && is_total
            || is_at_boundary && self.totals.is_summary(row, is_sparser)
        {
            Some("a total")
        } else {
            let starts_short_rows = starts_block && is_first_short_row && self.separator.is_some();
            (is_note || starts_short_rows).then_some(SuspiciousRow::NOTE)
        }
    }

    /// Finds rows that were split or merged.
    fn describe_syntax(&self, row: &Row, next_row: Option<&Row>) -> Option<&'static str> {
        let separator = self.separator?;
        let boundaries = [separator, '\r', '\n'];
        let is_merged = |(text, is_quoted): (&str, bool)| {
            is_quoted
                && text.starts_with(boundaries)
                && text.ends_with(boundaries)
                && spans_rows(text, separator, self.width)
        };
        let are_rows_complete =
            self.earlier_rows.short_count == 0 && self.earlier_rows.row_count > 0;
        let is_complete_with =
            |other| other != separator && row.text.matches(other).count() + 1 >= self.width;
        if row.get_cell_count() > self.cell_count
            && row.get_width() <= self.width
            && self.regular_rows.may_have_shifted_values(row)
        {
            Some(SuspiciousRow::SURPLUS_CELL)
        } else if row.get_cell_count() < self.width && SEPARATORS.into_iter().any(is_complete_with)
        {
            Some(SuspiciousRow::OTHER_SEPARATOR)
        } else if row.iter_cells().any(is_merged) {
            Some(SuspiciousRow::MERGED_ROWS)
        } else if are_rows_complete
            && next_row.is_some_and(|next_row| row.is_continued_by(next_row, self.width))
        {
            Some(SuspiciousRow::SPLIT_ROW)
        } else if row.get_cell_count() >= self.width {
            None
        } else if row.lacks_terminator && are_rows_complete && self.earlier_rows.row_count > 1 {
            Some(SuspiciousRow::TRUNCATED_ROW)
        } else if self.expects_complete_rows {
            Some(SuspiciousRow::MISSING_CELL)
        } else {
            None
        }
    }
}
