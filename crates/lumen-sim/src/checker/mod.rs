//! Checks the history of a simulated or real run against every promise.
//!
//! The checker recomputes hashes and signatures, takes machines, clocks and faults from the test,
//! and takes stored records from disk inspections. Slices and indexes are the only inputs that peers
//! report: a slice states what its peer must hold, and the slices together must cover the ring.
//! It knows nothing of voters, and imports no rule from the peer.

mod absence;
mod admission;
mod availability;
mod catch_up;
mod convergence;
mod durability;
mod history;
mod inventory;
mod judged_peers;
mod leave;
mod listings;
mod reads;
mod recovery;
mod retractions;
mod timeline;
mod withdrawal;

use std::time::Duration;

pub use history::{
    Event, ListingScope, MachineName, Observation, ReadOutcome, WriteOutcome, read_history,
    write_history,
};
pub use inventory::{DiskInspector, Inventory};
pub use judged_peers::{JudgedPeers, PeerCounts};
use lumen_core::{PeerId, Timestamp};
pub use recovery::{FailureRate, RECOVERY_DEADLINE, SATURATED_RECOVERY_DEADLINE};
use retractions::Retractions;
pub(crate) use retractions::{UNMATCHED_RETRACTION_VERSION, convert_retraction};
use serde::Serialize;
use timeline::Timeline;
pub(crate) use timeline::{CONTACT_SAMPLING_INTERVAL, INDEX_SAMPLING_INTERVAL, RING_MERGE_TIME};

/// The time within which peers converge.
pub const CONVERGENCE_DEADLINE: Duration = Duration::from_secs(600);
/// The machines that hold a saved record, and the fewest that must cover each address.
pub const REQUIRED_MACHINE_COUNT: usize = 4;
const MAX_AGREEING_ROUND_BYTES: u64 = 16_000;

/// A predicate over a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Property {
    /// P1: a saved record is fsynced on 4 machines and survives.
    Durability,
    /// P2: every online peer gets every saved record of its slice within 10 minutes.
    Convergence,
    /// P3: no forged record is accepted or returned, and no saved record is reported as absent.
    Integrity,
    /// P4: exactly the records over 5 minutes in the future are refused.
    Admission,
    /// P5: a round between peers that agree costs under 16,000 bytes.
    RoundCost,
    /// P3: a range becomes `complete` only with every earlier saved record.
    CatchUp,
    /// A1 to A4: `pending` and `unavailable` are rare and end, and no peer fails by itself.
    Availability,
    /// Every address ends with holders on at least 4 machines.
    Coverage,
    /// The history has the events without which the other predicates would hold vacuously.
    Completeness,
    /// P3: a listing or an export has every saved record outside the ranges that it names.
    Listing,
    /// `leave` succeeds only once 4 other machines have every record of the peer.
    Leave,
    /// Only its author withdraws a record, which then leaves every disk for good.
    Retraction,
}

/// A failed predicate.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// The predicate.
    pub property: Property,
    /// The time of the offending event.
    pub time: Timestamp,
    /// The peers, records and values involved.
    pub message: String,
}

/// The verdict on a history, and how much it exercised.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// Empty if the run passes.
    pub violations: Vec<Violation>,
    /// Omits Durability: only the producer of `SaveInspected` knows which disks it could read.
    pub judged_peers: JudgedPeers,
    /// From `LoadEnded` until the last peer that stayed online was first seen with all its records.
    pub convergence_time: Option<Duration>,
    /// Whether a partition healed at most a second before `LoadEnded`.
    pub has_final_heal: bool,
    /// Records reported as saved.
    pub saved_record_count: u64,
    /// Writes whose author reached 3 other machines with room.
    pub replicable_write_count: u64,
    /// Those of them that failed, or listed fewer replicas at their timeout.
    pub underreplicated_write_count: u64,
    /// Reads that returned a record.
    pub found_read_count: u64,
    /// Reads that confirmed an absence.
    pub not_found_read_count: u64,
    /// Reads that returned retractions.
    pub withdrawn_read_count: u64,
    /// Reads without any such result.
    pub unavailable_read_count: u64,
    /// Misses of saved records after `lumen recover` gave them up, or too many disks were reverted.
    pub unjudged_miss_count: u64,
    /// The misses under churn alone.
    pub churn_misses: FailureRate,
    /// The writes under churn alone.
    pub churn_writes: FailureRate,
    /// Responses to listings.
    pub listing_count: u64,
    /// Those of them that named an uncovered range.
    pub uncovered_listing_count: u64,
    /// Whether an operator ran `lumen recover`.
    pub has_recovery: bool,
    /// Successful calls of `leave`.
    pub leave_count: u64,
    /// Inspected deletions of saved records.
    pub deletion_count: u64,
    /// Inspections of a range at the moment when it became `complete`.
    pub catch_up_count: u64,
    /// The cost of the most expensive round that moved no record.
    pub max_agreeing_round_bytes: u64,
}

impl Report {
    fn add_case(&mut self, property: Property, peer_id: PeerId, is_judged: bool) {
        self.judged_peers.add_case(property, peer_id, is_judged);
    }

    fn add_violation(&mut self, property: Property, time: Timestamp, message: String) {
        self.violations.push(Violation {
            property,
            time,
            message,
        });
    }
}

/// Checks `events`, which may be in any order, against every [`Property`].
pub fn check_history(events: &[Event]) -> Report {
    let retractions = Retractions::from_events(events);
    let substituted_events = retractions.substitute_targets(events);
    let mut timeline = Timeline::from_events(&substituted_events);
    timeline.retractions = retractions;
    let mut report = Report {
        saved_record_count: timeline.get_saved_records().count() as u64,
        has_recovery: !timeline.recoveries.is_empty(),
        ..Report::default()
    };
    let predicates = [
        check_completeness,
        durability::check_acknowledgements,
        durability::check_inspections,
        durability::check_pending_inspections,
        durability::check_survival,
        withdrawal::check_confirmations,
        withdrawal::check_withdrawals,
        convergence::check_convergence,
        convergence::check_coverage,
        catch_up::check_catch_ups,
        catch_up::check_retention,
        reads::check_reads,
        listings::check_listings,
        leave::check_departures,
        admission::check_write_outcomes,
        admission::check_stored_records,
        check_round_costs,
        availability::check_replication,
        availability::check_timely_saves,
        availability::check_final_writes,
        availability::check_final_reads,
        availability::check_peer_failures,
        recovery::check_misses,
        recovery::check_writes,
        recovery::check_pending_writes,
        recovery::check_partial_chunks,
        recovery::check_recoveries,
    ];
    for predicate in predicates {
        predicate(&timeline, &mut report);
    }
    retractions::check_retractions(events, &timeline, &mut report);
    report
}

fn check_completeness(timeline: &Timeline, report: &mut Report) {
    let (Some(load_ended_at), 1..) = (timeline.load_ended_at, report.saved_record_count) else {
        let message = "the history lacks a load_ended event or a saved write".into();
        return report.add_violation(Property::Completeness, Timestamp::default(), message);
    };
    for (peer_id, peer) in &timeline.peers {
        if peer.is_online_at_end()
            && peer
                .inventories
                .last()
                .is_none_or(|(time, _)| *time < load_ended_at)
        {
            let message = format!("the disk of online peer {peer_id:?} has no final inspection");
            report.add_violation(Property::Completeness, load_ended_at, message);
        }
    }
}

fn check_round_costs(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        let Observation::Round {
            peer_id,
            record_count,
            byte_count,
        } = event.observation
        else {
            continue;
        };
        report.add_case(Property::RoundCost, peer_id, record_count == 0);
        if record_count == 0 {
            report.max_agreeing_round_bytes = report.max_agreeing_round_bytes.max(byte_count);
            if byte_count >= MAX_AGREEING_ROUND_BYTES {
                let message =
                    format!("a round of peer {peer_id:?} moved no record in {byte_count} bytes");
                report.add_violation(Property::RoundCost, event.time, message);
            }
        }
    }
    if report.max_agreeing_round_bytes == 0 {
        let message = "the history has no round between peers that agree".into();
        let time = timeline.load_ended_at.unwrap_or_default();
        report.add_violation(Property::RoundCost, time, message);
    }
}
