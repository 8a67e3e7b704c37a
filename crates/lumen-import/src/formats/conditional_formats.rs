//! Finds the ranges in which a conditional format can hide values. No condition is evaluated.

use std::ops::RangeInclusive;

use quick_xml::events::Event;
use roxmltree::{Document, Node};

use super::number_format::NumberFormat;
use super::sheet_scan::{MAX_ROW_COUNT, parse_attribute, parse_reference};
use crate::vocabulary::is_listed;

const WHITE: &str = "FFFFFF";
/// No longer formula is recognized.
const MAX_FORMULA_BYTES: usize = 256;

/// All indexes start at 0.
pub struct CellRange {
    pub rows: RangeInclusive<u32>,
    pub columns: RangeInclusive<u32>,
}

/// Returns for each differential style in `styles_xml` whether it makes a value illegible.
pub fn find_hiding_styles(styles_xml: &str) -> anyhow::Result<Vec<bool>> {
    let document = Document::parse(styles_xml)?;
    let is_hiding = |style: Node| {
        let get_color =
            |parent, name| find_element(find_element(style, parent)?, name).map(normalize_color);
        let background = get_color("fill", "bgColor")
            .or_else(|| get_color("fill", "fgColor"))
            .or_else(|| get_color("fill", "color"));
        let code = find_element(style, "numFmt").and_then(|node| node.attribute("formatCode"));
        get_color("font", "color") == Some(background.unwrap_or(WHITE.into()))
            || code.is_some_and(|code| {
                !NumberFormat::from_code(code)
                    .select_section(1.0)
                    .shows_value()
            })
    };
    let styles = find_element(document.root(), "dxfs")
        .into_iter()
        .flat_map(|list| list.children());
    Ok(styles.filter(Node::is_element).map(is_hiding).collect())
}

fn find_element<'a, 'xml>(parent: Node<'a, 'xml>, name: &str) -> Option<Node<'a, 'xml>> {
    parent
        .descendants()
        .find(|node| node.tag_name().name() == name)
}

/// Resolves white and black in the default theme and palette. Other colors are compared as declared.
fn normalize_color(color: Node) -> String {
    match ["rgb", "theme", "indexed", "tint"].map(|name| color.attribute(name)) {
        [Some(rgb), ..] => rgb
            .get(rgb.len().saturating_sub(WHITE.len())..)
            .unwrap_or(rgb)
            .to_uppercase(),
        [_, Some("0"), _, None] | [_, _, Some("1" | "9"), None] => WHITE.into(),
        [_, Some("1"), _, None] | [_, _, Some("0" | "8"), None] => "000000".into(),
        attributes => format!("{attributes:?}"),
    }
}

/// Takes the XML events of a sheet.
#[derive(Default)]
pub struct RuleScanner {
    pub hidden_ranges: Vec<CellRange>,
    /// The `sqref` of the current rules, until one of them hides it.
    references: String,
    /// The formula so far, in a rule that can hide values.
    formula: Option<String>,
}

impl RuleScanner {
    /// `hiding_styles` is the result of [`find_hiding_styles`].
    pub fn add_event(&mut self, event: &Event, hiding_styles: &[bool]) -> anyhow::Result<()> {
        match (event, &mut self.formula) {
            (Event::Start(element), _)
                if element.local_name().as_ref() == "conditionalFormatting" =>
            {
                self.references = parse_attribute(element, "sqref")?.unwrap_or_default();
            }
            (Event::Start(element), _) if element.local_name().as_ref() == "cfRule" => {
                let style_index: Option<usize> = parse_attribute(element, "dxfId")?;
                let get_text =
                    |name| parse_attribute::<String>(element, name).map(Option::unwrap_or_default);
                let hides_only_placeholders = is_listed(
                    "containsErrors containsBlanks duplicateValues",
                    &get_text("type")?,
                ) || get_text("type")? == "cellIs"
                    && get_text("operator")? == "equal";
                let is_hiding =
                    style_index.and_then(|index| hiding_styles.get(index)) == Some(&true);
                self.formula = (is_hiding && !hides_only_placeholders).then(String::new);
            }
            (Event::Text(text), Some(formula)) if formula.len() < MAX_FORMULA_BYTES => {
                formula.push_str(text.as_ref().trim())
            }
            (Event::GeneralRef(_), Some(formula)) if formula.len() < MAX_FORMULA_BYTES => {
                formula.push('&')
            }
            (Event::End(element), Some(formula)) if element.local_name().as_ref() == "cfRule" => {
                if !is_placeholder_test(formula, &self.references) {
                    for text in std::mem::take(&mut self.references)
                        .replace('$', "")
                        .split_whitespace()
                    {
                        anyhow::ensure!(
                            self.hidden_ranges.len() < MAX_ROW_COUNT as usize,
                            "the sheet has too many conditional formats"
                        );
                        self.hidden_ranges.push(parse_range(text));
                    }
                }
                self.formula = None;
            }
            _ => {}
        }
        Ok(())
    }
}

/// A reference without a row or a column, as in `B:C`, covers all of them.
fn parse_range(text: &str) -> CellRange {
    let (start, end) = text.split_once(':').unwrap_or((text, text));
    let parse_corner = |text: &str, default_column: &str, default_row: u32| {
        let column = if text.starts_with(char::is_numeric) {
            default_column
        } else {
            ""
        };
        parse_reference(&format!("{column}{text}"))
            .or_else(|_| parse_reference(&format!("{text}{default_row}")))
    };
    let start = parse_corner(start, "A", 1).unwrap_or((0, 0));
    let end = parse_corner(end, "XFD", MAX_ROW_COUNT).unwrap_or((u32::MAX, u32::MAX));
    CellRange {
        rows: start.0..=end.0,
        columns: start.1..=end.1,
    }
}

/// Whether `formula` selects only errors, blanks, zeros, or repeats of another row's value. It is
/// relative to the first cell of `references`.
fn is_placeholder_test(formula: &str, references: &str) -> bool {
    let cell = references.split([':', ' ']).next().unwrap_or_default();
    let formula = formula.replace(' ', "");
    let get_column = |text: &str| {
        parse_reference(&text.replace('$', ""))
            .ok()
            .filter(|_| text.contains(char::is_alphabetic))
            .map(|position| position.1)
    };
    let is_repeat = formula.split_once('=').is_some_and(|(left, right)| {
        get_column(left).is_some() && get_column(left) == get_column(right)
    });
    is_repeat
        || formula == format!("{cell}=0")
        || ["ISERROR", "ISERR", "ISNA", "ISBLANK"]
            .iter()
            .any(|name| formula == format!("{name}({cell})"))
}
