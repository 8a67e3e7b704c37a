//! No row of a Darwin Core Archive is omitted or merged because of what `meta.xml` declares.

use super::*;

#[test]
fn extension_is_a_repeat_only_if_its_rows_are() {
    for row_type in ["Identification", "Occurrence"] {
        let extension = format!(
            r#"<extension rowType="{row_type}"><files><location>e.txt</location></files><coreid index="0"/>
            <field index="1" term="dwc/name"/><field index="2" term="dwc/date"/></extension>"#
        );
        for (rows, row_count) in [
            ("a,x,2024\n", 2),
            ("a,x,2024\na,z,1980\n", 4),
            ("b,x,2024\n", 3),
        ] {
            let files = [("e.txt", rows.as_bytes())];
            let archive =
                create_occurrence_archive("", "a\tx\t2024\nb\ty\t2024\n", &extension, &files);
            assert_eq!(get_preview(archive, "").row_count, row_count, "{rows:?}");
        }
    }
}

#[test]
fn mixed_line_terminators_lose_no_row() {
    let attributes = r#"linesTerminatedBy="\r\n" ignoreHeaderLines="1""#;
    for rows in [
        "id\tname\tdate\na\tx\t2024\r\nb\ty\t2024\r\n",
        "id\tname\tdate\na\tx\t2024\nb\ty\t2024\r\n",
    ] {
        let preview = get_preview(create_occurrence_archive(attributes, rows, "", &[]), "");
        assert_eq!(preview.first_rows, [["a", "x", "2024"], ["b", "y", "2024"]]);
    }
    let archive = create_occurrence_archive(
        r#"linesTerminatedBy="\r\n""#,
        "a\tx\t2024\nb\ty\t2024\r\n",
        "",
        &[],
    );
    assert_error(archive, "", "another terminator");
}

#[test]
fn tab_character_in_the_descriptor_is_no_space() {
    let create_core = |separator: char| {
        let descriptor = format!(
            r#"<archive><core fieldsTerminatedBy="{separator}"><files><location>o.txt</location></files>
            <id index="0"/><field index="1" term="name"/></core></archive>"#
        );
        create_archive(&[
            ("meta.xml", descriptor.as_bytes()),
            ("o.txt", b"a\tParus major\n"),
        ])
    };
    assert_payloads(
        create_core('\t'),
        "",
        &[r#"{"id":"a","name":"Parus major"}"#],
    );
    assert_error(create_core(' '), "", "another separator");
}

#[test]
fn verbatim_table_in_a_directory_is_omitted() {
    let extension = r#"<extension rowType="Occurrence"><files><location>data/verbatim.txt</location></files>
        <coreid index="0"/><field index="1" term="dwc/name"/></extension>"#;
    let files = [("data/verbatim.txt", &b"a,z\n"[..])];
    let archive = create_occurrence_archive("", "a\tx\t2024\n", extension, &files);
    assert_eq!(get_preview(archive, "").row_count, 1);
}

#[test]
fn file_that_contradicts_the_descriptor_is_refused() {
    let (header, latin1) = (r#"ignoreHeaderLines="1""#, r#"encoding="ISO-8859-1""#);
    for (attributes, rows, expected) in [
        (
            header,
            "id\tDATE\tNAME\na\t2024\tx\n",
            r#"and "name" at index 2"#,
        ),
        (
            header,
            "id\tname\tn\tdwc:date\na\tx\t1\t2024\n",
            r#"header has "n" there"#,
        ),
        (
            header,
            "a\tx\t2024\nb\ty\t2024\n",
            "ignoreHeaderLines is 1, but line 1",
        ),
        ("", "a\tx\nb\ty\n", "only the indexes 0 to 1"),
        ("", "\"a\"\t\"x\"\t\"2024\"\n", "quotes around every value"),
        (latin1, "a\tx\t2024\nb\tForêt\t2024\n", "line 2 is in UTF-8"),
    ] {
        assert_error(
            create_occurrence_archive(attributes, rows, "", &[]),
            "",
            expected,
        );
    }
    let extension = r#"<extension fieldsTerminatedBy="\t" ignoreHeaderLines="1"><files><location>o.txt</location></files>
        <coreid index="0"/><field index="1" term="type"/><field index="2" term="value"/></extension>"#;
    let archive = create_occurrence_archive(header, "id\tname\tdate\na\tx\t2024\n", extension, &[]);
    assert_error(archive, "", "Correct the <location>");
}

#[test]
fn private_name_in_the_header_counts_under_any_term() {
    let rows = "id\tprivate_name\tday\tgeoprivacy\na\tOak\t2024\topen\nb\tElm\t2024\tobscured\n";
    let archive = create_occurrence_archive(r#"ignoreHeaderLines="1""#, rows, "", &[]);
    assert_error(
        &archive,
        "--private-rows drop",
        r#"column "name" has a value"#,
    );
    let arguments = "--private-rows drop --private-columns drop";
    assert_payloads(archive, arguments, &[r#"{"id":"a","date":"2024"}"#]);
}

#[test]
fn valid_encodings_and_preambles_are_read() {
    let big_endian = Vec::from_iter("a,Forêt\n".encode_utf16().flat_map(u16::to_be_bytes));
    for (attributes, content) in [
        (r#"encoding="ISO8859_1""#, &b"a,For\xeat\n"[..]),
        (r#"encoding="latin-1""#, b"a,For\xeat\n"),
        (r#"encoding="UTF-16""#, &big_endian),
        (r#"encoding="UTF16""#, &encode_utf16("a,Forêt\n")),
        (
            r#"ignoreHeaderLines="2""#,
            "\"Oak\" wood\nid,site\na,Forêt\n".as_bytes(),
        ),
    ] {
        let descriptor = format!(
            r#"<?xml version="1.0" encoding="ISO-8859-1"?><!DOCTYPE archive><archive><core {attributes}>
            <files><location>o.txt</location></files><field index=" 1" term="site"/>
            <field term="city" default="Liège"/></core></archive>"#
        );
        let descriptor = encoding_rs::WINDOWS_1252.encode(&descriptor).0;
        let archive = create_archive(&[("meta.xml", &descriptor), ("o.txt", content)]);
        assert_payloads(archive, "", &[r#"{"site":"Forêt","city":"Liège"}"#]);
    }
}
