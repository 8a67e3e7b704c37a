//! Assembles the endpoints, their state and their middleware.

use std::path::PathBuf;
use std::sync::Arc;

use axum::routing::get;
use axum::{Router, middleware};
use lumen_net::Executor;
use lumen_peer::Peer;
use lumen_store::StateFiles;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::description::describe_api;
use super::error::ApiError;
use super::routes::{build_described_routes, build_page_routes, build_public_routes};
use super::{ApiState, access, extract, import_log, imports, local_ids, page, unknown_parameters};
use crate::data_directory::ApiTokens;

/// The most authenticated requests in progress. Further ones get `overloaded`.
const MAX_CONCURRENT_REQUESTS: usize = 2048;

/// Builds the API of `peer`. It cancels `shutdown` once the peer has left the network.
pub(crate) fn build_router(
    peer: Peer,
    executor: Arc<dyn Executor>,
    data_directory: PathBuf,
    tokens: ApiTokens,
    preferred_port: Option<u16>,
    state_files: StateFiles,
    shutdown: CancellationToken,
) -> Router {
    let state = Arc::new(ApiState {
        imports: import_log::ImportLog::load(state_files, peer.store(), &data_directory),
        peer,
        executor,
        data_directory,
        tokens,
        preferred_port,
        page_sessions: Default::default(),
        uploads: Default::default(),
        index_scan_lock: Default::default(),
        shutdown,
        request_permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
        body_budgets: Default::default(),
        write_session: Default::default(),
        id_listing_permits: Arc::new(Semaphore::new(local_ids::MAX_CONCURRENT_LISTINGS)),
    });
    tokio::spawn(imports::watch_imports(state.clone()));
    let page_access = middleware::from_fn_with_state(state.clone(), access::admit_page_request);
    let parameter_check = middleware::from_fn(unknown_parameters::refuse_unknown_parameters);
    Router::from(build_described_routes())
        .route("/openapi.json", get(describe_api))
        .route_layer(parameter_check.clone())
        .route_layer(middleware::from_fn_with_state(
            state.clone(),
            access::admit_request,
        ))
        .merge(
            build_page_routes()
                .route_layer(parameter_check.clone())
                .route_layer(page_access),
        )
        .merge(build_public_routes().route_layer(parameter_check))
        .merge(page::build_page_file_routes())
        .fallback(async || ApiError::NotFound("the API has no such path".into()))
        .method_not_allowed_fallback(async || ApiError::MethodNotAllowed)
        .layer(middleware::from_fn(extract::refuse_encoded_body))
        .layer(middleware::from_fn(access::refuse_other_sites))
        .with_state(state)
}
