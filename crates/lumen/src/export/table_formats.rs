//! Selects the writer of a table's format.

use std::io::{BufRead, Write};

use lumen_core::{Record, append_to_record_stream};
use lumen_query::Columns;

use super::parquet_table::{self, Destination};
use super::table::ExportTable;
use super::{ExportFormat, csv_table, darwin_core, geojson};
use crate::client::types::RecordPage;

/// Encodes one page of a listing as a Parquet file.
pub(crate) fn encode_parquet_page(
    page: &RecordPage<&Record>,
    choice: Option<Columns>,
    copies_text: bool,
) -> Vec<u8> {
    let mut table = ExportTable::new(ExportFormat::Parquet, choice).expect("Parquet is a table");
    let (mut stream, mut content) = (Vec::new(), Vec::new());
    for record in &page.records {
        table.add_record(record);
        append_to_record_stream(&mut stream, record.bytes());
    }
    parquet_table::write_table(
        &table.limit_columns(),
        &stream[..],
        &mut content,
        Destination::ApiPage {
            copies_text,
            retractions: &page.retractions,
        },
    )
    .expect("valid records are written to memory");
    content
}

impl ExportTable {
    /// Writes the table of the record stream `records`, all of which were added.
    pub fn write_rows(
        &self,
        records: impl BufRead,
        output: &mut (impl Write + Send),
    ) -> anyhow::Result<()> {
        let table = &self.limit_columns();
        match self.format {
            ExportFormat::Parquet => {
                parquet_table::write_table(table, records, output, Destination::File)
            }
            ExportFormat::Dwca => darwin_core::write_archive(table, records, output),
            ExportFormat::Geojson => geojson::write_collection(table, records, output),
            _ => csv_table::write_table(table, records, output),
        }
    }
}
