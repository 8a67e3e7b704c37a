//! The author column. The batches of one stream share a table, so most keys are sent only once.

use foldhash::HashMap;
use lumen_core::PublicKey;

use super::{MAX_RECORD_COUNT, append_value, check_limit, take_value};
use crate::NetError;

/// A reference then takes at most 2 bytes. Frequent authors appear early, and later ones are not added.
const MAX_TABLE_LENGTH: usize = (1 << 14) - 1;

/// Encodes the authors of consecutive batches.
#[derive(Default)]
pub struct AuthorEncoder {
    /// The index of each key in the table, plus 1.
    references: HashMap<PublicKey, usize>,
}

impl AuthorEncoder {
    /// The results must be decoded in this order, by one [`AuthorDecoder`].
    pub fn encode_authors(&mut self, authors: &[PublicKey]) -> Vec<u8> {
        let mut output = Vec::new();
        let continues_table = !self.references.is_empty();
        append_value(
            &mut output,
            &(authors.len() << 1 | usize::from(continues_table)),
        );
        for author in authors {
            let reference = self.references.get(author).copied().unwrap_or(0);
            append_value(&mut output, &reference);
            if reference == 0 {
                output.extend_from_slice(&author.0);
                if self.references.len() < MAX_TABLE_LENGTH {
                    self.references.insert(*author, self.references.len() + 1);
                }
            }
        }
        output
    }
}

/// Decodes the authors of consecutive batches.
#[derive(Default)]
pub struct AuthorDecoder {
    table: Vec<PublicKey>,
}

impl AuthorDecoder {
    /// Removes the author column from the start of `batch`, and returns the author of each record.
    pub fn take_authors(&mut self, batch: &mut &[u8]) -> Result<Vec<PublicKey>, NetError> {
        let header: usize = take_value(batch)?;
        let (record_count, continues_table) = (header >> 1, header & 1 == 1);
        check_limit("record_count", record_count, MAX_RECORD_COUNT)?;
        if !continues_table {
            self.table.clear();
        }
        let take_author = |_| {
            let reference: usize = take_value(batch)?;
            check_limit("author_reference", reference, self.table.len())?;
            if let Some(index) = reference.checked_sub(1) {
                return Ok(self.table[index]);
            }
            let author = PublicKey(take_value(batch)?);
            if self.table.len() < MAX_TABLE_LENGTH {
                self.table.push(author);
            }
            Ok(author)
        };
        (0..record_count).map(take_author).collect()
    }
}
