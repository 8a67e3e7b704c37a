//! The errors of the API, with their status codes and JSON form.

use std::io::ErrorKind;

use axum::Json;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use lumen_client::ClientError;
use lumen_peer::reads::ReadError;
use lumen_peer::replication::SyncError;
use lumen_peer::ring_recovery::PartitionSuspected;
use lumen_peer::writes::WriteError;
use lumen_query::QueryError;
use lumen_store::StoreError;

use super::{CONFIRMED_HEADER, DecodedRetraction, ErrorDetail, ErrorResponse};

/// Why a whole request failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum ApiError {
    #[error("{0}")]
    InvalidRequest(String),
    #[error("{0}")]
    MalformedRecord(String),
    #[error(
        "expected the header `Authorization: Bearer TOKEN`, with the content of the file api-token in the data directory"
    )]
    Unauthorized,
    #[error("{0}")]
    Forbidden(&'static str),
    #[error("{0}")]
    NotFound(String),
    #[error("{}", ClientError::Withdrawn(.retractions.clone()))]
    Withdrawn {
        retractions: Vec<DecodedRetraction>,
        is_confirmed: bool,
    },
    #[error("the path does not support this method")]
    MethodNotAllowed,
    #[error(
        "{0}. Nothing was changed. Reconnect this peer, or recover from one on the other side. Only if \
        they are gone for good, repeat this with --force."
    )]
    PartitionSuspected(#[from] PartitionSuspected),
    #[error("the plan has changed since the dry run with this plan_digest; nothing was changed")]
    PlanChanged,
    #[error("the request body did not arrive before the timeout")]
    RequestTimeout,
    #[error("the request body exceeds the maximum of {max_bytes} bytes")]
    BodyTooLarge { max_bytes: usize },
    #[error("too many requests are in progress; retry later")]
    Overloaded,
    #[error("too many writes are in progress; retry in {retry_seconds} s")]
    WriteOverloaded { retry_seconds: u64 },
    #[error("{0}")]
    Unavailable(String),
    #[error("cannot write a temporary file in the peer's TMPDIR: {0}")]
    TemporaryFile(std::io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (status, code) = match self {
            Self::InvalidRequest(_) => (StatusCode::BAD_REQUEST, "invalid_request"),
            Self::MalformedRecord(_) => (StatusCode::BAD_REQUEST, "malformed_record"),
            Self::Unauthorized => (StatusCode::UNAUTHORIZED, "unauthorized"),
            Self::Forbidden(_) => (StatusCode::FORBIDDEN, "forbidden"),
            Self::NotFound(_) => (StatusCode::NOT_FOUND, "not_found"),
            Self::Withdrawn { .. } => (StatusCode::GONE, "withdrawn"),
            Self::MethodNotAllowed => (StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed"),
            Self::PartitionSuspected(_) => (StatusCode::CONFLICT, "partition_suspected"),
            Self::PlanChanged => (StatusCode::CONFLICT, "plan_changed"),
            Self::RequestTimeout => (StatusCode::REQUEST_TIMEOUT, "request_timeout"),
            Self::BodyTooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, "record_too_large"),
            Self::Overloaded | Self::WriteOverloaded { .. } => {
                (StatusCode::TOO_MANY_REQUESTS, "overloaded")
            }
            Self::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Self::Store(StoreError::Full) => (StatusCode::INSUFFICIENT_STORAGE, "disk_full"),
            Self::TemporaryFile(ref error)
                if matches!(
                    error.kind(),
                    ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                ) =>
            {
                (StatusCode::INSUFFICIENT_STORAGE, "disk_full")
            }
            Self::Store(_) | Self::TemporaryFile(_) => {
                (StatusCode::INTERNAL_SERVER_ERROR, "storage_error")
            }
        };
        let extra_header = match self {
            Self::Unauthorized => {
                Some((header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")))
            }
            Self::Withdrawn { is_confirmed, .. } => Some((
                HeaderName::from_static(CONFIRMED_HEADER),
                HeaderValue::from_static(if is_confirmed { "true" } else { "false" }),
            )),
            Self::Overloaded => Some((header::RETRY_AFTER, 1.into())),
            Self::WriteOverloaded { retry_seconds } => {
                Some((header::RETRY_AFTER, retry_seconds.into()))
            }
            _ => None,
        };
        let error = ErrorDetail {
            code: code.into(),
            message: self.to_string(),
        };
        let headers = extra_header.map(|header| [header]);
        // The server closes a connection with an unread body, so the client must not reuse it.
        let may_leave_body_unread =
            status.is_client_error() && !matches!(status, StatusCode::NOT_FOUND | StatusCode::GONE);
        let closure = may_leave_body_unread.then_some([(header::CONNECTION, "close")]);
        let retractions = match self {
            Self::Withdrawn { retractions, .. } => retractions,
            _ => Vec::new(),
        };
        (
            status,
            headers,
            closure,
            Json(ErrorResponse { error, retractions }),
        )
            .into_response()
    }
}

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::NotFound => Self::NotFound(error.to_string()),
            ReadError::Withdrawn(ref records) | ReadError::UnconfirmedWithdrawal(ref records) => {
                Self::Withdrawn {
                    retractions: records
                        .iter()
                        .filter_map(DecodedRetraction::from_record)
                        .collect(),
                    is_confirmed: matches!(error, ReadError::Withdrawn(_)),
                }
            }
            ReadError::Unavailable => Self::Unavailable(error.to_string()),
            ReadError::Overloaded => Self::Overloaded,
        }
    }
}

impl From<QueryError> for ApiError {
    fn from(error: QueryError) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}

impl From<WriteError> for ApiError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Overloaded { retry_after } => Self::WriteOverloaded {
                retry_seconds: retry_after.as_secs() + 1,
            },
            WriteError::PeerLeft | WriteError::StatusUnavailable => {
                Self::Unavailable(error.to_string())
            }
            WriteError::Store(error) => Self::Store(error),
        }
    }
}

impl From<SyncError> for ApiError {
    fn from(error: SyncError) -> Self {
        match error {
            SyncError::UnknownPeer => Self::NotFound(error.to_string()),
            SyncError::Store(error) if !matches!(error, StoreError::Stalled) => Self::Store(error),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

#[test]
fn full_temporary_directory_is_a_full_disk() {
    let response = ApiError::TemporaryFile(ErrorKind::StorageFull.into()).into_response();
    assert_eq!(response.status(), StatusCode::INSUFFICIENT_STORAGE);
}

#[test]
fn withdrawn_answer_says_whether_a_quorum_has_confirmed_it() {
    for (error, expected) in [
        (ReadError::Withdrawn(Vec::new()), "true"),
        (ReadError::UnconfirmedWithdrawal(Vec::new()), "false"),
    ] {
        let response = ApiError::from(error).into_response();
        assert_eq!(response.status(), StatusCode::GONE);
        assert_eq!(response.headers()[CONFIRMED_HEADER], expected);
    }
}
