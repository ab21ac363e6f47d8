//! The dashboard's static files. They hold no data, so they need no token: the page calls the API with one.

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    routing::get,
};

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
/// The path, media type and content of each file.
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("../../dashboard/index.html")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("../../dashboard/style.css")),
    ("/dashboard/main.js", JAVASCRIPT, include_str!("../../dashboard/main.js")),
    ("/dashboard/api.js", JAVASCRIPT, include_str!("../../dashboard/api.js")),
    ("/dashboard/cluster.js", JAVASCRIPT, include_str!("../../dashboard/cluster.js")),
    ("/dashboard/group.js", JAVASCRIPT, include_str!("../../dashboard/group.js")),
    ("/dashboard/poller.js", JAVASCRIPT, include_str!("../../dashboard/poller.js")),
    ("/dashboard/dom.js", JAVASCRIPT, include_str!("../../dashboard/dom.js")),
    ("/dashboard/rates.js", JAVASCRIPT, include_str!("../../dashboard/rates.js")),
    ("/dashboard/settings.js", JAVASCRIPT, include_str!("../../dashboard/settings.js")),
    ("/dashboard/tree.js", JAVASCRIPT, include_str!("../../dashboard/tree.js")),
];
/// The page loads nothing from another origin, and the browser refuses to parse a string as markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

pub(super) fn is_dashboard_path(path: &str) -> bool {
    FILES.iter().any(|&(file_path, ..)| file_path == path)
}

pub(super) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
