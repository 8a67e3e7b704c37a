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
