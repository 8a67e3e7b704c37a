//! Decides whether text is legible, and reads the colors that the cell reader does not report: those
//! of conditional formats and of parts of a text. An unknown color counts as illegible.

use std::collections::HashMap;
use std::mem::take;
use std::sync::Arc;

use anyhow::ensure;
use quick_xml::events::BytesStart;

use super::number_format::NumberFormat;
use super::sheet_scan::{CellRange, MAX_ITEM_COUNT, TOO_MANY_ITEMS, parse_range};
use super::xml::{XmlEvent, parse_attribute};
use crate::vocabulary::is_listed;

/// The red, green and blue channels. `None` is an unknown color.
pub type Color = Option<[u8; 3]>;

pub const BLACK: Color = Some([0; 3]);
pub const WHITE: Color = Some([u8::MAX; 3]);
/// The first colors of the indexed palette, which has them twice, and their names.
pub const INDEXED_COLORS: [u32; 8] = [
    0, 0xffffff, 0xff0000, 0xff00, 0xff, 0xffff00, 0xff00ff, 0xffff,
];
pub const COLOR_NAMES: &str = "black white red green blue yellow magenta cyan";
/// The conditions that select no observed value.
const PLACEHOLDER_CONDITIONS: &str = "containsErrors containsBlanks";
/// The elements of a theme's colors, by the value of the attribute `theme`.
const THEME_NAMES: &str =
    "lt1 dk1 lt2 dk2 accent1 accent2 accent3 accent4 accent5 accent6 hlink folHlink";
/// Text is illegible unless one of its channels differs from the background by more.
const MAX_ILLEGIBLE_DIFFERENCE: u8 = 32;

/// The parts of a color scale between two colors. Adjacent ones differ by less than the constant above.
const SCALE_STEP_COUNT: u8 = 8;
const MAX_SCALE_COLOR_COUNT: usize = 3;

pub fn is_illegible(text_color: Color, background_color: Color) -> bool {
    let is_close = |(left, right): (u8, u8)| left.abs_diff(right) <= MAX_ILLEGIBLE_DIFFERENCE;
    (text_color.zip(background_color)).is_none_or(|it| std::iter::zip(it.0, it.1).all(is_close))
}

/// Ignores the alpha channel.
pub fn split_channels(color: u32) -> [u8; 3] {
    [16, 8, 0].map(|shift| (color >> shift) as u8)
}

/// What a conditional format replaces.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct ConditionalStyle {
    text_color: Option<Color>,
    background_color: Option<Color>,
    hides_value: bool,
}

impl ConditionalStyle {
    /// Whether it hides the value of a cell with the given colors.
    pub fn hides_cell(&self, text_color: Color, background_color: Color) -> bool {
        let background_color = self.background_color.unwrap_or(background_color);
        self.hides_value || is_illegible(self.text_color.unwrap_or(text_color), background_color)
    }
}

/// Takes the XML of the theme, the styles and the shared strings, and then that of each sheet.
#[derive(Default)]
pub struct ColorScanner {
    theme_colors: HashMap<String, Color>,
    /// The styles that rules refer to by index.
    shared_styles: Vec<ConditionalStyle>,
    /// The colors of the runs of each shared string that has any.
    string_colors: HashMap<u32, Arc<[Color]>>,
    string_count: u32,
    /// The color of the current run, and those of the earlier runs of its string that are not blank.
    run_color: Option<Color>,
    run_colors: Vec<Color>,
    /// What the current rule has of its own: a style, and the colors of a scale or a bar.
    style: ConditionalStyle,
    scale_colors: Vec<Color>,
    is_placeholder_rule: bool,
    /// The current list of ranges, and each look that its rules can give a cell.
    references: String,
    rule_styles: Vec<ConditionalStyle>,
    pub conditional_formats: Vec<(CellRange, ConditionalStyle)>,
    /// The mean color of the stops of the current fill, and of each earlier fill, if it is a gradient.
    gradient_color: Option<Color>,
    fill_colors: Vec<Option<Color>>,
    /// The same by style ID.
    pub gradient_colors: Vec<Option<Color>>,
}

impl ColorScanner {
    pub fn add_event(&mut self, parent: &str, name: &str, event: XmlEvent) -> anyhow::Result<()> {
        match (name, event) {
            ("c" | "v" | "row", _) => return Ok(()),
            ("srgbClr" | "sysClr", XmlEvent::Start(element)) => {
                let text =
                    parse_attribute(element, "lastClr")?.or(parse_attribute(element, "val")?);
                let name = parent.rsplit('/').next().unwrap_or_default().into();
                self.theme_colors
                    .entry(name)
                    .or_insert(parse_hex_color(text));
            }
            ("color", XmlEvent::Start(element)) if parent.ends_with("/rPr") => {
                self.run_color = Some(self.resolve_color(element))
            }
            ("color", XmlEvent::Start(element))
                if parent.ends_with("/fills/fill/gradientFill/stop") =>
            {
                let color = self.resolve_color(element);
                self.gradient_color =
                    Some(mix_colors(self.gradient_color.unwrap_or(color), color, 0.5));
            }
            ("fill", XmlEvent::End) if parent.ends_with("/fills") => {
                self.fill_colors.push(self.gradient_color.take())
            }
            ("xf", XmlEvent::Start(element)) if parent.ends_with("/cellXfs") => {
                let index = parse_attribute(element, "fillId")
                    .ok()
                    .flatten()
                    .unwrap_or(0_usize);
                self.gradient_colors
                    .push(self.fill_colors.get(index).copied().flatten());
            }
            ("t", XmlEvent::Text(text)) if !text.is_empty() => {
                self.run_colors.extend(self.run_color.take())
            }
            ("r", XmlEvent::End) => self.run_color = None,
            ("si", XmlEvent::End) => {
                let entry = self.take_run_colors(None).map(|it| (self.string_count, it));
                self.string_colors.extend(entry);
                self.string_count += 1;
            }
            ("dxf", XmlEvent::End) if parent.ends_with("/dxfs") => {
                self.shared_styles.push(take(&mut self.style))
            }
            ("conditionalFormatting", XmlEvent::Start(element)) => {
                self.references = parse_attribute(element, "sqref")?.unwrap_or_default()
            }
            // A rule that refers to another sheet contains its style, and precedes its ranges.
            ("sqref", XmlEvent::Text(text)) => self.references += text,
            ("cfRule", XmlEvent::Start(element)) => {
                let condition: String = parse_attribute(element, "type")?.unwrap_or_default();
                self.is_placeholder_rule = is_listed(PLACEHOLDER_CONDITIONS, &condition);
                let index = parse_attribute(element, "dxfId")?.unwrap_or(usize::MAX);
                self.style = self.shared_styles.get(index).copied().unwrap_or_default();
            }
            ("cfRule", XmlEvent::End) => self.finish_rule(),
            ("conditionalFormatting", XmlEvent::End) => {
                let (styles, formats) =
                    (take(&mut self.rule_styles), &mut self.conditional_formats);
                for text in self.references.split_whitespace() {
                    formats.extend(styles.iter().map(|&style| (parse_range(text), style)));
                    ensure!(formats.len() <= MAX_ITEM_COUNT, TOO_MANY_ITEMS);
                }
            }
            (_, XmlEvent::Start(element))
                if parent.contains("/dxf") || parent.contains("/cfRule") =>
            {
                self.add_style_element(parent, name, element)
            }
            _ => {}
        }
        let item_count = self.rule_styles.len()
            + self.references.len()
            + self.run_colors.len()
            + self.fill_colors.len()
            + self.gradient_colors.len();
        ensure!(item_count <= MAX_ITEM_COUNT, TOO_MANY_ITEMS);
        Ok(())
    }

    /// Ends a string, unless it is the shared one at `shared_index`.
    pub fn take_run_colors(&mut self, shared_index: Option<u32>) -> Option<Arc<[Color]>> {
        match shared_index {
            Some(index) => self.string_colors.get(&index).cloned(),
            None => (!self.run_colors.is_empty()).then(|| take(&mut self.run_colors).into()),
        }
    }

    fn add_style_element(&mut self, parent: &str, name: &str, element: &BytesStart) {
        let get_attribute = |name| parse_attribute::<String>(element, name).ok().flatten();
        // The automatic colors, 64 and 65 of the palette, replace nothing.
        let is_automatic = get_attribute("auto").is_some()
            || matches!(get_attribute("indexed").as_deref(), Some("64" | "65"));
        let color = (!is_automatic).then(|| self.resolve_color(element));
        let (style, is_fill) = (&mut self.style, parent.contains("/fill"));
        style.hides_value |= matches!(get_attribute("showValue").as_deref(), Some("0" | "false"));
        match name {
            "color" if parent.ends_with("/font") => style.text_color = color,
            "bgColor" if is_fill => style.background_color = color.or(style.background_color),
            "fgColor" | "color" if is_fill => {
                style.background_color = style.background_color.or(color)
            }
            "color" | "fillColor" if !parent.contains("/dxf") => {
                self.scale_colors.extend(color);
                self.scale_colors.truncate(MAX_SCALE_COLOR_COUNT);
            }
            "numFmt" => {
                let code = get_attribute("formatCode").unwrap_or_default();
                style.hides_value |= !NumberFormat::from_code(&code)
                    .select_section(1.0)
                    .shows_value();
            }
            _ => {}
        }
    }

    fn finish_rule(&mut self) {
        let (mut style, mut colors) = (take(&mut self.style), take(&mut self.scale_colors));
        if self.is_placeholder_rule {
            return;
        }
        (self.rule_styles).extend((style != ConditionalStyle::default()).then_some(style));
        for pair in colors.clone().windows(2) {
            let fractions = (1..SCALE_STEP_COUNT).map(|it| it as f64 / SCALE_STEP_COUNT as f64);
            colors.extend(fractions.map(|fraction| mix_colors(pair[0], pair[1], fraction)));
        }
        for color in colors {
            style.background_color = Some(color);
            self.rule_styles.push(style);
        }
    }

    /// `element` has the attributes of a color.
    fn resolve_color(&self, element: &BytesStart) -> Color {
        let get_index = |name| parse_attribute::<usize>(element, name).ok().flatten();
        let text = parse_attribute(element, "rgb").ok()?;
        let color = match (get_index("theme"), get_index("indexed")) {
            _ if text.is_some() => parse_hex_color(text),
            (Some(index), _) => {
                let color = self.theme_colors.get(THEME_NAMES.split(' ').nth(index)?);
                *color.or([WHITE, BLACK].get(index))?
            }
            (_, Some(index @ ..16)) => Some(split_channels(INDEXED_COLORS[index % 8])),
            // The automatic color, and that of a comment's text.
            (_, None | Some(64 | 81)) => BLACK,
            _ => None,
        };
        // This approximates the change in luminance that ECMA-376 defines.
        let tint: f64 = parse_attribute(element, "tint").ok()?.unwrap_or(0.0);
        mix_colors(color, if tint > 0.0 { WHITE } else { BLACK }, tint.abs())
    }
}

fn mix_colors(start: Color, end: Color, fraction: f64) -> Color {
    let [start, end] = [start?, end?].map(|channels| channels.map(f64::from));
    Some([0, 1, 2].map(|index| (start[index] + (end[index] - start[index]) * fraction) as u8))
}

fn parse_hex_color(text: Option<String>) -> Color {
    u32::from_str_radix(&text?, 16).ok().map(split_channels)
}
