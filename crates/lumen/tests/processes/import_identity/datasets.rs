//! Later imports of a named file.

use assert_cmd::Command;
use serde_json::Value;

mod withdrawals;

use super::*;
use crate::import_export::export_lines;

struct Importer {
    cluster: TestCluster,
    directory: tempfile::TempDir,
    peer_index: usize,
}

impl Importer {
    async fn start() -> Result<Self> {
        Ok(Self {
            cluster: TestCluster::start(5).await?,
            directory: tempfile::tempdir()?,
            peer_index: 0,
        })
    }

    /// `arguments` start with the file's name.
    fn build_import(&self, arguments: &str, content: &str) -> Command {
        let name = arguments.split(' ').next().unwrap();
        std::fs::write(self.directory.path().join(name), content).unwrap();
        let mut command = self.cluster.build_command(self.peer_index, &["import"]);
        command
            .current_dir(self.directory.path())
            .args(arguments.split(' '));
        command
    }

    /// Returns the notes.
    #[track_caller]
    fn assert_new_count(&self, arguments: &str, content: &str, expected: usize) -> String {
        let result = get_json(&mut self.build_import(arguments, content));
        assert_eq!(result["new_count"], expected, "{result}");
        result["notes"].to_string()
    }

    #[track_caller]
    fn assert_question(&self, arguments: &str, content: &str, expected_texts: &[&str]) {
        for expected in expected_texts {
            assert_failure(&mut self.build_import(arguments, content), 1, expected);
        }
    }

    fn export_text(&self) -> String {
        Value::from(export_lines(&self.cluster, 1, &[])).to_string()
    }
}

#[tokio::test]
async fn file_that_adds_and_lacks_rows_needs_append() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,weight\nHeron,1.50\nStork,3.25\nStork,3.25\n";
    importer.assert_new_count("birds.csv", table, 3);
    importer.assert_new_count(
        "birds.tsv",
        &format!("{table}Swan,9\n").replace(',', "\t"),
        1,
    );
    let notes = importer.assert_new_count("birds.csv", table, 0);
    assert!(notes.contains("still public: 1 published row"), "{notes}");
    let edited = "species,weight\nHeron,1.5\nStork,3.25\nSwan,9\n";
    let expected = [
        "1 new row, and also lacks or changes 2 published rows",
        "New: line 2, \"Heron | 1.5\"",
        "Lacking: \"Heron | 1.50\"",
        "another copy of line 3",
    ];
    importer.assert_question("birds.csv", edited, &expected);
    for expected in [1, 0] {
        importer.assert_new_count("birds.csv --append", edited, expected);
    }
    let list = get_json(&mut importer.cluster.build_command(0, &["datasets"]));
    assert_eq!(
        (
            &list["datasets"][0]["name"],
            &list["datasets"][0]["record_count"]
        ),
        (&json!("birds"), &json!(5))
    );
    Ok(())
}

#[tokio::test]
async fn published_key_gets_no_second_row_also_after_key_import() -> Result<()> {
    let mut importer = Importer::start().await?;
    importer.assert_new_count("a.csv", "occurrenceID,species\n1,Heron\n2,Stork\n", 2);
    let notes = importer.assert_new_count(
        "a.csv --append",
        "occurrenceID,species\n1,Egret\n2,Stork\n",
        0,
    );
    assert!(
        notes.contains("Changed, but not published again"),
        "{notes}"
    );
    importer.assert_question(
        "a.csv --append",
        "occurrenceID,species\n1,Heron\n1,Swan\n",
        &["line 2 and line 3 have the same value", "--forget key"],
    );
    importer.cluster.copy_author_key(0, 4).await?;
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    let mut edited = String::from("occurrenceID,species\n1,Egret\n2,Stork\n");
    for (peer_index, row, command) in [
        (0, "3,Swan\n", "a.csv"),
        (4, "4,Coot\n", "a.csv --forget withheld-rows"),
    ] {
        importer.peer_index = peer_index;
        edited += row;
        if peer_index == 4 {
            importer.assert_question("a.csv", &edited, &["may have withheld 1 row (line 5)"]);
        }
        importer.assert_question(command, &edited, &["Changed: 1 row (line 2)"]);
        importer.assert_new_count(&format!("{command} --append"), &edited, 1);
    }
    importer.assert_new_count("unrelated.csv", "occurrenceID,species\n1,Frog\n2,Toad\n", 2);
    importer.assert_new_count(
        "plots.csv --key plot,year",
        "plot,year,count\nA,2023,1\n",
        1,
    );
    importer.assert_new_count(
        "plots.csv --append",
        "plot,year,count\nA,2023,7\nA,2024,7\n",
        1,
    );
    assert!(!importer.export_text().contains("Egret"));
    Ok(())
}

#[tokio::test]
async fn later_import_withholds_what_the_first_one_did() -> Result<()> {
    let importer = Importer::start().await?;
    let header = "species,date,nest,sensitive\n";
    let rows = "Heron,2024-01-31,oak,\nOrchid,2024-02-01,oak,\nEagle,2024-02-02,oak,yes\n";
    let options = "--drop-columns nest --skip-lines 3 --private-rows drop --timestamp-column date";
    importer.assert_new_count(&format!("a.csv {options}"), &format!("{header}{rows}"), 1);
    let extended = format!("{header}Swan,2024-03-01,oak,\n{rows}Kite,2024-03-02,oak,yes\n");
    let notes = importer.assert_new_count("a.csv", &extended, 1);
    for expected in [
        "--drop-columns nest",
        "--skip-lines 4",
        "--private-rows drop",
        "--timestamp-column date",
    ] {
        assert!(notes.contains(expected), "{notes}");
    }
    let extended = format!("{extended}Coot,2024-03-03,oak,\n");
    importer.assert_question(
        "a.csv --append",
        &extended.replace("nest", "tree"),
        &["has not seen 1 column of the file: \"tree\""],
    );
    let edited = extended.replace("Orchid", "Orchids");
    importer.assert_question(
        "a.csv --append",
        &edited,
        &["no longer has 1 row that an earlier import omitted"],
    );
    importer.assert_new_count("a.csv --skip-lines 4 --forget missing-rows", &edited, 1);
    importer.assert_new_count("a.csv", &edited, 0);
    let text = importer.export_text();
    assert!(
        ["oak", "Orchid", "Eagle", "Kite"]
            .iter()
            .all(|word| !text.contains(word)),
        "{text}"
    );
    assert_eq!(
        export_lines(&importer.cluster, 1, &["--until", "2025-01-01"]).len(),
        3
    );
    importer.assert_new_count("a.csv --keep-lines 4", &edited, 1);
    let arguments = "a.csv --add-columns nest --forget timestamp-column --key species --append";
    importer.assert_new_count(arguments, &format!("{edited}Wren,soon,elm,\n"), 1);
    assert!(importer.export_text().contains("elm"));
    Ok(())
}

#[tokio::test]
async fn line_options_apply_only_where_they_still_hold() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,count\nFrog,1\nToad,2\n";
    let content = format!("{table}\n{table}Newt,1\n");
    importer.assert_new_count("a.csv --last-line 3", &content, 2);
    importer.assert_new_count("a.csv", &content, 0);
    importer.assert_question("a.csv --header-line 5", &content, &["another table"]);
    importer.assert_question("a.csv", &format!("{table}Eel,4\n"), &["--forget last-line"]);
    importer.assert_new_count(
        "a.csv --forget last-line --separator comma",
        &format!("{table}Eel,4\n"),
        1,
    );
    importer.assert_new_count("a.jsonl", r#"{"species":"Eel","count":4}"#, 0);
    Ok(())
}

#[tokio::test]
async fn published_row_that_is_marked_private_is_reported_as_public() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,count,sensitive\nHeron,1,no\nEagle,1,no\n";
    importer.assert_new_count("a.csv", table, 2);
    let marked = table.replace("Eagle,1,no", "Eagle,1,yes");
    let notes = importer.assert_new_count("a.csv --private-rows drop", &marked, 0);
    assert!(
        notes.contains("already public until --replace withdraws them: 1 row (line 3)")
            && !notes.contains("Dropped"),
        "{notes}"
    );
    let notes = importer.assert_new_count("a.csv", &format!("{marked}Kite,1,yes\nSwan,2,no\n"), 1);
    assert!(
        notes.contains("already public") && notes.contains("Dropped: 1 private row."),
        "{notes}"
    );
    Ok(())
}

#[tokio::test]
async fn only_a_copy_under_a_new_name_causes_a_question() -> Result<()> {
    let importer = Importer::start().await?;
    let format_table = |header: &str, row: &str| {
        let rows = (1..=20).map(|day| row.replace('#', &day.to_string()) + "\n");
        format!("{header}\n{}", String::from_iter(rows))
    };
    let header = "species;date;latitude;males;females";
    let table = format_table(header, "Tit;2024-05-#;51.123456;3;0");
    importer.assert_new_count("a.csv", &table, 20);
    for copy in [
        format_table("taxon;day;lat;m;f", "TIT;#/05/24;51,12;3;0"),
        format_table(
            &format!("{header};observer"),
            "Tit;2024-05-#;51.123456;3;0;Ann",
        ),
    ] {
        importer.assert_question("b.csv", &copy, &["re-saved copy of the dataset \"a\""]);
        importer.assert_new_count("b.csv --dataset b --dry-run", &copy, 20);
    }
    for row in ["Tit;2024-06-#;51.123456;3;0", "Tit;2024-05-#;51.123456;0;3"] {
        importer.assert_new_count("c.csv --dry-run", &format_table(header, row), 20);
    }
    importer.assert_question(
        "d.csv",
        &table,
        &["--dataset a", "--skip-equal-rows", "--source"],
    );
    let format_wide_table = |row: &str| {
        format_table(
            "species;date;a;b;c;d;e;f;g",
            &format!("{row};3;4;5;6;7;8;9"),
        )
    };
    importer.assert_new_count("h.csv", &format_wide_table("Snail;2023-05-#"), 20);
    let edited = format_wide_table("Helix;2023-05-#");
    importer.assert_question("i.csv", &edited, &["re-saved copy of the dataset \"h\""]);
    importer.assert_new_count("i.csv", &format_wide_table("Snail;2023-06-#"), 20);
    let located = "species,count,east,north,nest\nKite,1,4.4,51.2,oak\n";
    importer.assert_new_count("g.csv --drop-columns east,north,nest", located, 1);
    importer.assert_question("g(1).csv", located, &["--dataset g"]);
    let keyed = "occurrenceID,species,site,date\nx1,Coot,Pond,2024-05-01\n";
    importer.assert_new_count("e.csv", keyed, 1);
    importer.assert_question(
        "f.csv",
        &keyed.replace("2024-05-01", "45413"),
        &["re-saved copy"],
    );
    importer.assert_new_count("d.csv --skip-equal-rows", &table, 0);
    importer.assert_new_count("d.csv", &format!("{table}Owl;2024-07-01;50;1;1\n"), 1);
    Ok(())
}

#[tokio::test]
async fn overwritten_file_with_a_new_source_omits_no_row() -> Result<()> {
    let importer = Importer::start().await?;
    for (source, rows, expected) in [
        ("monday", "Heron,1\nCoot,2\n", 2),
        ("tuesday", "Heron,1\nSwan,3\n", 2),
        ("monday", "Heron,1\nCoot,2\n", 0),
    ] {
        importer.assert_new_count(
            &format!("a.csv --source {source}"),
            &format!("species,count\n{rows}"),
            expected,
        );
    }
    for arguments in ["a.csv", "a.csv --source monday"] {
        let table = "species,count\nHeron,1\nSwan,3\n";
        importer.assert_question(
            arguments,
            table,
            &["1 new row, and also lacks or changes 1"],
        );
    }
    Ok(())
}

#[tokio::test]
async fn file_that_was_imported_without_a_dataset_is_recognized_by_its_path() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,count\nHeron,1\nCoot,2\n";
    importer.assert_new_count("a.csv", table, 2);
    // Leaves what an earlier release wrote.
    for name in ["datasets-v2.json", "dataset-records-v2"] {
        std::fs::remove_file(importer.cluster.get_data_directory(0).join(name))?;
    }
    importer.assert_question("b.csv", table, &["--skip-equal-rows"]);
    importer.assert_new_count("a.csv", &format!("{table}Swan,3\n"), 1);
    importer.assert_question(
        "a.csv",
        "species,count\nHeron,01\nCoot,2\nSwan,3\n",
        &["lacks or changes 1"],
    );
    Ok(())
}

#[tokio::test]
async fn no_edit_of_a_value_repeats_a_row_or_hides_a_new_one() -> Result<()> {
    let importer = Importer::start().await?;
    let header = "plot,date,cover,longitude,observer\n";
    let row = "A,2024-03-04 06:30:10,0.25,9.987654321987,Bo\n";
    importer.assert_new_count("a.csv", &format!("{header}{row}"), 1);
    for (old, new) in [
        ("0.25", "25.00%"),
        ("9.987654321987", "9.987654322"),
        ("9.987654321987", "9.99"),
        ("Bo", ""),
        ("2024-03-04", "03/04/2024"),
        (":10", ":50"),
        ("2024", "1924"),
    ] {
        let edited_row = row.replace(old, new);
        importer.assert_question(
            "a.csv",
            &format!("{header}{edited_row}"),
            &["lacks or changes 1"],
        );
        importer.assert_new_count("a.csv --dry-run", &format!("{header}{row}{edited_row}"), 1);
    }
    let widened = "plot,date,cover,weather\nA,2024-03-04,25%,sun\nB,2024-04-03,5%,rain\n";
    importer.assert_question("a.csv", widened, &["--add-columns weather"]);
    for expected in [1, 0] {
        importer.assert_new_count(
            "a.csv --add-columns weather --key plot --append",
            widened,
            expected,
        );
    }
    Ok(())
}

#[tokio::test]
async fn keyed_file_with_only_changed_rows_needs_append() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", "occurrenceID,species\n1,Heron\n2,Stork\n", 2);
    let overwritten = "occurrenceID,species\n1,Crane\n2,Swan\n";
    let expected = ["changes 2 published rows", "Changed: 2 rows", "--append"];
    importer.assert_question("a.csv", overwritten, &expected);
    importer.assert_new_count("a.csv --append", overwritten, 0);
    importer.assert_new_count("a.csv", "occurrenceID,species\n1,Heron\n", 0);
    Ok(())
}

#[tokio::test]
async fn private_row_that_loses_its_mark_causes_a_question() -> Result<()> {
    let importer = Importer::start().await?;
    let marked = "species,count,sensitive\nHeron,1,\nOrchid,2,yes\n";
    importer.assert_new_count("a.csv --private-rows drop --source ann", marked, 1);
    importer.assert_new_count("a.csv --dry-run", &format!("{marked}Orchid,2,\n"), 1);
    importer.assert_new_count("a.csv", "species,count\nHeron,1\n", 0);
    let unmarked = "species,count\nHeron,1\nOrchid,2\n";
    let expected = ["an earlier import withheld 1 row (line 3)"];
    importer.assert_question("a.csv", unmarked, &expected);
    let keyed = "occurrenceID,species,sensitive\n1,Swan,\n2,Orchid,yes\n";
    importer.assert_new_count("b.csv --private-rows drop", keyed, 1);
    importer.assert_question("b.csv", &keyed.replace("Orchid,yes", "Ophrys,"), &expected);
    importer.assert_new_count("a.csv --forget withheld-rows", unmarked, 1);
    Ok(())
}

#[tokio::test]
async fn copy_without_the_dataset_does_not_publish_a_withheld_row() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,date\nOrchid,2024-05-01\nHeron,2024-05-02\nCoot,2024-05-03\n";
    importer.assert_new_count("a.csv --skip-lines 2", table, 2);
    let expected = "an earlier import withheld 1 row (line 2)";
    importer.assert_question("b.csv --skip-equal-rows", table, &[expected]);
    let arguments = ["import", "-", "--skip-equal-rows"];
    let mut command = importer.cluster.build_command(0, &arguments);
    assert_failure(command.write_stdin(table), 1, expected);
    importer.assert_new_count("b.csv --skip-equal-rows --skip-lines 2", table, 0);
    importer.assert_new_count("unrelated.csv", "species,date\nOrchid,2024-05-01\n", 1);
    Ok(())
}

#[tokio::test]
async fn newly_omitted_row_replaces_only_a_total() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,count\nOrchid,1\nHeron,2\nTotal,3\n";
    importer.assert_new_count("a.csv --skip-lines 2,4", table, 1);
    let table = "species,count\nOrchid,1\nHeron,2\nCoot,4\nTotal,7\n";
    importer.assert_new_count("a.csv --skip-lines 5", table, 1);
    importer.assert_question(
        "a.csv --skip-lines 5",
        "species,count\nOrchid,2\nHeron,2\nCoot,4\nEagle,1\nTotal,7\n",
        &["no longer has 1 row that an earlier import omitted"],
    );
    Ok(())
}

#[tokio::test]
async fn omitted_row_is_found_after_the_header_moves_to_its_line() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,count\nOrchid,1\nHeron,2\n";
    importer.assert_new_count("a.csv --skip-lines 2", table, 1);
    importer.assert_new_count("a.csv", &format!("Spring list\n{table}Coot,4\n"), 1);
    assert!(!importer.export_text().contains("Orchid"));
    Ok(())
}

#[tokio::test]
async fn reused_inclusion_does_not_cover_a_new_private_row() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,remark\nHeron,private\n";
    importer.assert_new_count("a.csv --private-rows include", table, 1);
    let table = format!("{table}Coot,pond\n");
    importer.assert_new_count("a.csv", &table, 1);
    let table = format!("{table}Orchid,do not publish\n");
    importer.assert_question("a.csv", &table, &["marked private: 1 row (line 4)"]);
    importer.assert_new_count("a.csv --private-rows include", &table, 1);
    Ok(())
}

#[tokio::test]
async fn renamed_nested_member_that_was_dropped_causes_a_question() -> Result<()> {
    let importer = Importer::start().await?;
    let format_row = |species: &str, name: &str| {
        format!(
            "{}\n",
            json!({"properties": {"species": species, name: "oak"}})
        )
    };
    let mut rows = format_row("Heron", "nest");
    importer.assert_new_count("a.jsonl --format jsonl --drop-columns nest", &rows, 1);
    rows += &format_row("Kite", "tree");
    importer.assert_question("a.jsonl", &rows, &["1 column of the file: \"tree\""]);
    importer.assert_new_count("a.jsonl --drop-columns tree", &rows, 1);
    rows += &format_row("Coot", "habitat");
    importer.assert_new_count("a.jsonl --add-columns habitat", &rows, 1);
    importer.assert_new_count("a.jsonl", &(rows + &format_row("Swan", "habitat")), 1);
    Ok(())
}

#[tokio::test]
async fn private_row_that_loses_its_mark_and_is_edited_causes_a_question() -> Result<()> {
    let importer = Importer::start().await?;
    let marked = "species,count,sensitive\nHeron,1,\nOrchid,2,yes\n";
    importer.assert_new_count("a.csv --private-rows drop", marked, 1);
    importer.assert_new_count("a.csv", "species,count\nHeron,1\n", 0);
    let edited = marked.replace("Orchid,2,yes", "Orchid,5,");
    let expected = ["no longer has 1 row that an earlier import omitted"];
    importer.assert_question("a.csv --append", &edited, &expected);
    importer.assert_new_count("a.csv --forget missing-rows", &edited, 1);
    importer.assert_new_count("a.csv", &format!("{edited}Coot,4,\n"), 1);
    Ok(())
}

#[tokio::test]
async fn reused_inclusion_covers_only_its_private_columns() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,email,phone,remark\nHeron,ann@example.org,,ask ann@example.org\n";
    importer.assert_new_count("a.csv --private-columns include", table, 1);
    let table = format!("{table}Coot,bo@example.org,,pond\n");
    importer.assert_new_count("a.csv", &table, 1);
    for (row, name) in [
        ("Owl,,,ask cy@example.org", "remark"),
        ("Owl,,0470123456,", "phone"),
    ] {
        let table = format!("{table}{row}\n");
        let expected = format!("those in {name:?} are new: 1 row (line 4)");
        importer.assert_question("a.csv", &table, &[&expected]);
        importer.assert_new_count("a.csv --private-columns include --dry-run", &table, 1);
    }
    Ok(())
}

#[tokio::test]
async fn row_that_was_withheld_on_stdin_causes_a_question() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,count\nHeron,1\nCoot,2\nOrchid,5\n";
    let build_import = |arguments: &[&str]| {
        let mut command = importer.cluster.build_command(0, &["import", "-"]);
        command.args(arguments).write_stdin(table);
        command
    };
    get_json(&mut build_import(&["--skip-lines", "4"]));
    let expected = "an earlier import withheld 1 row (line 4)";
    assert_failure(&mut build_import(&[]), 1, expected);
    importer.assert_question("a.csv --skip-equal-rows", table, &[expected]);
    Ok(())
}

#[tokio::test]
async fn row_that_an_import_with_unknown_options_has_passed_causes_a_question() -> Result<()> {
    let mut importer = Importer::start().await?;
    let table = "species,count\nHeron,1\nOrchid,5\nCoot,2\nEagle,1\n";
    importer.assert_new_count("a.csv --skip-lines 3,5", table, 2);
    importer.cluster.copy_author_key(0, 4).await?;
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    let arguments = ["import", "--skip-equal-rows"];
    let mut command = importer.cluster.build_command(4, &arguments);
    command.arg(importer.directory.path().join("a.csv"));
    assert_failure(&mut command, 1, "may have withheld 2 rows (line 3, line 5)");
    let table = format!("{table}Swan,7\n");
    importer.peer_index = 4;
    let expected = ["may have withheld 3 rows (line 3, line 5, line 6)"];
    importer.assert_question("a.csv --skip-equal-rows", &table, &expected);
    let arguments = ["import", "-", "--skip-equal-rows"];
    let mut command = importer.cluster.build_command(4, &arguments);
    assert_failure(command.write_stdin(table.clone()), 1, expected[0]);
    // Leaves what an earlier release wrote, which includes the log of imports.
    for name in ["datasets-v2.json", "dataset-records-v2", "withheld-rows-v1"] {
        std::fs::remove_file(importer.cluster.get_data_directory(0).join(name))?;
    }
    importer.peer_index = 0;
    importer.assert_question("a.csv", &table, &["may have withheld 3 rows"]);
    importer.assert_new_count("a.csv --skip-lines 3,5", &table, 1);
    Ok(())
}

#[tokio::test]
async fn question_offers_to_find_a_moved_header_and_no_line_of_a_json_array() -> Result<()> {
    let importer = Importer::start().await?;
    let table = "species,site\nHeron,Pond\nCoot,Lake\n";
    importer.assert_new_count("a.csv --header-line 2", &format!("Spring\n{table}"), 2);
    importer.assert_question("a.csv", table, &["pass --forget header-line"]);
    importer.assert_new_count("a.csv --forget header-line", table, 0);
    let document = r#"[{"species":"Owl"}]"#;
    importer.assert_new_count("b.json", document, 1);
    get_json(
        &mut importer
            .cluster
            .build_command(0, &["withdraw", "--dataset", "b"]),
    );
    importer.assert_question("b.json", document, &["delete it from the file"]);
    Ok(())
}
