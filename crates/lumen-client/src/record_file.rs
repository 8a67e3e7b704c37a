//! Files in the framing of a record stream, read and written one entry at a time.

use std::io::{self, BufRead, ErrorKind, Write};

use bytes::Bytes;
use lumen_core::MAX_RECORD_BYTES;

/// Writes `entry` after its length.
pub fn write_entry(writer: &mut impl Write, entry: &[u8]) -> io::Result<()> {
    writer.write_all(&(entry.len() as u32).to_be_bytes())?;
    writer.write_all(entry)
}

/// Reads the next entry; `None` at the end of the file.
pub fn read_entry(reader: &mut impl BufRead) -> io::Result<Option<Bytes>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut read_exact = |buffer: &mut [u8]| {
        reader
            .read_exact(buffer)
            .map_err(|error| match error.kind() {
                ErrorKind::UnexpectedEof => io::Error::other("the file is truncated"),
                _ => error,
            })
    };
    let mut prefix = [0; 4];
    read_exact(&mut prefix)?;
    let length = u32::from_be_bytes(prefix) as usize;
    if length > MAX_RECORD_BYTES {
        return Err(io::Error::other(format!(
            "its length is {length} bytes, but the maximum is {MAX_RECORD_BYTES}"
        )));
    }
    let mut entry = vec![0; length];
    read_exact(&mut entry)?;
    Ok(Some(entry.into()))
}
