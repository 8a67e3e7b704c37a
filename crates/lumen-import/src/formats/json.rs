//! Reads JSON Lines, and chooses the array that has the rows of a JSON document.

use anyhow::{anyhow, bail};
use lumen_query::Members;

use super::annotations::check_omitted_note;
use super::json_document::{DocumentOutline, is_wrapper_name, read_document};
use super::{InputFile, refuse_content};
use crate::rows::RowCollector;
use crate::{ImportFormat, Question, format_names};

pub fn read_json(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let options = collector.options;
    let is_line_based = collector.summary.format == ImportFormat::Jsonl;
    if options.format == Some(ImportFormat::Jsonl) && options.table.is_empty() {
        return read_json_lines(input, collector);
    }
    let has_table = !options.table.is_empty();
    let outline = match DocumentOutline::from_text(input.read_lines_from(1)?, has_table) {
        // Its errors name each invalid line.
        Err(_) if is_line_based && !has_table => return read_json_lines(input, collector),
        outline => outline?,
    };
    let paths = (collector.selection).find_selected_tables(&outline.array_paths);
    if paths.is_empty() {
        check_for_wrapper(&outline, is_line_based, collector)?;
        // The object is a row, so its arrays are read with it.
        (collector.selection.unread_tables).retain(|name, _| !outline.array_paths.contains(name));
        if is_line_based {
            return read_json_lines(input, collector);
        }
    } else {
        (collector.selection.unread_tables).extend(outline.collection_hashes.clone());
        let names = format_names(&paths);
        let note =
            format!("Only the items of {names} are published, without the members around them.");
        collector.summary.notes.push(note);
    }
    collector.summary.format = ImportFormat::Json;
    options.check_applicability(ImportFormat::Json)?;
    collector.set_table_count(paths.len())?;
    collector.locations.unit = Some("item");
    let mut item_number = 0;
    for index in 0..paths.len().max(1) {
        let path = paths.get(index).map(String::as_str);
        if let Some(path) = path {
            collector.start_table(path);
            collector.table_mark = collector.table_mark.take().or(outline.private_mark.clone());
            item_number = 0;
        }
        read_document(input.read_lines_from(1)?, path, &mut |json| {
            item_number += 1;
            if path.is_none() {
                check_item(json)?;
            }
            collector.check_row(item_number, 0, [json], |collector| {
                let members = serde_json::from_str(json)
                    .map_err(|_| anyhow!("expected a JSON object, with a name for each value"))?;
                collector.add_json_row(item_number, json, &members)
            })
        })?;
    }
    Ok(())
}

/// Refuses a file whose first object is not an observation, but contains them or is something else.
fn check_for_wrapper(
    outline: &DocumentOutline,
    is_line_based: bool,
    collector: &RowCollector,
) -> anyhow::Result<()> {
    let paths = &outline.array_paths;
    let has_wrapper_name = paths.iter().any(|path| is_wrapper_name(path));
    let has_rows_below = !is_line_based || outline.has_taxon_in_item && !outline.has_taxon;
    let is_wrapper = match outline.is_single_object {
        true => has_wrapper_name || !outline.has_observation_member || has_rows_below,
        false => has_wrapper_name && !outline.has_observation_member,
    };
    let question = if is_wrapper && !paths.is_empty() {
        let message = format!(
            "the JSON object is a wrapper, such as an API response or GeoJSON, with rows in {}",
            format_names(paths)
        );
        collector.selection.ask_for_table(message, paths)
    } else if outline.is_single_object
        && (!outline.has_scalar_member
            || (!is_line_based || outline.has_other_list || outline.has_document_member)
                && !outline.has_observation_member)
    {
        refuse_content("a single JSON object instead of an array with one object per observation")
    } else {
        return Ok(());
    };
    match is_line_based {
        true => bail!(offer_json_lines(question)),
        false => bail!(question),
    }
}

fn offer_json_lines(question: Question) -> Question {
    question.with_choice("Publish each line as one record", "format", "jsonl")
}

/// Refuses a wrapper among the rows, as a script writes that collects the pages of an API.
fn check_item(json: &str) -> Result<(), Question> {
    let mut arrays = json.split('[').skip(1);
    // The caller reports invalid JSON with its location.
    if arrays.any(|items| items.trim_start().starts_with('{'))
        && let Ok(outline) = DocumentOutline::from_text(json.as_bytes(), false)
        && !(outline.has_observation_member || outline.has_taxon)
        && let Some(path) = outline.array_paths.iter().find(|it| is_wrapper_name(it))
    {
        let kind = "a list of wrappers, such as the pages of an API response";
        return Err(refuse_content(&format!("{kind}, with rows in {path:?}")));
    }
    Ok(())
}

/// Whether `line` is an object without any column of the published rows, such as `{"total": 3}`.
fn is_footer(line: &str, collector: &RowCollector) -> bool {
    let columns = &collector.details.columns;
    !columns.is_empty()
        && Members::from_payload(line.as_bytes())
            .is_some_and(|row| !row.iter_cells().any(|(name, _)| columns.contains_key(name)))
}

fn read_json_lines(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let mut lines = input.read_lines_from(1)?;
    let mut is_past_end = false;
    // What follows the last line need not be valid.
    while let Some((line_number, line)) =
        (lines.read_line()).or_else(|error| is_past_end.then_some(None).ok_or(error))?
    {
        let line = line.trim();
        if !line.starts_with('{') && !is_past_end {
            check_omitted_note(line_number, line, collector);
        }
        let options = collector.options;
        if line.is_empty() {
            collector.selection.match_lines(line_number, line_number);
            continue;
        } else if options.is_past_end(line_number) {
            is_past_end = true;
            collector.is_observation = is_footer(line, collector).then_some(false);
        } else if options.format != Some(ImportFormat::Jsonl)
            && !options.skip_lines.contains(&line_number)
        {
            check_item(line).map_err(offer_json_lines)?;
        }
        collector.check_row(line_number, 0, [line], |collector| {
            let members: Members = serde_json::from_str(line).map_err(|error| {
                let column = error.column().max(1);
                anyhow!("expected one complete JSON object per line, but parsing fails at column {column}")
            })?;
            collector.add_json_row(line_number, line, &members)
        })?;
    }
    Ok(())
}
