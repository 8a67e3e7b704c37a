//! `@date`, ranges of dates, and the counts of missing values.

use lumen_query::{Columns, Filter, FilterOptions, MissingCounts, QueryError};

const MAY_3_2024_US: i64 = 1_714_694_400_000_000;

fn build_filter(ranges: &[&str], equalities: &[&str]) -> Result<Filter, QueryError> {
    let options = FilterOptions {
        ranges: ranges.iter().map(|&text| text.into()).collect(),
        equalities: equalities.iter().map(|&text| text.into()).collect(),
        ..Default::default()
    };
    Ok(options.build_filter()?.unwrap())
}

/// `None` if the payload counts as lacking a value.
fn evaluate_filter(filter: &Filter, payload: &str) -> Option<bool> {
    let mut counts = MissingCounts::default();
    let matches = filter.match_and_count(payload.as_bytes(), 0, &mut counts);
    counts.0.is_empty().then_some(matches)
}

#[test]
fn date_column_is_iso_8601_for_each_usual_spelling() {
    let columns = Columns::parse(&["@date".into()]).unwrap().unwrap();
    for (members, expected) in [
        (r#""eventDate":"2024-05-31T23:30:00-05:00""#, "2024-05-31"),
        (r#""OBSERVATION DATE":"5/31/2024""#, "2024-05-31"),
        (r#""Datum":"06.05.2024 10:00""#, "2024-05-06"),
        (r#""Datum":"06/05/2024""#, "2024-05-06"),
        (r#""observed_on":"14.VI.1987""#, "1987-06-14"),
        (r#""date":"03/05/2024""#, "2024-05-03"),
        (r#""date":"05/03/2024""#, "2024-05-03"),
        (r#""date":"07/06/2024""#, "2024-06-07/2024-07-06"),
        (r#""date":"1987-06-00""#, "1987-06"),
        (r#""date":"198X""#, "1980-01-01/1989-12-31"),
        (r#""date":20240531"#, "2024-05-31"),
        (r#""eventDate":"2024-05-30/06-02""#, "2024-05-30/2024-06-02"),
        (r#""eventDate":"2024-05-30T06:00/08:00""#, "2024-05-30"),
        (r#""eventDate":"2007/2008""#, "2007-01-01/2008-12-31"),
        (r#""eventDate":"","year":"2024.0","month":5"#, "2024-05"),
        (r#""year":2024,"month":"May","day":"3""#, "2024-05-03"),
        (r#""year":2024,"month":"NA","day":3"#, "2024"),
        (r#""properties":{"date":"2024-02"}"#, "2024-02"),
        (r#""eventDate":"2024-05-20 - 2024-06-30""#, ""),
        (r#""eventDate":"2024-05-20 to 2024-06-30""#, ""),
        (r#""date":"20/05/2024 10:00 - 30/06/2024 12:00""#, ""),
        (r#""eventDate":"2024-05-20T10:00/P6W""#, ""),
        (r#""eventDate":"2024-05-20T10:00/2024-06-30T10:00Z""#, ""),
        (
            r#""eventDate":"2024-05-20T10:00Z/06-30T10:00Z""#,
            "2024-05-20/2024-06-30",
        ),
        (r#""eventDate":"2024-05-01T0900/2130""#, "2024-05-01"),
        (
            r#""eventDate":"2024-05-31T22:00/02:00""#,
            "2024-05-31/2024-06-01",
        ),
        (r#""eventDate":"2024-05-31 22:00 CEST""#, "2024-05-31"),
        (r#""eventDate":"2024-05-17T10:00:00Z/P33D""#, ""),
        (r#""eventDate":"2024-05-17T10:00Z/..""#, ""),
        (
            r#""eventDate":"2024-05-17T10:00+02:00[Europe/Paris]/2024-06-19""#,
            "",
        ),
        (
            r#""eventDate":"2024-05-17T10:00/19""#,
            "2024-05-17/2024-05-19",
        ),
        (r#""eventDate":"2024-W18""#, "2024-04-29/2024-05-05"),
        (r#""year":"2024","month":"-9","day":"-9""#, "2024"),
        (r#""date":"2024 -9 -9""#, ""),
        (
            r#""Datum":"4326","Year":2024,"Month":5,"Day":3"#,
            "2024-05-03",
        ),
        (r#""date":"05.03.2024""#, "2024-05-03"),
        (r#""Jahr":2024,"Monat":"VI","Tag":3"#, "2024-06-03"),
        (r#""year":2024,"month":5,"tag":17"#, "2024-05"),
        (r#""year":2024,"month":5,"tag":"red""#, "2024-05"),
        (r#""year":2024,"month":"x","day":"x""#, "2024"),
        (r#""year":2024,"month":"X","day":"X""#, "2024"),
        (r#""year":2024,"month":"X","day":3"#, "2024-10-03"),
        (r#""date":"05.13.2024""#, "2024-05-13"),
        (r#""date":"0000-06-14","@date":"2024""#, ""),
        (r#""modified":"2024-05-31","date":"spring""#, ""),
    ] {
        let row = columns.project_payload(format!("{{{members}}}").as_bytes(), MAY_3_2024_US);
        let row: serde_json::Value = serde_json::from_slice(&row).unwrap();
        assert_eq!(row["date"].as_str().unwrap_or(""), expected, "{members}");
    }
}

#[test]
fn date_matches_if_all_its_days_are_within_the_bounds() {
    for filter in [
        build_filter(&["@date=2024-05-01..2024-05-31"], &[]),
        build_filter(&["date=2024-05..2024-05"], &[]),
        build_filter(&[], &["@date=2024-05"]),
    ] {
        let filter = filter.unwrap();
        for (date, expected) in [
            ("2024-05-01", Some(true)),
            ("31/05/2024 23:59", Some(true)),
            ("2024-05", Some(true)),
            ("2024-06-01", Some(false)),
            ("2023", Some(false)),
            ("2024", None),
            ("2024-05-30/06-02", None),
            ("05/06/2024", None),
            ("", None),
        ] {
            let payload = format!(r#"{{"date":"{date}"}}"#);
            assert_eq!(evaluate_filter(&filter, &payload), expected, "{date}");
        }
    }
    let filter = build_filter(&["@date=2020.."], &[]).unwrap();
    assert_eq!(evaluate_filter(&filter, r#"{"year":2020}"#), Some(true));
}

#[test]
fn ambiguous_or_reversed_bounds_are_refused() {
    for range in [
        "@date=01/05/2024..",
        "@date=2024-06..2024-05",
        "@date=2024-02-30..",
        "@date=..2024-05-01T10:00",
        "@date=5..7",
    ] {
        assert!(build_filter(&[range], &[]).is_err(), "{range}");
    }
    assert!(build_filter(&["@date=2020..", "@date=..2024"], &[]).is_err());
    assert!(build_filter(&[], &["eventDate=2024-05-01..2024-05-31"]).is_err());
}

#[test]
fn each_field_has_its_own_count_of_missing_values() {
    let filter = build_filter(&["@latitude=50..51"], &["order=Odonata"]).unwrap();
    let mut counts = MissingCounts::default();
    for payload in [
        r#"{"order":"Odonata","lat":"50,5"}"#,
        r#"{"order":"Diptera","lat":"50°45'N"}"#,
        r#"{"order":"NA","lat":7}"#,
        r#"{"order":"Diptera","lat":5650000}"#,
        r#"{"Orde":"Odonata","lat":7}"#,
        "text",
    ] {
        filter.match_and_count(payload.as_bytes(), 0, &mut counts);
    }
    let expected = [("@latitude".into(), 3), ("order".into(), 3)];
    assert_eq!(filter.name_missing_counts(&counts), expected.into());
}

#[test]
fn timestamp_from_before_the_first_publication_decides_the_date_order() {
    let columns = Columns::parse(&["@date".into()]).unwrap().unwrap();
    for (date, timestamp_seconds, expected) in [
        // Midnight in Amsterdam, whose offset was 0:19:32.
        ("05/03/1935", -1_093_997_972, "1935-05-03"),
        ("05/03/2019 6:10", 1_551_766_200, "2019-03-05"),
        ("05.03.2019", 1_556_841_600, "2019-05-03"),
        ("05/03/2019", 0, "2019-03-05/2019-05-03"),
    ] {
        let payload = format!(r#"{{"date":"{date}"}}"#);
        let row = columns.project_payload(payload.as_bytes(), timestamp_seconds * 1_000_000);
        let row: serde_json::Value = serde_json::from_slice(&row).unwrap();
        assert_eq!(row["date"], expected, "{date}");
    }
}

#[test]
fn no_time_of_publication_decides_the_date_order() {
    let columns = Columns::parse(&["@date".into()]).unwrap().unwrap();
    for date in [
        "05/03/2024",
        "05.03.2024",
        "05/03/2024 6:10",
        "05/03/2024 6:10:07",
    ] {
        for seconds in (0..86_400).step_by(60).flat_map(|it| [it, it + 7]).skip(1) {
            let payload = format!(r#"{{"date":"{date}"}}"#);
            let timestamp_us = MAY_3_2024_US + seconds * 1_000_000;
            let row = columns.project_payload(payload.as_bytes(), timestamp_us);
            let row: serde_json::Value = serde_json::from_slice(&row).unwrap();
            assert_eq!(row["date"], "2024-03-05/2024-05-03", "{date} {seconds}");
        }
    }
}

#[test]
fn range_on_datum_puts_the_day_first() {
    let filter = build_filter(&["Datum=2024-05..2024-05"], &[]).unwrap();
    assert_eq!(
        evaluate_filter(&filter, r#"{"Datum":"03/05/2024"}"#),
        Some(true)
    );
}

#[test]
fn placeholder_year_is_a_valid_bound() {
    for range in ["@date=0001..", "@date=0001-01-01..9999-12-31"] {
        let filter = build_filter(&[range], &[]).unwrap();
        assert_eq!(evaluate_filter(&filter, r#"{"date":"2024"}"#), Some(true));
        assert_eq!(evaluate_filter(&filter, r#"{"date":"0001-01-01"}"#), None);
    }
}

fn project_date(text: &str, timestamp_us: i64) -> serde_json::Value {
    let columns = Columns::parse(&["@date".into()]).unwrap().unwrap();
    let row = columns.project_payload(format!(r#"{{"date":"{text}"}}"#).as_bytes(), timestamp_us);
    serde_json::from_slice::<serde_json::Value>(&row).unwrap()["date"].take()
}

#[test]
fn timestamp_at_midnight_utc_decides_the_date_order() {
    let interval = "2024-03-05/2024-05-03";
    for (offset_us, expected) in [
        (-1, interval),
        (0, "2024-05-03"),
        (1, "2024-05-03"),
        (1000, interval),
    ] {
        assert_eq!(
            project_date("03/05/2024", MAY_3_2024_US + offset_us),
            expected
        );
    }
}

#[test]
#[should_panic(expected = "the day is unknown")]
fn known_issue_imported_slash_date_with_a_time_is_an_interval() {
    let date = project_date("03/05/2024 6:00", MAY_3_2024_US + 21_600_000_000);
    assert_eq!(date, "2024-05-03", "the day is unknown");
}

#[test]
#[should_panic(expected = "the time of publication decides")]
fn known_issue_publication_at_midnight_utc_decides_the_date_order() {
    let date = project_date("05/03/2024", MAY_3_2024_US);
    assert_eq!(
        date, "2024-03-05/2024-05-03",
        "the time of publication decides"
    );
}
