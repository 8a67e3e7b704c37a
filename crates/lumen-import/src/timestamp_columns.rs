//! Finds the cells of `--timestamp-column`, and joins them into one text.

use std::borrow::Cow;
use std::ops::Range;

use anyhow::{bail, ensure};
use itertools::Itertools;
use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use lumen_query::Members;

use super::QuestionKind;
use super::columns::hash_column_name;
use super::json_filter::{is_nested, visit_cells};
use super::vocabulary::{has_listed_word, is_listed, is_missing_value, split_words};
use lumen_query::dates::{
    DATE_ORDERS, has_unknown_year, parse_timestamp, parse_zone, split_time, strip_interval_end,
};

/// What a column contributes, in the order of the joined text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum TimestampPart {
    Year,
    Month,
    Day,
    /// A whole date, or a part with an unknown name. These keep the order of the option.
    Other,
    /// A time of day, or its hour.
    Time,
    Minute,
    Second,
    Zone,
}

const YEAR_WORDS: &str = "year y yr yyyy jaar jahr annee ano anno ar rok 年";
const MONTH_WORDS: &str = "month m mm mon mo maand monat mois mes mese 月";
const DAY_WORDS: &str = "day d dy dd dag tag jour dia giorno 日";
const TIME_WORDS: &str = "time hour h hr hh tijd uur *zeit stunde heure hora ora";
const MINUTE_WORDS: &str = "minute minutes min minuut minuto";
/// In descending order of precedence.
const PART_WORDS: [(TimestampPart, &str); 8] = [
    (TimestampPart::Zone, "zone timezone tz offset"),
    (TimestampPart::Other, "date datum fecha data"),
    (TimestampPart::Year, YEAR_WORDS),
    (TimestampPart::Month, MONTH_WORDS),
    (TimestampPart::Day, DAY_WORDS),
    (TimestampPart::Time, TIME_WORDS),
    (TimestampPart::Minute, MINUTE_WORDS),
    (
        TimestampPart::Second,
        "second seconds sec seconde sekunde segundo",
    ),
];
const NOON: Time = Time::constant(12, 0, 0, 0);
const MONTH_OR_MINUTE_WORDS: &str = "m mm";

pub struct TimestampColumn {
    pub name: String,
    part: TimestampPart,
    /// Whether any row had this column.
    pub is_found: bool,
    /// Whether its times without a colon have minutes, as `630` has and `6` has not.
    has_compact_minutes: Option<bool>,
    /// Whether its Unix times are in milliseconds, and not in seconds.
    has_milliseconds: Option<bool>,
}

/// Splits each of `names` at commas, unless `cells`, the first row, has a column of that name.
pub fn parse_columns(
    names: &[String],
    cells: &[(&str, &str)],
) -> anyhow::Result<Vec<TimestampColumn>> {
    let split_name = |name: &String| match cells.iter().any(|cell| cell.0 == name) {
        true => vec![name.clone()],
        false => name.split(',').map(|part| part.trim().into()).collect(),
    };
    let create_column = |name: String| TimestampColumn {
        part: infer_part(&name),
        name,
        is_found: false,
        has_compact_minutes: None,
        has_milliseconds: None,
    };
    let mut columns = Vec::from_iter(names.iter().flat_map(split_name).map(create_column));
    infer_remaining_parts(&mut columns);
    let has_part = |part| columns.iter().any(|column| column.part == part);
    let is_date_part = |column: &&TimestampColumn| column.part <= TimestampPart::Other;
    let date_part_count = columns.iter().filter(is_date_part).count();
    let refuse = |cause| QuestionKind::Timestamps.ask(format!("--timestamp-column has {cause}"));
    // Otherwise a week or a day of the year would be parsed as the month.
    if has_part(TimestampPart::Year) && !has_part(TimestampPart::Month) && date_part_count == 2 {
        bail!(refuse("a year and another part of a date, but no month"));
    }
    // Otherwise the minute would be appended to the day.
    let has_hour = has_part(TimestampPart::Time) || [2, 4].contains(&date_part_count);
    if columns.len() == 1 {
        columns[0].part = TimestampPart::Other;
    } else if (has_part(TimestampPart::Minute) || has_part(TimestampPart::Second)) && !has_hour {
        bail!(refuse("a minute or a second, but no hour"));
    } else if !has_part(TimestampPart::Year) || has_part(TimestampPart::Other) {
        // Only a named year gives the other names their meaning, unlike in `day,time` with a whole date.
        for column in &mut columns {
            column.part = column.part.max(TimestampPart::Other);
        }
    }
    columns.sort_by_key(|column| column.part);
    // Otherwise the second would be parsed as the next part.
    let has_same_part = |pair: &&[TimestampColumn]| {
        pair[0].part == pair[1].part && pair[0].part < TimestampPart::Other
    };
    if let Some([first, second]) = columns.windows(2).find(has_same_part) {
        let (first, second) = (&first.name, &second.name);
        let message = format!(
            "--timestamp-column has {first:?} and {second:?}, which name the same part of a date. Omit or rename one"
        );
        bail!(QuestionKind::Timestamps.ask(message));
    }
    Ok(columns)
}

fn infer_part(name: &str) -> TimestampPart {
    let mut words = split_words(name);
    // As in `day_of_month` and `time of day`.
    if let Some(index) = words.iter().position(|word| word == "of")
        && let part = infer_part(&words[..index].join(" "))
        && part != TimestampPart::Other
    {
        return part;
    }
    // As in `Time (hh:mm)`.
    if has_listed_word(TIME_WORDS, name) || has_listed_word(MINUTE_WORDS, name) {
        words.retain(|word| !is_listed(MONTH_OR_MINUTE_WORDS, word));
    }
    let has_word =
        |(_, list): &&(TimestampPart, &str)| words.iter().any(|word| is_listed(list, word));
    let entry = PART_WORDS.iter().find(has_word);
    entry.map_or(TimestampPart::Other, |(part, _)| *part)
}

/// Resolves the names whose part follows from the other columns.
fn infer_remaining_parts(columns: &mut [TimestampColumn]) {
    let is_month = |column: &TimestampColumn| column.part == TimestampPart::Month;
    if columns.iter().filter(|column| is_month(column)).count() > 1 {
        // As in `jour du mois`.
        let is_day = |column: &&mut TimestampColumn| {
            is_month(column) && has_listed_word(DAY_WORDS, &column.name)
        };
        columns
            .iter_mut()
            .filter(is_day)
            .for_each(|column| column.part = TimestampPart::Day);
    }
    for index in 1..columns.len() {
        let name = columns[index].name.to_lowercase();
        let count_columns = |part| columns.iter().filter(|column| column.part == part).count();
        // As in `time,m,d,y`.
        let is_only_month = count_columns(TimestampPart::Year) > 0
            && count_columns(TimestampPart::Month) + count_columns(TimestampPart::Other) == 1;
        if columns[index - 1].part == TimestampPart::Time
            && is_listed(MONTH_OR_MINUTE_WORDS, &name)
            && !is_only_month
        {
            columns[index].part = TimestampPart::Minute;
        }
    }
    let mut missing_parts = vec![
        TimestampPart::Year,
        TimestampPart::Month,
        TimestampPart::Day,
    ];
    missing_parts.retain(|&part| columns.iter().all(|column| column.part != part));
    let is_unnamed = |column: &&mut TimestampColumn| column.part == TimestampPart::Other;
    let unnamed_column = columns.iter_mut().filter(is_unnamed).exactly_one();
    if let ([part], Ok(column)) = (&missing_parts[..], unnamed_column) {
        column.part = *part;
    }
}

/// Returns an empty text for a row without a date. An absent later part makes the time less precise.
pub fn join_cells(
    columns: &mut [TimestampColumn],
    cells: &[(&str, &str)],
    default_zone: &TimeZone,
) -> anyhow::Result<String> {
    let mut joined = String::new();
    let (mut has_date, mut lacks_part) = (false, false);
    // The range of `joined` that comes from the columns of the time.
    let mut time_range = None;
    let has_minutes = columns
        .iter()
        .any(|column| column.part == TimestampPart::Minute);
    for (index, column) in columns.iter_mut().enumerate() {
        let cell = find_cell(cells, &column.name);
        column.is_found |= cell.is_some();
        let text = cell.as_deref().unwrap_or_default().trim();
        // Data frames write the integers of a column with gaps as decimals.
        let integer = text.strip_suffix(".0").filter(|digits| digits.len() <= 4);
        let text = integer.unwrap_or(text);
        if is_missing_value(text)
            || text.eq_ignore_ascii_case("unknown")
            || index == 0
                && (has_unknown_year(text) || column.part == TimestampPart::Year && text == "0")
        {
            lacks_part = true;
            continue;
        }
        has_date |= index == 0;
        // Keeps a day without a month from being parsed as the month.
        if std::mem::take(&mut lacks_part) && column.part != TimestampPart::Zone {
            joined.push_str(" ?");
        }
        let text = strip_interval_end(text);
        let start_offset = joined.len();
        match column.part {
            TimestampPart::Time if has_minutes => joined += &format!(" {text}"),
            TimestampPart::Time => {
                check_compact_time(column, text)?;
                joined += &format!(" {}", normalize_time(text));
            }
            TimestampPart::Minute | TimestampPart::Second => joined += &format!(":{text:0>2}"),
            TimestampPart::Zone if !joined.contains(':') => joined += &format!(" 0:00 {text}"),
            // As under `Day/Month`. Before the year, the order of its parts is that of `--date-order`.
            TimestampPart::Month if has_several_parts(text) => joined = format!("{text} {joined}"),
            TimestampPart::Other if index == 0 => joined += &convert_unix_time(column, text)?,
            _ if index == 0 => joined += text,
            _ => joined += &format!(" {text}"),
        }
        if (TimestampPart::Time..=TimestampPart::Second).contains(&column.part) {
            time_range.get_or_insert(start_offset..start_offset).end = joined.len();
        }
    }
    match time_range {
        _ if !has_date => Ok(String::new()),
        Some(range) => Ok(merge_times(&joined, range, default_zone)?.trim_end().into()),
        None => Ok(joined),
    }
}

fn has_several_parts(text: &str) -> bool {
    let parts = text.split(|character: char| !character.is_alphanumeric());
    parts.filter(|part| !part.is_empty()).nth(1).is_some()
}

/// Rewrites a Unix time as ISO 8601: in seconds with 10 digits, and in milliseconds with 11 to 13. Fewer
/// digits can be a date or either unit.
fn convert_unix_time<'a>(
    column: &mut TimestampColumn,
    text: &'a str,
) -> anyhow::Result<Cow<'a, str>> {
    let digits = text.strip_suffix(".0").unwrap_or(text);
    let Ok(number) = digits.parse::<i64>() else {
        return Ok(text.into());
    };
    let is_compact_date = ["18", "19", "20"].iter().any(|it| digits.starts_with(it))
        && DateTime::strptime("%Y%m%d%H%M", format!("{digits:0<12}")).is_ok();
    let has_milliseconds = match number.unsigned_abs().checked_ilog10() {
        Some(9) if number > 0 && !is_compact_date => false,
        Some(10..13) if !is_compact_date => true,
        _ => return Ok(text.into()),
    };
    ensure!(
        *column.has_milliseconds.get_or_insert(has_milliseconds) == has_milliseconds,
        "column {:?}: {text:?}: the column has Unix times with 10 digits and with more, which could be seconds or milliseconds. Write the shorter ones as dates",
        column.name
    );
    let milliseconds = if has_milliseconds {
        number
    } else {
        1000 * number
    };
    Ok(jiff::Timestamp::from_millisecond(milliseconds)?
        .to_string()
        .into())
}

/// Removes the time of the date in `joined` if it only stands for the day, or repeats the time at `time_range`.
fn merge_times(
    joined: &str,
    time_range: Range<usize>,
    default_zone: &TimeZone,
) -> anyhow::Result<String> {
    let date_and_time = &joined[..time_range.start];
    let (time_text, zone_text) = (&joined[time_range.clone()], &joined[time_range.end..]);
    let (Some((date_text, Some(date_time), date_zone)), Some((_, Some(time), time_zone))) =
        (split_time(date_and_time), split_time(time_text))
    else {
        return Ok(joined.into());
    };
    let is_same_minute =
        |other: Time| (other.hour(), other.minute()) == (time.hour(), time.minute());
    if date_time == Time::midnight() {
        // Exports append `T00:00:00Z` to a date whatever its zone is.
        let is_zone_replaced = date_zone == "Z" || !time_zone.is_empty() || !zone_text.is_empty();
        let date_zone = if is_zone_replaced { "" } else { date_zone };
        return Ok(format!("{date_text}{time_text}{zone_text} {date_zone}"));
    } else if is_same_minute(date_time) {
        return Ok(format!("{date_and_time} {time_zone}{zone_text}"));
    }
    let zone = parse_zone(format!("{time_zone}{zone_text}").trim(), default_zone);
    // The written time of the date, and the local time if that is in UTC or has its own zone.
    let times = DATE_ORDERS.into_iter().filter_map(|order| {
        let instant = parse_timestamp(date_and_time, order, &TimeZone::UTC).ok()?;
        let day_start = parse_timestamp(date_text, order, &TimeZone::UTC).ok()?;
        Some((
            TimeZone::UTC.to_datetime(day_start).date(),
            zone.as_ref()?.to_datetime(instant),
        ))
    });
    let times = Vec::from_iter(times.dedup());
    if times.is_empty() {
        return Ok(joined.into());
    } else if !date_zone.is_empty() && is_same_minute(times[0].1.time()) {
        // A date in UTC can have the same instant as a local time.
        return Ok(date_and_time.into());
    }
    // Form servers store a day as its local noon or midnight, and export that in UTC.
    let stands_for_day = |time: Time| [Time::midnight(), NOON].contains(&time);
    match times.iter().find(|(_, local)| stands_for_day(local.time())) {
        Some((date, local)) if *date == local.date() => {
            Ok(format!("{date_text}{time_text}{zone_text}"))
        }
        Some((_, local)) if times.len() == 1 => {
            Ok(format!("{}{time_text}{zone_text}", local.date()))
        }
        None if date_time == NOON && date_zone.is_empty() => {
            Ok(format!("{date_text}{time_text}{zone_text}"))
        }
        _ => bail!(
            "{date_and_time:?} has another time than {:?}. If it is a local noon or midnight in UTC, pass that --time-zone. Otherwise name only the date's column in --timestamp-column",
            time_text.trim()
        ),
    }
}

/// A spreadsheet stores `0015` as `15`, so that is an hour only in a column without values such as `630`.
fn check_compact_time(column: &mut TimestampColumn, text: &str) -> anyhow::Result<()> {
    if text.len() <= 4 && text.parse::<u16>().is_ok_and(|number| number > 0) {
        let has_minutes = text.len() > 2;
        if *column.has_compact_minutes.get_or_insert(has_minutes) != has_minutes {
            let name = &column.name;
            bail!(QuestionKind::Timestamps.ask(format!("column {name:?}: {text:?}: the column has times such as 630 and such as 15, which could be 00:15 or 15:00. Write them with four digits or a colon")));
        }
    }
    Ok(())
}

/// Accepts `6`, `630`, `0630`, `6h30` and `06.30` beside `6:30`.
fn normalize_time(text: &str) -> Cow<'_, str> {
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    match text.split_once(['h', 'u', '.']) {
        Some((hour, minute)) if is_digits(hour) && minute.len() == 2 && hour != "0" => {
            format!("{hour}:{minute}").into()
        }
        None if is_digits(text) && text.len() <= 2 => format!("{text}:00").into(),
        None if is_digits(text) && text.len() <= 4 => {
            format!("{}:{}", &text[..text.len() - 2], &text[text.len() - 2..]).into()
        }
        _ => text.into(),
    }
}

/// Finds the column `name`, or else the only one that differs from it in case or punctuation, or else
/// a nested member such as `properties.date`.
fn find_cell<'a>(cells: &[(&str, &'a str)], name: &str) -> Option<Cow<'a, str>> {
    if let Some((_, text)) = cells.iter().find(|cell| cell.0 == name) {
        return Some(Cow::Borrowed(text));
    }
    let key = hash_column_name(name);
    let has_key = |cell: &&(&str, &'a str)| hash_column_name(cell.0) == key;
    if let Some((_, text)) = cells.iter().filter(has_key).at_most_one().ok()? {
        return Some(Cow::Borrowed(text));
    }
    let (parent_name, child_name) = name.split_once('.')?;
    let parent = find_cell(cells, parent_name).filter(|text| is_nested(text))?;
    let members = Members::from_payload(parent.as_bytes())?;
    visit_cells(&members, |cells| {
        Some(find_cell(cells, child_name)?.into_owned().into())
    })
}
