//! Decoded, numbered lines of bounded length.

use std::io::{self, BufRead, BufReader, Read};

use anyhow::{Context, bail, ensure};
use encoding_rs::{Decoder, DecoderResult, Encoding};

/// The longest row in a file. It exceeds the largest payload, because columns can be dropped.
pub const MAX_ROW_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 64 << 10;

/// A separator or a line terminator that an archive declares.
pub type Delimiter = arrayvec::ArrayString<16>;

/// Splits text at its line terminator. A lone CR in a file with LF or CRLF is part of its line.
pub struct LineReader<'a> {
    source: BufReader<Box<dyn Read + 'a>>,
    decoder: Decoder,
    text: String,
    /// The offset of the next line in `text`.
    offset: usize,
    is_at_end: bool,
    /// Whether undecodable bytes follow `text`.
    is_malformed: bool,
    line_number: u64,
    /// `None` for any of LF, CRLF and CR.
    terminator: Option<Delimiter>,
}

impl<'a> LineReader<'a> {
    /// A byte order mark overrides `encoding`. `declared_terminator` applies if the text has it.
    pub fn new(
        source: impl Read + 'a,
        encoding: &'static Encoding,
        declared_terminator: Option<Delimiter>,
    ) -> Self {
        Self {
            source: BufReader::with_capacity(READ_BYTES, Box::new(source)),
            decoder: encoding.new_decoder(),
            text: String::new(),
            offset: 0,
            is_at_end: false,
            is_malformed: false,
            line_number: 0,
            terminator: declared_terminator,
        }
    }

    /// The number of the line that was read last.
    pub fn get_line_number(&self) -> u64 {
        self.line_number
    }

    /// A byte order mark changes it when the first line is read.
    pub fn get_encoding(&self) -> &'static Encoding {
        self.decoder.encoding()
    }

    /// The terminator, unless it is a line break.
    pub fn get_custom_terminator(&self) -> Option<Delimiter> {
        (self.terminator).filter(|text| !text.trim_matches(['\r', '\n']).is_empty())
    }

    /// Returns the next line's number and its text with the terminator.
    pub fn read_line(&mut self) -> anyhow::Result<Option<(u64, &str)>> {
        if self.line_number == 0 {
            self.infer_terminator()?;
        }
        self.line_number += 1;
        let line_number = self.line_number;
        let custom_length = self.get_custom_terminator().map_or(0, |text| text.len());
        let length = loop {
            let remainder = &self.text.as_bytes()[self.offset..];
            let end = match self.terminator.as_deref().map(str::as_bytes) {
                None => memchr::memchr2(b'\n', b'\r', remainder),
                Some(&[byte]) => memchr::memchr(byte, remainder),
                Some(terminator) => memchr::memmem::find(remainder, terminator),
            };
            let end = end.unwrap_or(remainder.len());
            ensure!(
                end <= MAX_ROW_BYTES,
                "line {line_number} exceeds the maximum of {MAX_ROW_BYTES} bytes"
            );
            match remainder[end..] {
                [_, ..] if custom_length > 0 => break end + custom_length,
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

    /// Archives often declare CRLF for files with LF, and the reverse.
    fn infer_terminator(&mut self) -> anyhow::Result<()> {
        while self.text.len() < READ_BYTES / 2 && !self.is_at_end && !self.is_malformed {
            self.decode_block()?;
        }
        let is_present = |terminator: &Delimiter| self.text.contains(terminator.as_str());
        let suffix = self.text.trim_start_matches(|next| !"\r\n".contains(next));
        let has_line_feeds = suffix.trim_start_matches('\r').starts_with('\n');
        let declared_terminator = self.terminator.filter(is_present);
        self.terminator =
            declared_terminator.or(Delimiter::from("\n").ok().filter(|_| has_line_feeds));
        Ok(())
    }

    fn decode_block(&mut self) -> anyhow::Result<()> {
        self.text.drain(..std::mem::take(&mut self.offset));
        let block = self.source.fill_buf()?;
        self.is_at_end = block.is_empty();
        let (decoder, text) = (&mut self.decoder, &mut self.text);
        let max_length = decoder.max_utf8_buffer_length_without_replacement(block.len());
        text.reserve(max_length.context("the decoded length overflows")?);
        let (result, read_bytes) =
            decoder.decode_to_string_without_replacement(block, text, self.is_at_end);
        self.is_malformed = matches!(result, DecoderResult::Malformed(..));
        self.source.consume(read_bytes);
        Ok(())
    }
}

/// Reads the decoded text without a bound on its lines.
impl Read for LineReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.offset == self.text.len() && !self.is_at_end {
            if self.is_malformed {
                let name = self.decoder.encoding().name();
                let message = format!("the file is not valid {name}: save it as UTF-8");
                return Err(io::Error::other(message));
            }
            self.decode_block().map_err(io::Error::other)?;
        }
        let length = (&self.text.as_bytes()[self.offset..]).read(buffer)?;
        self.offset += length;
        Ok(length)
    }
}
