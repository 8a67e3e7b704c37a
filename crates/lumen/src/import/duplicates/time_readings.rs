//! The dates, times and durations that a cell can mean.

use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::rounding::NumberReading;
use super::spelling::hash_value;
use crate::import::DateOrder;
use crate::import::dates::parse_timestamp;

/// A spreadsheet's serial date counts days.
const UNIX_EPOCH_SERIAL_DATE: f64 = 25_569.0;
const SECONDS_PER_DAY: f64 = 86_400.0;
/// Dutch, German, French, Spanish, Italian, Portuguese and Scandinavian names.
const LOCAL_MONTH_NAMES: [&str; 12] = [
    "januari jänner janvier enero gennaio janeiro",
    "februari février febrero febbraio fevereiro",
    "maart mrt märz mrz mars marzo março marts",
    "aprile avril abril",
    "mei mayo maggio maio maj",
    "junio juin giugno junho",
    "julio juillet luglio julho",
    "augustus augusti août agosto",
    "september septembre septiembre settembre setembro",
    "oktober octobre octubre ottobre outubro",
    "november novembre noviembre novembro",
    "december dezember décembre diciembre dicembre dezembro desember",
];

#[derive(Clone, Copy, PartialEq)]
pub struct TimeReading {
    /// Covers the fields that every notation states.
    pub key: u64,
    /// The century, second and nanosecond, if the text states them.
    optional_fields: [Option<i32>; 3],
    /// The text usually means something else, such as a number.
    is_alternative: bool,
    has_date: bool,
}

impl TimeReading {
    fn from_timestamp(timestamp: Timestamp, has_century: bool, has_second: bool) -> Self {
        let time = TimeZone::UTC.to_datetime(timestamp);
        let date = (time.year() % 100, time.month(), time.day());
        Self {
            key: hash_value((date, time.hour(), time.minute())),
            optional_fields: [
                has_century.then_some((time.year() / 100).into()),
                (has_second || time.second() != 0).then_some(time.second().into()),
                Some(time.subsec_nanosecond()).filter(|&nanosecond| nanosecond != 0),
            ],
            is_alternative: false,
            has_date: true,
        }
    }

    fn from_clock_fields(key: u64, second: Option<i32>, is_alternative: bool) -> Self {
        Self {
            key,
            optional_fields: [None, second, None],
            is_alternative,
            has_date: false,
        }
    }

    pub fn is_date(self) -> bool {
        self.has_date && !self.is_alternative
    }

    pub fn matches_reading(self, other: Self) -> bool {
        let mut fields = self.optional_fields.into_iter().zip(other.optional_fields);
        self.key == other.key
            && !(self.is_alternative && other.is_alternative)
            && fields.all(|(left, right)| left.is_none() || right.is_none() || left == right)
    }
}

/// The only order in which `text` can be a numeric date.
pub fn detect_date_order(text: &str) -> Option<DateOrder> {
    let mut fields = text.get(..text.len().min(8))?.splitn(3, ['/', '.', '-']);
    let numbers: [u8; 2] = [fields.next()?.parse().ok()?, fields.next()?.parse().ok()?];
    match fields.next().map(|_| numbers)? {
        [13..=31, 1..=12] => Some(DateOrder::DayFirst),
        [1..=12, 13..=31] => Some(DateOrder::MonthFirst),
        _ => None,
    }
}

/// `number` is the usual reading of `text` as a number. Without `date_order`, both orders apply.
pub fn list_time_readings(
    text: &str,
    number: Option<&NumberReading>,
    date_order: Option<DateOrder>,
) -> Vec<TimeReading> {
    let mut readings = list_clock_readings(text).unwrap_or_default();
    if let Some(number) = number.filter(|number| number.unit.is_none()) {
        readings.extend(
            convert_number_to_date(text, number.value).map(|timestamp| TimeReading {
                is_alternative: true,
                ..TimeReading::from_timestamp(timestamp, true, number.decimal_count >= 5)
            }),
        );
    } else if readings.is_empty() {
        let has_century =
            (text.as_bytes().windows(4)).any(|bytes| bytes.iter().all(u8::is_ascii_digit));
        let has_second = text.matches(':').count() >= 2;
        let parse_date = |text: &str| {
            let orders = [DateOrder::DayFirst, DateOrder::MonthFirst].into_iter();
            let timestamps = orders
                .filter(|order| date_order.is_none_or(|known_order| known_order == *order))
                .filter_map(|order| parse_timestamp(text, order, &TimeZone::UTC).ok());
            let readings = Vec::from_iter(
                timestamps.map(|time| TimeReading::from_timestamp(time, has_century, has_second)),
            );
            (!readings.is_empty()).then_some(readings)
        };
        readings = parse_date(text)
            .or_else(|| parse_date(&expand_date(text)?))
            .unwrap_or_default();
        readings.dedup();
    }
    readings
}

/// Reads `20240517` and serial dates.
fn convert_number_to_date(text: &str, value: f64) -> Option<Timestamp> {
    if text.len() == 8 && value >= 1e7 {
        let date: jiff::civil::Date = text.parse().ok()?;
        return TimeZone::UTC.to_timestamp(date.into()).ok();
    }
    let second = ((value - UNIX_EPOCH_SERIAL_DATE) * SECONDS_PER_DAY).round();
    (value >= 1000.0).then(|| Timestamp::from_second(second as i64).ok())?
}

/// Reads a time without a date, or a duration.
fn list_clock_readings(text: &str) -> Option<Vec<TimeReading>> {
    let create_time = |hour: i32, minute: i32, second, is_alternative| {
        TimeReading::from_clock_fields(hash_value((hour, minute)), second, is_alternative)
    };
    let create_duration = |minute: i32, second: i32, is_alternative| {
        TimeReading::from_clock_fields(hash_value(("mm:ss", minute, second)), None, is_alternative)
    };
    let parse_fields = |separator| -> Option<Vec<i32>> {
        text.split(separator)
            .map(|field| field.parse::<u16>().ok().map(i32::from))
            .collect()
    };
    let tail = text.trim_start_matches(|character: char| character.is_ascii_digit());
    if let [b'.', _, _] = tail.as_bytes() {
        let [hour, minute] = parse_fields('.')?.try_into().ok()?;
        return Some(vec![create_time(hour, minute, None, true)]);
    }
    tail.strip_prefix(':')?;
    Some(match parse_fields(':').as_deref() {
        Some(&[first, last]) => vec![
            create_time(first, last, None, false),
            create_duration(first, last, true),
        ],
        Some(&[0, minute, second]) => vec![
            create_time(0, minute, Some(second), false),
            create_duration(minute, second, false),
        ],
        Some(&[hour, minute, second]) => vec![create_time(hour, minute, Some(second), false)],
        _ => {
            let timestamp = parse_timestamp(
                &format!("2000-01-01 {text}"),
                DateOrder::DayFirst,
                &TimeZone::UTC,
            )
            .ok()?;
            let time = TimeZone::UTC.to_datetime(timestamp);
            vec![TimeReading {
                key: create_time(time.hour().into(), time.minute().into(), None, false).key,
                has_date: false,
                ..TimeReading::from_timestamp(timestamp, false, text.matches(':').count() >= 2)
            }]
        }
    })
}

/// Gives a two-digit year a century, and replaces a local name of a month.
fn expand_date(text: &str) -> Option<String> {
    fn split_field(text: &str) -> Option<(&str, &str)> {
        const SEPARATORS: [char; 5] = [' ', '-', '/', '.', ','];
        let (field, tail) = text.split_once(SEPARATORS)?;
        Some((field, tail.trim_start_matches(SEPARATORS)))
    }
    let (day, tail) = split_field(text)?;
    let (month, tail) = split_field(tail)?;
    let (year, time) = tail.split_at(tail.bytes().take_while(u8::is_ascii_digit).count());
    let century = match year.len() {
        2 => "20",
        4 => "",
        _ => return None,
    };
    let month = month.to_lowercase();
    let has_month =
        |names: &&str| month.len() >= 3 && names.split(' ').any(|name| name.starts_with(&month));
    Some(match LOCAL_MONTH_NAMES.iter().position(has_month) {
        Some(index) => format!("{century}{year}-{:02}-{day:0>2}{time}", index + 1),
        None => format!("{}{century}{tail}", &text[..text.len() - tail.len()]),
    })
}
