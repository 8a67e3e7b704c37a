//! Reads JSON Lines. A line is its own payload, so numbers keep their spelling.

use anyhow::{anyhow, ensure};
use serde_json::value::{RawValue, to_raw_value};

use super::PrivateColumns;
use super::columns::{ColumnError, check_column_names, is_private_column};
use super::rows::RowCollector;
use super::validation::InputFile;
use crate::payload::{Members, encode_object, get_cell_text};

const MAX_NESTING_DEPTH: usize = 32;

pub(super) fn read_json_lines(
    input: &InputFile,
    collector: &mut RowCollector,
) -> anyhow::Result<()> {
    let mut lines = input.read_lines_from(1)?;
    while let Some((line_number, line)) = lines.read_line()? {
        if !line.trim().is_empty() {
            collector.check_row(line_number, |collector| {
                add_line(collector, line_number, line.trim())
            })?;
        }
    }
    Ok(())
}

fn add_line(collector: &mut RowCollector, line_number: u64, line: &str) -> anyhow::Result<()> {
    let mut members: Members = serde_json::from_str(line).map_err(|error| {
        anyhow!(
            "expected one complete JSON object per line, but parsing fails at column {}",
            error.column().max(1)
        )
    })?;
    check_column_names(&Vec::from_iter(
        members.0.iter().map(|(name, _)| name.as_ref()),
    ))?;
    let replacement = match collector.options.private_columns {
        Some(PrivateColumns::Include) => None,
        action => remove_private_members(line, action.is_some(), 0)?,
    };
    let mut payload = line;
    if let Some(replacement) = &replacement {
        payload = replacement.get();
        members = serde_json::from_str(payload)?;
    }
    collector.add_payload(
        line_number,
        &Vec::from_iter(members.iter_cells()),
        payload.as_bytes(),
    )
}

/// Returns `json` without its private members at any depth, or `None` if it stays unchanged.
/// Unless `may_drop` is set, a private member with a value is an error.
fn remove_private_members(
    json: &str,
    may_drop: bool,
    depth: usize,
) -> anyhow::Result<Option<Box<RawValue>>> {
    ensure!(
        depth <= MAX_NESTING_DEPTH,
        "values are nested deeper than the maximum of {MAX_NESTING_DEPTH} levels"
    );
    let is_object = json.starts_with('{');
    let children = if is_object {
        serde_json::from_str::<Members>(json)?.0
    } else if json.starts_with('[') {
        let elements: Vec<&RawValue> = serde_json::from_str(json)?;
        elements
            .into_iter()
            .map(|element| ("".into(), element))
            .collect()
    } else {
        return Ok(None);
    };
    let mut retained = Vec::with_capacity(children.len());
    for (name, value) in &children {
        if is_private_column(name) {
            if may_drop {
                continue;
            }
            ensure!(
                get_cell_text(value).trim().is_empty(),
                ColumnError::Private(name.to_string())
            );
        }
        retained.push((
            name.as_ref(),
            *value,
            remove_private_members(value.get(), may_drop, depth + 1)?,
        ));
    }
    if retained.len() == children.len()
        && retained
            .iter()
            .all(|(.., replacement)| replacement.is_none())
    {
        return Ok(None);
    }
    let members = retained
        .iter()
        .map(|(name, value, replacement)| (*name, replacement.as_deref().unwrap_or(value)));
    Ok(Some(if is_object {
        serde_json::from_slice(&encode_object(members))?
    } else {
        to_raw_value(&Vec::from_iter(members.map(|(_, value)| value)))?
    }))
}
