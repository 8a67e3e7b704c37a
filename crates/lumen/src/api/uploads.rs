//! File import for the web page: one upload at a time, which is previewed and then published.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::confirmation::Confirmation;
use super::error::ApiError;
use super::expiry::Expiry;
use super::extract::{IdSegment, read_body};
use super::imports::write_log;
use super::upload_slot::{Upload, UploadState, UploadStatus};
use super::{ApiState, ErrorResponse, SharedState};
use crate::import::{ImportOptions, PlanSummary, Question, run_import};
use crate::import_log::ImportState;
use crate::platform::{TemporaryPath, create_reopenable_file};

const MAX_UPLOAD_BYTES: usize = 1 << 30;
const MAX_OPTIONS_BYTES: usize = 256 << 10;
/// An upload fails after this long without a byte.
const UPLOAD_STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// A file is deleted this long after its upload or its latest import.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// Upload a file of up to 1 GiB for import. It replaces the previous upload, and publishes nothing.
#[utoipa::path(
    post, path = "/v1/uploads", request_body(content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "The upload", body = UploadStatus),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn create_upload(
    state: SharedState,
    body: Body,
) -> Result<Json<UploadStatus>, ApiError> {
    let _guard = state.uploads.start_work()?;
    state.uploads.upload.lock().take();
    let (file, content_hash) = receive_file(body, MAX_UPLOAD_BYTES).await?;
    let upload = Upload {
        file: Some(Arc::new(file)),
        withdrawn_write_count: state.peer.store().get_withdrawn_write_count(),
        content_hash,
        id: rand::random(),
        import: UploadState::Uploaded,
        options: None,
        progress: ProgressBar::hidden(),
        expiry_timer: Some(start_expiry_timer(Arc::downgrade(&state))),
    };
    Ok(state.uploads.upload.lock().insert(upload).get_status())
}

/// Get the progress or the result of an upload's latest import.
#[utoipa::path(
    get, path = "/v1/uploads/{id}", params(("id" = u32, Path, description = "The upload ID")),
    responses(
        (status = 200, description = "The upload", body = UploadStatus),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn get_upload(
    state: SharedState,
    IdSegment(id): IdSegment<u32>,
) -> Result<Json<UploadStatus>, ApiError> {
    Ok(state.uploads.lock_upload(id)?.get_status())
}

/// Start importing an upload with the options of `lumen import`. With the further field `plan_digest`, from
/// the summary of a dry run, an import whose plan has changed publishes nothing and becomes a new dry run.
#[utoipa::path(
    post, path = "/v1/uploads/{id}/import", params(("id" = u32, Path, description = "The upload ID")),
    request_body = Object,
    responses(
        (status = 202, description = "The import is running", body = UploadStatus),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn start_import(
    state: SharedState,
    IdSegment(id): IdSegment<u32>,
    body: Body,
) -> Result<(StatusCode, Json<UploadStatus>), ApiError> {
    let (mut options, confirmation) = parse_import_request(
        &read_body(&state, body, MAX_OPTIONS_BYTES).await?.0,
    )
    .map_err(|error| ApiError::InvalidRequest(format!("invalid import options: {error}")))?;
    // The path of the temporary file differs between uploads of the same file.
    options.file_name.get_or_insert_default();
    let guard = state.uploads.start_work()?;
    let mut upload = state.uploads.lock_upload(id)?;
    let file = (upload.file.clone()).ok_or_else(|| state.uploads.create_absence_error(id))?;
    upload.import = UploadState::Running;
    upload.options = Some(options.clone());
    upload.progress = ProgressBar::hidden();
    upload.expiry_timer = None;
    let (state, progress) = (state.0.clone(), upload.progress.clone());
    // A separate task, so that closing the page does not interrupt the publication.
    tokio::spawn(async move {
        let mut result = import_file(&state, &file.path, &options, &progress, &confirmation).await;
        if confirmation.has_plan_changed() {
            mark_upload_refused(&state).await;
            options.dry_run = true;
            result = import_file(&state, &file.path, &options, &progress, &confirmation).await;
        }
        if let Ok(mut upload) = state.uploads.lock_upload(id) {
            upload.options = Some(options);
            upload.import = result;
            upload.expiry_timer = Some(start_expiry_timer(Arc::downgrade(&state)));
            // Released before the result is visible, so that the client can start the next import.
            drop(guard);
        }
    });
    Ok((StatusCode::ACCEPTED, upload.get_status()))
}

fn parse_import_request(body: &[u8]) -> serde_json::Result<(ImportOptions, Confirmation)> {
    let mut fields: serde_json::Map<_, _> = serde_json::from_slice(body)?;
    let plan_digest = serde_json::from_value(fields.remove("plan_digest").unwrap_or_default())?;
    let options = serde_json::from_value(fields.into())?;
    Ok((options, Confirmation::new(plan_digest)))
}

/// The latest import from the page has published nothing, and its user gets a new preview instead.
async fn mark_upload_refused(state: &Arc<ApiState>) {
    if let Some(id) = state.imports.find_latest_upload() {
        let (from, to) = (ImportState::Unfinished, ImportState::Refused);
        state.imports.entries.lock().change_state(id, from, to);
        // After a failure, the next start lists it as unfinished.
        let _ = write_log(state).await;
    }
}

fn start_expiry_timer(state: Weak<ApiState>) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        Expiry::new(UPLOAD_IDLE_TIMEOUT).wait_until_passed().await;
        if let Some(state) = state.upgrade() {
            let mut upload = state.uploads.upload.lock();
            upload.take_if(|upload| upload.expiry_timer.is_some());
        }
    }))
}

/// Streams `body` to a temporary file, and hashes it. A declared length beyond `max_bytes` is refused
/// at once.
async fn receive_file(
    body: Body,
    max_bytes: usize,
) -> Result<(TemporaryPath, blake3::Hash), ApiError> {
    if body.size_hint().lower() > max_bytes as u64 {
        return Err(ApiError::BodyTooLarge { max_bytes });
    }
    let (file, path) = create_reopenable_file().map_err(ApiError::TemporaryFile)?;
    let mut file = tokio::fs::File::from(file);
    let mut frames = body.into_data_stream();
    let mut byte_count = 0;
    let mut hasher = blake3::Hasher::new();
    while let Some(frame) = timeout(UPLOAD_STALL_TIMEOUT, frames.try_next())
        .await
        .map_err(|_| ApiError::RequestTimeout)?
        .map_err(|error| ApiError::InvalidRequest(format!("cannot read the upload: {error}")))?
    {
        byte_count += frame.len();
        if byte_count > max_bytes {
            return Err(ApiError::BodyTooLarge { max_bytes });
        }
        hasher.update(&frame);
        file.write_all(&frame)
            .await
            .map_err(ApiError::TemporaryFile)?;
    }
    file.flush().await.map_err(ApiError::TemporaryFile)?;
    Ok((path, hasher.finalize()))
}

async fn import_file(
    state: &ApiState,
    path: &Path,
    options: &ImportOptions,
    progress: &ProgressBar,
    confirmation: &Confirmation,
) -> UploadState {
    let confirm = |plan: &PlanSummary| confirmation.confirm_plan(plan);
    match run_import(&state.data_directory, path, options, progress, &confirm).await {
        Ok(result) => UploadState::Finished {
            summary: Box::new(result.summary),
            report: result.report,
            import_id: state
                .imports
                .find_latest_upload()
                .filter(|_| !options.dry_run),
        },
        Err(error) => UploadState::Failed(Question::from_error(&error)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn upload_without_a_declared_length_is_bounded() {
        let create_body = || Body::from_stream(Body::from("12345").into_data_stream());
        let (file, _) = receive_file(create_body(), 5).await.unwrap();
        assert_eq!(std::fs::read(&file.path).unwrap(), b"12345");
        let result = receive_file(create_body(), 4).await;
        assert!(matches!(result, Err(ApiError::BodyTooLarge { .. })));
    }
}
