//! The file that describes a cluster between commands.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::cluster::ClusterSpec;
use crate::runtime::get_core_count;

const FILE_NAME: &str = "cluster.json";
/// The peers together size their thread pools for this many times the host's cores. With full
/// pools, 1,000 peers exceed a limit of 32,768 threads.
const OVERSUBSCRIPTION_FACTOR: usize = 16;

#[derive(Serialize, Deserialize)]
pub(super) struct ClusterManifest {
    pub format_version: u16,
    pub peer_count: usize,
    pub replication: u8,
    pub machine_count: Option<std::num::NonZeroUsize>,
    pub max_clock_offset_ms: Option<u32>,
    pub first_port: Option<u16>,
    pub run_options: Vec<String>,
}

impl ClusterManifest {
    pub const FORMAT_VERSION: u16 = 1;

    pub fn get_path(directory: &Path) -> PathBuf {
        directory.join(FILE_NAME)
    }

    /// `None` if `directory` holds no cluster.
    pub fn read_file(directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = Self::get_path(directory);
        let content = match fs_err::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let manifest: Self = serde_json::from_slice(&content)
            .with_context(|| format!("invalid {}", path.display()))?;
        let version = manifest.format_version;
        ensure!(
            version == Self::FORMAT_VERSION,
            "{} has the unknown format_version {version}",
            path.display()
        );
        Ok(Some(manifest))
    }

    pub fn write_file(&self, directory: &Path) -> std::io::Result<()> {
        fs_err::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&serde_json::to_vec_pretty(self)?)?;
        file.as_file().sync_all()?;
        lumen_store::platform::persist_file(file, &Self::get_path(directory))?;
        Ok(())
    }

    pub fn build_spec(&self, directory: &Path) -> std::io::Result<ClusterSpec> {
        let core_count =
            (OVERSUBSCRIPTION_FACTOR * get_core_count() / self.peer_count.max(1)).max(1);
        Ok(ClusterSpec {
            binary: std::env::current_exe()?,
            directory: directory.into(),
            replication: self.replication,
            machine_count: self.machine_count.map_or(usize::MAX, usize::from),
            max_clock_offset_ms: self.max_clock_offset_ms,
            first_port: self.first_port,
            extra_arguments: [&[format!("--cores={core_count}")], &self.run_options[..]].concat(),
            is_detached: true,
        })
    }
}
