//! Every option has an effect or is refused, and every choice resolves its question.

use super::*;

use super::workbooks::{create_sheet, create_workbook};

/// The same two rows in each format, with the line of the second.
fn create_files() -> [(&'static str, Vec<u8>, u64); 6] {
    let table = "id,name,date\na,Heron,2024-01-13\nb,Eagle,2024-01-14\n";
    let items = [
        r#"{"id":"a","name":"Heron","date":"2024-01-13"}"#,
        r#"{"id":"b","name":"Eagle","date":"2024-01-14"}"#,
    ];
    let archive = create_occurrence_archive(
        r#"ignoreHeaderLines="1""#,
        &table.replace(',', "\t"),
        "",
        &[],
    );
    [
        ("csv", table.into(), 3),
        ("csv", compress_gzip(table.as_bytes()), 3),
        ("dwca", archive, 3),
        ("json", format!("[{}]", items.join(",")).into(), 1),
        ("jsonl", items.join("\n").into(), 2),
        (
            "xlsx",
            create_workbook(&[(r#"name="Birds""#, &create_sheet(table))]),
            3,
        ),
    ]
}

#[test]
fn options_apply_to_every_format_or_are_refused() {
    for (format, content, line_number) in create_files() {
        let arguments = format!(
            "--format {format} --drop-columns ID --source x --timestamp-column date --time-zone Asia/Tokyo"
        );
        let preview = get_preview(&content, &arguments);
        assert_eq!(
            preview.first_rows[1],
            ["Eagle", "2024-01-14", "x"],
            "{format}"
        );
        assert_eq!(
            preview.first_row_timestamps[1].as_deref(),
            Some("2024-01-13T15:00:00Z")
        );
        let skip_arguments = [
            format!("--skip-lines {line_number}"),
            format!("--last-line {}", line_number - 1),
        ];
        let mut refused_arguments = vec![
            "--table other",
            "--drop-columns other",
            "--skip-lines 9",
            "--keep-lines 9",
            "--format records",
        ];
        for arguments in &skip_arguments {
            match format {
                "json" => refused_arguments.push(arguments),
                _ => assert_eq!(
                    get_preview(&content, arguments).first_rows,
                    [["a", "Heron", "2024-01-13"]],
                    "{format}"
                ),
            }
        }
        for (arguments, formats) in [
            ("--separator comma", "csv"),
            ("--quotes literal", "csv dwca"),
            ("--header-line 1", "csv xlsx"),
            ("--core-only", "dwca"),
        ] {
            if !formats.split(' ').any(|name| name == format) {
                refused_arguments.push(arguments);
            }
        }
        for arguments in refused_arguments {
            assert_eq!(
                get_question(&content, arguments).kind,
                QuestionKind::InapplicableOption,
                "{format} {arguments}"
            );
        }
        for arguments in [
            "--date-order day-first",
            "--time-zone UTC",
            "--undated-rows skip",
        ] {
            assert_error(
                &content,
                arguments,
                "has no effect without --timestamp-column",
            );
        }
    }
    for arguments in [
        "--skip-lines 1",
        "--source x",
        "--private-rows drop",
        "--timestamp-column date",
    ] {
        assert_error(
            [0, 0, 0, 200, 1, 2],
            arguments,
            "does not apply to a backup",
        );
    }
}

#[test]
fn line_that_starts_no_row_is_refused() {
    let content = "Survey\n\nspecies,note\nHeron,\"two\nlines\"\n\nEagle,nest\n";
    assert_error(
        content,
        "--skip-lines 5",
        "names line 5, but no row starts there",
    );
    assert_error(content, "--skip-lines 3", "which is the header");
    assert_eq!(get_preview(content, "--skip-lines 1,2,6,7").row_count, 1);
}

#[test]
fn every_choice_is_valid_in_the_json_form_of_the_options_and_resolves_its_question() {
    for (content, initial_options) in [
        ("a;b,c\n1;2,3\n", "{}"),
        ("a,b\nx,1\ny,2\nTotal,3\n", "{}"),
        (
            "a,email,private\nx,a@example.org,yes\ny,b@example.org,no\n",
            "{}",
        ),
        ("a,date\nx,01/02/2024\n", r#"{"timestamp_column":"date"}"#),
        ("a,date\nx,\ny,2024\n", r#"{"timestamp_column":["date"]}"#),
        (r#"{"results":[{"a":1}]}"#, "{}"),
        (r#"{"a":1}"#, r#"{"core_only":true}"#),
    ] {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(content.as_bytes()).unwrap();
        let ask = |options: &serde_json::Value| {
            let options = serde_json::from_value(options.clone()).unwrap();
            let result = validate_file(
                file.path(),
                &options,
                TIMESTAMP_LIMIT,
                &ProgressBar::hidden(),
            );
            result.err().map(|error| Question::from_error(&error))
        };
        let initial_options = serde_json::from_str(initial_options).unwrap();
        let question = ask(&initial_options).unwrap();
        assert!(!question.choices.is_empty(), "{question}");
        for choice in &question.choices {
            let mut options = initial_options.clone();
            match &choice.action {
                ChoiceAction::Set(value) => options[&choice.option] = value.clone(),
                _ => drop(options.as_object_mut().unwrap().remove(&choice.option)),
            }
            assert_ne!(ask(&options).as_ref(), Some(&question), "{options}");
        }
    }
}
