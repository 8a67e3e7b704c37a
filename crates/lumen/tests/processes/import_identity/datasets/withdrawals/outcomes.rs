//! What the exit code of a withdrawal says about its records, and when a retraction may name a successor.

use lumen_core::{SecretKey, Timestamp};

use super::*;

impl Importer {
    async fn wait_until_saved(&self, peer_index: usize) -> Result<()> {
        let client = self.cluster.get_client(peer_index);
        let wait_for_outbox = async {
            while client.get_status().await?.pending_write_count > 0 {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
            Ok(())
        };
        tokio::time::timeout(TIMEOUT, wait_for_outbox).await?
    }

    #[track_caller]
    fn assert_exit(&self, peer_index: usize, arguments: &str, code: i32, message: &str) {
        assert_failure(
            &mut self.build_command(peer_index, arguments),
            code,
            message,
        );
    }

    fn list_problem_codes(&self) -> String {
        let status = self.run_command(0, "status");
        let problems = status["problems"].as_array().unwrap().iter();
        Value::from_iter(problems.map(|it| it["code"].clone())).to_string()
    }

    fn read_author_key(&self, peer_index: usize) -> Result<SecretKey> {
        let directory = self.cluster.get_data_directory(peer_index);
        let files =
            lumen_store::StateFiles::new(lumen_store::OsFileSystem::open_without_lock(directory)?);
        Ok(lumen_peer::Identity::read_author_key(&files)?.unwrap())
    }
}

#[tokio::test]
async fn replacement_withdraws_a_record_only_once_its_correction_is_saved() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    let heron = importer.find_id("Heron");
    let edited = (TABLE.replace("Heron", "Egret")).replace("Coot,2024-05-03,3,\n", "");
    importer.run_command(0, "pause");
    for _ in 0..2 {
        let mut command = importer.build_import("a.csv --replace", &edited);
        assert_failure(&mut command, 4, "Still public: 2 corrected records");
    }
    importer.run_command(0, "resume");
    importer.wait_until_saved(0).await?;
    importer.assert_species(&["Coot", "Egret", "Heron", "Ophrys", "Swan"]);
    assert!(importer.list_problem_codes().contains("unfinished_import"));
    importer.assert_new_count("a.csv --replace", &edited, 0);
    importer.assert_species(&["Egret", "Ophrys", "Swan"]);
    let expected = format!("its successor is {}", importer.find_id("Egret"));
    importer.assert_exit(0, &format!("get {heron}"), 3, &expected);
    assert!(!importer.list_problem_codes().contains("unfinished_import"));
    Ok(())
}

#[tokio::test]
async fn replacement_keeps_a_record_while_an_edit_that_it_cannot_pair_is_pending() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    let edited = TABLE.replace("Coot,2024-05-03,3,", "Moorhen,2024-06-04,17,");
    importer.run_command(0, "pause");
    for _ in 0..2 {
        let mut command = importer.build_import("a.csv --replace", &edited);
        assert_failure(&mut command, 4, "Still public: 1 corrected record");
    }
    importer.run_command(0, "resume");
    importer.wait_until_saved(0).await?;
    importer.assert_species(&["Coot", "Heron", "Moorhen", "Ophrys", "Swan"]);
    importer.assert_new_count("a.csv --replace", &edited, 0);
    importer.assert_species(&["Heron", "Moorhen", "Ophrys", "Swan"]);
    Ok(())
}

#[tokio::test]
async fn withdrawal_names_only_a_saved_successor_and_never_changes_it() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    let [heron, swan] = ["Heron", "Swan"].map(|name| importer.find_id(name));
    importer.run_command(0, "pause");
    let client = importer.cluster.get_client(0);
    let write = client.write_payload(r#"{"species":"Egret"}"#, None, Default::default());
    let arguments = format!("withdraw {heron} --successor {}", write.await?.id);
    importer.assert_exit(0, &arguments, 1, "is not yet saved");
    let offline_arguments = format!("withdraw {heron} {}", "0".repeat(64));
    importer.assert_exit(0, &offline_arguments, 1, "nothing was withdrawn");
    importer.run_command(0, "resume");
    importer.wait_until_saved(0).await?;
    importer.assert_species(&["Coot", "Egret", "Heron", "Ophrys", "Swan"]);
    for expected in [1, 0] {
        assert_eq!(
            importer.run_command(0, &arguments)["withdrawn_count"],
            expected
        );
    }
    let arguments = format!("withdraw {heron} --successor {swan}");
    importer.assert_exit(0, &arguments, 1, "the successor cannot be changed");
    Ok(())
}

#[tokio::test]
async fn deleted_row_with_several_equally_similar_new_rows_has_no_successor() -> Result<()> {
    let importer = Importer::start().await?;
    let create_table = |days: &[u8]| {
        let rows = days
            .iter()
            .map(|day| format!("Tit,2024-05-0{day},garden,1\n"));
        format!("species,date,site,count\n{}", String::from_iter(rows))
    };
    importer.assert_new_count("a.csv", &create_table(&[1, 2]), 2);
    for (days, expected) in [(&[2, 3][..], 1), (&[2, 3, 4, 5], 0), (&[2, 4, 5], 0)] {
        let table = create_table(days);
        let result = get_json(&mut importer.build_import("a.csv --replace --dry-run", &table));
        assert_eq!(result["corrected_count"], expected, "{days:?}: {result}");
    }
    Ok(())
}

#[tokio::test]
async fn import_log_has_no_row_that_a_question_has_quoted() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.assert_question("a.csv", &TABLE.replace("Ophrys", "Orchis"), &["Ophrys"]);
    let log = std::fs::read(importer.cluster.get_data_directory(0).join("imports.state"))?;
    let list = importer.run_command(0, "imports").to_string();
    for text in [String::from_utf8_lossy(&log), list.into()] {
        assert!(
            text.contains("--replace") && !text.contains("Ophrys"),
            "{text}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn id_that_shares_only_its_prefix_with_a_record_is_unknown() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    let [heron, coot] = ["Heron", "Coot"].map(|name| importer.find_id(name));
    importer.run_command(0, &format!("withdraw {coot}"));
    for id in [heron, coot] {
        let mut other_id: RecordId = id.parse()?;
        other_id.0[31] ^= 1;
        for arguments in [format!("{other_id}"), format!("{id} {other_id}")] {
            importer.assert_exit(0, &format!("withdraw {arguments}"), 3, "does not exist");
        }
    }
    importer.assert_species(&["Heron", "Ophrys", "Swan"]);
    Ok(())
}

#[tokio::test]
async fn dataset_is_withdrawn_despite_a_damaged_record_and_a_damaged_log() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    let (cluster, id) = (&importer.cluster, importer.find_id("Coot").parse()?);
    let record = cluster.get_client(0).read_record(id).await?.unwrap();
    damage_record(cluster.get_data_directory(0), record.bytes())?;
    let path = cluster.get_data_directory(0).join("dataset-records-v2");
    let mut log = std::fs::read(&path)?;
    log[5] ^= 0x10;
    log[28..56].fill(0);
    std::fs::write(path, log)?;
    let expected = "it withdrew 3 records. Possibly public: 1 record without a dataset";
    importer.assert_exit(0, "withdraw --dataset a", 1, expected);
    importer.assert_species(&["Ophrys"]);
    assert!(
        importer
            .list_problem_codes()
            .contains("unfinished_withdrawal")
    );
    importer.run_command(0, &format!("withdraw {}", importer.find_id("Ophrys")));
    assert_eq!(
        importer.run_command(0, "withdraw --dataset a")["repeated_count"],
        3
    );
    assert!(
        !importer
            .list_problem_codes()
            .contains("unfinished_withdrawal")
    );
    Ok(())
}

#[tokio::test]
async fn dataset_of_a_replaced_key_is_not_reported_as_withdrawn() -> Result<()> {
    let mut importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.run_command(0, &format!("withdraw {}", importer.find_id("Coot")));
    importer.cluster.copy_author_key(4, 0).await?;
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    let expected = "Still public: 3 records with the author";
    importer.assert_exit(0, "withdraw --dataset a", 1, expected);
    Ok(())
}

#[tokio::test]
async fn retraction_with_a_wrong_timestamp_is_no_earlier_withdrawal() -> Result<()> {
    let mut importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.cluster.copy_author_key(0, 4).await?;
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    importer.peer_index = 4;
    importer.assert_new_count("a.csv --skip-equal-rows", TABLE, 0);
    let (key, ids) = (
        importer.read_author_key(0)?,
        ["Heron", "Coot"].map(|it| importer.find_id(it)),
    );
    for id in &ids {
        let (target, successor) = (id.parse()?, None);
        let record =
            VerifiedRecord::sign_retraction(&key, Timestamp(1), Retraction { target, successor });
        save_records(importer.cluster.get_client(4), &[record.bytes().clone()]).await?;
    }
    importer.run_command(4, &format!("withdraw {}", ids[0]));
    importer.assert_species(&["Coot", "Ophrys", "Swan"]);
    importer.run_command(4, "withdraw --dataset a");
    importer.assert_species(&[]);
    Ok(())
}

#[tokio::test]
async fn withdrawal_waits_for_the_pending_retractions_that_it_has_not_signed() -> Result<()> {
    let mut importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.cluster.copy_author_key(0, 4).await?;
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    for id in ["Heron", "Ophrys", "Coot", "Swan"].map(|name| importer.find_id(name)) {
        for peer_index in [4, 0] {
            let report = importer.run_command(peer_index, &format!("withdraw {id}"));
            assert_eq!(report["pending_count"], 0, "{report}");
        }
    }
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the replaced row is public")]
async fn known_issue_offline_replacement_publishes_an_unsaved_record() {
    let importer = Importer::start().await.unwrap();
    importer.run_command(0, "pause");
    for table in [TABLE, &TABLE.replace("Heron", "Egret")] {
        assert_failure(
            &mut importer.build_import("a.csv --replace", table),
            4,
            "pending",
        );
    }
    importer.run_command(0, "resume");
    importer.wait_until_saved(0).await.unwrap();
    assert!(
        !importer.export_text().contains("Heron"),
        "the replaced row is public"
    );
}

#[tokio::test]
async fn offline_replacement_keeps_a_saved_record_that_a_backup_has_made_pending() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.run_command(0, "export --author me --output mine.backup");
    importer.run_command(0, "pause");
    importer.build_command(0, "import mine.backup").output()?;
    let edited = TABLE.replace("Heron", "Egret");
    assert_failure(
        &mut importer.build_import("a.csv --replace", &edited),
        4,
        "Still public: 1 ",
    );
    Ok(())
}

/// Deletes the first row offline and marks the third as private, whose key is then that of the second.
/// Returns the export after the reconnection.
async fn replace_renumbered_rows(key_prefix: &str) -> Result<String> {
    let importer = Importer::start().await?;
    let header = "occurrenceID,species,sensitive";
    let create_table = |rows: &[&str]| {
        let lines =
            (rows.iter().zip(1..)).map(|(row, number)| format!("{key_prefix}{number},{row}\n"));
        format!("{header}\n{}", String::from_iter(lines))
    };
    let table = create_table(&["Heron,no", "Coot,no", "Eagle,no", "Swan,no"]);
    importer.assert_new_count("a.csv", &table, 4);
    importer.run_command(0, "pause");
    let table = create_table(&["Coot,no", "Eagle,yes", "Swan,no"]);
    let mut command = importer.build_import("a.csv --replace --private-rows drop", &table);
    assert_failure(&mut command, 4, "Still public");
    importer.run_command(0, "resume");
    importer.wait_until_saved(0).await?;
    Ok(importer.export_text())
}

#[tokio::test]
async fn offline_replacement_keeps_a_record_whose_short_key_a_private_row_has_taken() -> Result<()>
{
    assert_eq!(
        replace_renumbered_rows("").await?.matches("Coot").count(),
        2
    );
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the record was withdrawn before its new version was saved")]
async fn known_issue_offline_replacement_withdraws_a_record_whose_long_number_a_private_row_has_taken()
 {
    let rows = replace_renumbered_rows("100000").await.unwrap();
    assert_eq!(
        rows.matches("Coot").count(),
        2,
        "the record was withdrawn before its new version was saved"
    );
}

#[tokio::test]
#[should_panic(expected = "the private row is public")]
async fn known_issue_offline_replacement_defers_a_renumbered_private_row() {
    let rows = replace_renumbered_rows("").await.unwrap();
    assert!(!rows.contains("Eagle"), "the private row is public");
}

#[tokio::test]
#[should_panic(expected = "the own record counts as foreign")]
async fn known_issue_own_record_stops_a_withdrawal_after_the_data_directory_is_copied() {
    let importer = Importer::start().await.unwrap();
    let client = importer.cluster.get_client(0);
    let write_row = |row: &'static str| client.write_payload(row, None, Default::default());
    write_row(r#"{"note":"hello"}"#).await.unwrap();
    importer.assert_new_count("a.csv", TABLE, 4);
    lumen_import::invalidate_stamp(importer.cluster.get_data_directory(0)).unwrap();
    importer.assert_new_count("a.csv", TABLE, 0);
    write_row(r#"{"species":"Rana","count":"1"}"#)
        .await
        .unwrap();
    let output = importer.build_command(0, "withdraw --dataset a").output();
    assert!(
        output.unwrap().status.success(),
        "the own record counts as foreign"
    );
}

#[tokio::test]
async fn only_its_own_source_continues_an_unfinished_replacement() -> Result<()> {
    let importer = Importer::start().await?;
    for source in ["tuesday", "monday"] {
        importer.assert_new_count(&format!("a.csv --source {source}"), TABLE, 4);
    }
    let edited = TABLE.replace("Heron", "Egret");
    importer.run_command(0, "pause");
    assert_failure(
        &mut importer.build_import("a.csv --replace", &edited),
        4,
        "Still public",
    );
    importer.run_command(0, "resume");
    importer.wait_until_saved(0).await?;
    importer.assert_new_count("a.csv --replace --source tuesday", TABLE, 0);
    assert!(importer.list_problem_codes().contains("unfinished_import"));
    let extended = format!("{edited}Wren,2024-05-05,5,\n");
    importer.assert_new_count("a.csv --replace --source monday", &extended, 1);
    assert!(!importer.list_problem_codes().contains("unfinished_import"));
    Ok(())
}

#[tokio::test]
async fn dataset_is_not_reported_as_withdrawn_while_its_pending_records_can_return() -> Result<()> {
    let mut importer = Importer::start().await?;
    // The founder starts as the sole voter, whose lost log would end the quorum.
    for peer in &importer.cluster.peers {
        peer.wait_for_status(TIMEOUT, |status| status.min_voter_count >= 4)
            .await?;
    }
    importer.run_command(0, "pause");
    assert_failure(&mut importer.build_import("a.csv", TABLE), 4, "pending");
    importer.cluster.peers[0].terminate().await?;
    for entry in std::fs::read_dir(importer.cluster.get_data_directory(0))? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("records-") {
            std::fs::remove_file(entry.path())?;
        }
    }
    importer.cluster.peers[0].restart().await?;
    importer.run_command(0, "resume");
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    importer.assert_exit(
        0,
        "withdraw --dataset a",
        1,
        "Pending records cannot be read",
    );
    importer.run_command(0, "status --dismiss-lost-writes");
    importer.run_command(0, "withdraw --dataset a");
    Ok(())
}

#[tokio::test]
async fn replacement_keeps_a_record_whose_row_is_pending_under_another_key() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", "occurrenceID,species\n1,Heron\n2,Coot\n", 2);
    // The successor of the heron is saved between the two runs.
    for (rows, expected) in [
        ("1,Egret\n2,Coot\n", "Still public: 1 "),
        ("1,Egret\n2,Heron\n", "Still public: 2 "),
    ] {
        importer.run_command(0, "pause");
        let table = format!("occurrenceID,species\n{rows}");
        assert_failure(
            &mut importer.build_import("a.csv --replace", &table),
            4,
            expected,
        );
        importer.run_command(0, "resume");
        importer.wait_until_saved(0).await?;
    }
    importer.assert_new_count(
        "a.csv --replace",
        "occurrenceID,species\n1,Egret\n2,Heron\n",
        0,
    );
    importer.assert_species(&["Egret", "Heron"]);
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "cannot all be listed")]
async fn known_issue_record_from_another_computer_ends_offline_imports() {
    let mut importer = Importer::start().await.unwrap();
    importer.cluster.copy_author_key(0, 4).await.unwrap();
    importer.cluster.wait_until_complete(TIMEOUT).await.unwrap();
    let client = importer.cluster.get_client(4);
    client
        .write_payload("hello", None, Default::default())
        .await
        .unwrap();
    let directory = importer.cluster.get_data_directory(0);
    let is_noticed = || async { Ok((!lumen_import::is_stamp_valid(directory)).then_some(())) };
    lumen::cluster::poll_until("peer 0 to receive the record", TIMEOUT, is_noticed)
        .await
        .unwrap();
    importer.run_command(0, "pause");
    assert_failure(&mut importer.build_import("a.csv", TABLE), 4, "pending");
}
