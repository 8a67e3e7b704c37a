//! One zstd frame with a block for each section of similar bytes.
//!
//! Each block has its own entropy tables, while matches still reach into the earlier sections.

use std::cell::RefCell;

use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective;
use zstd::zstd_safe::{CCtx, CParameter, DCtx, InBuffer, OutBuffer, ResetDirective};

use super::{MAX_BATCH_BYTES, check_limit, describe_violation, take_bytes, take_value};
use crate::NetError;

/// A field has at least 4 bytes on average, and adds at most 7. The rest is for the separators.
const MAX_SECTION_BYTES: usize = 3 * MAX_BATCH_BYTES;
/// A shorter section shares a block with the next one. zstd's fast levels would code it with the
/// previous block's table, however badly that fits.
const MIN_BLOCK_BYTES: usize = 1025;
const COMPRESSION_PARAMETERS: [CParameter; 2] =
    [CParameter::CompressionLevel(1), CParameter::MinMatch(7)];

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

#[derive(Default)]
pub(super) struct SectionWriter {
    pub bytes: Vec<u8>,
    block_ends: Vec<usize>,
}

impl SectionWriter {
    /// Ends the section that has been appended to `bytes`.
    pub fn end_section(&mut self) {
        if self.bytes.len() - self.block_ends.last().unwrap_or(&0) >= MIN_BLOCK_BYTES {
            self.block_ends.push(self.bytes.len());
        }
    }

    /// Writes the width of the largest value, and a section for each byte position.
    pub fn write_integers(&mut self, values: &[u64]) {
        let bit_count = u64::BITS - values.iter().fold(0, |all, it| all | it).leading_zeros();
        self.bytes.push(bit_count.div_ceil(8) as u8);
        for shift in (0..bit_count).step_by(8) {
            (self.bytes).extend(values.iter().map(|value| (value >> shift) as u8));
            self.end_section();
        }
    }

    /// The size of the sections, and the frame.
    pub fn finish(self) -> (usize, Vec<u8>) {
        let block_bytes = 32 * self.block_ends.len();
        let mut frame = Vec::with_capacity(zstd::compress_bound(self.bytes.len()) + block_bytes);
        let mut output = OutBuffer::around(&mut frame);
        let flushes = (self.block_ends.iter()).map(|&end| (end, ZSTD_EndDirective::ZSTD_e_flush));
        let mut steps = flushes.chain([(self.bytes.len(), ZSTD_EndDirective::ZSTD_e_end)]);
        let result = COMPRESSOR.with_borrow_mut(|context| {
            context.reset(ResetDirective::SessionOnly)?;
            for parameter in COMPRESSION_PARAMETERS {
                context.set_parameter(parameter)?;
            }
            context.set_pledged_src_size(Some(self.bytes.len() as u64))?;
            steps.try_fold(0, |start, (end, directive)| {
                let mut input = InBuffer::around(&self.bytes[start..end]);
                let unflushed_bytes =
                    context.compress_stream2(&mut output, &mut input, directive)?;
                assert_eq!(unflushed_bytes, 0, "the frame exceeds its bound");
                Ok::<_, usize>(end)
            })
        });
        (result.expect("the parameters are valid"), frame)
    }
}

/// Allocates only the declared `byte_count`.
pub(super) fn decompress_sections(byte_count: usize, frame: &[u8]) -> Result<Vec<u8>, NetError> {
    check_limit("section size", byte_count, MAX_SECTION_BYTES)?;
    let mut sections = Vec::with_capacity(byte_count);
    match DECOMPRESSOR.with_borrow_mut(|context| context.decompress(&mut sections, frame)) {
        Ok(length) if length == byte_count => Ok(sections),
        _ => Err(describe_violation(format!(
            "the compressed columns do not expand to the declared {byte_count} bytes"
        ))),
    }
}

/// Reads what [`SectionWriter::write_integers`] wrote. The caller bounds `count`.
pub(super) fn take_integers(input: &mut &[u8], count: usize) -> Result<Vec<u64>, NetError> {
    let width: u8 = take_value(input)?;
    check_limit("integer width", width.into(), size_of::<u64>())?;
    let mut values = vec![0; count];
    for shift in (0..8 * width).step_by(8) {
        for (value, byte) in values.iter_mut().zip(take_bytes(input, count)?) {
            *value |= u64::from(*byte) << shift;
        }
    }
    Ok(values)
}
