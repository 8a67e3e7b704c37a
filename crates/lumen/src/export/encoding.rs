//! The JSON Lines form of records.

use std::borrow::Cow;

use anyhow::Context;
use base64::prelude::{BASE64_STANDARD, Engine};
use lumen_core::{PublicKey, Record, RecordId};
use lumen_query::{Columns, Members, encode_object};
use serde::Serialize;

use super::portable_json::{convert_to_portable, has_distinct_names};

#[derive(Serialize)]
struct JsonLine<'a> {
    id: RecordId,
    author: PublicKey,
    timestamp_us: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_text: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_base64: Option<String>,
}

/// The chosen `columns` of the payload, or else all of it.
pub(super) fn project_payload<'a>(record: &'a Record, columns: Option<&Columns>) -> Cow<'a, [u8]> {
    columns.map_or(record.payload().into(), |columns| {
        columns
            .project_payload(record.payload(), record.timestamp().0)
            .into()
    })
}

/// Returns false if the payload is an object that the line could not show unchanged.
pub(crate) fn write_json_line(
    output: &mut Vec<u8>,
    record: &Record,
    columns: Option<&Columns>,
) -> serde_json::Result<bool> {
    let content = project_payload(record, columns);
    let (text, payload_base64) = encode_opaque_payload(&content);
    let members = Members::from_payload(&content);
    let is_object = members.is_some();
    let members = members.filter(has_distinct_names);
    let is_unchanged = (members.iter().flat_map(|it| &it.0))
        .all(|(_, value)| matches!(convert_to_portable(value), Cow::Borrowed(_)));
    let payload = members.map(|Members(members)| match is_unchanged {
        true => Cow::Borrowed(content.trim_ascii()),
        false => encode_object(members.iter().map(|it| (&*it.0, convert_to_portable(it.1)))).into(),
    });
    let line = JsonLine {
        id: record.id(),
        author: record.author(),
        timestamp_us: record.timestamp().0,
        payload_text: text.filter(|_| payload.is_none()),
        payload_base64,
    };
    let start = output.len();
    serde_json::to_writer(&mut *output, &line)?;
    // It has been parsed above, and `RawValue` would do that again.
    if let Some(payload) = &payload {
        output.pop();
        output.extend_from_slice(&[&b",\"payload\":"[..], payload, b"}"].concat());
    }
    // In valid JSON, a line terminator can only be whitespace between tokens.
    replace_separators(&mut output[start..], b"\r\n");
    output.push(b'\n');
    Ok(is_unchanged && is_object == payload.is_some())
}

/// Replaces each of `separators` by a space.
pub(super) fn replace_separators<const N: usize>(text: &mut [u8], separators: &[u8; N]) {
    for byte in text {
        let is_separator = separators.iter().any(|separator| separator == byte);
        *byte = if is_separator { b' ' } else { *byte };
    }
}

/// RFC 3339 in UTC, or the number if it is out of range.
pub(super) fn format_timestamp(timestamp_us: i64) -> String {
    jiff::Timestamp::from_microsecond(timestamp_us)
        .map_or_else(|_| timestamp_us.to_string(), |time| time.to_string())
}

/// Reads the ID of a line that [`write_json_line`] wrote.
pub(super) fn parse_line_id(line: &str) -> anyhow::Result<RecordId> {
    let digits = line
        .strip_prefix("{\"id\":\"")
        .and_then(|text| text.get(..2 * size_of::<RecordId>()));
    Ok(digits
        .context("a line does not start with an ID")?
        .parse()?)
}

/// The payload as text if it is UTF-8, and otherwise in Base64.
pub(super) fn encode_opaque_payload(payload: &[u8]) -> (Option<&str>, Option<String>) {
    let text = str::from_utf8(payload).ok();
    (
        text,
        text.is_none().then(|| BASE64_STANDARD.encode(payload)),
    )
}
