//! The days on which an observation can have been made, in the calendar of its place.

use std::fmt;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::dates::{DATE_ORDERS, DateOrder, parse_partial_date, split_time, strip_interval_end};
use crate::field::{DATE_ALIAS, find_in_members};
use crate::{ColumnType, Members, get_cell_text};

/// The usual names of an observation's date, in descending order of precedence.
const DATE_PATHS: &str = "eventDate|observed_on|observationDate|date|obsDt|dateObserved|\
    collectionDate|dateCollected|earliestDateCollected|datum|fecha|datetime|\
    time_observed_at|observed_at|\
    properties.eventDate|properties.observed_on|properties.date";
const DATE_PART_PATHS: [&str; 3] = ["year|jaar|jahr", "month|maand|monat", "day|dag"];
/// The years 0 and 9999 are placeholders.
const KNOWN_YEARS: std::ops::Range<i16> = 1..9999;

/// Consecutive days, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DateSpan {
    #[serde(with = "date_fields")]
    pub(crate) first: Date,
    #[serde(with = "date_fields")]
    pub(crate) last: Date,
}

mod date_fields {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(date: &Date, serializer: S) -> Result<S::Ok, S::Error> {
        (date.year(), date.month(), date.day()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Date, D::Error> {
        let (year, month, day) = Deserialize::deserialize(deserializer)?;
        Date::new(year, month, day).map_err(D::Error::custom)
    }
}

impl DateSpan {
    /// Parses a year, a month, a date with an optional time, or an ISO 8601 interval. If day and month
    /// can be swapped, `timestamp_us` decides when it has one of the two dates; otherwise the span
    /// includes both.
    pub fn parse(text: &str, timestamp_us: i64) -> Option<Self> {
        Self::parse_in_orders(text, timestamp_us, &DATE_ORDERS)
    }

    fn parse_in_orders(text: &str, timestamp_us: i64, orders: &[DateOrder]) -> Option<Self> {
        let text = text.trim();
        if let Some((date_text, time_text)) = text.split_at_checked("2024-01-31".len())
            && (time_text.is_empty()
                || time_text.starts_with(['T', ' ']) && !time_text.contains('/'))
            && let Ok(date) = date_text.parse::<Date>()
        {
            let (first, last) = (date, date);
            return KNOWN_YEARS
                .contains(&date.year())
                .then_some(Self { first, last });
        }
        if !text.starts_with(|character: char| character.is_alphanumeric() || character == '?') {
            return None;
        }
        let start_text = strip_interval_end(text);
        let (date_text, ..) = split_time(start_text)?;
        let start = Self::parse_date(date_text, timestamp_us, orders)?;
        let end_text = text[start_text.len()..].trim_start_matches('/');
        let end_text = end_text.split(['T', ' ']).next()?;
        if end_text.is_empty() || end_text.contains(':') {
            return Some(start);
        }
        // The end of an interval omits the leading parts that it shares with the start.
        let shared_length = match end_text.split('-').next()?.len() {
            4 => 0,
            _ => date_text.len().checked_sub(end_text.len())?,
        };
        let end_text = [date_text.get(..shared_length)?, end_text].concat();
        let last = Self::parse_date(&end_text, timestamp_us, orders)?.last;
        (start.first <= last).then_some(Self { last, ..start })
    }

    fn parse_date(text: &str, timestamp_us: i64, orders: &[DateOrder]) -> Option<Self> {
        let spans = DATE_ORDERS.map(|order| {
            // No country that separates with periods puts the month first.
            let is_possible = orders.contains(&order)
                && (order == DateOrder::DayFirst || text.matches('.').count() != 2);
            let [first, last] = is_possible.then(|| parse_partial_date(text, order))??.0;
            KNOWN_YEARS
                .contains(&first.year())
                .then_some(Self { first, last })
        });
        let [Some(day_first), Some(month_first)] = spans else {
            return spans[0].or(spans[1]);
        };
        let timestamp = jiff::Timestamp::from_microsecond(timestamp_us);
        let utc_date = timestamp.map_or(Date::MIN, |time| TimeZone::UTC.to_datetime(time).date());
        // The local date differs from that in UTC by at most a day.
        let has_timestamp =
            |span: &Self| span.first.duration_until(utc_date).as_hours().abs() <= 24;
        let union = Self {
            first: day_first.first.min(month_first.first),
            last: day_first.last.max(month_first.last),
        };
        let confirmed = [day_first, month_first].into_iter().find(has_timestamp);
        Some(confirmed.unwrap_or(union))
    }

    /// The value of `@date`: the first usual column with a date, or else `year`, `month` and `day`.
    pub fn from_members(members: &Members, timestamp_us: i64) -> Option<Self> {
        let find_date = |path| {
            // Every language with this name for a date puts the day first.
            let orders = if path == "datum" {
                &[DateOrder::DayFirst][..]
            } else {
                &DATE_ORDERS
            };
            let parse_value =
                |value| Self::parse_in_orders(&get_cell_text(value), timestamp_us, orders);
            find_in_members(members, path, &parse_value)
        };
        DATE_PATHS.split('|').find_map(find_date).or_else(|| {
            let parse_part = |value| {
                let text = get_cell_text(value);
                let is_month_name = text.len() >= 3 && text.chars().all(char::is_alphabetic);
                match ColumnType::Integer.parse_cell(text.clone()) {
                    Some(crate::Cell::Integer(number)) => Some(number.to_string()),
                    _ => is_month_name.then(|| text.into()),
                }
            };
            let parts = DATE_PART_PATHS.iter().map_while(|paths| {
                (paths.split('|')).find_map(|path| find_in_members(members, path, &parse_part))
            });
            let parts = Vec::from_iter(parts);
            parts.first().filter(|year| year.len() == 4)?;
            Self::parse_date(&parts.join(" "), timestamp_us, &DATE_ORDERS)
        })
    }

    /// `None` if the days lie partly inside `bounds`.
    pub(crate) fn is_within(self, bounds: Self) -> Option<bool> {
        let is_inside = bounds.first <= self.first && self.last <= bounds.last;
        (is_inside || !self.overlaps(bounds)).then_some(is_inside)
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

/// ISO 8601: a day, a month, a year or an interval of days.
impl fmt::Display for DateSpan {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { first, last } = *self;
        if first == last {
            write!(formatter, "{first}")
        } else if (first, last) == (last.first_of_month(), first.last_of_month()) {
            write!(formatter, "{}", first.strftime("%Y-%m"))
        } else if (first, last) == (last.first_of_year(), first.last_of_year()) {
            write!(formatter, "{}", first.strftime("%Y"))
        } else {
            write!(formatter, "{first}/{last}")
        }
    }
}

/// Calls `visit` with the members of `payload`, none unless it is a JSON object. With `adds_date`, the
/// member `@date` has the observation's date.
pub(crate) fn visit_members<T>(
    payload: &[u8],
    timestamp_us: i64,
    adds_date: bool,
    visit: impl FnOnce(&Members) -> T,
) -> T {
    let date: Box<RawValue>;
    let mut members = Members::from_payload(payload).unwrap_or(Members(Vec::new()));
    if adds_date {
        let text = DateSpan::from_members(&members, timestamp_us).map(|span| span.to_string());
        date = to_raw_value(&text).expect("a text is JSON");
        members.0.retain(|(name, _)| name != DATE_ALIAS);
        members.0.push((DATE_ALIAS.into(), &date));
    }
    visit(&members)
}
