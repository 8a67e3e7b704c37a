//! Refuses a query parameter that the OpenAPI description of the endpoint lacks.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use axum::extract::{MatchedPath, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;

use super::error::ApiError;
use super::extract::Parameters;

/// The path, lowercase method and name of each query parameter.
static KNOWN_PARAMETERS: LazyLock<BTreeSet<[String; 3]>> = LazyLock::new(|| {
    let paths = serde_json::json!(super::routes::build_description().paths);
    let mut known_parameters = BTreeSet::new();
    for (path, operations) in paths.as_object().into_iter().flatten() {
        for (method, operation) in operations.as_object().into_iter().flatten() {
            let names = (operation["parameters"].as_array().into_iter().flatten())
                .filter(|parameter| parameter["in"] == "query")
                .filter_map(|parameter| parameter["name"].as_str());
            known_parameters.extend(names.map(|name| [path.clone(), method.clone(), name.into()]));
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
    for (name, _) in pairs {
        if !KNOWN_PARAMETERS.contains(&[path.into(), method.as_str().to_lowercase(), name.clone()])
        {
            return Err(ApiError::InvalidRequest(format!(
                "invalid query parameter: unknown field `{name}` for {method} {path}"
            )));
        }
    }
    Ok(next.run(request).await)
}
