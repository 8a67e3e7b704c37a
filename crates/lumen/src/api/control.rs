//! Handlers that describe and operate the peer.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use lumen_core::ChunkState;
use lumen_peer::PeerStatus;
use lumen_peer::repair::LeaveProgress;
use lumen_peer::replication::{SyncError, SyncReport};
use lumen_peer::ring_recovery::{RecoveryOptions, RecoveryProgress, RecoveryReport};
use lumen_store::{ScrubReport, StoreError};
use tokio::time::timeout;

use super::error::ApiError;
use super::extract::{Parameters, read_body};
use super::writes::TimeoutParameters;
use super::{
    Coverage, ErrorResponse, Invite, LeaveResult, Neighbor, PeerList, RecoveryParameters,
    SharedState, SyncRequest,
};
use crate::data_directory::Marker;

const MAX_JSON_BODY_BYTES: usize = 4096;
const MARKER_TIMEOUT: Duration = Duration::from_secs(20);

/// Check that the process answers. Needs no token.
#[utoipa::path(get, path = "/health", security(()), responses((status = 200, description = "Running", body = Object)))]
pub(super) async fn check_health() -> Json<serde_json::Value> {
    Json(serde_json::json!({"status": "ok"}))
}

/// Describe this peer.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "The status", body = PeerStatus)))]
pub(super) async fn get_status(state: SharedState) -> Json<PeerStatus> {
    Json(state.get_status())
}

/// Create a ticket with which another peer can join.
#[utoipa::path(get, path = "/v1/invite", responses((status = 200, description = "The ticket", body = Invite)))]
pub(super) async fn create_invite(state: SharedState) -> Json<Invite> {
    let mut ticket = state.peer.create_ticket();
    if let Some(port) = state.preferred_port {
        ticket = ticket.with_alternative_port(state.get_status().peer_id, port);
    }
    Json(Invite {
        ticket: ticket.to_string(),
    })
}

/// List the online neighbors.
#[utoipa::path(get, path = "/v1/peers", responses((status = 200, description = "The neighbors", body = PeerList)))]
pub(super) async fn list_peers(state: SharedState) -> Json<PeerList> {
    let neighbors = state.peer.get_neighbors();
    let peers = neighbors.iter().map(|neighbor| Neighbor {
        peer_id: neighbor.peer_id(),
        machine_id: neighbor.machine_id.clone(),
        slice: neighbor.slice.range(),
        state: neighbor
            .slice
            .get_lowest_state(neighbor.slice.range())
            .unwrap_or(ChunkState::Syncing),
        chunks: neighbor.slice.chunks().to_vec(),
    });
    Json(PeerList {
        peers: peers.collect(),
    })
}

/// Walk the ring, and count the holders and probe the voters of every address.
#[utoipa::path(get, path = "/v1/coverage", responses((status = 200, description = "The counts", body = Coverage)))]
pub(super) async fn measure_coverage(state: SharedState) -> Json<Coverage> {
    let (ranges, ranges_without_quorum) = tokio::join!(
        state.peer.measure_coverage(),
        state.peer.find_missing_quorums()
    );
    Json(Coverage {
        ranges,
        ranges_without_quorum,
    })
}

/// Run one sync round that leaves nothing out.
#[utoipa::path(
    post, path = "/v1/sync", request_body = Option<SyncRequest>,
    responses(
        (status = 200, description = "The cost of the round", body = SyncReport),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn sync_with_peer(
    state: SharedState,
    body: Body,
) -> Result<Json<SyncReport>, ApiError> {
    let (body, _permit) = read_body(&state, body, MAX_JSON_BODY_BYTES).await?;
    let request = if body.is_empty() {
        SyncRequest::default()
    } else {
        serde_json::from_slice(&body)
            .map_err(|error| ApiError::InvalidRequest(format!("invalid request body: {error}")))?
    };
    match state.peer.sync_with_peer(request.peer_id).await {
        Err(SyncError::UnknownPeer) if request.peer_id.is_none() => Err(ApiError::Unavailable(
            "no online neighbor overlaps this peer's slice; the status shows the cause".into(),
        )),
        result => Ok(Json(result?)),
    }
}

/// Verify every stored record. Damaged records are fetched again in the background.
#[utoipa::path(
    post, path = "/v1/scrub",
    responses(
        (status = 200, description = "What was checked and found", body = ScrubReport),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn scrub_store(state: SharedState) -> Result<Json<ScrubReport>, ApiError> {
    Ok(Json(state.peer.scrub_store().await?))
}

/// Restart every range of the ring that has no quorum from its online holders.
#[utoipa::path(
    post, path = "/v1/recover", params(RecoveryParameters),
    responses(
        (status = 200, description = "What was found and changed", body = RecoveryReport),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn recover_ring(
    state: SharedState,
    Parameters(parameters): Parameters<RecoveryParameters>,
) -> Result<Json<RecoveryReport>, ApiError> {
    let options = RecoveryOptions {
        is_dry_run: parameters.dry_run.unwrap_or(false),
        is_forced: parameters.force.unwrap_or(false),
    };
    Ok(Json(state.peer.recover_ring(options).await?))
}

/// Get the progress of the running or latest recovery.
#[utoipa::path(get, path = "/v1/recover", responses((status = 200, description = "The progress", body = RecoveryProgress)))]
pub(super) async fn get_recovery_progress(state: SharedState) -> Json<RecoveryProgress> {
    Json(state.peer.get_recovery_progress())
}

/// Stop all network traffic until a resume, also across restarts.
#[utoipa::path(
    post, path = "/v1/pause",
    responses(
        (status = 200, description = "The new status", body = PeerStatus),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn pause_traffic(state: SharedState) -> Result<Json<PeerStatus>, ApiError> {
    set_paused(state, true).await
}

/// Resume network traffic and catch up.
#[utoipa::path(
    post, path = "/v1/resume",
    responses(
        (status = 200, description = "The new status", body = PeerStatus),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn resume_traffic(state: SharedState) -> Result<Json<PeerStatus>, ApiError> {
    set_paused(state, false).await
}

/// Takes effect at once, whatever the state of the disk.
async fn set_paused(state: SharedState, is_paused: bool) -> Result<Json<PeerStatus>, ApiError> {
    /// Orders the disk jobs of concurrent requests. The last one stores the final state.
    static MARKER_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    state.peer.set_paused(is_paused);
    let job_state = state.0.clone();
    let storing = state.executor.run_disk_job(move || {
        let _guard = MARKER_LOCK.lock();
        Marker::Paused.set_value(
            &job_state.data_directory,
            job_state.peer.get_status().is_paused,
        )
    });
    let result = timeout(MARKER_TIMEOUT, storing).await;
    result
        .unwrap_or_else(|elapsed| Err(elapsed.into()))
        .map_err(|error| {
            let message = format!("the setting is in force, but a restart may undo it: {error}");
            StoreError::Io(std::io::Error::other(message))
        })?;
    Ok(get_status(state).await)
}

/// Hand off every replica, then exit.
#[utoipa::path(
    post, path = "/v1/leave", params(TimeoutParameters),
    responses(
        (status = 200, description = "Everything is handed off, and the peer exits", body = LeaveResult),
        (status = 503, description = "Records remain, and the peer keeps running", body = LeaveResult),
    ),
)]
pub(super) async fn leave_network(
    state: SharedState,
    Parameters(parameters): Parameters<TimeoutParameters>,
) -> Result<impl IntoResponse, ApiError> {
    // A client that disconnects drops this future, which cancels the departure.
    let progress = state.peer.leave_network(parameters.get_timeout()).await;
    // A finished departure refuses writes, so the exit must not depend on the client.
    let task = tokio::spawn(async move {
        let has_left = progress == LeaveProgress::default();
        if has_left {
            let directory = state.data_directory.clone();
            let storing = move || Marker::Left.set_value(&directory, true);
            if let Err(error) = state.executor.run_disk_job(storing).await {
                tracing::warn!(%error, "cannot store the departure, so the next start rejoins");
            }
            state.shutdown.cancel();
        }
        LeaveResult {
            has_left,
            pending_write_count: progress.pending_write_count,
            pending_handoff_count: progress.pending_handoff_count,
            lost_write_count: progress.lost_write_count,
        }
    });
    let result = task
        .await
        .map_err(|_| ApiError::Unavailable("the peer is shutting down".into()))?;
    let status = if result.has_left {
        StatusCode::OK
    } else {
        StatusCode::SERVICE_UNAVAILABLE
    };
    Ok((status, Json(result)))
}
