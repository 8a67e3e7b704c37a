//! Text forms of values in the output of commands.

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use lumen_core::{AddressRange, ChunkState, RING_LENGTH};

pub(super) fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

/// The first and last address, and the share of the ring.
pub(super) fn format_range(range: AddressRange) -> String {
    if range.is_empty() {
        return "none".into();
    }
    format!(
        "{:08x}-{:08x} ({})",
        range.start(),
        range.end().wrapping_sub(1),
        format_ring_share(range.length())
    )
}

pub(super) fn format_ring_share(address_count: u64) -> String {
    let percent = 100.0 * address_count as f64 / RING_LENGTH as f64;
    let precision = if percent < 1.0 { 4 } else { 1 };
    format!("{percent:.precision$}%")
}

/// The state of a running peer. A pause takes precedence over the state of its slice.
pub(super) fn format_peer_state(status: &lumen_peer::PeerStatus) -> &'static str {
    match status.is_paused {
        true => "paused",
        false => format_state(status.state),
    }
}

pub(super) fn format_state(state: ChunkState) -> &'static str {
    match state {
        ChunkState::Syncing => "syncing",
        ChunkState::Partial => "partial",
        ChunkState::Complete => "complete",
    }
}

/// Escapes control characters, so that text from another peer cannot control the terminal.
pub(super) fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::new();
    for character in text.chars() {
        if character.is_control() && character != '\t' {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Aligns `rows` in columns, escaping each cell.
pub(super) fn format_table<const COLUMN_COUNT: usize>(
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> String {
    let rows: Vec<_> = rows
        .into_iter()
        .map(|row| row.map(|cell| escape_control_characters(&cell)))
        .collect();
    let widths: [usize; COLUMN_COUNT] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .max()
            .unwrap_or(0)
    });
    let lines = rows.iter().map(|row| {
        let cells: Vec<_> = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}"))
            .collect();
        cells.join("  ").trim_end().to_owned()
    });
    lines.collect::<Vec<_>>().join("\n")
}

/// Aligns labels and their values in two columns.
pub(super) fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    format_table(
        fields
            .into_iter()
            .map(|(label, value)| [label.into(), value]),
    )
}

/// A progress bar on stderr, if that is a terminal. Dropping it clears it.
pub(super) fn create_progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%, {eta} left");
    ProgressBar::new(length).with_style(style.expect("the template is valid"))
}

/// Where pending records are, and what they wait for.
pub(super) fn describe_pending_location(is_replicated: bool) -> &'static str {
    match is_replicated {
        true => "on 4 machines, and will be saved once most voters are reachable",
        false => "on this peer's disk, but not yet on 3 other machines",
    }
}
