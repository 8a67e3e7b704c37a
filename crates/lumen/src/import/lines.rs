//! Decoded, numbered lines of bounded length.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, bail, ensure};
use encoding_rs::{Decoder, DecoderResult, Encoding};

/// The longest row in a file. It exceeds the largest payload, because columns can be dropped.
pub(super) const MAX_ROW_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 64 << 10;

/// Splits text at LF, CRLF and CR.
pub(super) struct LineReader<'a> {
    source: BufReader<Box<dyn Read + 'a>>,
    decoder: Decoder,
    text: String,
    /// The offset of the next line in `text`.
    offset: usize,
    is_at_end: bool,
    /// Whether undecodable bytes follow `text`.
    is_malformed: bool,
    line_number: u64,
}

impl<'a> LineReader<'a> {
    /// A byte order mark overrides `encoding`.
    pub fn new(source: impl Read + 'a, encoding: &'static Encoding) -> Self {
        Self {
            source: BufReader::with_capacity(READ_BYTES, Box::new(source)),
            decoder: encoding.new_decoder(),
            text: String::new(),
            offset: 0,
            is_at_end: false,
            is_malformed: false,
            line_number: 0,
        }
    }

    /// Returns the next line's number and its text with the terminator.
    pub fn read_line(&mut self) -> anyhow::Result<Option<(u64, &str)>> {
        self.line_number += 1;
        let line_number = self.line_number;
        let length = loop {
            let remainder = &self.text.as_bytes()[self.offset..];
            let end = remainder
                .iter()
                .position(|byte| matches!(byte, b'\n' | b'\r'))
                .unwrap_or(remainder.len());
            ensure!(
                end <= MAX_ROW_BYTES,
                "line {line_number} exceeds the maximum of {MAX_ROW_BYTES} bytes"
            );
            match remainder[end..] {
                [b'\r', b'\n', ..] => break end + 2,
                [b'\r'] if !self.is_at_end && !self.is_malformed => self.decode_block()?,
                [_, ..] => break end + 1,
                [] if self.is_malformed => bail!(
                    "line {line_number} is not valid {}: save the file as UTF-8 (in Excel, \"CSV UTF-8\"), or convert it with iconv",
                    self.decoder.encoding().name()
                ),
                [] if self.is_at_end => break end,
                [] => self.decode_block()?,
            }
        };
        let line = &self.text[self.offset..][..length];
        self.offset += length;
        Ok((length > 0).then_some((line_number, line)))
    }

    fn decode_block(&mut self) -> anyhow::Result<()> {
        self.text.drain(..std::mem::take(&mut self.offset));
        let block = self.source.fill_buf()?;
        self.is_at_end = block.is_empty();
        let max_length = self
            .decoder
            .max_utf8_buffer_length_without_replacement(block.len());
        self.text
            .reserve(max_length.context("the decoded length overflows")?);
        let (result, read_bytes) = self.decoder.decode_to_string_without_replacement(
            block,
            &mut self.text,
            self.is_at_end,
        );
        self.is_malformed = matches!(result, DecoderResult::Malformed(..));
        self.source.consume(read_bytes);
        Ok(())
    }
}
