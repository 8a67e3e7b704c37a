//! Withholds private columns, private rows and contact details until the user chooses.

mod contacts;
mod drop_list;
mod marks;
mod phrases;
mod positions;

use std::hash::BuildHasher;

use indexmap::IndexMap;

use super::columns::{MAX_COLUMN_COUNT, get_column_role};
use super::json_filter::Value;
use super::row_errors::RowExamples;
use super::{ImportOptions, Inclusion, Question, QuestionKind, format_count, format_names};
use crate::coordinates::is_coordinate_column;
use crate::format_excerpt;
use contacts::{has_telephone_label, is_labeled_number};
pub use drop_list::DropList;
pub use marks::ColumnRole;
pub use phrases::{has_explicit_mark, has_private_mark};
use positions::{CoordinateSet, is_position};

const PUBLIC_CELL_CACHE_LENGTH: usize = 4096;
const UNCLEAR_MARK: &str = ", which is no known permission";

/// Why a row is private.
#[derive(Clone)]
pub struct RowMark {
    pub description: String,
    /// Whether it says so of this row, in clear words. Any other omits the row, but withdraws no record unasked.
    pub is_certain: bool,
}

impl RowMark {
    pub fn new_certain(description: impl Into<String>) -> Self {
        Self {
            is_certain: true,
            ..Self::new_doubtful(description)
        }
    }

    pub fn new_doubtful(description: impl Into<String>) -> Self {
        Self {
            description: description.into(),
            is_certain: false,
        }
    }

    /// The first of `marks` that is certain, or else the first.
    pub fn select_strongest(marks: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        let marks = marks.into_iter().flatten();
        marks.min_by_key(|mark| !mark.is_certain)
    }

    /// `text` is the value of the column `name`.
    fn from_cell((name, text): (&str, &str)) -> Option<Self> {
        let role = (!text.is_empty()).then(|| get_column_role(name))?;
        let describe_cell = || format!("column {name:?} is {}", format_excerpt(text));
        match role.has_clear_mark(text) {
            true => Some(Self::new_certain(describe_cell())),
            false => (role.has_unclear_mark(text))
                .then(|| Self::new_doubtful(describe_cell() + UNCLEAR_MARK)),
        }
    }
}

/// The strongest mark among `cells`.
pub fn find_row_mark<'a>(cells: impl IntoIterator<Item = (&'a str, &'a str)>) -> Option<RowMark> {
    RowMark::select_strongest(cells.into_iter().map(RowMark::from_cell))
}

/// Whether `text`, such as a title, a footer or a comment, makes what it annotates private.
pub fn has_annotation_mark(text: &str) -> bool {
    // A line can be a pair such as `public: no`, and a phrase can span lines.
    let is_mark = |line| ColumnRole::Ordinary.marks_row(line);
    has_private_mark(text.trim()) || text.lines().any(is_mark)
}

/// Whether `name`, of a table or a group of columns, has a private mark.
pub fn is_marked_name(name: &str) -> bool {
    let role = get_column_role(name);
    role.is_private() && role != ColumnRole::Contact || has_private_mark(name)
}

fn has_coordinates(name: &str) -> bool {
    is_coordinate_column(name) || matches!(name, "x" | "y" | "X" | "Y")
}

/// What the cells of one row have shown.
#[derive(Default)]
pub struct RowFindings {
    /// Why the whole row is private.
    pub mark: Option<RowMark>,
    /// The same, unless the table describes the weather.
    visibility_mark: Option<String>,
    /// The columns with a private value, and whether each is private as a whole.
    pub private_cells: Vec<(String, bool)>,
    has_telephone_label: bool,
    /// Those of the private cells, and those of the other dropped cells.
    private_coordinates: CoordinateSet,
    dropped_coordinates: CoordinateSet,
}

impl RowFindings {
    /// Starts with what the `texts` of a row mean for its other cells.
    pub fn from_texts<'a>(texts: impl IntoIterator<Item = &'a str>) -> Self {
        Self {
            has_telephone_label: texts.into_iter().any(has_telephone_label),
            ..Self::default()
        }
    }

    /// Takes a cell that an option omits.
    pub fn add_dropped_value(&mut self, (Value::Text(text) | Value::Nested(text)): Value) {
        self.dropped_coordinates.add_text(text);
    }

    /// Whether the row needs a pass of [`PrivacyFilter::filter_copy`].
    pub fn has_withheld_position(&self) -> bool {
        !self.private_coordinates.is_empty() || !self.dropped_coordinates.is_empty()
    }
}

/// Applies `--private-columns`, `--private-rows` and `--drop-columns`.
pub struct PrivacyFilter<'a> {
    options: &'a ImportOptions,
    drop_list: DropList,
    /// Why all rows of a table are private, as found after they were collected.
    pub footer_mark: Option<String>,
    /// The names of the columns that the current table hides, or marks outside their names.
    pub hidden_columns: Vec<String>,
    pub dropped_columns: indexmap::IndexSet<String, foldhash::fast::RandomState>,
    /// Each column with a private value: the location of the first, and whether it is private as a whole.
    private_columns: IndexMap<String, (String, bool)>,
    has_weather_column: bool,
    private_rows: RowExamples,
    /// The hashes of recent cells without any finding. Most cells repeat, and the search for marks
    /// would otherwise take a third of the validation.
    public_cell_hashes: Vec<u64>,
    hasher: foldhash::quality::RandomState,
}

impl<'a> PrivacyFilter<'a> {
    pub fn new(options: &'a ImportOptions) -> Self {
        Self {
            options,
            drop_list: DropList::from_values(&options.drop_columns),
            footer_mark: None,
            hidden_columns: Vec::new(),
            dropped_columns: Default::default(),
            private_columns: IndexMap::new(),
            has_weather_column: false,
            private_rows: RowExamples::default(),
            public_cell_hashes: vec![0; PUBLIC_CELL_CACHE_LENGTH],
            hasher: Default::default(),
        }
    }

    pub fn is_hidden(&self, name: &str) -> bool {
        self.hidden_columns.iter().any(|other| other == name)
    }

    /// Returns whether the cell stays. A mark counts even if its column is dropped.
    pub fn filter_cell(&mut self, findings: &mut RowFindings, name: &str, value: Value) -> bool {
        let has_context = self.is_hidden(name) || findings.has_telephone_label;
        let (Value::Text(text), false) = (value, has_context) else {
            return self.inspect_cell(findings, name, value);
        };
        let hash = self.hasher.hash_one((name, text));
        let index = hash as usize % PUBLIC_CELL_CACHE_LENGTH;
        if self.public_cell_hashes[index] == hash {
            return true;
        }
        let is_kept = self.inspect_cell(findings, name, value);
        let has_mark = findings.mark.is_some() || findings.visibility_mark.is_some();
        if is_kept && !has_mark && findings.private_cells.is_empty() {
            self.public_cell_hashes[index] = hash;
        }
        is_kept
    }

    fn inspect_cell(&mut self, findings: &mut RowFindings, name: &str, value: Value) -> bool {
        let is_hidden = self.is_hidden(name);
        let role = get_column_role(name);
        let mark = match value {
            Value::Text(text) => RowMark::from_cell((name, text)),
            // The member can be a detail, as the date of a consent is.
            Value::Nested(json) => role.has_marked_member(json, 0).then(|| {
                let text = format_excerpt(json);
                RowMark::new_doubtful(format!("column {name:?} is {text}{UNCLEAR_MARK}"))
            }),
        };
        findings.mark = RowMark::select_strongest([findings.mark.take(), mark]);
        self.has_weather_column |= role == ColumnRole::Weather;
        if let (ColumnRole::Visibility, Value::Text(text)) = (role, value)
            && let Ok(code @ 1..10) = text.trim().trim_end_matches(".0").parse::<u8>()
        {
            findings.visibility_mark = Some(format!(
                "column {name:?} is {code}, which can be a code for restricted access. If it is a distance, add its unit to the name"
            ));
        }
        let mut is_dropped =
            self.drop_list.match_column(name) || self.options.withheld_columns.contains(name);
        let is_private_column = is_hidden || role.is_private();
        let is_private = !is_dropped
            && match value {
                Value::Text(text) if is_hidden => !text.trim().is_empty(),
                Value::Text(text) => {
                    role.has_private_value(text)
                        || findings.has_telephone_label && is_labeled_number(name, text)
                }
                Value::Nested(_) => is_private_column,
            };
        let (Value::Text(text) | Value::Nested(text)) = value;
        if is_private_column
            && (is_dropped || self.options.private_columns != Some(Inclusion::Include))
        {
            findings.private_coordinates.add_text(text);
        } else if is_dropped
            && (has_coordinates(name) || is_position(text) || matches!(value, Value::Nested(_)))
        {
            findings.add_dropped_value(value);
        }
        let cell = is_private.then(|| (name.into(), is_private_column));
        findings.private_cells.extend(cell);
        let drops_private = self.options.private_columns == Some(Inclusion::Drop);
        is_dropped |= drops_private && is_private_column;
        let names = &mut self.dropped_columns;
        if is_dropped && !names.contains(name) && names.len() < MAX_COLUMN_COUNT {
            names.insert(name.into());
        }
        !(is_dropped || drops_private && is_private)
    }

    /// Returns whether a cell stays that [`Self::filter_cell`] has kept. Exporters repeat a position in
    /// columns of their own, so a cell with a withheld coordinate of its row is private.
    pub fn filter_copy(&self, findings: &mut RowFindings, name: &str, value: Value) -> bool {
        let Value::Text(text) = value else {
            return true;
        };
        // Whoever keeps a latitude and drops its duplicate means to publish the position.
        let is_copy = findings.private_coordinates.is_repeated_in(text)
            || findings.dropped_coordinates.is_repeated_in(text) && !has_coordinates(name);
        if is_copy && findings.private_cells.iter().all(|cell| cell.0 != name) {
            findings.private_cells.push((name.into(), false));
        }
        !is_copy || self.options.private_columns != Some(Inclusion::Drop)
    }

    /// Call this after the last cell of a row.
    pub fn resolve_marks(&self, findings: &mut RowFindings) {
        if findings.mark.is_none() && !self.has_weather_column {
            findings.mark = findings.visibility_mark.take().map(RowMark::new_doubtful);
        }
    }

    /// Returns whether the row stays.
    pub fn filter_row(
        &mut self,
        findings: &RowFindings,
        describe_row: impl Fn() -> String,
    ) -> bool {
        if let Some(mark) = findings.mark.as_ref().map(|mark| &mark.description) {
            (self.private_rows).add_row(|| format!("{} is marked private: {mark}", describe_row()));
            if self.options.private_rows == Some(Inclusion::Drop) {
                return false;
            }
        }
        for (name, is_private_column) in findings.private_cells.iter().cloned() {
            if self.private_columns.len() < MAX_COLUMN_COUNT {
                let entry = self.private_columns.entry(name);
                entry.or_insert_with(|| (describe_row(), is_private_column));
            }
        }
        true
    }

    /// Asks about the private data that no option covers. Otherwise returns the notes for the preview.
    pub fn check_choices(&self) -> Result<Vec<String>, Question> {
        self.drop_list.check_matches()?;
        let mut question = QuestionKind::PrivateData.ask("");
        let (mut causes, mut notes, mut inclusions) = (Vec::new(), Vec::new(), Vec::new());
        if !self.dropped_columns.is_empty() {
            let names = format_names(&self.dropped_columns);
            notes.push(format!("Dropped columns: {names}."));
        }
        let private_rows = format_count(self.private_rows.count, "private row");
        match self.options.private_rows {
            _ if self.private_rows.count == 0 => {}
            Some(Inclusion::Drop) => {
                notes.push(format!("Dropped: {private_rows}."));
                let mut examples = self.private_rows.descriptions.iter();
                let example = examples.find(|it| it.contains(UNCLEAR_MARK));
                notes.extend(
                    example.map(|it| format!("Check: {it}. If that column is no flag, rename it.")),
                );
            }
            Some(Inclusion::Include) => inclusions.push(private_rows),
            None => {
                causes.extend(self.private_rows.descriptions.iter().cloned());
                causes.push(format!("The file has {private_rows}"));
                let label = "Publish the file without the private rows";
                question = question.with_choice(label, "private_rows", "drop");
                let label = "Publish the private rows too, with their locations";
                question = question.with_choice(label, "private_rows", "include");
            }
        }
        match (&self.footer_mark, self.options.private_rows) {
            (None, _) => {}
            (Some(mark), Some(Inclusion::Include)) => {
                inclusions.push(format!("all rows, although {mark}"))
            }
            (Some(mark), _) => {
                causes.push(format!("{mark}, which makes every row of its table private. Delete the note if it does not apply to them"));
                question.choices.clear();
                let label = "Publish all private rows, with their locations";
                question = question.with_choice(label, "private_rows", "include");
            }
        }
        let columns = &self.private_columns;
        let names = format_names(columns.keys());
        let mixed_names = format_names(columns.keys().filter(|name| !columns[*name].1));
        match self.options.private_columns {
            _ if columns.is_empty() => {}
            Some(Inclusion::Drop) if mixed_names.is_empty() => {}
            Some(Inclusion::Drop) => notes.push(format!(
                "Dropped: the cells with private values in {mixed_names}."
            )),
            Some(Inclusion::Include) => inclusions.push(format!("the private values in {names}")),
            None => {
                for (name, (location, is_whole)) in columns {
                    let cause = match get_column_role(name) {
                        ColumnRole::Contact => "has contact details",
                        role if role.is_private() => "has a value, and is marked private",
                        _ if !is_whole => {
                            "has contact details, a withheld position or another private value"
                        }
                        _ => "has a value, and is hidden or marked private",
                    };
                    causes.push(format!("{location}: column {name:?} {cause}"));
                }
                let label = "Publish the rows without the private values";
                question = question.with_choice(label, "private_columns", "drop");
                let label = "Publish the private values too";
                question = question.with_choice(label, "private_columns", "include");
            }
        }
        for description in inclusions {
            notes.push(format!("Included, and public: {description}."));
        }
        if causes.is_empty() {
            return Ok(notes);
        }
        question.message = causes.join("\n")
            + "\nEveryone can read a published record, and a withdrawal does not reach their copies";
        Err(question)
    }
}
