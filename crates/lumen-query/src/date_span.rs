//! The days on which an observation can have been made, in the calendar of its place.

use std::fmt;

use jiff::civil::{Date, Time};
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use crate::dates::{DateOrder, OFFSET_SECONDS, parse_local_time, parse_zone, strip_interval_end};

/// The years 0, 1 and 9999 are placeholders.
const KNOWN_YEARS: std::ops::Range<i16> = 2..9999;
/// In 2020. No earlier timestamp is a time of publication.
const MIN_PUBLICATION_US: i64 = 1_600_000_000_000_000;
/// An import dates identical rows one microsecond apart.
const MAX_ROW_OFFSET_US: i64 = 1000;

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
    /// Parses a year, a month, a week, a date with an optional time and zone, or an ISO 8601 interval,
    /// as an import does. `None` if anything else is in `text`.
    pub(crate) fn parse(text: &str, order: DateOrder) -> Option<Self> {
        let text = text.trim();
        let start_text = strip_interval_end(text);
        let (start, start_time) = Self::parse_single(start_text, order)?;
        let Some(end_text) = text[start_text.len()..].strip_prefix('/') else {
            return Some(start);
        };
        // The end of an interval omits the leading parts that it shares with the start.
        let [date_text, end_word] =
            [start_text, end_text].map(|it| it.split(['T', ' ']).next().unwrap_or(it));
        // Two digits can be a day or an hour, and the day's span includes the other reading.
        let has_no_date = end_word.contains(':')
            || end_word == end_text && !end_word.contains('-') && end_word.len() > 2;
        let last = if start_time.is_some() && has_no_date {
            let (_, end_time) = Self::parse_single(&format!("{date_text}T{end_text}"), order)?;
            match end_time < start_time {
                true => start.last.tomorrow().ok()?,
                false => start.last,
            }
        } else {
            let shared_length = match end_word.split('-').next()?.len() {
                4 => 0,
                _ => date_text.len().checked_sub(end_word.len())?,
            };
            let end_text = [date_text.get(..shared_length)?, end_text].concat();
            Self::parse_single(&end_text, order)?.0.last
        };
        (start.first <= last).then_some(Self { last, ..start })
    }

    fn parse_single(text: &str, order: DateOrder) -> Option<(Self, Option<Time>)> {
        if !text.starts_with(|character: char| character.is_alphanumeric() || character == '?') {
            return None;
        }
        let ([first, last], time, zone_text) = parse_local_time(text, order)?;
        // The local calendar needs no offset, so a name is not looked up: peers have different databases.
        let is_name = zone_text.starts_with(|it: char| it.is_alphabetic() || it == '[')
            && zone_text
                .chars()
                .all(|it| it.is_alphabetic() || "/_-[]".contains(it));
        let is_whole = is_name || parse_zone(zone_text, &TimeZone::UTC).is_some();
        (is_whole && KNOWN_YEARS.contains(&first.year())).then_some((Self { first, last }, time))
    }

    /// Whether `timestamp_us` was derived from the first day. A client can publish at any time of day, so only
    /// its age, or midnight UTC plus the offset of a row, shows that it is no time of publication.
    pub(crate) fn is_source_of(&self, timestamp_us: i64) -> bool {
        let midnight = jiff::tz::Offset::UTC.to_timestamp(self.first.into());
        let offset_us = midnight.map(|it| timestamp_us.saturating_sub(it.as_microsecond()));
        offset_us.is_ok_and(|it| (0..MAX_ROW_OFFSET_US).contains(&it))
            || timestamp_us < MIN_PUBLICATION_US && self.starts_near(timestamp_us)
    }

    /// Whether an import can have derived `timestamp_us` from the first day and a time in whole seconds.
    pub(crate) fn may_be_source_of(&self, timestamp_us: i64) -> bool {
        timestamp_us.rem_euclid(1_000_000) <= MAX_ROW_OFFSET_US && self.starts_near(timestamp_us)
    }

    /// Whether `timestamp_us` is on the first day in some zone.
    fn starts_near(&self, timestamp_us: i64) -> bool {
        let Ok(timestamp) = jiff::Timestamp::from_microsecond(timestamp_us) else {
            return false;
        };
        let midnight = self.first.to_datetime(Time::midnight());
        let seconds = midnight
            .duration_until(TimeZone::UTC.to_datetime(timestamp))
            .as_secs();
        let [min_offset, max_offset] =
            [OFFSET_SECONDS.start(), OFFSET_SECONDS.end()].map(|it| i64::from(*it));
        (-max_offset..86_400 - min_offset).contains(&seconds)
    }

    /// The shortest span that includes both.
    pub(crate) fn join(self, other: Self) -> Self {
        Self {
            first: self.first.min(other.first),
            last: self.last.max(other.last),
        }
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
