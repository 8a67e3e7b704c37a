//! Finds the records that were written through this peer by the text of their payloads.

use axum::Json;
use lumen_core::IdPrefix;
use lumen_query::get_cell_text;
use lumen_store::StoreError;
use serde::Deserialize;
use serde_json::value::RawValue;
use utoipa::IntoParams;

use super::error::ApiError;
use super::extract::Parameters;
use super::own_records::{iter_writes, read_page_records};
use super::{DecodedRecord, ErrorResponse, RecordPage, SharedState, WriteListParameters};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchParameters {
    /// Words, each of which a payload must contain in any case. In JSON, only values count, at any depth.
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
    let payload = String::from_utf8_lossy(payload);
    let text = match serde_json::from_str::<&RawValue>(&payload) {
        Ok(json) => extract_values(json.get()).to_lowercase(),
        Err(_) => payload.to_lowercase(),
    };
    lowercase_words
        .split_whitespace()
        .all(|word| text.contains(word))
}

/// Returns the valid `json` with each scalar on its own line, strings decoded, and neither names nor
/// nulls. A parser would respell the numbers, and limit the depth.
fn extract_values(mut json: &str) -> String {
    let mut text = String::with_capacity(json.len());
    loop {
        json = json.trim_start_matches(['{', '}', '[', ']', ',', ':', ' ', '\t', '\r', '\n']);
        let mut scalars = serde_json::Deserializer::from_str(json).into_iter::<&RawValue>();
        let Some(Ok(scalar)) = scalars.next() else {
            return text;
        };
        json = json[scalars.byte_offset()..].trim_start();
        if !json.starts_with(':') {
            text.extend([&*get_cell_text(scalar), "\n"]);
        }
    }
}

#[test]
fn words_are_found_in_the_decoded_values_at_any_depth() {
    let payload = br#"{"site": {"name" : "Li\u00e8ge", "visits": [{"on": "01\/05\/2024"}, 1.50, null, true]}, "n": 1e999}"#;
    for (words, expected) in [
        ("liège 01/05/2024", true),
        ("1.50 true 1e999", true),
        ("u00e8", false),
        ("site", false),
        ("name", false),
        ("null", false),
    ] {
        assert_eq!(has_words(payload, words), expected, "{words}");
    }
    assert!(has_words(br#"["Li\u00e8ge"]"#, "liège"));
    assert!(has_words(b"{site: Pond", "site: pond"));
}
