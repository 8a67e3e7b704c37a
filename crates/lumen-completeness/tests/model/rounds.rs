//! What the drivers of the state machine do: rounds, gossip, handoff and the passage of time.

use std::time::Duration;

use lumen_completeness::{Announcement, Claim, Event, MergeLevel, Round, Version, View};
use lumen_core::{AddressRange, Chunk, ChunkState, Timestamp};

use crate::world::{RANGE, WAIT_DURATION, World, get_peer_id};

/// A round as the responder has answered it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Snapshot {
    pub initiator: usize,
    responder: usize,
    version: Version,
    started_at: Duration,
    chunks: Vec<Chunk>,
    claims: Vec<(AddressRange, Claim)>,
    claim_time: Option<Timestamp>,
    has_record: bool,
}

impl World {
    pub fn begin_round(&mut self, initiator: usize, responder: usize) -> Snapshot {
        if let Some(time) = self.get_process(initiator).get_claim_time(self.now) {
            self.send_event(responder, Event::ClaimTimeReceived(time));
        }
        let lineages = self.get_process(initiator).duties().open_lineages.clone();
        if !lineages.is_empty() {
            self.send_event(responder, Event::OpenLineagesReceived(lineages));
        }
        let duties = self.get_process(initiator).duties();
        for (range, history) in duties.missing_partial_holders.clone() {
            self.send_event(responder, Event::MissingHoldersReceived(range, history));
        }
        let remote = self.get_process(responder);
        Snapshot {
            initiator,
            responder,
            version: self.get_process(initiator).get_version(),
            started_at: self.now,
            chunks: remote.list_chunks_since(remote.get_version()),
            claims: remote.list_claims_since(self.now, RANGE, remote.get_version()),
            claim_time: remote.get_claim_time(self.now),
            has_record: self.peers[responder].disk.has_record
                && remote.find_compared_range(RANGE, |_| true) == RANGE,
        }
    }

    fn run_round(&mut self, initiator: usize, responder: usize, level: Option<MergeLevel>) -> bool {
        let snapshot = self.begin_round(initiator, responder);
        self.finish_round(snapshot, level)
    }

    /// Returns whether the round succeeded.
    pub fn finish_round(&mut self, snapshot: Snapshot, level: Option<MergeLevel>) -> bool {
        let index = snapshot.initiator;
        if let Some(time) = snapshot.claim_time {
            self.send_event(index, Event::ClaimTimeReceived(time));
        }
        if snapshot.has_record && !self.store_record(index) {
            return false;
        }
        let ancestry = self.peers[snapshot.responder].disk.ancestry;
        let peer = &mut self.peers[index];
        if !peer.was_complete
            && !snapshot
                .claims
                .iter()
                .any(|(_, it)| it.last_holders.recorded_at == Timestamp::MAX)
        {
            peer.disk.ancestry.note_round(ancestry);
        }
        if !peer.was_complete {
            let period = &mut peer.fetched_periods[snapshot.responder];
            *period = ancestry.get_stored_period().max(*period);
            peer.inherited_periods |= ancestry.complete_periods;
        }
        peer.contacted = peer.contacted.with(snapshot.responder);
        peer.silent = peer.silent.filter(|it| it != snapshot.responder);
        peer.is_lagging &= snapshot.started_at < self.now;
        self.resolve_reported_completion(index);
        self.send_event(
            index,
            Event::RoundFinished(Round {
                peer_id: get_peer_id(snapshot.responder),
                version: snapshot.version,
                started_at: snapshot.started_at,
                remote_chunks: snapshot.chunks,
                remote_claims: snapshot.claims,
                level,
            }),
        );
        true
    }

    /// Returns whether the record is on the disk.
    pub fn store_record(&mut self, index: usize) -> bool {
        let peer = &mut self.peers[index];
        peer.disk.has_record |= !peer.is_full;
        if !peer.disk.has_record {
            self.send_event(index, Event::RecordsUnstored(RANGE));
        }
        self.peers[index].disk.has_record
    }

    /// Runs the duties of all peers until none makes progress. Rounds only download here, so the
    /// record spreads as late as it can.
    pub fn settle_network(&mut self) {
        self.expire_partial_witnesses(false);
        loop {
            self.now += Duration::from_millis(100);
            self.update_views();
            let list_states = |world: &Self| {
                Vec::from_iter(world.iter_online().map(|index| world.get_state(index)))
            };
            let previous_states = list_states(self);
            for index in self.iter_online() {
                self.run_duties(index);
                self.update_views();
            }
            if list_states(self) == previous_states {
                break;
            }
        }
        self.tick_peers();
        self.announce_handoffs();
        self.report_evidence();
    }

    fn update_views(&mut self) {
        while self
            .iter_online()
            .filter(|index| self.update_view(*index))
            .count()
            > 0
        {}
    }

    pub fn run_duties(&mut self, index: usize) {
        let responsive = self.get_responsive_peers(index);
        if !self.get_process(index).duties().transfers.is_empty()
            && let Some(source) = responsive
                .iter()
                .find(|it| self.get_state(*it) == Some(ChunkState::Complete))
        {
            // The source's clock can exclude a recent record from a transfer.
            let mut snapshot = self.begin_round(index, source);
            snapshot.has_record &= self.saved_in != Some(self.period);
            self.finish_round(snapshot, Some(MergeLevel::Reconciled));
        }
        for holder in self.get_neighbors(index).iter() {
            let process = self.get_process(index);
            if !process.duties().checks.contains_key(&get_peer_id(holder)) {
                continue;
            }
            if !responsive.contains(holder) {
                self.send_event(
                    index,
                    Event::CheckFailed(get_peer_id(holder), process.get_version()),
                );
                self.peers[index].silent = self.peers[index].silent.with(holder);
            } else if !self.run_round(index, holder, None) {
                return;
            }
        }
    }

    /// Each announcement reaches only one holder, and an earlier cancellation arrives after it.
    fn announce_handoffs(&mut self) {
        let senders = (self.get_online_peers())
            .filter(|it| self.peers[it].has_left && self.peers[it].disk.has_record);
        for sender in senders.iter() {
            let holders = self.get_responsive_peers(sender);
            let is_delivered = holders
                .iter()
                .any(|it| self.peers[it].was_complete && self.peers[it].disk.has_record);
            for holder in holders.iter().take(usize::from(!is_delivered)) {
                for (delay, range) in [(0, RANGE), (1, AddressRange::EMPTY)] {
                    let sequence_number = self.now.as_millis() as u64 - delay;
                    let announcement = Announcement {
                        process_id: 0,
                        sequence_number,
                        range,
                        was_reconciled: false,
                    };
                    self.send_event(
                        holder,
                        Event::HandoffAnnounced(get_peer_id(sender), announcement),
                    );
                }
            }
        }
    }

    /// Lets [`WAIT_DURATION`] pass, with gossip, merge rounds and handoff.
    pub fn pass_time(&mut self) {
        self.expire_partial_witnesses(true);
        self.now += WAIT_DURATION / 2;
        for peer in self.peers.iter_mut().filter(|it| it.mass_loss.is_none()) {
            peer.recent_holders = Default::default();
        }
        self.tick_peers();
        self.period += 1;
        self.now += WAIT_DURATION / 2;
        for index in self.iter_online() {
            let view = View {
                merged_rings: Vec::new(),
                ..self.peers[index].view.clone()
            };
            self.set_view(index, view);
            let has_copy = self
                .get_responsive_peers(index)
                .iter()
                .any(|it| self.peers[it].disk.has_record);
            if has_copy && self.get_state(index).is_some() {
                self.store_record(index);
            }
        }
        self.settle_network();
        for index in self.iter_online() {
            let is_complete = |it: &usize| self.get_state(*it) == Some(ChunkState::Complete);
            if let Some(holder) = self.get_responsive_peers(index).iter().find(is_complete)
                && is_complete(&index)
            {
                self.run_round(index, holder, Some(MergeLevel::Reconciled));
            }
            let merge_rounds = (self.peers[index].process.as_ref())
                .map(|process| process.list_merge_rounds(AddressRange::EMPTY))
                .unwrap_or_default();
            for holder in self.get_responsive_peers(index).iter() {
                if (merge_rounds.iter()).any(|(peer_id, ..)| *peer_id == get_peer_id(holder)) {
                    self.run_round(index, holder, Some(MergeLevel::Reconciled));
                }
            }
            let has_copy =
                |it: usize| self.peers[it].disk.has_record && self.peers[it].was_complete;
            let sources = self.get_responsive_peers(index);
            let is_reconciled =
                sources.count() > 0 && !(self.peers[index].is_full && sources.iter().any(has_copy));
            self.peers[index].is_lagging =
                !is_reconciled && self.get_neighbors(index).iter().any(has_copy);
        }
        for sender in self
            .get_online_peers()
            .filter(|it| self.peers[it].has_left)
            .iter()
        {
            let confirming = (self.get_responsive_peers(sender))
                .filter(|it| self.peers[it].was_complete && self.peers[it].disk.has_record);
            if confirming.count() >= 4 {
                self.send_event(
                    sender,
                    Event::DeletionStarted(lumen_core::AddressRange::FULL),
                );
                self.peers[sender].disk.has_record = false;
            }
        }
    }
}
