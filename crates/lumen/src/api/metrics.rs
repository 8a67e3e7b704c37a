//! The peer's status as Prometheus metrics.

use axum::http::header;
use axum::response::IntoResponse;
use lumen_core::{ChunkState, RING_LENGTH};

use super::SharedState;

/// Unlike OpenMetrics, this format is read by every Prometheus tool.
const MEDIA_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Get metrics in the Prometheus text format.
#[utoipa::path(
    get, path = "/metrics",
    responses((status = 200, description = "The metrics", body = String, content_type = "text/plain")),
)]
pub(super) async fn get_metrics(state: SharedState) -> impl IntoResponse {
    let status = state.get_status();
    let (store, sync) = (&status.store, &status.sync);
    let complete_chunks = status
        .chunks
        .iter()
        .filter(|chunk| chunk.state == ChunkState::Complete);
    let complete_length: u64 = complete_chunks.map(|chunk| chunk.range.length()).sum();
    let missing_quorums = status.ranges_without_quorum.iter();
    let no_quorum_length: u64 = missing_quorums.map(|missing| missing.range.length()).sum();
    #[rustfmt::skip]
    let gauges = [
        ("records", "Durable records", status.record_count as f64),
        ("pending_writes", "Own records that are not yet saved", status.pending_write_count as f64),
        ("neighbors", "Online neighbors", status.neighbor_count as f64),
        ("slice_ratio", "Fraction of the ring in the slice", status.slice.length() as f64 / RING_LENGTH as f64),
        ("complete_ratio", "Fraction of the ring in complete chunks", complete_length as f64 / RING_LENGTH as f64),
        ("no_quorum_ratio", "Fraction of the ring that is in the slice and has no quorum", no_quorum_length as f64 / RING_LENGTH as f64),
        ("directory_bytes", "Size of the data directory", store.directory_bytes as f64),
        ("disk_quota_bytes", "Limit on the size of the data directory", status.disk_quota_bytes as f64),
        ("clock_offset_seconds", "Local clock minus network time", status.clock_offset_us as f64 / 1e6),
        ("paused", "1 while network traffic is paused", f64::from(status.is_paused)),
        ("problems", "Conditions that need the operator's attention", status.problems.len() as f64),
        ("sync_active_sources", "Sources of the current catch-up", sync.active_source_count as f64),
        ("sync_remaining_records", "Estimated records that catch-up has yet to fetch", sync.remaining_record_count as f64),
    ];
    #[rustfmt::skip]
    let counters = [
        ("sent_bytes", "Transport bytes sent", status.bytes_sent),
        ("received_bytes", "Transport bytes received", status.bytes_received),
        ("damaged_records", "Records found damaged on disk", store.damaged_record_count),
        ("sync_rounds", "Sync rounds", sync.round_count),
        ("sync_failed_rounds", "Sync rounds that failed", sync.failed_round_count),
        ("sync_sent_records", "Records sent in rounds", sync.records_sent),
        ("sync_received_records", "Records received in rounds", sync.records_received),
        ("sync_duplicate_records", "Received records that were already stored", sync.duplicate_records_received),
        ("sync_discovery_bytes", "Reconciliation message bytes", sync.discovery_bytes),
        ("sync_transfer_bytes", "Record batch bytes", sync.transfer_bytes),
    ];
    let mut text = String::new();
    for (name, help, value) in gauges {
        text += &format_metric(name, "gauge", help, value);
    }
    for (name, help, value) in counters {
        text += &format_metric(&format!("{name}_total"), "counter", help, value);
    }
    ([(header::CONTENT_TYPE, MEDIA_TYPE)], text)
}

fn format_metric(name: &str, kind: &str, help: &str, value: impl std::fmt::Display) -> String {
    format!("# HELP lumen_{name} {help}.\n# TYPE lumen_{name} {kind}\nlumen_{name} {value}\n")
}
