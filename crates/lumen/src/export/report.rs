//! The result of an export.

use std::collections::BTreeMap;

use lumen_core::ranges::RangeSet;
use lumen_core::{AddressRange, RecordId};
use serde::{Deserialize, Serialize};

use super::manifest::Manifest;
use crate::client::types::DecodedRetraction;

/// The result of an export.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportReport {
    /// The number of records in the output.
    pub record_count: u64,
    /// The ranges in which records may be missing.
    pub uncovered_ranges: Vec<AddressRange>,
    /// For each filtered field, the number of records in the scope that have no usable value.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub missing_counts: BTreeMap<String, u64>,
    /// The number of records that the format cannot show field by field: a field has no column, a value
    /// has become JSON text, or the timestamp is null. A resumed JSON Lines export counts only its own run.
    #[serde(default)]
    pub unfitting_count: u64,
    /// The number of retractions in a backup.
    #[serde(skip)]
    pub retraction_count: u64,
    /// The number of records of earlier exports with the cursor, or of the source manifest, that were
    /// withdrawn since.
    #[serde(default)]
    pub withdrawn_count: u64,
    /// The ranges in which the export that wrote the source manifest was incomplete.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub source_uncovered_ranges: Vec<AddressRange>,
    /// The retractions of the records of the source manifest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retractions: Vec<DecodedRetraction>,
    /// The records of the source manifest that do not exist in this network.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent_ids: Vec<RecordId>,
    /// The records of the source manifest for which too few holders answered.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unavailable_ids: Vec<RecordId>,
    /// The exported records of the source manifest for which no quorum has excluded a withdrawal.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unconfirmed_ids: Vec<RecordId>,
}

impl ExportReport {
    pub(super) fn new(source_manifest: Option<&Manifest>) -> Self {
        Self {
            source_uncovered_ranges: source_manifest
                .map_or(Vec::new(), |manifest| manifest.uncovered_ranges.clone()),
            ..Self::default()
        }
    }

    /// The addresses at which the output may lack a record, or have a withdrawn one.
    pub(super) fn list_incomplete_ranges(&self) -> Vec<AddressRange> {
        let ids = self.unavailable_ids.iter().chain(&self.unconfirmed_ids);
        let addresses = ids.map(|id| AddressRange::new(id.address(), 1));
        let ranges = (self.uncovered_ranges.iter()).chain(&self.source_uncovered_ranges);
        let ranges = ranges.copied().chain(addresses);
        RangeSet::from_iter(ranges).iter().collect()
    }

    /// Decides the exit code and the marker of a backup.
    pub fn is_incomplete(&self) -> bool {
        !self.list_incomplete_ranges().is_empty()
    }
}
