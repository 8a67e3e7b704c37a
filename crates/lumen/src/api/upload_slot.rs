//! The state of the web page's one upload.

use std::sync::Arc;

use axum::Json;
use indicatif::ProgressBar;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;
use utoipa::ToSchema;

use super::error::ApiError;
use crate::import::{FileSummary, ImportOptions, ImportReport, Question};
use crate::platform::TemporaryPath;

/// Holds the latest upload.
#[derive(Default)]
pub(super) struct UploadSlot {
    pub(super) upload: Mutex<Option<Upload>>,
    /// The latest upload whose file a withdrawal has deleted.
    withdrawn_upload_id: Mutex<Option<u32>>,
    /// Held while a file is received or imported.
    work_lock: Arc<tokio::sync::Mutex<()>>,
}

impl UploadSlot {
    /// A running import keeps the file until it ends, and then still shows its result.
    pub fn delete_file(&self) {
        let mut upload = self.upload.lock();
        if let Some(upload) = &*upload {
            *self.withdrawn_upload_id.lock() = Some(upload.id);
        }
        upload.take_if(|upload| upload.expiry_timer.is_some());
        upload.iter_mut().for_each(|upload| upload.file = None);
    }

    /// Takes the peer's total of withdrawn own records.
    pub fn delete_outdated_file(&self, withdrawn_write_count: u64) {
        let is_outdated = |upload: &Upload| {
            upload.file.is_some() && upload.withdrawn_write_count != withdrawn_write_count
        };
        if self.upload.lock().as_ref().is_some_and(is_outdated) {
            self.delete_file();
        }
    }

    pub(super) fn lock_upload(&self, id: u32) -> Result<MappedMutexGuard<'_, Upload>, ApiError> {
        MutexGuard::try_map(self.upload.lock(), |upload| {
            upload.as_mut().filter(|upload| upload.id == id)
        })
        .map_err(|_| self.create_absence_error(id))
    }

    pub(super) fn create_absence_error(&self, id: u32) -> ApiError {
        let cause = match *self.withdrawn_upload_id.lock() == Some(id) {
            true => "a withdrawal has deleted the upload, which may have had a withdrawn row",
            false => "the upload was replaced or has expired, or the peer has restarted",
        };
        ApiError::NotFound(cause.into())
    }

    pub(super) fn start_work(&self) -> Result<tokio::sync::OwnedMutexGuard<()>, ApiError> {
        let lock = self.work_lock.clone();
        lock.try_lock_owned().map_err(|_| ApiError::Overloaded)
    }
}

pub(super) struct Upload {
    pub(super) id: u32,
    /// Even a killed peer leaves no copy of private columns.
    /// `None` after a withdrawal.
    pub(super) file: Option<Arc<TemporaryPath>>,
    /// The peer's total of withdrawn own records when the file arrived.
    pub(super) withdrawn_write_count: u64,
    pub(super) content_hash: blake3::Hash,
    pub(super) import: UploadState,
    pub(super) options: Option<ImportOptions>,
    pub(super) progress: ProgressBar,
    /// `None` during an import.
    pub(super) expiry_timer: Option<AbortOnDropHandle<()>>,
}

impl Upload {
    pub(super) fn get_status(&self) -> Json<UploadStatus> {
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
pub(super) enum UploadState {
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
