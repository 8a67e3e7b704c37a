//! Refuses a query parameter that the OpenAPI description of the endpoint lacks, and a boolean one
//! without a valid value. Counted as absent, `?dry_run` would run the real operation.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use axum::extract::{MatchedPath, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;

use super::error::ApiError;
use super::extract::Parameters;

/// The path, lowercase method and name of each query parameter, and whether it is a boolean.
static KNOWN_PARAMETERS: LazyLock<BTreeMap<[String; 3], bool>> = LazyLock::new(|| {
    let paths = serde_json::json!(super::routes::build_description().paths);
    let mut known_parameters = BTreeMap::new();
    for (path, operations) in paths.as_object().into_iter().flatten() {
        for (method, operation) in operations.as_object().into_iter().flatten() {
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            for parameter in parameters.filter(|parameter| parameter["in"] == "query") {
                let name = parameter["name"].as_str().unwrap_or_default();
                let is_boolean = parameter["schema"]["type"] == "boolean";
                known_parameters.insert([path.clone(), method.clone(), name.into()], is_boolean);
            }
        }
    }
    known_parameters
});

pub(super) async fn refuse_unknown_parameters(
    path: MatchedPath,
    Parameters(pairs): Parameters<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let path = path.as_str();
    let method = match request.method() {
        &Method::HEAD => Method::GET,
        method => method.clone(),
    };
    let find_parameter = |name: &str| {
        KNOWN_PARAMETERS.get(&[path.into(), method.as_str().to_lowercase(), name.into()])
    };
    if let Some((name, _)) = pairs
        .iter()
        .find(|(name, _)| find_parameter(name).is_none())
    {
        return Err(ApiError::InvalidRequest(format!(
            "invalid query parameter: unknown field `{name}` for {method} {path}"
        )));
    }
    // `pairs` lacks those with an empty value.
    let query = request.uri().query().unwrap_or_default();
    let all_pairs: Vec<(String, String)> = serde_html_form::from_str(query).unwrap_or_default();
    for (name, value) in all_pairs {
        if find_parameter(&name) == Some(&true) && value.parse::<bool>().is_err() {
            return Err(ApiError::InvalidRequest(format!(
                "invalid query parameter: `{name}` is {value:?}, but must be true or false"
            )));
        }
    }
    Ok(next.run(request).await)
}
