//! Decides which rows and columns the comments, merged marks and hidden parts of a sheet concern.

use std::collections::BTreeMap;

use super::colors::{BLACK, WHITE};
use super::layout::Layout;
use super::row::Row;
use super::sheet_scan::{MAX_ROW_COUNT, SheetScan};
use super::table::ROW_LABEL_COLUMN;
use crate::privacy::is_marked_name;
use crate::rows::RowCollector;

/// Marks the table and its columns. Returns the mark of each row with a comment, by row index.
pub fn apply_sheet_marks<'a>(
    scan: &'a SheetScan,
    layout: &Layout,
    collector: &mut RowCollector,
) -> BTreeMap<u32, &'a String> {
    let (header, options) = (&layout.header, collector.options);
    let header_index = header.line_number as u32 - 1;
    let get_end = |start: (u32, u32)| *scan.merged_ranges.get(&start).unwrap_or(&start);
    let mut column_ranges = scan.hidden_columns.clone();
    for (range, style) in &scan.conditional_formats {
        let is_omitted = options.is_past_end(u64::from(*range.rows.start()) + 1);
        if style.hides_cell(BLACK, WHITE) && *range.rows.end() > header_index && !is_omitted {
            column_ranges.push(range.columns.clone());
        }
    }
    let mut last_header_index = header_index;
    let is_skipped = |row: &&Row| options.skip_lines.contains(&row.line_number);
    for row in layout.sample.iter().take_while(is_skipped) {
        last_header_index = row.line_number as u32 - 1;
        let starts = (last_header_index, 0)..=(last_header_index, u32::MAX);
        for (start, end) in scan.merged_ranges.range(starts) {
            let is_marked = is_marked_name(row.get_text(start.1 as usize));
            column_ranges.extend(is_marked.then_some(start.1..=end.1));
        }
    }
    let (mut row_marks, mut next_row_index) = (BTreeMap::new(), 0);
    for (&(row_index, column_index), mark) in &scan.marked_comments {
        let end = get_end((row_index, column_index));
        let has_no_name = header.is_blank_at(column_index as usize);
        let is_row_label = column_index == 0 && row_index > last_header_index;
        if row_index < header_index
            || has_no_name && !is_row_label
            || scan.blank_marked_rows.contains(&row_index)
        {
            collector.table_mark = Some(mark.clone());
        } else if row_index <= last_header_index {
            column_ranges.push(column_index..=end.1);
        }
        for index in row_index.max(next_row_index)..=end.0.min(MAX_ROW_COUNT) {
            row_marks.insert(index, mark);
            next_row_index = index + 1;
        }
    }
    let is_hidden = |index: &u32| column_ranges.iter().any(|range| range.contains(index));
    let indexes = (0..header.get_width() as u32).filter(is_hidden);
    let names = indexes.map(|index| get_column_name(layout, index as usize).into());
    collector.privacy.hidden_columns = names.collect();
    row_marks
}

pub fn get_column_name(layout: &Layout, column_index: usize) -> &str {
    match layout.header.get_text(column_index).trim() {
        "" if column_index == 0 => ROW_LABEL_COLUMN,
        name => name,
    }
}
