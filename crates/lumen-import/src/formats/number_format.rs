//! Parses the number format of a workbook cell, as ECMA-376 defines it.

use std::cmp::Ordering;

use FormatToken::*;

use super::colors::{COLOR_NAMES, Color, INDEXED_COLORS, split_channels};
use crate::vocabulary::is_listed;

/// What follows the `G` of the general format in English, Chinese, Japanese and Korean.
const GENERAL_SUFFIXES: [&str; 4] = ["eneral", "/通用格式", "/標準", "/표준"];
/// The codes of localized Excel and of LibreOffice for weekdays, eras, years, quarters and weeks.
const LOCALIZED_DATE_CODES: &str = "aaa aaaa nn nnn nnnn g gg ggg e ee r rr bb bbbb q qq ww";

#[derive(Clone, Copy, PartialEq)]
pub enum FormatToken {
    /// `0`, `#` or `?`.
    Digit(char),
    /// A decimal point, a thousands separator, an exponent or a fraction bar.
    Notation(char),
    Percent,
    General,
    /// `@`.
    Text,
    /// One of `ymdhs`.
    DateTime(char),
    /// As in `[h]`.
    ElapsedTime,
    Literal(char),
}

impl FormatToken {
    pub fn is_digit(&self) -> bool {
        matches!(self, Self::Digit(_))
    }

    pub fn is_time(&self) -> bool {
        matches!(self, Self::DateTime(_) | Self::ElapsedTime)
    }
}

/// The part of a format for one class of values.
#[derive(Default)]
pub struct Section {
    pub tokens: Vec<FormatToken>,
    /// As in `[Red]` or `[Color3]`. It replaces the color of the font.
    pub color: Option<Color>,
    /// The operator and the operand, as in `[>=5]`.
    condition: Option<(String, f64)>,
    /// The literal ASCII letters without quotes or an escape, in lowercase.
    unquoted_letters: String,
}

impl Section {
    pub fn has_token(&self, token: FormatToken) -> bool {
        self.tokens.contains(&token)
    }

    /// Whether the section displays anything of the cell's value.
    pub fn shows_value(&self) -> bool {
        let is_constant = |token: &FormatToken| matches!(token, Literal(_) | Notation(_) | Percent);
        !self.tokens.iter().all(is_constant)
    }

    /// The literal text before and after the value.
    pub fn get_affixes(&self) -> (String, String) {
        let is_value = |token: &FormatToken| matches!(token, Digit(_) | General | Text);
        let start_index = self.tokens.iter().position(is_value).unwrap_or(0);
        let end_index = self.tokens.iter().rposition(is_value).unwrap_or(0);
        let prefix = join_literals(&self.tokens[..start_index]);
        (prefix, join_literals(&self.tokens[end_index..]))
    }

    fn has_localized_date_codes(&self) -> bool {
        let mut codes = self.unquoted_letters.as_bytes().chunk_by(u8::eq);
        !self.unquoted_letters.is_empty()
            && codes.all(|code| is_listed(LOCALIZED_DATE_CODES, &String::from_utf8_lossy(code)))
    }

    fn test_condition(&self, number: f64) -> Option<bool> {
        let (operator, operand) = self.condition.as_ref()?;
        Some(operator.contains(match number.partial_cmp(operand)? {
            Ordering::Less => '<',
            Ordering::Equal => '=',
            Ordering::Greater => '>',
        }))
    }
}

pub fn join_literals(tokens: &[FormatToken]) -> String {
    String::from_iter(tokens.iter().filter_map(|token| match token {
        Literal(character) => Some(character),
        _ => None,
    }))
}

/// Has at least one section.
pub struct NumberFormat(Vec<Section>);

impl NumberFormat {
    pub fn from_code(code: &str) -> Self {
        let mut characters = if code.is_empty() { "General" } else { code }.chars();
        let (mut sections, mut section) = (Vec::new(), Section::default());
        while let Some(character) = characters.next() {
            let remainder = characters.as_str();
            let general_suffix = GENERAL_SUFFIXES.into_iter().find(|suffix| {
                let prefix = remainder.get(..suffix.len()).unwrap_or_default();
                prefix.eq_ignore_ascii_case(suffix)
            });
            let token = match character.to_ascii_lowercase() {
                ';' => {
                    sections.push(std::mem::take(&mut section));
                    None
                }
                '"' => {
                    let literals = characters.by_ref().take_while(|&next| next != '"');
                    section.tokens.extend(literals.map(Literal));
                    None
                }
                '[' => {
                    let text = String::from_iter(characters.by_ref().take_while(|&it| it != ']'));
                    let operand = text.trim_start_matches(['<', '=', '>']);
                    let operator = &text[..text.len() - operand.len()];
                    if !operator.is_empty()
                        && let Ok(operand) = operand.trim().parse()
                    {
                        section.condition = Some((operator.into(), operand));
                    }
                    section.color = parse_color(&text.to_lowercase()).or(section.color);
                    let is_unit = !text.is_empty() && text.chars().all(|it| "hmsHMS".contains(it));
                    is_unit.then_some(ElapsedTime)
                }
                '\\' => characters.next().map(Literal),
                // The next character is padding.
                '_' | '*' => characters.next().and(None),
                'g' if general_suffix.is_some() => {
                    characters = remainder[general_suffix.map_or(0, str::len)..].chars();
                    Some(General)
                }
                'e' if remainder.starts_with(['+', '-']) => Some(Notation('e')),
                '.' | ',' | '/' => Some(Notation(character)),
                '0' | '#' | '?' => Some(Digit(character)),
                '%' => Some(Percent),
                '@' => Some(Text),
                letter @ ('y' | 'm' | 'd' | 'h' | 's') => Some(DateTime(letter)),
                letter @ 'a'..='z' => {
                    section.unquoted_letters.push(letter);
                    Some(Literal(character))
                }
                _ => Some(Literal(character)),
            };
            section.tokens.extend(token);
        }
        sections.push(section);
        for section in &mut sections {
            // Beside digits, such letters are a unit, as in `0.0 g`.
            if !section.shows_value() && section.has_localized_date_codes() {
                section.tokens.push(DateTime('d'));
            }
        }
        Self(sections)
    }

    pub fn select_section(&self, number: f64) -> &Section {
        let mut sections = &self.0[..self.0.len().min(3)];
        if let [_, .., last] = sections
            && last.has_token(Text)
        {
            sections = &sections[..sections.len() - 1];
        }
        let defaults = [
            number > 0.0 || number == 0.0 && sections.len() < 3,
            number < 0.0,
        ];
        std::iter::zip(sections, defaults)
            .find(|(section, default)| section.test_condition(number).unwrap_or(*default))
            .map_or(&sections[sections.len() - 1], |(section, _)| section)
    }

    /// `None` if text is displayed unchanged.
    pub fn get_text_section(&self) -> Option<&Section> {
        let has_text = |section: &&Section| section.has_token(Text);
        self.0.get(3).or(self.0.last().filter(has_text))
    }
}

/// Parses `red` and `color 3`. The colors beyond the named ones are unknown.
fn parse_color(text: &str) -> Option<Color> {
    let index = match text.strip_prefix("color") {
        Some(number) => number.trim().parse::<usize>().ok()?.wrapping_sub(1),
        None => COLOR_NAMES.split(' ').position(|name| name == text)?,
    };
    Some(INDEXED_COLORS.get(index).copied().map(split_channels))
}
