//! Removes members from JSON text at any depth, and keeps the spelling of all other values.

use anyhow::ensure;
use lumen_query::{Members, encode_object, get_cell_text};
use serde_json::value::{RawValue, to_raw_value};

pub const MAX_NESTING_DEPTH: usize = 32;

/// The value of a cell or of a member.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Text(&'a str),
    /// The JSON text of an object or array that is not empty.
    Nested(&'a str),
}

pub fn is_nested(json: &str) -> bool {
    json.starts_with(['{', '['])
}

/// Passes the name and the text of each of `members` to `visit`.
pub fn visit_cells<T>(members: &Members, visit: impl FnOnce(&[(&str, &str)]) -> T) -> T {
    let texts = Vec::from_iter(members.iter_cells());
    let cells = texts.iter().map(|(name, text)| (*name, text.as_ref()));
    visit(&Vec::from_iter(cells))
}

/// The filtered JSON, or `None` if it stays unchanged.
type Replacement = anyhow::Result<Option<Box<RawValue>>>;

pub struct JsonFilter<F> {
    /// Decides whether a member stays. The elements of an array have the array's name.
    pub keep_member: F,
    /// Whether to remove the whitespace between tokens.
    pub is_compacting: bool,
}

impl<F: FnMut(&str, Value) -> bool> JsonFilter<F> {
    pub fn filter_members(&mut self, members: &Members) -> Replacement {
        self.filter_children(members, true, 0)
    }

    /// `json` is the value of the member `name`.
    pub fn filter_value(&mut self, name: &str, json: &str, depth: usize) -> Replacement {
        ensure!(
            depth <= MAX_NESTING_DEPTH,
            "values are nested deeper than the maximum of {MAX_NESTING_DEPTH} levels"
        );
        if json.starts_with('{') {
            self.filter_children(&serde_json::from_str(json)?, true, depth)
        } else if json.starts_with('[') {
            let elements: Vec<&RawValue> = serde_json::from_str(json)?;
            let children = elements.into_iter().map(|element| (name.into(), element));
            self.filter_children(&Members(children.collect()), false, depth)
        } else {
            Ok(None)
        }
    }

    fn filter_children(
        &mut self,
        children: &Members,
        is_object: bool,
        depth: usize,
    ) -> Replacement {
        let mut retained = Vec::with_capacity(children.0.len());
        let mut is_changed = self.is_compacting;
        for (name, value) in &children.0 {
            let json = value.get();
            let is_kept = match is_nested(json).then(|| json[1..json.len() - 1].trim()) {
                Some("") => (self.keep_member)(name, Value::Text("")),
                Some(_) => (self.keep_member)(name, Value::Nested(json)),
                None => (self.keep_member)(name, Value::Text(&get_cell_text(value))),
            };
            // A dropped value is searched too, because it can mark the whole row.
            let replacement = self.filter_value(name, json, depth + 1)?;
            is_changed |= !is_kept || replacement.is_some();
            if is_kept {
                retained.push((name.as_ref(), *value, replacement));
            }
        }
        if !is_changed {
            return Ok(None);
        }
        let members = retained
            .iter()
            .map(|(name, value, replacement)| (*name, replacement.as_deref().unwrap_or(value)));
        Ok(Some(match is_object {
            true => serde_json::from_slice(&encode_object(members))?,
            false => to_raw_value(&Vec::from_iter(members.map(|(_, value)| value)))?,
        }))
    }
}
