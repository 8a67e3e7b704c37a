//! Compares a region's records with the other side's summary, list or sketch of them.

use crate::IndexEntry;
use crate::action::{Action, ListItem};
use crate::policy::Cause;
use crate::region::Region;
use crate::sketch::{decode_sketch, merge_sketch};
use crate::snapshot::Snapshot;

/// The difference within one region.
pub(crate) struct Difference {
    /// The records that only this side has.
    pub surplus: Vec<IndexEntry>,
    /// Requests the records that only the other side has, or closes the region.
    pub reply: Action,
}

/// Each entry with its item in a list of `list_length` items.
pub(crate) fn iter_list_items<'a>(
    snapshot: &'a Snapshot,
    region: &'a Region,
    list_length: usize,
) -> impl Iterator<Item = (ListItem, &'a IndexEntry)> {
    snapshot.iter_entries(region).map(move |entry| {
        let bucket = region.find_part(snapshot.get_offset(entry), list_length);
        (
            ListItem {
                bucket,
                tag: snapshot.compute_list_tag(entry),
            },
            entry,
        )
    })
}

pub(crate) fn compare_summary(
    snapshot: &Snapshot,
    region: &Region,
    remote_count: usize,
    fingerprint: u32,
) -> Result<Difference, Cause> {
    if remote_count != region.count() || fingerprint != snapshot.compute_fingerprint(region) {
        return Err(Cause::Fingerprint);
    }
    Ok(Difference {
        surplus: Vec::new(),
        reply: Action::Done,
    })
}

pub(crate) fn compare_list(
    snapshot: &Snapshot,
    region: &Region,
    items: Vec<ListItem>,
) -> Difference {
    let mut sorted: Vec<_> = items.into_iter().zip(0usize..).collect();
    sorted.sort_unstable();
    let mut is_missing = vec![true; sorted.len()];
    let mut surplus = Vec::new();
    for (item, entry) in iter_list_items(snapshot, region, sorted.len()) {
        match sorted.binary_search_by_key(&item, |(item, _)| *item) {
            Ok(index) => is_missing[sorted[index].1] = false,
            Err(_) => surplus.push(*entry),
        }
    }
    let indexes: Vec<_> = (0..sorted.len())
        .filter(|index| is_missing[*index])
        .collect();
    let reply = if indexes.is_empty() {
        Action::Done
    } else {
        Action::IndexRequest(indexes)
    };
    Difference { surplus, reply }
}

pub(crate) fn compare_sketch(
    snapshot: &Snapshot,
    region: &Region,
    remote_count: usize,
    remote_sums: &[u32],
) -> Result<Difference, Cause> {
    let overflow = Cause::SketchOverflow(remote_sums.len());
    if region.count().abs_diff(remote_count) >= remote_sums.len() {
        return Err(overflow);
    }
    let mut sums = snapshot.compute_sketch(region, remote_sums.len());
    merge_sketch(&mut sums, remote_sums);
    let mut tags = decode_sketch(&sums).ok_or(overflow)?;
    let surplus = snapshot.find_tags(region, &tags);
    for entry in &surplus {
        let own_tag = snapshot.compute_tag(entry);
        let index = tags.iter().position(|tag| *tag == own_tag);
        tags.swap_remove(index.ok_or(Cause::TagCollision)?);
    }
    if region.count() + tags.len() != remote_count + surplus.len() {
        return Err(Cause::TagCollision);
    }
    let reply = if tags.is_empty() {
        Action::Done
    } else {
        Action::TagRequest(tags)
    };
    Ok(Difference { surplus, reply })
}
