//! Lets the web pages that the operator names call the API from a browser.

use std::str::FromStr;

use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::{Method, Request, Uri};

/// How long a browser may remember a preflight's answer, in seconds.
const PREFLIGHT_AGE: &str = "600";

/// A page's scheme, host and port, or `*` for every page.
#[derive(Clone, Debug)]
pub struct Origin(String);

impl FromStr for Origin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.strip_suffix('/').unwrap_or(text).to_ascii_lowercase();
        let is_whole = |url: Uri| {
            let site = url.scheme().zip(url.authority().filter(|it| !it.as_str().contains('*')));
            site.is_some_and(|(scheme, host)| text == format!("{scheme}://{host}"))
        };
        if text != "*" && !text.parse().is_ok_and(is_whole) {
            return Err("expected SCHEME://HOST[:PORT] with no path, or *");
        }
        // Browsers leave these ports out.
        let usual_port = if text.starts_with("https:") { ":443" } else { ":80" };
        Ok(Self(text.strip_suffix(usual_port).unwrap_or(&text).to_owned()))
    }
}

impl std::fmt::Display for Origin {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// The headers that a response to an allowed page needs.
pub struct Welcome {
    headers: HeaderMap,
    pub is_preflight: bool,
}

impl Welcome {
    pub fn of<B>(request: &Request<B>, allowed: &[Origin]) -> Option<Box<Self>> {
        let origin = request.headers().get(header::ORIGIN)?;
        allowed.iter().find(|it| it.0 == "*" || it.0.as_bytes() == origin.as_bytes())?;
        // Copied, because a header's value pins the whole buffer that it was read into.
        let copy = |value: &HeaderValue| HeaderValue::from_bytes(value.as_bytes()).ok();
        let text = HeaderValue::from_static;
        let mut headers = HeaderMap::from_iter([
            (header::ACCESS_CONTROL_ALLOW_ORIGIN, copy(origin)?),
            (header::ACCESS_CONTROL_EXPOSE_HEADERS, text("*")),
            (header::VARY, text("origin")),
        ]);
        let is_preflight = request.method() == Method::OPTIONS;
        if is_preflight {
            headers.insert(header::ACCESS_CONTROL_ALLOW_METHODS, text("GET, POST"));
            headers.insert(header::ACCESS_CONTROL_MAX_AGE, text(PREFLIGHT_AGE));
            // A wildcard would not cover `authorization`.
            let asked = request.headers().get(header::ACCESS_CONTROL_REQUEST_HEADERS);
            headers
                .extend(asked.and_then(copy).map(|it| (header::ACCESS_CONTROL_ALLOW_HEADERS, it)));
        }
        Some(Box::new(Self { headers, is_preflight }))
    }

    pub fn add_to(self, response: &mut HeaderMap) {
        response.extend(self.headers);
    }
}
