//! Converts the value of a workbook cell to text, or refuses a value that the sheet does not show.

use anyhow::{bail, ensure};
use calamine::{DataRef, ExcelDateTime, ExcelDateTimeType, FillPattern, Style};
use jiff::tz::TimeZone;
use lumen_query::dates::parse_zone;

use super::colors::{BLACK, Color, WHITE, is_illegible};
use super::number_format::FormatToken::{self, *};
use super::number_format::{NumberFormat, Section, join_literals};

/// Spreadsheets show no more, so that 0.1 + 0.2 is 0.3.
const SIGNIFICANT_DIGIT_COUNT: usize = 15;
const MASK_CHARACTERS: &str = "*#-_.,/()[]–—…•·█■";
/// Excel allows 255 characters.
const MAX_FORMAT_CODE_BYTES: usize = 1024;
/// A smaller serial date in a format without a date is a time beyond 24 hours.
const MIN_UNDISPLAYED_SERIAL_DATE: f64 = 367.0;
/// From this day on, Excel's fictitious 29 February 1900 compensates for its later epoch.
const SERIAL_DATE_1900_03_01: f64 = 61.0;
/// The years 1 to 9999 in the 1900 date system.
const SERIAL_DATE_RANGE: std::ops::Range<f64> = -693_593.0..2_958_466.0;
const SERIAL_DATE_1904_01_01: f64 = 1462.0;
/// The Gregorian calendar repeats every 400 years.
const DAYS_PER_2000_YEARS: f64 = 730_485.0;

const SECONDS_PER_DAY: f64 = 86_400.0;
/// The error that one addition and the storage with 15 digits can add to a serial date.
const MAX_STEP_ERROR_MS: f64 = 0.01;
/// A series such as `=A1+1/24` accumulates less rounding error, and needs more rows to reach 1 ms.
const MAX_SERIES_ERROR_MS: f64 = 250.0;
const MIN_SERIES_LENGTH: usize = 100;
/// No smaller font, in points, is legible.
const MIN_FONT_SIZE: f64 = 2.0;

/// Tells whether the fractions of a second in a column are rounding errors. Those are all small, and
/// unlike entered fractions they are no whole milliseconds.
#[derive(Clone, Copy, Default)]
pub struct TimeSeries {
    inexact_count: usize,
    has_large_fraction: bool,
}

impl TimeSeries {
    pub fn add_serial_date(&mut self, serial: f64) {
        let error_ms = get_fraction_ms(serial);
        self.has_large_fraction |= error_ms.abs() > MAX_SERIES_ERROR_MS;
        self.inexact_count += usize::from((error_ms - error_ms.round()).abs() > MAX_STEP_ERROR_MS);
    }

    /// Rounds `serial` to a whole second if its fraction is a rounding error.
    fn remove_error(&self, serial: f64) -> f64 {
        let is_series = self.inexact_count >= MIN_SERIES_LENGTH && !self.has_large_fraction;
        match is_series || get_fraction_ms(serial).abs() < 1.0 - MAX_STEP_ERROR_MS {
            true => serial.trunc() + (serial.fract() * SECONDS_PER_DAY).round() / SECONDS_PER_DAY,
            false => serial,
        }
    }
}

/// The distance of `serial` from the nearest whole second.
fn get_fraction_ms(serial: f64) -> f64 {
    let seconds = serial.fract() * SECONDS_PER_DAY;
    1000.0 * (seconds - seconds.round())
}

/// The text of a cell, and that text with the label that its format adds, if there is one.
pub type CellText = (String, Option<String>);

/// The meaning of a workbook's serial dates.
#[derive(Clone, Copy, PartialEq)]
pub enum DateSystem {
    /// Day 1 is 1900-01-01, and day 60 does not exist.
    Excel1900,
    /// Day 2 is 1900-01-01.
    LibreOffice1900,
    /// Either of them.
    Unknown1900,
    Excel1904,
}

/// Formats the cells that have one style.
pub struct CellFormatter {
    code: String,
    /// `None` if `code` is too long.
    format: Option<NumberFormat>,
    date_system: DateSystem,
    has_tiny_font: bool,
    pub font_color: Color,
    pub background_color: Color,
}

impl CellFormatter {
    pub fn new(style: Option<&Style>, date_system: DateSystem) -> Self {
        let format = style.and_then(|style| style.number_format.as_ref());
        let code = format.map_or("", |format| &format.format_code);
        let code = (code.len() <= MAX_FORMAT_CODE_BYTES).then_some(code);
        let font = style.and_then(|style| style.font.as_ref());
        let get_channels = |color: calamine::Color| [color.red, color.green, color.blue];
        let fill_color = style.and_then(|style| match style.fill.as_ref()? {
            fill if fill.pattern == FillPattern::None => None,
            // The automatic foreground color is black.
            fill if fill.pattern == FillPattern::Solid => {
                fill.foreground_color.map(get_channels).or(BLACK)
            }
            // The foreground color of any other pattern covers only its lines or dots.
            fill => fill.background_color.map(get_channels),
        });
        let font_size = font.and_then(|font| font.size);
        Self {
            code: code.unwrap_or_default().into(),
            format: code.map(NumberFormat::from_code),
            date_system,
            has_tiny_font: font_size.is_some_and(|size| size < MIN_FONT_SIZE),
            font_color: font.and_then(|font| font.color).map(get_channels).or(BLACK),
            background_color: fill_color.or(WHITE),
        }
    }

    /// Whether `value` is illegible. `run_colors` are those of the parts of its text.
    pub fn is_invisible(&self, value: &DataRef, run_colors: &[Color]) -> bool {
        let shows_text = |section: &&Section| section.has_token(Text) || section.has_token(General);
        let section = match (&self.format, get_number(value)) {
            // A zero is commonly hidden to keep a table legible.
            (None, _) | (_, Some(0.0)) => None,
            (Some(format), Some(number)) => Some(format.select_section(number)),
            (Some(format), None) => {
                (format.get_text_section()).or(Some(format.select_section(1.0)).filter(shows_text))
            }
        };
        let color = section.and_then(|section| section.color);
        let color = color.unwrap_or(self.font_color);
        let mut colors = run_colors.iter().chain([&color]);
        self.has_tiny_font || colors.any(|&color| is_illegible(color, self.background_color))
    }

    /// `series` belongs to the column of `value`.
    pub fn format_value(&self, value: &DataRef, series: &TimeSeries) -> anyhow::Result<CellText> {
        let Some(format) = &self.format else {
            bail!("the number format exceeds the maximum of {MAX_FORMAT_CODE_BYTES} bytes");
        };
        let Some(number) = get_number(value) else {
            let text = format_stored_value(value);
            let is_exempt = text.trim().is_empty() || matches!(value, DataRef::Error(_));
            return match format.get_text_section().filter(|_| !is_exempt) {
                Some(section) if !section.shows_value() => format_label(section),
                Some(section) => Ok(add_affixes(text, section, false)),
                None => Ok((text, None)),
            };
        };
        let section = format.select_section(number);
        let positive_section = format.select_section(1.0);
        let is_time = matches!(value, DataRef::DateTime(_));
        // The East Asian built-in formats have no code.
        if section.tokens.iter().any(FormatToken::is_time) || is_time && self.code == "General" {
            let text = self.format_serial_date(number, section, series)?;
            let labeled_text = find_zone_label(section).map(|zone| format!("{text} {zone}"));
            Ok((text, labeled_text))
        } else if section.shows_value() {
            let (text, labeled_text) = format_number(number, section);
            let format_displayed_number = |_| {
                let displayed_number = compute_displayed_number(number, section, positive_section);
                let (text, labeled_text) = format_number(displayed_number, section);
                labeled_text.unwrap_or(text)
            };
            Ok((text, labeled_text.map(format_displayed_number)))
        } else if number == 0.0
            && (positive_section.shows_value()
                || has_label(positive_section) && !has_label(section))
        {
            // A dash or a blank for zero hides nothing.
            Ok((if is_time { "00:00" } else { "0" }.into(), None))
        } else {
            format_label(section)
        }
    }

    /// Uses ISO 8601, because the displayed form depends on the locale of the reader.
    fn format_serial_date(
        &self,
        serial: f64,
        section: &Section,
        series: &TimeSeries,
    ) -> anyhow::Result<String> {
        let is_1904 = self.date_system == DateSystem::Excel1904;
        let days = serial + if is_1904 { SERIAL_DATE_1904_01_01 } else { 0.0 };
        let has_part = |letter| section.has_token(DateTime(letter));
        let has_digits = section.tokens.iter().any(FormatToken::is_digit);
        let is_elapsed = section.has_token(ElapsedTime);
        let has_time = has_part('h') || has_part('s') || is_elapsed;
        // As in `0.0 ha`, without quotes around the unit.
        let mut parts = section.tokens.iter().take_while(|token| !token.is_time());
        let is_unit = !has_part('y') && parts.any(FormatToken::is_digit);
        let has_date = has_part('y') || has_part('d') || has_part('m') && !has_time;
        ensure!(
            SERIAL_DATE_RANGE.contains(&days) && !is_unit,
            "the format {:?} takes {serial} for a date, which it is not. Correct the value or the format",
            self.code
        );
        if is_elapsed
            || !has_date && serial < MIN_UNDISPLAYED_SERIAL_DATE
            // A formula that refers to an empty cell has the result 0.
            || !is_1904 && (0.0..1.0).contains(&serial)
        {
            return Ok(format_duration(serial, has_digits));
        }
        let (serial, year_offset) = match self.date_system {
            _ if days >= SERIAL_DATE_1900_03_01 && serial >= 0.0 => (serial, 0),
            DateSystem::Excel1900 if (1.0..60.0).contains(&days) => (serial, 0),
            DateSystem::Excel1900 | DateSystem::Unknown1900 if days > 0.0 => bail!(
                "spreadsheet programs disagree on dates in January and February 1900. Enter the date as text"
            ),
            _ => (serial + DAYS_PER_2000_YEARS, 2000),
        };
        let serial = match has_digits {
            true => serial,
            false => series.remove_error(serial),
        };
        let time = ExcelDateTime::new(serial, ExcelDateTimeType::DateTime, is_1904);
        Ok(format_date(&time, year_offset))
    }
}

fn get_number(value: &DataRef) -> Option<f64> {
    match value {
        DataRef::Int(number) => Some(*number as f64),
        DataRef::Float(number) => Some(*number),
        DataRef::DateTime(time) => Some(time.as_f64()),
        _ => None,
    }
}

/// The text of `value` without any format.
pub fn format_stored_value(value: &DataRef) -> String {
    match value {
        DataRef::SharedString(text) => text.to_string(),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => {
            text.clone()
        }
        DataRef::Bool(value) => value.to_string().to_uppercase(),
        DataRef::Error(error) => error.to_string(),
        _ => get_number(value).map(format_decimal).unwrap_or_default(),
    }
}

/// Whether `section` displays a word or a symbol such as `♂`, and not only a mask such as `***`.
fn has_label(section: &Section) -> bool {
    let is_label = |next: char| !next.is_whitespace() && !MASK_CHARACTERS.contains(next);
    join_literals(&section.tokens).contains(is_label)
}

/// Returns what `section` displays in place of the value, as in `"withheld"`.
fn format_label(section: &Section) -> anyhow::Result<CellText> {
    ensure!(
        has_label(section),
        "the format of the cell hides its value. Delete the value or show it"
    );
    Ok((join_literals(&section.tokens), None))
}

/// Joins `value` with the literals around it if they form a code, as in `P12`, or a sign, as in `<0.5`.
/// Any other literal could be a unit as in `7 g`, or belong to the value as in `007 B` and `33.5 S`.
fn add_affixes(value: String, section: &Section, is_padded: bool) -> CellText {
    let (mut prefix, mut suffix) = section.get_affixes();
    if value.starts_with('-') {
        // These repeat the sign.
        prefix.retain(|character| !"-−(".contains(character));
        suffix.retain(|character| !"-−)".contains(character));
    }
    let displayed_value = format!("{prefix}{value}{suffix}");
    let labeled_value = displayed_value.trim().to_owned();
    let prefix = prefix.trim_start();
    let has_token = |is_match: fn(&FormatToken) -> bool| section.tokens.iter().any(is_match);
    let has_digits = has_token(FormatToken::is_digit);
    let is_code_character = |next: char| next.is_alphanumeric() || "-_".contains(next);
    // Digit placeholders form a code only from an integer.
    let has_code_prefix = (prefix.contains(char::is_alphabetic)
        || has_digits && prefix.contains(char::is_numeric))
        && prefix.chars().all(is_code_character)
        && !has_token(|token| matches!(token, Notation(_) | Percent))
        && !value.starts_with('-')
        && !(value.contains('.') && has_digits);
    let may_be_unit = prefix.is_empty()
        && suffix.starts_with(' ')
        && value.bytes().all(|byte| byte.is_ascii_digit());
    if has_code_prefix && !has_digits {
        return (displayed_value, None);
    }
    if has_code_prefix || is_padded && !may_be_unit {
        return (labeled_value, None);
    }
    let number = value.trim_end_matches('%').parse().unwrap_or(0.0);
    let is_positive = !section.has_token(Text) && number > 0.0;
    let value = match prefix.trim_end() {
        sign @ ("-" | "−" | "<" | ">" | "≤" | "≥") if is_positive => format!("{sign}{value}"),
        _ => value,
    };
    let has_label = labeled_value.replace(' ', "") != value.replace(' ', "");
    (value, has_label.then_some(labeled_value))
}

/// The time zone that `section` displays after a time, as in `hh:mm"+10:00"`.
fn find_zone_label(section: &Section) -> Option<String> {
    let end_index = section.tokens.iter().rposition(FormatToken::is_time)?;
    let text = join_literals(&section.tokens[end_index..])
        .trim()
        .to_owned();
    let is_abbreviation = text.len() > 2 && text.bytes().all(|byte| byte.is_ascii_uppercase());
    let is_zone =
        is_abbreviation || !text.is_empty() && parse_zone(&text, &TimeZone::UTC).is_some();
    is_zone.then_some(text)
}

/// The number that belongs beside the label of `section`, which can stand for its sign, as in `33.5 S`, or
/// for its scale, as in `15k`.
fn compute_displayed_number(number: f64, section: &Section, positive_section: &Section) -> f64 {
    let get_label = |section: &Section| {
        let mut label = join_literals(&section.tokens);
        label.retain(|character| !" +()".contains(character));
        label
    };
    let label = get_label(section);
    let has_sign_label = label != get_label(positive_section) && !label.contains(['-', '−']);
    // Each comma after the last digit divides by 1,000.
    let last_index = section.tokens.iter().rposition(FormatToken::is_digit);
    let suffix = last_index.map_or(&[][..], |index| &section.tokens[index + 1..]);
    let scale = suffix
        .iter()
        .take_while(|&&token| token == Notation(','))
        .count();
    let number = number / 1000_f64.powi(scale as i32);
    if has_sign_label { number.abs() } else { number }
}

/// Applies only the formats that change the meaning: percentages, and codes such as `001-234`.
fn format_number(number: f64, section: &Section) -> CellText {
    if section.has_token(Percent) {
        return add_affixes(format_decimal(100.0 * number) + "%", section, false);
    }
    let digits = format_decimal(number);
    let tokens = &section.tokens;
    let has_notation = (tokens.iter()).any(|token| matches!(token, Notation(_)));
    let point_index = tokens.iter().position(|&token| token == Notation('.'));
    let tokens = &tokens[..point_index.unwrap_or(tokens.len())];
    let end_index = tokens.iter().rposition(FormatToken::is_digit);
    let start_index = tokens.iter().position(FormatToken::is_digit).unwrap_or(0);
    let tokens = &tokens[start_index..end_index.map_or(0, |index| index + 1)];
    let zeros = tokens.iter().filter(|&&token| token == Digit('0'));
    // A space or an apostrophe separates thousands.
    let has_infix = join_literals(tokens)
        .contains(|character: char| !character.is_whitespace() && !"'’".contains(character));
    let is_integer = digits.bytes().all(|byte| byte.is_ascii_digit());
    if (zeros.count() > 1 || has_infix) && !has_notation && is_integer {
        add_affixes(fill_placeholders(&digits, tokens), section, true)
    } else if has_infix && point_index.is_some() {
        // As in `51°12.345`, which is not the stored number 5112.345.
        let magnitude = digits.trim_start_matches('-');
        let sign = &digits[..digits.len() - magnitude.len()];
        let (integer, decimals) =
            magnitude.split_at(magnitude.find('.').unwrap_or(magnitude.len()));
        let text = format!("{sign}{}{decimals}", fill_placeholders(integer, tokens));
        let (text, labeled_text) = add_affixes(text, section, false);
        (digits, labeled_text.or(Some(text)))
    } else {
        add_affixes(digits, section, false)
    }
}

fn fill_placeholders(integer: &str, tokens: &[FormatToken]) -> String {
    let (mut digits, mut reversed_text) = (integer.to_owned(), String::new());
    for token in tokens.iter().rev() {
        match *token {
            Digit(placeholder) => {
                reversed_text.extend(digits.pop().or((placeholder == '0').then_some('0')))
            }
            Literal(character) => reversed_text.push(character),
            _ => {}
        }
    }
    digits.extend(reversed_text.chars().rev());
    digits.trim().into()
}

fn format_decimal(number: f64) -> String {
    let text = number.to_string();
    if text.len() > SIGNIFICANT_DIGIT_COUNT && number.fract() != 0.0 {
        let rounded_text = format!("{number:.*e}", SIGNIFICANT_DIGIT_COUNT - 1);
        return rounded_text.parse().unwrap_or(number).to_string();
    }
    text
}

fn format_duration(days: f64, has_milliseconds: bool) -> String {
    let milliseconds = match has_milliseconds {
        true => (days.abs() * 86_400_000.0).round(),
        false => (days.abs() * 86_400.0).round() * 1000.0,
    } as u64;
    let sign = if days < 0.0 { "-" } else { "" };
    sign.to_owned() + &format_clock(milliseconds)
}

/// Subtracts `year_offset` from the year of `time`.
fn format_date(time: &ExcelDateTime, year_offset: u16) -> String {
    let (year, month, day, hour, minute, second, millisecond) = time.to_ymd_hms_milli();
    let date = format!("{:04}-{month:02}-{day:02}", year - year_offset);
    let seconds = 3600 * u64::from(hour) + 60 * u64::from(minute) + u64::from(second);
    match format_clock(1000 * seconds + u64::from(millisecond)).as_str() {
        "00:00" => date,
        clock => format!("{date} {clock}"),
    }
}

fn format_clock(milliseconds: u64) -> String {
    let (seconds, millisecond) = (milliseconds / 1000, milliseconds % 1000);
    let (hour, minute, second) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    match (second, millisecond) {
        (0, 0) => format!("{hour:02}:{minute:02}"),
        (_, 0) => format!("{hour:02}:{minute:02}:{second:02}"),
        _ => format!("{hour:02}:{minute:02}:{second:02}.{millisecond:03}"),
    }
}
