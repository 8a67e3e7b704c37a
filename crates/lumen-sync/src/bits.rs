//! Bit-packed integers, least significant bit first.

use crate::RoundError;

#[derive(Default)]
pub(crate) struct BitWriter {
    bytes: Vec<u8>,
    bit_count: usize,
}

impl BitWriter {
    /// Writes the low `width` bits of `value`. `width` is at most 64.
    pub fn write_bits(&mut self, value: u64, width: u32) {
        let offset = self.bit_count % 8;
        let mut window = (u128::from(value) & ((1 << width) - 1)) << offset;
        if offset > 0 {
            window |= u128::from(self.bytes.pop().unwrap_or(0));
        }
        self.bit_count += width as usize;
        self.bytes.extend_from_slice(&window.to_le_bytes());
        self.bytes.truncate(self.bit_count.div_ceil(8));
    }

    pub fn write_flag(&mut self, flag: bool) {
        self.write_bits(flag.into(), 1);
    }

    /// Writes `value` zeros and a one.
    pub fn write_unary(&mut self, value: u64) {
        (0..value / 64).for_each(|_| self.write_bits(0, 64));
        self.write_bits(1 << (value % 64), (value % 64) as u32 + 1);
    }

    /// Writes `value`, which is below 2^62, in the exponential Golomb code of `order`.
    pub fn write_number(&mut self, value: u64, order: u32) {
        let shifted = value + (1 << order);
        self.write_unary((shifted.ilog2() - order).into());
        self.write_bits(shifted, shifted.ilog2());
    }

    /// Writes the zigzag code of `value` as a number.
    pub fn write_signed_number(&mut self, value: i64, order: u32) {
        self.write_number(((value << 1) ^ (value >> 63)) as u64, order);
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}

pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    bit_index: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            bit_index: 0,
        }
    }

    pub fn read_bits(&mut self, width: u32) -> Result<u64, RoundError> {
        let end = self.bit_index + width as usize;
        if end.div_ceil(8) > self.bytes.len() {
            return Err(RoundError::Malformed);
        }
        let bytes = &self.bytes[self.bit_index / 8..];
        let window = match bytes.first_chunk() {
            Some(chunk) => u128::from_le_bytes(*chunk),
            None => bytes
                .iter()
                .rfold(0, |window, byte| window << 8 | u128::from(*byte)),
        };
        let value = (window >> (self.bit_index % 8)) & ((1 << width) - 1);
        self.bit_index = end;
        Ok(value as u64)
    }

    pub fn read_flag(&mut self) -> Result<bool, RoundError> {
        Ok(self.read_bits(1)? == 1)
    }

    pub fn read_unary(&mut self, max_value: u64) -> Result<u64, RoundError> {
        for value in 0..=max_value {
            if self.read_flag()? {
                return Ok(value);
            }
        }
        Err(RoundError::Malformed)
    }

    pub fn read_number(&mut self, order: u32, max_value: u64) -> Result<u64, RoundError> {
        let width = self.read_unary((62 - order).into())? as u32 + order;
        let value = (1 << width | self.read_bits(width)?) - (1 << order);
        (value <= max_value)
            .then_some(value)
            .ok_or(RoundError::Malformed)
    }

    pub fn read_signed_number(&mut self, order: u32) -> Result<i64, RoundError> {
        let code = self.read_number(order, 1 << 48)? as i64;
        Ok((code >> 1) ^ -(code & 1))
    }

    /// Fails if a whole byte is unread.
    pub fn check_end(&self) -> Result<(), RoundError> {
        (self.bit_index.div_ceil(8) == self.bytes.len())
            .then_some(())
            .ok_or(RoundError::Malformed)
    }
}
