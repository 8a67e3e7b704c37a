//! Voter quorums. Each address has up to 9 voters, and a saved write is on a majority of them, so
//! any majority has every saved record.
//!
//! The crate has no I/O, clock or RNG. A [`VoterState`] issues a [`Ballot`] for each piece of work, a
//! [`Tally`] counts the ballots of one operation, and an [`Attempt`] changes the voters.
//! docs/quorums.md has the proof.

mod attempt;
mod ballot;
mod configuration;
mod encoding;
mod history;
mod ledger;
mod lineage;
mod migration;
mod origins;
mod selection;
mod tally;
mod voter_state;

pub use attempt::{Attempt, Probe, ProbeReply};
pub use ballot::{Ballot, KnownHistories};
pub use configuration::{Configuration, Epoch, Incarnation, MAX_VOTER_COUNT, StoreId, Voter};
pub use history::{Branch, HistoryMap, VoterHistory};
pub use ledger::Ledger;
pub use lineage::Lineage;
pub use migration::LedgerV1;
pub use selection::{
    Candidate, Fitness, MIN_VOTER_COUNT, RESILIENT_VOTER_COUNT, choose_voters, rate_seniority,
};
pub use tally::{BallotIndex, Rule, Tally};
pub use voter_state::{OpenBallot, VoterState};
