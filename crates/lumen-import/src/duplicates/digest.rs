//! The identity of a row, by which an import recognizes it among published records.

use lumen_core::Timestamp;

use super::comparable_row::ComparableRow;
use super::time_readings::detect_date_order;
use crate::DateOrder;

/// A value of [`ComparableRow::exact_hash`].
pub type RowDigest = u64;

/// An earlier record of the author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublishedRow {
    pub digest: RowDigest,
    pub timestamp: Timestamp,
}

/// The order of day and month in each column of a file, or of the published rows.
#[derive(Default)]
pub struct DateOrders {
    /// `None` for a column that has both orders.
    columns: foldhash::HashMap<u64, Option<DateOrder>>,
    /// Applies to the columns in which no date decides the order.
    default_order: Option<DateOrder>,
}

impl DateOrders {
    pub fn new(default_order: Option<DateOrder>) -> Self {
        Self {
            default_order,
            ..Self::default()
        }
    }

    pub fn add_row(&mut self, row: &ComparableRow) {
        for cell in &row.cells {
            if let Some(order) = detect_date_order(cell.text.trim()) {
                self.add_order(cell.column, order);
            }
        }
    }

    pub fn add_order(&mut self, column: u64, order: DateOrder) {
        let entry = self.columns.entry(column).or_insert(Some(order));
        entry.take_if(|earlier_order| *earlier_order != order);
    }

    pub fn get_order(&self, column: u64) -> Option<DateOrder> {
        *self.columns.get(&column).unwrap_or(&self.default_order)
    }
}
