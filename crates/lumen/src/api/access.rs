//! Who may use the API: the token, and the checks that keep other web sites out.

use std::net::IpAddr;

use axum::Json;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use subtle::ConstantTimeEq;

use super::error::ApiError;
use super::{ErrorResponse, PageCode, PageSession, SharedState};

/// These use POST only because their parameters need a body.
const QUERY_PATHS: [&str; 2] = ["/v1/new-records", "/v1/write-lookup"];
const MONITORING_PATHS: [&str; 2] = ["/metrics", "/v1/status"];

/// Passes on a request that has the API token, or the monitoring token if that permits it.
pub(super) async fn admit_request(
    state: SharedState,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let token = get_bearer_token(request.headers())?;
    let is_equal = |expected: &str| bool::from(token.as_bytes().ct_eq(expected.as_bytes()));
    if is_equal(&state.tokens.monitoring) {
        if !request.method().is_safe() || !MONITORING_PATHS.contains(&request.uri().path()) {
            return Err(ApiError::Forbidden(
                "the monitoring token permits only GET /metrics and GET /v1/status",
            ));
        }
    } else if !is_equal(&state.tokens.full_access) {
        return Err(ApiError::Unauthorized);
    }
    run_request(state, request, next).await
}

/// Passes on a request that has the token of a page session, or the API token.
pub(super) async fn admit_page_request(
    state: SharedState,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let token = get_bearer_token(request.headers())?;
    if state.page_sessions.renew_session(token) {
        run_request(state, request, next).await
    } else {
        admit_request(state, request, next).await
    }
}

/// Runs an authenticated request, unless too many are in progress.
async fn run_request(
    state: SharedState,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let _permit = state
        .request_permits
        .try_acquire()
        .map_err(|_| ApiError::Overloaded)?;
    // The result of a request that has changed something must reach its client.
    let has_effect = has_effect(&request);
    let response = next.run(request).await;
    (state.body_budgets.responses)
        .charge_response(response, has_effect)
        .await
}

fn has_effect(request: &Request) -> bool {
    !request.method().is_safe() && !QUERY_PATHS.contains(&request.uri().path())
}

pub(super) fn get_bearer_token(headers: &HeaderMap) -> Result<&str, ApiError> {
    headers
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, token)| token.trim())
        .ok_or(ApiError::Unauthorized)
}

/// Refuses requests that a browser makes for another site, or under a DNS name that another site
/// has pointed at this address. Also stops browsers from interpreting a record as a page.
pub(super) async fn refuse_other_sites(request: Request, next: Next) -> Result<Response, ApiError> {
    let headers = request.headers();
    let host = headers
        .get(header::HOST)
        .and_then(|host| Authority::try_from(host.as_bytes()).ok())
        // A scraper names its target, and the token alone protects the metrics.
        .filter(|host| is_independent_of_dns(host) || request.uri().path() == "/metrics")
        .ok_or(ApiError::Forbidden(
            "the Host header must be an IP address or localhost",
        ))?;
    if headers
        .get(header::ORIGIN)
        .is_some_and(|origin| *origin != format!("http://{host}"))
    {
        return Err(ApiError::Forbidden("the Origin header names another site"));
    }
    let mut response = next.run(request).await;
    response.headers_mut().insert(
        header::X_CONTENT_TYPE_OPTIONS,
        HeaderValue::from_static("nosniff"),
    );
    Ok(response)
}

fn is_independent_of_dns(authority: &Authority) -> bool {
    let host = authority.host();
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
}

#[test]
fn query_by_post_is_not_exempt_from_the_response_limit() {
    for (target, expected) in [
        ("/v1/new-records?limit=1", false),
        ("/v1/write-lookup", false),
        ("/v1/records/batch", true),
    ] {
        let request = Request::post(target).body(Default::default()).unwrap();
        assert_eq!(has_effect(&request), expected, "{target}");
    }
}

/// Create a login code for the web page. It works once, within 5 minutes.
#[utoipa::path(post, path = "/v1/page-codes", responses((status = 200, description = "The code", body = PageCode)))]
pub(super) async fn create_page_code(state: SharedState) -> Json<PageCode> {
    let code = state.page_sessions.codes.lock().create_secret();
    Json(PageCode { code })
}

/// Exchange a login code, sent as the bearer token, for a token limited to the web page's requests.
#[utoipa::path(
    post, path = "/v1/page-sessions",
    responses(
        (status = 200, description = "The session", body = PageSession),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn start_page_session(
    state: SharedState,
    headers: HeaderMap,
) -> Result<Json<PageSession>, ApiError> {
    let code = get_bearer_token(&headers)?;
    if !state.page_sessions.codes.lock().remove_secret(code) {
        return Err(ApiError::Unauthorized);
    }
    let token = state.page_sessions.tokens.lock().create_secret();
    Ok(Json(PageSession { token }))
}
