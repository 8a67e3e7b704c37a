//! Asks a quorum of voters for the retractions of a record whose author and timestamp are known.
//!
//! A saved retraction is on a quorum, in either form, so this quorum has it too. Its votes say nothing
//! about the record itself, and therefore have a tally of their own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{AddressRange, PeerId, Record, RecordId, Subject, VerifiedRecord};
use lumen_quorum::{Ballot, KnownHistories, Rule, Tally};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::Reads;
use super::message::{ReadRequest, RetractionVote};
use super::record_holders::RecordHolders;
use super::request_group::RequestGroup;
use super::server::read_local_retractions;
use crate::holder_selection::get_saturation_margin;
use crate::ingest::verify_records;
use crate::membership::PeerRecord;

/// The search ends after this long without a response, or after the start of an epoch without neighbors.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct RetractionSearch<'a> {
    group: RequestGroup<'a>,
    subject: Subject,
    /// The matched forms of those with `subject`.
    retractions: Mutex<BTreeMap<RecordId, Record>>,
}

impl<'a> RetractionSearch<'a> {
    /// Starts with those of `retractions` that have `subject`.
    pub fn new(reads: &'a Reads, subject: Subject, retractions: Vec<Record>) -> Self {
        let search = Self {
            group: RequestGroup::new(reads, None),
            subject,
            retractions: Mutex::default(),
        };
        search.add_retractions(retractions);
        search
    }

    /// In ID order.
    pub fn into_retractions(self) -> Vec<Record> {
        self.retractions.into_inner().into_values().collect()
    }

    /// Returns whether a quorum has answered. `first_ballot` is that of a store without a retraction.
    pub async fn ask_quorum(
        &self,
        holders: &RecordHolders<'_>,
        first_ballot: Option<(PeerId, Ballot)>,
    ) -> bool {
        let (reads, id) = (self.group.reads, self.subject.0);
        let range = AddressRange::new(id.address(), 1);
        let mut tally = reads.services.voting.create_tally(Rule::Read, &[range]);
        if let Some((peer_id, ballot)) = first_ballot {
            tally.add_ballot(peer_id, &ballot);
        }
        let timeout = CONFIRMATION_TIMEOUT + get_saturation_margin(&reads.services);
        let ask = |voter: Arc<PeerRecord>, known| async move { self.ask_peer(&voter, known).await };
        if !tally.is_decided() && self.wait_until_online(&tally, timeout).await {
            let voting = holders.collect_votes(&mut tally, ask);
            let _ = self.group.run_until_stall(timeout, voting).await;
        }
        // The own store need not be a voter, and can have a retraction that is not saved yet.
        let own_record = reads.services.membership.get_own_record();
        let own_answer = tokio::time::timeout(timeout, ask(own_record, Default::default())).await;
        tally.is_decided() && own_answer.is_ok()
    }

    /// Returns false if no request can reach a quorum, because this peer is alone. It waits only
    /// while an epoch is younger than `timeout`, as after a start or a suspend.
    async fn wait_until_online(&self, tally: &Tally, timeout: Duration) -> bool {
        let (reads, services) = (self.group.reads, &self.group.reads.services);
        if services.network.is_paused() {
            return false;
        }
        let current = services.membership.get_neighborhood();
        if current.is_known && !current.neighbors.is_empty() {
            return true;
        }
        let epoch = current.epoch;
        let mut neighborhood = services.membership.watch_neighborhood();
        let started_at = (reads.epoch_start.lock().filter(|it| it.0 == epoch)).map(|it| it.1);
        let deadline = started_at.unwrap_or_else(Instant::now) + timeout;
        let _ = timeout_at(deadline, neighborhood.wait_for(|it| it.is_known)).await;
        let history = tally.get_expected_history(self.subject.0.address());
        services.voting.get_view().is_some_and(|view| {
            !view.neighborhood.neighbors.is_empty()
                || !view.excludes_quorum(history, &Default::default())
        })
    }

    async fn ask_peer(&self, peer: &PeerRecord, known: KnownHistories) -> Option<Ballot> {
        let (reads, subject) = (self.group.reads, self.subject);
        let (ballot, found) = match peer.peer_id() == reads.services.identity.peer_key.peer_id() {
            true => read_local_retractions(reads, subject, &known).await,
            false => {
                let request = ReadRequest::GetRetractions(subject, known);
                let vote: RetractionVote = self.group.send_request(peer, request).await?;
                let found = verify_retractions(reads, subject.0, vote.retractions).await?;
                (vote.ballot, found)
            }
        };
        self.add_retractions(found);
        Some(ballot)
    }

    fn add_retractions(&self, records: Vec<Record>) {
        let records = records.iter().filter(|it| it.subject() == self.subject);
        let matched = records.map(Record::to_matched_form);
        (self.retractions.lock()).extend(matched.map(|it| (it.id(), it)));
    }
}

/// Notes when each epoch of the membership starts.
pub(crate) async fn record_epoch_starts(reads: Arc<Reads>) {
    let mut neighborhood = reads.services.membership.watch_neighborhood();
    loop {
        let epoch = neighborhood.borrow_and_update().epoch;
        *reads.epoch_start.lock() = Some((epoch, Instant::now()));
        if neighborhood.wait_for(|it| it.epoch != epoch).await.is_err() {
            return;
        }
    }
}

/// `None` unless all of `encoded` are valid retractions of `id`.
pub(super) async fn verify_retractions(
    reads: &Reads,
    id: RecordId,
    encoded: Vec<Bytes>,
) -> Option<Vec<Record>> {
    let results = verify_records(&reads.services, encoded).await.into_iter();
    let records = results.map(|result| result.ok().map(VerifiedRecord::into_record));
    let is_valid = |record: &Record| record.retraction().is_some_and(|it| it.target == id);
    records.map(|record| record.filter(is_valid)).collect()
}
