//! The kinds of an engine's responses, and the errors that a bridge gives in their place.

use bytes::Bytes;
use hyper::Response;
use hyper::header::CONTENT_TYPE;
use quillpath_caller::Reply;
use quillpath_core::wire::{EngineResponse, Update};
use serde_json::json;

pub(super) const JSON: &str = "application/json";

/// An error that the client gets unless one other engine answers.
pub(super) fn refer(status: u16, message: &str) -> Update {
    Update::EngineError(error(status, message))
}

/// One that it gets only if no engine answers, for a request that has done this one no harm.
pub(super) fn decline(status: u16, message: &str) -> Update {
    Update::Declined(error(status, message))
}

fn error(status: u16, message: &str) -> EngineResponse {
    let kind = if status < 500 { "invalid_request_error" } else { "server_error" };
    let body = error_body(message, kind);
    EngineResponse { status, content_type: JSON.into(), body }
}

pub(super) fn error_body(message: &str, kind: &str) -> Bytes {
    json!({"error": {"message": message, "type": kind}}).to_string().into()
}

pub(super) fn is_event_stream(response: &Response<Reply>) -> bool {
    content_type(response).starts_with("text/event-stream")
}

pub(super) fn content_type(response: &Response<Reply>) -> String {
    let value = response.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    value.unwrap_or(JSON).to_owned()
}
