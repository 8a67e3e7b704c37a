//! Gives each row its timestamp. All dates without a declared order of day and month have the same one.

use anyhow::{Context, bail, ensure};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use lumen_core::Timestamp;

use super::locations::RowLocations;
use super::row_errors::RowExamples;
use super::timestamp_columns::{TimestampColumn, join_cells, parse_columns};
use super::vocabulary::has_listed_word;
use super::{
    DateOrder, ImportOptions, Question, QuestionKind, UndatedRows, format_count, format_names,
};
use lumen_query::dates::{
    DATE_ORDERS, DateError, apply_date_format, is_date, parse_timestamp,
    parse_unambiguous_timestamp,
};

/// The date in such a column is not that of the observation.
const EDITING_WORDS: &str = "modified created updated interpreted identified parsed crawled";

pub struct TimestampCollector<'a> {
    options: &'a ImportOptions,
    time_zone: TimeZone,
    columns: Vec<TimestampColumn>,
    /// The names in the first row.
    first_names: Vec<String>,
    /// Without `--timestamp-column`, a column of the first row that could be it.
    date_column: Option<String>,
    /// The orders under which every row so far has a date, each with the resulting timestamps.
    interpretations: Vec<(DateOrder, Vec<Option<Timestamp>>)>,
    /// The `dateFormat` of the current table of an archive.
    pub date_format: Option<String>,
    /// The first cell whose value depends on the order.
    ambiguous_cell: Option<String>,
    undated_rows: RowExamples,
    date_forms: DateForms,
}

/// The forms of the dates in the current sheet. A spreadsheet with the other order of day and month makes
/// date cells, with both swapped, of the dates up to day 12. It leaves the others as text.
#[derive(Default)]
struct DateForms {
    /// The first ISO 8601 date that would be another one with day and month swapped.
    swappable_cell: Option<String>,
    has_unswappable_date: bool,
    /// The first date whose meaning depends on the order.
    ordered_text: Option<String>,
}

impl<'a> TimestampCollector<'a> {
    pub fn new(options: &'a ImportOptions) -> anyhow::Result<Self> {
        let zone_name = options.time_zone.as_deref();
        let time_zone = zone_name.map_or(Ok(TimeZone::UTC), TimeZone::get);
        let mut interpretations = DATE_ORDERS.map(|order| (order, Vec::new())).to_vec();
        interpretations.retain(|(order, _)| options.date_order.is_none_or(|given| given == *order));
        Ok(Self {
            options,
            time_zone: time_zone.context("--time-zone must be a name such as Europe/Brussels")?,
            columns: Vec::new(),
            first_names: Vec::new(),
            date_column: None,
            interpretations,
            date_format: None,
            ambiguous_cell: None,
            undated_rows: RowExamples::default(),
            date_forms: DateForms::default(),
        })
    }

    /// Returns the text of the row's timestamp, which is empty if it has none.
    pub fn join_cells(&mut self, cells: &[(&str, &str)]) -> anyhow::Result<String> {
        if self.first_names.is_empty() {
            self.first_names = cells.iter().map(|(name, _)| name.to_string()).collect();
            self.columns = parse_columns(&self.options.timestamp_column, cells)?;
            let is_candidate = |(name, text): &&(&str, &str)| {
                text.contains(['-', '/', '.'])
                    && is_date(text)
                    && !has_listed_word(EDITING_WORDS, name)
            };
            self.date_column = cells.iter().find(is_candidate).map(|cell| cell.0.into());
        }
        let text = join_cells(&mut self.columns, cells, &self.time_zone)?;
        let format = (self.date_format.as_deref()).filter(|_| self.options.date_order.is_none());
        let Some(iso_text) = format.and_then(|format| apply_date_format(&text, format)) else {
            return Ok(text);
        };
        let is_valid = |text: &str, order| {
            parse_timestamp(text, order, &self.time_zone) != Err(DateError::Malformed)
        };
        if is_valid(&iso_text, DateOrder::DayFirst) {
            return Ok(iso_text);
        }
        // A compact ISO date, such as 20240131, has the length of any compact format.
        ensure!(
            !text.contains(['-', '/', '.'])
                && DATE_ORDERS.iter().all(|&order| is_valid(&text, order))
                || !DATE_ORDERS.iter().any(|&order| is_valid(&text, order)),
            "{}: {text:?} has another order of day and month than dateFormat. Correct it, or pass --date-order",
            describe_columns(&self.columns)
        );
        Ok(text)
    }

    /// Takes a result of [`Self::join_cells`], and returns whether the row stays.
    pub fn add_row(
        &mut self,
        text: &str,
        describe_row: impl Fn() -> String,
    ) -> anyhow::Result<bool> {
        if self.columns.is_empty() {
            return Ok(true);
        }
        if text.is_empty() {
            self.undated_rows.add_row(describe_row);
            let is_kept = self.options.undated_rows != Some(UndatedRows::Skip);
            for (_, timestamps) in self.interpretations.iter_mut().filter(|_| is_kept) {
                timestamps.push(None);
            }
            return Ok(is_kept);
        }
        let mut values =
            DATE_ORDERS.map(|order| parse_unambiguous_timestamp(text, order, &self.time_zone));
        // Such a date is valid in its order, so it is no evidence for the other order.
        let results = self.interpretations.iter().map(|it| values[it.0 as usize]);
        let has_valid_order = results.clone().any(|result| result.is_ok());
        let describe_cell = || format!("{}: {text:?}", describe_columns(&self.columns));
        if let Some(error) =
            (results.filter_map(Result::err)).find(|it| *it != DateError::Malformed)
        {
            ensure!(!has_valid_order, ask_for_order(&describe_cell()));
            values = [Err(error); 2];
        }
        if !has_valid_order {
            let cause = match values {
                [Err(DateError::UnknownZone(zone)), _] | [_, Err(DateError::UnknownZone(zone))] => {
                    bail!(self.ask_for_zone(text, zone))
                }
                [Err(DateError::ClockChange), _] => {
                    "occurs twice or never, because the clocks change. Add its offset, as in 02:30 +01:00, or pass a --time-zone without daylight saving time"
                }
                [Err(DateError::OffsetOrRange), _] => {
                    "could have an offset or a range of times. Write a range as in 06:00/08:00, or pass a --time-zone with that offset"
                }
                [Err(_), Err(_)] if text.parse::<f64>().is_ok() => {
                    "is a number. Format the column as dates, as in 2024-01-31"
                }
                [Err(_), Err(_)] => {
                    "is not a date in a supported form, such as 2024-01-31, 2024-01-00 or 2024-01-31T06:30:00Z. A date must exist and have a four-digit year"
                }
                _ => "has another order of day and month than the earlier rows or --date-order",
            };
            bail!("{} {cause}", describe_cell());
        }
        self.interpretations.retain_mut(|(order, timestamps)| {
            let value = values[*order as usize].ok();
            timestamps.push(value.map(|time| Timestamp(time.as_microsecond())));
            value.is_some()
        });
        if values[0] != values[1] && self.ambiguous_cell.is_none() {
            self.ambiguous_cell = Some(format!("{}: {}", describe_row(), describe_cell()));
        }
        let forms = &mut self.date_forms;
        if values[0] != values[1] {
            forms.ordered_text.get_or_insert_with(|| text.into());
        } else if !forms.has_unswappable_date
            && let Some(Ok(date)) = text.get(.."2024-01-31".len()).map(str::parse::<Date>)
        {
            forms.has_unswappable_date = date.day() > 12;
            if date.day() != date.month() && forms.swappable_cell.is_none() {
                forms.swappable_cell = Some(format!("{}: {}", describe_row(), describe_cell()));
            }
        }
        Ok(true)
    }

    /// Call this after the last row of a sheet.
    pub fn check_converted_dates(&mut self) -> Result<(), Question> {
        let DateForms {
            swappable_cell: Some(cell),
            has_unswappable_date: false,
            ordered_text: Some(text),
        } = std::mem::take(&mut self.date_forms)
        else {
            return Ok(());
        };
        Err(QuestionKind::Timestamps.ask(format!(
            "{cell} may have its day and month swapped: the dates up to day 12 are date cells, and others are text, such as {text:?}, \
             as after a spreadsheet has opened a file with the other order. Import that original file, or check the date cells and give all dates one form"
        )))
    }

    fn ask_for_zone(&self, text: &str, zone: &str) -> Question {
        let cause = match &self.options.time_zone {
            Some(name) => format!(
                "which {name} does not use at that time. Write offsets, as in -05:00, if the rows are in several zones"
            ),
            None => "which does not identify one time zone".into(),
        };
        let columns = describe_columns(&self.columns);
        let message = format!("{columns}: {text:?} has the time zone {zone:?}, {cause}");
        QuestionKind::Timestamps
            .ask(message)
            .with_input("Name the zone, as in America/Chicago", "time_zone", "NAME")
            .with_input("Use another column", "timestamp_column", "NAME")
    }

    /// Returns the note for the preview.
    pub fn describe_source(&self) -> String {
        if self.columns.is_empty() {
            let advice = |name| format!(" To use the dates in {name:?}, pass --timestamp-column.");
            let advice = self.date_column.as_ref().map(advice).unwrap_or_default();
            return format!("Timestamps: the time of publication, not of the observation.{advice}");
        }
        let order = match self.interpretations[0].0 {
            _ if self.ambiguous_cell.is_none() => "",
            DateOrder::MonthFirst => ", month first",
            DateOrder::DayFirst => ", day first",
        };
        let undated_rows = format_count(self.undated_rows.count, "undated row");
        let remark = match self.options.undated_rows {
            _ if self.undated_rows.count == 0 => String::new(),
            Some(UndatedRows::Skip) => format!(" Skipped: {undated_rows}."),
            _ => format!(" The time of publication applies to {undated_rows}."),
        };
        let zone = self.options.time_zone.as_deref().unwrap_or("UTC");
        let columns = describe_columns(&self.columns);
        format!(
            "Timestamps: from {columns}{order}, in {zone} unless a value has its own zone.{remark}"
        )
    }

    /// Returns one value for each row, where `None` is the signing time, or none without a timestamp column.
    pub fn into_timestamps(
        mut self,
        timestamp_limit: Timestamp,
        locations: &RowLocations,
    ) -> anyhow::Result<Vec<Option<Timestamp>>> {
        let ask = |message| QuestionKind::Timestamps.ask(message);
        let columns = describe_columns(&self.columns);
        if let Some(column) = self.columns.iter().find(|column| !column.is_found) {
            let (name, names) = (&column.name, self.first_names);
            let message = format!(
                "--timestamp-column {name:?} must match exactly one of the columns {names:?}"
            );
            bail!(ask(message).with_input("Use another column", "timestamp_column", "NAME"));
        }
        if let ([row, ..], None) = (
            &self.undated_rows.descriptions[..],
            self.options.undated_rows,
        ) {
            let count = self.undated_rows.count;
            bail!(
                ask(format!(
                    "{row}: {columns}: there is no date (such rows: {count})"
                ))
                .with_choice("Omit the undated rows", "undated_rows", "skip")
                .with_choice(
                    "Give them the time of publication",
                    "undated_rows",
                    "signing-time"
                )
            );
        }
        if let (Some(cell), 2) = (self.ambiguous_cell, self.interpretations.len()) {
            bail!(ask_for_order(&cell));
        }
        let (_, timestamps) = self.interpretations.swap_remove(0);
        for (row_index, timestamp) in timestamps.iter().enumerate() {
            if let Some(timestamp) = timestamp.filter(|&timestamp| timestamp > timestamp_limit) {
                let row = locations.describe_row(row_index);
                let time = jiff::Timestamp::from_microsecond(timestamp.0)?;
                let message = format!(
                    "{row}: {columns}: {time} is more than 5 minutes in the future. Correct it"
                );
                bail!(ask(message).with_input("Name the zone of local times", "time_zone", "NAME"));
            }
        }
        Ok(timestamps)
    }
}

fn ask_for_order(cell_description: &str) -> Question {
    let day_label = "The day is first, as in 31/01/2024";
    let month_label = "The month is first, as in 01/31/2024";
    QuestionKind::Timestamps
        .ask(format!("{cell_description} is ambiguous"))
        .with_choice(day_label, "date_order", "day-first")
        .with_choice(month_label, "date_order", "month-first")
}

fn describe_columns(columns: &[TimestampColumn]) -> String {
    let names = format_names(columns.iter().map(|column| &column.name));
    let suffix = if columns.len() == 1 { "" } else { "s" };
    format!("column{suffix} {names}")
}
