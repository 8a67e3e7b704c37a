//! The text in which users state a filter.

use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use crate::dates::{DateOrder, parse_local_time};
use crate::decimal::Decimal;
use crate::field::{Field, LATITUDE_ALIAS, LONGITUDE_ALIAS, SPECIES_ALIAS};
use crate::filter::Condition;
use crate::predicate::{ComparedValue, Predicate, normalize_text};
use crate::{DateSpan, Filter, MAX_FILTER_VALUE_COUNT, QueryError};

/// A filter as the command line and the HTTP API take it. A record must match each field that is
/// named, with any of the values or ranges given for that field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilterOptions {
    /// Scientific names. A name also matches when an authority or a lower rank follows it.
    pub species: Vec<String>,
    /// `WEST,SOUTH,EAST,NORTH` in degrees. With `WEST` above `EAST`, it crosses the antimeridian.
    pub area: Option<String>,
    /// `FIELD=VALUE`.
    pub equalities: Vec<String>,
    /// `FIELD=MIN..MAX` with numbers or dates, inclusive. One bound may be omitted.
    pub ranges: Vec<String>,
}

impl FilterOptions {
    /// `None` if no option is set.
    pub fn build_filter(&self) -> Result<Option<Filter>, QueryError> {
        let value_count = self.species.len() + self.equalities.len() + self.ranges.len();
        if value_count > MAX_FILTER_VALUE_COUNT {
            return Err(QueryError(format!(
                "the filter has {value_count} values, but the limit is {MAX_FILTER_VALUE_COUNT}"
            )));
        }
        let mut conditions = Vec::new();
        for name in &self.species {
            add_option(&mut conditions, "species", name, parse_species)?;
        }
        for text in &self.equalities {
            add_option(&mut conditions, "where", text, parse_equality)?;
        }
        for text in &self.ranges {
            add_option(&mut conditions, "range", text, parse_range)?;
        }
        if let Some(text) = &self.area {
            let area = parse_area(text).map_err(|error| name_option("area", text, error))?;
            conditions.extend(area.map(|condition| vec![condition]));
        }
        (!conditions.is_empty())
            .then(|| Filter::new(conditions))
            .transpose()
    }
}

fn name_option(option: &str, text: &str, cause: QueryError) -> QueryError {
    let text = &text[..text.floor_char_boundary(100)];
    QueryError(format!("invalid {option} {text:?}: {cause}"))
}

/// Adds the predicate of `text` to the condition on its field.
fn add_option(
    groups: &mut Vec<Vec<Condition>>,
    option: &str,
    text: &str,
    parse_option: fn(&str) -> Result<(Field, Predicate), QueryError>,
) -> Result<(), QueryError> {
    let (field, predicate) =
        parse_option(text).map_err(|error| name_option(option, text, error))?;
    // The author of `year=2000..` and `year=..2010` expects their intersection.
    let overlaps_predicate = |other: &Predicate| match (other, &predicate) {
        (Predicate::InRange { min, max }, Predicate::InRange { min: from, max: to }) => {
            min <= to && from <= max
        }
        (Predicate::InDateSpan(days), Predicate::InDateSpan(other_days)) => {
            days.overlaps(*other_days)
        }
        _ => false,
    };
    let overlaps_condition = |other: &Condition| other.predicates.iter().any(overlaps_predicate);
    if let Some(condition) = groups
        .iter_mut()
        .flatten()
        .find(|other| other.field == field)
    {
        if overlaps_condition(condition) {
            let cause = "it overlaps another range of the field; join both into one MIN..MAX";
            return Err(name_option(option, text, QueryError(cause.into())));
        }
        condition.predicates.push(predicate);
        return Ok(());
    }
    let group = (groups.iter_mut()).find(|group| {
        group[0].field.is_spelling_of(&field) && !group.iter().any(overlaps_condition)
    });
    let condition = Condition {
        field,
        predicates: vec![predicate],
    };
    match group {
        Some(group) => group.push(condition),
        None => groups.push(vec![condition]),
    }
    Ok(())
}

fn check_option(is_valid: bool, cause: &str) -> Result<(), QueryError> {
    is_valid
        .then_some(())
        .ok_or_else(|| QueryError(cause.into()))
}

fn parse_species(name: &str) -> Result<(Field, Predicate), QueryError> {
    let words = normalize_text(name);
    check_option(!words.is_empty(), "the name is empty")?;
    let predicate = Predicate::StartsWithWords(words);
    Ok((Field::parse(SPECIES_ALIAS)?, predicate))
}

fn split_assignment<'a>(text: &'a str, usage: &str) -> Result<(Field, &'a str), QueryError> {
    let (name, value) = text
        .split_once('=')
        .filter(|(name, value)| !name.ends_with(['<', '>', '!', '~']) && !value.starts_with('='))
        .ok_or_else(|| QueryError(usage.into()))?;
    Ok((Field::parse(name)?, value.trim()))
}

fn parse_equality(text: &str) -> Result<(Field, Predicate), QueryError> {
    let usage = "expected FIELD=VALUE; to compare numbers or dates, use range FIELD=MIN..MAX";
    let (field, value) = split_assignment(text, usage)?;
    check_option(!value.is_empty(), "the value is empty")?;
    check_option(
        parse_bounds(value).is_none() && parse_date_bounds(value).is_none(),
        usage,
    )?;
    if field.has_date_alias() {
        let days = parse_iso_date(value).ok_or_else(|| {
            QueryError("expected a date such as 2024, 2024-05 or 2024-05-31".into())
        })?;
        return Ok((field, Predicate::InDateSpan(days)));
    }
    Ok((field, Predicate::Equals(ComparedValue::parse(value))))
}

fn parse_range(text: &str) -> Result<(Field, Predicate), QueryError> {
    let usage = "expected FIELD=MIN..MAX, FIELD=MIN.. or FIELD=..MAX, with numbers or dates such as 2024-05-31 as bounds";
    let (field, value) = split_assignment(text, usage)?;
    let Some((min, max)) = parse_bounds(value).filter(|_| !field.has_date_alias()) else {
        let days = parse_date_bounds(value).ok_or_else(|| QueryError(usage.into()))?;
        check_option(days.first <= days.last, "MIN is after MAX")?;
        return Ok((field, Predicate::InDateSpan(days)));
    };
    check_option(
        min <= max,
        "MIN is above MAX; to cross the antimeridian, use area",
    )?;
    Ok((field, Predicate::InRange { min, max }))
}

/// Accepts only `YYYY`, `YYYY-MM` and `YYYY-MM-DD`, so that no bound is ambiguous or has an ignored time.
/// A year that is a placeholder in a record is a valid bound.
fn parse_iso_date(text: &str) -> Option<DateSpan> {
    let ([first, last], ..) = parse_local_time(text.trim(), DateOrder::DayFirst)?;
    Some(DateSpan { first, last })
        .filter(|days| days.to_string() == text.trim() && !text.contains('/'))
}

fn parse_date_bounds(text: &str) -> Option<DateSpan> {
    let (min, max) = text.split_once("..").filter(|_| text != "..")?;
    Some(DateSpan {
        first: match min {
            "" => Date::MIN,
            _ => parse_iso_date(min)?.first,
        },
        last: match max {
            "" => Date::MAX,
            _ => parse_iso_date(max)?.last,
        },
    })
}

fn parse_bounds(text: &str) -> Option<(Decimal, Decimal)> {
    let (min, max) = text
        .split_once("..")
        .filter(|_| text != ".." && !text.contains("..."))?;
    let parse_bound = |text: &str, default: f64| match text {
        "" => Decimal::parse(&format!("{default:e}")),
        _ => Decimal::parse(text),
    };
    Some((parse_bound(min, f64::MIN)?, parse_bound(max, f64::MAX)?))
}

fn parse_area(text: &str) -> Result<[Condition; 2], QueryError> {
    let bounds: Option<Vec<_>> = text.splitn(5, ',').map(Decimal::parse).collect();
    let Some([west, south, east, north]) = bounds.as_deref() else {
        let usage = "expected WEST,SOUTH,EAST,NORTH in degrees, as in 2.5,49.5,6.4,51.5";
        return Err(QueryError(usage.into()));
    };
    check_option(
        west.rounded.abs().max(east.rounded.abs()) <= 180.0
            && south.rounded.abs().max(north.rounded.abs()) <= 90.0,
        "in WEST,SOUTH,EAST,NORTH, longitudes are -180 to 180 and latitudes -90 to 90",
    )?;
    check_option(
        south <= north,
        "in WEST,SOUTH,EAST,NORTH, SOUTH is above NORTH",
    )?;
    let (min_longitude, max_longitude) = parse_bounds("-180..180").expect("both are numbers");
    let longitudes = match west <= east {
        true => vec![(west, east)],
        false => vec![(west, &max_longitude), (&min_longitude, east)],
    };
    let build_condition = |alias, ranges: Vec<(&Decimal, &Decimal)>| {
        let build_predicate = |(min, max): (&Decimal, &Decimal)| Predicate::InRange {
            min: min.clone(),
            max: max.clone(),
        };
        Ok(Condition {
            field: Field::parse(alias)?,
            predicates: ranges.into_iter().map(build_predicate).collect(),
        })
    };
    Ok([
        build_condition(LATITUDE_ALIAS, vec![(south, north)])?,
        build_condition(LONGITUDE_ALIAS, longitudes)?,
    ])
}
