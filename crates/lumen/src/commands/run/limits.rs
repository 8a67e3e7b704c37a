//! A volunteer's limits. Each stays in force across restarts until an option changes it.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use lumen_peer::PeerConfig;
use lumen_store::StateFiles;
use serde::{Deserialize, Deserializer, Serialize};

const LIMITS_FILE: &str = "limits";
const FORMAT_VERSION: u16 = 1;
/// Smaller values are refused: they usually lack a unit, and no peer could work with them.
const MIN_DISK_QUOTA: ByteSize = ByteSize::mb(1);
const MIN_RATE_LIMIT: ByteSize = ByteSize::kb(10);

/// Bytes per second, or `none`.
#[derive(Clone, Copy)]
pub(super) struct RateLimit(Option<ByteSize>);

impl FromStr for RateLimit {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.eq_ignore_ascii_case("none") {
            return Ok(Self(None));
        }
        text.parse().map(Some).map(Self)
    }
}

impl<'de> Deserialize<'de> for RateLimit {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = match toml::Value::deserialize(deserializer)? {
            toml::Value::String(text) => text,
            value => value.to_string(),
        };
        text.parse().map_err(serde::de::Error::custom)
    }
}

/// Values in bytes. The outer `None` of each means that no option has set it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Limits {
    disk_quota: Option<u64>,
    upload: Option<Option<u64>>,
    download: Option<Option<u64>>,
}

impl Limits {
    pub fn from_options(
        disk_quota: Option<ByteSize>,
        upload: Option<RateLimit>,
        download: Option<RateLimit>,
    ) -> anyhow::Result<Self> {
        let check_rate = |option, limit: Option<RateLimit>| {
            (limit.map(|limit| check_minimum(option, limit.0, MIN_RATE_LIMIT))).transpose()
        };
        Ok(Self {
            disk_quota: check_minimum("--disk-quota", disk_quota, MIN_DISK_QUOTA)?,
            upload: check_rate("--upload-limit", upload)?,
            download: check_rate("--download-limit", download)?,
        })
    }

    /// Takes each unset limit from the previous run, and stores the result for the next. Blocks.
    pub fn merge_with_stored(self, files: &StateFiles) -> anyhow::Result<Self> {
        let stored: Self = (files.read_value(LIMITS_FILE, FORMAT_VERSION))
            .context("cannot read the previous run's limits: delete the file and pass them again")?
            .unwrap_or_default();
        let merged = Self {
            disk_quota: self.disk_quota.or(stored.disk_quota),
            upload: self.upload.or(stored.upload),
            download: self.download.or(stored.download),
        };
        if merged.to_string() != self.to_string() {
            tracing::info!("limits of an earlier run stay in force: {merged}");
        }
        // A peer on a full disk must start, so that a lower quota can free space.
        if merged != stored
            && let Err(error) = files.write_value(LIMITS_FILE, FORMAT_VERSION, &merged)
        {
            tracing::warn!(%error, "cannot store the limits: pass them again at the next start");
        }
        Ok(merged)
    }

    pub fn apply_to(self, config: &mut PeerConfig) {
        config.store.quota_bytes = self.disk_quota.unwrap_or(config.store.quota_bytes);
        config.limits.upload_bytes_per_second = self.upload.flatten();
        config.limits.download_bytes_per_second = self.download.flatten();
    }
}

impl fmt::Display for Limits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let options = [
            ("--disk-quota", self.disk_quota),
            ("--upload-limit", self.upload.flatten()),
            ("--download-limit", self.download.flatten()),
        ];
        let texts = options.into_iter().filter_map(|(option, bytes)| {
            Some(format!("{option} {}", ByteSize(bytes?).display().si()))
        });
        formatter.write_str(&Vec::from_iter(texts).join(", "))
    }
}

fn check_minimum(
    option: &str,
    size: Option<ByteSize>,
    minimum: ByteSize,
) -> anyhow::Result<Option<u64>> {
    if let Some(size) = size {
        ensure!(
            size >= minimum,
            "{option} is {}, but the minimum is {}",
            size.display().si(),
            minimum.display().si()
        );
    }
    Ok(size.map(|size| size.as_u64()))
}
