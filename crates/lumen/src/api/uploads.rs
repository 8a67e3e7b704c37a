//! File import for the web page: one upload at a time, which is previewed and then published.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::Serialize;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use utoipa::ToSchema;

use super::error::ApiError;
use super::extract::{IdSegment, read_body};
use super::{ApiState, ErrorResponse, SharedState};
use crate::import::{FileSummary, ImportOptions, ImportReport, Question, run_import};
use crate::platform::{TemporaryPath, create_reopenable_file};

const MAX_UPLOAD_BYTES: usize = 1 << 30;
const MAX_OPTIONS_BYTES: usize = 256 << 10;
/// An upload fails after this long without a byte.
const UPLOAD_STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// A file is deleted this long after its upload or its latest import.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// Holds the latest upload.
#[derive(Default)]
pub(super) struct UploadSlot {
    upload: Mutex<Option<Upload>>,
    /// Held while a file is received or imported.
    work_lock: Arc<tokio::sync::Mutex<()>>,
}

impl UploadSlot {
    /// A running import keeps the file until it ends, and then still shows its result.
    pub fn delete_file(&self) {
        let mut upload = self.upload.lock();
        upload.take_if(|upload| upload.expiry_timer.is_some());
        upload.iter_mut().for_each(|upload| upload.file = None);
    }

    fn lock_upload(&self, id: u32) -> Result<MappedMutexGuard<'_, Upload>, ApiError> {
        MutexGuard::try_map(self.upload.lock(), |upload| {
            upload.as_mut().filter(|upload| upload.id == id)
        })
        .map_err(|_| create_expiry_error())
    }

    fn start_work(&self) -> Result<tokio::sync::OwnedMutexGuard<()>, ApiError> {
        let lock = self.work_lock.clone();
        lock.try_lock_owned().map_err(|_| ApiError::Overloaded)
    }
}

fn create_expiry_error() -> ApiError {
    ApiError::NotFound("the upload expired or was replaced: upload the file again".into())
}

struct Upload {
    id: u32,
    /// On Linux and Windows, even a killed peer leaves no copy of private columns.
    /// `None` after a withdrawal.
    file: Option<Arc<TemporaryPath>>,
    content_hash: blake3::Hash,
    import: UploadState,
    options: Option<ImportOptions>,
    progress: ProgressBar,
    /// `None` during an import.
    expiry_timer: Option<AbortOnDropHandle<()>>,
}

impl Upload {
    fn get_status(&self) -> Json<UploadStatus> {
        let step_count = self.progress.length().unwrap_or(0).max(1);
        Json(UploadStatus {
            id: self.id,
            content_hash: self.content_hash.to_string(),
            import: self.import.clone(),
            options: self.options.clone(),
            phase: self.progress.message(),
            phase_fraction: self.progress.position() as f64 / step_count as f64,
        })
    }
}

/// An uploaded file and its latest import.
#[derive(Serialize, ToSchema)]
pub(super) struct UploadStatus {
    id: u32,
    /// The BLAKE3 hash of the file, in hexadecimal.
    content_hash: String,
    #[serde(flatten)]
    import: UploadState,
    /// The options of the latest import.
    #[schema(value_type = Option<Object>)]
    options: Option<ImportOptions>,
    /// What a running import is doing.
    phase: String,
    /// The finished part of the phase, from 0 to 1.
    phase_fraction: f64,
}

#[derive(Clone, Serialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
enum UploadState {
    Uploaded,
    Running,
    Finished {
        #[schema(value_type = Object)]
        summary: Box<FileSummary>,
        #[schema(value_type = Object)]
        report: Option<ImportReport>,
        /// The entry in `GET /v1/imports`; null after a dry run.
        import_id: Option<u32>,
    },
    #[schema(value_type = Object)]
    Failed(Question),
}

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

/// Start importing an upload with the options of `lumen import`.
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
    let mut options: ImportOptions = serde_json::from_slice(
        &read_body(&state, body, MAX_OPTIONS_BYTES).await?.0,
    )
    .map_err(|error| ApiError::InvalidRequest(format!("invalid import options: {error}")))?;
    // The path of the temporary file differs between uploads of the same file.
    options.file_name.get_or_insert_default();
    let guard = state.uploads.start_work()?;
    let mut upload = state.uploads.lock_upload(id)?;
    let file = upload.file.clone().ok_or_else(create_expiry_error)?;
    upload.import = UploadState::Running;
    upload.options = Some(options.clone());
    upload.progress = ProgressBar::hidden();
    upload.expiry_timer = None;
    let (state, progress) = (state.0.clone(), upload.progress.clone());
    // A separate task, so that closing the page does not interrupt the publication.
    tokio::spawn(async move {
        let result = import_file(&state, &file.path, &options, &progress).await;
        if let Ok(mut upload) = state.uploads.lock_upload(id) {
            upload.import = result;
            upload.expiry_timer = Some(start_expiry_timer(Arc::downgrade(&state)));
            // Released before the result is visible, so that the client can start the next import.
            drop(guard);
        }
    });
    Ok((StatusCode::ACCEPTED, upload.get_status()))
}

fn start_expiry_timer(state: Weak<ApiState>) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        sleep(UPLOAD_IDLE_TIMEOUT).await;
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
) -> UploadState {
    match run_import(&state.data_directory, path, options, progress, &|_| true).await {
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
