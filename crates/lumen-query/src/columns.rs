//! The choice of the payload fields that a result shows.

use serde_json::value::RawValue;

use crate::field::Field;
use crate::{Members, QueryError, encode_object, get_cell_text};

/// The most columns that can be chosen.
pub const MAX_COLUMN_COUNT: usize = 256;

/// Chosen fields, each with the name of its column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Columns(Vec<(String, Field)>);

impl Columns {
    /// Parses one field per column, as filters name them. `None` if `fields` is empty.
    pub fn parse(fields: &[String]) -> Result<Option<Self>, QueryError> {
        let build_error = |cause| QueryError(format!("invalid columns: {cause}"));
        if fields.len() > MAX_COLUMN_COUNT {
            return Err(build_error(format!(
                "there are {}, but the limit is {MAX_COLUMN_COUNT}",
                fields.len()
            )));
        }
        let mut columns: Vec<(String, Field)> = Vec::new();
        for text in fields {
            let field = Field::parse(text).map_err(|error| build_error(error.0))?;
            let name = Field::get_column_name(text);
            if columns.iter().any(|(other, _)| other == name) {
                return Err(build_error(format!("{name:?} occurs twice")));
            }
            columns.push((name.into(), field));
        }
        Ok((!columns.is_empty()).then_some(Self(columns)))
    }

    /// The names of the columns, in their order.
    pub fn iter_names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(name, _)| name.as_str())
    }

    /// For each column, the first value of its field that is not blank.
    pub fn select_values<'a>(&self, payload: &'a [u8]) -> Vec<Option<&'a RawValue>> {
        let members = Members::from_payload(payload).unwrap_or(Members(Vec::new()));
        let has_text = |value: &RawValue| !get_cell_text(value).trim().is_empty();
        let find_value = |(_, field): &(_, Field)| field.find_value(&members, &has_text);
        self.0.iter().map(find_value).collect()
    }

    /// A JSON object with one member per column, which is null if `payload` has no value for it.
    pub fn project_payload(&self, payload: &[u8]) -> Vec<u8> {
        encode_object(self.iter_names().zip(self.select_values(payload)))
    }
}
