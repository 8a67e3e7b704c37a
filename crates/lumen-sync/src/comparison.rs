//! Compares a region's records with the other side's summary, list or sketch of them.

use lumen_core::Address;

use crate::IndexEntry;
use crate::action::{Action, ListItem};
use crate::policy::Cause;
use crate::region::Region;
use crate::sketch::{decode_sketch, merge_sketch};
use crate::snapshot::IndexSnapshot;

/// The difference within one region.
pub(crate) struct Difference {
    /// The records that only this side has.
    pub surplus: Vec<IndexEntry>,
    /// Requests the records that only the other side has, or closes the region.
    pub reply: Action,
}

/// The item of each entry in a list of `list_length` items with tags of `tag_bits` bits.
pub(crate) fn iter_list_items<'a>(
    snapshot: &'a IndexSnapshot,
    region: &'a Region,
    list_length: usize,
    tag_bits: u32,
) -> impl Iterator<Item = ListItem> {
    snapshot.iter_entries(region).map(move |entry| ListItem {
        bucket: region.find_bucket(
            snapshot.get_offset(entry),
            entry.id.0[size_of::<Address>()],
            list_length,
        ),
        tag: snapshot.compute_list_tag(entry) >> (u32::BITS - tag_bits),
    })
}

pub(crate) fn compare_summary(
    snapshot: &IndexSnapshot,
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

/// Removes from `region` the entries that match none of `items`. Returns them, and the indexes of
/// the items that match no entry.
pub(crate) fn extract_unmatched(
    snapshot: &mut IndexSnapshot,
    region: &mut Region,
    items: Vec<ListItem>,
    tag_bits: u32,
) -> (Vec<IndexEntry>, Vec<usize>) {
    let length = items.len();
    let mut sorted: Vec<_> = items.into_iter().zip(0usize..).collect();
    let mut buckets = vec![&[][..]; length.max(1)];
    for bucket in sorted.chunk_by_mut(|left, right| left.0.bucket == right.0.bucket) {
        bucket.sort_unstable();
        let bucket_index = bucket[0].0.bucket as usize;
        buckets[bucket_index] = bucket;
    }
    let mut is_matched = vec![false; length];
    let mut surplus_indexes = Vec::new();
    let own_items = iter_list_items(snapshot, region, length, tag_bits);
    own_items.enumerate().for_each(|(own_index, own_item)| {
        let bucket = buckets[own_item.bucket as usize];
        let candidates = &bucket[bucket.partition_point(|(item, _)| item.tag < own_item.tag)..];
        match candidates.first() {
            Some((item, index)) if *item == own_item && is_matched[*index] => {}
            Some((item, _)) if *item == own_item => candidates
                .iter()
                .take_while(|(item, _)| *item == own_item)
                .for_each(|(_, index)| is_matched[*index] = true),
            _ => surplus_indexes.push(own_index),
        }
    });
    (
        snapshot.extract_entries(region, &surplus_indexes),
        (0..length).filter(|index| !is_matched[*index]).collect(),
    )
}

pub(crate) fn compare_list(
    snapshot: &mut IndexSnapshot,
    region: &mut Region,
    items: Vec<ListItem>,
) -> Difference {
    let (surplus, indexes) = extract_unmatched(snapshot, region, items, u32::BITS);
    let reply = if indexes.is_empty() {
        Action::Done
    } else {
        Action::IndexRequest(indexes)
    };
    Difference { surplus, reply }
}

pub(crate) fn compare_sketch(
    snapshot: &IndexSnapshot,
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
    let decoded_tags = decode_sketch(&sums).ok_or(overflow)?;
    let surplus = snapshot.find_tags(region, &decoded_tags);
    let own_tags: Vec<_> = surplus
        .iter()
        .map(|entry| snapshot.compute_tag(entry))
        .collect();
    let mut tags = decoded_tags.clone();
    tags.retain(|tag| !own_tags.contains(tag));
    if tags.len() + surplus.len() != decoded_tags.len()
        || region.count() + tags.len() != remote_count + surplus.len()
    {
        return Err(Cause::TagCollision(decoded_tags));
    }
    let reply = if tags.is_empty() {
        Action::Done
    } else {
        Action::TagRequest(tags)
    };
    Ok(Difference { surplus, reply })
}
