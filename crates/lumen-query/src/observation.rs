//! The species and the position in a payload.

use std::borrow::Cow;
use std::sync::LazyLock;

use crate::field::{Field, LATITUDE_ALIAS, LONGITUDE_ALIAS, SPECIES_ALIAS};
use crate::{Members, get_cell_text, parse_finite_number};

static FIELDS: LazyLock<[Field; 3]> = LazyLock::new(|| {
    [SPECIES_ALIAS, LONGITUDE_ALIAS, LATITUDE_ALIAS]
        .map(|alias| Field::parse(alias).expect("an alias is valid"))
});

/// Finds what standard formats need in the members of a payload, whatever their names.
pub struct ObservationFields<'a>(pub &'a Members<'a>);

impl<'a> ObservationFields<'a> {
    /// The value of `@species`.
    pub fn find_species(&self) -> Option<Cow<'a, str>> {
        let get_text = |value| Some(get_cell_text(value)).filter(|text| !text.trim().is_empty());
        FIELDS[0].find_value(self.0, &get_text)
    }

    /// `@longitude` and `@latitude`, if both are valid degrees.
    pub fn find_position(&self) -> Option<[f64; 2]> {
        let find_degrees = |field: &Field, max_degrees: f64| {
            field.find_value(self.0, &|value| {
                parse_finite_number(&get_cell_text(value)).filter(|it| it.abs() <= max_degrees)
            })
        };
        Some([
            find_degrees(&FIELDS[1], 180.0)?,
            find_degrees(&FIELDS[2], 90.0)?,
        ])
    }
}
