//! Resolves the aliases: the species, position and date in a payload, whatever their names. Filters,
//! counts, columns and formats all ask here, so a record is exported where and when it was selected.

use std::borrow::Cow;
use std::cell::OnceCell;

use serde_json::value::{RawValue, to_raw_value};

use crate::dates::{DateOrder, is_roman_month, split_time};
use crate::field::{
    DATE_ALIAS, LATITUDE_ALIAS, LONGITUDE_ALIAS, SPECIES_ALIAS, find_in_members, strip_name,
};
use crate::inference::is_missing;
use crate::{Cell, ColumnType, DateSpan, Members, get_cell_text, parse_finite_number};

/// The usual names, in descending order of precedence.
const SPECIES_PATHS: &str = "species|scientificName|taxonName|taxon.name|Wetenschappelijke naam";
const DATE_PATHS: &str = "eventDate|observed_on|observationDate|date|obsDt|dateObserved|\
    collectionDate|dateCollected|earliestDateCollected|datum|fecha|datetime|\
    time_observed_at|observed_at";
const DATE_PART_PATHS: [&str; 3] = ["year|jaar|jahr", "month|maand|monat", "day|dag"];
/// Used only beside `monat`, because an English `tag` identifies an animal.
const GERMAN_DAY_PATHS: &str = "day|dag|tag";
/// Those of the longitude and the latitude, which is the order of GeoJSON.
const POSITION_PATHS: [&str; 2] = [
    "decimalLongitude|longitude|lon|lng|long",
    "decimalLatitude|latitude|lat",
];
const GEOMETRY_PATHS: [&str; 2] = ["geometry.coordinates.0", "geometry.coordinates.1"];
const MAX_DEGREES: [f64; 2] = [180.0, 90.0];
/// Every language with this name for a date puts the day first. In English it is the geodetic datum.
const DAY_FIRST_NAME: &str = "datum";

/// The members of a payload, with the values of its aliases.
pub struct ObservationFields<'a> {
    members: &'a Members<'a>,
    timestamp_us: i64,
    /// The members of `properties`, in which a GeoJSON feature has its fields.
    properties: OnceCell<Members<'a>>,
    coordinates: OnceCell<[Option<&'a RawValue>; 2]>,
    date: OnceCell<Option<Box<RawValue>>>,
}

impl<'a> ObservationFields<'a> {
    /// The record's `timestamp_us` only decides the order of day and month in a date.
    pub fn new(members: &'a Members<'a>, timestamp_us: i64) -> Self {
        Self {
            members,
            timestamp_us,
            properties: OnceCell::new(),
            coordinates: OnceCell::new(),
            date: OnceCell::new(),
        }
    }

    pub(crate) fn members(&self) -> &Members<'a> {
        self.members
    }

    fn get_properties(&self) -> &Members<'a> {
        let parse_object = |value: &'a RawValue| Members::from_payload(value.get().as_bytes());
        (self.properties).get_or_init(|| {
            find_in_members(self.members, "properties", &parse_object).unwrap_or_default()
        })
    }

    /// The first result of `find` for the payload's members, or else for its properties.
    fn find_in_objects<T>(&self, find: impl Fn(&Members<'a>) -> Option<T>) -> Option<T> {
        find(self.members).or_else(|| find(self.get_properties()))
    }

    /// The first result of `map_value` for a value at `path`, which can be an alias. `@species` has one
    /// value for each name of the taxon, such as that of its species and that of its subspecies.
    pub(crate) fn find_value<'b, T>(
        &'b self,
        path: &str,
        map_value: &impl Fn(&'b RawValue) -> Option<T>,
    ) -> Option<T> {
        match path {
            SPECIES_ALIAS => self.find_in_objects(|members| {
                find_in_paths(members, SPECIES_PATHS, &|value| {
                    map_value(Some(value).filter(|it| !is_missing(&get_cell_text(it)))?)
                })
            }),
            LONGITUDE_ALIAS => map_value(self.get_coordinates()[0]?),
            LATITUDE_ALIAS => map_value(self.get_coordinates()[1]?),
            DATE_ALIAS => {
                let encode_date = || to_raw_value(&self.find_date()?.to_string()).ok();
                map_value(self.date.get_or_init(encode_date).as_deref()?)
            }
            _ => find_in_members(self.members, path, map_value),
        }
    }

    /// The first value of `@species`.
    pub fn find_species(&self) -> Option<Cow<'_, str>> {
        self.find_value(SPECIES_ALIAS, &|value| Some(get_cell_text(value)))
    }

    /// `@longitude` and `@latitude`, if both are valid degrees.
    pub fn find_position(&self) -> Option<[f64; 2]> {
        let [longitude, latitude] = *self.get_coordinates();
        Some([parse_degrees(longitude?, 0)?, parse_degrees(latitude?, 1)?])
    }

    /// The first whole position of the members, the geometry and the properties. Without one, each axis
    /// has its first valid value, or else its first text that is no number.
    fn get_coordinates(&self) -> &[Option<&'a RawValue>; 2] {
        self.coordinates.get_or_init(|| {
            let sources = || {
                let properties = std::iter::once_with(|| (self.get_properties(), POSITION_PATHS));
                let own = [POSITION_PATHS, GEOMETRY_PATHS].map(|paths| (self.members, paths));
                own.into_iter().chain(properties)
            };
            let find_degrees = |(members, paths): (&Members<'a>, [&str; 2]), axis: usize| {
                find_in_paths(members, paths[axis], &|it| {
                    parse_degrees(it, axis).map(|_| it)
                })
            };
            let is_text = |value: &&RawValue| {
                let text = get_cell_text(value);
                !text.starts_with(['[', '{'])
                    && !is_missing(&text)
                    && parse_finite_number(&text).is_none()
            };
            let find_axis = |axis: usize| {
                sources().find_map(|it| find_degrees(it, axis)).or_else(|| {
                    sources().find_map(|(members, paths)| {
                        find_in_paths(members, paths[axis], &|it| Some(it).filter(is_text))
                    })
                })
            };
            let find_both = |it| Some([Some(find_degrees(it, 0)?), Some(find_degrees(it, 1)?)]);
            (sources().find_map(find_both)).unwrap_or_else(|| [0, 1].map(find_axis))
        })
    }

    /// The value of `@date`: the first usual field with a date, or else `year`, `month` and `day`.
    pub fn find_date(&self) -> Option<DateSpan> {
        let find_whole_date = |members: &Members| {
            DATE_PATHS.split('|').find_map(|path| {
                find_in_members(members, path, &|value| {
                    let text = get_cell_text(value);
                    // A geodetic datum has a code such as 4326.
                    let may_be_code = path == DAY_FIRST_NAME && text.trim().len() == "4326".len();
                    self.parse_days(path, &text).filter(|_| !may_be_code)
                })
            })
        };
        (self.find_in_objects(find_whole_date)).or_else(|| self.find_in_objects(join_date_parts))
    }

    /// The days of `text`, a value at `path`. If day and month can be swapped, a timestamp that cannot be a time
    /// of publication decides, then the convention of the name or the separator. Otherwise the span includes both readings.
    pub(crate) fn parse_days(&self, path: &str, text: &str) -> Option<DateSpan> {
        let day_first = DateSpan::parse(text, DateOrder::DayFirst);
        // Most dates are ISO 8601, which has one reading.
        if text
            .as_bytes()
            .get(..4)
            .is_some_and(|it| it.iter().all(u8::is_ascii_digit))
            && text.as_bytes().get(4) == Some(&b'-')
        {
            return day_first;
        }
        let readings = match (day_first, DateSpan::parse(text, DateOrder::MonthFirst)) {
            (Some(first), Some(second)) if first != second => [first, second],
            (first, second) => return first.or(second),
        };
        let (date_text, ..) = split_time(text.trim())?;
        let is_source = |days: &DateSpan| days.is_source_of(self.timestamp_us);
        let name = path.rsplit('.').next().unwrap_or(path);
        let has_day_first =
            strip_name(DAY_FIRST_NAME, name) == Some("") || date_text.matches('.').count() == 2;
        // An import with `--date-order month-first` may have derived the timestamp.
        let is_contradicted = readings[1].may_be_source_of(self.timestamp_us);
        (readings.into_iter().find(is_source))
            .or(day_first.filter(|_| has_day_first && !is_contradicted))
            .or(Some(readings[0].join(readings[1])))
    }
}

fn find_in_paths<'a, T>(
    members: &Members<'a>,
    paths: &str,
    map_value: &impl Fn(&'a RawValue) -> Option<T>,
) -> Option<T> {
    (paths.split('|')).find_map(|path| find_in_members(members, path, map_value))
}

fn parse_degrees(value: &RawValue, axis: usize) -> Option<f64> {
    parse_finite_number(&get_cell_text(value)).filter(|it| it.abs() <= MAX_DEGREES[axis])
}

fn join_date_parts(members: &Members) -> Option<DateSpan> {
    let parse_part = |value, is_month: bool| {
        let text = get_cell_text(value);
        let is_month_name = text.len() >= 3 && text.chars().all(char::is_alphabetic)
            || is_month && is_roman_month(&text);
        match ColumnType::Integer.parse_cell(text.clone()) {
            // A negative number is a code for a missing value.
            Some(Cell::Integer(number)) => (number >= 0).then(|| number.to_string()),
            _ => is_month_name.then(|| text.into()),
        }
    };
    let mut part_paths = DATE_PART_PATHS;
    if find_in_paths(members, "monat", &Some).is_some() {
        part_paths[2] = GERMAN_DAY_PATHS;
    }
    let parts = (part_paths.iter().enumerate()).map_while(|(index, paths)| {
        find_in_paths(members, paths, &|it| parse_part(it, index == 1))
    });
    let mut parts = Vec::from_iter(parts);
    // Without a day, `X` can be the placeholder of an unknown month.
    parts.pop_if(|part| part == "X");
    parts.first().filter(|year| year.len() == 4)?;
    DateSpan::parse(&parts.join(" "), DateOrder::DayFirst)
}
