//! Darwin Core Archives. No row is omitted or merged because of what `meta.xml` declares.

use super::*;

const ROW: &str = "a\tx\t2024\n";

#[test]
fn archive_columns_come_from_the_descriptor() {
    let descriptor = br#"<archive xmlns="http://rs.tdwg.org/dwc/text/">
        <core encoding="ISO-8859-1" fieldsTerminatedBy="\t" fieldsEnclosedBy="" ignoreHeaderLines="1">
          <files><location>core.txt</location></files> <id index="0"/>
          <field index="2" term="http://rs.tdwg.org/dwc/terms/vernacularName"/>
          <field default="BE" term="http://rs.tdwg.org/dwc/terms/countryCode"/>
        </core>
        <extension><files><location>media.txt</location></files><field index="1" term="x"/></extension>
        </archive>"#;
    let archive = create_archive(&[
        ("data/meta.xml", &descriptor[..]),
        ("data/core.txt", b"A\tB\tC\n7\tx\t\"M\xf6we\n"),
        ("__MACOSX/data/._meta.xml", b""),
    ]);
    let cases = r#"| | error media.txt
        | --core-only | payloads {"id":"7","vernacularName":"\"Möwe","countryCode":"BE"}"#;
    assert_file(&archive, cases);
    assert_file(&archive[..archive.len() / 2], "| | error damaged");
}

#[test]
fn extension_rows_are_records_with_the_timestamps_of_their_core_rows() {
    let descriptor = r#"<archive>
        <core><files><location>event.csv</location></files><id index="0"/><field index="1" term="date"/></core>
        <extension rowType="Occurrence" fieldsTerminatedBy=";"><files><location>occurrence.csv</location></files>
          <coreid index="1"/><field index="0" term="species"/></extension>
        </archive>"#;
    let events = ("event.csv", "a,1970-01-01\nb,1970-01-02\n");
    let cases = r#"Heron;b\nStork;a\n | | columns id,date,coreid,species,rowType
            | | cells a,1970-01-01 / b,1970-01-02 / ,,b,Heron,Occurrence / ,,a,Stork,Occurrence
            | --core-only | payloads {"id":"a","date":"1970-01-01"} {"id":"b","date":"1970-01-02"}
            | --timestamp-column date | times 1970-01-01 1970-01-02 1970-01-02 1970-01-01
        Heron;b\nStork;c\n | --timestamp-column date | error line 2 of "occurrence.csv": column "date""#;
    assert_files(
        |rows| create_archive(&[("meta.xml", descriptor), events, ("occurrence.csv", rows)]),
        cases,
    );
}

#[test]
fn archive_files_share_one_size_limit() {
    let table = r#"<files><location>a</location></files><field index="0" term="x"/>"#;
    let extensions = format!("<extension>{table}</extension>\n").repeat(4096);
    let descriptor = format!("<archive><core>{table}</core>{extensions}</archive>");
    let archive = create_archive(&[("meta.xml", descriptor), ("a", "1\n".repeat(1 << 19))]);
    assert_file(archive, "| | error maximum of 4 GiB");
}

#[test]
fn rows_end_only_at_the_declared_terminator() {
    let cases = r#"linesTerminatedBy="\u{5c}n" & a\tx\ry\t2024\n | | payloads {"id":"a","name":"x\ry","date":"2024"}
        linesTerminatedBy="\u{5c}n" & a\tx\t2024\r\n
        linesTerminatedBy="\u{5c}r\u{5c}n" & a\tx\t2024\n | | cells a,x,2024
        linesTerminatedBy="\u{5c}r" & a\tx\ny\t2024\r
        linesTerminatedBy="\u{5c}r\u{5c}n" & a\tx\ny\t2024\r\n | | payloads {"id":"a","name":"x\ny","date":"2024"}
        linesTerminatedBy="\u{5c}r\u{5c}n" & a\tx\t2024\nb\ty\t2024\r\n | | error another terminator"#;
    assert_files(create_core_archive, cases);
    let attributes = r#"linesTerminatedBy="\r\n" ignoreHeaderLines="1""#;
    let cases = r"id\tname\tdate\na\tx\t2024\r\nb\ty\t2024\r\n
        id\tname\tdate\na\tx\t2024\nb\ty\t2024\r\n | | cells a,x,2024 / b,y,2024";
    assert_files(
        |rows| create_extended_archive(attributes, rows, "", &[]),
        cases,
    );
}

#[test]
fn separator_and_terminator_can_be_any_text() {
    let create_file = |separator: &str, terminator: &str| {
        let descriptor = format!(
            r#"<archive><core fieldsTerminatedBy="{separator}" linesTerminatedBy="{terminator}" ignoreHeaderLines="1">
            <files><location>o.txt</location></files><id index="0"/><field index="1" term="name"/></core></archive>"#
        );
        let rows = "id,name;a,x|y;b,\"z,;\";c,;"
            .replace(',', separator)
            .replace(';', terminator);
        create_archive(&[("meta.xml", descriptor), ("o.txt", rows)])
    };
    for (separator, terminator) in [("||", "~"), ("@", "~@"), ("::", "¶")] {
        let archive = create_file(separator, terminator);
        let payloads = validate_content(archive, "").map(|file| read_payloads(&file));
        let expected = [
            r#"{"id":"a","name":"x|y"}"#.into(),
            format!(r#"{{"id":"b","name":"z{separator}{terminator}"}}"#),
            r#"{"id":"c","name":""}"#.into(),
        ];
        assert_eq!(payloads.unwrap(), expected);
    }
}

#[test]
fn file_that_contradicts_the_descriptor_is_refused() {
    let cases = r#"a\tx\ny\t2024\n | | error line 1: the row looks like the first part of a row
        a,x,2024\n | | error line 1: the row looks like a fragment
        id\tname\tdate\na\tx\t2024\n | | error line 1: the row looks like a header
        a\tx\t\nb\tx\ty\t\n ~ b\tx\ty\t2024\na\tx\t2024\n | | error more cells
        ignoreHeaderLines="1" & id\tDATE\tNAME\na\t2024\tx\n | | error and "name" at index 2
        ignoreHeaderLines="1" & id\tname\tn\tdwc:date\na\tx\t1\t2024\n | | error header has "n" there
        ignoreHeaderLines="1" & a\tx\t2024\nb\ty\t2024\n | | error ignoreHeaderLines is 1, but line 1
        a\tx\nb\ty\n | | error only the indexes 0 to 1
        "a"\t"x"\t"2024"\n | | error quotes around every value
        encoding="ISO-8859-1" & a\tx\t2024\nb\tForêt\t2024\n | | error line 2 is in UTF-8"#;
    assert_files(create_core_archive, cases);
    let extension = r#"<extension fieldsTerminatedBy="\t" ignoreHeaderLines="1"><files><location>o.txt</location></files>
        <coreid index="0"/><field index="1" term="type"/><field index="2" term="value"/></extension>"#;
    let rows = format!("id\tname\tdate\n{ROW}");
    let archive = create_extended_archive(r#"ignoreHeaderLines="1""#, &rows, extension, &[]);
    assert_file(archive, "| | error Correct the <location>");
}

#[test]
fn descriptor_can_overrule_the_header_but_not_its_private_names() {
    let cases = r#"ignoreHeaderLines="1" & id\tDATE\tNAME\na\tx\t2024\n ~ ignoreHeaderLines="1" & 1\t2\t3\na\tx\t2024\n
            | | choices ignore_headers
            | --ignore-headers | payloads {"id":"a","name":"x","date":"2024"}
        ignoreHeaderLines="1" & id\tDATE\tsensitive\na\tx\tyes\n | --ignore-headers | error is marked private"#;
    assert_files(create_core_archive, cases);
}

#[test]
fn extension_rows_are_skipped_with_their_core_row() {
    let extension = create_extension("Media", "m.txt", "value");
    let rows = "a\t950\t2024\nb\t50\t2024\n";
    let archive = create_extended_archive("", rows, &extension, &[("m.txt", b"a,1\nb,2\n")]);
    let cases =
        "| --invalid-coordinates skip | cells b,50,2024 / ,,,b,2,Media | note 1 extension row
        | --invalid-coordinates publish | rows 4";
    assert_file(
        replace_xml(&archive, "dwc/name", "dwc/decimalLatitude"),
        cases,
    );
}

#[test]
fn date_format_decides_an_ambiguous_order() {
    let create_file = |input: &str| {
        let [format, date] = split_input(input);
        create_core_archive(&format!("dateFormat={format:?} & a\tx\t{date}\n"))
    };
    let cases = r"DD-MM-YYYY & 01-02-2024 ~ MM-DD-YYYY & 02-01-2024 ~ DDMMYYYY & 01022024
        DDMMYYYY & 20240201 ~ DD/MM/YYYY & 2024-02-01 ~ YYYY-DD-MM & 2024-01-02
        YYYYDDMM & 20240102 ~ MM/YYYY/DD & 02/2024/01 ~ MMYYYY & 022024
            | --timestamp-column date | times 2024-02-01
        DD/MM/YYYY & 03/05/2024\nb\tx\t05/13/2024 | --timestamp-column date | error than dateFormat
            | --timestamp-column date --date-order month-first | rows 2";
    assert_files(create_file, cases);
}

#[test]
fn each_table_of_an_archive_has_its_declared_date_order() {
    let extension =
        create_extension("", "e.txt", "date").replace("rowType=\"", "dateFormat=\"MM/DD/YYYY");
    let (attributes, rows) = (r#"dateFormat="DD/MM/YYYY""#, "a\tx\t02/05/2024\n");
    let files = [("e.txt", &b"a,05/03/2024\na,\n"[..])];
    let archive = create_extended_archive(attributes, rows, &extension, &files);
    assert_file(
        archive,
        "| --timestamp-column date | times 2024-05-02 2024-05-03 2024-05-02",
    );
}

#[test]
fn extension_keeps_its_link_in_every_spelling_of_key_and_location() {
    let create_file = |location: &str, key: &str| {
        let extension = create_extension("Fact", location, "value").replace("coreid", key);
        create_extended_archive("", ROW, &extension, &[("data/m.txt", b"a,212\n")])
    };
    let cases = r#"data/m.txt ~ ./data/m.txt ~ data\m.txt ~ other/../data/m.txt
            | | payloads {"id":"a","name":"x","date":"2024"} {"coreid":"a","value":"212","rowType":"Fact"}
        https://example.org/m.txt | | error is not downloaded"#;
    for key in ["coreid", "coreId"] {
        assert_files(|location| create_file(location, key), cases);
    }
    assert_file(create_file("data/m.txt", "x"), "| | error has no <coreid>");
}

#[test]
fn table_that_repeats_another_is_counted_but_published_only_on_request() {
    let tables = [
        ("Occurrence", "verbatim.txt"),
        ("Occurrence", "data/verbatim.txt"),
        ("Media", "media.txt"),
        ("Media", "verbatim/media.txt"),
    ];
    let extensions = tables.map(|(kind, location)| create_extension(kind, location, "value"));
    let files = tables.map(|(_, location)| (location, &b"a,1\n"[..]));
    let cases = r#"| | locations line 1 of "o.txt", line 1 of "media.txt"
        | | note Table "o.txt": 1 row. | note Table "verbatim.txt": 1 row, not published
        | --table verbatim.txt --timestamp-column date | cells a,1,Occurrence | times 2024-01-01
        | --skip-lines 1 | error applies to one table"#;
    let archive = create_extended_archive("", ROW, &extensions.concat(), &files);
    assert_file(archive, cases);
}

#[test]
fn extension_is_a_repeat_only_if_its_rows_are() {
    let cases = r"a,x,2024\n | | rows 2
        a,x,2024\na,z,1980\n | | rows 4
        b,x,2024\n | | rows 3";
    for row_type in ["Identification", "Occurrence"] {
        let terms = r#"dwc/name"/><field index="2" term="dwc/date"#;
        let extension = create_extension(row_type, "e.txt", terms);
        let create_file = |rows: &str| {
            let files = [("e.txt", rows.as_bytes())];
            create_extended_archive("", "a\tx\t2024\nb\ty\t2024\n", &extension, &files)
        };
        assert_files(create_file, cases);
    }
}

#[test]
fn extension_rows_of_a_private_core_row_are_private() {
    let extension = create_extension("Media", "m.txt", "value");
    let rows = "a\tprivate\t2024\nb\tx\t2024\n";
    let archive = create_extended_archive("", rows, &extension, &[("m.txt", b"a,1\nb,2\n")]);
    let cases = "| --private-rows drop | cells b,x,2024 / ,,,b,2,Media
        | --private-rows drop --table m.txt | cells b,2,Media";
    assert_file(archive, cases);
}

#[test]
fn mark_in_an_extension_makes_its_core_row_private() {
    let create_file = |location: &str| {
        let extension = create_extension("", location, "x/geoprivacy");
        let rows = "1\tEagle\t2024-01-31\n2\tHeron\t2024-01-31\n";
        create_extended_archive("", rows, &extension, &[(location, b"1,obscured\n")])
    };
    let cases = "m.txt ~ verbatim.txt | ~ --core-only | error extension rows is private
        | --private-rows drop ~ --core-only --private-rows drop | cells 2,Heron,2024-01-31";
    assert_files(create_file, cases);
}

#[test]
fn unreadable_extension_stops_the_import_of_the_core() {
    let extension = create_extension("", "m.txt", "x/status");
    let cases = "| --core-only ~ --core-only --private-rows drop | error cannot be searched for private marks
        | --core-only --private-rows include | rows 2";
    for first_row in [&b"1,Li\xe8ge\n"[..], b"1,\"Old oak\" path\n"] {
        let content = [first_row, b"2,do not publish\n"].concat();
        let rows = "1\tHeron\t2024-01-31\n2\tEagle\t2024-01-31\n";
        let archive = create_extended_archive("", rows, &extension, &[("m.txt", &content)]);
        assert_file(archive, cases);
    }
}

#[test]
fn private_name_in_the_header_counts_under_any_term() {
    let cases = r#"ignoreHeaderLines="1" & id\tprivate_name\tday\tgeoprivacy\na\tOak\t2024\topen\nb\tElm\t2024\tobscured\n
        | --private-rows drop | error column "name" has a value
        | --private-rows drop --private-columns drop | payloads {"id":"a","date":"2024"}"#;
    assert_files(create_core_archive, cases);
}

#[test]
fn tab_character_in_the_descriptor_is_no_space() {
    let create_file = |separator: &str| {
        let descriptor = format!(
            r#"<archive><core fieldsTerminatedBy="{separator}"><files><location>o.txt</location></files>
            <id index="0"/><field index="1" term="name"/></core></archive>"#
        );
        create_archive(&[("meta.xml", &*descriptor), ("o.txt", "a\tParus major\n")])
    };
    assert_files(create_file, r"\t | | cells a,Parus major");
    assert_file(create_file(" "), "| | error another separator");
}

#[test]
fn valid_encodings_and_preambles_are_read() {
    let big_endian = Vec::from_iter("a,Forêt\n".encode_utf16().flat_map(u16::to_be_bytes));
    let commented_rows = "\"Oak\" wood\nid,site\na,Forêt\n";
    for (attributes, content) in [
        (r#"encoding="ISO8859_1""#, &b"a,For\xeat\n"[..]),
        (r#"encoding="latin-1""#, b"a,For\xeat\n"),
        (r#"encoding="UTF-16""#, &big_endian),
        (r#"encoding="UTF16""#, &encode_utf16("a,Forêt\n")),
        (r#"ignoreHeaderLines="2""#, commented_rows.as_bytes()),
    ] {
        let descriptor = format!(
            r#"<?xml version="1.0" encoding="ISO-8859-1"?><!DOCTYPE archive><archive><core {attributes}>
            <files><location>o.txt</location></files><field index=" 1" term="site"/>
            <field term="city" default="Liège"/></core></archive>"#
        );
        let descriptor = encoding_rs::WINDOWS_1252.encode(&descriptor).0;
        let archive = create_archive(&[("meta.xml", &*descriptor), ("o.txt", content)]);
        assert_file(archive, r#"| | payloads {"site":"Forêt","city":"Liège"}"#);
    }
}
