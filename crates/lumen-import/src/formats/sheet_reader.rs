//! Assembles the cells of a sheet into the rows that it displays.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::BufReader;

use anyhow::ensure;
use calamine::XlsxCellReader;

use super::cell_text::{CellFormatter, DateSystem, format_stored_value};
use super::colors::{BLACK, WHITE};
use super::lines::MAX_ROW_BYTES;
use super::row::Row;
use super::sheet_scan::SheetScan;
use crate::columns::MAX_COLUMN_COUNT;

type CellReader<'a, 'file> = XlsxCellReader<'a, BufReader<&'file File>>;

/// What the text of a cell does not tell.
#[derive(Clone, Default, PartialEq)]
pub struct CellAnomaly {
    /// Why the cell must not be published. Its text then serves only to recognize the layout.
    pub error: Option<String>,
    pub is_invisible: bool,
    /// The text with the label that the format adds to it, as in `7 g`.
    pub labeled_text: Option<String>,
    /// The value, if the format displays another text.
    pub stored_text: Option<String>,
}

#[derive(Clone, Default)]
struct SheetCell {
    text: String,
    anomaly: CellAnomaly,
}

pub struct SheetRow {
    pub row: Row,
    /// By column index.
    pub anomalies: Vec<(usize, CellAnomaly)>,
}

pub struct SheetReader<'a, 'file> {
    cells: CellReader<'a, 'file>,
    pub scan: &'a SheetScan,
    date_system: DateSystem,
    /// By style ID.
    formatters: HashMap<usize, CellFormatter>,
    /// By style ID and column index, whether a conditional format hides cells because of that style.
    conditional_hiding: foldhash::HashMap<(usize, u32), bool>,
    /// The first cell of the next row, with its row and column index.
    next_cell: Option<(u32, u32, SheetCell)>,
    is_at_end: bool,
    /// By first column, the last position and the content of the merged cells in the current row.
    merged_cells: BTreeMap<u32, ((u32, u32), SheetCell)>,
    next_row_index: u32,
    previous_row_number: u64,
}

impl<'a, 'file> SheetReader<'a, 'file> {
    pub fn new(cells: CellReader<'a, 'file>, scan: &'a SheetScan, date_system: DateSystem) -> Self {
        Self {
            cells,
            scan,
            date_system,
            formatters: HashMap::new(),
            conditional_hiding: Default::default(),
            next_cell: None,
            is_at_end: false,
            merged_cells: BTreeMap::new(),
            next_row_index: 0,
            previous_row_number: 0,
        }
    }

    /// Reads the next row that is not blank.
    pub fn read_row(&mut self) -> anyhow::Result<Option<SheetRow>> {
        while let Some((row_index, mut cells)) = self.read_stored_row()? {
            if !self.apply_merges(row_index, &mut cells)? {
                continue;
            }
            let mut row = Row::with_capacity(u64::from(row_index) + 1, 256);
            row.blank_line_count = row.line_number - self.previous_row_number - 1;
            self.previous_row_number = row.line_number;
            let mut anomalies = Vec::new();
            for (column_index, cell) in cells.into_iter().enumerate() {
                row.text.push_str(&cell.text);
                row.end_cell(false);
                if cell.anomaly != CellAnomaly::default() {
                    anomalies.push((column_index, cell.anomaly));
                }
            }
            check_row_size(row.line_number, row.text.len())?;
            return Ok(Some(SheetRow { row, anomalies }));
        }
        Ok(None)
    }

    fn read_stored_row(&mut self) -> anyhow::Result<Option<(u32, Vec<SheetCell>)>> {
        self.read_next_cell()?;
        let Some((row_index, ..)) = self.next_cell else {
            return Ok(None);
        };
        let is_in_order = (self.next_row_index..u32::MAX).contains(&row_index);
        ensure!(is_in_order, "the rows are not in order");
        let row_number = u64::from(row_index) + 1;
        let (mut cells, mut text_bytes) = (Vec::new(), 0);
        while let Some((_, column_index, cell)) = self.next_cell.take_if(|it| it.0 == row_index) {
            ensure!(
                (cells.len()..MAX_COLUMN_COUNT).contains(&(column_index as usize)),
                "row {row_number} has cells out of order, or beyond the maximum of {MAX_COLUMN_COUNT} columns"
            );
            text_bytes +=
                cell.text.len() + cell.anomaly.stored_text.as_ref().map_or(0, String::len);
            check_row_size(row_number, text_bytes)?;
            cells.resize_with(column_index as usize, SheetCell::default);
            cells.push(cell);
            self.read_next_cell()?;
        }
        Ok(Some((row_index, cells)))
    }

    /// Gives a merged cell its value in the first column of each of its rows, and removes the values
    /// that it covers. Returns whether any stored value of the row is displayed.
    fn apply_merges(&mut self, row_index: u32, cells: &mut Vec<SheetCell>) -> anyhow::Result<bool> {
        let first_index = std::mem::replace(&mut self.next_row_index, row_index + 1);
        self.merged_cells.retain(|_, (end, _)| end.0 >= row_index);
        let mut displayed_count = cells.iter().filter(|cell| !cell.text.is_empty()).count();
        let starts = (first_index, 0)..(row_index + 1, 0);
        for (start, &end) in self.scan.merged_ranges.range(starts) {
            if end.0 >= row_index && (start.1 as usize) < MAX_COLUMN_COUNT {
                let cell = cells.get(start.1 as usize).filter(|_| start.0 == row_index);
                let cell = cell.cloned().unwrap_or_default();
                displayed_count += usize::from(!cell.text.is_empty());
                self.merged_cells.insert(start.1, (end, cell));
            }
        }
        let mut min_column_index = 0;
        for (&first_index, (end, content)) in &self.merged_cells {
            let (first_index, end_index) = (first_index as usize, end.1 as usize + 1);
            ensure!(
                first_index >= min_column_index,
                "row {} has overlapping merged cells",
                row_index + 1
            );
            min_column_index = end_index;
            if !content.text.is_empty() && cells.len() <= first_index {
                cells.resize_with(first_index + 1, SheetCell::default);
            }
            let mut displayed_cell = content.clone();
            for cell in cells.iter_mut().take(end_index).skip(first_index) {
                displayed_count -= usize::from(!cell.text.is_empty());
                *cell = std::mem::take(&mut displayed_cell);
            }
        }
        Ok(displayed_count > 0)
    }

    /// Fills `next_cell` with a cell that is not blank, unless the sheet has ended.
    fn read_next_cell(&mut self) -> anyhow::Result<()> {
        while self.next_cell.is_none() && !self.is_at_end {
            let Some((cell, style_id)) = self.cells.next_cell_with_style_id()? else {
                self.is_at_end = true;
                break;
            };
            let styles = self.cells.styles();
            let formatter =
                (self.formatters.entry(style_id.min(styles.len()))).or_insert_with(|| {
                    let mut formatter = CellFormatter::new(styles.get(style_id), self.date_system);
                    if let Some(&color) = self.scan.gradient_colors.get(&style_id) {
                        formatter.background_color = color;
                    }
                    formatter
                });
            let (value, position) = (cell.get_value(), cell.get_position());
            let (row_index, column_index) = position;
            let stored_text = format_stored_value(value);
            if stored_text.trim().is_empty() {
                continue;
            }
            let series = self.scan.time_series.get(&column_index).copied();
            let result = formatter.format_value(value, &series.unwrap_or_default());
            let ((text, labeled_text), error) = match result {
                Ok(texts) => (texts, None),
                Err(error) => ((stored_text.clone(), None), Some(error.to_string())),
            };
            // A format that hides a cell without a style makes its whole column private instead.
            let can_be_hidden = || {
                self.scan.conditional_formats.iter().any(|(range, style)| {
                    range.columns.contains(&column_index)
                        && style.hides_cell(formatter.font_color, formatter.background_color)
                        && !style.hides_cell(BLACK, WHITE)
                })
            };
            let run_colors = self.scan.run_colors.get(&position);
            let run_colors = run_colors.map_or(&[][..], |colors| colors);
            let anomaly = CellAnomaly {
                error,
                is_invisible: formatter.is_invisible(value, run_colors)
                    || *(self.conditional_hiding.entry((style_id, column_index)))
                        .or_insert_with(can_be_hidden),
                labeled_text,
                stored_text: (stored_text != text).then_some(stored_text),
            };
            if !text.trim().is_empty() {
                self.next_cell = Some((row_index, column_index, SheetCell { text, anomaly }));
            }
        }
        Ok(())
    }
}

fn check_row_size(row_number: u64, text_bytes: usize) -> anyhow::Result<()> {
    ensure!(
        text_bytes <= MAX_ROW_BYTES,
        "row {row_number} exceeds the maximum of {MAX_ROW_BYTES} bytes"
    );
    Ok(())
}
