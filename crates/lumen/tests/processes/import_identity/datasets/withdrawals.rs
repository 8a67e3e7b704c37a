//! `lumen withdraw` and `--replace`, and what exports, cursors and backups then have.

mod outcomes;

use lumen::client::ClientError;
use lumen_core::{RecordId, Retraction, VerifiedRecord};

use super::*;

const TABLE: &str = "species,date,count,sensitive\n\
    Heron,2024-05-01,1,\nOphrys,2024-05-02,2,\nCoot,2024-05-03,3,\nSwan,2024-05-04,4,\n";

impl Importer {
    fn build_command(&self, peer_index: usize, arguments: &str) -> Command {
        let mut command =
            (self.cluster).build_command(peer_index, &Vec::from_iter(arguments.split(' ')));
        command.current_dir(self.directory.path());
        command
    }

    fn run_command(&self, peer_index: usize, arguments: &str) -> Value {
        get_json(&mut self.build_command(peer_index, arguments))
    }

    fn find_id(&self, species: &str) -> String {
        let rows = export_lines(&self.cluster, 0, &["--species", species]);
        rows[0]["id"].as_str().unwrap().into()
    }

    #[track_caller]
    fn assert_species(&self, expected: &[&str]) {
        let rows = export_lines(&self.cluster, 1, &[]);
        let mut names = Vec::from_iter(
            rows.iter()
                .map(|it| it["payload"]["species"].as_str().unwrap()),
        );
        names.sort_unstable();
        assert_eq!(names, expected);
    }
}

#[tokio::test]
async fn replacement_reaches_reads_cursors_manifests_and_backups() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv --timestamp-column date", TABLE, 4);
    let [heron, ophrys, coot] = ["Heron", "Ophrys", "Coot"].map(|name| importer.find_id(name));
    let copy = "export --cursor copy.cursor --range count=..3";
    importer.run_command(2, &format!("{copy} -o 1.csv --manifest paper.json"));
    importer.run_command(2, "export -o old.backup");

    let edited = TABLE
        .replace("Heron", "Egret")
        .replace(",2,", ",2,yes")
        .replace("Coot,2024-05-03,3,\n", "");
    importer.assert_question("a.csv --private-rows drop", &edited, &["pass --replace"]);
    for (options, expected) in [("--dry-run", 3), ("--yes", 3), ("--yes", 0)] {
        let arguments = format!("a.csv --private-rows drop --replace {options}");
        let result = get_json(&mut importer.build_import(&arguments, &edited));
        assert_eq!(result["withdrawn_count"], expected, "{result}");
        assert_eq!(result["corrected_count"], expected / 3, "{result}");
    }
    importer.assert_species(&["Egret", "Swan"]);
    let egret = importer.find_id("Egret");
    let expected = format!("its successor is {egret}");
    assert_failure(
        &mut importer.build_command(0, &format!("get {heron}")),
        3,
        &expected,
    );

    for (name, expected_counts) in [("2.csv", [1, 3]), ("3.csv", [0, 0])] {
        let report = importer.run_command(3, &format!("{copy} -o {name}"));
        assert_eq!(
            json!([report["record_count"], report["withdrawn_count"]]),
            json!(expected_counts)
        );
    }
    let list = std::fs::read_to_string(importer.directory.path().join("2.csv.withdrawn"))?;
    for expected in [
        format!("{heron},{egret},"),
        format!("{ophrys},,"),
        format!("{coot},,"),
    ] {
        assert!(list.contains(&expected), "{list}");
    }
    let report = importer.run_command(3, "export --from-manifest paper.json -o again.csv");
    assert_eq!(
        json!([report["record_count"], report["withdrawn_count"]]),
        json!([0, 3])
    );

    importer.run_command(2, "export -o new.backup");
    let result = importer.run_command(4, "import old.backup");
    assert_eq!(result["refused_count"], 3, "{result}");
    importer.assert_species(&["Egret", "Swan"]);
    let other_network = Importer::start().await?;
    for name in ["new.backup", "old.backup"] {
        let path = importer.directory.path().join(name);
        get_json(other_network.build_command(0, "import").arg(path));
    }
    other_network.assert_species(&["Egret", "Swan"]);

    let arguments = "a.csv --replace --forget withheld-rows";
    importer.assert_question(arguments, TABLE, &["you have withdrawn 3 rows"]);
    importer.assert_new_count(&format!("{arguments},withdrawn-rows"), TABLE, 3);
    importer.assert_species(&["Coot", "Heron", "Ophrys", "Swan"]);
    Ok(())
}

#[tokio::test]
async fn withdrawn_row_stays_out_of_later_imports_and_of_the_import_log() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.assert_question("a.csv", &TABLE.replace("Ophrys", "Orchis"), &["Ophrys"]);
    let id = importer.find_id("Ophrys");
    let unknown_id = "0".repeat(64);
    assert_failure(
        &mut importer.build_command(1, &format!("withdraw {id}")),
        1,
        "only that key",
    );
    assert_failure(
        &mut importer.build_command(0, &format!("withdraw {id} {unknown_id}")),
        3,
        "nothing was withdrawn",
    );
    for expected in [[1, 0], [0, 1]] {
        let report = importer.run_command(0, &format!("withdraw {id} {id}"));
        assert_eq!(
            json!([report["withdrawn_count"], report["repeated_count"]]),
            json!(expected)
        );
    }
    let arguments = format!("withdraw {id} --successor {}", importer.find_id("Swan"));
    let mut command = importer.build_command(0, &arguments);
    assert_failure(&mut command, 1, "the successor cannot be changed");
    let log = std::fs::read(importer.cluster.get_data_directory(0).join("imports.state"))?;
    assert!(!String::from_utf8_lossy(&log).contains("Ophrys"));
    for arguments in ["a.csv", "a.csv --replace", "b.csv --skip-equal-rows"] {
        importer.assert_question(arguments, TABLE, &["you have withdrawn 1 row (line 3)"]);
    }
    importer.assert_new_count("a.csv --skip-lines 3", TABLE, 0);

    let extended = TABLE.replace("Ophrys", "Kite");
    importer.assert_question(
        "b.csv --skip-equal-rows",
        &extended,
        &["no longer has 1 row"],
    );
    importer.assert_new_count(
        "b.csv --skip-equal-rows --forget missing-rows",
        &extended,
        1,
    );
    let report = importer.run_command(0, "withdraw --dataset b");
    assert_eq!(
        json!([report["withdrawn_count"], report["shared_count"]]),
        json!([1, 3])
    );
    importer.assert_species(&["Coot", "Heron", "Swan"]);
    assert_eq!(
        importer.run_command(0, "withdraw --dataset a")["withdrawn_count"],
        3
    );
    importer.assert_species(&[]);
    let list = importer.run_command(0, "datasets");
    assert!(
        list["datasets"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["record_count"] == 0)
    );
    Ok(())
}

#[tokio::test]
async fn withdrawal_names_each_later_dataset_that_has_its_records() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    let edited = TABLE.replace("Ophrys", "Kite");
    importer.assert_new_count("b.csv --skip-equal-rows", &edited, 1);
    let without_coot = TABLE.replace("Coot,2024-05-03,3,\n", "");
    for (mut command, count) in [
        (
            importer.build_import("a.csv --replace --dry-run", &without_coot),
            1,
        ),
        (
            importer.build_command(0, "withdraw --dataset a --dry-run"),
            3,
        ),
        (importer.build_command(0, "withdraw --dataset a"), 3),
    ] {
        let output = command.output()?;
        let text = String::from_utf8([output.stdout, output.stderr].concat())?.replace('\\', "");
        let expected = format!("The dataset \"b\" has {count} of these records too");
        assert!(
            output.status.success() && text.contains(&expected),
            "{text}"
        );
    }
    importer.assert_species(&["Kite"]);
    Ok(())
}

#[tokio::test]
async fn restored_key_withdraws_and_another_key_is_never_reported() -> Result<()> {
    let mut importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.run_command(2, "export --cursor copy.cursor -o 1.csv");
    let (client, mut retractions) = (importer.cluster.get_client(1), Vec::new());
    let target: RecordId = importer.find_id("Coot").parse()?;
    let timestamp = client.read_record(target).await?.unwrap().timestamp();
    let retraction = Retraction {
        target,
        successor: None,
    };
    retractions.push(
        VerifiedRecord::sign_retraction(&create_author_key(9), timestamp, retraction)
            .bytes()
            .clone(),
    );
    save_records(client, &retractions).await?;
    importer.cluster.copy_author_key(0, 4).await?;
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    let id = importer.find_id("Swan");
    assert_eq!(
        importer.run_command(4, &format!("withdraw {id}"))["withdrawn_count"],
        1
    );
    let report = importer.run_command(2, "export --cursor copy.cursor -o 2.csv");
    assert_eq!(report["withdrawn_count"], 1, "{report}");
    importer.assert_species(&["Coot", "Heron", "Ophrys"]);
    Ok(())
}

#[tokio::test]
async fn another_key_changes_no_miss_cursor_or_manifest_even_through_a_backup() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.run_command(
        2,
        "export --cursor copy.cursor --manifest paper.json -o 1.csv",
    );
    let (client, id) = (importer.cluster.get_client(1), importer.find_id("Coot"));
    let timestamp = client.read_record(id.parse()?).await?.unwrap().timestamp();
    importer.run_command(0, &format!("withdraw {id}"));
    let absent_id = RecordId([7; 32]);
    let forgeries = [id.parse()?, absent_id].map(|target| {
        let retraction = Retraction {
            target,
            successor: Some(RecordId([8; 32])),
        };
        let key = create_author_key(9);
        VerifiedRecord::sign_retraction(&key, timestamp, retraction)
            .bytes()
            .clone()
    });
    save_records(client, &forgeries).await?;
    importer.run_command(2, "export -o all.backup");
    let backup = std::fs::read(importer.directory.path().join("all.backup"))?;
    // The trailer counts 3 records and 3 retractions.
    assert_eq!(backup.last_chunk(), Some(&6_u64.to_be_bytes()));
    let output = get_stdout(&mut importer.build_command(3, "import all.backup"));
    assert_eq!(output, "3 records restored.\n");

    assert_eq!(client.read_record(absent_id).await?, None);
    let Err(ClientError::Withdrawn(retractions)) = client.read_record(id.parse()?).await else {
        panic!("record {id} is not withdrawn");
    };
    assert_eq!(
        Vec::from_iter(retractions.iter().map(|it| it.successor)),
        [None]
    );
    let report = importer.run_command(3, "export --from-manifest paper.json -o again.csv");
    assert_eq!(report["retractions"], json!(retractions));
    importer.run_command(3, "export --cursor copy.cursor -o 2.csv");
    let list = std::fs::read_to_string(importer.directory.path().join("2.csv.withdrawn"))?;
    assert_eq!(
        Vec::from_iter(list.lines().skip(1)),
        [format!("{id},,{}", retractions[0].author)]
    );
    Ok(())
}

#[tokio::test]
async fn import_asks_once_about_a_withdrawal_that_the_peer_does_not_remember() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv --timestamp-column date", TABLE, 4);
    importer.run_command(0, &format!("withdraw {}", importer.find_id("Ophrys")));
    // An older image of the disk lacks this file.
    std::fs::remove_file(
        importer
            .cluster
            .get_data_directory(0)
            .join("withheld-rows-v1"),
    )?;
    importer.assert_question("a.csv", TABLE, &["does not remember"]);
    importer.assert_species(&["Coot", "Heron", "Swan"]);
    let edited = TABLE.replace("Ophrys", "Egret");
    importer.assert_new_count("a.csv --forget withdrawn-rows", &edited, 1);
    importer.assert_new_count("a.csv", &format!("{edited}Wren,2024-05-05,5,\n"), 1);
    Ok(())
}

#[tokio::test]
async fn dataset_is_not_reported_as_withdrawn_while_another_computer_may_have_extended_it()
-> Result<()> {
    let mut importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.cluster.copy_author_key(0, 4).await?;
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    let extended = format!("{TABLE}Wren,2024-05-05,5,\n");
    for (peer_index, table, expected) in [(4, TABLE, 0), (0, &extended, 1)] {
        importer.peer_index = peer_index;
        importer.assert_new_count("a.csv --skip-equal-rows", table, expected);
    }
    let id = importer.find_id("Wren");
    importer.peer_index = 4;
    importer.assert_question(
        "a.csv --replace",
        TABLE,
        &[&format!("{id} is not in the file")],
    );
    assert_failure(
        &mut importer.build_command(4, "withdraw --dataset a"),
        1,
        &id,
    );
    importer.assert_species(&["Wren"]);
    Ok(())
}

#[tokio::test]
async fn withdrawn_row_of_stdin_stops_only_the_files_that_may_have_it() -> Result<()> {
    let importer = Importer::start().await?;
    get_json(importer.build_command(0, "import -").write_stdin(TABLE));
    let command = format!("withdraw {}", importer.find_id("Heron"));
    get_json(&mut importer.build_command(0, &command));
    importer.assert_new_count("moths.csv", "taxon,trap\nNoctua,A\nAgrotis,B\n", 2);
    for table in [TABLE, &TABLE.replace("Heron", "Egret")] {
        importer.assert_question("a.csv --skip-equal-rows", table, &["you have withdrawn"]);
    }
    Ok(())
}

#[tokio::test]
async fn row_from_another_computer_is_noticed_after_a_backup_has_made_it_an_own_record()
-> Result<()> {
    let mut importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.cluster.copy_author_key(0, 4).await?;
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    importer.peer_index = 4;
    let extended = format!("{TABLE}Wren,2024-05-05,5,\n");
    importer.assert_new_count(
        "a.csv --skip-equal-rows --forget withheld-rows",
        &extended,
        1,
    );
    for arguments in [
        "export --author me --output mine.backup",
        "import mine.backup",
        "import a.csv --duplicate-check network",
    ] {
        std::fs::write(importer.directory.path().join("a.csv"), TABLE)?;
        get_stdout(&mut importer.build_command(0, arguments));
    }
    importer.peer_index = 0;
    let id = importer.find_id("Wren");
    importer.assert_question(
        "a.csv --replace",
        TABLE,
        &[&format!("{id} is not in the file")],
    );
    assert_failure(
        &mut importer.build_command(0, "withdraw --dataset a"),
        1,
        &id,
    );
    importer.assert_species(&["Wren"]);
    importer.run_command(0, &format!("withdraw {id}"));
    importer.run_command(0, "withdraw --dataset a");
    Ok(())
}

#[tokio::test]
async fn row_from_another_computer_is_noticed_despite_a_valid_stamp() -> Result<()> {
    let mut importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.cluster.copy_author_key(0, 4).await?;
    importer.cluster.wait_until_complete(TIMEOUT).await?;
    importer.peer_index = 4;
    let extended = format!("{TABLE}Wren,2024-05-05,5,\n");
    importer.assert_new_count(
        "a.csv --skip-equal-rows --forget withheld-rows",
        &extended,
        1,
    );
    importer.peer_index = 0;
    let (id, directory) = (
        importer.find_id("Wren"),
        importer.cluster.get_data_directory(0),
    );
    let is_noticed = || async { Ok((!directory.join("import-stamp-v1").exists()).then_some(())) };
    lumen::cluster::poll_until("peer 0 to receive the record", TIMEOUT, is_noticed).await?;
    // A peer keeps its stamp if the record is outside its slice, as in a large ring.
    lumen_import::renew_stamp(directory)?;
    importer.assert_question(
        "a.csv --replace",
        TABLE,
        &[&format!("{id} is not in the file")],
    );
    assert_failure(
        &mut importer.build_command(0, "withdraw --dataset a"),
        1,
        &id,
    );
    importer.run_command(0, "pause");
    let mut command = importer.build_import("moths.csv", "taxon,trap\nNoctua,A\n");
    assert_failure(&mut command, 4, "pending");
    Ok(())
}

#[tokio::test]
async fn own_record_that_an_outdated_log_lacks_is_noticed_after_the_stamp_is_renewed() -> Result<()>
{
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    let directory = importer.cluster.get_data_directory(0);
    let log = std::fs::read(directory.join("dataset-records-v2"))?;
    importer.assert_new_count("a.csv", &format!("{TABLE}Wren,2024-05-05,5,\n"), 1);
    // As after a backup is copied over the data directory.
    std::fs::write(directory.join("dataset-records-v2"), log)?;
    std::fs::remove_file(directory.join("import-stamp-v1"))?;
    importer.assert_new_count("moths.csv", "taxon,trap\nNoctua,A\n", 1);
    assert!(directory.join("import-stamp-v1").exists());
    let id = importer.find_id("Wren");
    assert_failure(
        &mut importer.build_command(0, "withdraw --dataset a"),
        1,
        &id,
    );
    Ok(())
}

#[tokio::test]
async fn own_withdrawals_leave_the_stamp_valid() -> Result<()> {
    let importer = Importer::start().await?;
    importer.assert_new_count("a.csv", TABLE, 4);
    importer.run_command(0, &format!("withdraw {}", importer.find_id("Ophrys")));
    importer.run_command(0, "withdraw --dataset a");
    importer.run_command(0, "withdraw --dataset a");
    let directory = importer.cluster.get_data_directory(0);
    assert!(lumen_import::is_stamp_valid(directory));
    Ok(())
}
