//! Random sequences of edits, interruptions and imports, over a list of records in place of a peer.

use std::collections::HashMap;

use itertools::Itertools;
use lumen_core::{Record, RecordId};
use lumen_query::Members;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::memory_peer::MemoryPeer;
use super::*;

/// An observation's number, its species, and the version of its spelling.
type ObservationRow = (u32, &'static str, u32);

/// The first import omits this row, and no later one says so again.
const SECRET_ROW: ObservationRow = (u32::MAX, "Orchid", 0);

struct TestPeer {
    memory: MemoryPeer,
    /// The first cell of every record that was ever stored.
    names: HashMap<RecordId, String>,
    has_key: bool,
}

impl TestPeer {
    fn new(has_key: bool) -> std::io::Result<Self> {
        Ok(Self {
            memory: MemoryPeer::new()?,
            names: HashMap::new(),
            has_key,
        })
    }

    /// The first cell, which is the same in every spelling. Without a key, several rows can be identical.
    fn get_name(&self, &(number, species, _): &ObservationRow) -> String {
        match self.has_key {
            true => format!("{species} {number}"),
            false => species.into(),
        }
    }

    /// Stores the signed records that `is_stored` selects. Returns whether that were all.
    fn import_rows(
        &mut self,
        rows: &[ObservationRow],
        arguments: &str,
        is_stored: impl FnMut() -> bool,
    ) -> anyhow::Result<bool> {
        let first_column = if self.has_key {
            "occurrenceID"
        } else {
            "species"
        };
        let format_row = |row: &ObservationRow| {
            format!("{},2024-05-01,{},oak\n", self.get_name(row), 10 + row.2)
        };
        let lines = rows.iter().map(format_row).join("");
        let content = format!("{first_column},date,count,nest\n{lines}");
        let options = parse_options(arguments);
        let outcome = (self.memory).import_file("list.csv", content, &options, is_stored)?;
        let records = outcome.records.iter();
        (self.names).extend(records.map(|record| (record.id(), get_cell(record, 0))));
        Ok(outcome.is_complete)
    }

    fn iter_rows(&self) -> impl Iterator<Item = &Record> {
        self.memory.iter_rows()
    }

    fn iter_published_names(&self) -> impl Iterator<Item = String> {
        self.iter_rows().map(|record| get_cell(record, 0))
    }
}

fn get_cell(record: &Record, index: usize) -> String {
    let members = Members::from_payload(record.payload()).unwrap();
    assert!(members.iter_cells().all(|(name, _)| name != "nest"));
    members.iter_cells().nth(index).unwrap().1.into()
}

fn run_sequence(seed: u64) -> anyhow::Result<usize> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let has_key = rng.random_bool(0.5);
    let mut peer = TestPeer::new(has_key)?;
    let timestamps = ["", "--timestamp-column date"].choose(&mut rng).unwrap();
    let mut rows = vec![SECRET_ROW, (u32::MAX - 1, "Swan", 0)];
    let (mut observations, mut other_rows, mut import_count) = (vec![rows[1]], Vec::new(), 0);
    let arguments = format!("--drop-columns nest --skip-lines 2 {timestamps}");
    peer.import_rows(&rows, &arguments, || rng.random())?;
    for step in 0..40 {
        let index = rng.random_range(0..rows.len());
        match rng.random_range(0..20) {
            0..8 => {
                let species = *["Heron", "Stork", "Crane"].choose(&mut rng).unwrap();
                rows.insert(index, (step, species, 0));
                observations.push(rows[index]);
            }
            8..10 => rows.shuffle(&mut rng),
            10 if rng.random() => rows[index].2 += 1,
            // Deleting a row and adding an identical one is no edit that an import can see.
            11 if rows.len() > 2 && has_key => drop(rows.remove(index)),
            12 if !has_key && rows[index] != SECRET_ROW => {
                let arguments = format!(
                    "--dataset other{step} --keep-equal-rows --drop-columns nest {timestamps}"
                );
                assert!(peer.import_rows(&[rows[index]], &arguments, || true)?);
                other_rows.push(rows[index]);
            }
            _ => {
                // These answers are true, and cover no edited row.
                let answers = ["--keep-equal-rows", "--append"][usize::from(has_key)];
                let arguments = if rng.random() { answers } else { "" };
                let probability = *[1.0, 1.0, 0.5, 0.0].choose(&mut rng).unwrap();
                let result = peer.import_rows(&rows, arguments, || rng.random_bool(probability));
                let count_names = |rows: &[ObservationRow]| {
                    let public_rows = rows.iter().filter(|row| row.0 != SECRET_ROW.0);
                    let rows = public_rows.chain(&other_rows);
                    rows.counts_by(|row| peer.get_name(row))
                };
                let counts = peer.iter_published_names().counts();
                let max_counts = count_names(&observations);
                for (name, count) in &counts {
                    let is_allowed = Some(count) <= max_counts.get(name);
                    assert!(is_allowed, "seed {seed}: {name} is repeated or private");
                }
                let may_ask = rows.len() <= observations.len()
                    || rows.iter().any(|row| row.2 > 0)
                    || !other_rows.is_empty() && arguments.is_empty();
                match result {
                    Ok(false) => {}
                    Ok(true) => {
                        for (name, count) in count_names(&rows) {
                            assert_eq!(counts.get(&name), Some(&count), "seed {seed}: {name}");
                        }
                        import_count += 1;
                    }
                    Err(error) => {
                        assert!(error.is::<Question>() && may_ask, "seed {seed}: {error:#}")
                    }
                }
            }
        }
    }
    Ok(import_count)
}

#[test]
fn no_sequence_of_edits_and_interruptions_omits_or_repeats_a_row() -> anyhow::Result<()> {
    let import_count: usize = (0..100).map(run_sequence).sum::<anyhow::Result<_>>()?;
    assert!(import_count > 500, "only {import_count} imports succeeded");
    Ok(())
}

/// Returns the number of retractions that name a successor.
fn run_replacements(seed: u64) -> anyhow::Result<usize> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut peer = TestPeer::new(rng.random())?;
    let timestamps = ["", "--timestamp-column date"].choose(&mut rng).unwrap();
    let mut rows = vec![(100, "Swan", 0), (101, "Swan", 0)];
    peer.import_rows(&rows, &format!("--drop-columns nest {timestamps}"), || true)?;
    let mut versions = vec![rows.clone()];
    let mut is_finished = true;
    for step in 0..15 {
        let is_settled = is_finished;
        let index = rng.random_range(0..rows.len());
        let edit = rng.random_range(0..5);
        match edit {
            0 | 1 => rows.push((step, *["Heron", "Stork"].choose(&mut rng).unwrap(), 0)),
            2 => rows[index].2 = 100 + step,
            3 if rows.len() > 1 => drop(rows.remove(index)),
            _ => rows = versions.choose(&mut rng).unwrap().clone(),
        }
        let old_count = peer.memory.records.len();
        let old_ids = Vec::from_iter(peer.memory.records.iter().map(Record::id));
        let mut arguments = "--replace";
        // One step in four stays interrupted while the next edit is made.
        is_finished = loop {
            match peer.import_rows(&rows, arguments, || rng.random_bool(0.7)) {
                Ok(false) if rng.random_bool(0.75) => {}
                Ok(is_finished) => break is_finished,
                Err(error) => {
                    let is_expected = error.to_string().contains("you have withdrawn");
                    assert!(
                        is_expected && arguments == "--replace",
                        "seed {seed}: {error:#}"
                    );
                    arguments = "--replace --forget withdrawn-rows";
                }
            }
        };
        if !is_finished {
            continue;
        }
        let expected = rows
            .iter()
            .counts_by(|row| (peer.get_name(row), (10 + row.2).to_string()));
        let published = peer
            .iter_rows()
            .counts_by(|it| (get_cell(it, 0), get_cell(it, 2)));
        assert_eq!(published, expected, "seed {seed}");
        if is_settled && edit == 2 {
            let new_records = peer
                .memory
                .records
                .iter()
                .filter(|it| !old_ids.contains(&it.id()));
            let retraction = new_records
                .filter_map(Record::retraction)
                .exactly_one()
                .ok()
                .unwrap();
            assert_eq!(
                peer.names[&retraction.target],
                peer.names[&retraction.successor.unwrap()]
            );
            assert_eq!(peer.memory.records.len(), old_count + 1, "seed {seed}");
        }
        assert!(
            peer.import_rows(&rows, "--replace", || false)?,
            "seed {seed}"
        );
        versions.push(rows.clone());
    }
    let successors = peer
        .memory
        .records
        .iter()
        .filter_map(|record| record.retraction()?.successor);
    Ok(successors
        .inspect(|id| assert!(peer.names.contains_key(id), "seed {seed}"))
        .count())
}

#[test]
fn replacement_makes_the_dataset_equal_to_the_file_after_any_interruption() -> anyhow::Result<()> {
    let correction_count: usize = (0..60).map(run_replacements).sum::<anyhow::Result<_>>()?;
    assert!(
        correction_count > 100,
        "only {correction_count} corrections"
    );
    Ok(())
}

#[test]
fn row_of_an_abandoned_replacement_counts_as_withdrawn_only_with_its_retraction()
-> anyhow::Result<()> {
    let (swan, coot) = ((1, "Swan", 0), (2, "Coot", 0));
    // With a key, the row is corrected. Without one, it gets a second copy.
    for (has_key, later_rows) in [
        (true, &[swan, (2, "Coot", 1)][..]),
        (false, &[swan, coot, coot]),
    ] {
        let mut peer = TestPeer::new(has_key)?;
        peer.import_rows(&[swan, coot], "--drop-columns nest", || true)?;
        assert!(!peer.import_rows(&[swan], "--replace", || false)?);
        assert!(peer.import_rows(later_rows, "--replace", || true)?);
        assert!(peer.import_rows(&[swan], "--replace", || true)?);
        let error = peer.import_rows(later_rows, "", || true).unwrap_err();
        assert!(error.to_string().contains("you have withdrawn"), "{error}");
    }
    Ok(())
}

#[test]
fn predecessor_that_an_interrupted_replacement_has_left_causes_a_question() -> anyhow::Result<()> {
    let mut peer = TestPeer::new(true)?;
    peer.import_rows(&[(1, "Swan", 0)], "--drop-columns nest", || true)?;
    let mut outcomes = [true, false].into_iter();
    assert!(!peer.import_rows(&[(1, "Swan", 1)], "--replace", || outcomes.next().unwrap())?);
    let error = peer
        .import_rows(&[(1, "Swan", 1), (2, "Coot", 0)], "", || true)
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("lacks or changes 1 published row"),
        "{error}"
    );
    Ok(())
}
