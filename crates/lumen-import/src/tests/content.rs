//! The recognition of formats, and limits.

use super::*;

const TABLE: &[u8] = b"species,count\nHeron,1\n";

#[test]
fn invalid_files_name_the_line() {
    let cases = r#"| | error no rows
        a,b\n | | error no data rows
        a,a\n1,2\n | | error line 2: two columns are named "a"
        a,b\n1,"x\ny"\n2,x\n3,x,y\n | | error line 5: column 3 has the value "y"
        {"a":1}\n[1]\n | | error line 2: expected one complete JSON object
        {"id":1,"author":2,"timestamp_us":3} | | error --format backup
        record_author,record_timestamp,count\na,b,1\n
        record_payload_text,record_payload_base64,count\na,b,1\n | | error the output of `lumen export`"#;
    assert_texts(cases);
    let characters = "\u{feff}species,count\nHeron,1".chars();
    let utf32 = Vec::from_iter(characters.flat_map(|character| u32::from(character).to_le_bytes()));
    let latin1 = b"a,b\n1,x\n2,M\xf6we\n".to_vec();
    let workbook = create_archive(&[("xl/workbook.xml", "")]);
    for (content, expected) in [
        (latin1, "line 3 is not valid UTF-8: save the file as UTF-8"),
        (encode_utf16("a,b\n1,2\n"), "data with NUL bytes"),
        (utf32, "UTF-32"),
        (vec![0, 0, 0, 200, 1, 2], "record 1: the file is truncated"),
        (workbook, "the workbook is damaged"),
    ] {
        assert_file(content, &format!("| | error {expected}"));
    }
}

#[test]
fn input_past_a_limit_is_refused() {
    let cases = "65528 | | rows 1
        65529 | | error line 2: the payload has 65537 bytes
        1048576 | | error line 2 exceeds the maximum";
    assert_files(
        |length| format!("a\n{}\n", "x".repeat(length.parse().unwrap())),
        cases,
    );
    let array = "[".repeat(50_000) + &"]".repeat(50_000);
    assert_file(
        format!(r#"{{"lat":1,"a":{array}}}"#),
        "| | error nested deeper",
    );
    let lines = "{}\n".to_owned() + &"x\n".repeat(100);
    assert_file(lines, "| | error stopped after 10 errors");
    let sparse_file = tempfile::NamedTempFile::new().unwrap();
    sparse_file.as_file().set_len(5 << 30).unwrap();
    let (options, progress) = (ImportOptions::default(), ProgressBar::hidden());
    let result = validate_file(sparse_file.path(), &options, TIMESTAMP_LIMIT, &progress);
    assert!(result.is_err_and(|error| error.to_string().contains("maximum of 4 GiB")));
}

#[test]
fn text_that_is_no_table_is_refused_by_name() {
    let cases = r#"Dear all,\nThe survey starts on Monday.\nBring boots.\n
        Hi Ann\nsee you at the pond\nbring boots\n
        Hello, all\nWe start at nine, sharp.\nBring boots, please.\n
        Notizen\n皆さん、こんにちは。\n調査は月曜日です。\n
        species count\nHeron 1\nStork 2\n
        observations:\n  - species: Heron\n
        Dear Ann,\n\nThanks for the list, it was great\nSee you soon, Bob\n
        import os\n\ndef main(a, b):\n    print(a, b)\n
        CREATE TABLE t (a int, b text);\nINSERT INTO t VALUES (1,2);\n
        Groceries\nmilk\neggs\nbread\n ~ Notes\nsaw a heron\nit rained\n
        >seq1\nACGT\n>seq2\nGGTA\n ~ [survey]\nsite=pond\n | @ plain text
        BEGIN:VCARD\nN:Example;Ann\nEND:VCARD\n | @ vCard
        <?xml version="1.0"?>\n<gpx>\n<wpt lat="1" lon="2"/>\n</gpx>\n | @ GPX
        \u{feff}<kml xmlns="x">\n<coordinates>1,2,0</coordinates>\n</kml> | @ KML
        <observation>\n<private_latitude>1</private_latitude>\n</observation> | @ XML
        <!DOCTYPE html>\n<html><body>a,b</body></html> | @ HTML
        %PDF-1.4\n1 0 obj\n | @ PDF
        {\u{5c}rtf1\ansi text} | @ RTF"#;
    let cases = cases.replace('@', REFUSAL);
    assert_texts(&cases);
    assert_files(|text| compress_gzip(text), &cases);
    let letter = create_sheet("Hello all\nThe survey starts on Monday.");
    assert_file(create_single_sheet(&letter), "| | error plain text");
}

/// The arguments and the checks of a case, without the name of the content.
const REFUSAL: &str = "~ --format csv | kind UnsupportedContent | error";

#[test]
fn binary_file_that_is_no_table_is_refused_by_name() {
    let spreadsheet = create_archive(&[("mimetype", ""), ("meta.xml", ""), ("content.xml", "")]);
    for (content, name) in [
        (&b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR"[..], "PNG"),
        (b"\xff\xd8\xff\xe0\0\x10JFIF\0", "JPG"),
        (b"SQLite format 3\0\x10\0", "SQLITE"),
        (b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1\0\0", "XLS workbook"),
        (&create_archive(&[("word/document.xml", "")]), "Word"),
        (&create_archive(&[("sites.kml", "<kml/>")]), "KMZ"),
        (&spreadsheet, "ODS"),
    ] {
        assert_file(content, &format!("| {REFUSAL} {name}"));
        assert_file(compress_gzip(content), &format!("| {REFUSAL} {name}"));
    }
}

#[test]
fn tables_that_resemble_other_content_are_read() {
    let cases = r"a,b\n1,x\u{0}y\n2,z\n ~ BMI,site\n1,a\n2,b\n ~ <5 mm,>5 mm\n1,2\n3,4\n
        Spring survey.\nCounted by Ann.\nAll are adults.\nIt rained.\n\na;b\n1;2\n3;4\n
        [Spring survey]\n\na,b\n1,2\n3,4\n ~ Bird\nHeron\nStork\n ~ ring\nA123\nB456\n
        species\nParus major\nArdea cinerea Linnaeus\n
        Scientific name\nParus major\nArdea cinerea\n
        species, note\nHeron, it flew off.\nStork, it stayed.\n | | rows 2
        Field notes!\nIt rained.\n | --header-line 1 | rows 1";
    assert_texts(cases);
}

#[test]
fn compressed_files_give_the_payloads_of_their_content() {
    let archive = create_archive(&[
        ("data/rows.csv", TABLE),
        ("README.txt", b"Hello."),
        ("LICENSE-CC-BY.txt", b"Terms"),
        ("sites.kml", b"<kml/>"),
        ("__MACOSX/data/._rows.csv", b""),
    ]);
    for content in [
        compress_gzip(TABLE),
        [compress_gzip(&TABLE[..9]), compress_gzip(&TABLE[9..])].concat(),
        compress_gzip(r#"[{"species":"Heron","count":"1"}]"#),
        compress_gzip(&archive),
        create_archive(&[("birds.zip", &archive)]),
        archive,
    ] {
        assert_file(content, r#"| | payloads {"species":"Heron","count":"1"}"#);
    }
    let compressed = compress_gzip(TABLE);
    let truncated = &compressed[..compressed.len() - 4];
    assert_file(truncated, "| | error in the gzip file: unexpected end");
    let nested = compress_gzip(compress_gzip(&compressed));
    assert_file(nested, "| | error compressed more than");
}

#[test]
fn one_of_several_files_must_be_selected() {
    let cases = "1.jpg | | cells Heron,1
        more.zip ~ rights_of_way.csv ~ b.csv | | error pass --table $
        b.csv | --table a.csv --table b.csv | error one at a time
            | --table b.csv | cells Pond,2";
    assert_files(
        |name| create_archive(&[("a.csv", TABLE), (name, b"site,area\nPond,2\n")]),
        cases,
    );
}
