//! The expected results of the queries, from the generated archive and without the product's filter.

use std::collections::HashMap;

use anyhow::Context;
use lumen_core::{IdPrefix, PublicKey, Record};
use rayon::prelude::*;
use serde::Deserialize;

use crate::archive::Archive;

/// It crosses the antimeridian, and has about 1% of the authors.
pub const AREA: &str = "170,-55,-170,-30";
const AUTHOR_RECORD_COUNT: usize = 100;
const FILTER_SELECTIVITY_DIVISOR: usize = 100;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ReferenceObservation {
    scientific_name: String,
    decimal_latitude: f64,
    decimal_longitude: f64,
}

/// Each list of IDs is ascending.
pub struct Reference {
    pub archive_bytes: u64,
    pub all_ids: Vec<IdPrefix>,
    /// The author whose record count is nearest to 100.
    pub author: (PublicKey, Vec<IdPrefix>),
    /// The species whose share is nearest to 1%.
    pub species: (String, Vec<IdPrefix>),
    pub area_ids: Vec<IdPrefix>,
}

impl Reference {
    pub fn from_archive(archive: &Archive) -> anyhow::Result<Self> {
        let (mut archive_bytes, mut all_ids, mut area_ids) = (0, Vec::new(), Vec::new());
        let (mut ids_by_author, mut ids_by_species) = (HashMap::new(), HashMap::new());
        for indexes in archive.iter_batches() {
            let records = indexes.into_par_iter().map(|index| {
                let record = Record::decode(archive.generate_record(index))?;
                anyhow::Ok((
                    serde_json::from_slice::<ReferenceObservation>(record.payload())?,
                    record,
                ))
            });
            for (observation, record) in records.collect::<Result<Vec<_>, _>>()? {
                let id = record.id().prefix();
                archive_bytes += record.bytes().len() as u64;
                all_ids.push(id);
                if (-55.0..=-30.0).contains(&observation.decimal_latitude)
                    && observation.decimal_longitude.abs() >= 170.0
                {
                    area_ids.push(id);
                }
                (ids_by_author
                    .entry(record.author())
                    .or_insert_with(Vec::new))
                .push(id);
                (ids_by_species
                    .entry(observation.scientific_name)
                    .or_insert_with(Vec::new))
                .push(id);
            }
        }
        all_ids.par_sort_unstable();
        area_ids.sort_unstable();
        Ok(Self {
            archive_bytes,
            author: select_nearest(ids_by_author, AUTHOR_RECORD_COUNT)?,
            species: select_nearest(ids_by_species, all_ids.len() / FILTER_SELECTIVITY_DIVISOR)?,
            all_ids,
            area_ids,
        })
    }
}

fn select_nearest<K: Ord + Clone>(
    ids_by_key: HashMap<K, Vec<IdPrefix>>,
    record_count: usize,
) -> anyhow::Result<(K, Vec<IdPrefix>)> {
    let (key, mut ids) = (ids_by_key.into_iter())
        .min_by_key(|(key, ids)| (ids.len().abs_diff(record_count), key.clone()))
        .context("the archive is empty")?;
    ids.sort_unstable();
    Ok((key, ids))
}
