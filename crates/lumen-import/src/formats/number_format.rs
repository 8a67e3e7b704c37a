//! Parses the number format of a workbook cell, as ECMA-376 defines it.

use std::cmp::Ordering;

use crate::vocabulary::is_listed;

/// What follows the `G` of the general format in English, Chinese, Japanese and Korean.
const GENERAL_SUFFIXES: [&str; 4] = ["eneral", "/通用格式", "/標準", "/표준"];
/// The codes of localized Excel and of LibreOffice for weekdays, eras, years, quarters and weeks.
const LOCALIZED_DATE_CODES: &str = "aaa aaaa nn nnn nnnn g gg ggg e ee r rr bb bbbb q qq ww";
/// The named colors, in the order of their numbers.
const COLORS: [(&str, [u8; 3]); 8] = [
    ("black", [0, 0, 0]),
    ("white", [255, 255, 255]),
    ("red", [255, 0, 0]),
    ("green", [0, 255, 0]),
    ("blue", [0, 0, 255]),
    ("yellow", [255, 255, 0]),
    ("magenta", [255, 0, 255]),
    ("cyan", [0, 255, 255]),
];

#[derive(Clone, Copy, PartialEq)]
pub enum Token {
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

/// The part of a format for one class of values.
#[derive(Default)]
pub struct Section {
    pub tokens: Vec<Token>,
    /// As in `[Red]` or `[Color3]`. It replaces the color of the font.
    pub color: Option<[u8; 3]>,
    /// The operator and the operand, as in `[>=5]`.
    condition: Option<(String, f64)>,
    /// The literal ASCII letters without quotes or an escape, in lowercase.
    unquoted_letters: String,
}

impl Section {
    pub fn has_token(&self, token: Token) -> bool {
        self.tokens.contains(&token)
    }

    /// Whether the section displays anything of the cell's value.
    pub fn shows_value(&self) -> bool {
        let is_constant = |token: &Token| {
            matches!(
                token,
                Token::Literal(_) | Token::Notation(_) | Token::Percent
            )
        };
        !self.tokens.iter().all(is_constant)
    }

    pub fn iter_literals(&self) -> impl Iterator<Item = char> {
        self.tokens.iter().filter_map(|token| match token {
            Token::Literal(character) => Some(*character),
            _ => None,
        })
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

/// Has at least one section.
pub struct NumberFormat(Vec<Section>);

impl NumberFormat {
    pub fn from_code(code: &str) -> Self {
        let mut characters = if code.is_empty() { "General" } else { code }.chars();
        let (mut sections, mut section) = (Vec::new(), Section::default());
        while let Some(character) = characters.next() {
            let remainder = characters.as_str();
            let general_suffix = GENERAL_SUFFIXES.into_iter().find(|suffix| {
                remainder
                    .get(..suffix.len())
                    .is_some_and(|text| text.eq_ignore_ascii_case(suffix))
            });
            let token = match character.to_ascii_lowercase() {
                ';' => {
                    sections.push(std::mem::take(&mut section));
                    None
                }
                '"' => {
                    let literals = characters.by_ref().take_while(|&next| next != '"');
                    section.tokens.extend(literals.map(Token::Literal));
                    None
                }
                '[' => {
                    let text =
                        String::from_iter(characters.by_ref().take_while(|&next| next != ']'));
                    let operand = text.trim_start_matches(['<', '=', '>']);
                    let operator = &text[..text.len() - operand.len()];
                    if !operator.is_empty()
                        && let Ok(operand) = operand.trim().parse()
                    {
                        section.condition = Some((operator.into(), operand));
                    }
                    let mut colors = COLORS.into_iter().zip(1..);
                    if let Some(((_, color), _)) = colors.find(|((name, _), number)| {
                        [*name, &format!("color{number}")]
                            .contains(&&*text.to_lowercase().replace(' ', ""))
                    }) {
                        section.color = Some(color);
                    }
                    let is_unit =
                        !text.is_empty() && text.chars().all(|letter| "hmsHMS".contains(letter));
                    is_unit.then_some(Token::ElapsedTime)
                }
                '\\' => characters.next().map(Token::Literal),
                // The next character is padding.
                '_' | '*' => characters.next().and(None),
                'g' if general_suffix.is_some() => {
                    characters = remainder[general_suffix.map_or(0, str::len)..].chars();
                    Some(Token::General)
                }
                'e' if remainder.starts_with(['+', '-']) => Some(Token::Notation('e')),
                '.' | ',' | '/' => Some(Token::Notation(character)),
                '0' | '#' | '?' => Some(Token::Digit(character)),
                '%' => Some(Token::Percent),
                '@' => Some(Token::Text),
                letter @ ('y' | 'm' | 'd' | 'h' | 's') => Some(Token::DateTime(letter)),
                letter @ 'a'..='z' => {
                    section.unquoted_letters.push(letter);
                    Some(Token::Literal(character))
                }
                _ => Some(Token::Literal(character)),
            };
            section.tokens.extend(token);
        }
        sections.push(section);
        for section in &mut sections {
            // Beside digits, such letters are a unit, as in `0.0 g`.
            if !section.shows_value() && section.has_localized_date_codes() {
                section.tokens.push(Token::DateTime('d'));
            }
        }
        Self(sections)
    }

    pub fn select_section(&self, number: f64) -> &Section {
        let mut sections = &self.0[..self.0.len().min(3)];
        if let [_, .., last] = sections
            && last.has_token(Token::Text)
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
        let last_section = self
            .0
            .last()
            .filter(|section| section.has_token(Token::Text));
        self.0.get(3).or(last_section)
    }
}
