//! Marks outside the rows that they concern, and the names of `--drop-columns`.

use serde_json::json;

use super::*;

const HEADER: &str = "species,lat,lon,count\n";
const ROWS: &str = "Heron,50.1,4.1,1\nEagle,50.2,4.2,2\n";

#[test]
fn unmatched_value_leaves_the_rest_of_its_list() {
    let content = format!("{HEADER}{ROWS}");
    for (arguments, expected) in [
        ("--drop-columns lat,remarks,lon", json!(["lat", "lon"])),
        ("--skip-lines 2,9", json!([2])),
        ("--skip-lines 1,2", json!([2])),
    ] {
        let choices = get_question(&content, arguments).choices;
        let mut actions = Vec::from_iter(choices.into_iter().map(|choice| choice.action));
        actions.retain(|action| !matches!(action, ChoiceAction::Enter(_)));
        assert_eq!(actions, [ChoiceAction::Set(expected)], "{arguments}");
    }
}

#[test]
fn ambiguous_dropped_name_needs_quotes() {
    let content = "lat,lon,\"lat, lon\",N,n\n1,2,x,3,4\n";
    for names in ["lat,lon", "n"] {
        assert_error(
            content,
            &format!("--drop-columns {names}"),
            "can refer to each",
        );
    }
    assert_payloads(
        content,
        r#"--drop-columns "lat","lon","n""#,
        &[r#"{"lat, lon":"x","N":"3"}"#],
    );
    for (content, names, expected) in [
        (
            "species,\"lat, lon\"\nHeron,x\n",
            "lat,lon",
            r#"{"species":"Heron"}"#,
        ),
        ("lat,\"lat,lon\"\n1,x\n", r#""lat,lon""#, r#"{"lat":"1"}"#),
    ] {
        assert_payloads(content, &format!("--drop-columns {names}"), &[expected]);
    }
}

#[test]
fn dropped_name_covers_every_term_that_ends_with_it() {
    let descriptor = br#"<archive><core><files><location>o.txt</location></files><id index="0"/>
        <field index="1" term="http://purl.org/dc/terms/creator"/>
        <field index="2" term="http://purl.org/dc/elements/1.1/creator"/></core></archive>"#;
    let archive = create_archive(&[("meta.xml", descriptor), ("o.txt", b"1,Ann,Ann\n")]);
    assert_payloads(archive, "--drop-columns creator", &[r#"{"id":"1"}"#]);
}

#[test]
fn unreadable_extension_stops_the_import_of_the_core() {
    let extension = r#"<extension><files><location>m.txt</location></files><coreid index="0"/>
        <field index="1" term="x/status"/></extension>"#;
    for first_row in [&b"1,Li\xe8ge\n"[..], b"1,\"Old oak\" path\n"] {
        let content = [first_row, b"2,do not publish\n"].concat();
        let rows = "1\tHeron\t2024-01-31\n2\tEagle\t2024-01-31\n";
        let archive = create_occurrence_archive("", rows, extension, &[("m.txt", &content)]);
        for arguments in ["--core-only", "--core-only --private-rows drop"] {
            assert_error(&archive, arguments, "cannot be searched for private marks");
        }
        let preview = get_preview(&archive, "--core-only --private-rows include");
        assert_eq!(preview.row_count, 2);
    }
}

#[test]
fn mark_in_any_header_row_applies_to_its_columns() {
    for (header, arguments) in [
        (format!("{HEADER}publish?,no,no,yes\n"), "--skip-lines 2"),
        (
            format!("{HEADER},deg,deg,n\n,private,private,\n"),
            "--skip-lines 2,3",
        ),
        (
            format!("{HEADER},secret northing,secret easting,n\n"),
            "--skip-lines 2",
        ),
        (
            format!(",Private position,,Result\n{HEADER}"),
            "--header-line 2",
        ),
    ] {
        let content = header + ROWS;
        assert_error(&content, arguments, "--private-columns");
        let preview = get_preview(&content, &format!("{arguments} --private-columns drop"));
        assert_eq!(preview.columns, ["species", "count"], "{content}");
    }
}

#[test]
fn mark_in_a_heading_applies_to_the_rows_below_it() {
    let content = format!("{HEADER}{ROWS}Sensitive records - do not publish\nOwl,50.3,4.3,3\n");
    assert_error(&content, "--skip-lines 4", "line 5 is marked private");
    for arguments in ["--skip-lines 4 --private-rows drop", "--last-line 3"] {
        assert_eq!(get_preview(&content, arguments).row_count, 2);
    }
}

#[test]
fn mark_in_a_footer_applies_to_all_rows() {
    let content = format!("{HEADER}{ROWS}\nConfidential - do not publish\n");
    for arguments in ["--skip-lines 5", "--last-line 4", "--last-line 2"] {
        for choice in ["", "--private-rows drop"] {
            assert_error(
                &content,
                &format!("{arguments} {choice}"),
                "line 5 has the note",
            );
        }
        let preview = get_preview(&content, &format!("{arguments} --private-rows include"));
        assert_note(&preview, "Included");
    }
}

#[test]
fn flag_around_the_table_applies_to_all_rows() {
    for title in [
        "Public,no",
        "publish: no",
        "Do not\npublish this list",
        "Embargo until,2030-01-01",
    ] {
        assert_error(format!("{title}\n\n{HEADER}{ROWS}"), "", "2 private rows");
    }
    let content = r#"{"tags":["do not publish"],"results":[{"species":"Eagle"}]}"#;
    assert_error(content, "--table results", "is marked private");
}

#[test]
fn ordinary_titles_and_omitted_observations_mark_nothing() {
    for title in ["Birds of private gardens", "Site,Hidden Valley"] {
        assert_eq!(
            get_preview(format!("{title}\n{HEADER}{ROWS}"), "").row_count,
            2
        );
    }
    let content = "species,count,remarks\nHeron,1,adult\nEagle,2,do not publish\n";
    for arguments in ["--skip-lines 3", "--last-line 2"] {
        assert_eq!(get_preview(content, arguments).row_count, 1);
    }
}

#[test]
fn flag_in_the_last_row_applies_to_all_rows() {
    for footer in ["Publish,no", "Confidential,2024-05-01"] {
        assert_error(
            format!("{HEADER}{ROWS}{footer}\n"),
            "--private-rows drop",
            "line 4 has the note",
        );
    }
}

#[test]
fn prohibitions_and_flags_are_found_in_other_spellings() {
    for (name, public_text, private_text) in [
        ("remarks", "could not be released", "must not be published"),
        ("remarks", "not distributed evenly", "not for distribution"),
        ("remarks", "never seen", "never publish this"),
        ("remarks", "", "confi\u{ad}dential"),
        ("Publish (y/n)", "y", "n"),
        ("protected", "0.0", "1.0"),
    ] {
        let content = format!("species,{name}\nHeron,{public_text}\nEagle,{private_text}\n");
        let preview = get_preview(content, "--private-rows drop");
        assert_eq!(preview.first_rows, [["Heron", public_text]]);
    }
}

#[test]
fn mark_in_an_omitted_line_counts_in_formats_without_a_header() {
    let archive = create_occurrence_archive("", "1\tEagle\t2024-01-31\nConfidential\n", "", &[]);
    for content in [
        archive,
        b"{\"species\":\"Eagle\"}\n# do not publish\n".into(),
    ] {
        for arguments in ["--skip-lines 2", "--last-line 1"] {
            assert_error(&content, arguments, "line 2 has the note");
        }
    }
}

#[test]
fn note_of_several_cells_marks_other_rows() {
    for note in [
        "These records are confidential, do not publish",
        "These records are confidential, do not publish,,",
        "Status,confidential",
        "Confidential - do not publish,Ann Smith,2024-06-01",
    ] {
        let content = format!("{HEADER}{ROWS}{note}\n");
        for arguments in ["--skip-lines 4", "--last-line 3", "--private-rows drop"] {
            assert_error(&content, arguments, "line 4 has the note");
        }
        let content = content + "Owl,50.3,4.3,3\n";
        assert_error(
            &content,
            "--private-rows drop",
            "line 4: the row looks like",
        );
        for (option, row_count) in [("--skip-lines", 2), ("--keep-lines", 3)] {
            let preview = get_preview(&content, &format!("{option} 4 --private-rows drop"));
            assert_eq!(preview.row_count, row_count, "{note} {option}");
        }
    }
}

#[test]
fn line_after_a_footer_does_not_cancel_its_mark() {
    for lines in [
        "Confidential\nCompiled by,Ann Smith",
        "Confidential\nDate,2024-06-01",
        "Confidential\n\nsite,visits\nOak,3\nPond,4",
        "Confidential\nsite,lat,lon,visits\nOak,50.1,4.1,3\nPond,50.2,4.2,4",
        "Confidential\n\nOwl,50.3,4.3,3",
        "The records above are confidential\nOwl,50.3,4.3,3",
        "Publish,no\nCompiled by,Ann Smith",
    ] {
        let content = format!("{HEADER}{ROWS}{lines}\n");
        assert_error(content, "--last-line 3", "line 4 has the note");
    }
}

#[test]
fn marks_of_a_later_table_do_not_apply_to_the_first() {
    for table in [
        "Confidential sites\nsite,count\nOak,3\nPond,4",
        "site,count,private\nOak,3,yes\nPond,4,no",
        "site,count,notes\nOak,3,private\nPond,4,do not publish",
    ] {
        let content = format!("{HEADER}{ROWS}\n{table}\n");
        assert_eq!(get_preview(content, "--last-line 3").row_count, 2);
    }
}

#[test]
fn private_observation_marks_no_other_row() {
    let header = "species,lat,count,notes\n";
    let rows = "Heron,50.1,1,adult\nEagle,50.2,2,chick\n";
    for (row, arguments) in [
        ("Owl,50.3,3,private,", "--skip-lines 4"),
        ("Owl,50,3,private,", "--skip-lines 4"),
        ("Owl;50.3;3;private", "--skip-lines 4"),
        ("Owl,,,private", ""),
        ("Owl,withheld,3,", ""),
        ("Eagle,withheld,,", ""),
    ] {
        let content = format!("{header}{rows}{row}\n{rows}");
        let preview = get_preview(content, &format!("{arguments} --private-rows drop"));
        assert_eq!(preview.row_count, 4, "{row}");
    }
    let content = "lat,species\n50.1,Owl\nnest - do not publish,Owl\n50.2,Heron\nwithheld,Heron\n";
    assert_eq!(get_preview(content, "--private-rows drop").row_count, 2);
    let content = format!("{header}Owl,50.3,3,private\n{rows}");
    assert_eq!(get_preview(content, "--skip-lines 2").columns.len(), 4);
}

#[test]
fn quoted_group_name_does_not_shift_later_groups() {
    for (lines, header_line) in [
        ("\"Survey, Oak wood\"", 2),
        ("\"Survey,\nOak wood\"", 3),
        ("\"Unclosed title\n\"Survey, Oak wood\"", 3),
    ] {
        let content = format!("{lines},Private position,,\"Result\ntotal\"\n{HEADER}{ROWS}");
        let arguments = format!("--header-line {} --private-columns drop", header_line + 1);
        assert_eq!(
            get_preview(content, &arguments).columns,
            ["species", "count"]
        );
    }
}
