//! Pages of the network's listing, from random cursors.

use std::time::Duration;

use lumen::api::ListParameters;
use lumen_core::{AddressRange, IdPrefix, RING_LENGTH};
use lumen_sim::checker::{ListingScope, Observation};
use rand::RngExt;
use tokio::time::{sleep, timeout};

use super::Machine;
use crate::history::Entry;
use crate::plan::{get_true_time, sleep_until};

const PAGE_RECORD_COUNT: usize = 50;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(35);

/// Requests one page at a time, for as long as reads are sent.
pub(super) async fn request_listings(machine: &Machine) -> anyhow::Result<()> {
    let Some(interval_seconds) = machine.arguments.listing_interval_seconds else {
        return Ok(());
    };
    let (plan, mut rng) = (&machine.arguments.plan, machine.create_rng("listings"));
    sleep_until(plan.get_load_start()).await;
    while get_true_time() < plan.get_idle_start() {
        sleep(Duration::from_secs(interval_seconds)).await;
        let Some((peer_id, client)) = machine.choose_peer(|count| rng.random_range(0..count))
        else {
            continue;
        };
        let (first_id, started_at) = (IdPrefix::from_u128(rng.random()), get_true_time());
        let parameters = ListParameters {
            cursor: Some(first_id),
            limit: Some(PAGE_RECORD_COUNT),
            ..ListParameters::default()
        };
        if let Ok(Ok(page)) = timeout(RESPONSE_TIMEOUT, client.list_records(&parameters)).await {
            let mut ids = Vec::from_iter(page.records.iter().map(|record| record.id()));
            if let Some(loader) = &machine.loader {
                let expected = loader.get_expected_records(plan).await?;
                // The page has only a part of the records at the addresses of its two cursors.
                let start = u64::from(first_id.address()) + 1;
                let end = (page.next_cursor).map_or(RING_LENGTH, |id| id.address().into());
                let range = AddressRange::new(start as u32, end.saturating_sub(start));
                let archive_ids = ids
                    .extract_if(.., |id| !expected.planned_ids.contains(&id.prefix()))
                    .map(|id| id.prefix());
                let differing_ranges = (expected.catalog.iter_differing_segments(archive_ids))
                    .filter(|segment| range.contains_range(*segment))
                    .filter(|segment| !page.uncovered_ranges.iter().any(|it| it.overlaps(*segment)))
                    .collect();
                machine.record_entry(Entry::ArchiveListed {
                    peer_id,
                    differing_ranges,
                })?;
            }
            machine.record_observation(Observation::Listing {
                peer_id,
                started_at,
                scope: ListingScope {
                    first_id,
                    end_id: page.next_cursor,
                    since: None,
                    until: None,
                    author: None,
                    payload_prefix: String::new(),
                    known_ids: Vec::new(),
                },
                ids,
                uncovered_ranges: page.uncovered_ranges,
            })?;
        }
    }
    Ok(())
}
