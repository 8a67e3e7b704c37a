//! Reading the parts of a request, with an [`ApiError`] for every failure.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Path, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use lumen_core::RecordId;
use serde::de::DeserializeOwned;

use super::ApiState;
use super::body_budget::BodyReservation;
use super::error::ApiError;

const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// The query parameters. A parameter with an empty value counts as absent.
pub(super) struct Parameters<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        parse_parameters(parts.uri.query().unwrap_or_default().split('&')).map(Self)
    }
}

/// Parses the `name=value` pairs of a query. A list takes every pair with its name.
pub(super) fn parse_parameters<'a, T: DeserializeOwned>(
    pairs: impl Iterator<Item = &'a str>,
) -> Result<T, ApiError> {
    let pairs = pairs.filter(|pair| !matches!(pair.split_once('='), Some((_, ""))));
    let query = Vec::from_iter(pairs).join("&");
    serde_path_to_error::deserialize(serde_html_form::Deserializer::from_bytes(query.as_bytes()))
        .map_err(|error| ApiError::InvalidRequest(format!("invalid query parameter: {error}")))
}

/// The `{id}` segment of the path.
pub(super) struct IdSegment<T = RecordId>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for IdSegment<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        Path::from_request_parts(parts, state)
            .await
            .map(|path| Self(path.0))
            .map_err(|rejection| ApiError::InvalidRequest(rejection.body_text()))
    }
}

/// Reads a body of at most `max_bytes`. A declared length beyond that is refused before any byte
/// is read. The body counts against the API's memory bound until the reservation is dropped:
/// with its declared length, or else with the bytes that have arrived.
pub(super) async fn read_body(
    state: &ApiState,
    mut body: Body,
    max_bytes: usize,
) -> Result<(Bytes, BodyReservation), ApiError> {
    let declared_bytes = body.size_hint().upper().unwrap_or(0);
    if declared_bytes > max_bytes as u64 {
        return Err(ApiError::BodyTooLarge { max_bytes });
    }
    let budget = &state.body_budgets.requests;
    let reservation = budget.reserve_bytes(declared_bytes, false)?;
    let mut content = Vec::with_capacity(declared_bytes as usize);
    let reading = async {
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| {
                ApiError::InvalidRequest(format!("cannot read the request body: {error}"))
            })?;
            let chunk = frame.into_data().unwrap_or_default();
            if content.len() + chunk.len() > max_bytes {
                return Err(ApiError::BodyTooLarge { max_bytes });
            }
            if declared_bytes == 0 {
                budget.extend_reservation(&reservation, chunk.len() as u64)?;
            }
            content.extend_from_slice(&chunk);
        }
        Ok(())
    };
    (tokio::time::timeout(BODY_TIMEOUT, reading).await).map_err(|_| ApiError::RequestTimeout)??;
    reservation.finish_transfer();
    Ok((content.into_boxed_slice().into(), reservation))
}

/// Whether the `Accept` header names `media_type` explicitly, with a weight above 0.
pub(super) fn accepts_media_type(headers: &HeaderMap, media_type: &str) -> bool {
    let is_zero_weight = |parameter: &str| {
        (parameter.split_once('='))
            .is_some_and(|(name, value)| name.eq_ignore_ascii_case("q") && value.parse() == Ok(0.0))
    };
    headers
        .get_all(header::ACCEPT)
        .iter()
        .filter_map(|value| value.to_str().ok())
        .flat_map(|value| value.split(','))
        .any(|item| {
            let mut parts = item.split(';').map(str::trim);
            (parts.next()).is_some_and(|name| name.eq_ignore_ascii_case(media_type))
                && !parts.any(is_zero_weight)
        })
}

/// No handler decodes a body, so a write would sign and publish the compressed bytes.
pub(super) async fn refuse_encoded_body(
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let mut encodings = request.headers().get_all(header::CONTENT_ENCODING).iter();
    match encodings.find(|value| !value.as_bytes().eq_ignore_ascii_case(b"identity")) {
        Some(encoding) => Err(ApiError::InvalidRequest(format!(
            "Content-Encoding is {encoding:?}, but the body must not be encoded"
        ))),
        None => Ok(next.run(request).await),
    }
}
