//! The heads of HTTP/2's requests and responses (RFC 9113, section 8, and RFC 7541).

use std::time::SystemTime;

use h2::frame::{Headers, parse_u64};
use hyper::header::{
    CONNECTION, CONTENT_LENGTH, DATE, HeaderMap, HeaderName, TE, TRANSFER_ENCODING, UPGRADE,
};
use hyper::http::uri::{Authority, Parts, PathAndQuery};
use hyper::{Method, Request, StatusCode, Uri, Version};

/// Gives the client's table of headers no room. So no head depends on another, or on its settings.
const NO_TABLE: u8 = 0x20;
/// A field that is not added to the table, with the name `:status` or one that is spelt out.
const STATUS: u8 = 0x08;
const FIELD: u8 = 0x00;

/// A request with the length that it declares, unless it is malformed.
pub fn request(head: Headers) -> Option<Request<Option<u64>>> {
    let (pseudo, fields) = head.into_parts();
    let method = pseudo.method.filter(|_| pseudo.status.is_none() && pseudo.protocol.is_none())?;
    let mut uri = Parts::default();
    if let Some(authority) = pseudo.authority {
        uri.authority = Some(Authority::try_from(&*authority).ok()?);
    }
    match (pseudo.scheme, pseudo.path) {
        (None, None) if method == Method::CONNECT => {}
        (Some(scheme), Some(path)) if method != Method::CONNECT && !path.is_empty() => {
            uri.scheme = Some(scheme.parse().ok()?).filter(|_| uri.authority.is_some());
            uri.path_and_query = Some(PathAndQuery::try_from(&*path).ok()?);
        }
        _ => return None,
    }
    let mut declared = None;
    for length in fields.get_all(CONTENT_LENGTH) {
        let length = parse_u64(length.as_bytes()).ok().filter(|_| !length.is_empty())?;
        (*declared.get_or_insert(length) == length).then_some(())?;
    }
    let mut request = Request::new(declared);
    (*request.method_mut(), *request.uri_mut()) = (method, Uri::from_parts(uri).ok()?);
    (*request.version_mut(), *request.headers_mut()) = (Version::HTTP_2, fields);
    Some(request)
}

/// The block of a response that has nothing but its status.
pub fn bare(status: StatusCode) -> Vec<u8> {
    let mut block = Vec::with_capacity(512);
    block.extend([NO_TABLE, STATUS]);
    add_string(&mut block, status.as_str().as_bytes());
    block
}

/// The block of a response whose body has this `length`, if that is known.
pub fn response(status: StatusCode, fields: &HeaderMap, length: Option<u64>) -> Vec<u8> {
    let mut block = bare(status);
    let mut add = |name: &HeaderName, value: &[u8]| {
        block.push(FIELD);
        add_string(&mut block, name.as_ref());
        add_string(&mut block, value);
    };
    for (name, value) in fields.iter().filter(|(name, _)| !is_for_one_hop(name)) {
        add(name, value.as_bytes());
    }
    if let Some(length) = length.filter(|_| !fields.contains_key(CONTENT_LENGTH)) {
        add(&CONTENT_LENGTH, length.to_string().as_bytes());
    }
    if !fields.contains_key(DATE) {
        add(&DATE, httpdate::fmt_http_date(SystemTime::now()).as_bytes());
    }
    block
}

fn is_for_one_hop(name: &HeaderName) -> bool {
    matches!(*name, CONNECTION | TE | TRANSFER_ENCODING | UPGRADE)
        || matches!(name.as_str(), "keep-alive" | "proxy-connection")
}

fn add_string(block: &mut Vec<u8>, bytes: &[u8]) {
    block.push(bytes.len().min(127) as u8);
    if let Some(mut rest) = bytes.len().checked_sub(127) {
        while rest >= 128 {
            block.push(0x80 | rest as u8);
            rest >>= 7;
        }
        block.push(rest as u8);
    }
    block.extend_from_slice(bytes);
}
