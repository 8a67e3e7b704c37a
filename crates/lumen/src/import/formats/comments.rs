//! Finds the comments and notes of a sheet that say that something is private.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;

use anyhow::ensure;
use zip::ZipArchive;
use zip::result::ZipError;

use super::sheet_scan::parse_reference;
use crate::import::privacy::ColumnRole;

/// The XML is parsed in memory.
const MAX_COMMENT_BYTES: u64 = 32 << 20;

/// A description of each comment with a mark, by the row and column index of its cell.
pub type MarkedComments = BTreeMap<(u32, u32), String>;

pub fn find_marked_comments(
    archive: &mut ZipArchive<&File>,
    sheet_path: &str,
) -> anyhow::Result<MarkedComments> {
    let (directory, name) = sheet_path.rsplit_once('/').unwrap_or_default();
    let mut comments = MarkedComments::new();
    let Some(relationships) = read_entry(archive, &format!("{directory}/_rels/{name}.rels"))?
    else {
        return Ok(comments);
    };
    for relationship in roxmltree::Document::parse(&relationships)?.descendants() {
        let kind = relationship.attribute("Type").unwrap_or_default();
        if !kind.ends_with("/comments") && !kind.ends_with("/threadedComment") {
            continue;
        }
        let path = resolve_target(
            directory,
            relationship.attribute("Target").unwrap_or_default(),
        );
        let Some(content) = read_entry(archive, &path)? else {
            continue;
        };
        for node in roxmltree::Document::parse(&content)?.descendants() {
            let ("comment" | "threadedComment", Some(reference)) =
                (node.tag_name().name(), node.attribute("ref"))
            else {
                continue;
            };
            let runs = node.descendants().filter(roxmltree::Node::is_text);
            let text = String::from_iter(runs.filter_map(|run| run.text()));
            // The first line is usually the author's name and a colon.
            if text
                .lines()
                .any(|line| ColumnRole::Ordinary.marks_row(line))
            {
                let position = parse_reference(reference.split(':').next().unwrap_or_default())?;
                let excerpt = format!("{:.60}", text.trim());
                comments.insert(
                    position,
                    format!("the comment on {reference} is {excerpt:?}"),
                );
            }
        }
    }
    Ok(comments)
}

fn read_entry(archive: &mut ZipArchive<&File>, path: &str) -> anyhow::Result<Option<String>> {
    let mut entry = match archive.by_name(path) {
        Err(ZipError::FileNotFound) => return Ok(None),
        result => result?,
    };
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
fn resolve_target(directory: &str, target: &str) -> String {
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
