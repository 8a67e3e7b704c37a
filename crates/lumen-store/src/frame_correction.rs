//! Identifies a frame in which one byte has changed. The checksum locates that byte.

use crate::frame::{HEADER_BYTES, LogEntry, LogFrame, MARKER, compute_checksum, decode_frame};

/// That of CRC-32, in reflected bit order.
const POLYNOMIAL: u32 = 0xedb8_8320;

/// The frame that fills `bytes` if at most one of them is changed. A record's hash confirms the result.
pub(crate) fn correct_frame(bytes: &[u8], file_number: u32, offset: u64) -> Option<LogFrame> {
    let mut corrected = bytes.to_vec();
    let (header, body) = corrected.split_at_mut_checked(HEADER_BYTES)?;
    let (marker, fields) = header.split_at_mut(MARKER.len());
    let [descriptor, checksum] = fields.as_chunks_mut().0 else {
        return None;
    };
    marker.copy_from_slice(&MARKER);
    descriptor[..3].copy_from_slice(&body.len().to_le_bytes()[..3]);
    let expected = compute_checksum(file_number, offset, *descriptor, body);
    let mut syndrome = u32::from_le_bytes(expected) ^ u32::from_le_bytes(*checksum);
    if syndrome.to_le_bytes().iter().filter(|it| **it != 0).count() <= 1 {
        *checksum = expected;
    } else {
        // Undoes the shifts of the CRC register, until only the error in one byte remains.
        for byte in descriptor.iter_mut().chain(body).rev() {
            for _ in 0..8 {
                let carry = syndrome >> 31;
                syndrome = (syndrome ^ (carry * POLYNOMIAL)) << 1 | carry;
            }
            if let Ok(error) = u8::try_from(syndrome) {
                *byte ^= error;
                break;
            }
        }
    }
    let change_count = bytes.iter().zip(&corrected).filter(|(a, b)| a != b).count();
    let frame = decode_frame(&corrected.into(), 0, file_number, offset)?;
    let is_confirmed =
        matches!(frame.entry, LogEntry::Control(_)) || frame.entry.clone().into_record().is_some();
    (change_count == 1 && is_confirmed).then_some(frame)
}
