//! Random combinations of edits to the keys, flags, order, hidden rows and hidden sheets of two sources' workbooks.
//!
//! The model knows which observation each row and record is, and whether its user has chosen to remove it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::memory_peer::{MemoryPeer, parse_cells};
use super::*;

const SHEET_NAMES: [&str; 2] = ["May", "June"];
const SOURCE_NAMES: [&str; 2] = ["ann", "bob"];
/// The values of `--forget` that permit a withdrawal beside a doubt.
const DOUBT_ANSWERS: [&str; 2] = ["published-rows", "other-tables"];
const MAX_QUESTION_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RowState {
    Public,
    Private,
    Hidden,
    UnclearFlag,
    InvalidCoordinates,
    Undated,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ModelRow {
    observation: usize,
    sheet_index: usize,
    key: usize,
    count: usize,
    state: RowState,
}

/// What an import omits although the user has not clearly said so: rows, and by index the rows of sheets.
type Doubts = (BTreeSet<ModelRow>, BTreeMap<usize, Vec<ModelRow>>);

#[derive(Default)]
struct ModelWorkbook {
    rows: Vec<ModelRow>,
    hidden_sheet_index: Option<usize>,
    /// Those of the previous import, if the user has answered for all of them.
    answered_doubts: Option<Doubts>,
    /// The sheets that any import has read.
    read_sheet_indexes: BTreeSet<usize>,
}

impl ModelWorkbook {
    fn format_content(&self, has_key: bool) -> Vec<u8> {
        let sheets = [0, 1].map(|sheet_index| {
            let key_name = if has_key { "occurrenceID," } else { "" };
            let mut table = format!("{key_name}species,date,lat,lon,count,permission");
            let mut rows = self.rows.clone();
            rows.retain(|row| row.sheet_index == sheet_index);
            for row in &rows {
                let select_text = |state, text, default| match row.state == state {
                    true => text,
                    false => default,
                };
                let key = has_key.then(|| format!("n{},", row.key));
                table += &format!(
                    "\n{}Bird {},{},{},4.5,{} adults,{}",
                    key.unwrap_or_default(),
                    row.observation,
                    select_text(RowState::Undated, "", "2024-05-01"),
                    select_text(RowState::InvalidCoordinates, "505", "50.5"),
                    row.count,
                    select_text(
                        RowState::Private,
                        "no",
                        select_text(RowState::UnclearFlag, "verbal", "yes")
                    ),
                );
            }
            let mut xml = create_sheet(&table);
            for index in rows.iter().positions(|row| row.state == RowState::Hidden) {
                let tag = format!(r#"<row r="{}""#, index + 2);
                xml = xml.replace(&tag, &format!(r#"{tag} hidden="1""#));
            }
            let is_hidden = self.hidden_sheet_index == Some(sheet_index);
            let state = if is_hidden { "hidden" } else { "visible" };
            let name = SHEET_NAMES[sheet_index];
            (format!(r#"name="{name}" state="{state}""#), xml)
        });
        let sheets = sheets.each_ref().map(|(entry, xml)| (&**entry, &**xml));
        create_workbook(&sheets, &[])
    }

    fn list_doubts(&self, sheet_indexes: &BTreeSet<usize>) -> Doubts {
        let rows = self.rows.iter().filter(|row| {
            let is_in_hidden_sheet = self.hidden_sheet_index == Some(row.sheet_index);
            sheet_indexes.contains(&row.sheet_index)
                && row.state != RowState::Private
                && (row.state != RowState::Public || is_in_hidden_sheet)
        });
        let unread_indexes = &BTreeSet::from([0, 1]) - sheet_indexes;
        let unread_sheets = unread_indexes.into_iter().map(|index| {
            let rows = self.rows.iter().filter(|row| row.sheet_index == index);
            (index, rows.cloned().collect())
        });
        (rows.cloned().collect(), unread_sheets.collect())
    }
}

#[derive(Debug, Default)]
struct Coverage {
    /// The answered imports that have withdrawn the record of a row that the user has not removed.
    justified_question_count: usize,
    /// The imports that have withdrawn records without a question: from a clean file, and beside answered doubts.
    clean_count: usize,
    recurring_count: usize,
}

struct Model {
    seed: u64,
    rng: ChaCha8Rng,
    peer: MemoryPeer,
    has_key: bool,
    workbooks: [ModelWorkbook; 2],
    /// The latest number of an observation or a key.
    last_number: usize,
}

impl Model {
    fn insert_row(&mut self, source_index: usize, sheet_index: usize) {
        self.last_number += 1;
        let rows = &mut self.workbooks[source_index].rows;
        let row = ModelRow {
            observation: self.last_number,
            sheet_index,
            key: self.last_number,
            count: 1,
            state: RowState::Public,
        };
        rows.insert(self.rng.random_range(0..=rows.len()), row);
    }

    /// Several edits often concern one row.
    fn edit_workbook(&mut self, source_index: usize) {
        use RowState::*;
        let mut index = 0;
        for _ in 0..self.rng.random_range(1..5) {
            let (rng, workbook) = (&mut self.rng, &mut self.workbooks[source_index]);
            let rows = &mut workbook.rows;
            if index == 0 || index >= rows.len() || rng.random_bool(0.4) {
                index = rng.random_range(0..rows.len());
            }
            let sheet_index = rows[index].sheet_index;
            let sheet_rows = rows.iter().filter(|row| row.sheet_index == sheet_index);
            let sheet_row_count = sheet_rows.count();
            match rng.random_range(0..20) {
                0..5 => rows[index].count += 1,
                5..8 => {
                    let states = [Private, Hidden, UnclearFlag, InvalidCoordinates, Undated];
                    rows[index].state = *states.choose(rng).unwrap();
                }
                8 => rows.iter_mut().for_each(|row| row.state = Public),
                9 | 10 => {
                    self.last_number += 1;
                    rows[index].key = self.last_number;
                }
                // As a formula numbers the rows after a sort.
                11 => {
                    let keys = rows.iter().map(|row| row.key).collect_vec();
                    rows.shuffle(rng);
                    std::iter::zip(rows, keys).for_each(|(row, key)| row.key = key);
                }
                12 => rows.shuffle(rng),
                13 | 14 if sheet_row_count > 2 => drop(rows.remove(index)),
                15 => workbook.hidden_sheet_index = Some(sheet_index),
                16 | 17 => workbook.hidden_sheet_index = None,
                _ => self.insert_row(source_index, sheet_index),
            }
        }
    }

    /// Returns the options, and the indexes of the sheets that they select.
    fn draw_options(&mut self, source_index: usize) -> (ImportOptions, BTreeSet<usize>) {
        let hidden_index = self.workbooks[source_index].hidden_sheet_index;
        let (tables, indexes) = match (self.rng.random_range(0..8), hidden_index) {
            (0..5, Some(index)) => ("--forget table", vec![1 - index]),
            (0, None) => ("--table May", vec![0]),
            _ => ("--table May --table June", vec![0, 1]),
        };
        let modes = ["", "--append", "--replace", "--replace", "--replace"];
        let options = parse_options(&format!(
            "--dataset d --source {} {tables} {} --private-rows drop --invalid-coordinates skip \
             --timestamp-column date --undated-rows skip",
            SOURCE_NAMES[source_index],
            modes.choose(&mut self.rng).unwrap(),
        ));
        (options, indexes.into_iter().collect())
    }

    fn import_workbook(&mut self, source_index: usize, coverage: &mut Coverage) {
        let (mut options, sheet_indexes) = self.draw_options(source_index);
        let (workbook, seed) = (&mut self.workbooks[source_index], self.seed);
        let (content, doubts) = (
            workbook.format_content(self.has_key),
            workbook.list_doubts(&sheet_indexes),
        );
        let is_clean = doubts == Doubts::default();
        // The answer about rows does not cover a sheet that an earlier import has read.
        let is_recurring = workbook.answered_doubts.as_ref() == Some(&doubts)
            && workbook.read_sheet_indexes.is_subset(&sheet_indexes);
        let (agrees, mut is_answered) = (self.rng.random_bool(0.4), false);
        for _ in 0..MAX_QUESTION_COUNT {
            let error = match self.peer.import_file("a.xlsx", &content, &options, || true) {
                Err(error) => error,
                Ok(outcome) => {
                    let mut records = outcome.withdrawn_records.iter().map(parse_cells);
                    let lost_row = records.find_map(|cells| {
                        assert_eq!(cells["import_source"], SOURCE_NAMES[source_index]);
                        let observation = cells["species"]["Bird ".len()..].parse();
                        let mut rows = workbook.rows.iter();
                        let row = rows.find(|row| Ok(row.observation) == observation)?;
                        (doubts.0.contains(row) || doubts.1.contains_key(&row.sheet_index))
                            .then_some(row)
                    });
                    assert!(
                        is_answered || lost_row.is_none(),
                        "seed {seed}: {lost_row:?} is withdrawn without a question"
                    );
                    coverage.justified_question_count += usize::from(lost_row.is_some());
                    let has_withdrawals = !outcome.withdrawn_records.is_empty();
                    coverage.clean_count += usize::from(has_withdrawals && is_clean);
                    coverage.recurring_count +=
                        usize::from(has_withdrawals && is_recurring && !is_clean);
                    workbook.answered_doubts = (is_answered || is_recurring).then_some(doubts);
                    if options.forget.iter().any(|name| name == DOUBT_ANSWERS[1]) {
                        workbook.read_sheet_indexes.clear();
                    }
                    return workbook.read_sheet_indexes.extend(sheet_indexes);
                }
            };
            let mut choices = Question::from_error(&error).choices.into_iter();
            let choice = choices.find(|choice| choice.option == "forget");
            let Some(ChoiceAction::Set(names)) = choice.map(|choice| choice.action) else {
                return;
            };
            options.forget = serde_json::from_value(names).unwrap();
            if DOUBT_ANSWERS.contains(&options.forget.last().unwrap().as_str()) {
                assert!(!is_clean && !is_recurring, "seed {seed}: {error:#}");
                if !agrees {
                    return;
                }
                is_answered = true;
            }
        }
        panic!("seed {seed}: no answer ends the questions");
    }
}

#[test]
fn no_combination_of_edits_withdraws_a_doubtful_row_unasked_or_repeats_an_answered_question()
-> anyhow::Result<()> {
    let seed_count = std::env::var("LUMEN_IMPORT_SEED_COUNT").map_or(Ok(60), |it| it.parse())?;
    let mut coverage = Coverage::default();
    for seed in 0..seed_count {
        let mut model = Model {
            seed,
            rng: ChaCha8Rng::seed_from_u64(seed),
            peer: MemoryPeer::new()?,
            has_key: seed % 2 == 0,
            workbooks: Default::default(),
            last_number: 0,
        };
        (0..12).for_each(|index| model.insert_row(index % 2, index / 6));
        for _ in 0..40 {
            let source_index = model.rng.random_range(0..SOURCE_NAMES.len());
            model.import_workbook(source_index, &mut coverage);
            model.edit_workbook(source_index);
        }
    }
    let counts = [
        coverage.justified_question_count,
        coverage.clean_count,
        coverage.recurring_count,
    ];
    assert!(counts.iter().all(|&count| count > 20), "{coverage:?}");
    Ok(())
}
