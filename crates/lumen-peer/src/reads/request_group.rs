//! The requests of one read or one listing step, and their progress.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_net::{NetError, Service, TransferProgress};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Reads;
use super::listing_window::ListingWindow;
use super::message::{REQUEST_TIMEOUT, ReadRequest};
use crate::holder_selection::{get_hedge_delay, report_failure};
use crate::membership::PeerRecord;

/// The silence after which a transfer is hedged. It allows for a scan, or for retransmissions.
pub(super) const TRANSFER_HEDGE_DELAY: Duration = Duration::from_millis(1500);

/// Requests that ask several holders for the same records.
pub(super) struct RequestGroup<'a> {
    pub reads: &'a Reads,
    pub progress: TransferProgress,
    /// Notified when a listing step needs a larger share of its window.
    pub large_record_found: Notify,
    /// The window that a listing step shares with others.
    window: Option<&'a ListingWindow>,
    /// Held by the response that moves from datagrams to a stream, until it ends or stalls.
    stream_lock: tokio::sync::Mutex<()>,
    /// The holders whose responses do not wait for `stream_lock`.
    trial_ids: Mutex<BTreeSet<PeerId>>,
    /// The silent holders that a later one has overtaken. They are reported last, because a report drops the
    /// cached holders, with which the voters are found.
    pub overtaken_ids: Mutex<Vec<PeerId>>,
}

impl Drop for RequestGroup<'_> {
    fn drop(&mut self) {
        for peer_id in self.overtaken_ids.get_mut().drain(..) {
            report_failure(&self.reads.services, peer_id, &NetError::Timeout);
        }
    }
}

impl<'a> RequestGroup<'a> {
    pub fn new(reads: &'a Reads, window: Option<&'a ListingWindow>) -> Self {
        Self {
            reads,
            progress: window.map_or_else(Default::default, |window| window.progress.create_child()),
            window,
            large_record_found: Notify::new(),
            stream_lock: Default::default(),
            trial_ids: Default::default(),
            overtaken_ids: Default::default(),
        }
    }

    pub fn is_listing_step(&self) -> bool {
        self.window.is_some()
    }

    /// The bytes of these requests or, in a listing step, of all steps.
    pub fn count_concurrent_bytes(&self) -> u64 {
        let progress = (self.window).map_or(&self.progress, |window| &window.progress);
        progress.get_totals().byte_count
    }

    /// Lets `peer_id` transfer its response while another holder does.
    pub fn add_trial_holder(&self, peer_id: PeerId) {
        self.trial_ids.lock().insert(peer_id);
    }

    /// Runs `future`, and fails once all requests have been silent for `timeout`.
    pub async fn run_until_stall<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, NetError> {
        self.run_part_until_stall(&self.progress, timeout, future)
            .await
    }

    /// A response may be queued behind those of other steps. So its silence does not count until
    /// those have had their bytes, or are silent too.
    async fn run_part_until_stall<T>(
        &self,
        progress: &TransferProgress,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, NetError> {
        let mut future = pin!(future);
        let Some(window) = self.window else {
            return progress.run_until_stall(timeout, future).await;
        };
        let count_other_bytes = || {
            let own_bytes = progress.get_totals().byte_count;
            window.progress.get_totals().byte_count - own_bytes
        };
        let end_bytes = count_other_bytes() + window.get_max_queued_bytes() as u64;
        loop {
            let min_bytes = count_other_bytes() + TransferProgress::get_min_bytes(timeout);
            let result = progress.run_until_stall(timeout, &mut future).await;
            if result.is_ok() || !(min_bytes..end_bytes).contains(&count_other_bytes()) {
                return result;
            }
        }
    }

    /// Returns the response, or `None` after any failure.
    pub async fn send_request<Response: DeserializeOwned>(
        &self,
        peer: &PeerRecord,
        request: ReadRequest,
    ) -> Option<Response> {
        let (peer_id, progress) = (peer.peer_id(), self.progress.create_child());
        let started_at = Instant::now();
        let result = self.exchange_messages(peer, &request, &progress).await;
        if result.is_ok() {
            let byte_count = progress.get_totals().byte_count;
            (self.reads.trial_limiter).record_transfer(byte_count, started_at.elapsed());
        }
        result
            .inspect_err(|error| report_failure(&self.reads.services, peer_id, error))
            .ok()
    }

    async fn exchange_messages<Response: DeserializeOwned>(
        &self,
        peer: &PeerRecord,
        request: &ReadRequest,
        progress: &TransferProgress,
    ) -> Result<Response, NetError> {
        let (network, address) = (&self.reads.services.network, &peer.address);
        let exchange_on_stream = || {
            // Most requests need no stream, so its large future is allocated on first use.
            Box::pin(self.run_part_until_stall(progress, REQUEST_TIMEOUT, async {
                let mut stream = network.open_stream(address, Service::Read).await?;
                stream.set_progress(progress);
                stream.sender.send_message(request).await?;
                drop(stream.sender);
                let max_bytes = request.get_max_response_bytes();
                stream.receiver.receive_message(max_bytes).await
            }))
        };
        let Some(expected_bytes) = request.get_short_response_bytes() else {
            return exchange_on_stream().await?;
        };
        let exchange =
            network.try_datagram_request(address, Service::Read, request, expected_bytes, progress);
        if let Some(response) = self
            .run_part_until_stall(progress, REQUEST_TIMEOUT, exchange)
            .await??
        {
            return Ok(response);
        }
        let mut transfer = pin!(exchange_on_stream());
        // Without a datagram path, the size of the response is unknown.
        if progress.has_response() && !self.trial_ids.lock().contains(&peer.peer_id()) {
            let _guard = self.stream_lock.lock().await;
            let delay =
                get_hedge_delay(&self.reads.services, peer.peer_id()) + TRANSFER_HEDGE_DELAY;
            if let Ok(result) = self.run_until_stall(delay, &mut transfer).await {
                return result?;
            }
        }
        transfer.await?
    }
}
