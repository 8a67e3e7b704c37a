//! Writes records as a GeoJSON feature collection (RFC 7946).

use std::borrow::Cow;
use std::io::{BufRead, Write};

use indexmap::IndexMap;
use lumen_core::Record;
use lumen_query::{Members, ObservationFields};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use super::encoding::{encode_opaque_payload, format_timestamp, replace_separators};
use super::portable_json::{convert_to_portable, is_impossible_date};
use super::table::{ExportTable, METADATA_COLUMNS, OPAQUE_COLUMNS, expand_properties};

/// JSON values with distinct names, in their order.
#[derive(Default, Serialize)]
pub(super) struct Properties<'a>(
    IndexMap<Cow<'a, str>, Cow<'a, RawValue>, foldhash::fast::RandomState>,
);

impl<'a> Properties<'a> {
    /// Starts with the record's ID, author and timestamp, and with `payload` unless it `is_object`.
    pub fn from_record(record: &Record, payload: &[u8], is_object: bool) -> Self {
        let (text, base64) = match is_object {
            true => (None, None),
            false => encode_opaque_payload(payload),
        };
        let values = [
            Some(record.id().to_string()),
            Some(record.author().to_string()),
            Some(format_timestamp(record.timestamp().0)),
            text.map(String::from),
            base64,
        ];
        let names = METADATA_COLUMNS.into_iter().chain(OPAQUE_COLUMNS);
        let members = names
            .zip(values)
            .filter_map(|(name, text)| Some((name.into(), Cow::Owned(to_raw_value(&text?).ok()?))));
        Self(members.collect())
    }

    /// Underscores are appended to a `name` that is taken, so that no payload can imitate the metadata.
    /// Returns false if `value` had to become text.
    pub fn append_value(&mut self, mut name: Cow<'a, str>, value: &'a RawValue) -> bool {
        while self.0.contains_key(&name) || OPAQUE_COLUMNS.contains(&&*name) {
            name.to_mut().push('_');
        }
        let value = convert_to_portable(value);
        let is_unchanged = matches!(value, Cow::Borrowed(_));
        self.0.insert(name, value);
        is_unchanged
    }
}

#[derive(Serialize)]
#[serde(tag = "type")]
struct Point {
    coordinates: [f64; 2],
}

#[derive(Serialize)]
#[serde(tag = "type")]
struct Feature<'a> {
    geometry: Option<Point>,
    properties: Properties<'a>,
}

pub(super) fn write_collection(
    table: &ExportTable,
    records: impl BufRead,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    output.write_all(br#"{"type":"FeatureCollection","features":["#)?;
    let encode_job = |entries: Vec<_>| {
        let mut content = Vec::new();
        for entry in entries {
            content.extend(b",\n");
            let start = content.len();
            write_feature(table, &Record::decode(entry)?, &mut content)?;
            replace_separators(&mut content[start..], b"\r\n");
        }
        Ok(content)
    };
    // No comma precedes the first feature.
    let mut offset = 1;
    table.encode_in_parallel(records, encode_job, |content| {
        output.write_all(&content[std::mem::take(&mut offset)..])
    })?;
    Ok(output.write_all(b"\n]}\n")?)
}

fn write_feature(
    table: &ExportTable,
    record: &Record,
    output: &mut Vec<u8>,
) -> serde_json::Result<()> {
    let payload = table.project_payload(record);
    let members = Members::from_payload(record.payload());
    let position = (members.as_ref())
        .and_then(|it| ObservationFields::new(it, record.timestamp().0).find_position());
    let members = match &payload {
        Cow::Borrowed(_) => members,
        Cow::Owned(columns) => Members::from_payload(columns),
    };
    let mut properties = Properties::from_record(record, &payload, members.is_some());
    let mut is_unchanged = true;
    for (name, value) in members.into_iter().flat_map(|it| expand_properties(it).0) {
        is_unchanged &= properties.append_value(name, value);
    }
    for value in properties
        .0
        .values_mut()
        .filter(|it| is_impossible_date(it))
    {
        (*value, is_unchanged) = (Cow::Owned(to_raw_value(value.get())?), false);
    }
    table.count_row(is_unchanged);
    let feature = Feature {
        geometry: position.map(|coordinates| Point { coordinates }),
        properties,
    };
    serde_json::to_writer(output, &feature)
}
