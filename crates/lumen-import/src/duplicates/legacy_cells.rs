//! Recognizes the records in which release 0.2.0 published workbook cells with another text.

use std::borrow::Cow;

use bytes::Bytes;
use lumen_query::{Members, encode_object};

/// The column name and the legacy text of each such cell, by table index and line number.
pub type LegacyCells = foldhash::HashMap<(usize, u64), Vec<(Box<str>, Box<str>)>>;

/// Returns `payload` with the texts of `cells` in those columns that it has.
pub fn replace_cells(payload: &[u8], cells: &[(Box<str>, Box<str>)]) -> Option<Bytes> {
    let members = Members::from_payload(payload)?;
    let mut texts = Vec::from_iter(members.iter_cells());
    for (name, text) in &mut texts {
        if let Some((_, legacy_text)) = cells.iter().find(|cell| *cell.0 == **name) {
            *text = Cow::Borrowed(legacy_text);
        }
    }
    Some(encode_object(texts.iter().map(|(name, text)| (*name, text.as_ref()))).into())
}
