//! Handlers that withdraw the records of the peer's author key.

use std::io;

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use indicatif::ProgressBar;
use lumen_store::StoreError;

use super::confirmation::Confirmation;
use super::error::ApiError;
use super::extract::read_body;
use super::{ErrorResponse, MAX_BATCH_BODY_BYTES, SharedState};
use crate::client::ClientError;
use crate::import::{PlanSummary, Question, WithdrawalReport, WithdrawalRequest, withdraw_records};

/// Withdraw records, or a whole dataset. Copies that others have exported stay with them. The request
/// can be repeated, and continues if its connection closes.
#[utoipa::path(
    post, path = "/v1/withdrawals", request_body = WithdrawalRequest,
    responses(
        (status = 200, description = "The retractions are on this peer's disk", body = WithdrawalReport),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn create_withdrawal(
    state: SharedState,
    body: Body,
) -> Result<Json<WithdrawalReport>, ApiError> {
    let request: WithdrawalRequest =
        serde_json::from_slice(&read_body(&state, body, MAX_BATCH_BODY_BYTES).await?.0)
            .map_err(|error| ApiError::InvalidRequest(format!("invalid request body: {error}")))?;
    let task = tokio::spawn(async move {
        let confirmation = Confirmation::new(request.plan_digest.clone());
        let confirm = |plan: &PlanSummary| confirmation.confirm_plan(plan);
        let progress = ProgressBar::hidden();
        let result = withdraw_records(&state.data_directory, &request, &progress, &confirm).await;
        result.map(Json).map_err(|error| {
            let message = format!("{error:#}");
            let io_error = error.downcast_ref::<io::Error>();
            let is_disk_full = io_error.is_some_and(|it| it.kind() == io::ErrorKind::StorageFull);
            match error.downcast_ref().and_then(ClientError::code) {
                _ if confirmation.has_plan_changed() => ApiError::PlanChanged,
                Some("not_found") => ApiError::NotFound(message),
                code if is_disk_full || code == Some("disk_full") => StoreError::Full.into(),
                _ if error.is::<Question>() => ApiError::InvalidRequest(message),
                _ => ApiError::Unavailable(message),
            }
        })
    });
    task.await.expect("the task is never aborted")
}

/// Erase what may have a withdrawn row: the uploaded file and its preview.
#[utoipa::path(
    delete, path = "/v1/row-excerpts",
    responses(
        (status = 204, description = "They are erased"),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn erase_row_excerpts(state: SharedState) -> StatusCode {
    state.uploads.delete_file();
    StatusCode::NO_CONTENT
}
