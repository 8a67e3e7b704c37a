//! The import log: its state file and its handlers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::StreamExt;
use lumen_core::Timestamp;
use lumen_store::StoreError;
use serde::de::DeserializeOwned;

use super::error::ApiError;
use super::extract::{IdSegment, read_body};
use super::import_log::{STATE_FILE, STATE_FORMAT_VERSION, create_own_record_filter};
use super::{ApiState, ErrorResponse, IMPORT_ID_HEADER, SharedState};
use crate::import::list_datasets;
use crate::import_log::{DatasetList, ImportList, ImportSource, ImportState, ImportUpdate};

const MAX_BODY_BYTES: usize = 1 << 20;
const CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// Applies while batches of a stopped import are still in progress.
const RECOUNT_INTERVAL: Duration = Duration::from_millis(250);

fn update_pending_counts(state: &Arc<ApiState>) {
    let mut entries = state.imports.entries.lock();
    // Read under the lock, so that the count includes the writes of every ended import.
    let pending_write_count = state.peer.store().get_statistics().pending_write_count;
    // Read second, so that it includes every write that has left the outbox unsaved.
    let has_lost_rows = entries.apply_write_losses(state.peer.get_write_loss_count());
    if entries.limit_pending_counts(pending_write_count) || has_lost_rows {
        // After a failure, the next start finds the same state again.
        let state = state.clone();
        tokio::spawn(async move { write_log(&state).await });
    }
}

/// Logs each unfinished import once. Also notices that an import is saved while nobody asks, before
/// later writes are pending, and that another machine has withdrawn a row that the upload may have.
pub(super) async fn watch_imports(state: Arc<ApiState>) {
    let mut logged_problems = Vec::new();
    let mut is_log_outdated = state.imports.entries.lock().redact_errors();
    loop {
        if is_log_outdated {
            is_log_outdated = write_log(&state).await.is_err();
        }
        state
            .uploads
            .delete_outdated_file(state.peer.store().get_withdrawn_write_count());
        let problems = state.imports.list_problems();
        for problem in &problems {
            if !logged_problems.contains(problem) {
                tracing::warn!(code = %problem.code, "{}", problem.message);
            }
        }
        logged_problems = problems;
        update_pending_counts(&state);
        lumen_net::sleep_until_tick(CHECK_INTERVAL).await;
    }
}

/// List the recent and the unfinished imports, from the page and from the command line.
#[utoipa::path(get, path = "/v1/imports", responses((status = 200, description = "The imports", body = ImportList)))]
pub(super) async fn list_imports(state: SharedState) -> Json<ImportList> {
    update_pending_counts(&state);
    Json(ImportList {
        imports: state.imports.entries.lock().as_slice().into(),
    })
}

/// List the datasets, with the options that their next imports reuse.
#[utoipa::path(
    get, path = "/v1/datasets",
    responses(
        (status = 200, description = "The datasets", body = DatasetList),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn get_datasets(state: SharedState) -> Result<Json<DatasetList>, ApiError> {
    let job_state = state.0.clone();
    let job = move || {
        list_datasets(
            &job_state.data_directory,
            create_own_record_filter(job_state.peer.store()),
            |id| job_state.peer.store().may_be_withdrawn(id),
        )
    };
    let result = state.executor.run_disk_job(job).await;
    Ok(Json(result.map_err(|error| {
        StoreError::Io(std::io::Error::other(format!("{error:#}")))
    })?))
}

/// Ends a running import when its connection closes.
struct Lease {
    state: Arc<ApiState>,
    id: u32,
}

impl Drop for Lease {
    fn drop(&mut self) {
        // The stored entry needs no change: a running import is loaded as unfinished.
        let mut entries = self.state.imports.entries.lock();
        entries.change_state(self.id, ImportState::Running, ImportState::Unfinished);
        if entries
            .list_uncounted_imports()
            .iter()
            .any(|(id, _)| *id == self.id)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(count_stopped_import(self.state.clone()));
        }
    }
}

/// Record the start of an import. The response has the header `Lumen-Import-Id` and a body that never
/// ends. If the connection closes before an outcome is reported, the import is unfinished.
#[utoipa::path(
    post, path = "/v1/imports", request_body = ImportSource,
    responses(
        (status = 200, description = "The import is recorded",
            headers(("lumen-import-id" = u32, description = "The ID of the import"))),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn record_import(
    state: SharedState,
    body: Body,
) -> Result<impl IntoResponse, ApiError> {
    let source = read_json_body(&state, body).await?;
    let now = Timestamp(state.peer.get_status().network_time_us);
    let id = state.imports.entries.lock().start_import(source, now);
    let lease = Lease {
        state: state.0.clone(),
        id,
    };
    write_log(&state).await?;
    let body = futures::stream::pending::<Result<Bytes, Infallible>>()
        .take_until(state.shutdown.clone().cancelled_owned())
        .inspect(move |_| {
            let _held_until_the_connection_closes = &lease;
        });
    Ok((
        [(IMPORT_ID_HEADER, id.to_string())],
        Body::from_stream(body),
    ))
}

/// Record the progress or the outcome of an import.
#[utoipa::path(
    put, path = "/v1/imports/{id}", params(("id" = u32, Path, description = "The import ID")),
    request_body = ImportUpdate,
    responses(
        (status = 204, description = "The counts and the outcome are durable"),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn update_import(
    state: SharedState,
    IdSegment(id): IdSegment<u32>,
    body: Body,
) -> Result<StatusCode, ApiError> {
    let update: ImportUpdate = read_json_body(&state, body).await?;
    // A concurrent report may have brought the plan, which must be durable before this one returns.
    let is_publication_start =
        update.progress.plan.is_some() && update.progress.published_count == 0;
    update_pending_counts(&state);
    let has_changed = state.imports.entries.lock().apply_update(id, update);
    if has_changed || is_publication_start {
        write_log(&state).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Give up an unfinished import, so that it is no longer a problem. Its records stay published.
#[utoipa::path(
    post, path = "/v1/imports/{id}/dismiss", params(("id" = u32, Path, description = "The import ID")),
    responses(
        (status = 200, description = "The imports", body = ImportList),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn dismiss_import(
    state: SharedState,
    IdSegment(id): IdSegment<u32>,
) -> Result<Json<ImportList>, ApiError> {
    let (from, to) = (ImportState::Unfinished, ImportState::Dismissed);
    if !state.imports.entries.lock().change_state(id, from, to) {
        return Err(ApiError::NotFound(format!(
            "no unfinished import has the ID {id}; `lumen imports` lists them"
        )));
    }
    write_log(&state).await?;
    Ok(list_imports(state).await)
}

async fn read_json_body<T: DeserializeOwned>(state: &ApiState, body: Body) -> Result<T, ApiError> {
    serde_json::from_slice(&read_body(state, body, MAX_BODY_BYTES).await?.0)
        .map_err(|error| ApiError::InvalidRequest(format!("invalid request body: {error}")))
}

/// Counts the records of a stopped import until its last batch has ended.
async fn count_stopped_import(state: Arc<ApiState>) {
    let count_records = |is_exact| {
        let job_state = state.clone();
        state.executor.run_disk_job(move || {
            job_state.imports.count_records(
                job_state.peer.store(),
                &job_state.data_directory,
                is_exact,
            )
        })
    };
    let count_repeatedly = async {
        loop {
            count_records(false).await;
            tokio::time::sleep(RECOUNT_INTERVAL).await;
        }
    };
    let wait_for_batches = async {
        // A batch whose body has just arrived holds no lock yet.
        tokio::time::sleep(RECOUNT_INTERVAL).await;
        drop(state.write_session.write().await);
    };
    tokio::select! {
    () = wait_for_batches => {}
    () = count_repeatedly => {}
    }
    count_records(true).await;
    // After a failure, the next start counts again.
    let _ = write_log(&state).await;
}

pub(super) async fn write_log(state: &Arc<ApiState>) -> Result<(), StoreError> {
    let job_state = state.clone();
    let job = move || {
        let files = job_state.imports.files.lock();
        let text = serde_json::json!(*job_state.imports.entries.lock()).to_string();
        files.write_value(STATE_FILE, STATE_FORMAT_VERSION, &text)
    };
    state.executor.run_disk_job(job).await
}
