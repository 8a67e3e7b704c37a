//! Parses the usual spellings of a date with an optional time and zone.

use std::ops::RangeInclusive;

use jiff::civil::{Date, DateTime, Time};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::TimeZone;

use super::DateOrder;

/// Date formats apply to the parts from [`split_date`], joined by spaces.
const YEAR_FIRST_FORMATS: [&str; 3] = ["%Y %m %d", "%Y %b %d", "%Y %B %d"];
const MONTH_NAME_FORMATS: [&str; 4] = ["%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y"];
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];
const OFFSET_FORMATS: [&str; 3] = ["%:z", "%z", "%:::z"];
/// The offsets that time zones have.
const OFFSET_SECONDS: RangeInclusive<i32> = -12 * 3600..=14 * 3600;
const WEEKDAYS: [&str; 7] = [
    "monday",
    "tuesday",
    "wednesday",
    "thursday",
    "friday",
    "saturday",
    "sunday",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateError<'a> {
    Malformed,
    /// The date and time are valid, but this text after them names no single zone.
    UnknownZone(&'a str),
    /// The zone's clocks show this time twice, or skip it.
    ClockChange,
    /// The text after the time could be an offset or the end of a range, as in `06:00-08:00`.
    OffsetOrRange,
}

/// A year, a month, a day or an ISO 8601 interval stands for its start.
pub fn parse_timestamp<'a>(
    text: &'a str,
    order: DateOrder,
    default_zone: &TimeZone,
) -> Result<jiff::Timestamp, DateError<'a>> {
    let text = strip_interval_end(text);
    let (time, zone_text) = parse_local_time(text, order).ok_or(DateError::Malformed)?;
    apply_zone(time, zone_text, default_zone)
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
    match may_be_range && parse_local_time(text, order).is_some_and(has_other_offset) {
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
            && end
                .chars()
                .all(|character| is_digit(character) || "-:.+TZ ".contains(character))
            && (has_offset(start) || !has_offset(end))
    };
    text.split_once('/')
        .filter(is_interval)
        .map_or(text, |(start, _)| start)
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
    if let Some((word, suffix)) = zone_text.split_at_checked(2)
        && is_meridiem(word)
        && !suffix.starts_with(char::is_alphabetic)
    {
        zone_text = suffix.trim_start();
    }
    let time_text = remainder[..remainder.len() - zone_text.len()].trim();
    let formats: &[&str] = match time_text.len() {
        _ if time_text.contains(':') => &TIME_FORMATS,
        2 => &["%H"],
        4 => &["%H%M"],
        6 | 8.. => &["%H%M%S%.f"],
        _ => return None,
    };
    let time = parse_any_format(formats, &time_text.replace(char::is_whitespace, " "))?;
    Some((
        date_text.trim_end_matches('T').trim_end(),
        Some(time.to_time().ok()?),
        zone_text,
    ))
}

fn is_meridiem(word: &str) -> bool {
    word.eq_ignore_ascii_case("am") || word.eq_ignore_ascii_case("pm")
}

/// Also returns the text after the time.
fn parse_local_time(text: &str, order: DateOrder) -> Option<(DateTime, &str)> {
    let (date_text, time, zone_text) = split_time(text)?;
    let date = parse_date(date_text, order)?;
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
            let padding = if digits.split(':').next()?.len() == 1 {
                "0"
            } else {
                ""
            };
            let offset =
                parse_any_format(&OFFSET_FORMATS, &format!("{sign}{padding}{digits}"))?.offset();
            TimeZone::fixed(offset.filter(|offset| OFFSET_SECONDS.contains(&offset.seconds()))?)
        }
        _ if text.contains('/') => return TimeZone::get(text.trim_matches(['[', ']'])).ok(),
        _ => return None,
    };
    let name = suffix.split(['[', '(']).next()?.trim_end();
    (suffix == word || !name.contains(is_digit) && !is_meridiem(name)).then_some(zone)
}

fn parse_date(text: &str, order: DateOrder) -> Option<Date> {
    let mut parts = split_date(text);
    let is_year = |part: &str| part.len() == 4 && part.bytes().all(|byte| byte.is_ascii_digit());
    if parts.len() == 4 && is_weekday(parts[0]) {
        parts.remove(0);
    }
    let formats: &[&str] = match parts[..] {
        // No month is 18, 19 or 20, so these digits are a century.
        [compact] if compact.len() == 8 => match (compact.get(4..6)?, order) {
            ("18" | "19" | "20", DateOrder::DayFirst) => &["%d%m%Y"],
            ("18" | "19" | "20", DateOrder::MonthFirst) => &["%m%d%Y"],
            _ => &["%Y%m%d"],
        },
        // One dot makes a decimal number, such as a spreadsheet's serial date.
        [_, _] if text.contains(['.', ',']) => return None,
        [year, day]
            if is_year(year)
                && day.len() == 3
                && day.starts_with(is_digit)
                && text.contains('-') =>
        {
            &["%Y %j"]
        }
        [year, week, _] if is_year(year) && week.starts_with('W') => &["%G W%V %u"],
        [year, ..] if is_year(year) && parts.len() <= 3 && text.starts_with(year) => {
            parts.resize(3, "1");
            &YEAR_FIRST_FORMATS
        }
        [_, _, year] if !is_year(year) => return None,
        [first, second, _]
            if [first, second]
                .iter()
                .any(|part| part.contains(char::is_alphabetic)) =>
        {
            &MONTH_NAME_FORMATS
        }
        [_, _, _] if order == DateOrder::DayFirst => &["%d %m %Y"],
        [_, _, _] => &["%m %d %Y"],
        _ => return None,
    };
    parse_any_format(formats, &parts.join(" "))?.to_date().ok()
}

pub fn is_weekday(text: &str) -> bool {
    let starts_name = |name: &&str| {
        name.get(..text.len())
            .is_some_and(|prefix| prefix.eq_ignore_ascii_case(text))
    };
    text.len() >= 3 && WEEKDAYS.iter().any(starts_name)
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
