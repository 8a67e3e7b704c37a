//! Narrows unequal root digests down to the records that differ. Both sides run the same code.
//!
//! Each side answers the other's open regions in order, so no message names a region.

use std::collections::{BTreeMap, VecDeque};

use crate::action::{Action, ActionCodec, ListItem, MAX_LIST_LENGTH};
use crate::bits::{BitReader, BitWriter};
use crate::comparison::{
    Difference, compare_list, compare_sketch, compare_summary, extract_unmatched, iter_list_items,
};
use crate::error::check_limit;
use crate::estimation::{TwoSidedEstimator, estimate_false_matches};
use crate::histogram::{Histogram, HistogramPair};
use crate::opening_sketches::OpeningSketches;
use crate::policy::{
    ActionPlan, Cause, Mismatch, choose_plan, plan_address_split, plan_description,
};
use crate::region::{Region, Split};
use crate::sketch::MAX_CAPACITY;
use crate::snapshot::IndexSnapshot;
use crate::{IndexEntry, MAX_MESSAGE_BYTES, RoundError};

/// A message takes no further action once it has this size. The rest waits for the next message.
const MESSAGE_FILL_BYTES: usize = MAX_MESSAGE_BYTES - MAX_ACTION_BYTES;
/// The longest action is a list, with at most 34 bits per item and a short header.
const MAX_ACTION_BYTES: usize = MAX_LIST_LENGTH * 35 / 8;
/// The regions and histogram parts that both sides together may create in a round.
const MAX_REGION_COUNT: usize = 1 << 19;
/// Each action reads its region a bounded number of times, so this limits the work of a round.
const MAX_DEPTH: usize = 48;

/// A round decodes at most this many sketch sums per own record. Later sketches count as too small.
const DECODED_SUMS_PER_RECORD: usize = 2;

/// A region about which the other side must send the next action.
struct OpenRegion {
    region: Region,
    last_sent: LastSent,
}

/// Decides which actions are valid replies.
#[derive(Clone, Copy)]
enum LastSent {
    List,
    Filter,
    Other,
}

/// The outcome of one received action.
enum ActionOutcome {
    Closing(Action),
    /// The plan depends on the region's siblings, so it is chosen after the whole message is read.
    Unresolved {
        region: Region,
        mismatch: Mismatch,
    },
}

#[derive(Default)]
pub(crate) struct Discovery {
    open_regions: VecDeque<OpenRegion>,
    /// Unsent actions, each with the region that it opens.
    unsent_actions: VecDeque<(Action, Option<OpenRegion>)>,
    /// For the message that is being read, in the order of its actions.
    replies: Vec<ActionOutcome>,
    /// For the message that is being read, by `Region::group_id`.
    estimators: BTreeMap<usize, TwoSidedEstimator>,
    region_count: usize,
    decoding_budget: usize,
    pub records_to_send: Vec<IndexEntry>,
}

impl Discovery {
    pub fn is_finished(&self) -> bool {
        self.open_regions.is_empty() && self.unsent_actions.is_empty()
    }

    /// Starts discovery on the side that receives the first action.
    pub fn expect_root(&mut self, snapshot: &IndexSnapshot) {
        let region = self.create_root(snapshot);
        self.expect_action(region);
    }

    /// Starts discovery on the side that sends the first action.
    pub fn resolve_root(
        &mut self,
        snapshot: &mut IndexSnapshot,
        remote_count: usize,
        OpeningSketches { mut parts }: OpeningSketches,
    ) -> Result<(), RoundError> {
        let mut root = self.create_root(snapshot);
        let capacity = parts.iter().map(|(_, sums)| sums.len()).sum();
        if root.count().abs_diff(remote_count) >= capacity {
            parts.clear();
        }
        let regions = match parts.len() {
            0 => return self.resolve_mismatch(snapshot, root, remote_count, Cause::Fingerprint),
            1 => vec![root],
            fanout => {
                let split = Split::Address { fanout };
                let action = Action::Split(split.clone());
                record_action(&mut root, &action);
                self.unsent_actions.push_back((action, None));
                self.split_region(snapshot, root, &split)?
            }
        };
        for (region, (remote_count, sums)) in regions.into_iter().zip(parts) {
            match compare_sketch(snapshot, &region, remote_count, &sums) {
                Ok(Difference { surplus, reply }) => {
                    self.records_to_send.extend(surplus);
                    self.unsent_actions.push_back((reply, None));
                }
                // Its tags can be outside the round.
                Err(Cause::TagCollision(_)) => {
                    self.resolve_mismatch(snapshot, region, remote_count, Cause::Fingerprint)?
                }
                Err(cause) => self.resolve_mismatch(snapshot, region, remote_count, cause)?,
            }
        }
        Ok(())
    }

    fn resolve_mismatch(
        &mut self,
        snapshot: &mut IndexSnapshot,
        region: Region,
        remote_count: usize,
        cause: Cause,
    ) -> Result<(), RoundError> {
        let mismatch = Mismatch {
            count: region.count(),
            remote_count,
            cause,
            histograms: None,
        };
        self.resolve_region(snapshot, region, mismatch)
    }

    pub fn read_actions(
        &mut self,
        snapshot: &mut IndexSnapshot,
        reader: &mut BitReader,
    ) -> Result<(), RoundError> {
        let mut codec = ActionCodec::default();
        while let Some(action) = codec.read_action(reader)? {
            let open_region = self.open_regions.pop_front().ok_or(RoundError::Malformed)?;
            let reply = self.handle_action(snapshot, open_region, action)?;
            self.replies.extend(reply);
        }
        for reply in std::mem::take(&mut self.replies) {
            match reply {
                ActionOutcome::Closing(action) => self.unsent_actions.push_back((action, None)),
                ActionOutcome::Unresolved { region, mismatch } => {
                    self.resolve_region(snapshot, region, mismatch)?
                }
            }
        }
        self.estimators.clear();
        Ok(())
    }

    pub fn write_actions(&mut self, writer: &mut BitWriter) {
        let mut codec = ActionCodec::default();
        while writer.byte_count() < MESSAGE_FILL_BYTES
            && let Some((action, open_region)) = self.unsent_actions.pop_front()
        {
            codec.write_action(writer, &action);
            self.open_regions.extend(open_region);
        }
        codec.write_end(writer);
    }

    fn create_root(&mut self, snapshot: &IndexSnapshot) -> Region {
        let root = snapshot.create_root_region();
        self.decoding_budget = MAX_CAPACITY + DECODED_SUMS_PER_RECORD * root.count();
        root
    }

    fn expect_action(&mut self, region: Region) {
        self.open_regions.push_front(OpenRegion {
            region,
            last_sent: LastSent::Other,
        });
    }

    fn handle_action(
        &mut self,
        snapshot: &mut IndexSnapshot,
        open_region: OpenRegion,
        action: Action,
    ) -> Result<Option<ActionOutcome>, RoundError> {
        let OpenRegion {
            mut region,
            last_sent,
        } = open_region;
        record_action(&mut region, &action);
        check_limit("depth", region.depth, MAX_DEPTH)?;
        let (count, mut histograms) = (region.count(), None);
        let (remote_count, result) = match (action, last_sent) {
            (Action::Done, _) => return Ok(None),
            (Action::IndexRequest(indexes), LastSent::List | LastSent::Filter) => {
                let entries = snapshot.extract_entries(&mut region, &indexes);
                if entries.len() < indexes.len() {
                    return Err(RoundError::Malformed);
                }
                self.records_to_send.extend(entries);
                if let LastSent::Filter = last_sent {
                    self.expect_action(region);
                }
                return Ok(None);
            }
            (Action::TagRequest(tags), LastSent::Other) => {
                self.records_to_send
                    .extend(snapshot.find_tags(&region, &tags));
                return Ok(None);
            }
            (Action::IndexRequest(_) | Action::TagRequest(_), _)
            | (_, LastSent::List | LastSent::Filter) => {
                return Err(RoundError::Malformed);
            }
            (Action::Empty, _) => {
                self.records_to_send.extend(snapshot.iter_entries(&region));
                return Ok(None);
            }
            (Action::Split(split), _) => {
                for child in self
                    .split_region(snapshot, region, &split)?
                    .into_iter()
                    .rev()
                {
                    self.expect_action(child);
                }
                return Ok(None);
            }
            (Action::List(items), _) => {
                (items.len(), Ok(compare_list(snapshot, &mut region, items)))
            }
            (Action::Filter { tag_bits, items }, _) => {
                return Ok(Some(self.handle_filter(snapshot, region, items, tag_bits)));
            }
            (
                Action::Histogram {
                    histogram: remote,
                    fingerprint,
                },
                _,
            ) => {
                let count = remote.counts.iter().sum();
                let own = self.compute_histogram(snapshot, &region, remote.counts.len())?;
                histograms = Some(Box::new(HistogramPair { own, remote }));
                (
                    count,
                    compare_summary(snapshot, &region, count, fingerprint),
                )
            }
            (Action::Summary { count, fingerprint }, _) => (
                count,
                compare_summary(snapshot, &region, count, fingerprint),
            ),
            (Action::Sketch { count, sums }, _) if sums.len() > self.decoding_budget => {
                (count, Err(Cause::SketchOverflow(sums.len())))
            }
            (Action::Sketch { count, sums }, _) => {
                self.decoding_budget -= sums.len();
                (count, compare_sketch(snapshot, &region, count, &sums))
            }
        };
        let estimator = self.estimators.entry(region.group_id).or_default();
        if histograms.is_none() {
            estimator.add_region(count, remote_count, result.is_ok());
        }
        Ok(Some(match result {
            Ok(Difference { surplus, reply }) => {
                self.records_to_send.extend(surplus);
                ActionOutcome::Closing(reply)
            }
            Err(cause) => ActionOutcome::Unresolved {
                region,
                mismatch: Mismatch {
                    count,
                    remote_count,
                    cause,
                    histograms,
                },
            },
        }))
    }

    /// Settles the records that match nothing on the other side, and leaves the rest unresolved.
    fn handle_filter(
        &mut self,
        snapshot: &mut IndexSnapshot,
        mut region: Region,
        items: Vec<ListItem>,
        tag_bits: u32,
    ) -> ActionOutcome {
        let counts = [region.count(), items.len()];
        let (surplus, indexes) = extract_unmatched(snapshot, &mut region, items, tag_bits);
        let hidden_pairs = estimate_false_matches(counts, [surplus.len(), indexes.len()], tag_bits);
        let mismatch = Mismatch {
            count: region.count(),
            remote_count: counts[1] - indexes.len(),
            cause: Cause::FalseMatches { hidden_pairs },
            histograms: None,
        };
        self.records_to_send.extend(surplus);
        self.replies
            .push(ActionOutcome::Closing(Action::IndexRequest(indexes)));
        ActionOutcome::Unresolved { region, mismatch }
    }

    fn compute_histogram(
        &mut self,
        snapshot: &IndexSnapshot,
        region: &Region,
        part_count: usize,
    ) -> Result<Histogram, RoundError> {
        self.region_count += part_count;
        check_limit("region count", self.region_count, MAX_REGION_COUNT)?;
        Ok(Histogram::compute(snapshot, region, part_count))
    }

    /// Queues this side's actions on a region that differs.
    fn resolve_region(
        &mut self,
        snapshot: &mut IndexSnapshot,
        region: Region,
        mismatch: Mismatch,
    ) -> Result<(), RoundError> {
        if mismatch.remote_count == 0 {
            self.records_to_send.extend(snapshot.iter_entries(&region));
            self.unsent_actions.push_back((Action::Done, None));
            return Ok(());
        }
        let two_sided = self
            .estimators
            .entry(region.group_id)
            .or_default()
            .estimate_differences(&mismatch);
        let has_budget =
            self.region_count < MAX_REGION_COUNT / 4 && self.decoding_budget >= MAX_CAPACITY;
        let plan = choose_plan(snapshot, &region, &mismatch, two_sided, has_budget);
        self.apply_plan(snapshot, region, &plan)
    }

    fn apply_plan(
        &mut self,
        snapshot: &mut IndexSnapshot,
        mut region: Region,
        plan: &ActionPlan,
    ) -> Result<(), RoundError> {
        let count = region.count();
        let (action, last_sent) = match plan {
            _ if count == 0 => (Action::Empty, None),
            ActionPlan::Summary => (
                Action::Summary {
                    count,
                    fingerprint: snapshot.compute_fingerprint(&region),
                },
                Some(LastSent::Other),
            ),
            ActionPlan::Histogram { part_count } => (
                Action::Histogram {
                    histogram: self.compute_histogram(snapshot, &region, *part_count)?,
                    fingerprint: snapshot.compute_fingerprint(&region),
                },
                Some(LastSent::Other),
            ),
            ActionPlan::Describe => {
                let plan = plan_description(&region);
                return self.apply_plan(snapshot, region, &plan);
            }
            ActionPlan::List | ActionPlan::Filter { .. } if count > MAX_LIST_LENGTH => {
                let plan = match region.address_count() {
                    1 => ActionPlan::Split(Split::Hash, vec![ActionPlan::Summary]),
                    _ => plan_address_split(count.div_ceil(MAX_LIST_LENGTH / 8), plan.clone()),
                };
                return self.apply_plan(snapshot, region, &plan);
            }
            ActionPlan::Split(Split::Address { fanout }, child_plans)
                if *fanout as u64 > region.address_count() =>
            {
                let plan =
                    plan_address_split(region.address_count() as usize, child_plans[0].clone());
                return self.apply_plan(snapshot, region, &plan);
            }
            &ActionPlan::Filter { tag_bits } => {
                let items = iter_list_items(snapshot, &region, count, tag_bits).collect();
                (Action::Filter { tag_bits, items }, Some(LastSent::Filter))
            }
            ActionPlan::Sketch { capacity } => (
                Action::Sketch {
                    count,
                    sums: snapshot.compute_sketch(&region, *capacity),
                },
                Some(LastSent::Other),
            ),
            ActionPlan::List => {
                let items = iter_list_items(snapshot, &region, count, u32::BITS);
                (Action::List(items.collect()), Some(LastSent::List))
            }
            ActionPlan::Split(split, child_plans) => {
                let action = Action::Split(split.clone());
                record_action(&mut region, &action);
                self.unsent_actions.push_back((action, None));
                let children = self.split_region(snapshot, region, split)?;

                for (index, child) in children.into_iter().enumerate() {
                    self.apply_plan(
                        snapshot,
                        child,
                        &child_plans[index.min(child_plans.len() - 1)],
                    )?;
                }
                return Ok(());
            }
        };
        record_action(&mut region, &action);
        let open_region = last_sent.map(|last_sent| OpenRegion { region, last_sent });
        self.unsent_actions.push_back((action, open_region));
        Ok(())
    }

    fn split_region(
        &mut self,
        snapshot: &mut IndexSnapshot,
        region: Region,
        split: &Split,
    ) -> Result<Vec<Region>, RoundError> {
        if matches!(*split, Split::Address { fanout } if fanout as u64 > region.address_count()) {
            return Err(RoundError::Malformed);
        }
        let mut children = snapshot.split_region(region, split);
        let split_id = self.region_count + 1;
        for (child, child_id) in children.iter_mut().zip(split_id + 1..) {
            (child.segment_id, child.group_id) = match split {
                Split::Address { .. } => (child.segment_id, child.segment_id),
                _ => (child_id, split_id),
            };
        }
        self.region_count = split_id + children.len();
        check_limit("region count", self.region_count, MAX_REGION_COUNT)?;
        Ok(children)
    }
}

/// Updates the state of `region` for an action of either side.
fn record_action(region: &mut Region, action: &Action) {
    region.depth += 1;
    match action {
        Action::Summary { .. } | Action::Histogram { .. } => region.sketch_count = Some(0),
        Action::Filter { .. } => (region.sketch_count, region.is_filtered) = (Some(0), true),
        Action::Sketch { .. } => region.sketch_count = region.sketch_count.map(|count| count + 1),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::{AddressRange, Timestamp};

    use super::*;
    use crate::RegionIndex;

    fn read_actions(actions: impl Iterator<Item = Action>) -> Result<(), RoundError> {
        let (mut writer, mut codec) = (BitWriter::default(), ActionCodec::default());
        actions.for_each(|action| codec.write_action(&mut writer, &action));
        codec.write_end(&mut writer);
        let mut snapshot =
            IndexSnapshot::new(RegionIndex::default(), AddressRange::FULL, Timestamp::MAX);
        let mut discovery = Discovery::default();
        discovery.expect_root(&snapshot);
        discovery.read_actions(&mut snapshot, &mut BitReader::new(&writer.into_bytes()))
    }

    #[test]
    fn endless_nested_splits_are_refused() {
        let repeat_split =
            |split: Split| read_actions((0..1000).map(|_| Action::Split(split.clone())));
        let time_split = Split::Time {
            end: 0,
            exponent: None,
            boundary_count: 1,
        };
        assert_eq!(
            repeat_split(time_split),
            Err(RoundError::LimitExceeded("depth"))
        );
        assert_eq!(
            repeat_split(Split::Address { fanout: 2 }),
            Err(RoundError::Malformed)
        );
    }

    #[test]
    fn histogram_parts_count_as_regions() {
        let histograms = (0..1024).map(|_| Action::Histogram {
            histogram: Histogram {
                counts: vec![0; 4096],
                time_moments: [0; 3],
            },
            fingerprint: 0,
        });
        let split = Action::Split(Split::Address { fanout: 1024 });
        assert_eq!(
            read_actions(std::iter::once(split).chain(histograms)),
            Err(RoundError::LimitExceeded("region count"))
        );
    }

    #[test]
    fn endless_sibling_splits_are_refused() {
        let create_split = || std::iter::once(Action::Split(Split::Address { fanout: 1024 }));
        let children =
            (0..1024).flat_map(|_| create_split().chain((0..1024).map(|_| Action::Done)));
        assert_eq!(
            read_actions(create_split().chain(children)),
            Err(RoundError::LimitExceeded("region count"))
        );
    }
}
