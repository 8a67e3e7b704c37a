//! Parses the number format of a workbook cell, as ECMA-376 defines it.

use std::cmp::Ordering;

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
    /// The operator and the operand, as in `[>=5]`.
    condition: Option<(String, f64)>,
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
                    let is_unit =
                        !text.is_empty() && text.chars().all(|letter| "hmsHMS".contains(letter));
                    is_unit.then_some(Token::ElapsedTime)
                }
                '\\' => characters.next().map(Token::Literal),
                // The next character is padding.
                '_' | '*' => characters.next().and(None),
                'g' if remainder
                    .get(..6)
                    .is_some_and(|text| text.eq_ignore_ascii_case("eneral")) =>
                {
                    characters.nth(5).and(Some(Token::General))
                }
                'e' if remainder.starts_with(['+', '-']) => Some(Token::Notation('e')),
                '.' | ',' | '/' => Some(Token::Notation(character)),
                '0' | '#' | '?' => Some(Token::Digit(character)),
                '%' => Some(Token::Percent),
                '@' => Some(Token::Text),
                letter @ ('y' | 'm' | 'd' | 'h' | 's') => Some(Token::DateTime(letter)),
                _ => Some(Token::Literal(character)),
            };
            section.tokens.extend(token);
        }
        sections.push(section);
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
        self.0.get(3)
    }
}
