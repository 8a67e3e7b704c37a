//! The recognition of formats, and limits.

use super::*;

#[test]
fn invalid_files_name_the_line() {
    assert_error("", "", "no rows");
    assert_error("a,b\n", "", "no data rows");
    assert_error("a,a\n1,2\n", "", "line 1: two columns are named \"a\"");
    assert_error(
        "a,b\n1,\"x\ny\"\n2,x\n3,x,y\n",
        "",
        "line 5: column 3 has the value \"y\"",
    );
    assert_error(
        b"a,b\n1,x\n2,M\xf6we\n",
        "",
        "line 3 is not valid UTF-8: save the file as UTF-8",
    );
    assert_error(encode_utf16("a,b\n1,2\n"), "", "data with NUL bytes");
    assert_error(
        "{\"a\":1}\n[1]\n",
        "",
        "line 2: expected one complete JSON object",
    );
    assert_error(
        "{\"id\":1,\"author\":2,\"timestamp_us\":3}",
        "",
        "--format backup",
    );
    assert_error([0, 0, 0, 200, 1, 2], "", "record 1: the file is truncated");
    assert_error(
        create_archive(&[("xl/workbook.xml", b"")]),
        "",
        "the workbook is damaged",
    );
}

#[test]
fn input_past_a_limit_is_refused() {
    let create_table = |cell_bytes| format!("a\n{}\n", "x".repeat(cell_bytes));
    assert!(validate_content(create_table(65_528), "").is_ok());
    assert_error(
        create_table(65_529),
        "",
        "line 2: the payload has 65537 bytes",
    );
    assert_error(create_table(1 << 20), "", "line 2 exceeds the maximum");
    assert_error(
        format!(
            "{{\"lat\":1,\"a\":{}{}}}",
            "[".repeat(50_000),
            "]".repeat(50_000)
        ),
        "",
        "nested deeper",
    );
    assert_error(
        "{}\n".to_owned() + &"x\n".repeat(100),
        "",
        "stopped after 10 errors",
    );
    let sparse_file = tempfile::NamedTempFile::new().unwrap();
    sparse_file.as_file().set_len(5 << 30).unwrap();
    let result = validate_file(
        sparse_file.path(),
        &ImportOptions::default(),
        TIMESTAMP_LIMIT,
        &ProgressBar::hidden(),
    );
    assert!(result.is_err_and(|error| error.to_string().contains("maximum of 4 GiB")));
}

#[test]
fn content_that_is_no_table_is_refused_by_name() {
    let office_file = create_archive(&[("word/document.xml", b"")]);
    let spreadsheet = create_archive(&[("mimetype", b""), ("meta.xml", b""), ("content.xml", b"")]);
    let cases: [(&[u8], &str); _] = [
        (
            b"Dear all,\nThe survey starts on Monday.\nBring boots.\n",
            "plain text",
        ),
        (b"Hi Ann\nsee you at the pond\nbring boots\n", "plain text"),
        (
            b"Hello, all\nWe start at nine, sharp.\nBring boots, please.\n",
            "plain text",
        ),
        (
            "Notizen\n皆さん、こんにちは。\n調査は月曜日です。\n".as_bytes(),
            "plain text",
        ),
        (b"species count\nHeron 1\nStork 2\n", "plain text"),
        (b"observations:\n  - species: Heron\n", "plain text"),
        (
            b"Dear Ann,\n\nThanks for the list, it was great\nSee you soon, Bob\n",
            "plain text",
        ),
        (
            b"import os\n\ndef main(a, b):\n    print(a, b)\n",
            "plain text",
        ),
        (
            b"CREATE TABLE t (a int, b text);\nINSERT INTO t VALUES (1,2);\n",
            "plain text",
        ),
        (b"Groceries\nmilk\neggs\nbread\n", "plain text"),
        (b"Notes\nsaw a heron\nit rained\n", "plain text"),
        (b">seq1\nACGT\n>seq2\nGGTA\n", "plain text"),
        (b"[survey]\nsite=pond\n", "plain text"),
        (b"BEGIN:VCARD\nN:Example;Ann\nEND:VCARD\n", "vCard"),
        (
            b"<?xml version=\"1.0\"?>\n<gpx>\n<wpt lat=\"1\" lon=\"2\"/>\n</gpx>\n",
            "GPX",
        ),
        (
            b"\xef\xbb\xbf<kml xmlns=\"x\">\n<coordinates>1,2,0</coordinates>\n</kml>",
            "KML",
        ),
        (
            b"<observation>\n<private_latitude>1</private_latitude>\n</observation>",
            "XML",
        ),
        (b"<!DOCTYPE html>\n<html><body>a,b</body></html>", "HTML"),
        (b"%PDF-1.4\n1 0 obj\n", "PDF"),
        (b"{\\rtf1\\ansi text}", "RTF"),
        (b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR", "PNG"),
        (b"\xff\xd8\xff\xe0\0\x10JFIF\0", "JPG"),
        (b"SQLite format 3\0\x10\0", "SQLITE"),
        (b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1\0\0", "XLS workbook"),
        (&office_file, "Word"),
        (&spreadsheet, "ODS"),
    ];
    for (content, expected) in cases {
        for (content, arguments) in [
            (content, ""),
            (content, "--format csv"),
            (&compress_gzip(content), ""),
        ] {
            let question = get_question(content, arguments);
            assert_eq!(
                question.kind,
                QuestionKind::UnsupportedContent,
                "{question}"
            );
            assert!(
                question.message.contains(expected),
                "expected {expected} in {question}"
            );
        }
    }
}

#[test]
fn tables_that_resemble_other_content_are_read() {
    for content in [
        "a,b\n1,x\0y\n2,z\n",
        "Spring survey.\nCounted by Ann.\nAll are adults.\nIt rained.\n\na;b\n1;2\n3;4\n",
        "BMI,site\n1,a\n2,b\n",
        "<5 mm,>5 mm\n1,2\n3,4\n",
        "[Spring survey]\n\na,b\n1,2\n3,4\n",
        "Bird\nHeron\nStork\n",
        "ring\nA123\nB456\n",
        "species\nParus major\nArdea cinerea Linnaeus\n",
        "Scientific name\nParus major\nArdea cinerea\n",
        "species, note\nHeron, it flew off.\nStork, it stayed.\n",
    ] {
        assert_eq!(get_preview(content, "").row_count, 2, "{content:?}");
    }
    assert_eq!(
        get_preview("Field notes!\nIt rained.\n", "--header-line 1").row_count,
        1
    );
    let letter = workbooks::create_sheet("Hello all\nThe survey starts on Monday.");
    assert_error(
        workbooks::create_workbook(&[(r#"name="A""#, &letter)]),
        "",
        "plain text",
    );
}

#[test]
fn compressed_files_give_the_payloads_of_their_content() {
    let table = b"species,count\nHeron,1\n";
    let archive = create_archive(&[
        ("README.txt", b"Hello."),
        ("data/rows.csv", table),
        ("__MACOSX/data/._rows.csv", b""),
    ]);
    for content in [
        compress_gzip(table),
        [compress_gzip(&table[..9]), compress_gzip(&table[9..])].concat(),
        compress_gzip(br#"[{"species":"Heron","count":"1"}]"#),
        compress_gzip(&archive),
        archive,
    ] {
        assert_payloads(content, "", &[r#"{"species":"Heron","count":"1"}"#]);
    }
    let compressed = compress_gzip(table);
    assert_error(
        &compressed[..compressed.len() - 4],
        "",
        "in the gzip file: unexpected end",
    );
    assert_error(
        compress_gzip(&compress_gzip(&compressed)),
        "",
        "compressed more than",
    );
    let two_files = create_archive(&[("a.csv", table), ("b.csv", b"site,area\nPond,2\n")]);
    assert_error(&two_files, "", "pass --table b.csv");
    assert_error(&two_files, "--table a.csv --table b.csv", "one at a time");
    assert_payloads(
        &two_files,
        "--table b.csv",
        &[r#"{"site":"Pond","area":"2"}"#],
    );
}

#[test]
fn export_without_some_metadata_columns_is_refused() {
    for names in [
        "record_author,record_timestamp",
        "record_payload_text,record_payload_base64",
    ] {
        assert_error(
            format!("{names},count\na,b,1\n"),
            "",
            "the output of `lumen export`",
        );
    }
}

#[test]
fn empty_backup_is_valid() -> anyhow::Result<()> {
    assert_eq!(
        validate_content("", "--format records")?.summary.row_count,
        0
    );
    Ok(())
}
