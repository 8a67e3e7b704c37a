//! Recognizes what a ZIP file is: a workbook, a Darwin Core Archive, or a compressed table.

use std::fs::File;

use anyhow::{Context, Result, bail};
use zip::ZipArchive;

use super::descriptor::DESCRIPTOR_NAME;
use super::workbook::WORKBOOK_PATH;
use super::{check_file_size, copy_to_temporary_file, refuse_content};
use crate::rows::RowCollector;
use crate::stable_hash::hash_value;
use crate::vocabulary::is_listed;
use crate::{ImportFormat, format_names};

const TABLE_NAMES: &str =
    "*.csv *.tsv *.tab *.txt *.json *.jsonl *.ndjson *.geojson *.xlsx *.gz *.zip *.records";
const METADATA_NAMES: &str = "readme* license.txt licence.txt license-cc* licence-cc* license_cc* licence_cc* \
    citation.txt citations.txt rights.txt \
    terms_of_use.txt datapackage.json";
/// Any other entry may have rows, also in a format that cannot be imported.
const ATTACHMENT_NAMES: &str = "*.md *.pdf thumbs.db desktop.ini \
    *.jpg *.jpeg *.png *.gif *.heic *.heif *.avif *.webp *.bmp *.tif *.tiff \
    *.dng *.cr2 *.cr3 *.nef *.arw *.orf *.rw2 *.raf \
    *.wav *.mp3 *.flac *.m4a *.aac *.ogg *.opus *.aif *.aiff *.wma *.amr \
    *.mp4 *.m4v *.mov *.avi *.mkv *.webm *.mts *.mpg *.mpeg *.wmv *.3gp";
/// The names of entries that identify other formats.
const OTHER_KINDS: [(&str, &str); 5] = [
    ("workbook.bin", "an XLSB workbook"),
    ("document.xml", "a Word document"),
    ("presentation.xml", "a PowerPoint document"),
    ("content.xml", "an OpenDocument file, such as ODS"),
    ("*.iwa", "a Numbers or Pages document"),
];
/// These identify a format only in an archive without a table.
const MAP_KINDS: [(&str, &str); 2] = [("*.kml", "a KMZ file"), ("*.shp", "a shapefile")];

/// Without directories, hidden files and the metadata of macOS.
pub fn list_entries(archive: &ZipArchive<&File>) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for path in archive.file_names() {
        let path = path?;
        let name = get_file_name(&path);
        if !name.is_empty() && !name.starts_with('.') && !path.starts_with("__MACOSX/") {
            paths.push(path.to_string());
        }
    }
    Ok(paths)
}

/// In lowercase.
pub fn get_file_name(path: &str) -> String {
    let name = path.rsplit(['/', '\\']).next();
    name.unwrap_or(path).to_lowercase()
}

/// `target` is absolute, or relative to `directory`. The result has no empty, `.` or `..` segment.
pub fn resolve_path(directory: &str, target: &str) -> String {
    let directory = Some(directory).filter(|_| !target.starts_with('/'));
    let (paths, mut segments) = (directory.into_iter().chain([target]), Vec::new());
    for segment in paths.flat_map(|path| path.split(['/', '\\'])) {
        match segment {
            "" | "." => {}
            ".." => drop(segments.pop()),
            _ => segments.push(segment),
        }
    }
    segments.join("/")
}

/// Returns the index of the entry. The names of a workbook's parts are case-insensitive.
pub fn find_entry(archive: &ZipArchive<&File>, path: &str) -> Option<usize> {
    let is_equal = |name: &str| name.replace('\\', "/").eq_ignore_ascii_case(path);
    let mut names = archive.file_names();
    let search_names = || names.position(|name| name.is_ok_and(|name| is_equal(&name)));
    archive.index_for_name(path).or_else(search_names)
}

/// Hashes the size and the CRC-32 of the entry at `path`. The result is random if it cannot be opened.
pub fn hash_entry(archive: &mut ZipArchive<&File>, path: &str) -> u64 {
    let index = archive.index_for_name(path);
    let entry = index.and_then(|index| archive.by_index_raw(index).ok());
    entry.map_or_else(rand::random, |entry| {
        hash_value((entry.size(), entry.crc32()))
    })
}

fn is_table_path(path: &str) -> bool {
    let name = get_file_name(path);
    is_listed(TABLE_NAMES, &name) && !is_listed(METADATA_NAMES, &name)
}

/// The XML files of a Darwin Core Archive, which `has_descriptor`, are metadata.
fn may_have_rows(path: &str, has_descriptor: bool) -> bool {
    let name = get_file_name(path);
    let is_metadata = is_listed(METADATA_NAMES, &name) || has_descriptor && name.ends_with(".xml");
    !is_listed(ATTACHMENT_NAMES, &name) && !is_metadata
}

/// Without a result, it has replaced `file` by the table in it.
pub fn inspect_zip(file: &mut File, collector: &mut RowCollector) -> Result<Option<ImportFormat>> {
    let mut archive = ZipArchive::new(&*file).context("the ZIP archive is damaged")?;
    let mut paths = list_entries(&archive)?;
    let file_names = Vec::from_iter(paths.iter().map(|path| get_file_name(path)));
    let has_entry = |list| file_names.iter().any(|name| is_listed(list, name));
    if find_entry(&archive, WORKBOOK_PATH).is_some() {
        return Ok(Some(ImportFormat::Xlsx));
    } else if let Some((_, kind)) = OTHER_KINDS.iter().find(|(names, _)| has_entry(names))
        // OpenDocument files have a `meta.xml` too.
        && (!has_entry(DESCRIPTOR_NAME) || has_entry("mimetype"))
    {
        bail!(refuse_content(kind));
    }
    let has_descriptor = has_entry(DESCRIPTOR_NAME);
    for path in paths
        .iter()
        .filter(|path| may_have_rows(path, has_descriptor))
    {
        let hash = hash_entry(&mut archive, path);
        collector.selection.unread_tables.insert(path.clone(), hash);
    }
    if has_descriptor {
        return Ok(Some(ImportFormat::Dwca));
    }
    let map_kind = MAP_KINDS.iter().find(|(names, _)| has_entry(names));
    paths.retain(|path| is_table_path(path));
    let selected_paths = collector.selection.find_selected_tables(&paths);
    let path = match (&paths[..], &selected_paths[..]) {
        ([], _) => bail!(refuse_content(
            map_kind.map_or("a ZIP archive without a table", |(_, kind)| kind)
        )),
        ([path], _) | (_, [path]) => path,
        _ => {
            let names = format_names(&paths);
            let message = format!(
                "the ZIP archive has the files {names}, and no {DESCRIPTOR_NAME} that relates them. Import one at a time"
            );
            bail!(collector.selection.ask_for_table(message, &paths))
        }
    };
    // An empty entry is no table, so it is a new one once it has content.
    let mut is_empty = |name: &str| archive.by_name(name).is_ok_and(|entry| entry.size() == 0);
    (collector.selection.unread_tables).retain(|name, _| name != path && !is_empty(name));
    let entry = archive.by_name(path)?;
    check_file_size(entry.size())?;
    let note = format!("Only {path:?} of the ZIP archive is read.");
    collector.summary.notes.push(note);
    *file = copy_to_temporary_file(entry).with_context(|| format!("{path:?} in the archive"))?;
    Ok(None)
}
