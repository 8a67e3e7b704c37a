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
    let outline =
        match DocumentOutline::from_text(input.read_lines_from(1)?, !options.table.is_empty()) {
            // Its errors name each invalid line.
            Err(_) if is_line_based && options.table.is_empty() => {
                return read_json_lines(input, collector);
            }
            outline => outline?,
        };
    let selection = &mut collector.selection;
    let paths = selection.find_selected_tables(&outline.array_paths);
    if paths.is_empty() {
        check_for_wrapper(&outline, is_line_based, collector)?;
        if is_line_based {
            return read_json_lines(input, collector);
        }
    } else {
        collector.summary.notes.push(format!(
            "Only the items of {} are published, without the members around them.",
            format_names(&paths)
        ));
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
    let is_wrapper = match outline.is_single_object {
        true => {
            has_wrapper_name
                || !outline.has_observation_member
                || !is_line_based
                || outline.has_taxon_in_item && !outline.has_taxon
        }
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
        true => bail!(question.with_choice("Publish each line as one record", "format", "jsonl")),
        false => bail!(question),
    }
}

/// Refuses a wrapper among the rows, as a script writes that collects the pages of an API.
fn check_item(json: &str) -> Result<(), Question> {
    let mut arrays = json.split('[').skip(1);
    let has_object_array = arrays.any(|items| items.trim_start().starts_with('{'));
    // The caller reports invalid JSON with its location.
    let Some(Ok(outline)) =
        has_object_array.then(|| DocumentOutline::from_text(json.as_bytes(), false))
    else {
        return Ok(());
    };
    let mut paths = outline.array_paths.iter();
    match paths.find(|path| is_wrapper_name(path)) {
        Some(path) if !outline.has_observation_member && !outline.has_taxon => {
            Err(refuse_content(&format!(
                "a list of wrappers, such as the pages of an API response, with rows in {path:?}"
            )))
        }
        _ => Ok(()),
    }
}

fn read_json_lines(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let mut lines = input.read_lines_from(1)?;
    while let Some((line_number, line)) = lines.read_line()? {
        let line = line.trim();
        if !line.starts_with('{') {
            check_omitted_note(line_number, line, collector);
        }
        if collector.options.is_past_end(line_number) && !line.is_empty() {
            break;
        }
        if line.is_empty() {
            collector.selection.match_lines(line_number, line_number);
            continue;
        }
        let options = collector.options;
        if options.format != Some(ImportFormat::Jsonl) && !options.skip_lines.contains(&line_number)
        {
            check_item(line).map_err(|question| {
                question.with_choice("Publish each line as one record", "format", "jsonl")
            })?;
        }
        collector.check_row(line_number, 0, [line], |collector| {
            let members: Members = serde_json::from_str(line).map_err(|error| {
                let column = error.column().max(1);
anyhow!("expected one complete JSON object per line, but parsing fails at column {column}")})?;
            collector.add_json_row(line_number, line, &members)
        })?;
    }
    Ok(())
}
