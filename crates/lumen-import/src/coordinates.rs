//! Finds latitudes and longitudes that are out of range, and applies `--invalid-coordinates`.

use lumen_query::Members;
use serde_json::value::RawValue;

use super::json_filter::{MAX_NESTING_DEPTH, is_nested, visit_cells};
use super::row_errors::RowExamples;
use super::vocabulary::{has_listed_word, is_listed, split_words};
use super::{InvalidCoordinates, Question, QuestionKind, format_count};

const LATITUDE_WORDS: &str = "lat latitude decimallatitude latitud breitengrad breedtegraad";
const LONGITUDE_WORDS: &str =
    "lon lng long longitude decimallongitude longitud langengrad lengtegraad";
/// A name with any other word, as `verbatimLatitude` or `lat_utm`, need not be in degrees.
const QUALIFIER_WORDS: &str = "decimal dec dd deg degree degrees gps wgs geo public private start end \
    site location n s e w";
/// These also mean a length, so they count only in a file with a latitude.
const LENGTH_WORDS: &str = "long longitud";
const MAX_LATITUDE: f64 = 90.0;
const MAX_LONGITUDE: f64 = 180.0;

/// Whether `name` says that its column has a latitude or a longitude.
pub fn is_coordinate_column(name: &str) -> bool {
    has_listed_word(LATITUDE_WORDS, name) || has_listed_word(LONGITUDE_WORDS, name)
}

#[derive(Default)]
pub struct CoordinateFilter {
    /// The limit in degrees of each column that has had a number beyond [`MAX_LATITUDE`].
    limits: foldhash::HashMap<String, f64>,
    invalid_rows: RowExamples,
}

impl CoordinateFilter {
    /// Returns whether the row with `cells` has no invalid coordinate.
    pub fn check_row(&mut self, cells: &[(&str, &str)], describe_row: impl Fn() -> String) -> bool {
        let cause = self.find_invalid_cell(cells, MAX_NESTING_DEPTH);
        let add_row = |cause| {
            self.invalid_rows
                .add_row(|| format!("{}: {cause}", describe_row()))
        };
        cause.map(add_row).is_none()
    }

    /// Searches `depth` levels of JSON below `cells` too.
    fn find_invalid_cell(&mut self, cells: &[(&str, &str)], depth: usize) -> Option<String> {
        cells.iter().find_map(|&(name, text)| {
            if is_nested(text) {
                let is_geometry =
                    name == "coordinates" && cells.iter().any(|cell| cell.0 == "type");
                return self.search_json(name, text, is_geometry, depth.checked_sub(1)?);
            }
            // Excludes most cells faster than parsing them.
            let digits = text.trim_ascii_start().trim_start_matches(['-', '+']);
            let ([b'9', b'0'..=b'9', ..] | [b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', ..]) =
                digits.as_bytes()
            else {
                return None;
            };
            let limit = match self.limits.get(name) {
                Some(&limit) => limit,
                None => *(self.limits.entry(name.into())).or_insert(infer_limit(name, cells)),
            };
            let digits = digits.trim_end_matches([' ', '°']);
            let degrees: f64 = (limit.is_finite().then(|| digits.replace(',', ".")))?
                .parse()
                .ok()?;
            (degrees > limit).then(|| format!(
                "column {name:?} is {text:.60}, which is not between -{limit} and {limit} degrees"
            ))
        })
    }

    /// With `is_geometry`, an array of numbers is a position of GeoJSON.
    fn search_json(
        &mut self,
        name: &str,
        json: &str,
        is_geometry: bool,
        depth: usize,
    ) -> Option<String> {
        if let Some(members) = Members::from_payload(json.as_bytes()) {
            return visit_cells(&members, |cells| self.find_invalid_cell(cells, depth));
        }
        let items: Vec<&RawValue> = serde_json::from_str(json).ok()?;
        let mut items = items.into_iter().map(RawValue::get).peekable();
        if is_geometry && is_nested(items.peek()?) {
            return items
                .find_map(|item| self.search_json(name, item, true, depth.checked_sub(1)?));
        }
        let cells = match is_geometry {
            true => Vec::from_iter(["longitude", "latitude"].into_iter().zip(items)),
            false => Vec::from_iter(items.map(|item| (name, item))),
        };
        self.find_invalid_cell(&cells, depth)
    }

    /// Asks about invalid rows if `choice` is absent. Otherwise returns the note for the preview.
    pub fn check_choice(
        &self,
        choice: Option<InvalidCoordinates>,
    ) -> Result<Option<String>, Question> {
        let rows = format_count(self.invalid_rows.count, "row") + " with an invalid coordinate";
        let examples = self.invalid_rows.descriptions.join("\n");
        match choice {
            _ if self.invalid_rows.count == 0 => Ok(None),
            Some(InvalidCoordinates::Skip) => Ok(Some(format!("Skipped: {rows}."))),
            Some(InvalidCoordinates::Publish) => Ok(Some(format!("Included: {rows}."))),
            None => Err(QuestionKind::InvalidRows
                .ask(format!("{examples}\nThe file has {rows}"))
                .with_choice("Omit these rows", "invalid_coordinates", "skip")
                .with_choice("Publish them unchanged", "invalid_coordinates", "publish")),
        }
    }
}

/// The limit of the column `name` in the row `cells`. It is infinite unless that is a coordinate.
fn infer_limit(name: &str, cells: &[(&str, &str)]) -> f64 {
    let is_named = |name: &str, list: &str| {
        let mut words = split_words(name);
        words.retain(|word| !is_listed(QUALIFIER_WORDS, word));
        matches!(&words[..], [word] if is_listed(list, word))
    };
    let has_latitude = || cells.iter().any(|cell| is_named(cell.0, LATITUDE_WORDS));
    if is_named(name, LATITUDE_WORDS) {
        MAX_LATITUDE
    } else if is_named(name, LONGITUDE_WORDS) && (!is_named(name, LENGTH_WORDS) || has_latitude()) {
        MAX_LONGITUDE
    } else {
        f64::INFINITY
    }
}
