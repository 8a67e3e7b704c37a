//! The description of a range without a quorum.

use std::collections::BTreeSet;

use lumen_core::{AddressRange, PeerId};
use lumen_quorum::Tally;
use serde::{Deserialize, Serialize};

/// A range in which no write is saved, and no absence is confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MissingQuorum {
    /// The addresses.
    pub range: AddressRange,
    /// The machines of the voters that gave no vote. Empty if no reachable holder knows the voters.
    pub missing_machines: Vec<String>,
    /// Those of them that are online, but have lost their votes with records of their disks.
    pub damaged_machines: Vec<String>,
    /// The offline peers that held the range under a release without voters, if it has had no voters since.
    /// Only the coverage and a recovery list them.
    pub missing_holders: Vec<PeerId>,
}

impl MissingQuorum {
    /// The undecided ranges of `tally`.
    pub(crate) fn list_from_tally(tally: &Tally) -> Vec<Self> {
        let mut missing_votes = tally.list_missing_votes();
        // A hint can name peers that were replaced long ago.
        missing_votes.retain(|(_, part)| !tally.histories().get(part.start()).is_empty());
        let describe_range = |range: AddressRange| {
            let list_machines = |is_damage_only: bool| {
                let voters = missing_votes.iter().filter(|(voter, part)| {
                    part.overlaps(range)
                        && (!is_damage_only || tally.has_lost_vote(voter, part.start()))
                });
                Vec::from_iter(BTreeSet::from_iter(
                    voters.map(|it| it.0.machine_id.to_string()),
                ))
            };
            Self {
                range,
                missing_machines: list_machines(false),
                damaged_machines: list_machines(true),
                missing_holders: Vec::new(),
            }
        };
        let ranges = tally.list_undecided_ranges().into_iter();
        ranges.map(describe_range).collect()
    }
}
