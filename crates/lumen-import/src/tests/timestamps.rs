//! Timestamps from columns.

mod ambiguity;

use super::*;

#[test]
fn date_spellings_give_the_same_timestamp() {
    let days = [
        "2024-01-31",
        "31/01/2024",
        "1/31/2024",
        "31.01.2024",
        "2024/1/31",
        "31 Jan 2024",
        "January 31, 2024",
        "31-JAN-2024",
        "20240131",
        "31.I.2024",
        "2024-01-31/2024-02-02",
    ];
    let times = [
        "2024-01-31T18:30:00Z",
        "2024-01-31 18:30:00.0",
        "2024-01-31T20:30+02:00",
        "2024-01-31 13:30:00 -0500",
        "2024-01-31 18:30:00 UTC",
        "1/31/2024 6:30 PM",
    ];
    for (texts, arguments, expected) in [
        (&days[..], "", "2024-01-31T00:00:00Z"),
        (&times, "", "2024-01-31T18:30:00Z"),
        (
            &["1890", "1890-01", "1890/1895"],
            "",
            "1890-01-01T00:00:00Z",
        ),
        (&["01/02/2024\n13/02/2024"], "", "2024-02-01T00:00:00Z"),
        (
            &["01/02/2024"],
            "--date-order month-first",
            "2024-01-02T00:00:00Z",
        ),
    ] {
        for text in texts {
            let file = validate_content(
                format!("Event Date;n\n{text};1\n").replace("4\n", "4;1\n"),
                &format!("--timestamp-column eventDate {arguments}"),
            )
            .unwrap();
            assert_eq!(
                file.timestamps[0].unwrap().0,
                expected
                    .parse::<jiff::Timestamp>()
                    .unwrap()
                    .as_microsecond(),
                "{text}"
            );
        }
    }
}

#[test]
fn date_with_unknown_parts_stands_for_its_start() {
    let months = "1987-06-00 1987-06-XX 1987-06-?? 1987-06-99 19870600 00/06/1987 ??.06.1987 06/1987 \
        VI.1987 Jun-1987 00-JUN-1987 1987-06-00T06:30";
    let years =
        "1987-00-00 1987-uu-uu 1987-00-14 1987---05 00/00/1987 05/--/1987 19870000 ??-???-1987";
    let arguments = "--timestamp-column date --date-order day-first";
    for (texts, expected) in [
        (months, "1987-06"),
        (years, "1987-01"),
        ("198X 198?-06-14", "1980-01"),
    ] {
        for text in texts.split(' ') {
            let timestamps =
                get_preview(format!("species,date\nOwl,{text}\n"), arguments).first_row_timestamps;
            assert_eq!(
                timestamps,
                [Some(format!("{expected}-01T00:00:00Z"))],
                "{text}"
            );
        }
    }
    for text in ["0000-06-14", "00/00/0000", "XXXX-06-14", "9999-99-99"] {
        assert_error(
            format!("species,date\nOwl,{text}\n"),
            arguments,
            "there is no date",
        );
    }
    let preview = get_preview(
        "year,month,day\n1987,6,0\n1987,,14\n",
        "--timestamp-column year,month,day",
    );
    assert_eq!(
        preview.first_row_timestamps,
        [6, 1].map(|month| Some(format!("1987-0{month}-01T00:00:00Z")))
    );
}

#[test]
fn unusable_dates_name_the_cell() {
    for (cells, expected) in [
        (
            "02/02/2024\n01/02/2024",
            "line 3: column \"date\": \"01/02/2024\" is ambiguous",
        ),
        (
            "13/02/2024\n02/13/2024",
            "line 3: column \"date\": \"02/13/2024\" has another order",
        ),
        ("31/01/24", "four-digit year"),
        ("2024-02-30", "is not a date"),
        ("45322", "is a number"),
        (
            "2040-01-01",
            "line 2: column \"date\": 2040-01-01T00:00:00Z is more than 5 minutes",
        ),
    ] {
        assert_error(
            format!("date\n{cells}\n"),
            "--timestamp-column date",
            expected,
        );
    }
    assert_error(
        "a,b\n1,2\n",
        "--timestamp-column date",
        "one of the columns [\"a\", \"b\"]",
    );
}

#[test]
fn timestamp_is_built_from_several_columns() {
    for (content, arguments, expected) in [
        (
            "year,month,day\n2014,9,4",
            "year,month,day",
            "2014-09-04T00:00:00Z",
        ),
        (
            "year,month,day\n2014,9,4",
            "day,month,year",
            "2014-09-04T00:00:00Z",
        ),
        (
            "y,m,d\n2014,9,4",
            "y --timestamp-column m --timestamp-column d",
            "2014-09-04T00:00:00Z",
        ),
        ("y,m,d\n2014,9,4", "y,d,m", "2014-09-04T00:00:00Z"),
        (
            "Jahr,Monat,Tag\n2014.0,Sep,4.0",
            "Tag,Jahr,Monat",
            "2014-09-04T00:00:00Z",
        ),
        (
            "year,month,day\n2014,9,NA",
            "year,month,day",
            "2014-09-01T00:00:00Z",
        ),
        (
            "year,month,day,hour,minute\n2014,9,4,6,5",
            "year,month,day,hour,minute",
            "2014-09-04T06:05:00Z",
        ),
        (
            "Date,Time\n11-23-2015,03:40 PM",
            "Date,Time --time-zone America/Toronto",
            "2015-11-23T20:40:00Z",
        ),
        (
            "Date,Time\n2015-11-23T00:00:00,0630",
            "time,date",
            "2015-11-23T06:30:00Z",
        ),
        (
            "Date,Time\n2015-11-23,",
            "Date,Time",
            "2015-11-23T00:00:00Z",
        ),
        (
            "Date,Time,time_zone\n2015-11-23,6h30,Europe/Paris",
            "Date,Time,time_zone",
            "2015-11-23T05:30:00Z",
        ),
        (
            "date,n\n2020-06-15 6:01:02 PM CDT,1",
            "date --time-zone America/Chicago",
            "2020-06-15T23:01:02Z",
        ),
        (
            "date,n\n2020-11-01 1:30 CST,1",
            "date --time-zone America/Chicago",
            "2020-11-01T07:30:00Z",
        ),
        (
            "date,n\nMon Jun 15 2020 18:01:02 GMT-0500 (CDT),1",
            "date",
            "2020-06-15T23:01:02Z",
        ),
        (
            r#"[{"properties":{"date":"2014-09-04"}}]"#,
            "properties.date",
            "2014-09-04T00:00:00Z",
        ),
    ] {
        let preview = get_preview(content, &format!("--timestamp-column {arguments}"));
        assert_eq!(
            preview.first_row_timestamps,
            [Some(expected.into())],
            "{content:?}"
        );
        assert_note(&preview, "Timestamps: from column");
    }
    for row in ["2014,,32", "2014,13,4", "14,9,4"] {
        assert_error(
            format!("year,month,day\n{row}\n"),
            "--timestamp-column year,month,day",
            "line 2",
        );
    }
    for names in ["year,day", "year,startDayOfYear", "year,week"] {
        assert_error(
            format!("{names}\n2014,4\n"),
            &format!("--timestamp-column {names}"),
            "no month",
        );
    }
}

#[test]
fn zone_abbreviation_is_named_and_never_guessed() {
    let content = "species,date\nHeron,2020-06-15 6:01:02 PM CDT\n";
    for arguments in ["", "--time-zone Europe/Brussels"] {
        assert_error(
            content,
            &format!("--timestamp-column date {arguments}"),
            "has the time zone \"CDT\"",
        );
    }
}

#[test]
fn undated_rows_need_a_decision() {
    for content in [
        "species,date\nHeron,\nStork,1999-02-03\n",
        "species,date\nHeron,NA\nStork,1999-02-03\n",
        "\n{\"species\":\"Heron\"}\n{\"species\":\"Stork\",\"date\":\"1999-02-03\"}\n",
    ] {
        assert_error(
            content,
            "--timestamp-column date",
            "line 2: column \"date\": there is no date",
        );
        let expected = [None, Some("1999-02-03T00:00:00Z".to_owned())];
        for (action, expected) in [("skip", &expected[1..]), ("signing-time", &expected)] {
            let preview = get_preview(
                content,
                &format!("--timestamp-column date --undated-rows {action}"),
            );
            assert_eq!(preview.first_row_timestamps, expected);
            assert_note(&preview, "1 undated row");
        }
    }
}
