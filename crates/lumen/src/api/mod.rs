//! The HTTP API of a peer.

mod access;
mod body_budget;
mod confirmation;
mod control;
mod description;
mod error;
mod expiry;
mod extract;
mod import_entries;
mod import_form;
mod import_log;
mod imports;
mod listing;
mod local_ids;
mod metrics;
mod own_records;
mod page;
mod page_sessions;
mod reads;
mod recent_writes;
mod regions;
mod router;
mod routes;
mod server;
mod unknown_parameters;
mod upload_slot;
mod uploads;
mod withdrawals;
mod write_search;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;

pub use lumen_client::types::*;
use lumen_net::Executor;
use lumen_peer::{Peer, PeerStatus};
pub(crate) use server::serve_connections;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

pub(crate) use self::router::build_router;
use crate::data_directory::ApiTokens;

/// What the handlers share.
pub(crate) struct ApiState {
    peer: Peer,
    executor: Arc<dyn Executor>,
    data_directory: PathBuf,
    tokens: ApiTokens,
    /// The listen port to which a later run returns, if this run uses a substitute.
    preferred_port: Option<u16>,
    page_sessions: page_sessions::PageSessions,
    uploads: upload_slot::UploadSlot,
    imports: import_log::ImportLog,
    /// Limits the index scans for the web page to one thread.
    index_scan_lock: Arc<tokio::sync::Mutex<()>>,
    /// Cancelled to end the process.
    shutdown: CancellationToken,
    request_permits: Semaphore,
    body_budgets: body_budget::BodyBudgets,
    id_listing_permits: Arc<Semaphore>,
    /// Each batch of the current session holds a read lock.
    write_session: tokio::sync::RwLock<Option<u32>>,
}

impl ApiState {
    /// The peer's status, with a problem for each unfinished import.
    fn get_status(&self) -> PeerStatus {
        let mut status = self.peer.get_status();
        // `lumen put` signs with this time.
        status.network_time_us = self.peer.allocate_timestamp().0;
        status.problems.extend(self.imports.list_problems());
        status
    }
}

type SharedState = axum::extract::State<Arc<ApiState>>;
