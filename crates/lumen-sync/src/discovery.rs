//! Narrows unequal root digests down to the records that differ. Both sides run the same code.
//!
//! Each side answers the other's open regions in order, so no message names a region.

use std::collections::VecDeque;

use crate::action::{Action, ActionCodec, ListItem, MAX_LIST_LENGTH};
use crate::bits::{BitReader, BitWriter};
use crate::error::check_limit;
use crate::policy::choose_split;
use crate::region::{Region, Split};
use crate::snapshot::Snapshot;
use crate::{IndexEntry, RoundError};

/// A message takes no further action once it has this size. The rest waits for the next message.
const MESSAGE_FILL_BYTES: usize = 2 << 20;
/// The regions that both sides together may create in a round.
const MAX_REGION_COUNT: usize = 1 << 19;
/// Each action reads its region a bounded number of times, so this limits the work of a round.
const MAX_DEPTH: usize = 48;

/// A region about which the other side must send the next action.
struct OpenRegion {
    region: Region,
    is_listed: bool,
}

#[derive(Default)]
pub(crate) struct Discovery {
    open_regions: VecDeque<OpenRegion>,
    /// Unsent actions, each with the region that it opens.
    unsent_actions: VecDeque<(Action, Option<Region>)>,
    region_count: usize,
    pub records_to_send: Vec<IndexEntry>,
}

impl Discovery {
    pub fn is_finished(&self) -> bool {
        self.open_regions.is_empty() && self.unsent_actions.is_empty()
    }

    /// Makes `region` the subject of the other side's next action.
    pub fn expect_action(&mut self, region: Region) {
        self.open_regions.push_front(OpenRegion {
            region,
            is_listed: false,
        });
    }

    pub fn read_actions(
        &mut self,
        snapshot: &mut Snapshot,
        reader: &mut BitReader,
    ) -> Result<(), RoundError> {
        let mut codec = ActionCodec::default();
        while let Some(action) = codec.read_action(reader)? {
            let open_region = self.open_regions.pop_front().ok_or(RoundError::Malformed)?;
            self.handle_action(snapshot, open_region, action)?;
        }
        Ok(())
    }

    pub fn write_actions(&mut self, writer: &mut BitWriter) {
        let mut codec = ActionCodec::default();
        while writer.byte_count() < MESSAGE_FILL_BYTES
            && let Some((action, region)) = self.unsent_actions.pop_front()
        {
            codec.write_action(writer, &action);
            let is_listed = matches!(action, Action::List(_));
            self.open_regions
                .extend(region.map(|region| OpenRegion { region, is_listed }));
        }
        codec.write_end(writer);
    }

    fn handle_action(
        &mut self,
        snapshot: &mut Snapshot,
        OpenRegion {
            mut region,
            is_listed,
        }: OpenRegion,
        action: Action,
    ) -> Result<(), RoundError> {
        region.depth += 1;
        check_limit("depth", region.depth, MAX_DEPTH)?;
        match (action, is_listed) {
            (Action::Done, _) => {}
            (Action::Request(indexes), true) => {
                let entries: Vec<_> = snapshot.iter_entries(&region).collect();
                for index in indexes {
                    self.records_to_send
                        .push(**entries.get(index).ok_or(RoundError::Malformed)?);
                }
            }
            (Action::Request(_), false) | (_, true) => return Err(RoundError::Malformed),
            (Action::Empty, _) => self.records_to_send.extend(snapshot.iter_entries(&region)),
            (Action::Summary { count, fingerprint }, _) => {
                if count == region.count() && fingerprint == snapshot.compute_fingerprint(&region) {
                    self.queue_action(Action::Done, region);
                } else {
                    self.resolve_region(snapshot, region, count)?;
                }
            }
            (Action::List(items), _) => self.handle_list(snapshot, region, items),
            (Action::Split(split), _) => {
                for child in self
                    .split_region(snapshot, region, split)?
                    .into_iter()
                    .rev()
                {
                    self.expect_action(child);
                }
            }
        }
        Ok(())
    }

    /// Queues this side's action on a region that differs.
    pub fn resolve_region(
        &mut self,
        snapshot: &mut Snapshot,
        mut region: Region,
        remote_count: usize,
    ) -> Result<(), RoundError> {
        let may_open_regions = self.region_count < MAX_REGION_COUNT / 4;
        if remote_count == 0 {
            self.records_to_send.extend(snapshot.iter_entries(&region));
            self.queue_action(Action::Done, region);
        } else if region.count() == 0 {
            self.queue_action(Action::Empty, region);
        } else if let Some(split) = choose_split(snapshot, &region, remote_count, may_open_regions)
        {
            region.depth += 1;
            self.unsent_actions.push_back((Action::Split(split), None));
            for child in self.split_region(snapshot, region, split)? {
                let action = match child.count() {
                    0 => Action::Empty,
                    count => Action::Summary {
                        count,
                        fingerprint: snapshot.compute_fingerprint(&child),
                    },
                };
                self.queue_action(action, child);
            }
        } else {
            check_limit("list length", region.count(), MAX_LIST_LENGTH)?;
            let entries = snapshot.iter_entries(&region);
            let items =
                entries.map(|entry| create_list_item(snapshot, &region, entry, region.count()));
            self.queue_action(Action::List(items.collect()), region);
        }
        Ok(())
    }

    fn handle_list(&mut self, snapshot: &Snapshot, region: Region, items: Vec<ListItem>) {
        let mut sorted: Vec<_> = items.into_iter().zip(0usize..).collect();
        sorted.sort_unstable();
        let mut is_missing = vec![true; sorted.len()];
        for entry in snapshot.iter_entries(&region) {
            let item = create_list_item(snapshot, &region, entry, sorted.len());
            match sorted.binary_search_by_key(&item, |(item, _)| *item) {
                Ok(index) => is_missing[sorted[index].1] = false,
                Err(_) => self.records_to_send.push(*entry),
            }
        }
        let indexes: Vec<_> = (0..sorted.len())
            .filter(|index| is_missing[*index])
            .collect();
        let action = if indexes.is_empty() {
            Action::Done
        } else {
            Action::Request(indexes)
        };
        self.queue_action(action, region);
    }

    fn split_region(
        &mut self,
        snapshot: &mut Snapshot,
        region: Region,
        split: Split,
    ) -> Result<Vec<Region>, RoundError> {
        if matches!(split, Split::Address { fanout } if fanout as u64 > region.address_count()) {
            return Err(RoundError::Malformed);
        }
        let children = snapshot.split_region(region, split);
        self.region_count += children.len();
        check_limit("region count", self.region_count, MAX_REGION_COUNT)?;
        Ok(children)
    }

    fn queue_action(&mut self, action: Action, mut region: Region) {
        region.depth += 1;
        let region = action.needs_reply().then_some(region);
        self.unsent_actions.push_back((action, region));
    }
}

fn create_list_item(
    snapshot: &Snapshot,
    region: &Region,
    entry: &IndexEntry,
    list_length: usize,
) -> ListItem {
    ListItem {
        bucket: region.find_part(snapshot.get_offset(entry), list_length),
        tag: snapshot.compute_tag(entry),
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
            Snapshot::new(RegionIndex::default(), AddressRange::FULL, Timestamp::MAX);
        let mut discovery = Discovery::default();
        discovery.expect_action(snapshot.create_root_region());
        discovery.read_actions(&mut snapshot, &mut BitReader::new(&writer.into_bytes()))
    }

    #[test]
    fn endless_nested_splits_are_refused() {
        let repeat_split = |split| read_actions((0..1000).map(|_| Action::Split(split)));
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
