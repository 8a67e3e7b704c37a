//! Finds the comments, notes and text boxes of a sheet that say that something is private, and the
//! totals rows of its tables.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;

use anyhow::{Context, ensure};
use zip::ZipArchive;

use super::sheet_scan::{SheetScan, parse_range, parse_reference};
use crate::privacy::has_annotation_mark;

/// The XML is parsed in memory.
const MAX_COMMENT_BYTES: u64 = 32 << 20;

/// A description of each comment with a mark, by the row and column index of its cell.
pub type MarkedComments = BTreeMap<(u32, u32), String>;

/// Returns a scan that has only these.
pub fn find_sheet_annotations(
    archive: &mut ZipArchive<&File>,
    sheet_path: &str,
) -> anyhow::Result<SheetScan> {
    let (directory, name) = sheet_path.rsplit_once('/').unwrap_or_default();
    let mut scan = SheetScan::default();
    let Some(relationships) = read_entry(archive, &format!("{directory}/_rels/{name}.rels"))?
    else {
        return Ok(scan);
    };
    for relationship in roxmltree::Document::parse(&relationships)?.descendants() {
        let kind = relationship.attribute("Type").unwrap_or_default();
        let Some((_, kind @ ("comments" | "threadedComment" | "drawing" | "table"))) =
            kind.rsplit_once('/')
        else {
            continue;
        };
        let path = resolve_target(
            directory,
            relationship.attribute("Target").unwrap_or_default(),
        );
        let content = match read_entry(archive, &path)? {
            // Some libraries refer to a drawing in every sheet, and write none.
            None if kind == "drawing" => continue,
            content => content.with_context(|| format!("the workbook lacks {path:?}"))?,
        };
        for node in roxmltree::Document::parse(&content)?.descendants() {
            if node
                .attribute("totalsRowCount")
                .is_some_and(|count| count != "0")
            {
                let range = parse_range(node.attribute("ref").unwrap_or_default());
                scan.total_rows.insert(*range.rows.end());
            }
            if !matches!(
                node.tag_name().name(),
                "comment" | "threadedComment" | "txBody"
            ) {
                continue;
            }
            let text =
                String::from_iter(node.descendants().filter_map(|node| match node.is_text() {
                    true => node.text(),
                    false => matches!(node.tag_name().name(), "p" | "br").then_some("\n"),
                }));
            if !has_annotation_mark(&text) {
                continue;
            }
            let excerpt = format!("{:.60}", text.trim());
            match node.attribute("ref") {
                Some(reference) => {
                    let position =
                        parse_reference(reference.split(':').next().unwrap_or_default())?;
                    scan.marked_comments.insert(
                        position,
                        format!("the comment on {reference} is {excerpt:?}"),
                    );
                }
                None => scan.sheet_mark = Some(format!("a text box has {excerpt:?}")),
            }
        }
    }
    Ok(scan)
}

/// Returns the index of the entry. The names of a workbook's parts are case-insensitive.
pub fn find_entry(archive: &ZipArchive<&File>, path: &str) -> Option<usize> {
    archive.index_for_name(path).or_else(|| {
        let mut names = archive.file_names();
        names.position(|name| {
            name.is_ok_and(|name| name.replace('\\', "/").eq_ignore_ascii_case(path))
        })
    })
}

pub fn read_entry(archive: &mut ZipArchive<&File>, path: &str) -> anyhow::Result<Option<String>> {
    let Some(index) = find_entry(archive, path) else {
        return Ok(None);
    };
    let mut entry = archive.by_index(index)?;
    ensure!(
        entry.size() <= MAX_COMMENT_BYTES,
        "{path:?} in the workbook exceeds the maximum of {} MiB. Save the sheet as CSV",
        MAX_COMMENT_BYTES >> 20
    );
    let mut content = String::new();
    entry.read_to_string(&mut content)?;
    Ok(Some(content))
}

/// `target` is absolute, or relative to `directory`.
pub fn resolve_target(directory: &str, target: &str) -> String {
    let mut segments = Vec::from_iter(directory.split('/'));
    for segment in target.split('/') {
        match segment {
            "" => segments.clear(),
            "." => {}
            ".." => drop(segments.pop()),
            _ => segments.push(segment),
        }
    }
    segments.join("/")
}
