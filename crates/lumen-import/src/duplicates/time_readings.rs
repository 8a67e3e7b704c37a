//! The dates, times and durations that a cell can mean.

use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::local_dates::{find_months, list_local_dates, translate_meridiem};
use super::rounding::NumberReading;
use super::spelling::{Agreement, hash_value};
use crate::DateOrder;
use crate::dates::{is_weekday, parse_timestamp, split_time};

/// A spreadsheet's serial date counts days.
const UNIX_EPOCH_SERIAL_DATE: f64 = 25_569.0;
const SECONDS_PER_DAY: f64 = 86_400.0;
const SECOND_NS: i64 = 1_000_000_000;
const MINUTE_NS: i64 = 60 * SECOND_NS;
/// A spreadsheet in a Thai locale displays the years 1900 to 2099 as these.
const BUDDHIST_YEARS: std::ops::RangeInclusive<i16> = 2443..=2642;
const BUDDHIST_YEAR_OFFSET: i16 = 543;

#[derive(Clone, Copy, PartialEq)]
pub struct TimeReading {
    /// Covers the fields that every notation states.
    pub key: u64,
    century: Option<i16>,
    /// Nanoseconds since the minute of `key`. Beyond that minute in a reading that rounding carries into it.
    offset_ns: i64,
    /// The unit of the last digit that the text states.
    resolution_ns: i64,
    /// The text usually means something else, such as a number.
    is_alternative: bool,
    /// Reads `24-05-17` as 2024-05-17, which counts only beside a four-digit year.
    needs_century: bool,
    /// The year within its century, the month and the day.
    date: Option<(i16, i8, i8)>,
    /// The text is a date without a time, as a date format displays any time of that day.
    is_whole_day: bool,
    /// The name of the month has another meaning too, or the text states the second before `key`.
    is_ambiguous: bool,
}

impl TimeReading {
    fn from_clock_fields(key: u64, second: Option<i32>, is_alternative: bool) -> Self {
        Self {
            key,
            century: None,
            offset_ns: i64::from(second.unwrap_or(0)) * SECOND_NS,
            resolution_ns: second.map_or(MINUTE_NS, |_| SECOND_NS),
            is_alternative,
            needs_century: false,
            date: None,
            is_whole_day: false,
            is_ambiguous: false,
        }
    }

    pub fn is_date(self) -> bool {
        self.date.is_some() && !self.is_alternative
    }

    /// Covers only the day of a date. Readings that agree have the same one.
    pub fn get_coarse_key(self) -> u64 {
        self.date.map_or(self.key, hash_value)
    }

    /// The values of [`list_partial_date_keys`] for this date without its year, and without its day.
    /// The last key of a whole day is the complement of that of its times.
    pub fn iter_partial_date_keys(self) -> impl Iterator<Item = u64> {
        let date = self.date.filter(|_| self.is_date());
        date.into_iter().flat_map(move |(year, month, day)| {
            [
                hash_month_and_day(month, day),
                hash_year_and_month(year, month),
                match self.is_whole_day {
                    true => !self.get_coarse_key(),
                    false => self.get_coarse_key(),
                },
            ]
        })
    }

    /// A time equals its truncated forms.
    pub fn compare_reading(self, other: Self) -> Option<Agreement> {
        let (coarse, fine) = match self.resolution_ns > other.resolution_ns {
            true => (self, other),
            false => (other, self),
        };
        let difference_ns = fine.offset_ns - coarse.offset_ns;
        let centuries = self.century.zip(other.century);
        let is_comparable = !(self.is_alternative && other.is_alternative)
            && centuries.is_none_or(|(left, right)| left == right)
            && (!(self.needs_century || other.needs_century)
                || self.century.or(other.century).is_some());
        let is_same_time = self.key == other.key && difference_ns.abs() < coarse.resolution_ns;
        let is_time_of_day = self.is_whole_day != other.is_whole_day
            && self.is_date()
            && other.is_date()
            && self.date == other.date;
        (is_comparable && (is_same_time || is_time_of_day)).then_some(match difference_ns {
            _ if !is_same_time || self.is_ambiguous || other.is_ambiguous => Agreement::Ambiguous,
            0.. => Agreement::Equal,
            _ => Agreement::Rounded,
        })
    }
}

/// One reading of `timestamp` for each minute that is within `margins_ns` of it.
fn iter_minute_readings(
    timestamp: Timestamp,
    resolution_ns: i64,
    margins_ns: [i64; 2],
    has_date: bool,
) -> impl Iterator<Item = TimeReading> {
    let (time_ns, minute_ns) = (timestamp.as_nanosecond(), i128::from(MINUTE_NS));
    let [first_minute, last_minute] =
        margins_ns.map(|margin_ns| (time_ns + i128::from(margin_ns)).div_euclid(minute_ns));
    (first_minute..=last_minute).filter_map(move |minute| {
        let time = TimeZone::UTC.to_datetime(Timestamp::from_nanosecond(minute * minute_ns).ok()?);
        let date = (time.year() % 100, time.month(), time.day());
        Some(TimeReading {
            key: match has_date {
                true => hash_value((date, time.hour(), time.minute())),
                false => hash_clock_time(time.hour().into(), time.minute().into()),
            },
            century: has_date.then_some(time.year() / 100),
            offset_ns: (time_ns - minute * minute_ns) as i64,
            resolution_ns,
            is_alternative: false,
            needs_century: false,
            date: has_date.then_some(date),
            is_whole_day: false,
            is_ambiguous: false,
        })
    })
}

/// The readings of `text`, which states `timestamp`.
fn iter_text_readings(
    text: &str,
    timestamp: Timestamp,
    has_date: bool,
) -> impl Iterator<Item = TimeReading> {
    let (resolution_ns, margin_ns) = if timestamp.subsec_nanosecond() != 0 {
        let fraction = text.rsplit(['.', ',']).next().unwrap_or_default();
        let digits = fraction.bytes().take_while(u8::is_ascii_digit).take(9);
        (digits.fold(SECOND_NS, |unit, _| unit / 10), SECOND_NS / 2)
    } else if text.matches(':').count() >= 2 || timestamp.as_second() % 60 != 0 {
        // A spreadsheet can display a whole minute with a rounding error as the second before it.
        (SECOND_NS, SECOND_NS)
    } else {
        (MINUTE_NS, 0)
    };
    let has_century =
        (text.as_bytes().windows(4)).any(|bytes| bytes.iter().all(u8::is_ascii_digit));
    let is_whole_day = matches!(split_time(text), Some((_, None, "")));
    iter_minute_readings(timestamp, resolution_ns, [0, margin_ns], has_date).map(move |reading| {
        TimeReading {
            century: reading.century.filter(|_| has_century),
            is_whole_day,
            is_ambiguous: reading.offset_ns == -SECOND_NS,
            ..reading
        }
    })
}

/// The readings of a serial date with `decimal_count` decimals, whose nearest second is `timestamp`.
fn iter_serial_readings(
    timestamp: Timestamp,
    decimal_count: i8,
) -> impl Iterator<Item = TimeReading> {
    let (resolution_ns, margin_ns) = match decimal_count {
        5.. => (SECOND_NS, 0),
        3..=4 => {
            let unit_ns = SECONDS_PER_DAY as i64 * SECOND_NS / 10_i64.pow(decimal_count as u32);
            (unit_ns, unit_ns / 2)
        }
        _ => (MINUTE_NS, 0),
    };
    let resolution_ns = match decimal_count < 5 && timestamp.as_second() % 60 == 0 {
        true => resolution_ns.max(MINUTE_NS),
        false => resolution_ns,
    };
    iter_minute_readings(timestamp, resolution_ns, [-margin_ns, margin_ns], true).map(|reading| {
        TimeReading {
            is_alternative: true,
            ..reading
        }
    })
}

fn hash_clock_time(hour: i32, minute: i32) -> u64 {
    hash_value((hour, minute))
}

fn hash_month_and_day(month: i8, day: i8) -> u64 {
    hash_value(("mm-dd", month, day))
}

fn hash_year_and_month(year: i16, month: i8) -> u64 {
    hash_value(("yy-mm", year % 100, month))
}

/// One key for each reading of a month's name with a day or a year, as in `17-May` and `May-24`.
pub fn list_partial_date_keys(text: &str) -> Vec<u64> {
    let parse_fields = |name: &str, digits: &str| {
        let number: i16 = digits.trim().parse().ok()?;
        (!name.contains(char::is_numeric)).then(|| (find_months(name), number))
    };
    let fields = text.split_once([' ', '-', '/', '.']);
    let Some((months, number)) = fields
        .and_then(|(first, last)| parse_fields(first, last).or_else(|| parse_fields(last, first)))
    else {
        return Vec::new();
    };
    let is_day = (1..=31).contains(&number);
    let is_year = !is_day || text.starts_with(char::is_alphabetic);
    let list_keys = |month| {
        [
            is_day.then(|| hash_month_and_day(month, number as i8)),
            is_year.then(|| hash_year_and_month(number, month)),
        ]
    };
    months.into_iter().flat_map(list_keys).flatten().collect()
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
    let translation = translate_meridiem(text);
    let text = translation.as_deref().unwrap_or(text);
    let mut readings = list_clock_readings(text).unwrap_or_default();
    if let Some(number) = number.filter(|number| number.unit.is_none()) {
        if let Some(timestamp) = convert_number_to_date(text, number.value) {
            readings.extend(iter_serial_readings(timestamp, number.decimal_count));
        }
    } else if readings.is_empty() {
        let parse_date = |date_text: &str| {
            let orders = [DateOrder::DayFirst, DateOrder::MonthFirst].into_iter();
            let timestamps = orders
                .filter(|order| date_order.is_none_or(|known_order| known_order == *order))
                .filter_map(|order| parse_timestamp(date_text, order, &TimeZone::UTC).ok());
            let readings = Vec::from_iter(
                timestamps.flat_map(|timestamp| iter_text_readings(text, timestamp, true)),
            );
            (!readings.is_empty()).then_some(readings)
        };
        readings = parse_date(text)
            .or_else(|| parse_date(&expand_date(text)?))
            .or_else(|| {
                let dates = list_local_dates(text)?;
                let is_ambiguous = dates.len() > 1;
                let readings = dates.iter().filter_map(|date| parse_date(date)).flatten();
                Some(
                    readings
                        .map(|reading| TimeReading {
                            is_ambiguous: is_ambiguous || reading.is_ambiguous,
                            ..reading
                        })
                        .collect(),
                )
            })
            .unwrap_or_default();
        if let Some(gregorian_text) = convert_buddhist_year(text) {
            readings.extend(list_time_readings(&gregorian_text, None, date_order));
        }
        readings.dedup();
        if let [_, _, b'-' | b'/', _, _, b'-' | b'/', _, _]
        | [_, _, b'-' | b'/', _, _, b'-' | b'/', _, _, b' ', ..] = text.as_bytes()
        {
            let year_first_readings = parse_date(&format!("20{text}")).into_iter().flatten();
            readings.extend(year_first_readings.map(|reading| TimeReading {
                is_alternative: true,
                needs_century: true,
                ..reading
            }));
        }
    }
    readings
}

/// Converts the first number of four digits in `text`, if it is among [`BUDDHIST_YEARS`].
fn convert_buddhist_year(text: &str) -> Option<String> {
    let mut fields = text.split(|character: char| !character.is_ascii_digit());
    let digits = fields
        .find(|digits| digits.len() >= 4)
        .filter(|digits| digits.len() == 4)?;
    let year: i16 = digits
        .parse()
        .ok()
        .filter(|year| BUDDHIST_YEARS.contains(year))?;
    Some(text.replacen(digits, &(year - BUDDHIST_YEAR_OFFSET).to_string(), 1))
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
        TimeReading::from_clock_fields(hash_clock_time(hour, minute), second, is_alternative)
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
    if tail.is_empty() && text.len() == 4 {
        let number: i32 = text.parse().ok()?;
        return Some(vec![create_time(number / 100, number % 100, None, true)]);
    }
    if let [b':', _, _, b'.' | b',', b'0'..=b'9', ..] = tail.as_bytes() {
        return list_clock_readings(&format!("00:{text}"));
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
            iter_text_readings(text, timestamp, false).collect()
        }
    })
}

/// Gives a two-digit year a century, and removes a weekday.
fn expand_date(text: &str) -> Option<String> {
    fn split_field(text: &str) -> Option<(&str, &str)> {
        const SEPARATORS: [char; 5] = [' ', '-', '/', '.', ','];
        let (field, tail) = text.split_once(SEPARATORS)?;
        Some((field, tail.trim_start_matches(SEPARATORS)))
    }
    let text = split_field(text)
        .filter(|(field, _)| is_weekday(field))
        .map_or(text, |(_, tail)| tail);
    let (_, tail) = split_field(text)?;
    let (_, tail) = split_field(tail)?;
    let century = match tail.bytes().take_while(u8::is_ascii_digit).count() {
        2 => "20",
        4 => "",
        _ => return None,
    };
    Some(format!(
        "{}{century}{tail}",
        &text[..text.len() - tail.len()]
    ))
}
