//! Finds the comments, notes and text boxes of a sheet that say that something is private, and the
//! totals rows of its tables.

use std::fs::File;

use anyhow::Context;
use roxmltree::{Document, Node};
use zip::ZipArchive;

use super::sheet_scan::{SheetScan, parse_range, parse_reference};
use super::workbook::check_entry_size;
use super::zip_content::{find_entry, resolve_path};
use crate::format_excerpt;
use crate::privacy::has_annotation_mark;

/// The XML is parsed in memory.
const MAX_COMMENT_BYTES: u64 = 32 << 20;

/// Returns a scan that has only these.
pub fn find_sheet_annotations(
    archive: &mut ZipArchive<&File>,
    sheet_path: &str,
) -> anyhow::Result<SheetScan> {
    let (directory, name) = sheet_path.rsplit_once('/').unwrap_or_default();
    let mut scan = SheetScan::default();
    let relationships = read_entry(archive, &format!("{directory}/_rels/{name}.rels"))?;
    for relationship in Document::parse(relationships.as_deref().unwrap_or("<a/>"))?.descendants() {
        let kind = relationship.attribute("Type").unwrap_or_default();
        let kind = kind.rsplit('/').next().unwrap_or_default();
        if !["comments", "threadedComment", "drawing", "table"].contains(&kind) {
            continue;
        }
        let path = resolve_path(directory, relationship.attribute("Target").unwrap_or(""));
        let content = match read_entry(archive, &path)? {
            // Some libraries refer to a drawing in every sheet, and write none.
            None if kind == "drawing" => continue,
            content => content.with_context(|| format!("the workbook lacks {path:?}"))?,
        };
        for node in Document::parse(&content)?.descendants() {
            add_annotation(node, &mut scan)?;
        }
    }
    Ok(scan)
}

fn add_annotation(node: Node, scan: &mut SheetScan) -> anyhow::Result<()> {
    let reference = node.attribute("ref");
    if node.attribute("totalsRowCount").unwrap_or("0") != "0" {
        let range = parse_range(reference.unwrap_or_default());
        scan.total_rows.insert(*range.rows.end());
    }
    if !["comment", "threadedComment", "txBody"].contains(&node.tag_name().name()) {
        return Ok(());
    }
    let text = String::from_iter(node.descendants().filter_map(|node| match node.is_text() {
        true => node.text(),
        false => matches!(node.tag_name().name(), "p" | "br").then_some("\n"),
    }));
    let excerpt = format_excerpt(&text);
    match reference {
        _ if !has_annotation_mark(&text) => {}
        Some(reference) => {
            let position = parse_reference(reference.split(':').next().unwrap_or_default())?;
            let mark = format!("the comment on {reference} is {excerpt}");
            scan.marked_comments.insert(position, mark);
        }
        None => scan.sheet_mark = Some(format!("a text box has {excerpt}")),
    }
    Ok(())
}

pub fn read_entry(archive: &mut ZipArchive<&File>, path: &str) -> anyhow::Result<Option<String>> {
    let Some(index) = find_entry(archive, path) else {
        return Ok(None);
    };
    let entry = archive.by_index(index)?;
    check_entry_size(path, entry.size(), MAX_COMMENT_BYTES)?;
    Ok(Some(std::io::read_to_string(entry)?))
}
