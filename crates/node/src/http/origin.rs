//! Recognises the requests that a web page makes a browser send.

use std::net::IpAddr;

use hyper::Request;
use hyper::header::{HOST, HeaderValue, ORIGIN};
use hyper::http::uri::Authority;

/// For a port that asks for no secret because it listens on loopback. Any web page can reach that
/// too, either directly or by pointing its own name there.
pub fn is_from_another_site<B>(request: &Request<B>) -> bool {
    let header = |name| request.headers().get(name).map(HeaderValue::as_bytes);
    let host = request.uri().authority().map(|it| it.as_str().as_bytes()).or(header(HOST));
    let is_same_origin = header(ORIGIN).is_none_or(|origin| {
        let site = origin.strip_prefix(b"http://").or(origin.strip_prefix(b"https://"));
        site.is_some() && site == host
    });
    !(is_same_origin && host.is_none_or(is_literal))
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
