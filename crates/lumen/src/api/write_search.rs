//! Finds the records that were written through this peer by the text of their payloads.

use axum::Json;
use lumen_core::IdPrefix;
use lumen_query::Members;
use lumen_store::StoreError;
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::ApiError;
use super::extract::Parameters;
use super::own_records::{iter_writes, read_page_records};
use super::{DecodedRecord, ErrorResponse, RecordPage, SharedState, WriteListParameters};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchParameters {
    /// Words, each of which a payload must contain in any case. In a JSON object, only values count.
    text: String,
    /// The previous page's `next_cursor`.
    #[param(value_type = Option<String>)]
    cursor: Option<IdPrefix>,
}

/// Search the next 4 MiB of the records that were written through this peer.
#[utoipa::path(
    get, path = "/v1/write-search", params(SearchParameters),
    responses(
        (status = 200, description = "The page", body = RecordPage<DecodedRecord>),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn search_writes(
    state: SharedState,
    Parameters(SearchParameters { text, cursor }): Parameters<SearchParameters>,
) -> Result<Json<RecordPage<DecodedRecord>>, ApiError> {
    let store = state.peer.store().clone();
    let job = move || {
        let (index, text) = (store.get_index(), text.to_lowercase());
        let parameters = WriteListParameters {
            cursor,
            ..Default::default()
        };
        let (records, next_cursor) =
            read_page_records(&store, iter_writes(&store, &index, &parameters))?;
        let matches = records
            .iter()
            .filter(|record| record.retraction().is_none() && has_words(record.payload(), &text));
        let records = matches.map(DecodedRecord::from).collect();
        Ok::<_, StoreError>(RecordPage::new(records, next_cursor))
    };
    Ok(Json(state.executor.run_disk_job(job).await?))
}

fn has_words(payload: &[u8], lowercase_words: &str) -> bool {
    let text = match Members::from_payload(payload) {
        Some(members) => Vec::from_iter(members.iter_cells().map(|(_, text)| text))
            .join("\n")
            .to_lowercase(),
        None => String::from_utf8_lossy(payload).to_lowercase(),
    };
    lowercase_words
        .split_whitespace()
        .all(|word| text.contains(word))
}
