//! The files of the web page. They contain no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Allows only the page's own files and API, and no conversion of strings to markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Expands to the path, media type and content of each file.
macro_rules! embed_files {
    ($($media_type:literal: $($name:literal),+;)+) => {
        [$($((
            concat!("/", $name),
            concat!($media_type, "; charset=utf-8"),
            include_str!(concat!("../../web/", $name)),
        )),+),+]
    };
}

pub(super) fn build_page_file_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = embed_files! {
        "text/html": "index.html";
        "text/css": "style.css";
        "image/svg+xml": "icon.svg";
        "text/javascript": "api.js", "author-records.js", "coverage.js", "dom.js", "format.js", "import.js",
            "import-form.js", "import-log.js", "lookup.js", "main.js", "overview.js", "own-records.js",
            "record-search.js", "regions.js", "ring.js", "snapshot.js", "traffic.js", "withdrawal.js";
    };
    let mut router = Router::new();
    for (path, media_type, content) in files {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::REFERRER_POLICY, "same-origin"),
            (header::CACHE_CONTROL, "no-store"),
        ];
        router = router.route(
            path.trim_end_matches("index.html"),
            get(async move || (headers, content)),
        );
    }
    router
}
