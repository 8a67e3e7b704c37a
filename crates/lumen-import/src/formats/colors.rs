//! Decides whether text is legible, and reads the colors that the cell reader does not report: those
//! of conditional formats and of parts of a text. An unknown color counts as illegible.

use std::collections::HashMap;
use std::io::{BufReader, Read};
use std::sync::Arc;

use quick_xml::events::{BytesStart, Event};
use roxmltree::Document;

use super::number_format::NumberFormat;
use super::sheet_scan::parse_attribute;

/// The red, green and blue channels. `None` is an unknown color.
pub type Color = Option<[u8; 3]>;

pub const BLACK: Color = Some([0; 3]);
pub const WHITE: Color = Some([u8::MAX; 3]);
/// The first colors of the indexed palette, which has them twice.
pub const NAMED_COLORS: [(&str, Color); 8] = [
    ("black", BLACK),
    ("white", WHITE),
    ("red", Some([255, 0, 0])),
    ("green", Some([0, 255, 0])),
    ("blue", Some([0, 0, 255])),
    ("yellow", Some([255, 255, 0])),
    ("magenta", Some([255, 0, 255])),
    ("cyan", Some([0, 255, 255])),
];
/// The elements of a theme's colors, by the value of the attribute `theme`.
const THEME_NAMES: &str =
    "lt1 dk1 lt2 dk2 accent1 accent2 accent3 accent4 accent5 accent6 hlink folHlink";
/// Text is illegible unless one of its channels differs from the background by more.
const MAX_ILLEGIBLE_DIFFERENCE: u8 = 32;

/// The parts of a color scale between two colors. Adjacent ones differ by less than the constant above.
const SCALE_STEP_COUNT: u8 = 8;
const MAX_SCALE_COLOR_COUNT: usize = 3;

pub fn is_illegible(text_color: Color, background_color: Color) -> bool {
    text_color
        .zip(background_color)
        .is_none_or(|(left, right)| {
            std::iter::zip(left, right)
                .all(|(left, right)| left.abs_diff(right) <= MAX_ILLEGIBLE_DIFFERENCE)
        })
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
        self.hides_value
            || is_illegible(
                self.text_color.unwrap_or(text_color),
                self.background_color.unwrap_or(background_color),
            )
    }
}

/// Takes the XML elements of a conditional format, in the styles or in a sheet, and collects each look
/// that it can give a cell.
#[derive(Default)]
pub struct StyleScanner {
    /// The last opened child of the format, such as `font`.
    part_name: String,
    style: ConditionalStyle,
    /// The colors of a scale or a bar.
    scale_colors: Vec<Color>,
}

impl StyleScanner {
    pub fn add_element(&mut self, element: &BytesStart, palette: &Palette) {
        let get_attribute = |name| parse_attribute::<String>(element, name).ok().flatten();
        let (style, name) = (&mut self.style, element.local_name());
        style.hides_value |= matches!(get_attribute("showValue").as_deref(), Some("0" | "false"));
        // The automatic colors, 64 and 65 of the palette, replace nothing.
        let is_automatic = get_attribute("auto").is_some()
            || matches!(get_attribute("indexed").as_deref(), Some("64" | "65"));
        let color = (!is_automatic).then(|| palette.resolve_color(element));
        match (name.as_ref(), self.part_name.as_str()) {
            (name @ ("font" | "fill" | "border" | "colorScale" | "dataBar"), _) => {
                self.part_name = name.into()
            }
            ("color", "font") => style.text_color = color,
            ("bgColor", "fill") => style.background_color = color.or(style.background_color),
            ("fgColor" | "color", "fill") => {
                style.background_color = style.background_color.or(color)
            }
            ("color" | "fillColor", "colorScale" | "dataBar")
                if self.scale_colors.len() < MAX_SCALE_COLOR_COUNT =>
            {
                self.scale_colors.extend(color)
            }
            ("numFmt", _) => {
                let format =
                    NumberFormat::from_code(&get_attribute("formatCode").unwrap_or_default());
                style.hides_value |= !format.select_section(1.0).shows_value();
            }
            _ => {}
        }
    }

    pub fn into_styles(self) -> Vec<ConditionalStyle> {
        let Self {
            style,
            mut scale_colors,
            ..
        } = self;
        for pair in scale_colors.clone().windows(2) {
            let fractions =
                (1..SCALE_STEP_COUNT).map(|step| f64::from(step) / f64::from(SCALE_STEP_COUNT));
            scale_colors.extend(fractions.map(|fraction| mix_colors(pair[0], pair[1], fraction)));
        }
        let apply_color = |color| ConditionalStyle {
            background_color: Some(color),
            ..style
        };
        let mut styles = Vec::from_iter(scale_colors.into_iter().map(apply_color));
        styles.extend((style != ConditionalStyle::default()).then_some(style));
        styles
    }
}

fn mix_colors(start: Color, end: Color, fraction: f64) -> Color {
    let [start, end] = [start?, end?].map(|channels| channels.map(f64::from));
    Some([0, 1, 2].map(|index| (start[index] + (end[index] - start[index]) * fraction) as u8))
}

/// The colors of a workbook that a sheet refers to by index.
#[derive(Default)]
pub struct Palette {
    theme_colors: Vec<Color>,
    pub conditional_styles: Vec<ConditionalStyle>,
    /// The colors of the parts of each shared string that has any.
    pub string_colors: HashMap<u32, Arc<[Color]>>,
}

impl Palette {
    pub fn from_theme(theme_xml: &str) -> Self {
        let theme = Document::parse(theme_xml).ok();
        let find_theme_color = |name| {
            let mut nodes = theme.as_ref()?.descendants();
            let node = nodes.find(|node| node.tag_name().name() == name)?;
            let color = node.first_element_child()?;
            parse_hex_color(color.attribute("lastClr").or(color.attribute("val"))?)
        };
        let mut theme_colors = Vec::from_iter(THEME_NAMES.split(' ').map(find_theme_color));
        (theme_colors[0], theme_colors[1]) = (theme_colors[0].or(WHITE), theme_colors[1].or(BLACK));
        Self {
            theme_colors,
            ..Self::default()
        }
    }

    /// `source` has the styles or the shared strings.
    pub fn scan_part(&mut self, source: impl Read) -> anyhow::Result<()> {
        let mut reader = quick_xml::Reader::from_reader(BufReader::new(source));
        reader.config_mut().expand_empty_elements = true;
        let (mut buffer, mut runs, mut index) = (Vec::new(), RunScanner::default(), 0);
        let mut format = None;
        loop {
            buffer.clear();
            match (reader.read_event_into(&mut buffer)?, &mut format) {
                (Event::Eof, _) => return Ok(()),
                (Event::Start(element), None) if element.local_name().as_ref() == "dxf" => {
                    format = Some(StyleScanner::default())
                }
                (Event::Start(element), Some(scanner)) => scanner.add_element(&element, self),
                (Event::End(element), Some(scanner)) if element.local_name().as_ref() == "dxf" => {
                    self.conditional_styles.push(scanner.style);
                    format = None;
                }
                (Event::End(element), _) if element.local_name().as_ref() == "si" => {
                    let colors = runs.take_colors();
                    self.string_colors
                        .extend(colors.map(|colors| (index, colors)));
                    index += 1;
                }
                (event, _) => runs.add_event(&event, self),
            }
        }
    }

    /// `element` has the attributes of a color.
    fn resolve_color(&self, element: &BytesStart) -> Color {
        let get_index = |name| parse_attribute::<usize>(element, name).ok().flatten();
        let hex_text: Option<String> = parse_attribute(element, "rgb").ok()?;
        let color = match (hex_text, get_index("theme"), get_index("indexed")) {
            (Some(text), _, _) => parse_hex_color(&text),
            (_, Some(index), _) => *self.theme_colors.get(index)?,
            (_, _, Some(index @ ..16)) => NAMED_COLORS[index % NAMED_COLORS.len()].1,
            // The automatic color, and that of a comment's text.
            (_, _, None | Some(64 | 81)) => BLACK,
            _ => None,
        };
        // This approximates the change in luminance that ECMA-376 defines.
        let tint: f64 = parse_attribute(element, "tint").ok()?.unwrap_or(0.0);
        mix_colors(color, if tint > 0.0 { WHITE } else { BLACK }, tint.abs())
    }
}

fn parse_hex_color(text: &str) -> Color {
    let [_alpha, channels @ ..] = u32::from_str_radix(text, 16).ok()?.to_be_bytes();
    Some(channels)
}

/// Takes the XML events of strings, and collects the colors of their runs that are not blank.
#[derive(Default)]
pub struct RunScanner {
    run_color: Option<Color>,
    colors: Vec<Color>,
}

impl RunScanner {
    pub fn add_event(&mut self, event: &Event, palette: &Palette) {
        match event {
            Event::Start(element) | Event::Empty(element)
                if element.local_name().as_ref() == "color" =>
            {
                self.run_color = Some(palette.resolve_color(element));
            }
            Event::End(element) if element.local_name().as_ref() == "r" => self.run_color = None,
            Event::Text(text) if self.run_color.is_some() && !text.as_ref().trim().is_empty() => {
                self.colors.extend(self.run_color.take());
            }
            _ => {}
        }
    }

    /// Ends a string.
    pub fn take_colors(&mut self) -> Option<Arc<[Color]>> {
        (!self.colors.is_empty()).then(|| std::mem::take(&mut self.colors).into())
    }
}
