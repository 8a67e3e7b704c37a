//! Tests of validation, from the bytes of a file to its payloads.

use std::io::{BufReader, Cursor, Write};

use clap::Parser;
use indicatif::ProgressBar;
use lumen_core::Timestamp;

use super::{ImportOptions, ValidatedFile, validate_file};
use crate::record_file::read_entry;

/// In 2033.
const ADMISSION_LIMIT: Timestamp = Timestamp(2_000_000_000_000_000);

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    options: ImportOptions,
}

fn validate_content(content: impl AsRef<[u8]>, arguments: &str) -> anyhow::Result<ValidatedFile> {
    let mut file = tempfile::NamedTempFile::new()?;
    file.write_all(content.as_ref())?;
    let options =
        CommandLine::try_parse_from(["import"].into_iter().chain(arguments.split_whitespace()))?
            .options;
    validate_file(
        file.path(),
        &options,
        ADMISSION_LIMIT,
        &ProgressBar::hidden(),
    )
}

#[track_caller]
fn assert_payloads(content: impl AsRef<[u8]>, arguments: &str, expected: &[&str]) {
    let text = String::from_utf8_lossy(content.as_ref());
    let file =
        validate_content(&content, arguments).unwrap_or_else(|error| panic!("{text:?}: {error:#}"));
    let mut entries = BufReader::new(file.entries);
    let payloads = Vec::from_iter(std::iter::from_fn(|| read_entry(&mut entries).unwrap()));
    assert_eq!(payloads, expected, "{text:?}");
}

#[track_caller]
fn assert_error(content: impl AsRef<[u8]>, arguments: &str, expected: &str) {
    let message = validate_content(content, arguments)
        .err()
        .map(|error| format!("{error:#}"));
    assert!(
        message
            .as_ref()
            .is_some_and(|message| message.contains(expected)),
        "expected {expected:?} in {message:?}"
    );
}

fn encode_utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn create_archive(files: &[(&str, &[u8])]) -> Vec<u8> {
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, content) in files {
        writer
            .start_file(name, zip::write::SimpleFileOptions::default())
            .unwrap();
        writer.write_all(content).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

#[test]
fn saved_forms_give_the_payloads_of_the_clean_file() {
    let expected = [
        r#"{"species":"Möwe","count":"007","note":"a, b"}"#,
        r#"{"species":"Heron","count":"1,50","note":""}"#,
    ];
    let tab_separated = "species\tcount\tnote\r\nMöwe\t007\t\"a, b\"\r\nHeron\t\"1,50\"\t\r\n";
    for content in [
        "species,count,note\nMöwe,007,\"a, b\"\nHeron,\"1,50\",\n",
        "\u{feff}species;count;note\r\nMöwe;007;a, b\r\nHeron;1,50",
        "species|count|note\rMöwe|007|a, b\rHeron|1,50|\r",
        "Survey, spring\n\nspecies;count;note\nMöwe;007;a, b\n\n  \n;;\nHeron;1,50;\n;;\n",
        "Survey;;\nspecies ;count;note;\nMöwe;007;a, b;\nHeron;1,50;;\n",
        "Exported;2024-01-31\n\nspecies;count;note\nMöwe;007;a, b\nHeron;1,50;\n",
        "sep=;\nspecies;count;note\nMöwe;007;a, b\nHeron;1,50;\n",
        "species, count, note\nMöwe, 007, \"a, b\"\nHeron, \"1,50\", \n",
        "\"species\"\t\"count\"\t\"note\"\n\"Möwe\"\t007\t\"a, b\"\n\"Heron\"\t1,50\n",
        tab_separated,
    ] {
        assert_payloads(content, "", &expected);
    }
    assert_payloads(
        encode_utf16(&format!("\u{feff}{tab_separated}")),
        "",
        &expected,
    );
}

#[test]
fn quotes_in_an_unquoted_tab_separated_file_stay_text() {
    for texts in [
        ["\"open", "close\""],
        ["\"big\" bird", "5\""],
        ["\"big\"", "small"],
        ["\"", "\""],
    ] {
        let expected = texts.map(|text| serde_json::json!({"a": text, "b": "1"}).to_string());
        assert_payloads(
            format!("a\tb\n{}\t1\n{}\t1\n", texts[0], texts[1]),
            "",
            &expected.each_ref().map(String::as_str),
        );
    }
    assert_payloads(
        "a\tb\n\"x \"\"y\"\"\nz\"\t1\n",
        "",
        &[r#"{"a":"x \"y\"\nz","b":"1"}"#],
    );
}

#[test]
fn ambiguous_files_name_the_cause_and_an_option_resolves_it() {
    for (content, expected, arguments, row_count) in [
        (
            "a,b\n-,-\nx,1\n",
            "line 2: the row looks like a placeholder",
            "--skip-lines 2",
            1,
        ),
        (
            "a;b,c\n1;2,3\n",
            "line 1: the separator could be",
            "--separator ;",
            1,
        ),
        (
            "x,2019\ny,1\n",
            "line 1 should name the columns",
            "--header-line 1",
            1,
        ),
        (
            "Survey,spring\na,b,c\n1,2,3\n",
            "the header could be line 1",
            "--header-line 2",
            1,
        ),
        (
            "\"Spring\" survey\na,b\n1,2\n",
            "line 1, column 1",
            "--header-line 2",
            1,
        ),
        (
            "Survey\n\na\nx\n",
            "the header could be line 3",
            "--header-line 3",
            1,
        ),
        (
            "a,length\n,mm\nx,1\ny,2\n",
            "line 2: the row looks like units",
            "--skip-lines 2",
            2,
        ),
        (
            "a,b\nx,1\nTotal,1\n",
            "line 3: the row looks like a total",
            "--keep-lines 3",
            2,
        ),
        (
            "a,b\nx,1\na,b\ny,2\n",
            "line 3: the row looks like a repeated header",
            "--skip-lines 3",
            2,
        ),
        (
            "a,b\nx,1\n\",2\n\",3\n",
            "line 3: the row looks like two rows",
            "--quotes literal",
            3,
        ),
        (
            "a,b\r\nx,1\r\ny,\"2\r\nz,3\r\n",
            "line 3, column 2",
            "--quotes literal",
            3,
        ),
        (
            "a\tb\n\"\"\"x\"\"\"\t1\n5\"\t2\n",
            "plain text on line 3",
            "--quotes enclosing",
            2,
        ),
    ] {
        assert_error(content, "", expected);
        assert_eq!(
            validate_content(content, arguments)
                .unwrap()
                .summary
                .row_count,
            row_count,
            "{content:?}"
        );
    }
}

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
    assert_error(encode_utf16("a,b\n1,2\n"), "", "line 1 has NUL bytes");
    assert_error(
        "{\"a\":1}\n[1]\n",
        "",
        "line 2: expected one complete JSON object",
    );
    assert_error(
        "{\"id\":1,\"author\":2,\"timestamp_us\":3}",
        "",
        "--format records",
    );
    assert_error([0, 0, 0, 200, 1, 2], "", "record 1: the file is truncated");
    assert_error(
        create_archive(&[("xl/workbook.xml", b"")]),
        "",
        "Save a spreadsheet as CSV",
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
        format!("{{\"a\":{}{}}}", "[".repeat(50_000), "]".repeat(50_000)),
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
        ADMISSION_LIMIT,
        &ProgressBar::hidden(),
    );
    assert!(result.is_err_and(|error| error.to_string().contains("maximum of 4 GiB")));
}

#[test]
fn private_values_need_a_decision() {
    for name in [
        "private_latitude",
        "PRIVATE_LATITUDE",
        " Private Latitude",
        "privateLatitude",
    ] {
        let content = format!("a,{name}\n1,\n2,50.1\n");
        assert_error(&content, "", "line 3: column");
        assert_payloads(
            &content,
            "--private-columns drop",
            &[r#"{"a":"1"}"#, r#"{"a":"2"}"#],
        );
    }
    assert_payloads(
        "privateer,private_x\n1,\n",
        "",
        &[r#"{"privateer":"1","private_x":""}"#],
    );
    assert_error("a private_x\n1 50.1\n", "", "wrong separator");
    let line = r#"{"a": 1.10, "sites": [{"private_x": 5, "b": 1e3}]}"#;
    assert_error(line, "", "line 1: column \"private_x\" has a value");
    assert_payloads(
        line,
        "--private-columns drop",
        &[r#"{"a":1.10,"sites":[{"b":1e3}]}"#],
    );
    assert_payloads(line, "--private-columns include", &[line]);
}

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
                file.timestamps[0].0,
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
        [0, 1, 1, 0].map(|day| Timestamp(day * 86_400_000_000))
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
