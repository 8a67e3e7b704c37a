//! The serialized form of histories. Adjacent ranges share most voters, so each is listed once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lumen_core::AddressRange;
use serde::{Deserialize, Serialize};

use crate::{
    Branch, Configuration, Epoch, HistoryMap, Lineage, MAX_VOTER_COUNT, Voter, VoterHistory,
};

/// Bounds what one message can make its receiver hash and store per history.
pub(crate) const MAX_CONFIGURATION_COUNT: usize = 256;
/// A history's digest covers a machine ID once per configuration.
const MAX_MACHINE_ID_BYTES: usize = 255;
/// Leaves room for every later epoch.
pub(crate) const MAX_EPOCH: Epoch = 1 << 62;

/// The encoded histories are inconsistent or exceed a limit.
#[derive(Debug, thiserror::Error)]
#[error("invalid voter history: {0}")]
pub(crate) struct InvalidHistory(&'static str);

/// The epoch, and indices into [`EncodedHistories::voters`].
pub(crate) type EncodedConfiguration = (Epoch, Vec<u32>);
/// The lineage, the installed configuration, the proposed ones and the replaced lineages.
type EncodedBranch = (
    Lineage,
    Option<EncodedConfiguration>,
    Vec<EncodedConfiguration>,
    BTreeSet<u64>,
);

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedHistories {
    voters: Vec<Voter>,
    histories: Vec<Vec<EncodedBranch>>,
}

/// Histories that serialize as [`EncodedHistories`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "EncodedHistories", try_from = "EncodedHistories")]
pub(crate) struct HistoryList(pub Box<[VoterHistory]>);

impl From<HistoryList> for EncodedHistories {
    fn from(list: HistoryList) -> Self {
        let (mut voters, mut indices) = (Vec::new(), BTreeMap::<Voter, u32>::new());
        let mut encode_voter = |voter: &Voter| {
            *indices.entry(voter.clone()).or_insert_with(|| {
                voters.push(voter.clone());
                voters.len() as u32 - 1
            })
        };
        let mut encode_configuration = |it: &Arc<Configuration>| -> EncodedConfiguration {
            (
                it.epoch(),
                it.voters().iter().map(&mut encode_voter).collect(),
            )
        };
        let mut encode_branch = |(lineage, branch): (&Lineage, &Branch)| -> EncodedBranch {
            let installed = branch.installed.as_ref().map(&mut encode_configuration);
            let proposed = branch.proposed.iter().map(&mut encode_configuration);
            (
                *lineage,
                installed,
                proposed.collect(),
                branch.replaced_ids.clone(),
            )
        };
        let histories = (list.0.iter())
            .map(|history| history.branches().iter().map(&mut encode_branch).collect())
            .collect();
        Self { voters, histories }
    }
}

impl TryFrom<EncodedHistories> for HistoryList {
    type Error = InvalidHistory;

    fn try_from(encoded: EncodedHistories) -> Result<Self, InvalidHistory> {
        if (encoded.voters.iter()).any(|it| it.machine_id.len() > MAX_MACHINE_ID_BYTES) {
            return Err(InvalidHistory("a machine ID is too long"));
        }
        let histories = encoded.histories.iter();
        let histories = histories.map(|branches| decode_history(&encoded.voters, branches));
        histories.collect::<Result<_, _>>().map(Self)
    }
}

pub(crate) fn decode_history(
    voters: &[Voter],
    branches: &[EncodedBranch],
) -> Result<VoterHistory, InvalidHistory> {
    let configuration_count: usize = branches.iter().map(|it| 1 + it.2.len()).sum();
    if configuration_count > MAX_CONFIGURATION_COUNT {
        return Err(InvalidHistory("too many configurations"));
    }
    let decode = |encoded| decode_configuration(voters, encoded);
    (branches.iter())
        .map(|(lineage, installed, proposed, replaced_ids)| {
            let is_origin = !lineage.is_recovery() && *lineage != Lineage::FOUNDING;
            if installed.is_none() && proposed.is_empty() && replaced_ids.is_empty() && !is_origin {
                return Err(InvalidHistory("a lineage has no configuration"));
            }
            let branch = Branch {
                installed: installed.as_ref().map(decode).transpose()?,
                proposed: proposed.iter().map(decode).collect::<Result<_, _>>()?,
                replaced_ids: replaced_ids.clone(),
            };
            Ok((*lineage, branch))
        })
        .collect()
}

fn decode_configuration(
    voters: &[Voter],
    (epoch, indices): &EncodedConfiguration,
) -> Result<Arc<Configuration>, InvalidHistory> {
    if !(1..=MAX_VOTER_COUNT).contains(&indices.len()) || *epoch > MAX_EPOCH {
        return Err(InvalidHistory(
            "the voter count or the epoch is out of range",
        ));
    }
    let named = indices.iter().map(|&it| voters.get(it as usize).cloned());
    let named = named.collect::<Option<_>>();
    let named = named.ok_or(InvalidHistory("a voter index is out of range"))?;
    Ok(Configuration::new(*epoch, named))
}

/// The ranges, and the history of each.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedHistoryMap(Vec<AddressRange>, HistoryList);

impl From<HistoryMap> for EncodedHistoryMap {
    fn from(map: HistoryMap) -> Self {
        let (ranges, histories): (_, Vec<_>) =
            map.iter().map(|(range, it)| (range, it.clone())).unzip();
        Self(ranges, HistoryList(histories.into()))
    }
}

impl TryFrom<EncodedHistoryMap> for HistoryMap {
    type Error = InvalidHistory;

    fn try_from(
        EncodedHistoryMap(ranges, list): EncodedHistoryMap,
    ) -> Result<Self, InvalidHistory> {
        match ranges.len() == list.0.len() {
            true => Ok(ranges.into_iter().zip(list.0).collect()),
            false => Err(InvalidHistory("the ranges and histories differ in number")),
        }
    }
}
