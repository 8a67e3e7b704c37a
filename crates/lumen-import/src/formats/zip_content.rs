//! Recognizes what a ZIP file is: a workbook, a Darwin Core Archive, or a compressed table.

use std::fs::File;

use anyhow::{Context, bail};
use zip::ZipArchive;

use super::descriptor::DESCRIPTOR_NAME;
use super::workbook::WORKBOOK_PATH;
use super::{check_file_size, copy_to_temporary_file, refuse_content};
use crate::rows::RowCollector;
use crate::vocabulary::is_listed;
use crate::{ImportFormat, format_names};

const TABLE_NAMES: &str =
    "*.csv *.tsv *.tab *.txt *.json *.jsonl *.ndjson *.geojson *.xlsx *.gz *.zip *.records";
const METADATA_NAMES: &str = "readme* license.txt licence.txt license-cc* licence-cc* license_cc* licence_cc* \
    citation.txt citations.txt rights.txt \
    terms_of_use.txt datapackage.json";
/// The names of entries that identify other formats.
const OTHER_KINDS: [(&str, &str); 4] = [
    ("workbook.bin", "an XLSB workbook"),
    (
        "document.xml presentation.xml",
        "a Word or PowerPoint document",
    ),
    ("content.xml", "an OpenDocument file, such as ODS"),
    ("*.iwa", "a Numbers or Pages document"),
];
/// These identify a format only in an archive without a table.
const MAP_KINDS: [(&str, &str); 2] = [("*.kml", "a KMZ file"), ("*.shp", "a shapefile")];

pub enum ZipContent {
    Format(ImportFormat),
    ExtractedFile(File),
}

/// Without directories, hidden files and the metadata of macOS.
pub fn list_entries(archive: &ZipArchive<&File>) -> anyhow::Result<Vec<String>> {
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
    path.rsplit(['/', '\\'])
        .next()
        .unwrap_or(path)
        .to_lowercase()
}

fn is_table_path(path: &str) -> bool {
    let name = get_file_name(path);
    is_listed(TABLE_NAMES, &name) && !is_listed(METADATA_NAMES, &name)
}

pub fn inspect_zip(file: &File, collector: &mut RowCollector) -> anyhow::Result<ZipContent> {
    let mut archive = ZipArchive::new(file).context("the ZIP archive is damaged")?;
    let mut paths = list_entries(&archive)?;
    let has_entry = |names| {
        paths
            .iter()
            .any(|path| is_listed(names, &get_file_name(path)))
    };
    if paths
        .iter()
        .any(|path| path.replace('\\', "/").eq_ignore_ascii_case(WORKBOOK_PATH))
    {
        return Ok(ZipContent::Format(ImportFormat::Xlsx));
    } else if let Some((_, kind)) = OTHER_KINDS.iter().find(|(names, _)| has_entry(names))
        // OpenDocument files have a `meta.xml` too.
        && (!has_entry(DESCRIPTOR_NAME) || has_entry("mimetype"))
    {
        bail!(refuse_content(kind));
    } else if has_entry(DESCRIPTOR_NAME) {
        return Ok(ZipContent::Format(ImportFormat::Dwca));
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
            let message = format!(
                "the ZIP archive has the files {}, and no {DESCRIPTOR_NAME} that relates them. Import one at a time",
                format_names(&paths)
            );

            bail!(collector.selection.ask_for_table(message, &paths))
        }
    };
    let entry = archive.by_name(path)?;
    check_file_size(entry.size())?;
    collector
        .summary
        .notes
        .push(format!("Only {path:?} of the ZIP archive is read."));
    let file = copy_to_temporary_file(entry).with_context(|| format!("{path:?} in the archive"))?;
    Ok(ZipContent::ExtractedFile(file))
}
