//! The heads of HTTP/2's requests and responses (RFC 9113, section 8, and RFC 7541).

use std::time::SystemTime;

use bytes::Bytes;
use h2::frame::parse_u64;
use hyper::header::{
    CONNECTION, CONTENT_LENGTH, DATE, HeaderMap, HeaderName, HeaderValue, TE, TRANSFER_ENCODING,
    UPGRADE,
};
use hyper::http::uri::{Authority, Parts, PathAndQuery};
use hyper::{Method, Request, StatusCode, Uri, Version};

use super::hpack::{self, Field};
use crate::http::BUFFER_BYTES;

/// Gives the client's table of headers no room. So no head depends on another, or on its settings.
const NO_TABLE: u8 = 0x20;
/// A field that is not added to the table, with the name `:status` or one that is spelt out.
const STATUS: u8 = 0x08;
const FIELD: u8 = 0x00;

/// A request's head or its trailers.
#[derive(Debug, Default, PartialEq)]
pub struct Head {
    pub stream: u32,
    pub ends_stream: bool,
    /// It breaks a rule, which harms only its own stream.
    pub is_malformed: bool,
    bytes: usize,
    method: Option<Bytes>,
    scheme: Option<Bytes>,
    authority: Option<Bytes>,
    path: Option<Bytes>,
    fields: HeaderMap,
}

impl Head {
    pub fn new(stream: u32, ends_stream: bool) -> Self {
        Self { stream, ends_stream, ..Self::default() }
    }

    /// Takes the next field, which is none if it was too long to keep.
    pub fn add(&mut self, field: Option<Field>) {
        self.bytes = self.bytes.saturating_add(field.as_ref().map_or(usize::MAX, hpack::size));
        if let Some(field) = field.filter(|_| !self.is_too_long()) {
            self.is_malformed |= self.keep(field).is_none();
        }
    }

    fn is_too_long(&self) -> bool {
        self.bytes > BUFFER_BYTES
    }

    fn keep(&mut self, (name, value): Field) -> Option<()> {
        let place = match &name[..] {
            b":method" => &mut self.method,
            b":scheme" => &mut self.scheme,
            b":authority" => &mut self.authority,
            b":path" => &mut self.path,
            name => {
                let name = HeaderName::from_lowercase(name).ok()?;
                (!is_for_one_hop(&name) || name == TE && value == "trailers").then_some(())?;
                let value = HeaderValue::from_maybe_shared(value).ok()?;
                return self.fields.try_append(name, value).ok().map(drop);
            }
        };
        (place.replace(value).is_none() && self.fields.is_empty()).then_some(())
    }

    /// The request, with the length that it declares, or the status that refuses it.
    pub fn into_request(self) -> Result<Request<Option<u64>>, StatusCode> {
        match self.is_too_long() {
            true => Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE),
            false => self.request().ok_or(StatusCode::BAD_REQUEST),
        }
    }

    fn request(self) -> Option<Request<Option<u64>>> {
        let method = Method::from_bytes(&self.method.filter(|_| !self.is_malformed)?).ok()?;
        let mut uri = Parts::default();
        uri.authority = self.authority.map(Authority::from_maybe_shared).transpose().ok()?;
        match (self.scheme, self.path) {
            (None, None) if method == Method::CONNECT => {}
            (Some(scheme), Some(path)) if method != Method::CONNECT && !path.is_empty() => {
                uri.scheme = Some(scheme[..].try_into().ok()?).filter(|_| uri.authority.is_some());
                uri.path_and_query = Some(PathAndQuery::from_maybe_shared(path).ok()?);
            }
            _ => return None,
        }
        let mut declared = self.ends_stream.then_some(0);
        for length in self.fields.get_all(CONTENT_LENGTH) {
            let length = parse_u64(length.as_bytes()).ok().filter(|_| !length.is_empty())?;
            (*declared.get_or_insert(length) == length).then_some(())?;
        }
        let mut request = Request::new(declared);
        (*request.method_mut(), *request.uri_mut()) = (method, Uri::from_parts(uri).ok()?);
        (*request.version_mut(), *request.headers_mut()) = (Version::HTTP_2, self.fields);
        Some(request)
    }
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

pub fn add_string(block: &mut Vec<u8>, bytes: &[u8]) {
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
