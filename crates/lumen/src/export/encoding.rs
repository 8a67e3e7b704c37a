//! The JSON Lines form of records.

use base64::prelude::{BASE64_STANDARD, Engine};
use lumen_core::{PublicKey, Record, RecordId};
use serde::Serialize;
use serde_json::value::RawValue;

/// The first members of each JSON line.
pub(crate) const JSON_METADATA_NAMES: [&str; 3] = ["id", "author", "timestamp_us"];

#[derive(Serialize)]
struct JsonLine<'a> {
    id: RecordId,
    author: PublicKey,
    timestamp_us: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<&'a RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_text: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_base64: Option<String>,
}

pub(super) fn write_json_line(output: &mut Vec<u8>, record: &Record) -> serde_json::Result<()> {
    let (text, payload_base64) = encode_opaque_payload(record);
    let payload = text
        .and_then(|text| serde_json::from_str::<&RawValue>(text).ok())
        .filter(|json| json.get().starts_with('{'));
    let line = JsonLine {
        id: record.id(),
        author: record.author(),
        timestamp_us: record.timestamp().0,
        payload,
        payload_text: text.filter(|_| payload.is_none()),
        payload_base64,
    };
    let start = output.len();
    serde_json::to_writer(&mut *output, &line)?;
    // In valid JSON, a line terminator can only be whitespace between tokens.
    for byte in &mut output[start..] {
        *byte = if matches!(byte, b'\r' | b'\n') {
            b' '
        } else {
            *byte
        };
    }
    output.push(b'\n');
    Ok(())
}

/// The payload as text if it is UTF-8, and otherwise in Base64.
pub(super) fn encode_opaque_payload(record: &Record) -> (Option<&str>, Option<String>) {
    let text = str::from_utf8(record.payload()).ok();
    (
        text,
        text.is_none()
            .then(|| BASE64_STANDARD.encode(record.payload())),
    )
}
