//! Every option has an effect or is refused, and every choice resolves its question.

use serde_json::{Value, json};

use super::*;

/// The same two rows in each format.
fn create_file(format: &str) -> Vec<u8> {
    let table = "id,name,date\na,Heron,2024-01-13\nb,Eagle,2024-01-14\n";
    let items = [
        r#"{"id":"a","name":"Heron","date":"2024-01-13"}"#,
        r#"{"id":"b","name":"Eagle","date":"2024-01-14"}"#,
    ];
    match format {
        "csv" => table.into(),
        "gzip" => compress_gzip(table),
        "dwca" => {
            create_core_archive(&format!("ignoreHeaderLines='1' & {table}").replace(',', "\t"))
        }
        "json" => format!("[{}]", items.join(",")).into(),
        "jsonl" => items.join("\n").into(),
        "xlsx" => create_single_sheet(&create_sheet(table)),
        _ => vec![0, 0, 0, 200, 1, 2],
    }
}

#[test]
fn options_apply_to_every_format_or_are_refused() {
    let cases = "csv ~ gzip ~ dwca ~ json ~ jsonl ~ xlsx
            | --drop-columns ID --source x | cells Heron,2024-01-13,x / Eagle,2024-01-14,x
            | --timestamp-column date --time-zone Asia/Tokyo | times 2024-01-12T15:00:00Z 2024-01-13T15:00:00Z
            | --table other ~ --drop-columns other ~ --format records | kind InapplicableOption
            | --skip-lines 9 ~ --keep-lines 9 | kind InapplicableOption
            | --date-order day-first ~ --time-zone UTC ~ --undated-rows skip | error no effect without --timestamp-column
        csv ~ gzip ~ dwca ~ xlsx | --skip-lines 3 ~ --last-line 2 | cells a,Heron,2024-01-13
        jsonl | --skip-lines 2 ~ --last-line 1 | cells a,Heron,2024-01-13
        json | --skip-lines 1 ~ --last-line 0 | kind InapplicableOption
        dwca ~ json ~ jsonl ~ xlsx | --separator comma | kind InapplicableOption
        json ~ jsonl ~ xlsx | --quotes literal | kind InapplicableOption
        dwca ~ json ~ jsonl | --header-line 1 | kind InapplicableOption
        csv ~ gzip ~ json ~ jsonl ~ xlsx | --core-only | kind InapplicableOption
        gzip | --format csv | rows 2
        records | --skip-lines 1 ~ --source x | error does not apply to a backup
            | --private-rows drop ~ --timestamp-column date | error does not apply to a backup";
    assert_files(create_file, cases);
    for format in ["csv", "dwca", "json", "jsonl", "xlsx"] {
        let cases = format!("{format} | --format {format} | rows 2");
        assert_files(create_file, &cases);
    }
}

#[test]
fn line_that_starts_no_row_is_refused() {
    let cases = r#"Survey\n\nspecies,note\nHeron,"two\nlines"\n\nEagle,nest\n
        | --skip-lines 5 | error names line 5, but no row starts there
        | --skip-lines 3 | error which is the header
        | --skip-lines 1,2,6,7 | rows 1"#;
    assert_texts(cases);
}

fn find_question(content: &str, options: &Value) -> Option<Question> {
    let options = serde_json::from_value(options.clone()).unwrap();
    let error = validate_with_options(content.as_bytes(), &options).err()?;
    Some(Question::from_error(&error))
}

#[test]
fn unmatched_value_leaves_the_rest_of_its_list() {
    let content = "species,lat,lon,count\nHeron,50.1,4.1,1\nEagle,50.2,4.2,2\n";
    for (option, values, expected) in [
        (
            "drop_columns",
            json!(["lat", "x", "lon"]),
            json!(["lat", "lon"]),
        ),
        ("skip_lines", json!([2, 9]), json!([2])),
        ("skip_lines", json!([1, 2]), json!([2])),
    ] {
        let question = find_question(content, &json!({option: values})).unwrap();
        let mut actions = Vec::from_iter(question.choices.into_iter().map(|choice| choice.action));
        actions.retain(|action| !matches!(action, ChoiceAction::Enter(_)));
        assert_eq!(actions, [ChoiceAction::Set(expected)], "{values}");
    }
}

#[test]
fn ambiguous_dropped_name_needs_quotes() {
    let cases = r#"lat,lon,"lat, lon",N,n\n1,2,x,3,4\n
            | --drop-columns lat,lon ~ --drop-columns n | error can refer to each
            | --drop-columns "lat","lon","n" | payloads {"lat, lon":"x","N":"3"}
        species,"lat, lon"\nHeron,x\n | --drop-columns lat,lon | payloads {"species":"Heron"}
        lat,"lat,lon"\n1,x\n | --drop-columns "lat,lon" | payloads {"lat":"1"}"#;
    assert_texts(cases);
}

#[test]
fn dropped_name_covers_every_term_that_ends_with_it() {
    let descriptor = r#"<archive><core><files><location>o.txt</location></files><id index="0"/>
        <field index="1" term="http://purl.org/dc/terms/creator"/>
        <field index="2" term="http://purl.org/dc/elements/1.1/creator"/></core></archive>"#;
    let archive = create_archive(&[("meta.xml", descriptor), ("o.txt", "1,Ann,Ann\n")]);
    assert_file(archive, r#"| --drop-columns creator | payloads {"id":"1"}"#);
}

#[test]
fn every_choice_is_valid_in_the_json_form_of_the_options_and_resolves_its_question() {
    let private_table = "a,email,private\nx,a@example.org,yes\ny,b@example.org,no\n";
    for (content, initial_options) in [
        ("a;b,c\n1;2,3\n", json!({})),
        ("a,b\nx,1\ny,2\nTotal,3\n", json!({})),
        (private_table, json!({})),
        (
            "a,date\nx,01/02/2024\n",
            json!({"timestamp_column": "date"}),
        ),
        (
            "a,date\nx,\ny,2024\n",
            json!({"timestamp_column": ["date"]}),
        ),
        (r#"{"results":[{"a":1}]}"#, json!({})),
        (r#"{"a":1}"#, json!({"core_only": true})),
    ] {
        let question = find_question(content, &initial_options).unwrap();
        assert!(!question.choices.is_empty(), "{question}");
        for choice in &question.choices {
            let mut options = initial_options.clone();
            match &choice.action {
                ChoiceAction::Set(value) => options[&choice.option] = value.clone(),
                _ => drop(options.as_object_mut().unwrap().remove(&choice.option)),
            }
            assert_ne!(find_question(content, &options).as_ref(), Some(&question));
        }
    }
}
