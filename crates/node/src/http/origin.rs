//! Recognises the requests that a web page makes a browser send.

use std::net::IpAddr;

use hyper::Request;
use hyper::header::{HOST, HeaderValue, ORIGIN};
use hyper::http::uri::Authority;

/// For a port that asks for no secret because it listens on loopback. Any web page can reach that
/// too, either directly or by pointing its own name there.
pub fn is_from_another_site<B>(request: &Request<B>) -> bool {
    let is_same_origin =
        request.headers().get(ORIGIN).map(HeaderValue::as_bytes).is_none_or(|it| {
            let site = it.strip_prefix(b"http://").or(it.strip_prefix(b"https://"));
            site.is_some() && site == host(request)
        });
    !is_same_origin || is_for_another_name(request)
}

/// The second of those ways alone.
pub fn is_for_another_name<B>(request: &Request<B>) -> bool {
    !host(request).is_none_or(is_literal)
}

fn host<B>(request: &Request<B>) -> Option<&[u8]> {
    let header = request.headers().get(HOST).map(HeaderValue::as_bytes);
    request.uri().authority().map(|it| it.as_str().as_bytes()).or(header)
}

fn is_literal(host: &[u8]) -> bool {
    Authority::try_from(host).is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_foreign(uri: &str, headers: &[(&str, &str)]) -> bool {
        let request = Request::get(uri);
        let request = headers.iter().fold(request, |it, &(name, value)| it.header(name, value));
        is_from_another_site(&request.body(()).unwrap())
    }

    #[test]
    fn only_other_origins_and_names_are_foreign() {
        let host = ("host", "127.0.0.1:8001");
        assert!(!is_foreign("/", &[host]));
        assert!(!is_foreign("/", &[("host", "[::1]:8001")]));
        assert!(!is_foreign("/", &[host, ("origin", "http://127.0.0.1:8001")]));
        assert!(!is_foreign("https://localhost:1/", &[("origin", "https://localhost:1")]));
        assert!(is_foreign("/", &[host, ("origin", "http://site.example")]));
        assert!(is_foreign("/", &[("origin", "null")]));
        assert!(is_foreign("/", &[("host", "site.example:8001")]));
        assert!(is_foreign("https://site.example/", &[]));
    }
}
