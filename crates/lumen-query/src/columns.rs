//! The choice of the payload fields that a result shows.

use std::borrow::Cow;

use serde::Serialize;
use serde_json::value::RawValue;

use crate::decimal::Decimal;
use crate::field::{DATE_ALIAS, Field, LATITUDE_ALIAS, LONGITUDE_ALIAS};
use crate::inference::is_placeholder;
use crate::{
    Members, ObservationFields, QueryError, encode_object, get_cell_text, parse_finite_number,
};

/// The most columns that can be chosen.
pub const MAX_COLUMN_COUNT: usize = 256;

/// The type of a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnType {
    /// `true` or `false`.
    Boolean,
    /// A signed 64-bit integer.
    Integer,
    /// A 64-bit floating-point number.
    Number,
    /// Any text.
    Text,
}

/// A value of a [`ColumnType`].
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
#[expect(missing_docs, reason = "the variants are those of `ColumnType`")]
pub enum Cell<'a> {
    Boolean(bool),
    Integer(i64),
    Number(f64),
    Text(Cow<'a, str>),
}

impl ColumnType {
    fn from_name(name: &str) -> Option<Self> {
        match name {
            "boolean" => Some(Self::Boolean),
            "integer" => Some(Self::Integer),
            "number" => Some(Self::Number),
            "text" => Some(Self::Text),
            _ => None,
        }
    }

    /// `None` if `text` is empty or has no value of this type.
    pub fn parse_cell(self, text: Cow<'_, str>) -> Option<Cell<'_>> {
        match self {
            Self::Boolean => (text.trim().to_ascii_lowercase().parse().ok()).map(Cell::Boolean),
            Self::Integer => (text.trim().parse().ok())
                .or_else(|| Decimal::parse(&text)?.to_integer())
                .map(Cell::Integer),
            Self::Number => parse_finite_number(&text).map(Cell::Number),
            Self::Text => (!text.is_empty()).then_some(Cell::Text(text)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Column {
    name: String,
    field: Field,
    declared_type: Option<ColumnType>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum ProjectedValue<'a> {
    Unchanged(&'a RawValue),
    Converted(Cell<'a>),
}

impl Column {
    fn parse(text: &str) -> Result<Self, QueryError> {
        let (text, declared_type) = (text.rsplit_once(':'))
            .and_then(|(field, name)| Some((field, Some(ColumnType::from_name(name.trim())?))))
            .unwrap_or((text, None));
        let default_type = match text.trim() {
            LATITUDE_ALIAS | LONGITUDE_ALIAS => Some(ColumnType::Number),
            DATE_ALIAS => Some(ColumnType::Text),
            _ => None,
        };
        Ok(Self {
            name: Field::get_column_name(text).into(),
            field: Field::parse(text)?,
            declared_type: declared_type.or(default_type),
        })
    }

    fn project_value<'a>(&self, fields: &'a ObservationFields) -> Option<ProjectedValue<'a>> {
        let read_value = |value| {
            let text = get_cell_text(value);
            let is_missing = text.trim().is_empty()
                || (self.declared_type.is_some_and(|it| it != ColumnType::Text)
                    && is_placeholder(&text));
            (!is_missing).then_some((value, text))
        };
        let (value, text) =
            (self.field.0.iter()).find_map(|path| fields.find_value(path, &read_value))?;
        match self.declared_type {
            Some(column_type) => column_type.parse_cell(text).map(ProjectedValue::Converted),
            None => Some(ProjectedValue::Unchanged(value)),
        }
    }
}

fn split_list(list: &str) -> Vec<String> {
    let mut texts: Vec<String> = Vec::new();
    for part in list.split(',') {
        match texts.last_mut().filter(|text| text.ends_with('\\')) {
            Some(text) => {
                text.pop();
                text.extend([",", part]);
            }
            None => texts.push(part.into()),
        }
    }
    texts
}

/// Chosen fields, each with the name of its column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Columns(Vec<Column>);

impl Columns {
    /// Parses comma-separated lists of `FIELD` or `FIELD:TYPE`, where filters take the same `FIELD`.
    /// `\,` is a comma in a name. `None` without any list.
    pub fn parse(lists: &[String]) -> Result<Option<Self>, QueryError> {
        let build_error = |cause| QueryError(format!("invalid columns: {cause}"));
        let mut columns: Vec<Column> = Vec::new();
        for text in lists.iter().flat_map(|list| split_list(list)) {
            let column = Column::parse(&text).map_err(|error| build_error(error.0))?;
            if columns.iter().any(|other| other.name == column.name) {
                return Err(build_error(format!("{:?} occurs twice", column.name)));
            }
            if columns.len() == MAX_COLUMN_COUNT {
                return Err(build_error(format!("the limit is {MAX_COLUMN_COUNT}")));
            }
            columns.push(column);
        }
        Ok((!columns.is_empty()).then_some(Self(columns)))
    }

    /// The name of each column, with its type if that is declared.
    pub fn iter_declarations(&self) -> impl Iterator<Item = (&str, Option<ColumnType>)> {
        (self.0.iter()).map(|column| (column.name.as_str(), column.declared_type))
    }

    /// A JSON object with one member per column: the first value of its field that is not blank, or
    /// null if it has none or that value lacks the declared type.
    pub fn project_payload(&self, payload: &[u8], timestamp_us: i64) -> Vec<u8> {
        let members = Members::from_payload(payload).unwrap_or_default();
        let fields = ObservationFields::new(&members, timestamp_us);
        encode_object((self.0.iter()).map(|column| (&*column.name, column.project_value(&fields))))
    }
}
