//! Decides whether text is legible, and reads the colors that the cell reader does not report: those
//! of conditional formats and of parts of a text. An unknown color counts as illegible.

use std::collections::HashMap;
use std::io::{BufReader, Read};
use std::sync::Arc;

use quick_xml::events::Event;
use roxmltree::{Document, Node};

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

pub fn is_illegible(text_color: Color, background_color: Color) -> bool {
    text_color
        .zip(background_color)
        .is_none_or(|(left, right)| {
            std::iter::zip(left, right)
                .all(|(left, right)| left.abs_diff(right) <= MAX_ILLEGIBLE_DIFFERENCE)
        })
}

/// What a conditional format replaces.
#[derive(Clone, Copy, Default)]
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

/// The colors of a workbook that a sheet refers to by index.
pub struct Palette {
    theme_colors: Vec<Color>,
    pub conditional_styles: Vec<ConditionalStyle>,
    /// The colors of the parts of each shared string that has any.
    pub string_colors: HashMap<u32, Arc<[Color]>>,
}

impl Palette {
    pub fn from_xml(theme_xml: Option<String>, styles_xml: Option<String>) -> anyhow::Result<Self> {
        let theme = theme_xml.as_ref().and_then(|xml| Document::parse(xml).ok());
        let find_theme_color = |name| {
            let color = find_element(theme.as_ref()?.root(), name)?.first_element_child()?;
            parse_hex_color(color.attribute("lastClr").or(color.attribute("val"))?)
        };
        let mut theme_colors = Vec::from_iter(THEME_NAMES.split(' ').map(find_theme_color));
        (theme_colors[0], theme_colors[1]) = (theme_colors[0].or(WHITE), theme_colors[1].or(BLACK));
        let mut palette = Self {
            theme_colors,
            conditional_styles: Vec::new(),
            string_colors: HashMap::new(),
        };
        let Some(xml) = styles_xml.filter(|xml| xml.contains("dxf>")) else {
            return Ok(palette);
        };
        let parse_style = |style: Node| {
            let find_color = |parent, name| {
                let color = find_element(find_element(style, parent)?, name)?;
                // The automatic colors, 64 and 65 of the palette, replace nothing.
                (!color.has_attribute("auto")
                    && !matches!(color.attribute("indexed"), Some("64" | "65")))
                .then(|| palette.resolve_color(|name| color.attribute(name).map(String::from)))
            };
            let code = find_element(style, "numFmt").and_then(|node| node.attribute("formatCode"));
            ConditionalStyle {
                text_color: find_color("font", "color"),
                background_color: ["bgColor", "fgColor", "color"]
                    .into_iter()
                    .find_map(|name| find_color("fill", name)),
                hides_value: code.is_some_and(|code| {
                    !NumberFormat::from_code(code)
                        .select_section(1.0)
                        .shows_value()
                }),
            }
        };
        let document = Document::parse(&xml)?;
        let styles = find_element(document.root(), "dxfs")
            .into_iter()
            .flat_map(|list| list.children());
        palette.conditional_styles = styles.filter(Node::is_element).map(parse_style).collect();
        Ok(palette)
    }

    pub fn scan_shared_strings(&mut self, source: impl Read) -> anyhow::Result<()> {
        let mut reader = quick_xml::Reader::from_reader(BufReader::new(source));
        reader.config_mut().expand_empty_elements = true;
        let (mut buffer, mut runs, mut index) = (Vec::new(), RunScanner::default(), 0);
        loop {
            buffer.clear();
            match reader.read_event_into(&mut buffer)? {
                Event::Eof => return Ok(()),
                Event::End(element) if element.local_name().as_ref() == "si" => {
                    self.string_colors
                        .extend(runs.take_colors().map(|colors| (index, colors)));
                    index += 1;
                }
                event => runs.add_event(&event, self),
            }
        }
    }

    /// `get_attribute` reads the element of a color.
    fn resolve_color(&self, get_attribute: impl Fn(&str) -> Option<String>) -> Color {
        let get_index = |name| get_attribute(name)?.parse::<usize>().ok();
        let channels = match (
            get_attribute("rgb"),
            get_index("theme"),
            get_index("indexed"),
        ) {
            (Some(text), _, _) => parse_hex_color(&text),
            (_, Some(index), _) => *self.theme_colors.get(index)?,
            (_, _, Some(index @ ..16)) => NAMED_COLORS[index % NAMED_COLORS.len()].1,
            // The automatic color, and that of a comment's text.
            (_, _, None | Some(64 | 81)) => BLACK,
            _ => None,
        }?;
        // This approximates the change in luminance that ECMA-376 defines.
        let tint: f64 = get_attribute("tint").map_or(Some(0.0), |text| text.parse().ok())?;
        let limit = if tint > 0.0 { 255.0 } else { 0.0 };
        Some(
            channels
                .map(f64::from)
                .map(|value| (value + (limit - value) * tint.abs()) as u8),
        )
    }
}

fn parse_hex_color(text: &str) -> Color {
    let [_alpha, channels @ ..] = u32::from_str_radix(text, 16).ok()?.to_be_bytes();
    Some(channels)
}

fn find_element<'a, 'xml>(parent: Node<'a, 'xml>, name: &str) -> Option<Node<'a, 'xml>> {
    parent
        .descendants()
        .find(|node| node.tag_name().name() == name)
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
                self.run_color =
                    Some(palette.resolve_color(|name| parse_attribute(element, name).ok()?));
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
