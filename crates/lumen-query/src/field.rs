//! Finds the values of a payload by their names.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{Members, QueryError};

/// Bounds the recursion into a payload.
const MAX_PATH_DEPTH: usize = 8;
const MAX_PATH_BYTES: usize = 256;

pub(crate) const SPECIES_ALIAS: &str = "@species";
pub(crate) const LATITUDE_ALIAS: &str = "@latitude";
pub(crate) const LONGITUDE_ALIAS: &str = "@longitude";
pub(crate) const DATE_ALIAS: &str = "@date";
/// [`ObservationFields`](crate::ObservationFields) resolves these paths.
const ALIASES: [&str; 4] = [SPECIES_ALIAS, LATITUDE_ALIAS, LONGITUDE_ALIAS, DATE_ALIAS];

/// Alternative paths to one value. A path joins the names of nested members, or the indexes of array
/// elements, with periods.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Field(pub Vec<String>);

impl Field {
    /// Parses paths or aliases that are separated by `|`.
    pub fn parse(text: &str) -> Result<Self, QueryError> {
        let field = Self(text.split('|').map(|path| path.trim().into()).collect());
        field.check_paths()?;
        Ok(field)
    }

    /// The name of the column that `text` selects: its first path, or its first alias without `@`.
    pub fn get_column_name(text: &str) -> &str {
        let path = text.split('|').next().unwrap_or(text).trim();
        &path[usize::from(ALIASES.contains(&path))..]
    }

    pub fn has_date_alias(&self) -> bool {
        self.0.iter().any(|path| path == DATE_ALIAS)
    }

    /// Whether both have the same paths, ignoring ASCII case, spaces and underscores.
    pub fn is_spelling_of(&self, other: &Self) -> bool {
        self.0.len() == other.0.len()
            && std::iter::zip(&self.0, &other.0)
                .all(|(path, name)| strip_name(path, name) == Some(""))
    }

    pub fn check_paths(&self) -> Result<(), QueryError> {
        for path in &self.0 {
            let cause = if path.is_empty() {
                "a field name is empty".into()
            } else if path.len() > MAX_PATH_BYTES {
                format!("a field name has over {MAX_PATH_BYTES} bytes")
            } else if path.split('.').count() > MAX_PATH_DEPTH {
                format!("the field {path:?} has over {MAX_PATH_DEPTH} levels")
            } else {
                continue;
            };
            return Err(QueryError(cause));
        }
        Ok(())
    }
}

/// The first result of `map_value` for a value at `path`.
pub(crate) fn find_in_members<'a, T>(
    members: &Members<'a>,
    path: &str,
    map_value: &impl Fn(&'a RawValue) -> Option<T>,
) -> Option<T> {
    // Of members such as `n` and `N`, only the one with the exact name counts.
    let has_exact_name = members.0.iter().any(|(name, _)| name == path);
    members.0.iter().find_map(|(name, value)| {
        let remainder = match has_exact_name {
            true => (name == path).then_some(""),
            false => strip_name(path, name),
        };
        find_in_value(value, remainder?, map_value)
    })
}

/// `remainder` is empty, or a period and a path.
fn find_in_value<'a, T>(
    value: &'a RawValue,
    remainder: &str,
    map_value: &impl Fn(&'a RawValue) -> Option<T>,
) -> Option<T> {
    if remainder.is_empty() {
        return map_value(value);
    }
    let path = remainder.strip_prefix('.')?;
    if value.get().starts_with('{') {
        let members = Members::from_payload(value.get().as_bytes())?;
        return find_in_members(&members, path, map_value);
    }
    let elements = parse_array(value)?;
    let (first_name, next_remainder) = path.split_at(path.find('.').unwrap_or(path.len()));
    match first_name.parse::<usize>() {
        Ok(index) => find_in_value(elements.get(index)?, next_remainder, map_value),
        Err(_) => elements
            .into_iter()
            .filter(|element| element.get().starts_with('{'))
            .find_map(|element| find_in_value(element, remainder, map_value)),
    }
}

pub(crate) fn parse_array(value: &RawValue) -> Option<Vec<&RawValue>> {
    let text = value.get();
    text.starts_with('[')
        .then(|| serde_json::from_str(text).ok())?
}

/// What follows `name` in `path`, ignoring ASCII case, spaces and underscores.
pub(crate) fn strip_name<'a>(path: &'a str, name: &str) -> Option<&'a str> {
    let is_significant = |byte: &u8| !matches!(byte, b' ' | b'_');
    let mut path_bytes = path.bytes();
    for byte in name.bytes().filter(is_significant) {
        if !path_bytes.find(is_significant)?.eq_ignore_ascii_case(&byte) {
            return None;
        }
    }
    let remainder = path.get(path.len() - path_bytes.len()..)?;
    Some(remainder.trim_start_matches([' ', '_']))
}
