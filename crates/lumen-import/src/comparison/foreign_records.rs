//! Asks about the records that may be earlier versions of rows, although the dataset has not signed them and
//! none has equalled one of its rows. An import never withdraws those.

use std::io;

use itertools::Itertools;
use lumen_core::IdPrefix;
use lumen_query::Members;

use super::{Comparison, ImportPlan, RowIdentity};
use crate::columns::hash_column_name;
use crate::datasets::{FOREIGN_RECORDS, RowHashes};
use crate::privacy::DropList;
use crate::{Question, QuestionKind, SOURCE_COLUMN, format_count, format_names};

const MAX_NAMED_ID_COUNT: usize = 10;
/// Each set of columns costs one more hash of every new row.
const MAX_COLUMN_SET_COUNT: usize = 16;
/// Fewer rows can be equal by chance in a few columns.
const MIN_MATCH_COUNT: usize = 3;

/// The records that have only some columns of a file: by the other columns, the digests without the source.
#[derive(Default)]
pub struct NarrowRecords(Vec<(Vec<u64>, foldhash::HashMap<u64, IdPrefix>)>);

impl NarrowRecords {
    pub fn add_record(&mut self, absent_columns: Vec<u64>, identity: &RowIdentity, id: IdPrefix) {
        let sets = &mut self.0;
        if sets.len() < MAX_COLUMN_SET_COUNT && sets.iter().all(|set| set.0 != absent_columns) {
            sets.push((absent_columns.clone(), Default::default()));
        }
        if let Some((_, ids)) = sets.iter_mut().find(|set| set.0 == absent_columns) {
            ids.insert(RowHashes::from_identity(identity).digest, id);
        }
    }
}

impl Comparison<'_> {
    /// The columns of the file that the record with `members` lacks. `None` if it has all, or another one.
    pub(super) fn find_absent_columns(&self, members: &Members) -> Option<Vec<u64>> {
        let names = members.0.iter().map(|(name, _)| name);
        let names = names.filter(|name| **name != SOURCE_COLUMN);
        if self.settings.get_stored_dataset().is_some()
            || names.clone().count() >= self.columns.len()
        {
            return None;
        }
        let mut columns = self.columns.clone();
        for name in names {
            columns.remove(&hash_column_name(name)).then_some(())?;
        }
        Some(columns.into_iter().sorted().collect())
    }

    /// The columns that the new rows have, and that an import with unknown options has published them without. Blocks.
    pub(super) fn find_omitted_columns(
        &self,
        records: &NarrowRecords,
        plan: &ImportPlan,
    ) -> io::Result<Vec<String>> {
        let mut omitted_columns = foldhash::HashSet::default();
        for (absent_columns, ids) in &records.0 {
            let source_column = hash_column_name(SOURCE_COLUMN);
            let ignored_columns = [&absent_columns[..], &[source_column]].concat();
            let find_record = |_, row: &Members| {
                let id = ids.get(&RowIdentity::from_members(row, &[], &ignored_columns).digest)?;
                let cells = row.iter_cells().filter(|(name, text)| {
                    absent_columns.contains(&hash_column_name(name)) && !text.trim().is_empty()
                });
                let columns = &self.file.details.columns;
                Some((
                    *id,
                    cells
                        .filter_map(|(name, _)| columns.get_index_of(name))
                        .collect_vec(),
                ))
            };
            let mut matches = (self.file).map_rows(|index| plan.is_new(index), find_record)?;
            // This peer knows the options of the records in its log.
            let owners = (self.datasets).find_owners(&matches.iter().map(|it| it.0).collect())?;
            matches.retain(|(id, _)| !owners.contains_key(id));
            if matches.len() >= MIN_MATCH_COUNT.min(ids.len()).min(plan.new_indexes.len()) {
                omitted_columns.extend(matches.into_iter().flat_map(|(_, indexes)| indexes));
            }
        }
        let mut added_columns = DropList::from_values(&self.settings.options.add_columns);
        let names = self.file.details.columns.keys().enumerate();
        let names = names.filter(|(index, name)| {
            omitted_columns.contains(index) && !added_columns.match_column(name)
        });
        Ok(names.map(|(_, name)| name.clone()).collect())
    }

    pub(super) fn ask_about_omitted_columns(&self, plan: &ImportPlan) -> Option<Question> {
        let names = Vec::from_iter(&plan.omitted_columns);
        let message = format!(
            "another computer or an earlier release has published rows of this file without {}",
            format_names(&names)
        );
        (!names.is_empty()).then(|| self.settings.create_column_question(message, &names))
    }

    /// Keys such as 1, 2 and 3 recur in unrelated files, so only the user knows whose record this is.
    pub(super) fn ask_about_foreign_records(&self, plan: &ImportPlan) -> Option<Question> {
        let (settings, options) = (self.settings, &self.settings.options);
        let mut records = Vec::from_iter(&plan.foreign_rows);
        records.retain(|(row, _)| options.replace || row.key_index.is_some());
        let &&(_, owner) = records.first().filter(|_| !options.append)?;
        let name = self.datasets.find_name(owner);
        let mut message = format!(
            "the file may change, lack or mark as private {} that this dataset has not published, and is not known to have had. They may be those of another file, so only `lumen withdraw ID` withdraws them",
            format_count(records.len(), "record")
        );
        for (row, _) in records.iter().take(MAX_NAMED_ID_COUNT) {
            let relation = match (row.key_index, row.dropped_index) {
                (Some(index), _) => {
                    let location = self.file.locations.describe_row(index as usize);
                    format!("has the key of {location}")
                }
                (None, Some(index)) => {
                    let location = &self.file.details.dropped_rows[index as usize].location;
                    format!("has the key or the values of the private {location}")
                }
                (None, None) => "is not in the file".into(),
            };
            message += &format!("\n{} {relation}", row.record_id);
        }
        if !plan.changed_indexes.is_empty() {
            message += &format!("\nChanged: {}", self.describe_rows(&plan.changed_indexes));
        }
        message += "\nIf they are this file's, import its unedited version once, or withdraw them";
        let mut question = QuestionKind::PublishedRows.ask(message);
        if let Some(name) = name.filter(|_| self.member_ids.is_empty()) {
            let label = "Import the file as a version of their dataset, with its options";
            question = question.with_choice(label, "dataset", name);
        }
        if !options.replace {
            question = question.with_choice("Publish only the rows with new keys", "append", true);
        }
        let label = "Leave them public as other observations, and publish these rows too";
        Some(question.with_choice(
            label,
            "forget",
            settings.extend_forget_list(FOREIGN_RECORDS),
        ))
    }
}
