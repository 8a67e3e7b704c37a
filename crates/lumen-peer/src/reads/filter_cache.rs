//! Remembers the records that did not match a filter, so that a repeated scan does not read them.
//!
//! Records and filters are immutable, so an entry never becomes wrong.

use std::collections::{BTreeMap, VecDeque};

use lumen_core::IdPrefix;
use lumen_query::{Filter, MissingCounts};

/// The most records of all filters together, which take about 35 MB.
const MAX_RECORD_COUNT: usize = 1 << 20;
const MAX_FILTER_COUNT: usize = 64;

/// The records that do not match one filter.
#[derive(Default)]
pub(super) struct RejectedRecords {
    /// For each record, an index into `distinct_counts`.
    count_indexes: BTreeMap<IdPrefix, u8>,
    distinct_counts: Vec<MissingCounts>,
}

impl RejectedRecords {
    /// The fields of the filter that the record lacks. `None` unless it is known not to match.
    pub fn get_missing_counts(&self, id: &IdPrefix) -> Option<&MissingCounts> {
        Some(&self.distinct_counts[usize::from(*self.count_indexes.get(id)?)])
    }

    /// Omits a record whose `counts` would be the 257th distinct value.
    fn insert_record(&mut self, id: IdPrefix, counts: MissingCounts) {
        let position = self.distinct_counts.iter().position(|it| *it == counts);
        if let Ok(index) = u8::try_from(position.unwrap_or(self.distinct_counts.len())) {
            (self.distinct_counts).extend(position.is_none().then_some(counts));
            self.count_indexes.insert(id, index);
        }
    }
}

/// The most recently used filter comes first.
#[derive(Default)]
pub(super) struct FilterCache(VecDeque<(Filter, RejectedRecords)>);

impl FilterCache {
    /// Also makes `filter` the most recently used one.
    pub fn get_rejected_records(&mut self, filter: &Filter) -> &RejectedRecords {
        let index = self.0.iter().position(|(cached, _)| cached == filter);
        let entry = index.and_then(|index| self.0.remove(index));
        self.0.truncate(MAX_FILTER_COUNT - 1);
        (self.0).push_front(entry.unwrap_or_else(|| (filter.clone(), Default::default())));
        &self.0[0].1
    }

    /// Evicts other filters to make room for `records`, and omits those that still do not fit.
    pub fn insert_records(&mut self, filter: &Filter, mut records: Vec<(IdPrefix, MissingCounts)>) {
        self.get_rejected_records(filter);
        while self.0.len() > 1 && self.count_records() + records.len() > MAX_RECORD_COUNT {
            self.0.pop_back();
        }
        records.truncate(MAX_RECORD_COUNT - self.count_records());
        for (id, counts) in records {
            self.0[0].1.insert_record(id, counts);
        }
    }

    fn count_records(&self) -> usize {
        (self.0.iter().map(|(_, it)| it.count_indexes.len())).sum()
    }
}

#[test]
fn full_cache_evicts_the_least_recently_used_filter_and_keeps_its_limit() {
    let filters = ["a=1", "a=2", "a=3"].map(|equality| {
        let options = lumen_query::FilterOptions {
            equalities: vec![equality.into()],
            ..Default::default()
        };
        options.build_filter().unwrap().unwrap()
    });
    let create_records = |count| {
        Vec::from_iter((0..count).map(|id| (IdPrefix::from_u128(id as u128), Default::default())))
    };
    let mut cache = FilterCache::default();
    let count_records = |cache: &mut FilterCache| {
        (filters.each_ref()).map(|filter| cache.get_rejected_records(filter).count_indexes.len())
    };
    cache.insert_records(&filters[0], create_records(5));
    cache.insert_records(&filters[1], create_records(7));
    cache.get_rejected_records(&filters[0]);
    cache.insert_records(&filters[2], create_records(MAX_RECORD_COUNT - 5));
    assert_eq!(count_records(&mut cache), [5, 0, MAX_RECORD_COUNT - 5]);
    cache.insert_records(&filters[1], create_records(MAX_RECORD_COUNT + 1));
    assert_eq!(count_records(&mut cache), [0, MAX_RECORD_COUNT, 0]);
}
