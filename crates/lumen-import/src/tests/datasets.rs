//! Random sequences of edits, interruptions and imports, over a list of records in place of a peer.

use itertools::Itertools;
use lumen_core::{Record, SecretKey};
use lumen_query::Members;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::comparison::{Comparison, PublishedRows};
use crate::datasets::{Datasets, Settings};
use crate::signing::RowSigner;

/// An observation's number, its species, and the version of its spelling.
type Row = (u32, &'static str, u32);

/// The first import omits this row, and no later one says so again.
const SECRET_ROW: Row = (u32::MAX, "Orchid", 0);

struct TestPeer {
    directory: tempfile::TempDir,
    records: Vec<Record>,
    now: Timestamp,
    has_key: bool,
}

impl TestPeer {
    /// The first cell, which is the same in every spelling. Without a key, several rows can be identical.
    fn get_name(&self, &(number, species, _): &Row) -> String {
        match self.has_key {
            true => format!("{species} {number}"),
            false => species.into(),
        }
    }

    /// Stores the signed records that `is_stored` selects. Returns whether that were all.
    fn import_rows(
        &mut self,
        rows: &[Row],
        arguments: &str,
        mut is_stored: impl FnMut() -> bool,
    ) -> anyhow::Result<bool> {
        let path = self.directory.path().join("list.csv");
        let first_column = if self.has_key {
            "occurrenceID"
        } else {
            "species"
        };
        let format_row =
            |row: &Row| format!("{},2024-05-01,{},oak\n", self.get_name(row), 10 + row.2);
        let lines = rows.iter().map(format_row).join("");
        std::fs::write(&path, format!("{first_column},date,count,nest\n{lines}"))?;
        let (options, progress) = (parse_options(arguments), ProgressBar::hidden());
        let datasets = Datasets::load(self.directory.path())?;
        let (settings, file) =
            Settings::validate_file(&datasets, &path, &options, TIMESTAMP_LIMIT, &progress)?;
        let comparison = Comparison::new(&file, &settings, &datasets)?;
        let mut published_rows = PublishedRows::default();
        published_rows.add_records(&self.records, &comparison.file_rows, &comparison.member_ids);
        let plan = comparison.pair_rows(published_rows, &Default::default())?;
        comparison.check_plan(&plan)?;
        self.now.0 += 1_000_000_000;
        let key = SecretKey::from_bytes([1; 32]);
        let mut signer = RowSigner::start(&comparison, &plan, key, self.now)?;
        let payloads = read_payloads(&file).into_iter().map_into().collect();
        let mut is_complete = true;
        for bytes in signer.sign_new_rows(payloads)? {
            let record = Record::decode(bytes)?;
            if !is_stored() {
                is_complete = false;
            } else if self.records.iter().all(|other| other.id() != record.id()) {
                self.records.push(record);
            }
        }
        if is_complete {
            signer.finish();
        }
        Ok(is_complete)
    }

    fn iter_published_names(&self) -> impl Iterator<Item = String> {
        self.records.iter().map(|record| {
            let members = Members::from_payload(record.payload()).unwrap();
            assert!(members.iter_cells().all(|(name, _)| name != "nest"));
            members.iter_cells().next().unwrap().1.into()
        })
    }
}

fn run_sequence(seed: u64) -> anyhow::Result<usize> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let has_key = rng.random_bool(0.5);
    let mut peer = TestPeer {
        directory: tempfile::tempdir()?,
        records: Vec::new(),
        now: Timestamp(0),
        has_key,
    };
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
                let count_names = |rows: &[Row]| {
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
