//! Listings that omit, repeat or invent records.

use lumen_core::{AddressRange, IdPrefix, RecordId, SecretKey};
use lumen_sim::checker::{ListingScope, Observation, Property};

use super::history::{History, SAVE_SECONDS, get_peer_id, get_time};

pub const WHOLE_RING: ListingScope = ListingScope {
    first_id: IdPrefix([0; 16]),
    end_id: None,
    since: None,
    until: None,
    author: None,
    payload_prefix: String::new(),
    known_ids: Vec::new(),
};

impl History {
    /// A listing through peer 9, `age_seconds` after the save.
    pub fn add_listing(
        self,
        age_seconds: i64,
        scope: &ListingScope,
        ids: &[RecordId],
        uncovered_ranges: &[AddressRange],
    ) -> Self {
        let observation = Observation::Listing {
            peer_id: get_peer_id(9),
            started_at: get_time(SAVE_SECONDS + age_seconds),
            scope: scope.clone(),
            ids: ids.into(),
            uncovered_ranges: uncovered_ranges.into(),
        };
        self.add_event(SAVE_SECONDS + age_seconds, observation)
    }
}

#[test]
fn listing_has_each_earlier_record_or_names_its_range() {
    let id = History::new().record.id();
    let range = AddressRange::new(id.address(), 1);
    for age_seconds in [1, 900] {
        let list = |ids, ranges| History::new().add_listing(age_seconds, &WHOLE_RING, ids, ranges);
        list(std::slice::from_ref(&id), &[]).assert_violations(&[]);
        list(&[], std::slice::from_ref(&range)).assert_violations(&[]);
        list(&[], &[]).assert_violations(&[Property::Listing]);
        list(&[], &[range.complement()]).assert_violations(&[Property::Listing]);
    }
    (History::new().add_listing(-1, &WHOLE_RING, &[], &[])).assert_violations(&[]);
}

#[test]
fn listing_has_exactly_the_records_in_its_scope() {
    let record = History::new().record;
    let (id, timestamp) = (record.id(), record.timestamp());
    let (next_id, next_second) = (
        IdPrefix::from_u128(id.prefix().to_u128() + 1),
        get_time(SAVE_SECONDS + 1),
    );
    let other_author = SecretKey::from_bytes([2; 32]).public_key();
    let scopes = [
        (
            ListingScope {
                first_id: id.prefix(),
                end_id: Some(next_id),
                ..WHOLE_RING
            },
            true,
        ),
        (
            ListingScope {
                first_id: next_id,
                ..WHOLE_RING
            },
            false,
        ),
        (
            ListingScope {
                end_id: Some(id.prefix()),
                ..WHOLE_RING
            },
            false,
        ),
        (
            ListingScope {
                since: Some(timestamp),
                until: Some(next_second),
                ..WHOLE_RING
            },
            true,
        ),
        (
            ListingScope {
                since: Some(next_second),
                ..WHOLE_RING
            },
            false,
        ),
        (
            ListingScope {
                until: Some(timestamp),
                ..WHOLE_RING
            },
            false,
        ),
        (
            ListingScope {
                author: Some(record.author()),
                ..WHOLE_RING
            },
            true,
        ),
        (
            ListingScope {
                author: Some(other_author),
                ..WHOLE_RING
            },
            false,
        ),
    ];
    let filter_scopes = [("pay", true), ("load", false)].map(|(prefix, is_included)| {
        let payload_prefix = prefix.into();
        (
            ListingScope {
                payload_prefix,
                ..WHOLE_RING
            },
            is_included,
        )
    });
    let incremental_scopes = [(next_id, true), (id.prefix(), false)].map(|(id, is_included)| {
        let known_ids = vec![id];
        (
            ListingScope {
                known_ids,
                ..WHOLE_RING
            },
            is_included,
        )
    });
    for (scope, is_included) in [&scopes[..], &filter_scopes, &incremental_scopes].concat() {
        let fails = |ids| {
            History::new()
                .add_listing(1, &scope, ids, &[])
                .has_violation(Property::Listing)
        };
        assert_eq!(fails(&[]), is_included, "{scope:?}");
        assert_eq!(fails(std::slice::from_ref(&id)), !is_included, "{scope:?}");
    }
}

#[test]
fn repeated_or_unknown_record_fails() {
    let id = History::new().record.id();
    for ids in [[id, id], [id, RecordId([255; 32])]] {
        (History::new().add_listing(1, &WHOLE_RING, &ids, &[]))
            .assert_violations(&[Property::Listing]);
    }
}
