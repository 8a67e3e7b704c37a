//! The manifest of an export: what a paper needs to cite the download and to repeat it.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use fs_err::PathExt;
use lumen_core::{AddressRange, RecordId};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::output_files::{rename_without_replacing, sync_parent_directory};
use super::report::ExportReport;
use super::{ExportFormat, ExportQuery, ExportSelection};

const MANIFEST_VERSION: u32 = 1;

/// The content of a manifest file, which is JSON.
#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    lumen_manifest: u32,
    /// The start of the export, in RFC 3339.
    exported_at: String,
    network_id: String,
    pub query: ExportSelection,
    pub columns: Vec<String>,
    format: ExportFormat,
    record_count: usize,
    missing_counts: BTreeMap<String, u64>,
    pub uncovered_ranges: Vec<AddressRange>,
    /// Ascending.
    pub ids: Vec<RecordId>,
}

impl Manifest {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let parse_content = |content: Vec<u8>| {
            let manifest: Self = serde_json::from_slice(&content)?;
            let (version, count) = (manifest.lumen_manifest, manifest.record_count);
            ensure!(
                version == MANIFEST_VERSION,
                "it has the unknown version {version}. Upgrade lumen"
            );
            ensure!(
                manifest.ids.len() == count && manifest.ids.is_sorted_by(|id, next| id < next),
                "it must have {count} distinct IDs in ascending order, as its record_count says"
            );
            Ok(manifest)
        };
        parse_content(fs_err::read(path)?)
            .with_context(|| format!("cannot use {} as --from-manifest", path.display()))
    }
}

/// A manifest that appears at its path in [`Self::commit`].
pub(super) struct NewManifest {
    path: PathBuf,
    manifest: Manifest,
}

impl NewManifest {
    /// `None` if `query` asks for no manifest. Fails at once if it could not be created later.
    pub fn start(query: &ExportQuery, network_id: &str) -> anyhow::Result<Option<Self>> {
        let Some(path) = &query.manifest_path else {
            return Ok(None);
        };
        let new_manifest = Self {
            path: std::path::absolute(path)?,
            manifest: Manifest {
                lumen_manifest: MANIFEST_VERSION,
                exported_at: format!("{:.0}", jiff::Timestamp::now()),
                network_id: network_id.into(),
                query: query.selection.clone(),
                columns: query.columns.clone(),
                format: query.format,
                record_count: 0,
                missing_counts: BTreeMap::new(),
                uncovered_ranges: Vec::new(),
                ids: Vec::new(),
            },
        };
        ensure!(
            !path.fs_err_try_exists()?,
            "{} exists: delete it, or choose another --manifest",
            path.display()
        );
        new_manifest.create_temporary_file()?;
        Ok(Some(new_manifest))
    }

    fn create_temporary_file(&self) -> anyhow::Result<NamedTempFile> {
        let file = tempfile::Builder::new().make_in(self.path.with_file_name(""), |path| {
            std::fs::File::create_new(path)
        });
        file.with_context(|| format!("cannot create {}", self.path.display()))
    }

    /// Adds a record of the output. They come in ID order.
    pub fn add_id(&mut self, id: RecordId) {
        self.manifest.ids.push(id);
    }

    pub fn commit(mut self, report: &ExportReport) -> anyhow::Result<()> {
        self.manifest.record_count = self.manifest.ids.len();
        self.manifest.missing_counts = report.missing_counts.clone();
        self.manifest.uncovered_ranges = report.list_incomplete_ranges();
        let mut output = BufWriter::new(self.create_temporary_file()?);
        serde_json::to_writer_pretty(&mut output, &self.manifest)?;
        writeln!(output)?;
        let file = output.into_inner()?;
        file.as_file().sync_all()?;
        rename_without_replacing(file.into_temp_path(), &self.path)
            .with_context(|| format!("cannot create {}", self.path.display()))?;
        Ok(sync_parent_directory(&self.path)?)
    }
}

impl ExportQuery {
    /// This query with the selection of its source manifest, and with the columns unless it has its own.
    pub(super) fn apply_source_manifest(&self) -> anyhow::Result<(Self, Option<Manifest>)> {
        let manifest = (self.source_manifest_path.as_deref())
            .map(Manifest::read)
            .transpose()?;
        let mut query = self.clone();
        if let Some(manifest) = &manifest {
            query.selection = manifest.query.clone();
            if query.columns.is_empty() && !query.format.is_signed() {
                query.columns = manifest.columns.clone();
            }
        }
        Ok((query, manifest))
    }
}
