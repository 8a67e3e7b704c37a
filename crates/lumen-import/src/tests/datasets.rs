//! Random sequences of edits, interruptions and imports, over a list of records in place of a peer.

use std::collections::BTreeMap;
use std::path::Path;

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

struct TestPeer {
    directory: tempfile::TempDir,
    records: Vec<Record>,
    now: Timestamp,
}

impl TestPeer {
    /// Stores the signed records that `is_stored` selects. Returns whether that were all.
    fn import_file(
        &mut self,
        name: &str,
        content: &str,
        arguments: &str,
        mut is_stored: impl FnMut() -> bool,
    ) -> anyhow::Result<bool> {
        let path = self
            .directory
            .path()
            .join(Path::new(name).with_extension("csv"));
        std::fs::write(&path, content)?;
        let options = CommandLine::try_parse_from(
            ["import"].into_iter().chain(arguments.split_whitespace()),
        )?
        .options;
        let datasets = Datasets::load(self.directory.path())?;
        let (settings, file) = Settings::validate_file(
            &datasets,
            &path,
            &options,
            TIMESTAMP_LIMIT,
            &ProgressBar::hidden(),
        )?;
        let comparison = Comparison::new(&file, &settings, &datasets)?;
        let mut published_rows = PublishedRows::default();
        published_rows.add_records(&self.records, &comparison.file_rows, &comparison.member_ids);
        let plan = comparison.pair_rows(published_rows, &Default::default())?;
        comparison.check_plan(&plan)?;
        self.now.0 += 1_000_000_000;
        let mut signer =
            RowSigner::start(&comparison, &plan, SecretKey::from_bytes([1; 32]), self.now)?;
        let mut payloads = Vec::new();
        file.read_batches(|batch| payloads.extend_from_slice(batch))?;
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

    /// The first cell of each record, with the number of its copies.
    fn count_records(&self) -> BTreeMap<String, usize> {
        count_values(self.records.iter().map(|record| {
            let members = Members::from_payload(record.payload()).unwrap();
            assert!(members.iter_cells().all(|(name, _)| name != "nest"));
            members.iter_cells().next().unwrap().1.into()
        }))
    }
}

fn count_values(values: impl Iterator<Item = String>) -> BTreeMap<String, usize> {
    values.fold(BTreeMap::new(), |mut counts, value| {
        *counts.entry(value).or_default() += 1;
        counts
    })
}

/// The first cell is the same in every spelling. Without a key, several rows can be identical.
fn format_row(&(number, species, version): &Row, has_key: bool) -> String {
    let name = if has_key {
        format!("{species} {number}")
    } else {
        species.into()
    };
    format!("{name},2024-05-01,{},oak\n", 10 + version)
}

fn run_sequence(seed: u64) -> anyhow::Result<usize> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut peer = TestPeer {
        directory: tempfile::tempdir()?,
        records: Vec::new(),
        now: Timestamp(0),
    };
    let has_key = rng.random_bool(0.5);
    let header = format!(
        "{},date,count,nest\n",
        if has_key { "occurrenceID" } else { "species" }
    );
    let get_name = |row: &Row| {
        format_row(row, has_key)
            .split(',')
            .next()
            .unwrap()
            .to_owned()
    };
    let (mut rows, mut observations) = (Vec::<Row>::new(), Vec::<Row>::new());
    let (mut other_names, mut import_count) = (Vec::new(), 0);
    // The first import omits this row, and no later one says so again.
    let secret_row = (u32::MAX, "Orchid", 0);
    let timestamps = ["", "--timestamp-column date"].choose(&mut rng).unwrap();
    let first_rows = [secret_row, (u32::MAX - 1, "Swan", 0)];
    let content =
        header.clone() + &String::from_iter(first_rows.iter().map(|row| format_row(row, has_key)));
    peer.import_file(
        "list",
        &content,
        &format!("--drop-columns nest --skip-lines 2 {timestamps}"),
        || rng.random(),
    )?;
    rows.extend(first_rows);
    observations.push(first_rows[1]);
    for step in 0..40 {
        let index = rng.random_range(0..rows.len());
        match rng.random_range(0..20) {
            0..8 => {
                let row = (
                    step,
                    *["Heron", "Stork", "Crane"].choose(&mut rng).unwrap(),
                    0,
                );
                rows.insert(index, row);
                observations.push(row);
            }
            8..10 => rows.shuffle(&mut rng),
            10 if rng.random() => rows[index].2 += 1,
            // Deleting a row and adding an identical one is no edit that an import can see.
            11 if rows.len() > 2 && has_key => drop(rows.remove(index)),
            12 if !has_key && rows[index] != secret_row => {
                let content = header.clone() + &format_row(&rows[index], false);
                let arguments = format!(
                    "--dataset other{step} --keep-equal-rows --drop-columns nest {timestamps}"
                );
                assert!(peer.import_file("other", &content, &arguments, || true)?);
                other_names.push(get_name(&rows[index]));
            }
            _ => {
                let content = header.clone()
                    + &String::from_iter(rows.iter().map(|row| format_row(row, has_key)));
                // These answers are true, and cover no edited row.
                let answers = if has_key {
                    "--append"
                } else {
                    "--keep-equal-rows"
                };
                let arguments = if rng.random() { answers } else { "" };
                let storage_probability = *[1.0, 1.0, 0.5, 0.0].choose(&mut rng).unwrap();
                let result = peer.import_file("list", &content, arguments, || {
                    rng.random_bool(storage_probability)
                });
                let counts = peer.count_records();
                let max_counts =
                    count_values(observations.iter().map(get_name).chain(other_names.clone()));
                for (name, count) in &counts {
                    assert!(
                        Some(count) <= max_counts.get(name),
                        "seed {seed}: {name} is repeated or private"
                    );
                }
                let is_unedited =
                    rows.len() > observations.len() && rows.iter().all(|row| row.2 == 0);
                match result {
                    Ok(false) => {}
                    Ok(true) => {
                        let names = rows
                            .iter()
                            .filter(|row| row.0 != secret_row.0)
                            .map(get_name);
                        for (name, count) in count_values(names.chain(other_names.clone())) {
                            assert_eq!(
                                counts.get(&name),
                                Some(&count),
                                "seed {seed}: {name} is omitted"
                            );
                        }
                        import_count += 1;
                    }
                    Err(error) => assert!(
                        error.is::<Question>()
                            && !(is_unedited && (other_names.is_empty() || !arguments.is_empty())),
                        "seed {seed}: {error:#}"
                    ),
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
