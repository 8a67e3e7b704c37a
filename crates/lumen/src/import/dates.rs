//! Parses the usual spellings of a date with an optional time and zone.

use jiff::civil::{Date, DateTime};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::TimeZone;

use super::DateOrder;

/// Date formats apply to the parts from [`split_date`], joined by spaces.
const YEAR_FIRST_FORMATS: [&str; 3] = ["%Y %m %d", "%Y %b %d", "%Y %B %d"];
const MONTH_NAME_FORMATS: [&str; 4] = ["%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y"];
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];
const OFFSET_FORMATS: [&str; 3] = ["%:z", "%z", "%:::z"];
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
}

/// A year, a month, a day or an ISO 8601 interval stands for its start.
pub fn parse_timestamp<'a>(
    text: &'a str,
    order: DateOrder,
    default_zone: &TimeZone,
) -> Result<jiff::Timestamp, DateError<'a>> {
    let (time, zone_text) = parse_local_time(text, order).ok_or(DateError::Malformed)?;
    apply_zone(time, zone_text, default_zone).ok_or(
        match zone_text.starts_with(char::is_alphabetic) {
            true => DateError::UnknownZone(zone_text),
            false => DateError::Malformed,
        },
    )
}

/// Also returns the text after the time.
fn parse_local_time(text: &str, order: DateOrder) -> Option<(DateTime, &str)> {
    let is_digit = |character: char| character.is_ascii_digit();
    let is_interval = |(start, end): &(&str, &str)| {
        start.contains('-') && end.starts_with(is_digit)
            || start.len() == 4 && end.len() == 4 && !end.contains('/')
    };
    let text = text
        .split_once('/')
        .filter(is_interval)
        .map_or(text, |(start, _)| start);
    let Some(colon) = text.find(':') else {
        return Some((parse_date(text, order)?.into(), ""));
    };
    let (date_text, remainder) = text.split_at(text[..colon].trim_end_matches(is_digit).len());
    let date = parse_date(date_text.strip_suffix('T').unwrap_or(date_text), order)?;
    let mut zone_text = remainder
        .trim_start_matches(|character| is_digit(character) || ":.,".contains(character))
        .trim_start();
    if let Some((word, suffix)) = zone_text.split_at_checked(2)
        && ["am", "pm"]
            .iter()
            .any(|meridiem| word.eq_ignore_ascii_case(meridiem))
        && !suffix.starts_with(char::is_alphabetic)
    {
        zone_text = suffix.trim_start();
    }
    let time_text = remainder[..remainder.len() - zone_text.len()].trim();
    let time = parse_any_format(&TIME_FORMATS, time_text)?.to_time().ok()?;
    Some((date.to_datetime(time), zone_text))
}

/// An abbreviation such as `CST` has several meanings, so it counts only if `default_zone` uses it.
fn apply_zone(time: DateTime, text: &str, default_zone: &TimeZone) -> Option<jiff::Timestamp> {
    // An offset decides, whichever name follows it.
    let word = text.split([' ', '[', '(']).next()?;
    let offset_text = word.trim_start_matches("UTC").trim_start_matches("GMT");
    let zone = match offset_text {
        _ if text.is_empty() => return default_zone.to_timestamp(time).ok(),
        "" if text == word => TimeZone::UTC,
        "" if !word.is_empty() => {
            return apply_zone(time, text[word.len()..].trim_start(), default_zone);
        }
        "Z" | "z" => TimeZone::UTC,
        _ if offset_text.starts_with(['+', '-']) => {
            let (sign, digits) = offset_text.split_at(1);
            let padding = if digits.split(':').next()?.len() == 1 {
                "0"
            } else {
                ""
            };
            TimeZone::fixed(
                parse_any_format(&OFFSET_FORMATS, &format!("{sign}{padding}{digits}"))?.offset()?,
            )
        }
        _ if text.contains('/') => TimeZone::get(text.trim_matches(['[', ']'])).ok()?,
        _ => {
            let candidates = default_zone.to_ambiguous_timestamp(time);
            return [candidates.earlier().ok()?, candidates.later().ok()?]
                .into_iter()
                .find(|&timestamp| default_zone.to_offset_info(timestamp).abbreviation() == text);
        }
    };
    zone.to_timestamp(time).ok()
}

fn parse_date(text: &str, order: DateOrder) -> Option<Date> {
    let mut parts = split_date(text);
    let is_year = |part: &str| part.len() == 4 && part.bytes().all(|byte| byte.is_ascii_digit());
    let is_weekday = |part: &str| {
        let starts_name = |name: &&str| {
            name.get(..part.len())
                .is_some_and(|prefix| prefix.eq_ignore_ascii_case(part))
        };
        part.len() >= 3 && WEEKDAYS.iter().any(starts_name)
    };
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
