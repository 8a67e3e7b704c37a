//! One row of a delimited file or a sheet.

use crate::columns::MAX_COLUMN_COUNT;
use crate::vocabulary::is_numeric;

#[derive(Clone, Copy, Debug)]
struct RowCell {
    /// The offset in [`Row::text`] after the cell.
    end_offset: u32,
    is_quoted: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Row {
    /// The line on which the row starts.
    pub line_number: u64,
    /// The blank lines directly above the row.
    pub blank_line_count: u64,
    /// Whether the file ends in this row.
    pub lacks_terminator: bool,
    /// The concatenated cells. What follows the last cell belongs to the next [`Self::end_cell`].
    pub text: String,
    cells: Vec<RowCell>,
}

impl Row {
    pub fn with_capacity(line_number: u64, text_bytes: usize) -> Self {
        Self {
            line_number,
            blank_line_count: 0,
            lacks_terminator: false,
            text: String::with_capacity(text_bytes),
            cells: Vec::with_capacity(32),
        }
    }

    /// All cells beyond the column limit become one, which bounds the memory and is refused later.
    pub fn end_cell(&mut self, is_quoted: bool) {
        self.cells.truncate(MAX_COLUMN_COUNT);
        self.cells.push(RowCell {
            end_offset: self.text.len() as u32,
            is_quoted,
        });
    }

    /// Returns a row on the same line whose cells are `texts`, without quotes.
    pub fn replace_texts<'a>(&self, texts: impl Iterator<Item = &'a str>) -> Self {
        let mut row = Self::with_capacity(self.line_number, self.text.len());
        row.blank_line_count = self.blank_line_count;
        for text in texts {
            row.text += text;
            row.end_cell(false);
        }
        row
    }

    /// Returns a copy that has `replacement` at `column_index`.
    pub fn replace_text(&self, column_index: usize, replacement: &str) -> Self {
        let mut texts = Vec::from_iter(self.iter_texts());
        texts[column_index] = replacement;
        self.replace_texts(texts.into_iter())
    }

    pub fn get_cell_count(&self) -> usize {
        self.cells.len()
    }

    /// The text at `column_index`, which is empty beyond the end of a short row.
    pub fn get_text(&self, column_index: usize) -> &str {
        let Some(cell) = self.cells.get(column_index) else {
            return "";
        };
        let previous_cell = self.cells[..column_index].last();
        let start_offset = previous_cell.map_or(0, |cell| cell.end_offset);
        &self.text[start_offset as usize..cell.end_offset as usize]
    }

    /// The text of each cell, and whether it was quoted.
    pub fn iter_cells(&self) -> impl Iterator<Item = (&str, bool)> + Clone {
        let cells = self.cells.iter().enumerate();
        cells.map(|(index, cell)| (self.get_text(index), cell.is_quoted))
    }

    pub fn iter_texts(&self) -> impl Iterator<Item = &str> + Clone {
        (0..self.cells.len()).map(|index| self.get_text(index))
    }

    /// The trimmed text of each cell that is not blank.
    pub fn iter_values(&self) -> impl Iterator<Item = &str> + Clone {
        let texts = self.iter_texts().map(str::trim);
        texts.filter(|text| !text.is_empty())
    }

    pub fn count_values(&self) -> usize {
        self.iter_values().count()
    }

    pub fn get_first_value(&self) -> &str {
        self.iter_values().next().unwrap_or_default()
    }

    pub fn has_numbers(&self) -> bool {
        self.iter_values().any(is_numeric)
    }

    pub fn is_blank_at(&self, column_index: usize) -> bool {
        self.get_text(column_index).trim().is_empty()
    }

    /// The number of cells, without trailing blank ones.
    pub fn get_width(&self) -> usize {
        let last_index = (0..self.cells.len()).rfind(|&index| !self.is_blank_at(index));
        last_index.map_or(0, |index| index + 1)
    }

    /// Whether this row and `next_row` are the two parts of a row with an unquoted line break.
    pub fn is_continued_by(&self, next_row: &Self, column_count: usize) -> bool {
        let cell_counts = [self, next_row].map(Self::get_cell_count);
        cell_counts[0] + cell_counts[1] == column_count + 1
            && cell_counts[0] < column_count
            && cell_counts[1] < column_count
    }
}
