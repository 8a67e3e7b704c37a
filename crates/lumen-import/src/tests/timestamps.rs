//! Timestamps from columns. A row gets the timestamp that its cells state, or is refused.

use super::*;

#[test]
fn date_spellings_give_the_same_timestamp() {
    let cases = r#"2024-01-31 ~ 31/01/2024 ~ 1/31/2024 ~ 31.01.2024 ~ 2024/1/31 ~ 31 Jan 2024
        January 31, 2024 ~ 31-JAN-2024 ~ 20240131 ~ 31.I.2024 ~ 2024-01-31/2024-02-02 ~ 2024-W05-3
            | @ | times 2024-01-31
        2024-01-31T18:30:00Z ~ 2024-01-31 18:30:00.0 ~ 2024-01-31T20:30+02:00 ~ 2024-01-31 13:30:00 -0500
        2024-01-31 18:30:00 UTC ~ 1/31/2024 6:30 PM ~ 1/31/2024 6:30:00\u{202f}PM
        20240131T183000Z ~ 20240131T1930+0100 | @ | times 2024-01-31T18:30:00Z
        2024-01-31T06Z | @ | times 2024-01-31T06:00:00Z
        2024-012 | @ | times 2024-01-12
        2024-01-31+01:00 | @ | times 2024-01-30T23:00:00Z
        2018-11-04 | @ --time-zone America/Sao_Paulo | times 2018-11-04T03:00:00Z
        1890 ~ 1890-01 ~ 1890/1895 | @ | times 1890-01-01
        01/02/2024;1\n13/02/2024 | @ | times 2024-02-01 2024-02-13
        01/02/2024 | @ --date-order month-first | times 2024-01-02
        2020-11-01 1:30 CST | @ --time-zone America/Chicago | times 2020-11-01T07:30:00Z
        2020-06-15 6:01:02 PM CDT | @ --time-zone America/Chicago | times 2020-06-15T23:01:02Z
            | @ ~ @ --time-zone Europe/Brussels | error has the time zone "CDT"
        Mon Jun 15 2020 18:01:02 GMT-0500 (CDT) | @ | times 2020-06-15T23:01:02Z"#;
    let cases = cases.replace('@', "--timestamp-column eventDate");
    assert_template("Event Date;n\n{};1\n", &cases);
}

#[test]
fn date_with_unknown_parts_stands_for_its_start() {
    let cases =
        "1987-06-00 ~ 1987-06-XX ~ 1987-06-?? ~ 1987-06-99 ~ 19870600 ~ 00/06/1987 ~ ??.06.1987
        06/1987 ~ VI.1987 ~ Jun-1987 ~ 00-JUN-1987 ~ 1987-06-00T06:30 | @ | times 1987-06-01
        1987-00-00 ~ 1987-uu-uu ~ 1987-00-14 ~ 1987---05 ~ 00/00/1987 ~ 05/--/1987
        19870000 ~ ??-???-1987 | @ | times 1987-01-01
        198X ~ 198?-06-14 | @ | times 1980-01-01
        0000-06-14 ~ 00/00/0000 ~ XXXX-06-14 ~ 9999-99-99 | @ | error there is no date";
    let cases = cases.replace('@', "--timestamp-column date --date-order day-first");
    assert_template("species,date\nOwl,{}\n", &cases);
}

#[test]
fn unusable_dates_name_the_cell() {
    let cases = r#"02/02/2024\n01/02/2024 | @ | error line 3: column "date": "01/02/2024" is ambiguous
        13/02/2024\n02/13/2024 | @ | error line 3: column "date": "02/13/2024" has another order
        31/01/24 | @ | error four-digit year
        2024-02-30 | @ | error is not a date
        45322 | @ | error is a number
        2040-01-01 | @ | error line 2: column "date": 2040-01-01T00:00:00Z is more than 5 minutes
        2024-01-31 | --timestamp-column day | error one of the columns ["date"]"#;
    assert_template("date\n{}\n", &cases.replace('@', "--timestamp-column date"));
}

#[test]
fn option_names_columns_in_any_order_and_nested_members() {
    let cases = r#"year,month,day\n2014,9,4 | @ year,month,day ~ @ day,month,year | times 2014-09-04
            | @ year,month,day | note Timestamps: from column
        y,m,d\n2014,9,4 | @ y @ m @ d ~ @ y,d,m | times 2014-09-04
        Jahr,Monat,Tag\n2014.0,Sep,4.0 | @ Tag,Jahr,Monat | times 2014-09-04
        Date,Time\n2015-11-23T00:00:00,0630 | @ time,date | times 2015-11-23T06:30:00Z
        [{"properties":{"date":"2014-09-04"}}] | @ properties.date | times 2014-09-04"#;
    assert_texts(&cases.replace('@', "--timestamp-column"));
}

/// Each line of `table` is `columns & rows & zone | check`. All `columns` belong to the timestamp.
#[track_caller]
fn assert_timestamps(table: &str) {
    for line in table.lines() {
        let (input, check) = line.trim().split_once(" | ").unwrap();
        let [columns, rows, zone] = split_input(input);
        let rows = rows.replace(r"\n", "\nHeron,");
        let case = format!("| --timestamp-column {columns} --time-zone {zone} | {check}");
        assert_file(format!("species,{columns}\nHeron,{rows}\n"), &case);
    }
}

#[test]
fn every_part_of_a_date_is_applied() {
    let cases = r"year,month,day & 2014,9,NA & UTC | times 2014-09-01
        year,month,day & 1987,6,0\n1987,,14 & UTC | times 1987-06-01 1987-01-01
        year,month,day,hour,minute & 2014,9,4,6,5 & UTC | times 2014-09-04T06:05:00Z
        Date,Time & 11-23-2015,03:40 PM & America/Toronto | times 2015-11-23T20:40:00Z
        Date,Time & 2015-11-23, & UTC | times 2015-11-23
        Date,Time,time_zone & 2015-11-23,6h30,Europe/Paris & UTC | times 2015-11-23T05:30:00Z
        date,time & 2024-01-31T00:00:00Z,18:45 & UTC | times 2024-01-31T18:45:00Z
        date,time & 2024-01-31T00:00Z,18:45 & Europe/Paris | times 2024-01-31T17:45:00Z
        date,time & 2024-01-31T00:00+02:00,18:45 & UTC | times 2024-01-31T16:45:00Z
        date,time & 2024-01-31T18:45+02:00,18:45 & UTC | times 2024-01-31T16:45:00Z
        date,time & 1/31/2024 0:00:00,06:30 & UTC | times 2024-01-31T06:30:00Z
        date,time & 2024-06-01/2024-06-02,22:30/23:00 & UTC | times 2024-06-01T22:30:00Z
        date,time & 2024-01-31,06:00-06:00 & America/Chicago | times 2024-01-31T12:00:00Z
        date,time,zone & 2024-01-31,14:00/16:00,Europe/Paris & UTC | times 2024-01-31T13:00:00Z
        date,zone & 2024-01-31 14:00 UTC,Europe/Paris & UTC | times 2024-01-31T14:00:00Z
        yyyy,MM,dd,hh,mm & 2024,03,05,6,7 & UTC | times 2024-03-05T06:07:00Z
        day_of_month,month,year & 2,5,2024 & UTC | times 2024-05-02
        MonthDay,month_of_year,year,time_of_day & 2,5,2024,06:30 & UTC | times 2024-05-02T06:30:00Z
        month,mois,year & 2,5,2024 & UTC | error the same part of a date
        mm,dd,yyyy & 03,05,2024 & UTC | times 2024-03-05";
    assert_timestamps(cases);
}

#[test]
fn date_with_a_second_reading_or_an_unparsed_part_is_refused() {
    let cases = r"date,time & 2024-01-31,21:00-23:00 | error is not a date
        date,time & 2024-01-31,06:00-08:00 | error an offset or a range
        date,time & 2024-01-31T10:00Z,18:45 | error line 2
        date,time & 2024-06-01,2345\n2024-06-02,15 | error 00:15 or 15:00
        date,time & 2024-06-01,15\n2024-06-02,130 | error 00:15 or 15:00
        date & 2024-01-31 2:00/4:00 PM | error line 2
        date & 2024-01-31T14:00/16:00+05:00 | error line 2
        date & 2024-10-27 02:30 | error the clocks change
        date & 2024-03-31 02:30 | error the clocks change
        date & 06/04/1980 02:30 | error --date-order
        year,month,day,hour,minute & 2024,5,17,,0 | error line 2
        date,hour,minute,second & 2024-05-17,6,,30 | error line 2
        year,month,day,minute & 2024,5,17,0 | error no hour
        mm,dd,yyyy & 03,05,2024\n13,05,2024 | error line 3
        kk,dd,yyyy & 03,05,2024\n13,05,2024 | error line 3
        yyyy,mm,dd & 2024,,32 | error line 2
        vuosi,kk,pv & 2024,,32 | error line 2
        year,month,day & 2014,,32 | error line 2
        year,month,day & 2014,13,4 | error line 2
        year,month,day & 14,9,4 | error line 2
        year,day & 2014,4 | error no month
        year,startDayOfYear & 2014,4 | error no month
        year,week & 2014,4 | error no month";
    assert_timestamps(&cases.replace(" | ", " & Europe/Brussels | "));
}

#[test]
fn minute_and_month_are_distinguished_by_context() {
    let cases = "Year,Month,Day,Time(hh:mm) & 2024,5,13,06:30 & UTC | times 2024-05-13T06:30:00Z
        Date,time_hh_mm & 2024-05-13 00:00:00,06.30 & UTC | times 2024-05-13T06:30:00Z
        Date,Hour(hh),Minute(mm) & 2024-05-13,6,30 & UTC | times 2024-05-13T06:30:00Z
        time,m,d,y & 06:30,5,13,2024 & UTC | times 2024-05-13T06:30:00Z
        h,mm,d,m,y & 6,30,13,5,2024 & UTC | times 2024-05-13T06:30:00Z";
    assert_timestamps(cases);
}

#[test]
fn time_column_can_repeat_the_instant_in_another_zone() {
    let cases = "date,time & 2024-05-01T04:00:00Z,06:00+02:00 & UTC | times 2024-05-01T04:00:00Z
        date,time & 2024-05-01T04:00:00Z,06:00 & Europe/Paris | times 2024-05-01T04:00:00Z
        date,time & 2024-05-01T04:00:00Z,07:00+02:00 & UTC | error line 2
        date,time & 2024-05-01T04:00:00Z,07:00 & Europe/Paris | error line 2";
    assert_timestamps(cases);
}

#[test]
fn column_with_day_and_month_has_the_date_order() {
    let cases = r"11/5,2024 ~ 11.5.,2024 | @ | error is ambiguous
            | @ --date-order day-first | times 2024-05-11
            | @ --date-order month-first | times 2024-11-05
        11/5,2024\nOwl,13/5,2024 ~ 11 May,2024\nOwl,May 13,2024 | @ | times 2024-05-11 2024-05-13";
    let cases = cases.replace('@', "--timestamp-column Day/Month,Year");
    assert_template("species,Day/Month,Year\nOwl,{}\n", &cases);
}

#[test]
fn sheet_whose_dates_are_converted_only_up_to_day_12_is_refused() {
    // 45693 is 5 February 2025, and 45802 is 25 May.
    let cases = r"45693 & 14/05/2025 | @ ~ @ --date-order day-first | error may have its day and month swapped
        45802 & 14/05/2025 ~ 45693 & 2025-05-14 ~ 45693 & 14 May 2025 | @ | rows 2";
    let create_file = |input: &str| {
        let [serial, text] = split_input(input);
        let table = format!("species,date\nOwl,<c s=\"1\"><v>{serial}</v></c>\nTit,{text}");
        create_single_sheet(&create_sheet(&table))
    };
    assert_files(create_file, &cases.replace('@', "--timestamp-column date"));
}

#[test]
fn dates_of_form_servers_are_read() {
    let cases = r"date & 1714545000000\n-315619200000 & Asia/Tokyo | times 2024-05-01T06:30:00Z 1960-01-01
        date & 1714545000 & UTC | times 2024-05-01T06:30:00Z
        date & 1714545000000\n1714545000 & UTC | error seconds or milliseconds
        date & 202405010630 & UTC | error is a number
        date & 0001-01-01 & UTC | error there is no date
        date & 1/1/0001 12:00:00 AM & UTC | error there is no date
        date & 2024-05-01 10:30 p.m. & UTC | times 2024-05-01T22:30:00Z
        date,time & 2024-05-01,12:30 a. m. & UTC | times 2024-05-01T00:30:00Z
        date,time & 5/13/2024 10:00:00 AM,06:30 & Europe/Paris | times 2024-05-13T04:30:00Z
        date,time & 5/13/2024 12:00:00 PM,06:30 & Europe/Paris | times 2024-05-13T04:30:00Z
        date,time & 2024-05-12T22:00:00Z,06:30 & Europe/Paris | times 2024-05-13T04:30:00Z
        date,time & 1715594400000,06:30 & Europe/Paris | times 2024-05-13T04:30:00Z
        date,time & 5/13/2024 10:00:00 AM,06:30 & UTC | error pass that --time-zone";
    assert_timestamps(cases);
}

#[test]
fn undated_rows_need_a_decision() {
    let cases = r#"species,date\nHeron,\nStork,1999-02-03\n ~ species,date\nHeron,NA\nStork,1999-02-03\n
        \n{"species":"Heron"}\n{"species":"Stork","date":"1999-02-03"}\n
            | --timestamp-column date | error line 2: column "date": there is no date
            | --timestamp-column date --undated-rows skip | times 1999-02-03 | note 1 undated row
            | --timestamp-column date --undated-rows signing-time | times none 1999-02-03 | note 1 undated row"#;
    assert_texts(cases);
}
