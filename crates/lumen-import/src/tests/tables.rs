//! Separators, headers, and rows that are no observations.

mod dialects;

use super::*;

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
        "# Exported by Ann, version 2, build 7\nspecies,count,note\nMöwe,007,\"a, b\"\nHeron,\"1,50\",\n",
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
    // This is also one row with a tab and a line break in its first cell.
    assert_error("a\tb\n\"open\t1\nclose\"\t1\n", "", "pass --quotes literal");
    for (texts, arguments) in [
        (["\"open", "close\""], "--quotes literal"),
        (["\"big\" bird", "5\""], ""),
        (["\"big\"", "small"], "--quotes literal"),
        (["\"", "\""], ""),
    ] {
        let expected = texts.map(|text| serde_json::json!({"a": text, "b": "1"}).to_string());
        assert_payloads(
            format!("a\tb\n{}\t1\n{}\t1\n", texts[0], texts[1]),
            arguments,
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
fn footers_totals_and_further_tables_name_their_line() {
    let table = "species,count,site\nHeron,1,North pond\nStork,2,North pond\n";
    for (suffix, line_number) in [
        ("\nExported by ExampleApp on 2024-05-17\n", 5),
        ("Exported by ExampleApp on 2024-05-17,,\n", 4),
        (",,\nExported on,2024-05-17,\n", 5),
        ("\nExportiert von App, Version 3, am 17.05.2024\n", 5),
        ("(2 rows)\n", 4),
        ("# end\n", 4),
        ("\nThanks\n", 5),
        ("Total birds,3,\n", 4),
        ("Gesamt,3,\n", 4),
        ("ИТОГО,3,\n", 4),
        ("South wood\nOwl,1,South wood\n", 4),
        (",3,\n", 4),
        ("\nsite,habitat\nNorth pond,water\n", 5),
        ("\nplot,cover,soil\nA,reed,clay\n", 5),
        ("site,habitat,observer\nNorth pond,water,Ann\n", 4),
        ("site,area,soil\nPond,3,clay\n", 4),
        ("Species,Count,Site\nCrane,3,South wood\n", 4),
        ("Crane,3\nfour,South wood\n", 4),
    ] {
        let content = format!("{table}{suffix}");
        assert_error(
            &content,
            "",
            &format!("line {line_number}: the row looks like"),
        );
        let preview = get_preview(&content, &format!("--last-line {}", line_number - 1));
        assert_eq!(preview.row_count, 2, "{suffix:?}");
    }
    assert_error(
        "species,stage\nHeron,adult\n\nsite,habitat\nPond,water\n",
        "",
        "line 4",
    );
}

#[test]
fn second_table_is_neither_merged_with_the_first_nor_taken_for_the_only_one() {
    let content = "species,count\nHeron,1\n\nsite,habitat\nNorth pond,water\n";
    let options = Vec::from_iter(
        get_question(content, "")
            .choices
            .into_iter()
            .map(|choice| choice.option),
    );
    assert_eq!(options, ["keep_lines", "last_line", "header_line"]);
    assert_error(content, "--skip-lines 4", "line 5");
    assert_payloads(
        content,
        "--header-line 4",
        &[r#"{"site":"North pond","habitat":"water"}"#],
    );
    assert_error(
        "species,count,,site,soil\nHeron,1,,Pond,clay\nStork,2,,,\n",
        "",
        "side by side",
    );
    let longer = "species,count\nHeron,1\n\nsite,soil,area\nA,clay,1\nB,sand,2\nC,peat,3\n";
    assert_error(longer, "", "the header could be line 1");
}

#[test]
fn sparse_and_spaced_observations_are_not_suspicious() {
    for (content, row_count) in [
        (
            "species,count,note\nHeron,1,\nStork\nCrane,3,two flying\nSwan,,\n",
            4,
        ),
        ("species,count\nHeron,1\nStork,many\nCrane,X\n", 3),
        ("species,count\n\nHeron,1\n\nStork,2\n\nCrane,3\n", 3),
        ("species,site\nHeron,North pond\n\nStork,South wood\n", 2),
        ("species,count\nHeron,1\n\nStork,2\n", 2),
        (
            "note,a,b,c,d,e\nsource: x,1,2,3,4,5\nsource: y,1,2,3,4,\n",
            2,
        ),
        (
            "parameter,value\nTotal nitrogen,5\nTotal phosphorus,2\npH,7\n",
            3,
        ),
        (
            "species,count\nParus major subsp. major,1\nGreat blue heron chick,2\n",
            2,
        ),
    ] {
        assert_eq!(get_preview(content, "").row_count, row_count, "{content:?}");
    }
}

#[test]
fn lone_carriage_return_in_a_cell_does_not_split_its_row() {
    assert_payloads(
        "a,b,c\n1,x\ry,2\n",
        "",
        &[r#"{"a":"1","b":"x\ry","c":"2"}"#],
    );
}

#[test]
fn header_that_may_be_an_observation_is_shown_and_needs_confirmation() {
    let content = "Heron,North pond,adult\nStork,South wood,juvenile\nCrane,North pond,adult\n";
    let preview = get_preview(content, "--dry-run");
    assert_note(&preview, "may have no header");
    assert_note(
        &preview,
        r#"line 1. It names the columns and is not published as a row: "Heron""#,
    );
    assert_error(content, "", "pass --header-line 1");
    assert_error(
        "Ardea cinerea,pond\nParus major,wood\n",
        "",
        "pass --header-line 1",
    );
    assert_eq!(get_preview(content, "--header-line 1").row_count, 2);
}

#[test]
fn table_of_two_columns_is_no_title() {
    let table = format!("\nLaji,Määrä,Paikka\n{}", "Varis,3,Lampi\n".repeat(40));
    for title in [
        "Laji,Määrä\nTiainen,2\n",
        "Laji,Ikä\nTiainen,nuori\n",
        "Ruutu,Määrä\nPlot A,2\nPlot B,3\n",
        "Ruutu,Määrä\nSite 1,2\n",
    ] {
        assert_error(format!("{title}{table}"), "", "two tables");
    }
    let metadata = "Project,Spring\nSite,North pond\nDate,2024-01-31\nWind,3\n";
    assert_eq!(get_preview(format!("{metadata}{table}"), "").row_count, 40);
}

#[test]
fn total_is_recognized_by_its_label_or_its_sum() {
    for content in [
        "Art,Anzahl\nMeise,2\nAmsel,3\nErgebnis,5\n",
        "laji;paino\nA;1,5\nB;2\nC;0\nD;3\nE;4\nYhteensä;10,5\n",
        "laji,paikka,määrä\nA,Lampi,2\nB,Suo,3\nYhteensä,,5\n",
        "laji,määrä\nA,12\nB,5\nYhteensä,17\n",
        "laji,määrä\nA,1\nB,2\nC,4\nKeskiarvo,2.33\n",
        "laji,vuosi,paino\nA,2024,11\nB,2024,19\nC,2024,12\nKeskiarvo,2024,14\n",
        "laji,paikka,määrä\nA,Lampi,2\nB,Suo,6\nKeskiarvo,,4\n",
    ] {
        assert_error(content, "", "a total");
    }
}

#[test]
fn coordinate_out_of_range_needs_a_decision() {
    for (name, valid_text, text) in [
        ("decimalLatitude", "-90", "950.1"),
        ("Lat (WGS84)", "89,5", "-90,5"),
        ("longitude", "179.9", "181"),
    ] {
        let content = format!("species;{name}\nHeron;{valid_text}\nOwl;{text}\n");
        assert_error(&content, "", &format!("line 3: column {name:?} is {text},"));
        for (choice, row_count) in [("skip", 1), ("publish", 2)] {
            let preview = get_preview(&content, &format!("--invalid-coordinates {choice}"));
            assert_eq!(preview.row_count, row_count);
            assert_note(&preview, "1 row with an invalid coordinate");
        }
    }
    assert_error(r#"[{"lat":1,"long":950}]"#, "", "item 1: column \"long\"");
    for place in [
        r#"{"lat":950.1}"#,
        r#"[{"gps":{"lon":-181}}]"#,
        r#"{"type":"LineString","coordinates":[[4,50,950],[4,95]]}"#,
    ] {
        assert_error(
            format!(r#"[{{"n":1,"place":{place}}}]"#),
            "",
            "1 row with an invalid coordinate",
        );
    }
    let point = r#"[{"n":1,"geometry":{"type":"Point","coordinates":[120,50,950]}}]"#;
    assert_eq!(get_preview(point, "").row_count, 1);
    let content = "species,verbatimLatitude,lat_utm,longitud\nOwl,5012,5612345,350\n";
    assert_eq!(get_preview(content, "").row_count, 1);
}
