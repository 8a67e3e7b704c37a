//! Reads the ledger of 0.3.0, whose recoveries do not name the lineages that they replace.

use std::collections::{BTreeMap, BTreeSet};

use lumen_core::{AddressRange, IdPrefix, PeerId, Timestamp};
use serde::Deserialize;

use crate::configuration::FOUNDING_EPOCH;
use crate::encoding::{EncodedConfiguration, InvalidHistory, decode_history};
use crate::ledger::EpochMap;
use crate::{Branch, Epoch, HistoryMap, Ledger, Lineage, StoreId, Voter, VoterHistory};

type EncodedBranchV1 = (
    Lineage,
    Option<EncodedConfiguration>,
    Vec<EncodedConfiguration>,
);

/// The ranges, the voters, and the history of each range.
#[derive(Deserialize)]
struct EncodedHistoryMapV1(Vec<AddressRange>, Vec<Voter>, Vec<Vec<EncodedBranchV1>>);

#[derive(Deserialize)]
#[serde(try_from = "EncodedHistoryMapV1")]
struct HistoryMapV1(HistoryMap);

/// The content of `voters.state` in format version 1.
#[derive(Deserialize)]
pub struct LedgerV1 {
    peer_id: PeerId,
    store_id: StoreId,
    histories: HistoryMapV1,
    dormant_histories: HistoryMapV1,
    former_origins: HistoryMapV1,
    vote_floors: EpochMap,
    lost_records: BTreeMap<IdPrefix, Epoch>,
    reserved_epochs: EpochMap,
    timestamp_bound: Timestamp,
}

/// Whether an operator has begun `lineage`. The upgrade from a release without voters has replaced nothing.
fn is_operator_recovery(lineage: &Lineage) -> bool {
    lineage.is_recovery() && lineage.origin_id != !lineage.id
}

impl TryFrom<EncodedHistoryMapV1> for HistoryMapV1 {
    type Error = InvalidHistory;

    fn try_from(
        EncodedHistoryMapV1(ranges, voters, histories): EncodedHistoryMapV1,
    ) -> Result<Self, InvalidHistory> {
        let convert_branch = |(lineage, mut installed, mut proposed): EncodedBranchV1| {
            // The founder's lineage has the origin as its ID, and an upgrade's has the complement.
            let replaced_ids = match (is_operator_recovery(&lineage), lineage.origin_id) {
                (false, _) => BTreeSet::new(),
                (true, 0) => BTreeSet::from([Lineage::FOUNDING.id]),
                (true, origin_id) => BTreeSet::from([origin_id, !origin_id]),
            };
            // A recovery's sole voter could have the founder's epoch, which would spare it the restart
            // discount. The named process has ended, so it loses no vote with epoch 0.
            for (epoch, indices) in installed.iter_mut().chain(&mut proposed) {
                if lineage.is_recovery() && *epoch == FOUNDING_EPOCH && indices.len() == 1 {
                    *epoch = 0;
                }
            }
            (lineage, installed, proposed, replaced_ids)
        };
        let convert_entry = |(range, branches): (AddressRange, Vec<EncodedBranchV1>)| {
            let branches = Vec::from_iter(branches.into_iter().map(convert_branch));
            Ok((range, decode_history(&voters, &branches)?))
        };
        let entries = ranges.into_iter().zip(histories).map(convert_entry);
        entries.collect::<Result<_, _>>().map(Self)
    }
}

impl From<LedgerV1> for Ledger {
    /// Keeps the store ID, and with it all votes. An installed, active recovery replaces the dormant lineages.
    /// Without one, an installed recovery was dormant under the voters that it had replaced, and becomes active.
    fn from(old: LedgerV1) -> Self {
        let mut ledger = Self::new(old.peer_id, old.store_id);
        ledger.histories = old.histories.0;
        ledger.dormant_histories = old.dormant_histories.0;
        ledger.former_origins = old.former_origins.0;
        ledger.vote_floors = old.vote_floors;
        ledger.lost_records = old.lost_records;
        ledger.reserved_epochs = old.reserved_epochs;
        ledger.timestamp_bound = old.timestamp_bound;
        let is_successor = |(lineage, branch): &(Lineage, Branch)| {
            is_operator_recovery(lineage) && branch.installed.is_some()
        };
        for (range, active, dormant) in ledger.list_parts(AddressRange::FULL) {
            let name_dormant_lineages = |(lineage, mut branch): (Lineage, Branch)| {
                (branch.replaced_ids).extend(dormant.branches().keys().map(|it| it.id));
                (lineage, branch)
            };
            let successors = active.clone_branches().filter(is_successor);
            let successors = VoterHistory::from_iter(successors.map(name_dormant_lineages));
            ledger.histories.merge_history(range, &successors);
            if successors.is_empty() {
                for (lineage, _) in dormant.clone_branches().filter(is_successor) {
                    ledger.set_dormant(range, lineage, false);
                }
            }
        }
        ledger
    }
}
