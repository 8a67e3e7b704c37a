//! Small inputs from a file or stdin.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, ensure};
use jiff::civil::DateTime;
use jiff::tz::TimeZone;

/// Reads the file at `path`, or stdin for `-`. Stops with an error as soon as it exceeds `max_bytes`.
pub(super) fn read_input(path: &Path, max_bytes: usize) -> anyhow::Result<Vec<u8>> {
    let read_prefix = |reader: &mut dyn Read| {
        let mut content = Vec::new();
        reader
            .take(max_bytes as u64 + 1)
            .read_to_end(&mut content)
            .map(|_| content)
    };
    let (name, content) = if path == "-" {
        ("stdin".into(), read_prefix(&mut std::io::stdin()))
    } else {
        (
            path.to_string_lossy(),
            File::open(path).and_then(|mut file| read_prefix(&mut file)),
        )
    };
    let content = content.with_context(|| format!("cannot read {name}"))?;
    ensure!(
        content.len() <= max_bytes,
        "{name} exceeds the maximum of {max_bytes} bytes"
    );
    Ok(content)
}

/// A date means midnight, and a time without an offset or time zone is UTC.
pub(super) fn parse_time(text: &str) -> anyhow::Result<jiff::Timestamp> {
    text.parse()
        .or_else(|_| match text.contains('[') {
            true => Ok(text.parse::<jiff::ZonedDateTime>()?.timestamp()),
            false => TimeZone::UTC.to_timestamp(text.parse::<DateTime>()?),
        })
        .context("expected a time such as 2024-05-17 or 2024-05-17T06:30:00Z")
}
