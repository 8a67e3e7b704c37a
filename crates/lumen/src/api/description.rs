//! Completes the OpenAPI description with what all endpoints of a kind share, and no handler declares.

use axum::Json;
use serde_json::{Value, json};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use super::routes::build_description;
use super::{MISSING_COUNTS_HEADER, NEXT_CURSOR_HEADER, UNCOVERED_RANGES_HEADER};

const JSON_MEDIA_TYPE: &str = "application/json";

/// Builds the description on request, so that an idle peer does not keep it in memory.
pub(super) async fn describe_api() -> Json<Value> {
    let mut description = build_description();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description
        .components
        .get_or_insert_default()
        .add_security_scheme("token", scheme);
    let mut description = json!(description);
    widen_unsigned_integers(&mut description);
    add_column_page_schema(&mut description["components"]["schemas"]);
    for operation in iter_members(&mut description["paths"]).flat_map(iter_members) {
        add_error_responses(&mut operation["responses"]);
        describe_pages(operation);
    }
    Json(description)
}

fn iter_members(object: &mut Value) -> impl Iterator<Item = &mut Value> {
    (object.as_object_mut().into_iter()).flat_map(|members| members.values_mut())
}

fn create_reference(name: &str) -> Value {
    json!({"$ref": format!("#/components/schemas/{name}")})
}

fn add_alternative(schema: &mut Value, alternative: Value) {
    if schema.is_null() {
        *schema = alternative;
    } else if *schema != alternative {
        *schema = json!({"anyOf": [schema.take(), alternative]});
    }
}

/// utoipa describes `u32` as `int32`, which holds only half of the addresses and random IDs.
fn widen_unsigned_integers(value: &mut Value) {
    if value["format"] == "int32" && value["minimum"] == 0 {
        value["format"] = json!("int64");
        value["maximum"] = json!(u32::MAX);
    }
    match value {
        Value::Array(items) => items.iter_mut().for_each(widen_unsigned_integers),
        value => iter_members(value).for_each(widen_unsigned_integers),
    }
}

/// Any request can fail as a whole, also with a status for which its handler has another body.
fn add_error_responses(responses: &mut Value) {
    responses["default"]["description"] = json!("Error");
    for (status, response) in responses.as_object_mut().into_iter().flatten() {
        if !status.starts_with('2') {
            let schema = &mut response["content"][JSON_MEDIA_TYPE]["schema"];
            add_alternative(schema, create_reference("ErrorResponse"));
        }
    }
}

fn add_column_page_schema(schemas: &mut Value) {
    let mut page = schemas["RecordPage_DecodedRecord"].clone();
    page["properties"]["records"]["items"] = json!({
        "type": "object",
        "description": "A record with the fields that `columns` chooses",
        "required": ["id", "author", "timestamp_us", "payload"],
        "properties": {
            "id": create_reference("RecordId"),
            "author": create_reference("PublicKey"),
            "timestamp_us": {"type": "integer", "format": "int64"},
            "payload": {"type": "object"},
        },
    });
    schemas["ColumnPage"] = page;
}

fn describe_pages(operation: &mut Value) {
    let has_parameter = |name: &str| {
        let mut parameters = operation["parameters"].as_array().into_iter().flatten();
        parameters.any(|parameter| parameter["name"] == name)
    };
    let has_columns = has_parameter("columns");
    let content = operation["responses"]["200"]["content"].as_object();
    let is_binary = content.is_some_and(|types| types.keys().any(|name| name != JSON_MEDIA_TYPE));
    if !is_binary || !has_parameter("cursor") && operation["operationId"] != "look_up_writes" {
        return;
    }
    let response = &mut operation["responses"]["200"];
    if has_columns {
        let schema = &mut response["content"][JSON_MEDIA_TYPE]["schema"];
        add_alternative(schema, create_reference("ColumnPage"));
    }
    for (name, content) in [
        (
            NEXT_CURSOR_HEADER,
            "`next_cursor`; absent after the last page",
        ),
        (
            UNCOVERED_RANGES_HEADER,
            "`uncovered_ranges` as a JSON array",
        ),
        (
            MISSING_COUNTS_HEADER,
            "`missing_counts` as a JSON object; absent without a filter",
        ),
    ] {
        let description = format!("For a binary page: {content}");
        response["headers"][name] =
            json!({"description": description, "schema": {"type": "string"}});
    }
}
