//! Finds the colors of parts of a cell's text, which the cell reader does not report.

use std::collections::HashMap;
use std::io::{BufReader, Read};
use std::sync::Arc;

use quick_xml::events::{BytesStart, Event};

use super::sheet_scan::parse_attribute;

/// The colors of the runs of one string that are not blank.
pub type RunColors = Vec<[u8; 3]>;

#[derive(Default)]
pub struct RunScanner {
    color: Option<[u8; 3]>,
    pub colors: RunColors,
}

impl RunScanner {
    pub fn add_event(&mut self, event: &Event) {
        match event {
            Event::Start(element) | Event::Empty(element) => match element.local_name().as_ref() {
                "color" => self.color = parse_color(element),
                "si" | "is" => *self = Self::default(),
                _ => {}
            },
            Event::End(element) if element.local_name().as_ref() == "r" => self.color = None,
            Event::Text(text) if self.color.is_some() && !text.as_ref().trim().is_empty() => {
                let color = self.color.filter(|color| self.colors.last() != Some(color));
                self.colors.extend(color);
            }
            _ => {}
        }
    }
}

/// `None` for black, which some programs state in every run, and for a theme's colors other than white.
fn parse_color(element: &BytesStart) -> Option<[u8; 3]> {
    let get_attribute = |name| parse_attribute::<String>(element, name).ok().flatten();
    let is_darkened = get_attribute("tint").is_some_and(|tint| tint.starts_with('-'));
    let is_white = get_attribute("theme").as_deref() == Some("0")
        || matches!(get_attribute("indexed").as_deref(), Some("1" | "9"));
    let [_, channels @ ..] = match is_white {
        true => [u8::MAX; 4],
        false => u32::from_str_radix(&get_attribute("rgb")?, 16)
            .ok()?
            .to_be_bytes(),
    };
    (!is_darkened && channels != [0; 3]).then_some(channels)
}

/// The colors of each shared string that has any, by its index.
pub fn scan_shared_strings(source: impl Read) -> anyhow::Result<HashMap<u32, Arc<RunColors>>> {
    let mut reader = quick_xml::Reader::from_reader(BufReader::new(source));
    reader.config_mut().expand_empty_elements = true;
    let (mut buffer, mut runs) = (Vec::new(), RunScanner::default());
    let (mut colors, mut index) = (HashMap::new(), 0);
    loop {
        buffer.clear();
        match reader.read_event_into(&mut buffer)? {
            Event::Eof => return Ok(colors),
            Event::End(element) if element.local_name().as_ref() == "si" => {
                if !runs.colors.is_empty() {
                    colors.insert(index, std::mem::take(&mut runs.colors).into());
                }
                index += 1;
            }
            event => runs.add_event(&event),
        }
    }
}
