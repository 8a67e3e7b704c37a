//! Parses the usual spellings of a date with an optional time and zone.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use jiff::civil::{Date, DateTime, Time, Weekday};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

/// The order of day and month in a numeric date that ends with the year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum DateOrder {
    /// 31/01/2024
    DayFirst,
    /// 01/31/2024
    MonthFirst,
}

/// Both orders, indexed by their discriminants.
pub const DATE_ORDERS: [DateOrder; 2] = [DateOrder::DayFirst, DateOrder::MonthFirst];
/// Date formats apply to the parts from [`split_date`], joined by spaces.
const YEAR_FIRST_FORMATS: [&str; 3] = ["%Y %m %d", "%Y %b %d", "%Y %B %d"];
const MONTH_NAME_FORMATS: [&str; 4] = ["%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y"];
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];
const OFFSET_FORMATS: [&str; 3] = ["%:z", "%z", "%:::z"];
/// The offsets that time zones have.
pub(crate) const OFFSET_SECONDS: RangeInclusive<i32> = -12 * 3600..=14 * 3600;
const WEEKDAYS: &str = "monday tuesday wednesday thursday friday saturday sunday";
/// Collections write months as Roman numerals, as in `14.VI.1987`.
const ROMAN_MONTHS: &str = "I II III IV V VI VII VIII IX X XI XII";
const MONTHS: &str = "Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec";
const DATE_SEPARATORS: [char; 3] = ['-', '/', '.'];
/// Each stands for one unknown digit.
const UNKNOWN_DIGITS: [char; 5] = ['?', 'X', 'x', 'u', '_'];

/// Why a text is no timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateError<'a> {
    /// It has no supported form, or its date does not exist.
    Malformed,
    /// The date and time are valid, but this text after them names no single zone.
    UnknownZone(&'a str),
    /// The zone's clocks show this time twice, or skip it.
    ClockChange,
    /// The text after the time could be an offset or the end of a range, as in `06:00-08:00`.
    OffsetOrRange,
}

/// A year, a month, a day, a date with unknown parts or an ISO 8601 interval stands for its start.
pub fn parse_timestamp<'a>(
    text: &'a str,
    order: DateOrder,
    default_zone: &TimeZone,
) -> Result<jiff::Timestamp, DateError<'a>> {
    let text = strip_interval_end(text);
    let (time, zone_text) = parse_start(text, order).ok_or(DateError::Malformed)?;
    apply_zone(time, zone_text, default_zone)
}

/// Whether `text` is a date with a day, in either order.
pub fn is_date(text: &str) -> bool {
    let is_valid = |order| parse_timestamp(text, order, &TimeZone::UTC).is_ok();
    text.len() >= "1/1/2000".len() && DATE_ORDERS.into_iter().any(is_valid)
}

/// Like [`parse_timestamp`], but accepts what could be the end of a range only as an offset of `default_zone`.
pub fn parse_unambiguous_timestamp<'a>(
    text: &'a str,
    order: DateOrder,
    default_zone: &TimeZone,
) -> Result<jiff::Timestamp, DateError<'a>> {
    let timestamp = parse_timestamp(text, order, default_zone)?;
    let text = strip_interval_end(text);
    let may_be_range = text.split_whitespace().any(|word| {
        word.split_once('-').is_some_and(|(start, end)| {
            start.contains(':') && start.matches(':').count() == end.matches(':').count()
        })
    });
    let has_other_offset = |(time, _)| default_zone.to_datetime(timestamp) != time;
    match may_be_range && parse_start(text, order).is_some_and(has_other_offset) {
        true => Err(DateError::OffsetOrRange),
        false => Ok(timestamp),
    }
}

/// Returns the start of an ISO 8601 interval of dates or times, and any other `text` unchanged. An end
/// with text that could apply to the start, such as the only offset, stays and makes `text` malformed.
pub fn strip_interval_end(text: &str) -> &str {
    let has_offset = |text: &str| {
        text.split_once(['T', ':'])
            .is_some_and(|(_, suffix)| suffix.contains(['Z', '+', '-']))
    };
    let is_interval = |(start, end): &(&str, &str)| {
        (start.contains(['-', ':']) || start.len() == 4 && end.len() == 4)
            && end.starts_with(is_digit)
            && end.chars().all(|next| "0123456789-:.+TZ ".contains(next))
            && (has_offset(start) || !has_offset(end))
    };
    let interval = text.split_once('/').filter(is_interval);
    interval.map_or(text, |(start, _)| start)
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

/// Returns the text of the date, the time if `text` has one, and the text after them.
pub fn split_time(text: &str) -> Option<(&str, Option<Time>, &str)> {
    let is_iso =
        |(date, time): &(&str, &str)| date.ends_with(is_digit) && time.starts_with(is_digit);
    let (date_text, remainder) = if let Some(parts) = text.split_once('T').filter(is_iso) {
        parts
    } else if let Some((date_text, zone_text)) = text.split_at_checked("2024-01-31".len())
        && zone_text.starts_with(['+', 'Z'])
    {
        return Some((date_text, None, zone_text));
    } else if let Some(colon) = text.find(':') {
        text.split_at(text[..colon].trim_end_matches(is_digit).len())
    } else {
        return Some((text, None, ""));
    };
    let mut zone_text = remainder
        .trim_start_matches(|character| is_digit(character) || ":.,".contains(character))
        .trim_start();
    let mut time_text = Cow::from(remainder[..remainder.len() - zone_text.len()].trim());
    if let Some((letter, suffix)) = split_meridiem(zone_text) {
        (time_text, zone_text) = (format!("{time_text} {letter}m").into(), suffix.trim_start());
    }
    let formats: &[&str] = match time_text.len() {
        _ if time_text.contains(':') => &TIME_FORMATS,
        2 => &["%H"],
        4 => &["%H%M"],
        6 | 8.. => &["%H%M%S%.f"],
        _ => return None,
    };
    let time = parse_any_format(formats, &time_text.replace(char::is_whitespace, " "))?;
    let date_text = date_text.trim_end_matches('T').trim_end();
    Some((date_text, Some(time.to_time().ok()?), zone_text))
}

/// Returns the first letter of a leading `PM`, `p.m.` or `p. m.`, and the text after it.
fn split_meridiem(text: &str) -> Option<(&str, &str)> {
    let suffix = text.strip_prefix(['a', 'A', 'p', 'P'])?;
    let suffix = suffix.strip_prefix('.').map_or(suffix, str::trim_start);
    let suffix = suffix.strip_prefix(['m', 'M'])?;
    let suffix = suffix.strip_prefix('.').unwrap_or(suffix);
    (!suffix.starts_with(char::is_alphabetic)).then(|| (&text[..1], suffix))
}

/// Returns the first and last day that `text` can mean, its time if its day is known, and the text after that.
pub(crate) fn parse_local_time(
    text: &str,
    order: DateOrder,
) -> Option<([Date; 2], Option<Time>, &str)> {
    let (date_text, time, zone_text) = split_time(text)?;
    let (days, is_day_known) = parse_partial_date(date_text, order)?;
    Some((days, time.filter(|_| is_day_known), zone_text))
}

/// Also returns the text after the time.
fn parse_start(text: &str, order: DateOrder) -> Option<(DateTime, &str)> {
    let ([date, _], time, zone_text) = parse_local_time(text, order)?;
    Some((
        date.to_datetime(time.unwrap_or(Time::midnight())),
        zone_text,
    ))
}

/// An abbreviation such as `CST` has several meanings, so it counts only if `default_zone` uses it.
fn apply_zone<'a>(
    time: DateTime,
    text: &'a str,
    default_zone: &TimeZone,
) -> Result<jiff::Timestamp, DateError<'a>> {
    if let Some(zone) = parse_zone(text, default_zone) {
        let candidates = zone.to_ambiguous_timestamp(time);
        // A day has a start even if the clocks change at midnight.
        if candidates.is_ambiguous() && time.time() != Time::midnight() {
            return Err(DateError::ClockChange);
        }
        return candidates.compatible().map_err(|_| DateError::Malformed);
    }
    let candidates = default_zone.to_ambiguous_timestamp(time);
    [candidates.earlier(), candidates.later()]
        .into_iter()
        .flatten()
        .find(|&timestamp| {
            default_zone.to_offset_info(timestamp).abbreviation() == text
                && default_zone.to_datetime(timestamp) == time
        })
        .ok_or(match text.starts_with(char::is_alphabetic) {
            true => DateError::UnknownZone(text),
            false => DateError::Malformed,
        })
}

/// An offset decides, whichever name follows it. Nothing else may follow it.
pub fn parse_zone(text: &str, default_zone: &TimeZone) -> Option<TimeZone> {
    if text.is_empty() {
        return Some(default_zone.clone());
    }
    let word = text.split([' ', '[', '(']).next()?;
    let suffix = text[word.len()..].trim_start();
    let zone = match word.trim_start_matches("UTC").trim_start_matches("GMT") {
        "" if !word.is_empty() && suffix.starts_with(['+', '-']) => {
            return parse_zone(suffix, default_zone);
        }
        "" | "Z" | "z" if !word.is_empty() => TimeZone::UTC,
        offset_text if offset_text.starts_with(['+', '-']) => {
            let (sign, digits) = offset_text.split_at(1);
            let padding = "0".repeat(usize::from(digits.split(':').next()?.len() == 1));
            let offset =
                parse_any_format(&OFFSET_FORMATS, &format!("{sign}{padding}{digits}"))?.offset();
            TimeZone::fixed(offset.filter(|offset| OFFSET_SECONDS.contains(&offset.seconds()))?)
        }
        _ if text.contains('/') => return TimeZone::get(text.trim_matches(['[', ']'])).ok(),
        _ => return None,
    };
    // A bracket must not hide the end of an interval.
    if suffix.contains("]/") || suffix.contains(")/") {
        return None;
    }
    let name = suffix.split(['[', '(']).next()?.trim_end();
    (suffix == word || !name.contains(is_digit) && split_meridiem(name).is_none()).then_some(zone)
}

/// Only in upper case, because `x` is a placeholder.
pub(crate) fn is_roman_month(text: &str) -> bool {
    (ROMAN_MONTHS.split(' ')).any(|numeral| numeral.eq_ignore_ascii_case(text))
        && !text.contains(char::is_lowercase)
}

fn is_year(part: &str) -> bool {
    part.len() == 4 && part.trim_end_matches(UNKNOWN_DIGITS).chars().all(is_digit)
}

/// Whether the day or month `part` is a placeholder, such as `00`, `99`, `??` or `XX`.
fn is_unknown_part(part: &str) -> bool {
    matches!(part, "0" | "00" | "99" | "?")
        || matches!(part.len(), 2 | 3) && part.trim_matches(UNKNOWN_DIGITS).is_empty()
}

/// Whether `text` is a date whose year is a placeholder, as in `0000-06-14` and `??/??/????`.
pub fn has_unknown_year(text: &str) -> bool {
    let is_unknown = |part: &&str| {
        matches!(*part, "0000" | "0001" | "9999") || is_year(part) && !part.starts_with(is_digit)
    };
    text == "00000000" || split_date(text).iter().take(3).any(is_unknown)
}

/// Returns the first and last day that `text` can mean, and whether it has no placeholder.
fn parse_partial_date(text: &str, order: DateOrder) -> Option<([Date; 2], bool)> {
    // Most dates have this form, and a holder parses that of every record.
    if let [_, _, _, _, b'-', _, _, b'-', _, _] = text.as_bytes()
        && let Ok(date) = text.parse()
    {
        return Some(([date; 2], true));
    }
    // In `2024 -9 -9`, these are codes for missing values, and no separators.
    let is_negative = |word: &str| {
        word.strip_prefix('-')
            .is_some_and(|it| it.starts_with(is_digit))
    };
    if text.split_whitespace().any(is_negative) {
        return None;
    }
    let mut parts = split_date(text);
    if parts.len() == 4 && is_weekday(parts[0]) {
        parts.remove(0);
    }
    let inner_text = text.trim_matches(DATE_SEPARATORS);
    let separator_count = inner_text.matches(DATE_SEPARATORS).count();
    match parts[..] {
        // No month is 18, 19 or 20, so these digits are a century.
        [digits] if digits.len() == 8 && digits.is_ascii() => {
            parts = match &digits[4..6] {
                "18" | "19" | "20" => vec![&digits[..2], &digits[2..4], &digits[4..]],
                _ => vec![&digits[..4], &digits[4..6], &digits[6..]],
            }
        }
        // One dot makes a decimal number, such as a spreadsheet's serial date.
        [_, _] if text.replace(',', ".").parse::<f64>().is_ok() => return None,
        [year, day] if is_year(year) && day.len() == 3 && day.chars().all(is_digit) => {
            return Some(([Date::strptime("%Y-%j", text).ok()?; 2], true));
        }
        // As in `1987---14` and `14//1987`.
        [first, last] if separator_count > 1 => parts = vec![first, "?", last],
        [month, year] if is_year(year) => parts = vec![year, month],
        // A negative number is no year.
        [year, ..] if is_year(year) && !text.starts_with(year) => return None,
        _ => {}
    }
    let given_part_count = parts.len();
    if is_year(parts.first()?) && parts.len() < 3 {
        parts.resize(3, "1");
    }
    let parse_with_substitute = |substitute: &'static str| {
        let parts = parts.iter().map(|&part| {
            if is_unknown_part(part) {
                return substitute.into();
            } else if !part.contains(char::is_alphabetic) && !part.contains(UNKNOWN_DIGITS) {
                return part.into();
            } else if is_year(part) && part.starts_with(is_digit) {
                return part.replace(UNKNOWN_DIGITS, substitute).into();
            }
            let mut months = std::iter::zip(ROMAN_MONTHS.split(' '), MONTHS.split(' '));
            let month = months.find(|(numeral, _)| numeral.eq_ignore_ascii_case(part));
            month.map_or(part, |(_, name)| name).into()
        });
        parse_date(&Vec::from_iter(parts), order)
    };
    let is_partial =
        |part: &&str| is_unknown_part(part) || is_year(part) && part.ends_with(UNKNOWN_DIGITS);
    if !parts.iter().any(is_partial) {
        let date = parse_with_substitute("")?;
        let last_day = match given_part_count {
            1 => date.last_of_year(),
            2 if parts[1].starts_with('W') => date.nth_weekday(1, Weekday::Sunday).ok()?,
            2 => date.last_of_month(),
            _ => date,
        };
        return Some(([date, last_day], true));
    }
    // The fields that differ between two substitutes are unknown. Months 1 and 3 have every day.
    let (date, other_date) = (parse_with_substitute("1")?, parse_with_substitute("3")?);
    let days = if date.year() != other_date.year() {
        // A digit that is 1 in `date` and 3 in `other_date` becomes 0 and 9.
        let step = (other_date.year() - date.year()) / 2;
        let first_day = Date::new(date.year() - step, 1, 1).ok()?;
        [first_day, Date::new(date.year() + 8 * step, 12, 31).ok()?]
    } else if date.month() != other_date.month() {
        [date.first_of_year(), date.last_of_year()]
    } else {
        [date.first_of_month(), date.last_of_month()]
    };
    Some((days, false))
}

fn parse_date(parts: &[Cow<str>], order: DateOrder) -> Option<Date> {
    let text = parts.join(" ");
    let formats: &[&str] = match parts {
        [year, week, _] if is_year(year) && week.starts_with('W') => &["%G W%V %u"],
        [year, _, _] if is_year(year) => &YEAR_FIRST_FORMATS,
        [_, _, year] if !is_year(year) => return None,
        [_, _, _] if text.contains(char::is_alphabetic) => &MONTH_NAME_FORMATS,
        [_, _, _] if order == DateOrder::DayFirst => &["%d %m %Y"],
        [_, _, _] => &["%m %d %Y"],
        _ => return None,
    };
    parse_any_format(formats, &text)?.to_date().ok()
}

/// Rewrites the date at the start of `text` as year, month and day, if it has the fields of `format`, an
/// archive's `dateFormat` such as `DD/MM/YYYY`. That is only a hint, so other dates give `None`.
pub fn apply_date_format(text: &str, format: &str) -> Option<String> {
    let format = format.to_ascii_uppercase();
    let mut fields = Vec::from_iter(['Y', 'M', 'D'].map(|field| (format.find(field), field)));
    fields.retain(|(offset, _)| offset.is_some());
    fields.sort_unstable();
    let text = strip_interval_end(text);
    let (date, suffix) = text.split_at(text.find([' ', 'T']).unwrap_or(text.len()));
    let (mut remainder, mut values) = (date, [None; 3]);
    for (_, field) in fields {
        let length = if field == 'Y' { 4 } else { 2 };
        let value;
        (value, remainder) = match date.contains(DATE_SEPARATORS) {
            true => remainder
                .split_once(DATE_SEPARATORS)
                .unwrap_or((remainder, "")),
            false => remainder.split_at_checked(length)?,
        };
        let is_valid = match field {
            // Otherwise the ISO date 20120112 would be in the year 112 under DDMMYYYY.
            'Y' => is_year(value) && ("15".."21").contains(&value),
            _ => is_unknown_part(value) || value.len() <= length && value.parse::<u8>().is_ok(),
        };
        values["YMD".find(field)?] = Some(is_valid.then_some(value)?);
    }
    let [year, month, day] = [values[0]?, values[1]?, values[2].unwrap_or("1")];
    let iso_text = format!("{year}-{month}-{day}{suffix}");
    remainder.is_empty().then_some(iso_text)
}

/// Whether `text` starts with three groups of digits, as a date does. Is much faster than parsing it.
pub fn has_date_shape(text: &str) -> bool {
    let groups = text.split(DATE_SEPARATORS).take(3);
    groups.filter(|group| group.starts_with(is_digit)).count() == 3
}

fn is_weekday(text: &str) -> bool {
    let starts_name = |name: &str| {
        name.get(..text.len())
            .is_some_and(|prefix| prefix.eq_ignore_ascii_case(text))
    };
    text.len() >= 3 && WEEKDAYS.split(' ').any(starts_name)
}

fn split_date(text: &str) -> Vec<&str> {
    text.split(|character: char| {
        matches!(character, '-' | '/' | '.' | ',' | '年' | '月' | '日') || character.is_whitespace()
    })
    .filter(|part| !part.is_empty())
    .collect()
}

fn parse_any_format(formats: &[&str], text: &str) -> Option<BrokenDownTime> {
    formats
        .iter()
        .find_map(|format| BrokenDownTime::parse(format, text).ok())
}
