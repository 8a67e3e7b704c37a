//! Data directories written by earlier releases. Never regenerate them. Their keys are for tests only.

use std::path::Path;

use anyhow::Result;
use lumen::api::WriteStatus;
use lumen::cluster::{PeerProcess, PeerSpec};
use lumen_net::Ticket;
use lumen_store::{OsFileSystem, StateFiles};

use crate::support::{BINARY, TestCluster, assert_failure, build_command, get_json};

async fn start_peer_from_copy(fixture_name: &str, parent_directory: &Path) -> Result<PeerProcess> {
    let data_directory = parent_directory.join("peer");
    std::fs::create_dir(&data_directory)?;
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data");
    for entry in std::fs::read_dir(fixtures.join(fixture_name))? {
        let entry = entry?;
        std::fs::copy(entry.path(), data_directory.join(entry.file_name()))?;
    }
    PeerProcess::start(PeerSpec::new(BINARY, data_directory, "machine-1")).await
}

fn assert_state_files_readable(peer: &PeerProcess) -> Result<()> {
    let log = std::fs::read_to_string(peer.spec.get_log_path())?;
    assert!(!log.contains("unreadable"), "{log}");
    Ok(())
}

struct ExpectedPeer {
    peer_id: &'static str,
    author: &'static str,
    record_count: u64,
    saved_id: &'static str,
    replica_id: &'static str,
    pending_id: &'static str,
}

async fn assert_peer_restored(peer: &PeerProcess, expected: ExpectedPeer) -> Result<()> {
    let status = peer.client().get_status().await?;
    assert_eq!(status.peer_id.to_string(), expected.peer_id);
    assert_eq!(status.author.to_string(), expected.author);
    assert_eq!(status.record_count, expected.record_count);
    assert_eq!(status.pending_write_count, 1);
    assert_eq!(status.store.damaged_record_count, 0);
    for (id, expected_payload, expected_status) in [
        (expected.saved_id, "saved", Some(WriteStatus::Saved)),
        (expected.replica_id, "replica", None),
        (expected.pending_id, "pending", Some(WriteStatus::Pending)),
    ] {
        let record = peer.client().read_local_record(id.parse()?).await?;
        assert_eq!(record.unwrap().payload(), expected_payload.as_bytes());
        let write_result = peer.client().get_write_result(id.parse()?).await?;
        assert_eq!(write_result.map(|result| result.status), expected_status);
    }
    let ticket: Ticket = peer.client().create_ticket().await?.parse()?;
    assert!(ticket.contacts.len() > 1, "the stored contacts are lost");
    assert_state_files_readable(peer)
}

async fn assert_settings_imports_and_cursor_restored(peer: &PeerProcess) -> Result<()> {
    let data_directory = &peer.spec.data_directory;
    let status = peer.client().get_status().await?;
    assert_eq!(
        (status.is_paused, status.disk_quota_bytes),
        (true, 20_000_000)
    );

    let log = get_json(&mut build_command(data_directory, &["imports"]));
    assert_eq!(log["imports"][0]["published_count"], 4);
    let arguments = ["import", "-", "--dry-run", "--duplicate-check=local"];
    let rows = "species,count\nHeron,2\nStork,1\nCrane,5\nEgret,3\nIbis,7\n";
    let result = get_json(build_command(data_directory, &arguments).write_stdin(rows));
    assert_eq!(result["new_count"], 1);

    // A paused peer lists only its own disk, so the export is incomplete.
    let arguments = ["export", "--cursor=export.cursor", "--output=new.jsonl"];
    build_command(data_directory, &arguments)
        .current_dir(data_directory)
        .assert()
        .code(4);
    let row: serde_json::Value =
        serde_json::from_slice(&std::fs::read(data_directory.join("new.jsonl"))?)?;
    assert_eq!(row["payload_text"], "pending");
    Ok(())
}

/// The peer was killed with two records in its index snapshot and a pending write after it.
#[tokio::test]
async fn data_directory_of_release_0_1_0_opens_whole() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let peer = start_peer_from_copy("release-0.1.0", directory.path()).await?;

    assert_peer_restored(
        &peer,
        ExpectedPeer {
            peer_id: "642bd26f8c8d963ca7df5d43fa847dde2f461357df941d0f766a4b54f991e4b5",
            author: "2766627b0734f1b23183d048110a1ebe2a3570342dce061d8d3ab6d05347f637",
            record_count: 3,
            saved_id: "740eabc66f421830cb289ac7ed6ca3e692761ec861c0b82a98f774afa2b65a4e",
            replica_id: "da6d931204713a8b3b9ee77be22ce0664d9e0e66fa1311c2582a3de26ad01472",
            pending_id: "7d6ee9dc623ae177c4b4cda43adeb4ec3d39880b462b93c955f536c7c083ac5c",
        },
    )
    .await
}

/// The peer saved a record, received one, imported 4 rows and exported all with `export.cursor`. It was
/// then restarted, paused, and killed after a pending write.
#[tokio::test]
async fn data_directory_of_release_0_2_0_opens_whole() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let peer = start_peer_from_copy("release-0.2.0", directory.path()).await?;
    assert_peer_restored(
        &peer,
        ExpectedPeer {
            peer_id: "eaba912c360a2df63e7b103edc8238e9110b12431d8affb7373c9f42629dea8f",
            author: "aa3d0193be6fa7159096f4f489a7614f9fef99a295e1a80c8ed2781fc295aed1",
            record_count: 7,
            saved_id: "587fa8926ef87e87d26106de9d927104e005c330ee23c4267be25b3062216921",
            replica_id: "31bb909112d7fc4564bd18e27d65ebb31d124fdd6620b3aa016ca51758682f3d",
            pending_id: "3c1d95135375ecf886a97f53ba9cbef4cb8977732f792107791930d12769bb61",
        },
    )
    .await?;
    assert_settings_imports_and_cursor_restored(&peer).await
}

/// As for release 0.2.0. The peer also exported `all.backup`, had an export killed, lost a pending
/// write to damage, and last started while its port was in use.
#[tokio::test]
async fn data_directory_from_after_release_0_2_0_opens_whole() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let peer = start_peer_from_copy("after-release-0.2.0", directory.path()).await?;
    let data_directory = &peer.spec.data_directory;
    assert_peer_restored(
        &peer,
        ExpectedPeer {
            peer_id: "f3d505144ac06fed4b2cb97a00c4135c273c28a417d705cbb450149bcc3e2255",
            author: "661d0c4085952e1f585cff6f80b5676bfa41d4508d19f4116ae884473f78d063",
            record_count: 7,
            saved_id: "5de7f90409e8fe70755e5c893670ce97cfeb4a27f9fe353a36066691d8b248ab",
            replica_id: "ac938eb262ded8bfdf551e7d61ffcb4ce1f1b4717649e3a2049d15d6d0e6a370",
            pending_id: "a2f0717a39d18bb74b3452fa8b7a8591cec5fb4d20c9fcd9f3ce88964ac98d55",
        },
    )
    .await?;
    assert_settings_imports_and_cursor_restored(&peer).await?;

    let lost_id = "1cc8155b9cc01c1d312005f61ab94149bd034ac9f07bcfe94a89505c9322f762";
    // The paused peer cannot search the network for a write of which it has only the ID.
    let error = (peer.client().get_write_result(lost_id.parse()?).await).unwrap_err();
    assert!(
        error.to_string().contains("may have destroyed this write"),
        "{error}"
    );
    assert_eq!(peer.client().get_status().await?.lost_write_count, 1);

    // The checkpoint covers 0 bytes of the partial file. An unreadable one causes exit code 1.
    let export = build_command(data_directory, &["export", "--output=interrupted.jsonl"])
        .current_dir(data_directory)
        .assert()
        .code(4);
    let stderr = String::from_utf8_lossy(&export.get_output().stderr);
    assert!(!stderr.contains("starts over"), "{stderr}");
    let rows = std::fs::read_to_string(data_directory.join("interrupted.jsonl"))?;
    assert_eq!(rows.lines().count(), 7);
    assert!(!data_directory.join("interrupted.jsonl.checkpoint").exists());
    Ok(())
}

/// Each earlier release reads version 1 of `peer-key.state` before it opens the store.
#[tokio::test]
async fn earlier_releases_cannot_read_an_upgraded_or_new_data_directory() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let upgraded_peer = start_peer_from_copy("after-release-0.2.0", directory.path()).await?;
    let mut spec = PeerSpec::new(BINARY, directory.path().join("new"), "machine-2");
    spec.extra_arguments.push("--new-network".into());
    let new_peer = PeerProcess::start(spec).await?;

    for peer in [&upgraded_peer, &new_peer] {
        let content = std::fs::read(peer.spec.data_directory.join("peer-key.state"))?;
        assert_eq!(content[..2], 2u16.to_le_bytes());
    }
    Ok(())
}

/// A rollback copies a backup over the upgraded directory, which leaves `voters.state` in place.
#[tokio::test]
async fn second_upgrade_does_not_continue_the_voters_of_the_first() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut peer = start_peer_from_copy("release-0.3.0", directory.path()).await?;
    assert_eq!(peer.client().get_status().await?.min_voter_count, 5);
    peer.kill();
    let files = StateFiles::new(OsFileSystem::open(&peer.spec.data_directory)?);
    let peer_key: [u8; 32] = files.read_value("peer-key", 2)?.unwrap();
    files.write_value("peer-key", 1, &peer_key)?;
    drop(files);

    peer.restart().await?;

    assert_eq!(peer.client().get_status().await?.min_voter_count, 0);
    Ok(())
}

#[tokio::test]
async fn backup_from_after_release_0_2_0_is_restored() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let backup_path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/data/after-release-0.2.0/all.backup"
    );

    cluster
        .build_command(0, &["import", backup_path])
        .assert()
        .success();

    assert_eq!(cluster.get_client(0).get_status().await?.record_count, 6);
    Ok(())
}

/// The record that the peer of release 0.3.0 withdrew after it had exported its manifest.
const WITHDRAWN_ID: &str = "b1a6b8866b7a96423b2fd05005b675d33ac86b00a8fbfe9a48d3196517f99a4c";

/// As for release 0.2.0. Before its import of 4 rows, the peer imported 3 rows as the dataset `garden` and
/// replaced them with 2, of which one is a correction. It then exported `export.manifest`, withdrew
/// a record of that, and wrote `all.backup` and `ticket`. It is one of 5 voters, and has an unmatched
/// retraction from another network.
#[tokio::test]
async fn data_directory_of_release_0_3_0_opens_whole() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let peer = start_peer_from_copy("release-0.3.0", directory.path()).await?;
    let data_directory = &peer.spec.data_directory;
    assert_peer_restored(
        &peer,
        ExpectedPeer {
            peer_id: "7a2895884eaacda88d4ba4d8d8d508e1e2a6da8add782f0f6eab3c5ef83890c4",
            author: "a3b8e4503bd5f8c57319ccc0f582b3c5706f932051c867b059a617f9a5209a06",
            record_count: 13,
            saved_id: "3ada8997aed742ee89c5880e78a5d1ffc9850777f974d7e6dbbfd1c28d8ed20e",
            replica_id: "c8f08cbdbe7642087765d4479a9406351dcb9a9caa413d9be26516f64161684a",
            pending_id: "d5afef65a85358c34c9e9ff1da013bf0ad86dbd89b27185475f6bddd201b2f19",
        },
    )
    .await?;
    assert_settings_imports_and_cursor_restored(&peer).await?;
    assert_eq!(peer.client().get_status().await?.min_voter_count, 5);
    let result = peer
        .client()
        .get_write_result(WITHDRAWN_ID.parse()?)
        .await?;
    assert_eq!(result.unwrap().error.unwrap().code, "withdrawn");

    // The dataset supplies the key and the dropped column.
    let arguments = ["import", "-", "--dataset=garden", "--replace", "--dry-run"];
    let rows = "id,species,observer_email\n1,Robin,a@example.org\n2,Jay,a@example.org\n";
    let mut command = build_command(data_directory, &arguments);
    let result = get_json(command.arg("--duplicate-check=local").write_stdin(rows));
    assert_eq!(result["duplicate_count"], 1);
    assert_eq!(result["corrected_count"], 1);
    assert_eq!(result["dropped_columns"][0], "observer_email");

    let ticket = std::fs::read_to_string(data_directory.join("ticket"))?;
    let ticket: Ticket = ticket.trim().parse()?;
    let new_ticket: Ticket = peer.client().create_ticket().await?.parse()?;
    assert!(ticket.secret == new_ticket.secret);
    assert_eq!(ticket.replication, 12);
    assert_eq!(ticket.contacts[0].peer_id, new_ticket.contacts[0].peer_id);
    Ok(())
}

#[tokio::test]
async fn backup_and_manifest_of_release_0_3_0_are_readable() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/release-0.3.0");

    cluster
        .build_command(0, &["import", "all.backup"])
        .current_dir(&fixture)
        .assert()
        .success();

    // The backup has 8 records and 4 retractions.
    assert_eq!(cluster.get_client(0).get_status().await?.record_count, 12);
    let export = (cluster.build_command(1, &["export", "--from-manifest=export.manifest"]))
        .current_dir(&fixture)
        .output()?;
    assert_eq!(String::from_utf8(export.stdout)?.lines().count(), 8);
    let stderr = String::from_utf8(export.stderr)?;
    assert!(stderr.contains(WITHDRAWN_ID), "{stderr}");
    Ok(())
}

/// The peer imported 4 rows, stored its holder observations and was shut down.
#[tokio::test]
async fn rows_imported_by_release_0_1_0_are_recognized() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let peer = start_peer_from_copy("release-0.1.0-import", directory.path()).await?;
    assert_eq!(peer.client().get_status().await?.record_count, 4);
    for (rows, expected_new_count) in [
        ("Stork,1", 0),
        ("Heron,2\nStork,1\nCrane,5\nEgret,3\nIbis,7", 1),
    ] {
        let arguments = [
            "import",
            "-",
            "--dry-run",
            "--duplicate-check=local",
            "--skip-equal-rows",
        ];
        let mut command = build_command(&peer.spec.data_directory, &arguments);
        let result = get_json(command.write_stdin(format!("species,count\n{rows}\n")));
        assert_eq!(result["new_count"], expected_new_count);
    }
    assert_state_files_readable(&peer)
}

/// The peer imported each of `tests/data/import-files` from stdin, `private.csv` with
/// `--private-columns drop`, and was shut down.
#[tokio::test]
async fn files_imported_by_release_0_1_0_count_as_published() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let peer = start_peer_from_copy("release-0.1.0-import-formats", directory.path()).await?;
    let files = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/import-files");
    for (name, added_rows, options, expected_counts) in [
        ("symbols.csv", "", &[][..], (0, 2)),
        ("symbols.csv", "Mallard;North pond;0;3;1,5\n", &[], (1, 2)),
        ("titled.tsv", "", &[], (0, 2)),
        ("nested.jsonl", "", &[], (0, 1)),
        ("private.csv", "", &["--private-columns=drop"], (0, 1)),
        ("email.csv", "", &["--private-columns=include"], (0, 1)),
        ("verbatim.zip", "", &[], (0, 1)),
        ("core_id.zip", "", &["--core-only"], (0, 1)),
    ] {
        let content = [std::fs::read(files.join(name))?, added_rows.into()].concat();
        let arguments = ["import", "-", "--dry-run", "--duplicate-check=local"];
        let mut command = build_command(&peer.spec.data_directory, &arguments);
        let result = get_json(command.args(options).write_stdin(content));
        assert_eq!(result["new_count"], expected_counts.0, "{name}");
        assert_eq!(result["duplicate_count"], expected_counts.1, "{name}");
    }
    Ok(())
}

/// The peer imported `linked.zip`, `unlinked.zip`, `unlinked_untyped.zip`, `carriage_return.zip`,
/// `verbatim.zip` and, with `--skip-lines 2`, `skipped.jsonl` from stdin, and was shut down.
#[tokio::test]
async fn files_that_release_0_1_0_misread_are_not_published_again() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let peer = start_peer_from_copy("release-0.1.0-import-archives", directory.path()).await?;
    let files = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/import-files");
    for (name, options, expected_count) in [
        ("linked.zip", "", Ok(0)),
        // The release published the extension rows without their `coreid`.
        ("unlinked.zip", "", Err("equals a published row")),
        ("unlinked.zip", "--core-only", Ok(0)),
        ("unlinked_untyped.zip", "", Err("equals a published row")),
        ("verbatim.zip", "", Ok(0)),
        ("verbatim.zip", "--table=verbatim.txt", Ok(0)),
        // Only fragments of its second row are published.
        ("carriage_return.zip", "", Err("equals a published row")),
        ("carriage_return.zip", "--skip-equal-rows", Ok(1)),
        ("skipped.jsonl", "", Ok(0)),
        (
            "skipped.jsonl",
            "--skip-lines=2",
            Err("equals a published row"),
        ),
        ("skipped.jsonl", "--skip-lines=2 --skip-equal-rows", Ok(0)),
    ] {
        let arguments = ["import", "-", "--dry-run", "--duplicate-check=local"];
        let mut command = build_command(&peer.spec.data_directory, &arguments);
        command
            .args(options.split_whitespace())
            .pipe_stdin(files.join(name))?;
        match expected_count {
            Ok(count) => assert_eq!(
                get_json(&mut command)["new_count"],
                count,
                "{name} {options}"
            ),
            Err(message) => assert_failure(&mut command, 1, message),
        }
    }
    Ok(())
}
