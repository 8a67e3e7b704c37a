//! Streams the XML of a workbook, with memory for one token.

use std::io::{BufReader, Read};
use std::str::FromStr;

use anyhow::{Context, ensure};
use quick_xml::events::{BytesStart, Event};

use super::lines::MAX_ROW_BYTES;

#[derive(Clone, Copy)]
pub enum XmlEvent<'a> {
    Start(&'a BytesStart<'a>),
    /// Each entity ends a text, and is reported as an empty one.
    Text(&'a str),
    End,
}

/// Passes to `visit` the path of each element's parent, as in `/sst/si`, its local name, and an event
/// in it. Also refuses an oversized token, which the cell reader would hold in memory.
pub fn walk_xml(
    source: impl Read,
    mut visit: impl FnMut(&str, &str, XmlEvent) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let source = BufReader::with_capacity(64 << 10, source).take(0);
    let mut reader = quick_xml::Reader::from_reader(source);
    reader.config_mut().expand_empty_elements = true;
    let (mut buffer, mut path) = (Vec::new(), String::new());
    loop {
        buffer.clear();
        reader.get_mut().set_limit(MAX_ROW_BYTES as u64);
        let event = reader.read_event_into(&mut buffer);
        let is_bounded = reader.get_ref().limit() > 0 && path.len() < MAX_ROW_BYTES;
        ensure!(
            is_bounded,
            "a cell exceeds the maximum of {MAX_ROW_BYTES} bytes"
        );
        let event = event?;
        let event = match &event {
            Event::Eof => return Ok(()),
            Event::Start(element) => {
                path.extend(["/", element.local_name().as_ref()]);
                XmlEvent::Start(element)
            }
            Event::End(_) => XmlEvent::End,
            Event::Text(text) => XmlEvent::Text(text.as_ref().trim()),
            _ => XmlEvent::Text(""),
        };
        let (parent, name) = path.rsplit_once('/').unwrap_or_default();
        visit(parent, name, event)?;
        if let XmlEvent::End = event {
            path.truncate(parent.len());
        }
    }
}

pub fn parse_attribute<T: FromStr>(element: &BytesStart, name: &str) -> anyhow::Result<Option<T>> {
    let parse_value = |text: &str| {
        text.parse()
            .ok()
            .with_context(|| format!("the attribute {name} is invalid"))
    };
    let attribute = element.try_get_attribute(name)?;
    attribute.map(|it| parse_value(&it.value)).transpose()
}
