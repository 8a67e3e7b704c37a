//! Gives each row its timestamp. All dates without a declared order of day and month have the same one.

use anyhow::{Context, bail, ensure};
use jiff::tz::TimeZone;
use lumen_core::Timestamp;

use super::dates::{DateError, apply_date_format, parse_timestamp, parse_unambiguous_timestamp};
use super::locations::RowLocations;
use super::timestamp_columns::{TimestampColumn, join_cells, parse_columns};
use super::vocabulary::{is_listed, split_words};
use super::{
    ChoiceAction, DateOrder, ImportOptions, Question, QuestionKind, UndatedRows, format_count,
    format_names,
};

const DATE_ORDERS: [DateOrder; 2] = [DateOrder::DayFirst, DateOrder::MonthFirst];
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
    undated_count: usize,
    first_undated_row: Option<String>,
}

impl<'a> TimestampCollector<'a> {
    pub fn new(options: &'a ImportOptions) -> anyhow::Result<Self> {
        let time_zone = options
            .time_zone
            .as_deref()
            .map_or(Ok(TimeZone::UTC), TimeZone::get);
        let is_allowed =
            |order: &DateOrder| options.date_order.is_none_or(|chosen| chosen == *order);
        Ok(Self {
            options,
            time_zone: time_zone.context("--time-zone must be a name such as Europe/Brussels")?,
            columns: Vec::new(),
            first_names: Vec::new(),
            date_column: None,
            interpretations: DATE_ORDERS
                .into_iter()
                .filter(is_allowed)
                .map(|order| (order, Vec::new()))
                .collect(),
            date_format: None,
            ambiguous_cell: None,
            undated_count: 0,
            first_undated_row: None,
        })
    }

    /// Returns the text of the row's timestamp, which is empty if it has none.
    pub fn join_cells(&mut self, cells: &[(&str, &str)]) -> anyhow::Result<String> {
        if self.first_names.is_empty() {
            self.first_names = cells.iter().map(|(name, _)| name.to_string()).collect();
            self.columns = parse_columns(&self.options.timestamp_column, cells)?;
            let is_date = |text: &str| {
                text.len() >= 8
                    && text.contains(['-', '/', '.'])
                    && DATE_ORDERS
                        .iter()
                        .any(|&order| parse_timestamp(text, order, &TimeZone::UTC).is_ok())
            };
            self.date_column = cells
                .iter()
                .find(|(name, text)| {
                    is_date(text)
                        && !split_words(name)
                            .iter()
                            .any(|word| is_listed(EDITING_WORDS, word))
                })
                .map(|(name, _)| name.to_string());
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
            self.describe_columns()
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
            self.undated_count += 1;
            self.first_undated_row.get_or_insert_with(describe_row);
            if self.options.undated_rows == Some(UndatedRows::Skip) {
                return Ok(false);
            }
            self.interpretations
                .iter_mut()
                .for_each(|(_, timestamps)| timestamps.push(None));
            return Ok(true);
        }
        let mut values =
            DATE_ORDERS.map(|order| parse_unambiguous_timestamp(text, order, &self.time_zone));
        // Such a date is valid in its order, so it is no evidence for the other order.
        let mut possible_values = self
            .interpretations
            .iter()
            .map(|(order, _)| values[*order as usize]);
        if let Some(value) =
            possible_values.find(|value| value.is_err_and(|error| error != DateError::Malformed))
        {
            let is_valid = |(order, _): &(DateOrder, _)| values[*order as usize].is_ok();
            ensure!(
                !self.interpretations.iter().any(is_valid),
                ask_for_order(&format!("{}: {text:?}", self.describe_columns()))
            );
            values = [value; 2];
        }
        let get_value = |order: DateOrder| values[order as usize].ok();
        if self
            .interpretations
            .iter()
            .all(|(order, _)| get_value(*order).is_none())
        {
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
            bail!("{}: {text:?} {cause}", self.describe_columns());
        }
        self.interpretations.retain_mut(|(order, timestamps)| {
            let value = get_value(*order).map(|time| Timestamp(time.as_microsecond()));
            timestamps.push(value);
            value.is_some()
        });
        if values[0] != values[1] && self.ambiguous_cell.is_none() {
            self.ambiguous_cell = Some(format!(
                "{}: {}: {text:?}",
                describe_row(),
                self.describe_columns()
            ));
        }
        Ok(true)
    }

    fn ask_for_zone(&self, text: &str, zone: &str) -> Question {
        let cause = match &self.options.time_zone {
            Some(name) => format!(
                "which {name} does not use at that time. Write offsets, as in -05:00, if the rows are in several zones"
            ),
            None => "which does not identify one time zone".into(),
        };
        let message = format!(
            "{}: {text:?} has the time zone {zone:?}, {cause}",
            self.describe_columns()
        );
        Question::new(QuestionKind::Timestamps, message)
            .with_action(
                "Name the zone, as in America/Chicago",
                "time_zone",
                ChoiceAction::Enter("NAME".into()),
            )
            .with_action(
                "Use another column",
                "timestamp_column",
                ChoiceAction::Enter("NAME".into()),
            )
    }

    fn describe_columns(&self) -> String {
        let noun = if self.columns.len() == 1 {
            "column"
        } else {
            "columns"
        };
        format!(
            "{noun} {}",
            format_names(self.columns.iter().map(|column| &column.name))
        )
    }

    /// The index in `interpretations`, unless the order is ambiguous.
    fn choose_interpretation(&self) -> Option<usize> {
        (self.interpretations.len() == 1 || self.ambiguous_cell.is_none()).then_some(0)
    }

    /// Returns the note for the preview.
    pub fn describe_source(&self) -> String {
        if self.columns.is_empty() {
            let advice = self
                .date_column
                .as_ref()
                .map(|name| format!(" To use the dates in {name:?}, pass --timestamp-column."));
            return format!(
                "Timestamps: the time of publication, not of the observation.{}",
                advice.unwrap_or_default()
            );
        }
        let order = match self
            .choose_interpretation()
            .map(|index| self.interpretations[index].0)
        {
            _ if self.ambiguous_cell.is_none() => "",
            Some(DateOrder::MonthFirst) => ", month first",
            _ => ", day first",
        };
        let undated_rows = format_count(self.undated_count, "undated row");
        let remark = match self.options.undated_rows {
            _ if self.undated_count == 0 => String::new(),
            Some(UndatedRows::Skip) => format!(" Skipped: {undated_rows}."),
            _ => format!(" The time of publication applies to {undated_rows}."),
        };
        let zone = self.options.time_zone.as_deref().unwrap_or("UTC");
        format!(
            "Timestamps: from {}{order}, in {zone} unless a value has its own zone.{remark}",
            self.describe_columns()
        )
    }

    /// Returns one value for each row, where `None` is the signing time, or none without a timestamp column.
    pub fn into_timestamps(
        mut self,
        timestamp_limit: Timestamp,
        locations: &RowLocations,
    ) -> anyhow::Result<Vec<Option<Timestamp>>> {
        let ask = |message| Question::new(QuestionKind::Timestamps, message);
        if let Some(column) = self.columns.iter().find(|column| !column.is_found) {
            bail!(
                ask(format!(
                    "--timestamp-column {:?} must match exactly one of the columns {:?}",
                    column.name, self.first_names
                ))
                .with_action(
                    "Use another column",
                    "timestamp_column",
                    ChoiceAction::Enter("NAME".into())
                )
            );
        }
        if let Some(row) = self
            .first_undated_row
            .as_ref()
            .filter(|_| self.options.undated_rows.is_none())
        {
            bail!(
                ask(format!(
                    "{row}: {}: there is no date (such rows: {})",
                    self.describe_columns(),
                    self.undated_count
                ))
                .with_choice("Omit the undated rows", "undated_rows", "skip")
                .with_choice(
                    "Give them the time of publication",
                    "undated_rows",
                    "signing-time"
                )
            );
        }
        let Some(index) = self.choose_interpretation() else {
            bail!(ask_for_order(&self.ambiguous_cell.unwrap_or_default()));
        };
        let (_, timestamps) = self.interpretations.swap_remove(index);
        for (row_index, timestamp) in timestamps.iter().enumerate() {
            if let Some(timestamp) = timestamp.filter(|&timestamp| timestamp > timestamp_limit) {
                let message = format!(
                    "{}: {}: {} is more than 5 minutes in the future. Correct it",
                    locations.describe_row(row_index),
                    self.describe_columns(),
                    jiff::Timestamp::from_microsecond(timestamp.0)?
                );
                bail!(ask(message).with_action(
                    "Name the zone of local times",
                    "time_zone",
                    ChoiceAction::Enter("NAME".into())
                ));
            }
        }
        Ok(timestamps)
    }
}

fn ask_for_order(cell_description: &str) -> Question {
    Question::new(
        QuestionKind::Timestamps,
        format!("{cell_description} is ambiguous"),
    )
    .with_choice(
        "The day is first, as in 31/01/2024",
        "date_order",
        "day-first",
    )
    .with_choice(
        "The month is first, as in 01/31/2024",
        "date_order",
        "month-first",
    )
}
