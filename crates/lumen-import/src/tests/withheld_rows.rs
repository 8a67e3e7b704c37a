//! A skipped, private or withdrawn row is published again only after a question.

use anyhow::Result;

use super::memory_peer::MemoryPeer;

const TABLE: &str = "species,date,count,sensitive\n\
    Heron,2024-05-01,5,\nCoot,2024-05-02,3,\nSwan,2024-05-03,9,\nOrchid,2024-05-04,2,\n";

/// Each peer has published all rows of `a.csv` but the orchid, for another reason.
fn create_peers() -> Result<Vec<(&'static str, MemoryPeer)>> {
    let mut peers = Vec::new();
    for (options, mark) in [
        ("--skip-lines 5", ""),
        ("--private-rows drop", "yes"),
        ("--last-line 4", ""),
        ("", ""),
    ] {
        let mut peer = MemoryPeer::new()?;
        let table = TABLE.replace(",2,", &format!(",2,{mark}"));
        peer.assert_counts(
            &format!("a.csv {options}"),
            table,
            [3 + usize::from(options.is_empty()), 0],
        );
        if options.is_empty() {
            peer.withdraw_species("Orchid");
        }
        peers.push((options, peer));
    }
    Ok(peers)
}

#[test]
fn no_change_of_the_file_or_of_the_options_publishes_a_withheld_row() -> Result<()> {
    // `--last-line` is reused only for an unchanged file, so the orchid moves above it.
    let table = TABLE
        .replace("Orchid,2024-05-04,2,\n", "")
        .replace("Heron", "Orchid,2024-05-04,2,\nHeron");
    let edited = table.replace(",2,", ",4,");
    let widened = table
        .replace(",\n", ",,pond\n")
        .replace("sensitive", "sensitive,site");
    for (command, table) in [
        ("a.csv", &edited),
        ("a.csv --key species", &edited),
        ("a.csv --replace", &table.replace("2024-05-", "2024/05/")),
        ("a.csv --replace --drop-columns count", &table),
        ("a.csv --replace --add-columns site", &widened),
        ("a.csv --source ann", &table),
        ("a.csv --source ann", &edited),
        ("b.csv --source ann", &edited),
        ("b.csv --skip-equal-rows", &table),
        ("b.csv --skip-equal-rows", &edited),
    ] {
        for (options, mut peer) in create_peers()? {
            let (name, arguments) = command.split_once(' ').unwrap_or((command, ""));
            let arguments = format!("{arguments} --last-line 5 --dataset {}", &name[..1]);
            let result = peer.import_file(name, table, &super::parse_options(&arguments), || true);
            match result.map_err(|error| error.to_string()) {
                Err(message) => assert!(
                    message.contains("--skip-lines"),
                    "{options}, {command}: {message}"
                ),
                // A skipped row is found by its cells in the file.
                Ok(outcome) => assert!(
                    options.contains("skip") && outcome.new_count == 3,
                    "{options}, {command}"
                ),
            }
        }
    }
    Ok(())
}

#[test]
fn withdrawn_row_that_is_skipped_or_confirmed_as_deleted_causes_no_further_question() -> Result<()>
{
    let shortened = TABLE.replace("Orchid,2024-05-04,2,\n", "");
    for (answer, table) in [
        ("--skip-lines 5", TABLE),
        ("--forget missing-rows", &shortened),
    ] {
        let (_, mut peer) = create_peers()?.pop().unwrap();
        let table = format!("{table}Wren,2024-05-05,1,\n");
        peer.assert_question("a.csv", &table, "you have withdrawn");
        peer.assert_counts(&format!("a.csv {answer}"), &table, [1, 0]);
        peer.assert_counts("a.csv", format!("{table}Tit,2024-05-06,7,\n"), [1, 0]);
        peer.assert_counts("b.csv", "plant,cover\nPoa,4\n", [1, 0]);
    }
    Ok(())
}

#[test]
fn row_that_a_replacement_has_withdrawn_causes_a_question_only_if_it_may_have_returned()
-> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("a.csv", TABLE, [4, 0]);
    let table = TABLE.replace("Orchid,2024-05-04,2,\n", "");
    peer.assert_counts("a.csv --replace", &table, [0, 1]);
    peer.assert_counts("a.csv", format!("{table}Wren,2024-05-05,1,\n"), [1, 0]);
    let respelled = TABLE.replace("2024-05-", "2024/05/");
    for (options, table) in [
        ("", TABLE),
        ("--drop-columns count", TABLE),
        ("", &respelled),
    ] {
        peer.assert_question(
            &format!("a.csv --replace {options}"),
            table,
            "you have withdrawn",
        );
    }
    Ok(())
}

#[test]
fn answer_about_the_withdrawals_of_another_computer_covers_one_dataset() -> Result<()> {
    let (_, mut peer) = create_peers()?.pop().unwrap();
    peer.restore_key()?;
    peer.assert_question("b.csv", "plant,cover\nPoa,4\n", "does not remember");
    peer.assert_counts(
        "b.csv --forget withdrawn-rows",
        "plant,cover\nPoa,4\n",
        [1, 0],
    );
    peer.assert_counts("b.csv", "plant,cover\nPoa,4\nCarex,9\n", [1, 0]);
    peer.assert_question("a.csv --skip-equal-rows", TABLE, "does not remember");
    peer.assert_question(
        "a.csv --skip-equal-rows",
        TABLE,
        "an earlier import withheld",
    );
    peer.assert_counts(
        "a.csv --skip-equal-rows --forget withdrawn-rows",
        TABLE,
        [1, 0],
    );
    Ok(())
}

#[test]
fn withdrawn_record_without_a_dataset_counts_for_each() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("a.csv", TABLE, [4, 0]);
    peer.restore_key()?;
    peer.withdraw_species("Orchid");
    peer.assert_counts(
        "b.csv --forget missing-rows",
        "plant,cover\nPoa,4\n",
        [1, 0],
    );
    peer.assert_counts("b.csv", "plant,cover\nPoa,4\nCarex,9\n", [1, 0]);
    let respelled = TABLE.replace("2024-05-", "2024/05/");
    peer.assert_question(
        "a.csv --dataset a",
        respelled,
        "1 row that you have withdrawn",
    );
    Ok(())
}

#[test]
fn skipped_total_is_no_answer_for_the_rows_that_another_computer_has_passed() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "species,count\nHeron,5\nOrchid,1\nCoot,3\nSwan,8\nTotal,17\n";
    peer.assert_counts("a.csv --skip-lines 3,6", table, [3, 0]);
    peer.restore_key()?;
    let command = "a.csv --skip-equal-rows --skip-lines";
    peer.assert_question(
        &format!("{command} 6"),
        table,
        "may have withheld 1 row (line 3)",
    );
    peer.assert_counts(&format!("{command} 3,6"), table, [0, 0]);
    Ok(())
}

#[test]
fn another_last_line_publishes_further_rows_of_an_unchanged_file() -> Result<()> {
    let rows = "{\"species\":\"Heron\"}\n{\"species\":\"Coot\"}\n{\"species\":\"Orchid\"}\n";
    let mut peer = MemoryPeer::new()?;
    for command in ["a.jsonl --last-line 1", "a.jsonl --last-line 2"] {
        peer.assert_counts(command, rows, [1, 0]);
    }
    peer.assert_question("b.jsonl --skip-equal-rows", rows, "withheld 1 row (line 3)");
    peer.assert_counts("a.jsonl --forget last-line", rows, [1, 0]);
    Ok(())
}

#[test]
fn question_offers_the_lines_of_the_rows_only_where_lines_can_be_skipped() -> Result<()> {
    let (_, mut peer) = create_peers()?.pop().unwrap();
    peer.assert_question(
        "a.csv --skip-lines 2",
        TABLE,
        "Omit these rows: pass --skip-lines 2,5",
    );
    let document = r#"[{"species":"Orchid","date":"2024-05-04","count":"2"}]"#;
    peer.assert_question(
        "a.json",
        document,
        "delete it from the file\n  Publish them",
    );
    Ok(())
}

#[test]
fn second_computer_asks_once_about_the_last_rows_of_an_edited_file() -> Result<()> {
    let table = format!("{TABLE}Wren,2024-05-05,1,\n");
    for (answer, new_count) in [
        ("--skip-lines 5 --forget withheld-rows", 1),
        ("--forget withheld-rows", 2),
    ] {
        let (_, mut peer) = create_peers()?.swap_remove(0);
        peer.restore_key()?;
        let command = "a.csv --skip-equal-rows";
        peer.assert_question(command, &table, "may have withheld 2 rows (line 5, line 6)");
        let skip_command = format!("{command} --skip-lines 5");
        peer.assert_question(&skip_command, &table, "may have withheld 1 row (line 6)");
        peer.assert_counts(&format!("{command} {answer}"), &table, [new_count, 0]);
        peer.assert_counts("a.csv", format!("{table}Tit,2024-05-06,7,\n"), [1, 0]);
    }
    Ok(())
}

#[test]
fn omitted_total_is_no_answer_for_the_last_rows_on_a_second_computer() -> Result<()> {
    for option in ["--skip-lines 6", "--last-line 5"] {
        let (_, mut peer) = create_peers()?.swap_remove(0);
        peer.restore_key()?;
        let command = format!("a.csv --skip-equal-rows {option}");
        let table = format!("{TABLE}Total,,19,\n");
        peer.assert_question(&command, table, "may have withheld 1 row (line 5)");
    }
    Ok(())
}

#[test]
fn serial_number_identifies_a_row_whatever_the_other_keys_are() -> Result<()> {
    for (first_key, key) in [(981933, 151234002), (20240501, 1746082800), (17, 20481932)] {
        let mut peer = MemoryPeer::new()?;
        let table = format!("occurrenceID,species,sensitive\n1,Coot,\n{key},Eagle,yes\n");
        peer.assert_counts("a.csv --private-rows drop", table, [1, 0]);
        let table = format!("occurrenceID,species\n{first_key},Wren\n{key},Eagle\n");
        peer.assert_question("b.csv --dataset b", table, "withheld 1 row (line 3)");
    }
    Ok(())
}

#[test]
fn time_as_a_key_identifies_no_row_of_another_file() -> Result<()> {
    for (column, prefix) in [("time", "2025-05-01T06:0"), ("clip", "20250501060")] {
        let mut peer = MemoryPeer::new()?;
        let create_table = |first, second| {
            format!("{column},species,sensitive\n{prefix}1,{first}\n{prefix}2,{second}\n")
        };
        let options = format!("--key {column} --private-rows drop");
        let table = create_table("Heron,", "Eagle,yes");
        peer.assert_counts(&format!("a.csv {options}"), table, [1, 0]);
        let table = create_table("Owl,yes", "Swan,");
        let notes = peer.assert_counts(&format!("b.csv --dataset b {options}"), table, [1, 0]);
        assert!(notes.contains("Dropped: 1"), "{notes}");
    }
    Ok(())
}

#[test]
fn row_number_of_another_source_does_not_make_a_private_row_public() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "occurrenceID,species,sensitive\n1,Coot,\n2,Teal,\n3,Swan,\n";
    peer.assert_counts("a.csv --source monday --private-rows drop", table, [3, 0]);
    let table = table.replace("Swan,", "Eagle,yes");
    let notes = peer.assert_counts("a.csv --source tuesday", table, [2, 0]);
    assert!(notes.contains("Dropped: 1"), "{notes}");
    Ok(())
}

#[test]
fn malformed_or_detached_observation_after_the_last_line_is_no_footer() -> Result<()> {
    for tail in [
        "Eagle,2024-05-20,2,,check ID",
        "Eagle,2024-05-20,2",
        "Eagle,,2,",
        "Total,,19,\n\nEagle,2024-05-20,2,",
    ] {
        let mut peer = MemoryPeer::new()?;
        peer.assert_counts("a.csv --last-line 5", format!("{TABLE}{tail}\n"), [4, 0]);
        let table = format!("{TABLE}Eagle,2024-05-20,3,\nOwl,2024-05-22,1,\n");
        peer.assert_question("a.csv --last-line 6", table, "no longer has 1 row");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "is_complete: true")]
fn known_issue_deleted_row_that_returns_with_an_edit_is_published() {
    let mut peer = MemoryPeer::new().unwrap();
    peer.assert_counts("a.csv", TABLE, [4, 0]);
    peer.assert_counts(
        "a.csv --replace",
        TABLE.replace("Orchid,2024-05-04,2,\n", ""),
        [0, 1],
    );
    peer.assert_question("a.csv", TABLE.replace(",2,", ",4,"), "withdrawn");
}

#[test]
fn station_uuid_as_a_key_identifies_no_observation_of_another_file() -> Result<()> {
    for (column, key, names_observation) in [
        ("station", "station", false),
        ("trapID", "trapID", false),
        ("trapRecordID", "trapRecordID", true),
        ("station", "station,visit", true),
    ] {
        let mut peer = MemoryPeer::new()?;
        let create_table = |first_row, second_row| {
            let prefix = "7,1b4e28ba-2fa1-41d2-883f-0016d3cca42";
            format!(
                "visit,{column},species,sensitive\n{prefix}1,{first_row}\n{prefix}2,{second_row}\n"
            )
        };
        let command = format!("monday.csv --key {key} --private-rows drop");
        peer.assert_counts(&command, create_table("Heron,", "Eagle,yes"), [1, 0]);
        let command = format!("tuesday.csv --key {key} --dataset tuesday");
        let table = create_table("Coot,", "Swan,");
        match names_observation {
            true => peer.assert_question(&command, table, "withheld 1 row (line 3)"),
            false => drop(peer.assert_counts(&command, table, [2, 0])),
        }
    }
    Ok(())
}

#[test]
fn globally_unique_key_identifies_a_row_in_any_file() -> Result<()> {
    for prefix in [
        "1b4e28ba-2fa1-41d2-883f-0016d3cca42",
        "https://example.org/",
        "OBS20481937",
    ] {
        let create_table = |rows: &str| {
            let rows = rows.split(' ').map(|row| format!("{prefix}{row}\n"));
            format!(
                "occurrenceID,species,sensitive\n{}",
                String::from_iter(rows)
            )
        };
        let mut peer = MemoryPeer::new()?;
        let table = create_table("1,Heron, 2,Eagle,yes 3,Orchid,");
        peer.assert_counts("may.csv --private-rows drop", table, [2, 0]);
        peer.withdraw_species("Orchid");
        for (rows, expected) in [
            ("4,Coot, 2,Eagle,", "withheld 1 row (line 3)"),
            ("4,Coot, 3,Orchis,", "withdrawn 1 row (line 3)"),
        ] {
            peer.assert_question("june.csv --dataset june", create_table(rows), expected);
        }
        let table = create_table("4,Coot, 1,Heron,yes");
        let notes = peer.assert_counts("june.csv --private-rows drop", table, [1, 0]);
        assert!(notes.contains("already public") && !notes.contains("Dropped: 1"));
    }
    Ok(())
}

#[test]
fn higher_last_line_publishes_the_omitted_rows_unless_they_have_moved() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "species,count\nHeron,1\nCoot,2\nSwan,3\n";
    peer.assert_counts("a.csv --last-line 3", table, [2, 0]);
    let moved = table.replace("Swan", "Wren,4\nSwan");
    peer.assert_question("a.csv --last-line 5", moved, "withheld 1 row (line 5)");
    peer.assert_counts(
        "a.csv --last-line 5",
        format!("{table}Wren,4\nTeal,5\n"),
        [2, 0],
    );
    Ok(())
}

#[test]
fn private_row_with_the_key_of_a_public_one_stays_withheld() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let table = "occurrenceID,species,sensitive\n1,Heron,\n1,Eagle,yes\n";
    peer.assert_counts("a.csv --private-rows drop", table, [1, 0]);
    peer.assert_counts("a.csv", table, [0, 0]);
    peer.assert_question(
        "a.csv",
        table.replace("1,Eagle,yes", "2,Eagle,"),
        "no longer has 1 row",
    );
    Ok(())
}

#[test]
fn edited_row_that_another_replaces_after_the_last_line_causes_a_question() {
    let mut peer = MemoryPeer::new().unwrap();
    peer.assert_counts(
        "a.csv --last-line 2",
        "species,count\nHeron,1\nEagle,2\n",
        [1, 0],
    );
    let table = "species,count\nHeron,1\nEagle,3\nOwl,4\n";
    peer.assert_question("a.csv --last-line 3", table, "no longer has 1 row");
}

#[test]
fn row_that_is_public_without_a_source_is_not_reported_as_dropped() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "species,sensitive\nHeron,\nEagle,\n";
    peer.assert_counts("a.csv", table, [2, 0]);
    let command = "a.csv --source ann --replace --private-rows drop";
    let notes = peer.assert_counts(command, table.replace("Eagle,", "Eagle,yes"), [1, 0]);
    assert!(!notes.contains("Dropped: 1"), "the row is public");
    assert!(notes.contains("public until `lumen withdraw`"), "{notes}");
    let command = "a.csv --source bob --forget withheld-rows";
    let notes = peer.assert_counts(
        command,
        "species,sensitive\nCoot,\nEagle,yes\nOwl,yes\n",
        [1, 0],
    );
    assert!(
        notes.contains("Dropped: 1") && notes.contains("1 row (line 3 as "),
        "{notes}"
    );
}

#[test]
fn changed_total_or_table_after_the_last_line_causes_no_question() -> Result<()> {
    for footer in [
        "Total,,N",
        "\nTotal,,1N\nSpecies seen,,N",
        "\nSummary,,\nSpecies,N,\nVisits,1N,",
        "\nsite,2025,\nPond,N,\n\nWood,1N,",
        "Maximum,2024-05-0N,N",
        "\nsite,area,visits\nPond,4,N\nWood,9,1N\nMoor,7,2N\nDune,5,3N",
    ] {
        let mut peer = MemoryPeer::new()?;
        let mut table = "species,date,count\n".to_owned();
        for line in 2..6 {
            table += &format!("Heron,2024-05-0{line},1\n");
            let content = table.clone() + &footer.replace('N', &line.to_string());
            peer.assert_counts(&format!("a.csv --last-line {line}"), content, [1, 0]);
        }
    }
    Ok(())
}

#[test]
fn key_that_unrelated_files_share_identifies_no_row_of_another_file() -> Result<()> {
    for prefix in ["", "A-1", "000000", "20240501-"] {
        let mut peer = MemoryPeer::new()?;
        let create_table = |first, second| {
            format!("occurrenceID,species,sensitive\n{prefix}1,{first}\n{prefix}2,{second}\n")
        };
        peer.assert_counts(
            "a.csv --private-rows drop",
            create_table("Heron,", "Eagle,yes"),
            [1, 0],
        );
        peer.assert_counts("b.csv --dataset b", create_table("Coot,", "Swan,"), [2, 0]);
    }
    Ok(())
}

#[test]
#[should_panic(expected = "is_complete: true")]
fn known_issue_edited_row_of_another_table_is_published_if_it_is_replaced() {
    let mut peer = MemoryPeer::new().unwrap();
    let create_table = |rows, other_row| {
        format!("species,count\nHeron,1\n{rows}\nspecies,number\nKite,1\n{other_row}\n")
    };
    peer.assert_counts("a.csv --last-line 2", create_table("", "Eagle,2"), [1, 0]);
    let table = create_table("Eagle,3\n", "Owl,4");
    peer.assert_question("a.csv --last-line 3", table, "no longer has 1 row");
}

#[test]
fn short_key_identifies_a_withheld_row_of_an_edited_copy() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "occurrenceID,species,sensitive\nA-16,Heron,\nA-17,Eagle,yes\n";
    peer.assert_counts("a.csv --private-rows drop", table, [1, 0]);
    let table = "occurrenceID,species,sensitive\nA-17,Aquila,\n";
    peer.assert_question("b.csv", table, "withheld");
}

#[test]
#[should_panic(expected = "withheld")]
fn known_issue_site_uuid_as_a_key_is_taken_for_one_observation() {
    let mut peer = MemoryPeer::new().unwrap();
    let header = "site,species,sensitive\n1b4e28ba-2fa1-41d2-883f-0016d3cca421";
    let command = "monday.csv --key site --private-rows drop --replace";
    peer.assert_counts(command, format!("{header},Eagle,yes\n"), [0, 0]);
    peer.assert_counts(
        "tuesday.csv --key site",
        format!("{header},Coot,\n"),
        [1, 0],
    );
}

#[test]
#[should_panic(expected = "no longer has 1 row")]
fn known_issue_changed_footer_that_fits_every_column_causes_a_question() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "species,count\nHeron,1\nTotal,1\nSpecies seen,1\n";
    peer.assert_counts("a.csv --last-line 2", table, [1, 0]);
    let table = "species,count\nHeron,1\nCoot,2\nTotal,3\nSpecies seen,2\n";
    peer.assert_counts("a.csv --last-line 3", table, [1, 0]);
}

#[test]
#[should_panic(expected = "withheld 1 row")]
fn known_issue_unix_time_is_taken_for_a_serial_number() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "t,species,sensitive\n1746079200,Heron,\n1746082800,Eagle,yes\n";
    peer.assert_counts("a.csv --key t --private-rows drop", table, [1, 0]);
    let table = "t,species\n1746082800,Fox\n";
    peer.assert_counts("b.csv --key t --dataset b", table, [1, 0]);
}

#[test]
fn row_number_beside_a_global_key_or_after_a_date_identifies_no_row_of_another_file() -> Result<()>
{
    for (prefix, last_key) in [
        ("", "https://example.org/151234002"),
        ("", "151234002"),
        ("202505010", "2025050109"),
    ] {
        let mut peer = MemoryPeer::new()?;
        let header = "occurrenceID,species,sensitive";
        let table = format!("{header}\n{prefix}1,Coot,\n{prefix}2,Eagle,yes\n");
        peer.assert_counts("a.csv --private-rows drop", table, [1, 0]);
        let table = format!("{header}\n{prefix}1,Tiger,yes\n{prefix}2,Hawk,\n{last_key},Plume,\n");
        let notes = peer.assert_counts("b.csv --dataset b --private-rows drop", &table, [2, 0]);
        assert!(notes.contains("Dropped: 1"), "{notes}");
        peer.assert_counts("b.csv --dataset b --replace", table, [0, 0]);
    }
    Ok(())
}

#[test]
fn equal_serial_number_neither_withdraws_a_record_of_another_file_nor_calls_the_row_public()
-> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("a.csv --key t", "t,species\n1746079200,Heron\n", [1, 0]);
    let table = "t,species,sensitive\n1746079200,Fox,yes\n1746082800,Vole,\n";
    let command = "b.csv --key t --dataset b --private-rows drop";
    let notes = peer.assert_counts(command, table, [1, 0]);
    assert!(
        notes.contains("If those are the same observations") && !notes.contains("already public"),
        "{notes}"
    );
    peer.assert_counts(&format!("{command} --replace"), table, [0, 0]);
    Ok(())
}

#[test]
fn key_in_a_column_that_is_named_for_a_time_identifies_a_withheld_row() -> Result<()> {
    for prefix in ["1b4e28ba-2fa1-41d2-883f-0016d3cca42", "15123400"] {
        let mut peer = MemoryPeer::new()?;
        let table =
            format!("date_time_ref,species,sensitive\n{prefix}1,Coot,\n{prefix}2,Eagle,yes\n");
        peer.assert_counts(
            "a.csv --key date_time_ref --private-rows drop",
            table,
            [1, 0],
        );
        let table = format!("date_time_ref,species,count\n{prefix}2,Eagle,2\n");
        peer.assert_question(
            "b.csv --key date_time_ref --dataset b",
            table,
            "withheld 1 row",
        );
    }
    Ok(())
}

#[test]
fn omitted_observation_with_a_summary_word_is_no_total() -> Result<()> {
    let rows = (0..120).map(|index| format!("Ann,Heron {index},2025-05-01,{}\n", index % 5));
    let table = format!("observer,species,date,count\n{}", String::from_iter(rows));
    for label in ["Max", "A4 median strip"] {
        for (first_command, second_command) in [
            ("a.csv --skip-lines 122", "a.csv --skip-lines 123"),
            ("a.csv --last-line 121", "a.csv --last-line 122"),
            (
                "a.csv --skip-lines 122",
                "b.csv --dataset b --skip-equal-rows",
            ),
        ] {
            let mut peer = MemoryPeer::new()?;
            let first_table = format!("{table}{label},Eagle,2025-05-20,2\n");
            peer.assert_counts(first_command, first_table, [120, 0]);
            let edited_table = format!("{table}{label},Eagle,2025-05-20,3\nEva,Owl,2025-05-22,1\n");
            peer.assert_question(second_command, edited_table, "no longer has 1 row");
        }
    }
    Ok(())
}

#[test]
fn json_line_after_the_last_line_is_a_footer_only_without_a_published_column() -> Result<()> {
    let (heron, coot) = (r#"{"species":"Heron"}"#, r#"{"species":"Coot"}"#);
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts(
        "a.jsonl --last-line 1",
        format!("{heron}\n{{\"total\":1}}\n"),
        [1, 0],
    );
    let rows = format!("{heron}\n{coot}\n{{\"total\":2}}\n{{\"species\":\"Eagle\",\"n\":1}}\n");
    peer.assert_counts("a.jsonl --last-line 2", rows, [1, 0]);
    let rows = format!(
        "{heron}\n{coot}\n{{\"species\":\"Aquila\"}}\n{{\"total\":3}}\n{{\"species\":\"Owl\"}}\n"
    );
    peer.assert_question("a.jsonl --last-line 3", rows, "no longer has 1 row");
    Ok(())
}

#[test]
fn older_copy_does_not_end_the_question_about_last_rows_on_a_second_computer() {
    let (_, mut peer) = create_peers().unwrap().swap_remove(0);
    peer.restore_key().unwrap();
    let older_table = String::from_iter(TABLE.split_inclusive('\n').take(4));
    peer.assert_counts("a.csv --skip-equal-rows", &older_table, [0, 0]);
    peer.assert_question("a.csv", TABLE, "withheld 1 row (line 5)");
    peer.assert_question("b.csv --skip-equal-rows", TABLE, "withheld 1 row (line 5)");
    peer.assert_counts("a.csv --replace", older_table.replace(",9,", ",8,"), [1, 1]);
    let table = TABLE.replace(",9,", ",8,");
    peer.assert_question("a.csv", &table, "withheld 1 row (line 5)");
    let table = format!("{table}Wren,2024-05-05,1,\n");
    peer.assert_counts(
        "a.csv --skip-lines 5 --forget withheld-rows",
        &table,
        [1, 0],
    );
    peer.assert_counts("a.csv", format!("{table}Tit,2024-05-06,7,\n"), [1, 0]);
}

#[test]
fn new_source_asks_about_a_withheld_row_on_a_second_computer() {
    let (_, mut peer) = create_peers().unwrap().swap_remove(0);
    peer.restore_key().unwrap();
    peer.assert_question("a.csv --source laptop", TABLE, "withheld 1 row (line 5)");
    peer.assert_counts("a.csv --source laptop --skip-lines 5", TABLE, [3, 0]);
}

#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "may have withheld")]
fn known_issue_stdin_with_the_newest_row_first_always_asks_on_a_second_computer() {
    let (mut peer, stream) = (MemoryPeer::new().unwrap(), tempfile::tempfile().unwrap());
    let path = format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&stream));
    let create_table = |rows| format!("species,count\n{rows}Heron,1\nCoot,2\nTeal,4\n");
    peer.assert_counts(&path, create_table(""), [3, 0]);
    peer.restore_key().unwrap();
    lumen_client::data_directory::mark_author_key_imported(peer.directory.path()).unwrap();
    let command = format!("{path} --skip-equal-rows");
    let answer = format!("{command} --forget withheld-rows");
    peer.assert_counts(&answer, create_table("Owl,1\n"), [1, 0]);
    peer.assert_counts(&command, create_table("Tit,7\nOwl,1\n"), [1, 0]);
}

#[test]
fn edited_private_row_with_a_public_serial_number_is_not_reported_as_dropped() {
    let mut peer = MemoryPeer::new().unwrap();
    peer.assert_counts("a.csv", "occurrenceID,species\n151234002,Eagle\n", [1, 0]);
    let table = "occurrenceID,species,sensitive\n151234002,Aquila,yes\n151234003,Coot,\n";
    let notes = peer.assert_counts("b.csv --dataset b --private-rows drop", table, [1, 0]);
    assert!(!notes.contains("Dropped: 1"), "the row is public");
}

#[test]
fn public_row_whose_flag_changes_in_another_file_is_not_reported_as_dropped() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "occurrenceID,species,sensitive\n151234002,Eagle,no\n";
    peer.assert_counts("a.csv --private-rows drop", table, [1, 0]);
    let table = "occurrenceID,species,sensitive\n151234002,Eagle,yes\n151234003,Coot,no\n";
    let notes = peer.assert_counts("b.csv --dataset b --private-rows drop", table, [1, 0]);
    assert!(!notes.contains("Dropped: 1"), "the row is public");
}

#[test]
fn serial_numbers_that_all_start_with_a_date_identify_a_withheld_row() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "occurrenceID,species,sensitive\n151234002,Coot,\n201205017,Eagle,yes\n";
    peer.assert_counts("a.csv --private-rows drop", table, [1, 0]);
    let table = "occurrenceID,species\n201205017,Aquila\n";
    peer.assert_question("b.csv --dataset b", table, "withheld");
}

#[test]
fn private_row_that_another_file_or_source_has_published_is_dropped_only_after_its_withdrawal()
-> Result<()> {
    for (header, row) in [
        ("", ""),
        ("occurrenceID,", "7,"),
        ("occurrenceID,", "151234002,"),
    ] {
        for command in [
            "a.csv --source bob",
            "b.csv --dataset b",
            "b.csv --source bob",
        ] {
            let mut peer = MemoryPeer::new()?;
            let table = format!("{header}species,sensitive\n{row}Eagle,no\n");
            peer.assert_counts("a.csv --source ann", &table, [1, 0]);
            let table = table.replace(",no", ",yes") + &row.replace(',', "1,") + "Coot,no\n";
            let command = format!("{command} --private-rows drop");
            let notes = peer.assert_counts(&command, &table, [1, 0]);
            let id = peer.records[0].id().to_string();
            assert!(
                notes.contains(&id) && !notes.contains("Dropped"),
                "{command}: {notes}"
            );
            peer.withdraw_species("Eagle");
            let notes = peer.assert_counts(&command, &table, [0, 0]);
            assert!(notes.contains("Dropped: 1"), "{command}: {notes}");
        }
    }
    Ok(())
}

#[test]
fn growing_file_is_not_asked_about_the_row_numbers_of_a_withdrawn_dataset() -> Result<()> {
    let create_table = |species, row_count| {
        let rows = (1..=row_count).map(|number| format!("{number},{species}\n"));
        format!("occurrenceID,species\n{}", String::from_iter(rows))
    };
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("a.csv", create_table("Heron", 5), [5, 0]);
    peer.withdraw_dataset("a")?;
    for row_count in 1..5 {
        peer.assert_counts("b.csv", create_table("Coot", row_count), [1, 0]);
    }
    Ok(())
}

#[test]
fn restored_data_directory_asks_about_the_last_rows_of_a_later_import() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts(
        "a.csv",
        String::from_iter(TABLE.split_inclusive('\n').take(3)),
        [2, 0],
    );
    let backup = tempfile::tempdir()?;
    for entry in std::fs::read_dir(&peer.directory)? {
        let path = entry?.path();
        if path.is_file() {
            std::fs::copy(&path, backup.path().join(path.file_name().unwrap()))?;
        }
    }
    peer.assert_counts("a.csv --skip-lines 5", TABLE, [1, 0]);
    peer.directory = backup;
    peer.assert_question("a.csv --skip-equal-rows", TABLE, "withheld 1 row (line 5)");
    Ok(())
}

#[test]
#[should_panic(expected = "is_complete: true")]
fn known_issue_short_key_identifies_no_withheld_row_beside_an_edited_public_one() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "occurrenceID,species,sensitive\nA-16,Heron,\nA-17,Eagle,yes\n";
    peer.assert_counts("a.csv --private-rows drop", table, [1, 0]);
    peer.assert_question(
        "b.csv",
        "occurrenceID,species\nA-16,Ardea\nA-17,Aquila\n",
        "withheld",
    );
}

#[test]
#[should_panic(expected = "the row is public")]
fn known_issue_edited_private_row_with_a_short_public_key_is_reported_as_dropped() {
    let mut peer = MemoryPeer::new().unwrap();
    peer.assert_counts("a.csv", "occurrenceID,species\n17,Eagle\n", [1, 0]);
    let table = "occurrenceID,species,sensitive\n17,Aquila,yes\n18,Coot,\n";
    let notes = peer.assert_counts("b.csv --dataset b --private-rows drop", table, [1, 0]);
    assert!(!notes.contains("Dropped: 1"), "the row is public");
}

#[test]
#[cfg(target_os = "linux")]
fn stdin_with_a_new_source_asks_once_about_a_withheld_row_on_a_second_computer() {
    let (_, mut peer) = create_peers().unwrap().swap_remove(0);
    peer.restore_key().unwrap();
    lumen_client::data_directory::mark_author_key_imported(peer.directory.path()).unwrap();
    let stream = tempfile::tempfile().unwrap();
    let path = format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&stream));
    let command = format!("{path} --source laptop");
    peer.assert_question(&command, TABLE, "withheld 1 row (line 5)");
    peer.assert_counts(&format!("{command} --forget withheld-rows"), TABLE, [4, 0]);
    peer.assert_counts(&command, format!("{TABLE}Wren,2024-05-05,1,\n"), [1, 0]);
}

#[test]
#[should_panic(expected = "is_complete: true")]
fn known_issue_short_key_identifies_no_withdrawn_row_of_an_edited_copy() {
    let mut peer = MemoryPeer::new().unwrap();
    peer.assert_counts(
        "a.csv",
        "occurrenceID,species\nA-16,Heron\nA-17,Eagle\n",
        [2, 0],
    );
    peer.withdraw_species("Eagle");
    peer.assert_question("b.csv", "occurrenceID,species\nA-17,Aquila\n", "withdrawn");
}

#[test]
#[should_panic(expected = "withheld 1 row")]
fn known_issue_row_number_of_a_private_row_causes_a_question_in_another_file() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "occurrenceID,species,sensitive\n1,Eagle,yes\n2,Heron,\n";
    peer.assert_counts("a.csv --private-rows drop", table, [1, 0]);
    peer.assert_counts("b.csv", "occurrenceID,species\n1,Fox\n", [1, 0]);
}

#[test]
#[should_panic(expected = "not read")]
fn known_issue_edit_of_the_table_of_another_dataset_causes_a_question() {
    let mut peer = MemoryPeer::new().unwrap();
    for count in [1, 2] {
        let file = format!(
            r#"{{"may":[{{"name":"Heron","n":{count}}}],"june":[{{"name":"Owl","n":{count}}}]}}"#
        );
        for table in ["may", "june"] {
            peer.assert_counts(
                &format!("a.json --table {table} --replace"),
                &file,
                [1, count - 1],
            );
        }
    }
}

fn prepend_and_import_rows(peer: &mut MemoryPeer) {
    peer.restore_key().unwrap();
    let rows = String::from_iter((1..7).map(|day| format!("Tit,2024-06-0{day},1,\n")));
    let table = TABLE.replace("Heron", &format!("{rows}Heron"));
    peer.assert_question("a.csv --skip-equal-rows", table, "may have withheld");
}

#[test]
fn file_that_has_grown_at_the_top_asks_about_withheld_rows_on_a_second_computer() {
    prepend_and_import_rows(&mut create_peers().unwrap().swap_remove(0).1);
}

#[test]
#[should_panic(expected = "is_complete: true")]
fn known_issue_file_that_has_grown_at_the_top_publishes_a_withheld_row_beside_another_file() {
    let (_, mut peer) = create_peers().unwrap().swap_remove(0);
    peer.assert_counts(
        "b.csv --dataset b",
        "species,date,count\nFox,2023-01-01,7\n",
        [1, 0],
    );
    prepend_and_import_rows(&mut peer);
}

#[test]
#[should_panic(expected = "is_complete: true")]
fn known_issue_doubled_file_with_a_new_source_publishes_a_withheld_row() {
    let mut peer = MemoryPeer::new().unwrap();
    peer.assert_counts("a.csv --source day1 --skip-lines 5", TABLE, [3, 0]);
    peer.restore_key().unwrap();
    let rows = String::from_iter((1..7).map(|day| format!("Tit,2024-06-0{day},1,\n")));
    peer.assert_question("a.csv --source day2", format!("{TABLE}{rows}"), "withheld");
}

#[test]
#[should_panic(expected = "is_complete: true")]
fn known_issue_withheld_row_that_looks_like_a_correction_is_published() {
    let mut peer = MemoryPeer::new().unwrap();
    let table = "species,date,site\nHeron,2024-05-01,Pond\nCoot,2024-05-02,Lake\n";
    peer.assert_counts(
        "a.csv --skip-lines 4",
        format!("{table}Eagle,2024-05-02,Lake\n"),
        [2, 0],
    );
    peer.restore_key().unwrap();
    peer.assert_counts("a.csv --skip-equal-rows", table, [0, 0]);
    peer.assert_question(
        "a.csv --replace",
        table.replace("Coot", "Eagle"),
        "withheld",
    );
}

#[test]
#[should_panic(expected = "the row is public")]
fn known_issue_private_row_that_is_public_with_another_column_is_reported_as_dropped() {
    let mut peer = MemoryPeer::new().unwrap();
    peer.assert_counts("a.csv", "species,count,site\nEagle,1,Pond\n", [1, 0]);
    let table = "species,count,sensitive\nEagle,1,yes\nCoot,2,\n";
    let notes = peer.assert_counts("b.csv --dataset b --private-rows drop", table, [1, 0]);
    assert!(!notes.contains("Dropped: 1"), "the row is public");
}
