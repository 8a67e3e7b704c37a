//! Every part of a date counts: a row gets the timestamp that its cells state, or is refused.

use super::*;

/// Returns the content and the arguments of a table whose `columns` all belong to the timestamp.
fn create_table(columns: &str, rows: &str, zone: &str) -> (String, String) {
    let rows = String::from_iter(rows.lines().map(|row| format!("Heron,{row}\n")));
    (
        format!("species,{columns}\n{rows}"),
        format!("--timestamp-column {columns} --time-zone {zone}"),
    )
}

#[test]
fn every_part_of_a_date_is_applied() {
    for (columns, row, zone, expected) in [
        (
            "date,time",
            "2024-01-31T00:00:00Z,18:45",
            "UTC",
            "2024-01-31T18:45",
        ),
        (
            "date,time",
            "2024-01-31T00:00Z,18:45",
            "Europe/Paris",
            "2024-01-31T17:45",
        ),
        (
            "date,time",
            "2024-01-31T00:00+02:00,18:45",
            "UTC",
            "2024-01-31T16:45",
        ),
        (
            "date,time",
            "2024-01-31T18:45+02:00,18:45",
            "UTC",
            "2024-01-31T16:45",
        ),
        (
            "date,time",
            "1/31/2024 0:00:00,06:30",
            "UTC",
            "2024-01-31T06:30",
        ),
        (
            "date,time",
            "2024-06-01/2024-06-02,22:30/23:00",
            "UTC",
            "2024-06-01T22:30",
        ),
        (
            "date,time",
            "2024-01-31,06:00-06:00",
            "America/Chicago",
            "2024-01-31T12:00",
        ),
        (
            "date,time,zone",
            "2024-01-31,14:00/16:00,Europe/Paris",
            "UTC",
            "2024-01-31T13:00",
        ),
        (
            "date,zone",
            "2024-01-31 14:00 UTC,Europe/Paris",
            "UTC",
            "2024-01-31T14:00",
        ),
        (
            "yyyy,MM,dd,hh,mm",
            "2024,03,05,6,7",
            "UTC",
            "2024-03-05T06:07",
        ),
        ("mm,dd,yyyy", "03,05,2024", "UTC", "2024-03-05T00:00"),
        ("date", "20240131T063000Z", "UTC", "2024-01-31T06:30"),
        ("date", "20240131T0630+0100", "UTC", "2024-01-31T05:30"),
        ("date", "2024-01-31T06Z", "UTC", "2024-01-31T06:00"),
        ("date", "2024-012", "UTC", "2024-01-12T00:00"),
        ("date", "2024-W05-3", "UTC", "2024-01-31T00:00"),
        ("date", "2024-01-31+01:00", "UTC", "2024-01-30T23:00"),
        (
            "date",
            "1/31/2024 6:30:00\u{202f}PM",
            "UTC",
            "2024-01-31T18:30",
        ),
        (
            "date",
            "2018-11-04",
            "America/Sao_Paulo",
            "2018-11-04T03:00",
        ),
    ] {
        let (content, arguments) = create_table(columns, row, zone);
        let timestamps = get_preview(content, &arguments).first_row_timestamps;
        assert_eq!(timestamps, [Some(format!("{expected}:00Z"))], "{row}");
    }
}

#[test]
fn date_with_a_second_reading_or_an_unparsed_part_is_refused() {
    for (columns, rows, expected) in [
        ("date,time", "2024-01-31,21:00-23:00", "is not a date"),
        (
            "date,time",
            "2024-01-31,06:00-08:00",
            "an offset or a range",
        ),
        ("date,time", "2024-01-31T10:00Z,18:45", "line 2"),
        (
            "date,time",
            "2024-06-01,2345\n2024-06-02,15",
            "00:15 or 15:00",
        ),
        (
            "date,time",
            "2024-06-01,15\n2024-06-02,130",
            "00:15 or 15:00",
        ),
        ("date", "2024-01-31 2:00/4:00 PM", "line 2"),
        ("date", "2024-01-31T14:00/16:00+05:00", "line 2"),
        ("date", "2024-10-27 02:30", "the clocks change"),
        ("date", "2024-03-31 02:30", "the clocks change"),
        ("date", "06/04/1980 02:30", "--date-order"),
        ("year,month,day,hour,minute", "2024,5,17,,0", "line 2"),
        ("date,hour,minute,second", "2024-05-17,6,,30", "line 2"),
        ("year,month,day,minute", "2024,5,17,0", "no hour"),
        ("mm,dd,yyyy", "03,05,2024\n13,05,2024", "line 3"),
        ("kk,dd,yyyy", "03,05,2024\n13,05,2024", "line 3"),
        ("yyyy,mm,dd", "2024,,32", "line 2"),
        ("vuosi,kk,pv", "2024,,32", "line 2"),
    ] {
        let (content, arguments) = create_table(columns, rows, "Europe/Brussels");
        assert_error(content, &arguments, expected);
    }
}

#[test]
fn each_table_of_an_archive_has_its_declared_date_order() {
    let attributes = r#"dateFormat="DD/MM/YYYY""#;
    let extension = r#"<extension dateFormat="MM/DD/YYYY"><files><location>e.txt</location></files>
        <coreid index="0"/><field index="1" term="date"/></extension>"#;
    let files = [("e.txt", &b"a,05/03/2024\na,\n"[..])];
    let archive = create_occurrence_archive(attributes, "a\tx\t02/05/2024\n", extension, &files);
    assert_eq!(
        get_preview(archive, "--timestamp-column date").first_row_timestamps,
        [2, 3, 2].map(|day| Some(format!("2024-05-0{day}T00:00:00Z")))
    );
    let archive =
        create_occurrence_archive(attributes, "a\tx\t03/05/2024\nb\tx\t05/13/2024\n", "", &[]);
    assert_error(&archive, "--timestamp-column date", "than dateFormat");
    assert_eq!(
        get_preview(archive, "--timestamp-column date --date-order month-first").row_count,
        2
    );
}

#[test]
fn minute_and_month_are_distinguished_by_context() {
    for (columns, row) in [
        ("Year,Month,Day,Time(hh:mm)", "2024,5,13,06:30"),
        ("Date,time_hh_mm", "2024-05-13 00:00:00,06.30"),
        ("Date,Hour(hh),Minute(mm)", "2024-05-13,6,30"),
        ("time,m,d,y", "06:30,5,13,2024"),
        ("h,mm,d,m,y", "6,30,13,5,2024"),
    ] {
        let (content, arguments) = create_table(columns, row, "UTC");
        let timestamps = get_preview(content, &arguments).first_row_timestamps;
        assert_eq!(
            timestamps,
            [Some("2024-05-13T06:30:00Z".into())],
            "{columns}"
        );
    }
}

#[test]
fn time_column_can_repeat_the_instant_in_another_zone() {
    for (time, zone) in [("06:00+02:00", "UTC"), ("06:00", "Europe/Paris")] {
        let row = format!("2024-05-01T04:00:00Z,{time}");
        let (content, arguments) = create_table("date,time", &row, zone);
        let timestamps = get_preview(&content, &arguments).first_row_timestamps;
        assert_eq!(timestamps, [Some("2024-05-01T04:00:00Z".into())]);
        assert_error(content.replace("06:00", "07:00"), &arguments, "line 2");
    }
}
