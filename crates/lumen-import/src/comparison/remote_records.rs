//! Looks for the records that another computer has published with the peer's author key. A peer notices by itself
//! only those within its slice, which is a small part of a large ring.

use std::path::Path;

use anyhow::Result;
use itertools::Itertools;
use lumen_client::ring_walk::RingWalk;
use lumen_core::{RING_LENGTH, Record};

use super::listing::{NETWORK_PHASE, select_author};
use super::{AuthorRecords, RecordScope, list_write_ids, needs_network_search};
use crate::datasets::IdSet;
use crate::start_phase;

pub const FAILED_SEARCH_NOTE: &str = "The network could not be searched. If another computer has your \
    key, the rows that it has published may stay public: repeat the command online.";

/// What the network says about a valid import stamp.
#[derive(Clone, Copy, PartialEq)]
pub enum StampVerdict {
    /// The stamp is right, or is invalid anyway.
    Confirmed,
    /// The network has a record of the author that is no own record.
    Refuted,
    /// The network did not answer.
    Unverified,
}

impl AuthorRecords<'_> {
    /// Leaves the stamp unchanged, because an offline peer must still publish, omit and withdraw rows.
    pub async fn verify_stamp(&self, data_directory: &Path) -> Result<StampVerdict> {
        if needs_network_search(data_directory)? {
            return Ok(StampVerdict::Confirmed);
        }
        let status = self.0.get_status().await?;
        if status.is_paused
            || status.neighbor_count == 0
            || !status.ranges_without_quorum.is_empty()
        {
            return Ok(StampVerdict::Unverified);
        }
        // The network has a withdrawn record until its retraction is saved.
        let mut known_ids = IdSet::default();
        let add_targets = |page: Vec<Record>| {
            known_ids.extend(
                page.iter()
                    .filter_map(Record::retraction)
                    .map(|it| it.target.prefix()),
            );
        };
        self.visit_pages(RecordScope::Pending, add_targets).await?;
        known_ids.extend(list_write_ids(self.0, Default::default()).await?);
        start_phase(self.2, NETWORK_PHASE, RING_LENGTH);
        let mut walk = RingWalk::new(self.0, select_author(self.1));
        walk.skip_known_ids(known_ids.iter().copied().sorted_unstable().map(Ok));
        let is_remote = |record: &Record| {
            let id = record.id().prefix();
            let has_other_form =
                record.retraction().is_some() && known_ids.contains(&id.to_other_form());
            record.author() == self.1 && !known_ids.contains(&id) && !has_other_form
        };
        loop {
            match walk.read_page().await {
                Ok(Some(page)) if page.records.iter().any(is_remote) => {
                    return Ok(StampVerdict::Refuted);
                }
                Ok(Some(page)) if page.uncovered_ranges.is_empty() => {
                    let position = page.next_cursor.map(|cursor| cursor.address().into());
                    self.2.set_position(position.unwrap_or(RING_LENGTH));
                }
                Ok(None) => return Ok(StampVerdict::Confirmed),
                Ok(Some(_)) | Err(_) => return Ok(StampVerdict::Unverified),
            }
        }
    }
}
