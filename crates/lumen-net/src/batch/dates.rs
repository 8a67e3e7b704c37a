//! Predicts a date in a payload from its record's timestamp, which an import takes from that date.

use jiff::Timestamp;
use jiff::tz::Offset;

const DATE_BYTES: usize = "2000-01-01".len();
const SAMPLE_COUNT: usize = 16;

/// `timestamp` in the format of RFC 3339, in UTC. Years wrap around at 10,000.
fn format_timestamp(timestamp: i64) -> [u8; 20] {
    let time = Offset::UTC.to_datetime(Timestamp::from_microsecond(timestamp).unwrap_or_default());
    let year = time.year().unsigned_abs();
    let mut text = *b"0000-00-00T00:00:00Z";
    let numbers = [
        time.month(),
        time.day(),
        time.hour(),
        time.minute(),
        time.second(),
    ];
    let numbers = [(year / 100) as u8, (year % 100) as u8]
        .into_iter()
        .chain(numbers.map(i8::unsigned_abs));
    for (offset, number) in [0, 2, 5, 8, 11, 14, 17].into_iter().zip(numbers) {
        text[offset] += number / 10;
        text[offset + 1] += number % 10;
    }
    text
}

/// Whether most of the first values start with the date of their timestamp.
pub(super) fn is_date_column<'a>(values: impl Iterator<Item = (&'a [u8], i64)>) -> bool {
    let matches = values.take(SAMPLE_COUNT).filter(|(value, timestamp)| {
        value.get(4) == Some(&b'-')
            && value.starts_with(&format_timestamp(*timestamp)[..DATE_BYTES])
    });
    2 * matches.count() > SAMPLE_COUNT
}

/// Makes the correctly predicted bytes of `value` 0. A second call restores them.
pub(super) fn toggle_date(value: &mut [u8], timestamp: i64) {
    for (byte, predicted) in value.iter_mut().zip(format_timestamp(timestamp)) {
        *byte ^= predicted;
    }
}
