//! Replaces the holders that the initiator of a check already knows by one byte each.
//!
//! Peers that stopped together have nearly equal holder sets of several kilobytes, and each of them
//! checks all the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use lumen_completeness::{Claim, Holder};
use lumen_core::AddressRange;
use serde::{Deserialize, Serialize};

use super::SyncError;

/// The tags of this many holders fit the first datagram of a request.
const MAX_KNOWN_COUNT: usize = 112;
/// Stands for the next holder that the claim itself lists.
const LISTED_HOLDER_INDEX: u8 = u8::MAX;
/// Bounds the memory to which one response expands.
const MAX_INDEX_COUNT: usize = 4096;

type Claims = [(AddressRange, Claim)];

/// The holders in the initiator's own claims. Only their tags are sent.
#[derive(Default, Serialize, Deserialize)]
pub struct KnownHolders {
    tags: Vec<[u8; 8]>,
    #[serde(skip)]
    holders: Vec<Holder>,
}

impl KnownHolders {
    pub(super) fn from_claims(claims: &Claims) -> Self {
        let holders = claims.iter().flat_map(|(_, it)| &it.last_holders.holders);
        let holders = BTreeMap::from_iter(holders.map(|it| (compute_tag(it), it.clone())));
        let (tags, holders) = holders.into_iter().take(MAX_KNOWN_COUNT).unzip();
        Self { tags, holders }
    }

    /// Removes the known holders from a prefix of `claims`. Returns, for each claim of that prefix,
    /// one index per original holder.
    pub(super) fn remove_holders(&self, claims: &mut Claims) -> Vec<Vec<u8>> {
        let tags = &self.tags[..self.tags.len().min(MAX_KNOWN_COUNT)];
        let (mut index_lists, mut index_count) = (Vec::new(), 0);
        for (_, claim) in claims {
            index_count += claim.last_holders.holders.len();
            if tags.is_empty() || index_count > MAX_INDEX_COUNT {
                break;
            }
            let mut indices = Vec::new();
            let holders = &mut Arc::make_mut(&mut claim.last_holders).holders;
            holders.retain(|holder| {
                let index = tags.binary_search(&compute_tag(holder));
                indices.push(index.map_or(LISTED_HOLDER_INDEX, |index| index as u8));
                index.is_err()
            });
            index_lists.push(indices);
        }
        index_lists
    }

    /// The inverse of [`Self::remove_holders`], on the initiator.
    pub(super) fn restore_holders(
        &self,
        claims: &mut Claims,
        index_lists: &[Vec<u8>],
    ) -> Result<(), SyncError> {
        if index_lists.iter().map(Vec::len).sum::<usize>() > MAX_INDEX_COUNT {
            return Err(SyncError::from_violation("too many holder indices"));
        }
        for ((_, claim), indices) in claims.iter_mut().zip(index_lists) {
            let holders = &mut Arc::make_mut(&mut claim.last_holders).holders;
            let mut listed = std::mem::take(holders).into_iter();
            let find_holder = |&index: &u8| match index {
                LISTED_HOLDER_INDEX => listed.next(),
                _ => self.holders.get(usize::from(index)).cloned(),
            };
            *holders = (indices.iter().map(find_holder).collect::<Option<_>>())
                .ok_or_else(|| SyncError::from_violation("a holder index is out of range"))?;
        }
        Ok(())
    }
}

fn compute_tag(holder: &Holder) -> [u8; 8] {
    let mut tag = [0; 8];
    blake3::Hasher::new()
        .update(&holder.peer_id.0)
        .update(&holder.range.start().to_le_bytes())
        .update(&holder.range.length().to_le_bytes())
        .update(holder.machine_id.as_bytes())
        .finalize_xof()
        .fill(&mut tag);
    tag
}

#[cfg(test)]
mod tests {
    use lumen_completeness::HolderSet;
    use lumen_core::{PeerId, Timestamp};
    use lumen_net::{decode_message, encode_message};

    use super::*;

    /// Each holder is a peer number and the length of its range.
    fn create_claims(holders: impl Iterator<Item = (u8, u64)>) -> Vec<(AddressRange, Claim)> {
        let holders = holders.map(|(number, length)| Holder {
            peer_id: PeerId([number; 32]),
            machine_id: "machine".into(),
            range: AddressRange::new(0, length),
        });
        let holder_set = HolderSet::new(Timestamp(0), holders.collect());
        let claim = Claim::from_holder_set(holder_set.into(), Arc::default());
        vec![(AddressRange::FULL, claim); 2]
    }

    #[test]
    fn claims_are_restored_in_order_and_list_only_unknown_holders() {
        let known = KnownHolders::from_claims(&create_claims((0..100).map(|number| (number, 5))));
        let received: KnownHolders = decode_message(&encode_message(&known).unwrap()).unwrap();
        let original = create_claims((50..105).rev().map(|it| (it, 5 + u64::from(it == 70))));
        let mut claims = original.clone();
        let index_lists = received.remove_holders(&mut claims);
        assert_eq!(claims[1].1.last_holders.holders.len(), 6);
        known.restore_holders(&mut claims, &index_lists).unwrap();
        assert_eq!(claims, original);
    }

    #[test]
    fn index_without_a_holder_is_refused() {
        let mut claims = create_claims([(1, 5)].into_iter());
        let known = KnownHolders::from_claims(&claims);
        for indices in [vec![1], vec![u8::MAX; 2], vec![0; MAX_INDEX_COUNT + 1]] {
            assert!(known.restore_holders(&mut claims, &[indices]).is_err());
        }
    }
}
