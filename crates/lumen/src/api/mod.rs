//! The HTTP API of a peer.

mod access;
mod body_budget;
mod control;
mod error;
mod extract;
mod import_entries;
mod import_form;
mod imports;
mod listing;
mod local_ids;
mod metrics;
mod own_records;
mod page;
mod page_sessions;
mod reads;
mod recent_writes;
mod regions;
mod server;
mod unknown_parameters;
mod uploads;
mod withdrawals;
mod write_search;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;

use axum::routing::get;
use axum::{Json, Router, middleware};
pub use lumen_client::types::*;
use lumen_net::Executor;
use lumen_peer::{Peer, PeerStatus};
use lumen_store::StateFiles;
pub(crate) use server::serve_connections;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::error::ApiError;
use crate::data_directory::ApiTokens;

/// The most authenticated requests in progress. Further ones get `overloaded`.
const MAX_CONCURRENT_REQUESTS: usize = 2048;

/// What the handlers share.
pub(crate) struct ApiState {
    peer: Peer,
    executor: Arc<dyn Executor>,
    data_directory: PathBuf,
    tokens: ApiTokens,
    /// The listen port to which a later run returns, if this run uses a substitute.
    preferred_port: Option<u16>,
    page_sessions: page_sessions::PageSessions,
    uploads: uploads::UploadSlot,
    imports: imports::ImportLog,
    /// Limits the index scans for the web page to one thread.
    index_scan_lock: Arc<tokio::sync::Mutex<()>>,
    /// Cancelled to end the process.
    shutdown: CancellationToken,
    request_permits: Semaphore,
    body_budgets: body_budget::BodyBudgets,
    id_listing_permits: Arc<Semaphore>,
    /// Each batch of the current session holds a read lock.
    write_session: tokio::sync::RwLock<Option<u32>>,
}

impl ApiState {
    /// The peer's status, with a problem for each unfinished import.
    fn get_status(&self) -> PeerStatus {
        let mut status = self.peer.get_status();
        // `lumen put` signs with this time.
        status.network_time_us = self.peer.allocate_timestamp().0;
        status.problems.extend(self.imports.list_problems());
        status
    }
}

type SharedState = axum::extract::State<Arc<ApiState>>;

#[derive(OpenApi)]
#[openapi(info(title = "lumen"), security(("token" = [])))]
struct ApiDescription;

fn build_described_routes() -> OpenApiRouter<Arc<ApiState>> {
    OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(routes!(writes::write_payload))
        .routes(routes!(listing::list_new_records))
        .routes(routes!(writes::write_batch))
        .routes(routes!(writes::dismiss_lost_writes))
        .routes(routes!(own_records::list_writes))
        .routes(routes!(own_records::list_write_ids))
        .routes(routes!(own_records::sum_write_ids))
        .routes(routes!(own_records::look_up_writes))
        .routes(routes!(own_records::start_write_session))
        .routes(routes!(imports::record_import))
        .routes(routes!(imports::update_import))
        .routes(routes!(withdrawals::erase_row_excerpts))
        .routes(routes!(local_ids::list_local_ids))
        .routes(routes!(control::create_invite))
        .routes(routes!(control::sync_with_peer))
        .routes(routes!(control::scrub_store))
        .routes(routes!(
            control::recover_ring,
            control::get_recovery_progress
        ))
        .routes(routes!(control::pause_traffic))
        .routes(routes!(control::resume_traffic))
        .routes(routes!(control::leave_network))
        .routes(routes!(metrics::get_metrics))
        .routes(routes!(page_sessions::create_page_code))
}

/// The routes that a page session may use too.
fn build_page_routes() -> OpenApiRouter<Arc<ApiState>> {
    OpenApiRouter::new()
        .routes(routes!(writes::get_write_result))
        .routes(routes!(reads::read_record))
        .routes(routes!(listing::list_records))
        .routes(routes!(control::get_status))
        .routes(routes!(control::list_peers))
        .routes(routes!(control::measure_coverage))
        .routes(routes!(regions::get_region_map))
        .routes(routes!(recent_writes::list_recent_writes))
        .routes(routes!(write_search::search_writes))
        .routes(routes!(imports::list_imports))
        .routes(routes!(imports::dismiss_import))
        .routes(routes!(imports::get_datasets))
        .routes(routes!(withdrawals::create_withdrawal))
        .routes(routes!(import_form::list_import_options))
        .routes(routes!(uploads::create_upload))
        .routes(routes!(uploads::get_upload))
        .routes(routes!(uploads::start_import))
}

fn build_public_routes() -> OpenApiRouter<Arc<ApiState>> {
    OpenApiRouter::new()
        .routes(routes!(control::check_health))
        .routes(routes!(page_sessions::start_page_session))
}

fn build_description() -> utoipa::openapi::OpenApi {
    build_described_routes()
        .merge(build_page_routes())
        .merge(build_public_routes())
        .into_openapi()
}

/// Builds the description on request, so that an idle peer does not keep it in memory.
async fn describe_api() -> Json<utoipa::openapi::OpenApi> {
    let mut description = build_description();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description
        .components
        .get_or_insert_default()
        .add_security_scheme("token", scheme);
    Json(description)
}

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
        imports: imports::ImportLog::load(state_files, peer.store(), &data_directory),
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
        .layer(middleware::from_fn(access::refuse_other_sites))
        .with_state(state)
}
