//! Reads versions 2 to 4 of `slice.state`. Postcard encodes a struct like the tuple of its fields.

use std::collections::BTreeSet;

use lumen_core::ranges::split_at_boundaries;
use lumen_core::{AddressRange, PeerId, RingMap, Timestamp};
use lumen_store::{StateFiles, StoreError};
use serde::de::DeserializeOwned;

use super::persisted_state::{LastHolders, PersistedState, STATE_FILE, Sizing};
use crate::placement::{Sizer, measure_length_through};

/// The length, the bytes per address and the timers.
type EarlierSizing = (u64, f64, Sizer);
/// The peer, its machine and its addresses.
type Holder = (PeerId, String, AddressRange);
type LegacyPeriod = (Timestamp, Timestamp);
/// The time and the holders.
type HolderSetV2 = (Timestamp, Vec<Holder>);
type HolderSetV4 = (HolderSetV2, Option<Timestamp>, Option<LegacyPeriod>);
/// When the store was last complete, the outages, the last holders and the departed ones.
type ClaimStart<HolderSet> = (Timestamp, Vec<LegacyPeriod>, HolderSet, Vec<PeerId>);
type ClaimV4 = (
    ClaimStart<HolderSetV4>,
    bool,
    // The open claims.
    Vec<(Vec<LegacyPeriod>, HolderSetV4)>,
    Vec<(Holder, Timestamp)>,
    // The second field has the `partial` holders that saved records during an outage.
    (Vec<LegacyPeriod>, Vec<HolderSetV4>, Option<HolderSetV4>),
    [Option<Timestamp>; 2],
    Vec<Holder>,
    Vec<(PeerId, Timestamp)>,
);

/// What every earlier version stores about a range.
struct LegacyClaim {
    /// [`Timestamp::MIN`] if the store has never been complete.
    stored_through: Timestamp,
    holder_set: HolderSetV2,
    /// The holders that left before `holder_set` was recorded. They may have run again since.
    departed_ids: Vec<PeerId>,
}

/// Blocks. `version` is 2, 3 or 4.
pub(super) fn read_earlier_version(
    files: &StateFiles,
    version: u16,
    own_id: PeerId,
) -> Result<Option<PersistedState>, StoreError> {
    let create_claim = |stored_through, holder_set, departed_ids| LegacyClaim {
        stored_through,
        holder_set,
        departed_ids,
    };
    match version {
        2 => read_claims(files, version, own_id, |set: HolderSetV2| {
            create_claim(set.0, set, Vec::new())
        }),
        3 => read_claims(files, version, own_id, |claim: ClaimStart<HolderSetV2>| {
            create_claim(claim.0, claim.2, claim.3)
        }),
        _ => read_claims(files, version, own_id, |claim: ClaimV4| {
            let ((stored_through, _, (set, ..), departed_ids), ..) = claim;
            create_claim(stored_through, set, departed_ids)
        }),
    }
}

/// Every version begins with the sizing and the claims. Nothing after them is needed.
fn read_claims<StoredClaim: DeserializeOwned + Clone + Eq>(
    files: &StateFiles,
    version: u16,
    own_id: PeerId,
    convert_claim: impl Fn(StoredClaim) -> LegacyClaim,
) -> Result<Option<PersistedState>, StoreError> {
    let stored: Option<(EarlierSizing, RingMap<StoredClaim>)> =
        files.read_value(STATE_FILE, version)?;
    Ok(stored.map(|(sizing, claims)| {
        let claims = claims.iter_range(AddressRange::FULL);
        let claims = claims.map(|(range, claim)| (range, convert_claim(claim.clone())));
        convert_state(sizing, claims, own_id)
    }))
}

fn convert_state(
    (length, bytes_per_address, sizer): EarlierSizing,
    claims: impl Iterator<Item = (AddressRange, LegacyClaim)>,
    own_id: PeerId,
) -> PersistedState {
    let (mut last_holders, mut all_ids, mut stored_length) =
        (RingMap::default(), BTreeSet::new(), 0);
    let position = own_id.position();
    for (range, claim) in claims {
        let (recorded_at, holders) = claim.holder_set;
        all_ids.extend(holders.iter().map(|(peer_id, ..)| *peer_id));
        all_ids.extend(&claim.departed_ids);
        if claim.stored_through > Timestamp::MIN {
            stored_length = (range.intersect(AddressRange::new(position, length)))
                .map(|part| measure_length_through(position, part))
                .fold(stored_length, u64::max);
        }
        for part in split_at_boundaries(range, holders.iter().map(|(.., held)| *held)) {
            let holders = holders.iter().filter(|(.., held)| held.overlaps(part));
            let mut peer_ids = BTreeSet::from_iter(holders.map(|(id, ..)| *id));
            peer_ids.extend(claim.departed_ids.iter().chain([&own_id]));
            let holders = LastHolders {
                recorded_at,
                peer_ids: Vec::from_iter(peer_ids),
            };
            last_holders.insert(part, holders);
        }
    }
    PersistedState {
        sizing: Sizing {
            length,
            stored_length,
            bytes_per_address,
            sizer,
        },
        is_lone_founder: all_ids == BTreeSet::from([own_id]),
        last_holders,
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use lumen_core::{RING_LENGTH, SecretKey};
    use lumen_store::OsFileSystem;

    use super::*;

    fn open_files(relative_path: &str) -> StateFiles {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path);
        StateFiles::new(OsFileSystem::open_without_lock(&directory).unwrap())
    }

    #[test]
    fn released_data_directories_keep_their_slices_and_last_holders() {
        for (name, version, holder_count, recorded_at) in [
            ("release-0.1.0", 2, 5, 1_799_387_173_340_939),
            ("release-0.1.0-import-formats", 2, 1, 1_799_432_807_132_130),
            ("release-0.2.0", 3, 5, 1_799_455_132_297_558),
            ("after-release-0.2.0", 4, 7, 1_799_522_611_143_458),
        ] {
            let files = open_files(&format!("../lumen/tests/data/{name}"));
            let seed = files.read_value("peer-key", 1).unwrap().unwrap();
            let own_id = SecretKey::from_bytes(seed).peer_id();
            let state = read_earlier_version(&files, version, own_id)
                .unwrap()
                .unwrap();
            let lengths = (state.sizing.length, state.sizing.stored_length);
            assert_eq!(lengths, (RING_LENGTH, RING_LENGTH), "{name}");
            assert_eq!(state.is_lone_founder, holder_count == 1, "{name}");
            let (range, holders) = state
                .last_holders
                .iter_range(AddressRange::FULL)
                .next()
                .unwrap();
            assert_eq!(
                (range, holders.recorded_at),
                (AddressRange::FULL, Timestamp(recorded_at))
            );
            assert_eq!(holders.peer_ids.len(), holder_count, "{name}");
            assert!(holders.peer_ids.contains(&own_id), "{name}");
        }
    }

    /// The types of version 4 wrote this file, with a value in every field. The first quarter of the
    /// ring has an open claim, the second has `partial` holders, and the last eighth has no holder.
    /// Peer 9 has departed.
    #[test]
    fn every_claim_keeps_its_holders_and_those_that_departed() {
        let files = open_files("tests/data/open-claims");
        let state = read_earlier_version(&files, 4, PeerId([1; 32]))
            .unwrap()
            .unwrap();
        let create_holders = |time: i64, bytes: &[u8]| LastHolders {
            recorded_at: Timestamp(time),
            peer_ids: bytes.iter().map(|byte| PeerId([*byte; 32])).collect(),
        };
        let expected = RingMap::from_iter([
            (AddressRange::new(0, 2 << 30), create_holders(100, &[1, 9])),
            (
                AddressRange::new(2 << 30, 3 << 29),
                create_holders(200, &[1, 2, 9]),
            ),
            (
                AddressRange::new(7 << 29, 1 << 29),
                create_holders(200, &[1, 9]),
            ),
        ]);
        assert_eq!(state.last_holders, expected);
        assert_eq!(
            (state.sizing.length, state.sizing.bytes_per_address),
            (1000, 2.5)
        );
    }
}
