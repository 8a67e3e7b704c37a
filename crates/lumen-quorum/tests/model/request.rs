//! One request, from its sending to its reply. Any other action can come between two stages.

use lumen_core::AddressRange;
use lumen_quorum::{Ballot, Epoch, HistoryMap, KnownHistories, OpenBallot};

use crate::process::{Process, RecordSet, get_records_in};

#[derive(Clone, Hash)]
pub enum Work {
    /// A write, or a spread round.
    Store(RecordSet),
    /// A read, or a collect round.
    Scan,
    Probe(Epoch),
    LineageProbe,
    AcceptRecovery(HistoryMap),
}

#[derive(Clone, Default, Hash)]
pub struct Reply {
    pub ballot: Ballot,
    pub records: RecordSet,
    pub used_epoch: Epoch,
    pub is_refusal: bool,
}

#[derive(Clone, Hash)]
pub enum Stage {
    Sent,
    Merged,
    Opened(OpenBallot),
    /// With the records that a scan has found; `None` if the work has failed.
    Worked(OpenBallot, Option<RecordSet>),
    /// The reply waits until the ledger is stored.
    Answered(Reply),
    Replied(Reply),
}

#[derive(Clone, Hash)]
pub struct Request {
    pub operation_id: usize,
    pub phase_index: usize,
    pub process_index: usize,
    pub range: AddressRange,
    /// What the voter merges first.
    pub histories: HistoryMap,
    pub known: KnownHistories,
    pub work: Work,
    pub stage: Stage,
}

impl Request {
    /// Whether a restart of the voter ends the request.
    pub fn is_in_process(&self) -> bool {
        !matches!(self.stage, Stage::Sent | Stage::Replied(_))
    }

    /// Makes the voter refuse a record, or fail to read one.
    pub fn fail_work(&mut self) {
        if let Stage::Opened(open) = &self.stage {
            self.stage = Stage::Worked(open.clone(), None);
        }
    }

    /// Performs the next stage at `process`. Returns the reply once it arrives.
    pub fn advance_stage(&mut self, process: &mut Process) -> Option<Reply> {
        let ranges = [self.range];
        self.stage = match (std::mem::replace(&mut self.stage, Stage::Sent), &self.work) {
            (Stage::Sent, _) => {
                process.state.merge_histories(&self.histories);
                self.histories = HistoryMap::default();
                Stage::Merged
            }
            (Stage::Merged, Work::Probe(epoch)) => Stage::Answered(Reply {
                used_epoch: process.state.reserve_epoch(&ranges, *epoch),
                ..Reply::default()
            }),
            (Stage::Merged, Work::LineageProbe) => Stage::Answered(Reply::default()),
            (Stage::Merged, Work::AcceptRecovery(proposals)) => Stage::Answered(Reply {
                is_refusal: !process.state.accept_recovery(proposals),
                ..Reply::default()
            }),
            (Stage::Merged, _) => Stage::Opened(process.state.open_ballot(&ranges)),
            (Stage::Opened(open), Work::Store(records)) => {
                process.store_records(*records);
                Stage::Worked(open, Some(0))
            }
            (Stage::Opened(open), _) => {
                let records = process.disk.records & get_records_in(self.range);
                Stage::Worked(open, Some(records))
            }
            (Stage::Worked(open, records), _) => {
                let mut ballot = process.state.close_ballot(&open, &self.known);
                ballot.withhold_votes(records.is_none().then_some(self.range));
                Stage::Replied(Reply {
                    ballot,
                    records: records.unwrap_or(0),
                    ..Reply::default()
                })
            }
            (Stage::Answered(mut reply), work) => {
                process.store_ledger();
                let open = process.state.open_ballot(&ranges);
                reply.ballot = process.state.close_ballot(&open, &self.known);
                if let Work::LineageProbe = work {
                    (process.state).attach_dormant_histories(&mut reply.ballot, &ranges);
                }
                Stage::Replied(reply)
            }
            (Stage::Replied(reply), _) => return Some(reply),
        };
        None
    }
}
