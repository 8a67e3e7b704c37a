//! Which records `--replace` and `withdraw --dataset` may withdraw.

use anyhow::Result;

use super::memory_peer::{MemoryPeer, parse_cells};
use super::*;

pub const BIRDS: &str =
    "occurrenceID,species,count,sensitive\n1,Heron,5,\n2,Stork,3,\n3,Crane,9,\n";
pub const MOTHS: &str =
    "occurrenceID,taxon,trap\n1,Noctua,A\n2,Agrotis,B\n3,Xestia,C\n4,Plusia,D\n";

fn create_restored_peer() -> Result<MemoryPeer> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("birds.csv", BIRDS, [3, 0]);
    peer.assert_counts("moths.csv", MOTHS, [4, 0]);
    peer.restore_key()?;
    Ok(peer)
}

#[test]
fn equal_key_gives_a_dataset_no_record_of_another_file() -> Result<()> {
    let mut peer = create_restored_peer()?;
    peer.assert_counts("birds.csv", BIRDS, [0, 0]);
    let edited = BIRDS.replace("Stork,3", "Stork,4") + "4,Swan,1,\n";
    peer.assert_question(
        "birds.csv --replace",
        &edited,
        "may have withheld 1 row (line 5)",
    );
    peer.assert_counts("birds.csv --replace --forget withheld-rows", edited, [2, 1]);
    assert_eq!(peer.withdraw_dataset("birds")?.len(), 4);
    assert_eq!(peer.iter_rows().count(), 4);
    Ok(())
}

#[test]
fn record_that_only_has_the_key_of_a_row_causes_a_question_until_it_is_answered() -> Result<()> {
    let mut peer = create_restored_peer()?;
    let edited = BIRDS.replace("Stork,3", "Stork,4");
    peer.assert_question("birds.csv --replace", &edited, "has the key of line 3");
    peer.assert_counts("birds.csv --append", &edited, [0, 0]);
    for command in ["birds.csv", "birds.csv --replace"] {
        peer.assert_question(
            command,
            &edited,
            "2 records that this dataset has not published",
        );
    }
    peer.assert_counts("birds.csv", BIRDS, [0, 0]);
    peer.assert_counts("birds.csv --replace", &edited, [1, 1]);

    let mut peer = create_restored_peer()?;
    let extended = format!("{BIRDS}4,Swan,1,\n");
    peer.assert_question("birds.csv", &extended, "--forget foreign-records");
    let command = "birds.csv --forget withheld-rows";
    peer.assert_question(command, &extended, "foreign-records");
    let command = "birds.csv --forget foreign-records";
    peer.assert_question(command, &extended, "may have withheld 1 row (line 5)");
    peer.assert_question(command, &extended, "--forget foreign-records,withheld-rows");
    peer.assert_counts(
        "birds.csv --replace --forget withheld-rows,foreign-records",
        &extended,
        [1, 0],
    );
    peer.assert_counts("birds.csv --replace", &extended, [0, 0]);
    Ok(())
}

#[test]
fn renamed_file_is_compared_with_the_keys_and_records_of_the_dataset_that_it_copies() -> Result<()>
{
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("may.csv", BIRDS, [3, 0]);
    let (edited, marked) = (
        BIRDS.replace("Stork,3", "Stork,4"),
        BIRDS.replace("9,", "9,yes"),
    );
    let command = "year.csv --skip-equal-rows --private-rows drop";
    peer.assert_question(command, edited, "--dataset may");
    peer.assert_question(
        &format!("{command} --replace"),
        &marked,
        "the private line 4",
    );
    let notes = peer.assert_counts(command, &marked, [0, 0]);
    assert!(
        notes.contains("already public") && !notes.contains("Dropped"),
        "{notes}"
    );
    Ok(())
}

#[test]
fn replacement_withdraws_only_the_records_of_its_source() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts(
        "today.csv --source monday",
        "species,count\nHeron,1\nCoot,2\n",
        [2, 0],
    );
    peer.assert_counts(
        "today.csv --source tuesday",
        "species,count\nHeron,1\nSwan,3\n",
        [2, 0],
    );
    let edited = "species,count\nHeron,1\nSwan,4\n";
    let notes = peer.assert_counts("today.csv --replace", edited, [1, 1]);
    assert!(
        notes.contains("another source: 2 published rows"),
        "{notes}"
    );
    peer.assert_counts("today.csv --replace --forget source", edited, [2, 0]);
    Ok(())
}

#[test]
fn skipped_copy_never_stands_for_the_published_one_or_for_another_source() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "species,count\nHeron,1\nCoot,2\n";
    peer.assert_counts("a.csv --skip-lines 4", format!("{table}Coot,2\n"), [2, 0]);
    peer.assert_counts(
        "a.csv --replace",
        format!("{table}Coot,2\nSwan,7\n"),
        [1, 0],
    );
    peer.assert_counts("a.csv --replace", table, [0, 1]);
    peer.assert_counts("b.csv --source monday --skip-lines 3", table, [1, 0]);
    let other_table = "species,count\nTeal,4\nCoot,2\n";
    peer.assert_question(
        "b.csv --source tuesday",
        other_table,
        "withheld 1 row (line 3)",
    );
    peer.assert_counts(
        "b.csv --source tuesday --forget withheld-rows",
        other_table,
        [2, 0],
    );
    peer.assert_counts("b.csv --source monday", table, [0, 0]);
    Ok(())
}

#[test]
fn reused_option_withdraws_no_row_that_a_filter_hides() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "species,count,sensitive\nHeron,5,no\nStork,3,no\nEagle,1,yes";
    let workbook = create_single_sheet(&create_sheet(table));
    peer.assert_counts("a.xlsx --private-rows drop", &workbook, [2, 0]);
    let filtered = replace_xml(&workbook, r#"<row r="3""#, r#"<row r="3" hidden="1""#);
    peer.assert_question(
        "a.xlsx --replace",
        &filtered,
        "row 3: the sheet only hides it",
    );
    let edited = create_single_sheet(&create_sheet(&table.replace("Stork,3", "Stork,4")));
    let edited = replace_xml(&edited, r#"<row r="3""#, r#"<row r="3" hidden="1""#);
    peer.assert_question("a.xlsx --replace", &edited, "as a filter does");
    peer.assert_counts("a.xlsx", &filtered, [0, 0]);
    let extended = create_single_sheet(&create_sheet(&format!("{table}\nSwan,2,no")));
    peer.assert_counts("a.xlsx", extended, [1, 0]);
    let command = "a.xlsx --replace --private-rows drop";
    peer.assert_question(command, &filtered, "as a filter does");
    peer.assert_counts(
        &format!("{command} --forget published-rows"),
        &filtered,
        [0, 2],
    );
    Ok(())
}

#[test]
fn replace_with_one_table_withdraws_the_rows_of_another_only_after_a_question() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let create_file = |june_rows| {
        let june_table = format!("species,lat,lon\nFinch,51.5,5.1{june_rows}");
        create_two_sheets(&create_sheet(BIRD_TABLE), &june_table)
    };
    let (file, command) = (
        create_file("\nWren,52,5"),
        "a.xlsx --dataset d --table June",
    );
    let replacement = &format!("{command} --replace");
    peer.assert_counts("a.xlsx --dataset d --table May", &file, [3, 0]);
    peer.assert_question(replacement, &file, "other tables");
    peer.assert_counts(&format!("{command} --append"), &file, [2, 0]);
    peer.assert_question(replacement, &file, "other tables");
    peer.assert_counts(
        &format!("{replacement} --forget other-tables"),
        &file,
        [0, 3],
    );
    peer.assert_counts(replacement, create_file(""), [0, 1]);
    Ok(())
}

#[test]
fn replace_with_every_imported_table_asks_no_question() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let create_file = |june_table| create_two_sheets(&create_sheet(BIRD_TABLE), june_table);
    let file = create_file("species,lat,lon\nFinch,51.5,5.1\nWren,52,5");
    peer.assert_counts("a.xlsx --dataset d --table May", &file, [3, 0]);
    peer.assert_counts("a.xlsx --dataset d --table June --append", &file, [2, 0]);
    peer.assert_counts(
        "a.xlsx --dataset d --table May --table June --replace",
        create_file("species,lat,lon\nFinch,51.5,5.1"),
        [0, 1],
    );
    Ok(())
}

#[test]
fn one_question_names_all_rows_that_its_answer_withdraws() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "occurrenceID,species,permission\n1,Heron,yes\n2,Stork,yes\n3,Coot,yes";
    let create_file = |table: &str| create_single_sheet(&create_sheet(table));
    peer.assert_counts("a.xlsx", create_file(table), [3, 0]);
    let file = create_file(&table.replace("Heron,yes", "Heron,verbal"));
    let file = replace_xml(&file, r#"<row r="3""#, r#"<row r="3" hidden="1""#);
    for cause in ["is no known permission", "as a filter does"] {
        peer.assert_question("a.xlsx --replace --private-rows drop", &file, cause);
    }
    Ok(())
}

#[test]
fn edited_row_without_a_key_or_a_clear_mark_is_withdrawn_only_after_a_question() -> Result<()> {
    let table = "species,count,permission\nEagle,1,yes\nHeron,5,yes";
    let create_file = |table: &str| create_single_sheet(&create_sheet(table));
    let file = create_file(&table.replace("1,yes", "2,yes"));
    for file in [
        replace_xml(&file, r#"<row r="2""#, r#"<row r="2" hidden="1""#),
        create_file(&table.replace("1,yes", "2,verbal")),
    ] {
        let mut peer = MemoryPeer::new()?;
        peer.assert_counts("a.xlsx --private-rows drop", create_file(table), [2, 0]);
        peer.assert_counts("a.xlsx", &file, [0, 0]);
        peer.assert_question(
            "a.xlsx --replace",
            &file,
            "may be their rows, also after an edit",
        );
        peer.assert_counts("a.xlsx --replace --forget published-rows", &file, [0, 1]);
    }
    Ok(())
}

#[test]
fn row_with_a_new_key_and_an_unclear_flag_is_withdrawn_only_after_a_question() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "occurrenceID,species,permission\nk0,Heron,yes\nk1,Stork,yes";
    peer.assert_counts("a.csv --private-rows drop", table, [2, 0]);
    let table = table.replace("k0,Heron,yes", "K-0,Heron,verbal");
    peer.assert_question("a.csv --replace", table, "is no known permission");
}

#[test]
fn new_row_succeeds_an_edited_hidden_one_only_after_a_question() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "species,date,site,count\nEagle,2024-05-01,Pond,1\nHeron,2024-06-02,Wood,5";
    let create_file = |table: &str| create_single_sheet(&create_sheet(table));
    peer.assert_counts("a.xlsx --private-rows drop", create_file(table), [2, 0]);
    let file = create_file(&(table.replace("Pond,1", "Pond,2") + "\nEagle,2025-06-20,Pond,1"));
    let file = replace_xml(&file, r#"<row r="2""#, r#"<row r="2" hidden="1""#);
    peer.assert_question("a.xlsx --replace", file, "as a filter does");
}

#[test]
fn rows_of_a_hidden_sheet_are_withdrawn_only_after_a_question() {
    let mut peer = MemoryPeer::new().unwrap();
    let file = create_two_sheets(&create_sheet(BIRD_TABLE), "species,lat,lon\nWren,52,5");
    peer.assert_counts("a.xlsx --dataset d --table May", &file, [3, 0]);
    peer.assert_counts("a.xlsx --dataset d --table June --append", &file, [1, 0]);
    let file = replace_xml(&file, r#"name="June""#, r#"name="June" state="hidden""#);
    let command = "a.xlsx --dataset d --replace --private-rows drop";
    peer.assert_question(&format!("{command} --forget table"), &file, "June");
    let command = format!("{command} --table May --table June");
    peer.assert_question(&command, &file, "its sheet is hidden");
}

#[test]
fn rows_of_an_unread_table_of_any_format_are_withdrawn_only_after_a_question() -> Result<()> {
    let (whole, first, second) = (
        "name,n\nHeron,1\nCoot,2\n",
        "name,n\nHeron,1\n",
        "name,n\nCoot,2\n",
    );
    let split_archive = |name| create_archive(&[("a.csv", first), (name, second)]);
    let extension = create_extension("Measurement", "m.dat", "type");
    let create_dwca = |extension| {
        create_extended_archive("", "a\tx\t2024\n", extension, &[("m.dat", b"a,wing\n")])
    };
    let archive = create_archive(&[("a.csv", whole)]);
    for (command, original, edited, table) in [
        (
            "a.zip --table a.csv",
            archive.clone(),
            split_archive("b.csv"),
            "b.csv",
        ),
        ("a.zip", archive, split_archive("b.ods"), "b.ods"),
        ("a.zip", create_dwca(&extension), create_dwca(""), "m.dat"),
        (
            "a.json --table rows",
            br#"{"rows":[{"name":"Heron"},{"name":"Coot"}]}"#.into(),
            br#"{"rows":[{"name":"Heron"}],"verified":[{"name":"Coot"}]}"#.into(),
            "verified",
        ),
    ] {
        let mut peer = MemoryPeer::new()?;
        peer.assert_counts(command, original, [2, 0]);
        let command = format!("{command} --replace");
        peer.assert_question(&command, &edited, &format!("not read: {table:?}."));
        peer.assert_counts(&format!("{command} --forget other-tables"), edited, [0, 1]);
    }
    Ok(())
}

#[test]
fn known_table_photo_or_array_inside_a_row_causes_no_question() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    for (count, photo, expected) in [(1, "1.jpg", [1, 0]), (2, "2.jpg", [1, 1])] {
        let table = format!("name,n\nHeron,{count}\n");
        let files = [
            ("a.csv", &*table),
            ("sites.csv", "site\nPond\n"),
            (photo, ""),
        ];
        peer.assert_counts(
            "a.zip --table a.csv --replace",
            create_archive(&files),
            expected,
        );
    }
    peer.assert_counts("b.jsonl", "{\"species\":\"Coot\",\"media\":[]}\n", [1, 0]);
    let rows = "{\"species\":\"Coot\",\"media\":[{\"id\":1}]}\n{\"species\":\"Owl\"}\n";
    peer.assert_counts("b.jsonl --replace", rows, [2, 1]);
    Ok(())
}

#[test]
fn sheet_of_notes_that_becomes_a_table_is_a_new_doubt() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let file = create_two_sheets(&create_sheet("name,n\nHeron,1\nCoot,2"), "Notes");
    peer.assert_counts("a.xlsx --table May", file, [2, 0]);
    let file = create_two_sheets(&create_sheet("name,n\nHeron,1"), "name,n\nCoot,2");
    peer.assert_question("a.xlsx --table May --replace", file, "June");
    Ok(())
}

#[test]
fn row_that_moves_to_a_known_unread_table_is_withdrawn_only_after_a_question() -> Result<()> {
    let create_file = |format, may: &str, june: &str| {
        let [may_table, june_table] = [may, june].map(|names| {
            let rows = names.split(' ').map(|name| format!("{name},1\n"));
            format!("name,n\n{}", String::from_iter(rows))
        });
        let [may_items, june_items] = [may, june].map(|names| {
            Vec::from_iter(
                names
                    .split(' ')
                    .map(|name| serde_json::json!({"name": name})),
            )
        });
        match format {
            "xlsx" => create_two_sheets(&create_sheet(&may_table), &june_table),
            "zip" => create_archive(&[("May.csv", may_table), ("June.csv", june_table)]),
            "json" => serde_json::json!({"May": may_items, "June": june_items})
                .to_string()
                .into(),
            _ => {
                let extensions = ["May.csv", "June.csv"]
                    .map(|name| create_extension("Measurement", name, "type"));
                let [may_rows, june_rows] = [may, june].map(|names| {
                    String::from_iter(names.split(' ').map(|name| format!("a,{name}\n")))
                });
                let files = [
                    ("May.csv", may_rows.as_bytes()),
                    ("June.csv", june_rows.as_bytes()),
                ];
                create_extended_archive("", "a\tx\t2024\n", &extensions.concat(), &files)
            }
        }
    };
    for (format, table) in [
        ("json", "May"),
        ("xlsx", "May"),
        ("zip", "May.csv"),
        ("dwca", "May.csv"),
    ] {
        let mut peer = MemoryPeer::new()?;
        let command = format!("a.{format} --table {table} --replace");
        peer.assert_counts(&command, create_file(format, "Heron Coot", "Owl"), [2, 0]);
        peer.assert_counts(
            &command,
            create_file(format, "Heron Coot Teal", "Owl Tit"),
            [1, 0],
        );
        peer.assert_counts(
            &command,
            create_file(format, "Heron Coot", "Owl Tit"),
            [0, 1],
        );
        let file = create_file(format, "Heron", "Owl Coot");
        peer.assert_counts(&format!("a.{format} --table {table}"), &file, [0, 0]);
        peer.assert_question(&command, &file, "not read: \"June");
        peer.assert_counts(&format!("{command} --forget other-tables"), file, [0, 1]);
    }
    Ok(())
}

#[test]
fn changed_result_of_a_formula_in_an_unread_sheet_causes_no_question() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    for count in [1, 2] {
        let sheet = create_sheet(&format!("name,n\nHeron,{count}"));
        let summary = format!("site,total\nPond,<c><f>May!B2</f><v>{count}</v></c>");
        let file = create_two_sheets(&sheet, &summary);
        peer.assert_counts("a.xlsx --table May --replace", file, [1, count - 1]);
    }
    Ok(())
}

#[test]
fn row_that_a_reused_option_rejects_is_withdrawn_only_after_a_question() -> Result<()> {
    let table = "species,date,lat,lon\nHeron,2024-05-01,50.1,4.1\nOwl,2024-05-02,50.3,4.3\n";
    for (text, typo, cause) in [
        ("50.3", "503", "line 3: its coordinates are invalid"),
        ("2024-05-02", "", "line 3: it has no date"),
    ] {
        let mut peer = MemoryPeer::new()?;
        let command =
            "a.csv --timestamp-column date --undated-rows skip --invalid-coordinates skip";
        peer.assert_counts(command, table, [2, 0]);
        let table = table.replace(text, typo);
        peer.assert_question("a.csv --replace", &table, cause);
        peer.assert_counts("a.csv --replace --forget published-rows", &table, [0, 1]);
        peer.assert_counts("a.csv --replace", table.replace("Heron", "Egret"), [1, 1]);
    }
    Ok(())
}

#[test]
fn equal_key_or_equal_cells_prove_no_withdrawal_beside_a_new_doubt() -> Result<()> {
    for (table, edited_table) in [
        (
            "occurrenceID,species,permission\n1,Heron,yes\n2,Stork,yes",
            "occurrenceID,species,permission\n1,Heron,yes\n2,Swan,yes\n3,Stork,verbal",
        ),
        (
            "species,permission\nHeron,yes\nStork,yes\nStork,yes",
            "species,permission\nHeron,yes\nStork,verbal\nStork,no",
        ),
    ] {
        let mut peer = MemoryPeer::new()?;
        let row_count = table.lines().count() - 1;
        peer.assert_counts("a.csv --private-rows drop", table, [row_count, 0]);
        peer.assert_question("a.csv --replace", edited_table, "is no known permission");
    }
    Ok(())
}

#[test]
fn doubt_is_answered_only_for_as_many_rows_and_only_while_the_file_has_them() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let create_table = |rows: &str| format!("species,count,permission\nCoot,1,yes\n{rows}");
    let table = create_table("Owl,1,verbal\nOwl,2,yes");
    peer.assert_counts("a.csv --private-rows drop", &table, [2, 0]);
    let cause = "is no known permission";
    let doubled_table = create_table("Owl,1,verbal\nOwl,1,verbal");
    peer.assert_question("a.csv --replace", doubled_table, cause);
    let command = "a.csv --append --forget withheld-rows,missing-rows";
    peer.assert_counts(command, create_table("Owl,3,yes"), [1, 0]);
    peer.assert_question("a.csv --replace", table, cause);
    Ok(())
}

#[test]
fn import_of_another_source_forgets_no_table() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let file = create_two_sheets(&create_sheet(BIRD_TABLE), "species,lat,lon\nWren,52,5");
    let create_command = |options| format!("a.xlsx --dataset d {options}");
    peer.assert_counts(&create_command("--table May --source ann"), &file, [3, 0]);
    let command = create_command("--table June --source bob --append");
    peer.assert_counts(&command, &file, [1, 0]);
    let command = create_command("--table June --source ann --replace");
    peer.assert_question(&command, &file, "other tables");
    Ok(())
}

#[test]
fn flag_without_a_clear_answer_withdraws_no_record() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let create_table = |permission: &str| {
        format!("occurrenceID,species,permission\n1,Heron,{permission}\n2,Stork,yes\n")
    };
    peer.assert_counts("a.csv", create_table("yes"), [2, 0]);
    let command = "a.csv --replace --private-rows drop";
    peer.assert_question(command, create_table("verbal"), "is no known permission");
    peer.assert_counts(command, create_table("no (nest)"), [0, 1]);
    let table = "occurrenceID,species,permission\n2,Stork,refused\n";
    peer.assert_counts(&format!("{command} --forget published-rows"), table, [0, 1]);
    let create_json = |consent: &str| format!(r#"{{"occurrenceID":7,"consent":{consent}}}"#);
    peer.assert_counts("b.jsonl", create_json("true"), [1, 0]);
    peer.assert_question(
        "b.jsonl --replace --private-rows drop",
        create_json(r#"{"given":true,"date":"2024-05-01"}"#),
        "is no known permission",
    );
    Ok(())
}

#[test]
fn dropped_flag_withholds_its_row_on_every_import() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "species,publish\nSwan,No thanks\nCoot,yes\n";
    let command = "a.csv --private-rows drop --drop-columns publish";
    peer.assert_counts(command, table, [1, 0]);
    peer.assert_counts("a.csv --replace", table, [0, 0]);
    Ok(())
}

#[test]
fn replacement_withdraws_a_file_whose_rows_are_all_private() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("a.csv", BIRDS, [3, 0]);
    let marked = BIRDS.replace(",\n", ",yes\n");
    peer.assert_question(
        "a.csv --private-rows drop",
        &marked,
        "stay public until --replace",
    );
    peer.assert_question(
        "b.csv --private-rows drop --replace",
        &marked,
        "--dataset a",
    );
    peer.assert_counts("a.csv --private-rows drop --replace", &marked, [0, 3]);
    let table = "plant,sensitive\nOrchid,yes\n";
    peer.assert_counts("c.csv --private-rows drop --replace", table, [0, 0]);
    peer.assert_counts("c.csv", format!("{table}Poa,\n"), [1, 0]);
    Ok(())
}

#[test]
fn replacement_corrects_the_timestamp_of_an_equal_row() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "species,date\nHeron,02/05/2024\nHeron,02/05/2024\nCoot,03/03/2024\n";
    peer.assert_counts(
        "a.csv --timestamp-column date --date-order month-first",
        table,
        [3, 0],
    );
    let notes = peer.assert_counts("a.csv --date-order day-first", table, [0, 0]);
    assert!(notes.contains("another timestamp: 2 rows"), "{notes}");
    for expected in [[2, 2], [0, 0]] {
        peer.assert_counts("a.csv --replace", table, expected);
    }
    let herons = peer
        .iter_rows()
        .filter(|it| parse_cells(it)["species"] == "Heron");
    let (mut seconds, mut ids) = (Vec::new(), Vec::new());
    for record in herons {
        seconds.push(record.timestamp().0 / 1_000_000);
        ids.push(Some(record.id()));
    }
    assert_eq!(seconds, [1_714_608_000; 2]);
    let mut retractions = peer.records.iter().filter_map(|it| it.retraction());
    assert!(retractions.all(|it| ids.contains(&it.successor)));
    Ok(())
}

fn create_two_sheets(first_sheet: &str, second_table: &str) -> Vec<u8> {
    let second_sheet = create_sheet(second_table);
    create_workbook(
        &[
            (r#"name="May""#, first_sheet),
            (r#"name="June""#, &second_sheet),
        ],
        &[],
    )
}

#[test]
fn column_that_one_sheet_hides_stays_published_in_the_other_and_dropped_in_that_one() -> Result<()>
{
    let mut peer = MemoryPeer::new()?;
    let hidden_columns = r#"<cols><col min="2" max="3" hidden="1"/></cols>"#;
    let second_table = "species,lat,lon\nFinch,51.5,5.1\nWren,51.7,5.9";
    let create_file = |columns: &str| {
        create_two_sheets(
            &(columns.to_owned() + &create_sheet(BIRD_TABLE)),
            second_table,
        )
    };
    let command = "a.xlsx --table May --table June --private-columns drop --replace";
    for (columns, expected) in [
        (hidden_columns, [5, 0]),
        (hidden_columns, [0, 0]),
        ("", [0, 0]),
    ] {
        peer.assert_counts(command, create_file(columns), expected);
    }
    let located_rows = peer
        .iter_rows()
        .filter(|it| parse_cells(it).contains_key("lat"));
    assert_eq!(located_rows.count(), 2);
    Ok(())
}

#[test]
fn further_table_of_a_file_gets_its_dropped_columns_and_its_options() -> Result<()> {
    let first_sheet = create_sheet("species,lat,date\nHeron,50.1,2024-05-01\nOwl,50.7,2024-05-02");
    for (second_table, expected_seconds) in [
        ("species,lat,date\nFinch,51.5,2024-06-01", 1_717_200_000),
        ("site,lat,area\nPond,51.5,12", 2_000),
    ] {
        let mut peer = MemoryPeer::new()?;
        let command = "a.xlsx --drop-columns lat --timestamp-column date";
        peer.assert_counts(command, create_single_sheet(&first_sheet), [2, 0]);
        let workbook = create_two_sheets(&first_sheet, second_table);
        for expected in [[1, 0], [0, 0]] {
            peer.assert_counts("a.xlsx --table June --replace", &workbook, expected);
        }
        assert!(
            peer.iter_rows()
                .all(|it| !parse_cells(it).contains_key("lat"))
        );
        assert_eq!(peer.records[2].timestamp().0 / 1_000_000, expected_seconds);
    }
    Ok(())
}

#[test]
fn second_computer_asks_about_the_columns_that_the_published_rows_lack() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts(
        "a.csv --drop-columns lat,lon --source ann",
        BIRD_TABLE,
        [3, 0],
    );
    peer.restore_key()?;
    for command in ["a.csv", "a.csv --source ann", "b.csv --dataset b"] {
        peer.assert_question(command, BIRD_TABLE, "--drop-columns lat,lon");
    }
    peer.assert_counts(
        "c.csv",
        "species,lat,lon\nHeron,53,6\nWren,53,6\nTit,53,6",
        [3, 0],
    );
    peer.assert_counts(
        "a.csv --drop-columns lat,lon --source ann",
        BIRD_TABLE,
        [0, 0],
    );
    Ok(())
}

#[test]
fn record_from_after_the_backup_of_a_restored_directory_causes_a_question() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("a.csv", BIRDS, [3, 0]);
    let paths = ["datasets-v2.json", "dataset-records-v2"].map(|it| peer.directory.path().join(it));
    let backup = paths.each_ref().map(|path| std::fs::read(path).unwrap());
    peer.assert_counts("a.csv", format!("{BIRDS}4,Eagle,1,\n"), [1, 0]);
    std::iter::zip(paths, backup).try_for_each(|(path, content)| std::fs::write(path, content))?;
    peer.assert_counts("a.csv", BIRDS, [0, 0]);
    for (row, expected) in [
        ("4,Eagle,1,yes\n", "the private line 5"),
        ("4,Eagle,2,\n", "has the key of line 5"),
        ("", "is not in the file"),
    ] {
        peer.assert_question(
            "a.csv --replace --private-rows drop",
            format!("{BIRDS}{row}"),
            expected,
        );
    }
    for command in [
        "a.csv --replace --forget foreign-records",
        "a.csv --replace",
    ] {
        peer.assert_counts(command, BIRDS, [0, 0]);
    }
    Ok(())
}

#[test]
fn file_with_the_same_columns_and_keys_causes_no_question_on_a_second_computer() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("2023.csv", BIRDS, [3, 0]);
    let table = "occurrenceID,species,count,sensitive\n1,Teal,7,\n2,Ruff,2,\n";
    peer.assert_counts("2024.csv", table, [2, 0]);
    peer.restore_key()?;
    peer.assert_counts("2024.csv", table, [0, 0]);
    peer.assert_counts(
        "2024.csv --replace",
        table.replace("Teal", "Wigeon"),
        [1, 1],
    );
    Ok(())
}

#[test]
#[should_panic(expected = "the second list is skipped")]
fn known_issue_separate_list_with_all_earlier_rows_counts_as_an_extension() {
    let mut peer = MemoryPeer::new().unwrap();
    peer.assert_counts("today.csv", "species,count\nHeron,1\n", [1, 0]);
    let (table, options) = ("species,count\nHeron,1\nCoot,2\n", ImportOptions::default());
    let result = peer.import_file("today.csv", table, &options, || true);
    assert!(
        result.is_err() || peer.records.len() == 3,
        "the second list is skipped"
    );
}

#[test]
#[should_panic(expected = "is_complete: true")]
fn known_issue_copy_with_a_new_name_and_other_values_is_published_again() {
    let mut peer = MemoryPeer::new().unwrap();
    peer.assert_counts("a.csv", "species,site\nHeron,Pond\nCoot,Lake\n", [2, 0]);
    peer.assert_question("b.csv", "species,site\nArdea,Pond\nFulica,Lake\n", "copy");
}

#[test]
fn hidden_column_leaves_the_published_records_only_after_a_question() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let sheet = create_sheet(BIRD_TABLE);
    let hidden_sheet = format!(r#"<cols><col min="2" max="2" hidden="1"/></cols>{sheet}"#);
    let [visible, hidden] = [&sheet, &hidden_sheet].map(|it| create_single_sheet(it));
    let command = "a.xlsx --replace --private-columns drop";
    peer.assert_counts(command, &visible, [3, 0]);
    for command in [command, "a.xlsx --append"] {
        peer.assert_question(command, &hidden, r#"has published "lat""#);
    }
    peer.assert_counts(command, &visible, [0, 0]);
    peer.assert_counts(
        &format!("{command} --forget published-columns"),
        &hidden,
        [3, 3],
    );
    peer.assert_counts(command, &hidden, [0, 0]);
    Ok(())
}

#[test]
fn new_media_file_in_an_archive_causes_no_question() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let names = [
        "1.jpg",
        "2.webp",
        "3.m4a",
        "4.ogg",
        "5.avi",
        "6.CR2",
        "Thumbs.db",
    ];
    for (index, name) in names.into_iter().enumerate() {
        let archive =
            create_archive(&[("a.csv", &*format!("name,n\nHeron,{index}\n")), (name, "x")]);
        peer.assert_counts("a.zip --replace", archive, [1, index.min(1)]);
    }
    Ok(())
}

#[test]
fn rows_in_an_xml_file_or_a_formerly_empty_one_are_withdrawn_only_after_a_question() -> Result<()> {
    for name in ["b.xml", "b.csv"] {
        let mut peer = MemoryPeer::new()?;
        let archive = create_archive(&[("a.csv", "name,n\nHeron,1\nCoot,2\n"), ("b.csv", "")]);
        peer.assert_counts("a.zip --table a.csv", archive, [2, 0]);
        let archive = create_archive(&[("a.csv", "name,n\nHeron,1\n"), (name, "name,n\nCoot,2\n")]);
        let command = "a.zip --table a.csv --replace";
        peer.assert_question(command, &archive, &format!("not read: {name:?}."));
    }
    Ok(())
}

#[test]
fn question_about_an_unread_file_of_an_archive_has_a_remedy_that_keeps_the_rows() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "name,n\nHeron,1\nCoot,2\n";
    peer.assert_counts(
        "a.zip --table a.csv",
        create_archive(&[("a.csv", table)]),
        [2, 0],
    );
    let create_file = |table| create_archive(&[("a.csv", table), ("b.csv", "name,n\nCoot,2\n")]);
    let command = "a.zip --table a.csv --replace";
    peer.assert_question(
        command,
        create_file("name,n\nHeron,1\n"),
        "move them to a table that is read",
    );
    peer.assert_counts(command, create_file(table), [0, 0]);
    Ok(())
}

#[test]
fn rows_in_a_nested_json_collection_are_withdrawn_only_after_a_question() -> Result<()> {
    for collection in [r#"[[{"name":"Coot"}]]"#, r#"{"x":{"name":"Coot"}}"#] {
        let mut peer = MemoryPeer::new()?;
        let file = r#"{"rows":[{"name":"Heron"},{"name":"Coot"}]}"#;
        peer.assert_counts("a.json --table rows", file, [2, 0]);
        let file = format!(r#"{{"rows":[{{"name":"Heron"}}],"other":{collection}}}"#);
        peer.assert_question(
            "a.json --table rows --replace",
            file,
            "not read: \"other\".",
        );
    }
    Ok(())
}

#[test]
fn hiding_a_known_unread_sheet_causes_no_question() {
    let mut peer = MemoryPeer::new().unwrap();
    let create_file = |table| create_two_sheets(&create_sheet(table), "code,name\nx,1\ny,2");
    peer.assert_counts("a.xlsx --table May", create_file("name,n\nHeron,1"), [1, 0]);
    let file = create_file("name,n\nHeron,2");
    let file = replace_xml(&file, r#"name="June""#, r#"name="June" state="hidden""#);
    peer.assert_counts("a.xlsx --table May --replace", file, [1, 1]);
}
