//! Darwin Core Archives.

mod declarations;

use super::*;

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
        ("data/meta.xml", descriptor),
        ("data/core.txt", b"A\tB\tC\n7\tx\t\"M\xf6we\n"),
        ("__MACOSX/data/._meta.xml", b""),
    ]);
    assert_error(&archive, "", "media.txt");
    assert_payloads(
        &archive,
        "--core-only",
        &[r#"{"id":"7","vernacularName":"\"Möwe","countryCode":"BE"}"#],
    );
    assert_error(&archive[..archive.len() / 2], "", "damaged");
}

#[test]
fn extension_rows_are_records_with_the_timestamps_of_their_core_rows() {
    let descriptor = br#"<archive>
        <core><files><location>event.csv</location></files><id index="0"/><field index="1" term="date"/></core>
        <extension rowType="Occurrence" fieldsTerminatedBy=";"><files><location>occurrence.csv</location></files>
          <coreid index="1"/><field index="0" term="species"/></extension>
        </archive>"#;
    let create_events = |occurrences: &[u8]| {
        create_archive(&[
            ("meta.xml", descriptor),
            ("event.csv", b"a,1970-01-01\nb,1970-01-02\n"),
            ("occurrence.csv", occurrences),
        ])
    };
    let archive = create_events(b"Heron;b\nStork;a\n");
    let expected = [
        r#"{"id":"a","date":"1970-01-01"}"#,
        r#"{"id":"b","date":"1970-01-02"}"#,
        r#"{"coreid":"b","species":"Heron","rowType":"Occurrence"}"#,
        r#"{"coreid":"a","species":"Stork","rowType":"Occurrence"}"#,
    ];
    assert_payloads(&archive, "", &expected);
    assert_payloads(&archive, "--core-only", &expected[..2]);
    let file = validate_content(&archive, "--timestamp-column date").unwrap();
    assert_eq!(
        file.timestamps,
        [0, 1, 1, 0].map(|day| Some(Timestamp(day * 86_400_000_000)))
    );
    assert_error(
        create_events(b"Heron;b\nStork;c\n"),
        "--timestamp-column date",
        r#"line 2 of "occurrence.csv": column "date""#,
    );
}

#[test]
fn archive_files_share_one_size_limit() {
    let table = r#"<files><location>a</location></files><field index="0" term="x"/>"#;
    let extensions = format!("<extension>{table}</extension>\n").repeat(4096);
    let descriptor = format!("<archive><core>{table}</core>{extensions}</archive>");
    let archive = create_archive(&[
        ("meta.xml", descriptor.as_bytes()),
        ("a", &b"1\n".repeat(1 << 19)),
    ]);
    assert_error(archive, "", "maximum of 4 GiB");
}

fn create_extension(row_type: &str, location: &str, key: &str) -> String {
    format!(
        r#"<extension rowType="{row_type}"><files><location>{location}</location></files>{key}<field index="1" term="value"/></extension>"#
    )
}

#[test]
fn rows_end_only_at_the_declared_terminator() {
    for (terminator, rows, name) in [
        (r"\n", "a\tx\ry\t2024\n", r"x\ry"),
        (r"\n", "a\tx\t2024\r\n", "x"),
        (r"\r\n", "a\tx\ny\t2024\r\n", r"x\ny"),
        (r"\r\n", "a\tx\t2024\n", "x"),
        (r"\r", "a\tx\ny\t2024\r", r"x\ny"),
    ] {
        let archive = create_occurrence_archive(
            &format!(r#"linesTerminatedBy="{terminator}""#),
            rows,
            "",
            &[],
        );
        assert_payloads(
            archive,
            "",
            &[&format!(r#"{{"id":"a","name":"{name}","date":"2024"}}"#)],
        );
    }
}

#[test]
fn rows_that_contradict_the_descriptor_name_their_line() {
    for (rows, expected) in [
        (
            "a\tx\ny\t2024\n",
            "line 1: the row looks like the first part of a row",
        ),
        ("a,x,2024\n", "line 1: the row looks like a fragment"),
        (
            "id\tname\tdate\na\tx\t2024\n",
            "line 1: the row looks like a header",
        ),
    ] {
        assert_error(create_occurrence_archive("", rows, "", &[]), "", expected);
    }
}

#[test]
fn date_format_decides_an_ambiguous_order() {
    for (format, date) in [
        ("DD-MM-YYYY", "01-02-2024"),
        ("MM-DD-YYYY", "02-01-2024"),
        ("DDMMYYYY", "01022024"),
        ("DDMMYYYY", "20240201"),
        ("DD/MM/YYYY", "2024-02-01"),
        ("YYYY-DD-MM", "2024-01-02"),
        ("YYYYDDMM", "20240102"),
        ("MM/YYYY/DD", "02/2024/01"),
        ("MMYYYY", "022024"),
    ] {
        let archive = create_occurrence_archive(
            &format!(r#"dateFormat="{format}""#),
            &format!("a\tx\t{date}\n"),
            "",
            &[],
        );
        let preview = get_preview(archive, "--timestamp-column date");
        assert_eq!(
            preview.first_row_timestamps,
            [Some("2024-02-01T00:00:00Z".into())]
        );
    }
}

#[test]
fn extension_keeps_its_link_in_every_spelling_of_key_and_location() {
    let create = |location, key| {
        create_occurrence_archive(
            "",
            "a\tx\t2024\n",
            &create_extension("Fact", location, key),
            &[("data/m.txt", b"a,212\n")],
        )
    };
    let expected = [
        r#"{"id":"a","name":"x","date":"2024"}"#,
        r#"{"coreid":"a","value":"212","rowType":"Fact"}"#,
    ];
    for location in [
        "data/m.txt",
        "./data/m.txt",
        r"data\m.txt",
        "other/../data/m.txt",
    ] {
        for key in [r#"<coreid index="0"/>"#, r#"<coreId index="0"/>"#] {
            assert_payloads(create(location, key), "", &expected);
        }
    }
    assert_error(create("data/m.txt", ""), "", "has no <coreid>");
    assert_error(
        create("https://example.org/m.txt", ""),
        "",
        "is not downloaded",
    );
}

#[test]
fn table_that_repeats_another_is_counted_but_published_only_on_request() {
    let tables = [
        ("Occurrence", "verbatim.txt"),
        ("Media", "media.txt"),
        ("Media", "verbatim/media.txt"),
    ];
    let extensions = tables
        .map(|(row_type, location)| create_extension(row_type, location, r#"<coreid index="0"/>"#));
    let files = tables.map(|(_, location)| (location, &b"a,1\n"[..]));
    let archive = create_occurrence_archive("", "a\tx\t2024\n", &extensions.concat(), &files);
    let preview = get_preview(&archive, "");
    assert_eq!(
        preview.first_row_locations,
        [r#"line 1 of "o.txt""#, r#"line 1 of "media.txt""#]
    );
    assert_note(&preview, r#"Table "o.txt": 1 row."#);
    assert_note(&preview, r#"Table "verbatim.txt": 1 row, not published"#);
    let preview = get_preview(&archive, "--table verbatim.txt --timestamp-column date");
    assert_eq!(preview.first_rows, [["a", "1", "Occurrence"]]);
    assert_eq!(
        preview.first_row_timestamps,
        [Some("2024-01-01T00:00:00Z".into())]
    );
    assert_error(&archive, "--skip-lines 1", "applies to one table");
}

#[test]
fn extension_rows_of_a_private_core_row_are_private() {
    let extension = create_extension("Media", "m.txt", r#"<coreid index="0"/>"#);
    let archive = create_occurrence_archive(
        "",
        "a\tprivate\t2024\nb\tx\t2024\n",
        &extension,
        &[("m.txt", b"a,1\nb,2\n")],
    );
    for (arguments, expected_ids) in [("", &["b", ""][..]), ("--table m.txt", &["b"])] {
        let preview = get_preview(&archive, &format!("--private-rows drop {arguments}"));
        assert_eq!(
            Vec::from_iter(preview.first_rows.iter().map(|row| &row[0])),
            expected_ids
        );
    }
}
