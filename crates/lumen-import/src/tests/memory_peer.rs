//! Runs the validation, comparison, signing and files of imports over a list of records in place of a peer.

use std::collections::BTreeMap;

use itertools::Itertools;
use lumen_core::{Record, RecordId, Retraction, SecretKey, VerifiedRecord};
use lumen_query::Members;

use super::*;
use crate::comparison::{Comparison, PublishedRows, RowIdentity, list_key_columns};
use crate::datasets::{Datasets, NO_TAG, RowHashes, Settings, WithheldRow, record_withdrawal};
use crate::signing::RowSigner;

pub struct MemoryPeer {
    pub directory: tempfile::TempDir,
    /// With the retractions, and without their targets.
    pub records: Vec<Record>,
    /// The network never takes the bytes of a withdrawn record again.
    stored_ids: foldhash::HashSet<RecordId>,
    key: SecretKey,
    now: Timestamp,
}

#[derive(Debug, Default)]
pub struct ImportOutcome {
    /// Whether every record and retraction was stored.
    pub is_complete: bool,
    pub new_count: usize,
    pub records: Vec<Record>,
    pub withdrawn_records: Vec<Record>,
    pub notes: Vec<String>,
}

impl MemoryPeer {
    pub fn new() -> std::io::Result<Self> {
        Ok(Self {
            directory: tempfile::tempdir()?,
            records: Vec::new(),
            stored_ids: Default::default(),
            key: SecretKey::from_bytes([1; 32]),
            now: Timestamp(0),
        })
    }

    /// Continues on another computer, which has only the key.
    pub fn restore_key(&mut self) -> std::io::Result<()> {
        self.directory = tempfile::tempdir()?;
        Ok(())
    }

    /// Stores the signed records and retractions that `is_stored` selects.
    pub fn import_file(
        &mut self,
        name: &str,
        content: impl AsRef<[u8]>,
        options: &ImportOptions,
        mut is_stored: impl FnMut() -> bool,
    ) -> anyhow::Result<ImportOutcome> {
        let (path, progress) = (self.directory.path().join(name), ProgressBar::hidden());
        std::fs::write(&path, content)?;
        let datasets = Datasets::load(self.directory.path())?;
        let (settings, file) =
            Settings::validate_file(&datasets, &path, options, TIMESTAMP_LIMIT, &progress)?;
        let comparison = Comparison::new(&file, &settings, &datasets)?;
        let mut published_rows = PublishedRows::default();
        published_rows.network_records = Some(Default::default());
        published_rows.add_records(&self.records, &comparison);
        let plan = comparison.pair_rows(published_rows, &Default::default())?;
        comparison.check_plan(&plan)?;
        let mut outcome = ImportOutcome {
            is_complete: true,
            new_count: plan.new_indexes.len(),
            notes: file.summary.notes.clone(),
            ..ImportOutcome::default()
        };
        comparison.update_notes(&plan, &mut outcome.notes);
        self.now.0 += 1_000_000_000;
        let mut signer = RowSigner::start(&comparison, &plan, self.key.clone(), self.now)?;
        let payloads = read_payloads(&file).into_iter().map_into().collect();
        for bytes in signer.sign_new_rows(payloads)? {
            let record = Record::decode(bytes)?;
            if !is_stored() {
                outcome.is_complete = false;
            } else if self.stored_ids.insert(record.id()) {
                outcome.records.push(record);
            }
        }
        self.records.extend_from_slice(&outcome.records);
        let withdrawals = outcome.is_complete.then(|| signer.list_withdrawals(&plan));
        for (timestamp, retraction) in withdrawals.into_iter().flatten() {
            match is_stored() {
                true => {
                    (outcome.withdrawn_records).extend(self.add_retraction(timestamp, retraction))
                }
                false => outcome.is_complete = false,
            }
        }
        if outcome.is_complete {
            signer.finish(true);
        }
        Ok(outcome)
    }

    /// Returns its target.
    fn add_retraction(&mut self, timestamp: Timestamp, retraction: Retraction) -> Vec<Record> {
        let record =
            VerifiedRecord::sign_retraction(&self.key, timestamp, retraction).into_record();
        let targets = Vec::from_iter(self.records.extract_if(.., |it| record.withdraws(it)));
        self.records.push(record);
        targets
    }

    /// As `lumen withdraw` does for the IDs of the selected records. Returns those records.
    pub fn withdraw_records(
        &mut self,
        is_selected: impl Fn(&Record) -> bool,
    ) -> anyhow::Result<Vec<Record>> {
        let records = Vec::from_iter(self.iter_rows().filter(|it| is_selected(it)).cloned());
        let datasets = Datasets::load(self.directory.path())?;
        let owners = datasets.find_owners(&records.iter().map(|it| it.id().prefix()).collect())?;
        let mut rows = Vec::new();
        for record in &records {
            let (target, successor) = (record.id(), None);
            let tag = *owners.get(&target.prefix()).unwrap_or(&NO_TAG);
            let dataset = datasets.iter_datasets().find(|it| it.tag == tag).unwrap();
            let members = Members::from_payload(record.payload()).unwrap();
            let key_columns = list_key_columns(&dataset.parse_options()?);
            let hashes =
                RowHashes::from_identity(&RowIdentity::from_members(&members, &key_columns, &[]));
            rows.push(WithheldRow::for_record(target.prefix(), tag, hashes));
            self.add_retraction(record.timestamp(), Retraction { target, successor });
        }
        record_withdrawal(self.directory.path(), rows)?;
        Ok(records)
    }

    /// As `lumen withdraw --dataset` does.
    pub fn withdraw_dataset(&mut self, name: &str) -> anyhow::Result<Vec<Record>> {
        let datasets = Datasets::load(self.directory.path())?;
        let Some(dataset) = datasets.find_dataset(name) else {
            return Ok(Vec::new());
        };
        let owners = datasets.find_owners(&datasets.list_member_ids(dataset)?)?;
        self.withdraw_records(|record| owners.get(&record.id().prefix()) == Some(&dataset.tag))
    }

    pub fn withdraw_species(&mut self, species: &str) {
        let records = self.withdraw_records(|record| parse_cells(record)["species"] == species);
        assert_eq!(records.unwrap().len(), 1);
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = &Record> {
        (self.records.iter()).filter(|record| record.retraction().is_none())
    }

    /// `command` has the file's name and the options.
    fn run_command(
        &mut self,
        command: &str,
        content: impl AsRef<[u8]>,
    ) -> anyhow::Result<ImportOutcome> {
        let (name, arguments) = command.split_once(' ').unwrap_or((command, ""));
        self.import_file(name, content, &parse_options(arguments), || true)
    }

    /// `expected` has the numbers of the new and of the withdrawn records. Returns the notes.
    #[track_caller]
    pub fn assert_counts(
        &mut self,
        command: &str,
        content: impl AsRef<[u8]>,
        expected: [usize; 2],
    ) -> String {
        let outcome = self.run_command(command, content).unwrap();
        assert_eq!(
            [outcome.records.len(), outcome.withdrawn_records.len()],
            expected,
            "{command}"
        );
        outcome.notes.join("\n")
    }

    #[track_caller]
    pub fn assert_question(&mut self, command: &str, content: impl AsRef<[u8]>, expected: &str) {
        let message = format!(
            "{:#}",
            self.run_command(command, content).expect_err(command)
        );
        assert!(message.contains(expected), "{command}: {message}");
    }
}

pub fn parse_cells(record: &Record) -> BTreeMap<String, String> {
    serde_json::from_slice(record.payload()).unwrap()
}
