//! Random edits, options, sources, withdrawals, key restores and interruptions of files with overlapping keys.
//!
//! The model knows which observation each row and record is, and uses no hash or rule of the import. Its user
//! answers each question truthfully, but never omits a row again unasked.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use lumen_core::Record;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::memory_peer::{ImportOutcome, MemoryPeer, parse_cells};
use super::*;

const FILE_COUNT: usize = 3;
const MAX_QUESTION_COUNT: usize = 12;

#[derive(Clone)]
struct ModelRow {
    /// The index of its observation, which its species names.
    observation: usize,
    key: usize,
    count: u32,
    is_marked: bool,
    /// No import can recognize a deleted row that returns with an edit.
    is_restored: bool,
}

#[derive(Default)]
struct ModelFile {
    name: String,
    rows: Vec<ModelRow>,
    deleted_rows: Vec<ModelRow>,
    last_key: usize,
    has_key: bool,
    has_slashes: bool,
    is_reversed: bool,
    drops_site: bool,
    source: Option<String>,
    /// The observations whose lines the next import names.
    skipped_observations: BTreeSet<usize>,
    /// Whether it has only gained rows since an import that published some.
    is_only_extended: bool,
}

impl ModelFile {
    fn list_cells(&self, row: &ModelRow) -> Vec<(&'static str, String)> {
        let separator = if self.has_slashes { '/' } else { '-' };
        let day = row.observation % 28 + 1;
        let mut cells = vec![
            ("species", format!("Bird {}", row.observation)),
            ("date", format!("2024{separator}05{separator}{day:02}")),
            ("count", format!("{} adults", row.count)),
            ("site", "pond".into()),
            ("sensitive", if row.is_marked { "yes" } else { "" }.into()),
        ];
        cells.extend(
            self.has_key
                .then(|| ("occurrenceID", format!("n{}", row.key))),
        );
        if self.is_reversed {
            cells.reverse();
        }
        cells
    }

    fn format_content(&self) -> String {
        let header = self
            .list_cells(&self.rows[0])
            .iter()
            .map(|it| it.0)
            .join(",");
        let format_row = |row| self.list_cells(row).iter().map(|it| &it.1).join(",");
        format!(
            "{header}\n{}\n",
            self.rows.iter().map(format_row).join("\n")
        )
    }

    fn is_record_of(&self, row: &ModelRow, record: &Record) -> bool {
        let cells = self.list_cells(row).into_iter();
        let mut cells = BTreeMap::from_iter(cells.map(|(name, text)| (name.to_owned(), text)));
        cells.retain(|name, _| !(self.drops_site && name == "site"));
        cells.extend(
            self.source
                .clone()
                .map(|name| ("import_source".into(), name)),
        );
        parse_cells(record) == cells
    }

    fn list_lines(&self, observations: &BTreeSet<usize>) -> Vec<u64> {
        let indexes = self
            .rows
            .iter()
            .positions(|it| observations.contains(&it.observation));
        indexes.map(|index| index as u64 + 2).collect()
    }
}

#[derive(Debug, Default)]
struct Coverage {
    import_count: usize,
    withdrawal_count: usize,
    /// The imports that would have published a secret row without their question.
    prevented_count: usize,
    plain_count: usize,
}

struct Model {
    seed: u64,
    rng: ChaCha8Rng,
    peer: MemoryPeer,
    files: Vec<ModelFile>,
    /// The file of each observation.
    file_indexes: Vec<usize>,
    /// The observations that the user has omitted or withdrawn, and that have no record.
    secrets: BTreeSet<usize>,
    withdrawn_secrets: BTreeSet<usize>,
    /// Those that the user has skipped while they were public.
    skipped_observations: BTreeSet<usize>,
    is_key_restored: bool,
}

fn get_observation(record: &Record) -> usize {
    parse_cells(record)["species"]["Bird ".len()..]
        .parse()
        .unwrap()
}

impl Model {
    fn append_row(&mut self, file_index: usize) {
        let file = &mut self.files[file_index];
        file.last_key += 1;
        file.rows.push(ModelRow {
            observation: self.file_indexes.len(),
            key: file.last_key,
            count: 1,
            is_marked: false,
            is_restored: false,
        });
        self.file_indexes.push(file_index);
    }

    fn is_public(&self, observation: usize) -> bool {
        self.peer
            .iter_rows()
            .any(|it| get_observation(it) == observation)
    }

    /// A withdrawn record without a dataset counts for every file.
    fn end_extensions(&mut self) {
        (self.files.iter_mut()).for_each(|file| file.is_only_extended = false);
    }

    fn add_withdrawals(&mut self, records: &[Record]) {
        for observation in records.iter().map(get_observation) {
            self.end_extensions();
            if !self.is_public(observation) {
                self.secrets.insert(observation);
                self.withdrawn_secrets.insert(observation);
            }
        }
    }

    fn apply_step(&mut self, step: usize, coverage: &mut Coverage) -> anyhow::Result<()> {
        let (file_index, action) = (
            self.rng.random_range(0..FILE_COUNT),
            self.rng.random_range(0..40),
        );
        let file = &mut self.files[file_index];
        let index = self.rng.random_range(0..file.rows.len());
        let observation = file.rows[index].observation;
        println!(
            "seed {}: action {action} on observation {observation} of {}",
            self.seed, file.name
        );
        file.is_only_extended &= !(6..24).contains(&action);
        match action {
            0..6 => self.append_row(file_index),
            6..9 if !file.rows[index].is_restored => file.rows[index].count += 1,
            9 if file.rows.len() > 2 => {
                let row = file.rows.remove(index);
                let is_published = self.peer.iter_rows().any(|it| file.is_record_of(&row, it));
                file.deleted_rows.extend(is_published.then_some(ModelRow {
                    is_restored: true,
                    ..row
                }));
            }
            10 => file.rows.extend(file.deleted_rows.pop()),
            11 | 12 => file.rows[index].is_marked ^= true,
            13 => _ = file.skipped_observations.insert(observation),
            14 => {
                file.rows.shuffle(&mut self.rng);
                file.is_reversed ^= true;
            }
            // Nothing is known of a deleted row once the user has answered for it.
            15 | 16 if file.rows.iter().all(|row| !row.is_restored) => {
                file.deleted_rows.clear();
                match action {
                    15 => file.has_slashes ^= true,
                    _ => file.drops_site = true,
                }
            }
            17 => {
                (file.source, file.last_key) = (Some(format!("run{step}")), 0);
                (file.rows, file.deleted_rows) = Default::default();
                (0..3).for_each(|_| self.append_row(file_index));
            }
            18 | 19 => {
                let records = self
                    .peer
                    .withdraw_records(|it| get_observation(it) == observation)?;
                self.add_withdrawals(&records);
            }
            20 if self.rng.random_bool(0.3) => {
                let records = self.peer.withdraw_dataset(&file.name)?;
                for observation in records.iter().map(get_observation) {
                    assert_eq!(
                        self.file_indexes[observation], file_index,
                        "seed {}",
                        self.seed
                    );
                }
                self.add_withdrawals(&records);
                self.append_row(file_index);
            }
            21 => self.restore_key()?,
            // Only an equal row proves that a file with a new name is a copy.
            22 | 23 if self.has_evident_row(file_index) => {
                let file = &mut self.files[file_index];
                file.name = format!("copy{step}");
                file.deleted_rows.clear();
                self.import_file(file_index, coverage)?;
            }
            24.. => self.import_file(file_index, coverage)?,
            _ => {}
        }
        Ok(())
    }

    fn has_evident_row(&self, file_index: usize) -> bool {
        let file = &self.files[file_index];
        let mut rows = file.rows.iter().filter(|row| {
            !file.skipped_observations.contains(&row.observation)
                && !self.skipped_observations.contains(&row.observation)
        });
        rows.any(|row| self.peer.iter_rows().any(|it| file.is_record_of(row, it)))
    }

    /// The network does not know omitted rows, so the manual says to name them once more.
    fn restore_key(&mut self) -> anyhow::Result<()> {
        for file in &mut self.files {
            let omitted_observations =
                &(&self.secrets - &self.withdrawn_secrets) | &self.skipped_observations;
            file.skipped_observations.extend(omitted_observations);
            file.deleted_rows.clear();
            file.is_only_extended = false;
        }
        self.is_key_restored = true;
        Ok(self.peer.restore_key()?)
    }

    /// Applies the truthful answer to `options`.
    fn answer_question(
        &mut self,
        file_index: usize,
        question: &Question,
        options: &mut ImportOptions,
    ) -> anyhow::Result<()> {
        let file = &self.files[file_index];
        let find_value = |option: &str| {
            question
                .choices
                .iter()
                .find_map(|choice| match &choice.action {
                    ChoiceAction::Set(value) if choice.option == option => Some(value.clone()),
                    _ => None,
                })
        };
        let is_named = |record: &Record| {
            question.message.contains(&record.id().to_string())
                && self.file_indexes[get_observation(record)] == file_index
        };
        if self.peer.iter_rows().any(is_named) {
            // The user withdraws the earlier versions of its rows, and wants their corrections.
            let records = self.peer.withdraw_records(is_named)?;
            let is_in_file = |it: &Record| {
                file.rows
                    .iter()
                    .any(|row| row.observation == get_observation(it))
            };
            self.add_withdrawals(&Vec::from_iter(
                records.into_iter().filter(|it| !is_in_file(it)),
            ));
            self.end_extensions();
        } else if let Some(names) = find_value("forget") {
            options.forget = serde_json::from_value(names)?;
            if question.kind == crate::QuestionKind::PrivateData {
                options
                    .skip_lines
                    .extend(file.list_lines(&(&self.secrets | &self.skipped_observations)));
            }
        } else if let Some(lines) = find_value("skip_lines") {
            options.skip_lines = serde_json::from_value(lines)?;
        } else if find_value("skip_equal_rows").is_some() {
            options.skip_equal_rows = true;
        } else if find_value("replace").is_some() {
            options.replace = true;
        } else if find_value("dataset").is_some() {
            options.dataset = Some(file.name.clone());
        } else if question.message.contains("--replace or `lumen withdraw`")
            || question.choices.is_empty()
        {
            self.append_row(file_index);
        } else {
            panic!("seed {}: {question}", self.seed);
        }
        Ok(())
    }

    fn import_file(&mut self, file_index: usize, coverage: &mut Coverage) -> anyhow::Result<()> {
        let (file, seed) = (&self.files[file_index], self.seed);
        let mut options = parse_options("--private-rows drop");
        options.replace = self.rng.random();
        options.skip_lines = file.list_lines(&file.skipped_observations);
        options
            .drop_columns
            .extend(file.drops_site.then(|| "site".into()));
        // A source is given, or else reused from the records of the dataset.
        let datasets = crate::datasets::Datasets::load(self.peer.directory.path())?;
        let stored_options = datasets
            .find_dataset(&file.name)
            .map(|it| it.parse_options());
        let is_stored = stored_options
            .transpose()?
            .is_some_and(|it| it.source == file.source);
        options.source = file
            .source
            .clone()
            .filter(|_| !is_stored || self.rng.random());
        let probability = *[1.0, 1.0, 1.0, 0.6].choose(&mut self.rng).unwrap();
        for _ in 0..MAX_QUESTION_COUNT {
            let file = &self.files[file_index];
            let (name, is_stored) = (format!("{}.csv", file.name), || {
                self.rng.random_bool(probability)
            });
            match self
                .peer
                .import_file(&name, file.format_content(), &options, is_stored)
            {
                Ok(outcome) => {
                    println!(
                        "imported with {:?}:\n{}",
                        options.to_map(),
                        self.files[file_index].format_content()
                    );
                    self.check_outcome(file_index, &options, &outcome, coverage);
                    return Ok(());
                }
                Err(error) => {
                    println!("{error:#}");
                    assert!(!file.is_only_extended, "seed {seed}: {error:#}");
                    let skipped_count = options.skip_lines.iter().unique().count();
                    self.answer_question(file_index, &Question::from_error(&error), &mut options)?;
                    coverage.prevented_count +=
                        usize::from(options.skip_lines.iter().unique().count() > skipped_count);
                }
            }
        }
        panic!("seed {seed}: no answer ends the questions");
    }

    fn check_outcome(
        &mut self,
        file_index: usize,
        options: &ImportOptions,
        outcome: &ImportOutcome,
        coverage: &mut Coverage,
    ) {
        let (file, seed) = (&self.files[file_index], self.seed);
        let skipped_rows = options
            .skip_lines
            .iter()
            .map(|line| &file.rows[*line as usize - 2]);
        self.skipped_observations
            .extend(skipped_rows.map(|row| row.observation));
        let is_omitted = |row: &&ModelRow| {
            row.is_marked
                || self.skipped_observations.contains(&row.observation)
                || self.secrets.contains(&row.observation)
        };
        let (omitted_rows, public_rows): (Vec<_>, Vec<_>) = file.rows.iter().partition(is_omitted);
        for observation in outcome.records.iter().map(get_observation) {
            assert!(
                !self.secrets.contains(&observation),
                "seed {seed}: the secret {observation} is published"
            );
        }
        for record in &outcome.withdrawn_records {
            let observation = get_observation(record);
            let has_source = parse_cells(record).get("import_source") == file.source.as_ref();
            let is_own = self.file_indexes[observation] == file_index && has_source;
            assert!(
                options.replace && is_own,
                "seed {seed}: the foreign {observation} is withdrawn"
            );
        }
        for row in &public_rows {
            let is_withdrawn = outcome
                .withdrawn_records
                .iter()
                .any(|it| get_observation(it) == row.observation);
            let has_record = self.peer.iter_rows().any(|it| file.is_record_of(row, it));
            assert!(
                has_record || !outcome.is_complete && !is_withdrawn,
                "seed {seed}: {} is lost",
                row.observation
            );
        }
        let omitted_observations = omitted_rows.iter().map(|row| row.observation);
        let secrets = Vec::from_iter(omitted_observations.filter(|&it| !self.is_public(it)));
        self.secrets.extend(secrets);
        self.add_withdrawals(&outcome.withdrawn_records);
        let file = &mut self.files[file_index];
        coverage.import_count += 1;
        coverage.plain_count += usize::from(file.is_only_extended);
        coverage.withdrawal_count += outcome.withdrawn_records.len();
        file.skipped_observations.clear();
        // A record of an earlier dataset stays when its row is deleted, and each import then asks about it.
        let mut records = self
            .peer
            .iter_rows()
            .filter(|it| self.file_indexes[get_observation(it)] == file_index);
        let is_equal = records.all(|record| {
            parse_cells(record).get("import_source") != file.source.as_ref()
                || file.rows.iter().any(|row| {
                    file.is_record_of(row, record)
                        && !self.skipped_observations.contains(&row.observation)
                })
        });
        // On a new computer, corrections do not answer the question about the rows at the end of the file.
        let correction_count = usize::from(self.is_key_restored) * outcome.withdrawn_records.len();
        file.is_only_extended =
            is_equal && outcome.is_complete && outcome.new_count > correction_count;
    }
}

fn run_sequence(seed: u64, coverage: &mut Coverage) -> anyhow::Result<()> {
    let mut model = Model {
        seed,
        rng: ChaCha8Rng::seed_from_u64(seed),
        peer: MemoryPeer::new()?,
        files: Vec::new(),
        file_indexes: Vec::new(),
        secrets: BTreeSet::new(),
        withdrawn_secrets: BTreeSet::new(),
        skipped_observations: BTreeSet::new(),
        is_key_restored: false,
    };
    for file_index in 0..FILE_COUNT {
        model.files.push(ModelFile {
            name: format!("list{file_index}"),
            has_key: model.rng.random_bool(0.6),
            ..ModelFile::default()
        });
        (0..5).for_each(|_| model.append_row(file_index));
        model.import_file(file_index, coverage)?;
    }
    (0..80).try_for_each(|step| model.apply_step(step, coverage))
}

#[test]
fn no_sequence_withdraws_a_foreign_record_or_publishes_a_withheld_row_unasked() -> anyhow::Result<()>
{
    let seed_count = std::env::var("LUMEN_IMPORT_SEED_COUNT").map_or(Ok(60), |it| it.parse())?;
    let mut coverage = Coverage::default();
    (0..seed_count).try_for_each(|seed| run_sequence(seed, &mut coverage))?;
    let counts = [
        coverage.withdrawal_count,
        coverage.prevented_count,
        coverage.plain_count,
    ];
    assert!(
        coverage.import_count > 1500 && counts.iter().all(|&count| count > 80),
        "{coverage:?}"
    );
    Ok(())
}
