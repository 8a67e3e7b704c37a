//! Converts the value of a workbook cell to text, or refuses a value that the sheet does not show.

use anyhow::{bail, ensure};
use calamine::{Color, DataRef, ExcelDateTime, ExcelDateTimeType, FillPattern, Style};

use super::number_format::{NumberFormat, Section, Token};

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
const MAX_STEP_ERROR_SECONDS: f64 = 10e-6;
/// Spreadsheets accept and display no finer time.
const TIME_RESOLUTION_SECONDS: f64 = 1e-3;

/// The rounding error that a series such as `=A1+1/24` has accumulated in one column. It starts at 0
/// and changes by microseconds per row, unlike an entered or measured fraction of a second.
#[derive(Default)]
pub struct TimeDrift {
    error_seconds: f64,
}

impl TimeDrift {
    /// Rounds `serial` to a whole second if its fraction is a rounding error.
    fn remove_error(&mut self, serial: f64) -> f64 {
        let seconds = serial.fract() * SECONDS_PER_DAY;
        let error_seconds = seconds - seconds.round();
        if error_seconds.abs() > TIME_RESOLUTION_SECONDS - MAX_STEP_ERROR_SECONDS
            && (error_seconds - self.error_seconds).abs() > MAX_STEP_ERROR_SECONDS
        {
            return serial;
        }
        self.error_seconds = error_seconds;
        serial.trunc() + seconds.round() / SECONDS_PER_DAY
    }
}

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
    font_color: Option<[u8; 3]>,
    background_color: Option<[u8; 3]>,
}

impl CellFormatter {
    pub fn new(style: Option<&Style>, date_system: DateSystem) -> Self {
        let format = style.and_then(|style| style.number_format.as_ref());
        let code = format.map_or("", |format| &format.format_code);
        let code = (code.len() <= MAX_FORMAT_CODE_BYTES).then_some(code);
        Self {
            code: code.unwrap_or_default().into(),
            format: code.map(NumberFormat::from_code),
            date_system,
            font_color: (style.and_then(|style| style.font.as_ref()))
                .map(|font| font.color.as_ref().map_or([0; 3], get_channels)),
            background_color: style.and_then(get_background_color),
        }
    }

    /// Whether `value` is displayed in the color of its background.
    pub fn is_invisible(&self, value: &DataRef) -> bool {
        let section = self
            .format
            .as_ref()
            .and_then(|format| match get_number(value) {
                // A zero is commonly hidden to keep a table legible.
                Some(0.0) => None,
                Some(number) => Some(format.select_section(number)),
                None => (format.get_text_section()).or(Some(format.select_section(1.0)).filter(
                    |section| section.has_token(Token::Text) || section.has_token(Token::General),
                )),
            });
        let color = section
            .and_then(|section| section.color)
            .or(self.font_color);
        color.is_some() && color == self.background_color
    }

    pub fn has_background_color(&self, colors: &[[u8; 3]]) -> bool {
        self.background_color
            .is_some_and(|color| colors.contains(&color))
    }

    /// `drift` belongs to the column of `value`, whose cells must be formatted in order.
    pub fn format_value(&self, value: &DataRef, drift: &mut TimeDrift) -> anyhow::Result<String> {
        if matches!(value, DataRef::Empty) {
            return Ok(String::new());
        }
        let Some(format) = &self.format else {
            bail!("the number format exceeds the maximum of {MAX_FORMAT_CODE_BYTES} bytes");
        };
        let Some(number) = get_number(value) else {
            let text = format_text(value);
            let is_exempt = text.trim().is_empty() || matches!(value, DataRef::Error(_));
            return match format.get_text_section() {
                _ if is_exempt => Ok(text),
                Some(section) if !section.shows_value() => format_label(section),
                Some(section) => Ok(add_code_prefix(text, section)),
                None => Ok(text),
            };
        };
        let section = format.select_section(number);
        let positive_section = format.select_section(1.0);
        let is_time_token =
            |token: &Token| matches!(token, Token::DateTime(_) | Token::ElapsedTime);
        let is_time = matches!(value, DataRef::DateTime(_));
        // The East Asian built-in formats have no code.
        if section.tokens.iter().any(is_time_token) || is_time && self.code == "General" {
            self.format_serial_date(number, section, drift)
        } else if section.shows_value() {
            let text = format_number(number, section);
            Ok(match find_literal_sign(section) {
                Some(sign) if number > 0.0 && text.starts_with(char::is_numeric) => {
                    format!("{sign}{text}")
                }
                _ => text,
            })
        } else if number == 0.0
            && (positive_section.shows_value()
                || has_label(positive_section) && !has_label(section))
        {
            // A dash or a blank for zero hides nothing.
            Ok(if is_time { "00:00" } else { "0" }.into())
        } else {
            format_label(section)
        }
    }

    /// The text that release 0.2.0 published for `value`, by which its records are recognized.
    pub fn format_legacy_value(&self, value: &DataRef) -> String {
        let code = &self.code;
        let number = match value {
            DataRef::DateTime(time) if time.is_duration() || time.as_f64() < 1.0 => {
                return format_duration(time.as_f64(), false);
            }
            DataRef::DateTime(time) => return format_date(time, 0),
            DataRef::Int(number) => *number as f64,
            DataRef::Float(number) => *number,
            _ => return format_text(value),
        };
        if code.ends_with("0%") || code.ends_with("#%") {
            format_decimal(100.0 * number) + "%"
        } else if code.bytes().all(|byte| byte == b'0') && number >= 0.0 {
            format!("{:0>width$}", format_decimal(number), width = code.len())
        } else {
            format_decimal(number)
        }
    }

    /// Uses ISO 8601, because the displayed form depends on the locale of the reader.
    fn format_serial_date(
        &self,
        serial: f64,
        section: &Section,
        drift: &mut TimeDrift,
    ) -> anyhow::Result<String> {
        let is_1904 = self.date_system == DateSystem::Excel1904;
        let days = serial + if is_1904 { SERIAL_DATE_1904_01_01 } else { 0.0 };
        let has_part = |letter| section.has_token(Token::DateTime(letter));
        let has_digits = section
            .tokens
            .iter()
            .any(|token| matches!(token, Token::Digit(_)));
        let is_elapsed = section.has_token(Token::ElapsedTime);
        let has_time = has_part('h') || has_part('s') || is_elapsed;
        // As in `0.0 ha`, without quotes around the unit.
        let mut parts = section
            .tokens
            .iter()
            .take_while(|token| !matches!(token, Token::DateTime(_) | Token::ElapsedTime));
        let is_unit = !has_part('y') && parts.any(|token| matches!(token, Token::Digit(_)));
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
        let serial = if has_digits {
            serial
        } else {
            drift.remove_error(serial)
        };
        let time = ExcelDateTime::new(serial, ExcelDateTimeType::DateTime, is_1904);
        Ok(format_date(&time, year_offset))
    }
}

/// `None` if the color of the text or of its background is unknown.
fn get_number(value: &DataRef) -> Option<f64> {
    match value {
        DataRef::Int(number) => Some(*number as f64),
        DataRef::Float(number) => Some(*number),
        DataRef::DateTime(time) => Some(time.as_f64()),
        _ => None,
    }
}

fn get_channels(color: &Color) -> [u8; 3] {
    [color.red, color.green, color.blue]
}

fn get_background_color(style: &Style) -> Option<[u8; 3]> {
    Some(match &style.fill {
        Some(fill) if fill.pattern == FillPattern::Solid => {
            get_channels(fill.foreground_color.as_ref()?)
        }
        // The foreground color of any other pattern covers only its lines or dots.
        Some(fill) if fill.pattern != FillPattern::None => fill
            .background_color
            .as_ref()
            .map_or([u8::MAX; 3], get_channels),
        _ => [u8::MAX; 3],
    })
}

fn format_text(value: &DataRef) -> String {
    match value {
        DataRef::SharedString(text) => text.to_string(),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => {
            text.clone()
        }
        DataRef::Bool(value) => value.to_string().to_uppercase(),
        DataRef::Error(error) => error.to_string(),
        _ => String::new(),
    }
}

/// Whether `section` displays a word or a symbol such as `♂`, and not only a mask such as `***`.
fn has_label(section: &Section) -> bool {
    section
        .iter_literals()
        .any(|character| !character.is_whitespace() && !MASK_CHARACTERS.contains(character))
}

/// Returns what `section` displays in place of the value, as in `"withheld"`.
fn format_label(section: &Section) -> anyhow::Result<String> {
    ensure!(
        has_label(section),
        "the format of the cell hides its value. Delete the value or show it"
    );
    Ok(section.iter_literals().collect())
}

/// Whether letters are joined to the start of the value, as in `"P"0` and `"P-"0`.
/// Others are a label or a unit, as in `"pH "0`, `"n="0` and `0"g"`.
fn has_code_prefix(section: &Section) -> bool {
    let prefix = section.tokens.iter().map_while(|token| match token {
        Token::Literal(character) => Some(character),
        _ => None,
    });
    let mut prefix = prefix.skip_while(|character| character.is_whitespace());
    prefix.clone().any(|character| character.is_alphabetic())
        && prefix.all(|&character| character.is_alphanumeric() || "-_".contains(character))
}

/// The sign that `section` displays before the value, as in `\-0.0` and `"<"0.0`.
fn find_literal_sign(section: &Section) -> Option<char> {
    let mut tokens = section
        .tokens
        .iter()
        .filter(|&&token| token != Token::Literal(' '));
    match (tokens.next()?, tokens.next()?) {
        (&Token::Literal(sign), Token::Digit(_) | Token::General) => {
            "-−<>≤≥".contains(sign).then_some(sign)
        }
        _ => None,
    }
}

/// Applies a `section` without digit placeholders, such as `"P"General` or `"P"@`.
fn add_code_prefix(text: String, section: &Section) -> String {
    let is_value = |token: &Token| matches!(token, Token::General | Token::Text);
    match section.tokens.iter().position(is_value) {
        Some(index) if has_code_prefix(section) => {
            let mut literals = section.iter_literals();
            let prefix = String::from_iter(literals.by_ref().take(index));
            format!("{prefix}{text}{}", String::from_iter(literals))
        }
        _ => text,
    }
}

/// Applies only the formats that change the meaning: percentages, and codes such as `001-234`.
fn format_number(number: f64, section: &Section) -> String {
    if section.has_token(Token::Percent) {
        return format_decimal(100.0 * number) + "%";
    }
    let mut digits = format_decimal(number);
    let tokens = &section.tokens;
    let is_digit = |token: &Token| matches!(token, Token::Digit(_));
    let (Some(first_index), Some(last_index)) = (
        tokens.iter().position(is_digit),
        tokens.iter().rposition(is_digit),
    ) else {
        return match number < 0.0 {
            true => digits,
            false => add_code_prefix(digits, section),
        };
    };
    // A space or an apostrophe separates thousands.
    let is_infix = |token: &Token| matches!(token, Token::Literal(character) if !character.is_whitespace() && !"'’".contains(*character));
    let is_code = tokens
        .iter()
        .filter(|&&token| token == Token::Digit('0'))
        .count()
        > 1
        || has_code_prefix(section)
        || tokens[first_index..last_index].iter().any(is_infix)
        || tokens[..first_index]
            .iter()
            .any(|token| matches!(token, Token::Literal('0'..='9')));
    let has_notation = tokens
        .iter()
        .any(|token| matches!(token, Token::Notation(_)));
    if !is_code || has_notation || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return digits;
    }
    let has_unit = tokens.get(last_index + 1) == Some(&Token::Literal(' '))
        && tokens[..last_index].iter().all(is_digit);
    let tokens = if has_unit {
        &tokens[..=last_index]
    } else {
        &tokens[..]
    };
    let mut reversed_text = String::new();
    for (index, token) in tokens.iter().enumerate().rev() {
        match *token {
            Token::Digit(placeholder) => {
                reversed_text.extend(digits.pop().or((placeholder == '0').then_some('0')))
            }
            Token::Literal(character) => reversed_text.push(character),
            _ => {}
        }
        if index == first_index {
            reversed_text.extend(digits.chars().rev());
        }
    }
    reversed_text.trim().chars().rev().collect()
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
    let (sign, seconds) = (if days < 0.0 { "-" } else { "" }, milliseconds / 1000);
    sign.to_owned()
        + &format_clock(
            seconds / 3600,
            seconds / 60 % 60,
            seconds % 60,
            milliseconds % 1000,
        )
}

/// Subtracts `year_offset` from the year of `time`.
fn format_date(time: &ExcelDateTime, year_offset: u16) -> String {
    let (year, month, day, hour, minute, second, millisecond) = time.to_ymd_hms_milli();
    let date = format!("{:04}-{month:02}-{day:02}", year - year_offset);
    match format_clock(
        hour.into(),
        minute.into(),
        second.into(),
        millisecond.into(),
    )
    .as_str()
    {
        "00:00" => date,
        clock => format!("{date} {clock}"),
    }
}

fn format_clock(hour: u64, minute: u64, second: u64, millisecond: u64) -> String {
    match (second, millisecond) {
        (0, 0) => format!("{hour:02}:{minute:02}"),
        (_, 0) => format!("{hour:02}:{minute:02}:{second:02}"),
        _ => format!("{hour:02}:{minute:02}:{second:02}.{millisecond:03}"),
    }
}
