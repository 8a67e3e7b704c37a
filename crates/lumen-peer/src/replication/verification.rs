//! Verifies the offers of all sessions in shared passes over the log.
//!
//! The records of an offer are scattered over the log, so separate passes would read the same blocks.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::IdPrefix;
use lumen_store::Store;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::services::Services;

struct VerificationRequest {
    ids: Vec<IdPrefix>,
    result_sender: oneshot::Sender<Arc<BTreeSet<IdPrefix>>>,
}

/// Holds at most one open request per session.
#[derive(Default)]
pub(super) struct VerificationQueue {
    requests: Mutex<Vec<VerificationRequest>>,
    pass_lock: Arc<tokio::sync::Mutex<()>>,
}

impl VerificationQueue {
    /// The intact records of a pass that starts after this call, and reads at least `ids`.
    pub async fn find_intact_records(
        &self,
        services: &Services,
        ids: Vec<IdPrefix>,
    ) -> Arc<BTreeSet<IdPrefix>> {
        loop {
            let (result_sender, mut result_receiver) = oneshot::channel();
            self.add_request(VerificationRequest {
                ids: ids.clone(),
                result_sender,
            });
            let result = tokio::select! {
                biased;
                result = &mut result_receiver => result,
                () = self.run_pass(services) => result_receiver.await,
            };
            // An error means that the session that ran the pass was canceled.
            if let Ok(intact_ids) = result {
                return intact_ids;
            }
        }
    }

    fn add_request(&self, request: VerificationRequest) {
        let mut requests = self.requests.lock();
        requests.retain(|request| !request.result_sender.is_closed());
        requests.push(request);
    }

    async fn run_pass(&self, services: &Services) {
        let guard = self.pass_lock.clone().lock_owned().await;
        let mut requests = std::mem::take(&mut *self.requests.lock());
        // The job owns the lock, because it outlives a canceled session.
        let verify_records = move |store: &Store| {
            requests.retain(|request| !request.result_sender.is_closed());
            let ids = (requests.iter_mut()).flat_map(|request| std::mem::take(&mut request.ids));
            let intact_ids = Arc::new(store.find_intact_records(ids.collect()));
            for request in requests {
                let _ = request.result_sender.send(intact_ids.clone());
            }
            drop(guard);
        };
        services.run_store_job(verify_records).await;
    }
}
