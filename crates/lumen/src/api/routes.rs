//! The endpoints by who may use them, and their OpenAPI description.

use std::sync::Arc;

use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{
    ApiState, access, control, import_form, imports, listing, local_ids, metrics, own_records,
    reads, recent_writes, regions, uploads, withdrawals, write_search, writes,
};

#[derive(OpenApi)]
#[openapi(info(title = "lumen"), security(("token" = [])))]
struct ApiDescription;

pub(super) fn build_described_routes() -> OpenApiRouter<Arc<ApiState>> {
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
        .routes(routes!(access::create_page_code))
}

/// The routes that a page session may use too.
pub(super) fn build_page_routes() -> OpenApiRouter<Arc<ApiState>> {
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

pub(super) fn build_public_routes() -> OpenApiRouter<Arc<ApiState>> {
    OpenApiRouter::new()
        .routes(routes!(control::check_health))
        .routes(routes!(access::start_page_session))
}

pub(super) fn build_description() -> utoipa::openapi::OpenApi {
    build_described_routes()
        .merge(build_page_routes())
        .merge(build_public_routes())
        .into_openapi()
}
