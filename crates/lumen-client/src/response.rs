//! Turns the API's responses into pages and errors.

use std::io;
use std::path::PathBuf;

use bytes::Bytes;
use hyper::{Response, StatusCode};
use lumen_core::{AddressRange, Record, RecordId, split_record_stream};

use crate::types::{
    DecodedRetraction, ErrorDetail, ErrorResponse, MISSING_COUNTS_HEADER, NEXT_CURSOR_HEADER,
    RecordPage, UNCOVERED_RANGES_HEADER,
};

/// The message of every release's `not_found` for a path without an endpoint.
const UNKNOWN_PATH_MESSAGE: &str = "the API has no such path";

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// No peer serves the API in this data directory.
    #[error("no peer is running in {}: start one with `lumen run`, or pass --data-dir", .0.display())]
    NotRunning(PathBuf),
    /// The API address or token cannot be read.
    #[error("cannot read the API address and token in the data directory")]
    DataDirectory(#[from] io::Error),
    /// No complete response arrived. A write may or may not have been taken.
    #[error("the connection to the peer failed")]
    Connection(#[source] Box<dyn std::error::Error + Send + Sync>),
    /// The peer answered with an error.
    #[error("{}", error.message)]
    Api {
        /// The HTTP status.
        status: StatusCode,
        /// The code and message.
        error: ErrorDetail,
    },
    /// A record that must exist does not.
    #[error("record {0} does not exist")]
    NotFound(RecordId),
    /// The record is absent, and these retractions name it.
    #[error("{}", Vec::from_iter(.0.iter().map(ToString::to_string)).join("; "))]
    Withdrawn(Vec<DecodedRetraction>),
    /// A listing that must be complete is not.
    #[error("no quorum of the voters of address {:08x} answered", .0.start())]
    Uncovered(AddressRange),
    /// A record that must be saved is not.
    #[error("record {0} is not yet saved; repeat this once it is")]
    Unsaved(RecordId),
    /// The response violates the API.
    #[error(
        "the peer's response is invalid: {0}. If it runs another release of lumen, restart it with this one"
    )]
    InvalidResponse(String),
}

impl ClientError {
    /// The API's error code, such as `not_found`, `unavailable` or `overloaded`.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Api { error, .. } => Some(&error.code),
            Self::NotFound(_) => Some("not_found"),
            Self::Withdrawn(_) => Some("withdrawn"),
            Self::Uncovered(_) | Self::Unsaved(_) => Some("unavailable"),
            _ => None,
        }
    }

    pub(super) fn from_invalid_response(cause: impl ToString) -> Self {
        Self::InvalidResponse(cause.to_string())
    }
}

/// Returns the error in `response`, or else `cause` as an invalid response.
pub(super) fn parse_error(response: &Response<Bytes>, cause: impl ToString) -> ClientError {
    match serde_json::from_slice(response.body()) {
        Ok(ErrorResponse { retractions, .. }) if !retractions.is_empty() => {
            ClientError::Withdrawn(retractions)
        }
        // `not_found` would be taken for the absence of a record.
        Ok(ErrorResponse { error, .. }) if error.message == UNKNOWN_PATH_MESSAGE => {
            ClientError::InvalidResponse(error.message)
        }
        Ok(ErrorResponse { error, .. }) => ClientError::Api {
            status: response.status(),
            error,
        },
        Err(_) => ClientError::from_invalid_response(cause),
    }
}

pub(super) fn require_success(response: Response<Bytes>) -> Result<Response<Bytes>, ClientError> {
    if response.status().is_success() {
        Ok(response)
    } else {
        Err(parse_error(&response, response.status()))
    }
}

pub(super) fn allow_not_found<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(error) if error.code() == Some("not_found") => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn parse_record_page(
    response: &Response<Bytes>,
) -> Result<RecordPage<Record>, ClientError> {
    let parse_page = || {
        let records = split_record_stream(response.body().clone())?
            .into_iter()
            .map(Record::decode);
        parse_page_headers(response, records.collect::<Result<_, _>>()?)
    };
    parse_page().map_err(ClientError::from_invalid_response)
}

pub(super) fn parse_page_headers<R>(
    response: &Response<Bytes>,
    records: Vec<R>,
) -> anyhow::Result<RecordPage<R>> {
    let get_header = |name| {
        response
            .headers()
            .get(name)
            .map(|value| value.to_str())
            .transpose()
    };
    Ok(RecordPage {
        records,
        retractions: Vec::new(),
        uncovered_ranges: serde_json::from_str(
            get_header(UNCOVERED_RANGES_HEADER)?.unwrap_or_default(),
        )?,
        missing_counts: serde_json::from_str(get_header(MISSING_COUNTS_HEADER)?.unwrap_or("{}"))?,
        next_cursor: get_header(NEXT_CURSOR_HEADER)?
            .map(str::parse)
            .transpose()?,
    })
}

#[test]
fn missing_endpoint_is_no_missing_record() {
    let body = r#"{"error": {"code": "not_found", "message": "the API has no such path"}}"#;
    let error = parse_error(&Response::new(body.into()), StatusCode::NOT_FOUND);
    assert_eq!(error.code(), None);
    assert!(error.to_string().contains("another release"));
}
