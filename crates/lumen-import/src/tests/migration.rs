//! The datasets of release 0.3.0. That release computed every number here.

use anyhow::Result;
use lumen_core::{IdPrefix, Record};
use serde_json::{Value, json};

use super::memory_peer::{MemoryPeer, parse_cells};
use super::ownership::{BIRDS, MOTHS};
use crate::datasets::{Datasets, NO_TAG, hash_record_id};

const TABLE: &str = "species,date,count,sensitive\nHeron,2024-05-01,5,\nCoot,2024-05-02,3,\n\
    Swan,2024-05-03,9,yes\nOrchid,2024-05-04,2,\nEagle,2024-05-05,1,\n";
const ORCHID_DIGEST: u64 = 13_075_358_122_930_886_671;

/// Replaces the peer's files with those of version 1: `dataset`, which has adopted or signed `records`.
fn write_old_dataset(
    peer: &mut MemoryPeer,
    dataset: Value,
    records: &[Record],
    import_tag: u32,
) -> Result<()> {
    peer.restore_key()?;
    let tags = [dataset["tag"].as_u64().unwrap() as u32, import_tag].map(u32::to_le_bytes);
    let entries = records
        .iter()
        .flat_map(|it| [&it.id().prefix().0, tags.as_flattened()].concat());
    let directory = peer.directory.path();
    std::fs::write(
        directory.join("dataset-records-v1"),
        Vec::from_iter(entries),
    )?;
    std::fs::write(
        directory.join("datasets-v1.json"),
        json!({"datasets": [dataset]}).to_string(),
    )?;
    Ok(())
}

fn write_old_withdrawal(
    peer: &MemoryPeer,
    records: &[Record],
    species: &str,
    hashes: [u64; 2],
) -> Result<()> {
    let record = records
        .iter()
        .find(|it| parse_cells(it)["species"] == species)
        .unwrap();
    let words = [hash_record_id(record.id().prefix()), hashes[0], hashes[1]];
    let path = peer.directory.path().join("withdrawn-rows-v1");
    Ok(std::fs::write(
        path,
        words.map(u64::to_le_bytes).as_flattened(),
    )?)
}

#[test]
fn hash_of_a_record_id_is_that_of_release_0_3_0() -> Result<()> {
    let id: IdPrefix = "79712ce900f4c4f25656a17ebf240161".parse()?;
    assert_eq!(hash_record_id(id), 10_873_772_527_378_887_070);
    Ok(())
}

#[test]
fn skipped_private_and_withdrawn_rows_stay_withheld() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts(
        "a.csv --skip-lines 3 --private-rows drop --source ann",
        TABLE,
        [3, 0],
    );
    let records = peer.records.clone();
    peer.withdraw_species("Orchid");
    let swan_hashes = [7_536_554_456_458_023_010_u64, 15_663_105_961_273_263_161];
    let dataset = json!({
        "name": "a",
        "tag": 2_679_016_445_u32,
        "options": {"private_rows": "drop", "skip_lines": [3], "source": "ann"},
        "columns": ["count", "date", "import_source", "sensitive", "species"],
        "skipped_rows": [1_288_196_569_405_169_362_u64],
        "private_rows": swan_hashes,
        "marked_rows": [swan_hashes],
    });
    write_old_dataset(&mut peer, dataset, &records, 1)?;
    write_old_withdrawal(&peer, &records, "Orchid", [ORCHID_DIGEST; 2])?;
    peer.assert_question("a.csv", TABLE, "you have withdrawn 1 row (line 5)");
    peer.assert_question(
        "a.csv",
        TABLE.replace("04,2", "04,7"),
        "1 row that you have withdrawn",
    );
    // The first pass reads the files of version 1, and the second those that replace them.
    for count in [1, 2] {
        let command = "a.csv --skip-lines 5 --append";
        peer.assert_question(command, TABLE.replace("yes", ""), "withheld 1 row (line 4)");
        peer.assert_question(
            command,
            TABLE.replace("Coot", "Teal"),
            "no longer has 1 row",
        );
        let table = TABLE.to_owned() + &"Wren,2024-05-06,4,\n".repeat(count);
        peer.assert_counts(command, table, [1, 0]);
        for name in ["datasets-v1.json", "withdrawn-rows-v1"] {
            assert!(!peer.directory.path().join(name).exists());
        }
    }
    Ok(())
}

#[test]
fn first_replacement_asks_before_it_withdraws_a_private_row() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    let command = "a.csv --private-rows drop --drop-columns access/public";
    let table = "species,access/public\nKite,yes\nOrchid,yes\n";
    peer.assert_counts(command, table, [2, 0]);
    let records = peer.records.clone();
    let dataset = json!({
        "name": "a",
        "tag": 2_679_016_445_u32,
        "options": {"private_rows": "drop"},
        "columns": ["species"],
        "dropped_columns": ["access/public"],
    });
    write_old_dataset(&mut peer, dataset, &records, 1)?;
    // Release 0.3.0 took this column for no flag.
    let table = table.replace("Orchid,yes", "Orchid,no");
    peer.assert_question("a.csv --replace", &table, "recognizes more marks");
    peer.assert_counts("a.csv", &table, [0, 0]);
    peer.assert_counts(
        "a.csv --append",
        "species,access/public\nKite,yes\n",
        [0, 0],
    );
    peer.assert_question("a.csv --replace", &table, "recognizes more marks");
    peer.assert_counts("a.csv --replace --forget published-rows", table, [0, 1]);
    Ok(())
}

#[test]
fn import_of_another_source_does_not_end_the_question_about_new_marks() {
    let mut peer = MemoryPeer::new().unwrap();
    let command = "a.csv --source ann --private-rows drop --drop-columns access/public";
    let table = "species,access/public\nKite,yes\nOrchid,yes\n";
    peer.assert_counts(command, table, [2, 0]);
    let records = peer.records.clone();
    let dataset = json!({
        "name": "a",
        "tag": 2_679_016_445_u32,
        "options": {"private_rows": "drop", "source": "ann"},
        "columns": ["import_source", "species"],
        "dropped_columns": ["access/public"],
    });
    write_old_dataset(&mut peer, dataset, &records, 1).unwrap();
    let other_table = "species,access/public\nTeal,yes\n";
    peer.assert_counts("a.csv --source bob", other_table, [1, 0]);
    let table = table.replace("Orchid,yes", "Orchid,no");
    peer.assert_question("a.csv --source ann --replace", table, "more marks");
}

/// The dataset `k` has withdrawn the row with the key 2. Its latest import had `source`.
fn create_peer_with_withdrawn_key(source: Option<&str>) -> Result<MemoryPeer> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("k.csv", "occurrenceID,species\n1,Kite\n2,Ophrys\n", [2, 0]);
    let records = peer.records.clone();
    peer.withdraw_species("Ophrys");
    let dataset = json!({
        "name": "k",
        "tag": 3_142_807_173_u32,
        "options": {"key": ["occurrenceID"], "source": source},
        "columns": ["occurrenceID", "species"],
    });
    write_old_dataset(&mut peer, dataset, &records, 1)?;
    write_old_withdrawal(
        &peer,
        &records,
        "Ophrys",
        [525_790_487_325_833_476, 5_824_599_352_163_633_067],
    )?;
    Ok(peer)
}

#[test]
fn withdrawn_row_of_an_earlier_source_stays_known() -> Result<()> {
    let mut peer = create_peer_with_withdrawn_key(Some("south"))?;
    peer.assert_counts("k.csv", "occurrenceID,species\n7,Teal\n", [1, 0]);
    for species in ["Ophrys", "Orchis"] {
        let table = format!("occurrenceID,species\n1,Kite\n2,{species}\n");
        peer.assert_question("k.csv --forget source", table, "withdrawn 1 row (line 3)");
    }
    Ok(())
}

#[test]
fn key_of_a_withdrawn_row_is_found_in_a_renamed_file() -> Result<()> {
    let mut peer = create_peer_with_withdrawn_key(None)?;
    let table = "occurrenceID,species\n1,Kite\n2,Orchis\n";
    peer.assert_question(
        "k2.csv --skip-equal-rows",
        table,
        "withdrawn 1 row (line 3)",
    );
    Ok(())
}

#[test]
fn key_of_a_withdrawn_row_stays_known() -> Result<()> {
    let mut peer = create_peer_with_withdrawn_key(None)?;
    peer.assert_counts("k.csv", "occurrenceID,species\n1,Kite\n3,Coot\n", [1, 0]);
    let edited = "occurrenceID,species\n1,Kite\n2,Orchis\n3,Coot\n";
    peer.assert_question("k.csv", edited, "you have withdrawn 1 row (line 3)");
    Ok(())
}

#[test]
fn adopted_record_is_withdrawn_only_after_it_has_equalled_a_row_again() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("birds.csv", BIRDS, [3, 0]);
    peer.assert_counts("moths.csv", MOTHS, [4, 0]);
    let dataset = json!({
        "name": "birds",
        "tag": 7,
        "options": {"key": ["occurrenceID"]},
        "columns": ["count", "occurrenceID", "sensitive", "species"],
    });
    let records = peer.records[..6].to_vec();
    write_old_dataset(&mut peer, dataset, &records, NO_TAG)?;
    let count_unproven_records = |peer: &MemoryPeer| {
        let datasets = Datasets::load(peer.directory.path())?;
        let dataset = datasets.find_dataset("birds").unwrap();
        datasets.count_unproven_records(dataset, &datasets.list_member_ids(dataset)?)
    };
    assert_eq!(count_unproven_records(&peer)?, (6, 0));
    assert!(peer.withdraw_dataset("birds")?.is_empty());
    let edited = BIRDS.replace("Stork,3", "Stork,4");
    peer.assert_question("birds.csv --replace", &edited, "has the key of line 3");
    peer.assert_question(
        "birds.csv --replace",
        BIRDS.replace("2,Stork,3,\n", ""),
        "is not in the file",
    );
    peer.assert_counts("birds.csv", BIRDS, [0, 0]);
    assert_eq!(count_unproven_records(&peer)?, (0, 0));
    peer.assert_counts("birds.csv --replace", &edited, [1, 1]);
    assert_eq!(peer.withdraw_dataset("birds")?.len(), 3);
    assert_eq!(peer.iter_rows().count(), 4);
    Ok(())
}

#[test]
fn adopted_record_of_another_dataset_is_counted() -> Result<()> {
    let mut peer = MemoryPeer::new()?;
    peer.assert_counts("birds.csv", BIRDS, [3, 0]);
    let records = peer.records.clone();
    write_old_dataset(
        &mut peer,
        json!({"name": "copy", "tag": 7}),
        &records,
        NO_TAG,
    )?;
    peer.assert_counts("birds.csv", BIRDS, [0, 0]);
    let datasets = Datasets::load(peer.directory.path())?;
    let dataset = datasets.find_dataset("copy").unwrap();
    let counts = datasets.count_unproven_records(dataset, &datasets.list_member_ids(dataset)?)?;
    assert_eq!(counts, (0, 3));
    Ok(())
}
