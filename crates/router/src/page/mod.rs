//! The live page. It is built into the binary and loads nothing from elsewhere.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("page.css")),
    ("/page.js", SCRIPT, include_str!("page.js")),
    ("/draw.js", SCRIPT, include_str!("draw.js")),
    ("/traffic.js", SCRIPT, include_str!("traffic.js")),
    ("/nodes.js", SCRIPT, include_str!("nodes.js")),
    ("/versions.js", SCRIPT, include_str!("versions.js")),
    ("/cells.js", SCRIPT, include_str!("cells.js")),
    ("/explain.js", SCRIPT, include_str!("explain.js")),
];

/// Has the browser refuse outside resources, and any attempt to turn a string into markup.
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";

pub fn routes() -> Router {
    FILES.into_iter().fold(Router::new(), |routes, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get(async move || (headers, text)))
    })
}
