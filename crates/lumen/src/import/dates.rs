//! Parses the timestamp column. The whole column has one order of day and month.

use anyhow::{Context, anyhow, bail};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::TimeZone;
use lumen_core::Timestamp;

use super::{DateOrder, ImportOptions};

/// Date formats apply to the parts from [`split_date`], joined by spaces.
const YEAR_FIRST_FORMATS: [&str; 3] = ["%Y %m %d", "%Y %b %d", "%Y %B %d"];
const MONTH_NAME_FORMATS: [&str; 4] = ["%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y"];
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];
const OFFSET_FORMATS: [&str; 3] = ["%:z", "%z", "%:::z"];

/// The timestamps of a column under one date order.
struct Interpretation {
    order: DateOrder,
    timestamps: Vec<Timestamp>,
}

pub(super) struct TimestampColumn {
    time_zone: TimeZone,
    /// The orders under which every cell so far is a date.
    interpretations: Vec<Interpretation>,
    /// The first cell whose value depends on the order.
    ambiguous_cell: Option<String>,
}

impl TimestampColumn {
    pub fn new(options: &ImportOptions) -> anyhow::Result<Self> {
        let orders = [DateOrder::DayFirst, DateOrder::MonthFirst].into_iter();
        let orders =
            orders.filter(|&order| options.date_order.is_none_or(|chosen| chosen == order));
        Ok(Self {
            time_zone: options
                .time_zone
                .as_deref()
                .map_or(Ok(TimeZone::UTC), TimeZone::get)
                .context("invalid --time-zone")?,
            interpretations: orders
                .map(|order| Interpretation {
                    order,
                    timestamps: Vec::new(),
                })
                .collect(),
            ambiguous_cell: None,
        })
    }

    pub fn add_cell(&mut self, line_number: u64, name: &str, text: &str) -> anyhow::Result<()> {
        let parse_cell = |order| parse_timestamp(text.trim(), order, &self.time_zone);
        let values = [DateOrder::DayFirst, DateOrder::MonthFirst].map(parse_cell);
        let get_value = |interpretation: &Interpretation| values[interpretation.order as usize];
        if !self
            .interpretations
            .iter()
            .any(|interpretation| get_value(interpretation).is_some())
        {
            let cause = match values {
                [None, None] if text.trim().parse::<f64>().is_ok() => {
                    "is a number. Format the column as dates, as in 2024-01-31"
                }
                [None, None] => {
                    "is not a date with a four-digit year, as in 2024-01-31 or 2024-01-31T06:30:00Z"
                }
                _ => "has another order of day and month than the earlier rows or --date-order",
            };
            return Err(anyhow!("column {name:?}: {text:?} {cause}"));
        }
        self.interpretations
            .retain(|interpretation| get_value(interpretation).is_some());
        for interpretation in &mut self.interpretations {
            let value = get_value(interpretation);
            interpretation
                .timestamps
                .extend(value.map(|time| Timestamp(time.as_microsecond())));
        }
        if values[0] != values[1] {
            self.ambiguous_cell
                .get_or_insert_with(|| format!("line {line_number}: column {name:?}: {text:?}"));
        }
        Ok(())
    }

    /// Returns one timestamp for each added cell.
    pub fn into_timestamps(mut self) -> anyhow::Result<Vec<Timestamp>> {
        if let Some(cell) = self
            .ambiguous_cell
            .filter(|_| self.interpretations.len() > 1)
        {
            bail!("{cell} is ambiguous. Pass --date-order day-first or --date-order month-first");
        }
        Ok(self.interpretations.swap_remove(0).timestamps)
    }
}

/// A year, a month, a day or an ISO 8601 interval stands for its start.
pub(super) fn parse_timestamp(
    text: &str,
    order: DateOrder,
    default_zone: &TimeZone,
) -> Option<jiff::Timestamp> {
    let is_interval = |(start, end): &(&str, &str)| {
        start.contains('-') || start.len() == 4 && end.len() == 4 && !end.contains('/')
    };
    let text = text
        .split_once('/')
        .filter(is_interval)
        .map_or(text, |(start, _)| start);
    let (date_text, time_text) = match text.find(':') {
        Some(colon) => text.split_at(
            text[..colon]
                .trim_end_matches(|character: char| character.is_ascii_digit())
                .len(),
        ),
        None => (text, "0:00"),
    };
    let date = parse_date(date_text.strip_suffix('T').unwrap_or(date_text), order)?;
    let (time_text, zone_text) = time_text.split_at(
        time_text
            .find(['+', '-', 'Z', 'z', 'U', 'G'])
            .unwrap_or(time_text.len()),
    );
    let time = parse_any_format(&TIME_FORMATS, time_text.trim())?
        .to_time()
        .ok()?;
    let zone = match zone_text {
        "" => default_zone.clone(),
        "Z" | "z" | "UTC" | "GMT" => TimeZone::UTC,
        offset => TimeZone::fixed(parse_any_format(&OFFSET_FORMATS, offset)?.offset()?),
    };
    zone.to_timestamp(date.to_datetime(time)).ok()
}

fn parse_date(text: &str, order: DateOrder) -> Option<jiff::civil::Date> {
    let mut parts = split_date(text);
    let is_year = |part: &str| part.len() == 4 && part.bytes().all(|byte| byte.is_ascii_digit());
    let formats: &[&str] = match parts[..] {
        [compact] if compact.len() == 8 => &["%Y%m%d"],
        // One dot makes a decimal number, such as a spreadsheet's serial date.
        [_, _] if text.contains(['.', ',']) => return None,
        [year, ..] if is_year(year) && parts.len() <= 3 && text.starts_with(year) => {
            parts.resize(3, "1");
            &YEAR_FIRST_FORMATS
        }
        [_, _, year] if !is_year(year) => return None,
        [_, _, _] if text.contains(char::is_alphabetic) => &MONTH_NAME_FORMATS,
        [_, _, _] if order == DateOrder::DayFirst => &["%d %m %Y"],
        [_, _, _] => &["%m %d %Y"],
        _ => return None,
    };
    parse_any_format(formats, &parts.join(" "))?.to_date().ok()
}

fn split_date(text: &str) -> Vec<&str> {
    text.split(|character: char| "-/.,".contains(character) || character.is_whitespace())
        .filter(|part| !part.is_empty())
        .collect()
}

fn parse_any_format(formats: &[&str], text: &str) -> Option<BrokenDownTime> {
    formats
        .iter()
        .find_map(|format| BrokenDownTime::parse(format, text).ok())
}
