//! Which endpoint a request's path names.

use hyper::header::ALLOW;
use hyper::{Method, StatusCode};
use percent_encoding::percent_decode_str;
use quillpath_core::task::Task;
use quillpath_prompt::Kind;

use super::error::ApiError;
use super::format::Shape;
use super::head::header_value;

/// A model's name follows it.
const MODEL_PATH: &str = "/v1/models/";
/// It follows the path of an endpoint that answers.
pub const PREFETCH: &str = "/prefetch";
/// The kinds of body that can be counted.
const COUNTED: [Kind; 3] = [Kind::Tokenize, Kind::CountTokens, Kind::Responses];

pub fn path_to_count(kind: Kind) -> &'static str {
    match kind {
        Kind::Completion | Kind::Chat | Kind::Tokenize => "/tokenize",
        Kind::Messages | Kind::CountTokens => "/v1/messages/count_tokens",
        Kind::Responses => "/v1/responses/input_tokens",
    }
}

pub enum Endpoint {
    Generate(Shape),
    Prefetch(Shape),
    Task(Task),
    Count(Kind),
    Models(Option<String>),
    Health,
    Preflight,
}

impl Endpoint {
    /// Its path in two parts, if another cell could serve it.
    pub fn path(&self) -> Option<[&'static str; 2]> {
        match self {
            Self::Generate(shape) => Some([shape.path(), ""]),
            Self::Prefetch(shape) => Some([shape.path(), PREFETCH]),
            Self::Task(task) => Some([task.path(), ""]),
            Self::Count(kind) => Some([path_to_count(*kind), ""]),
            Self::Models(_) | Self::Health | Self::Preflight => None,
        }
    }

    pub fn has_cache(&self) -> bool {
        matches!(self, Self::Generate(_) | Self::Prefetch(_) | Self::Task(Task::Infill))
    }

    pub fn at(path: &str, method: &Method) -> Result<Self, ApiError> {
        let shape = |path| Shape::ALL.into_iter().find(|shape| Some(shape.path()) == path);
        let (endpoint, allowed) = match path {
            _ if let Some(shape) = shape(Some(path)) => (Self::Generate(shape), Method::POST),
            _ if let Some(shape) = shape(path.strip_suffix(PREFETCH)) => {
                (Self::Prefetch(shape), Method::POST)
            }
            _ if let Some(task) = Task::at(path) => (Self::Task(task), Method::POST),
            _ if let Some(kind) = COUNTED.into_iter().find(|&it| path_to_count(it) == path) => {
                (Self::Count(kind), Method::POST)
            }
            "/health" => (Self::Health, Method::GET),
            "/v1/models" => (Self::Models(None), Method::GET),
            _ if let Some(name) = path.strip_prefix(MODEL_PATH) => {
                let name = percent_decode_str(name).decode_utf8_lossy().into_owned();
                (Self::Models(Some(name)), Method::GET)
            }
            _ => return Err(not_found(path)),
        };
        match *method == allowed || (*method == Method::HEAD && allowed == Method::GET) {
            true => Ok(endpoint),
            false => Err(wrong_method(&allowed)),
        }
    }
}

fn not_found(path: &str) -> ApiError {
    let needs_state = path.starts_with("/v1/responses/") || path.starts_with("/v1/conversations");
    let message = match needs_state {
        true => "a router keeps no stored state; send the whole conversation to /v1/responses",
        false => {
            "no such path; a router serves /v1/completions, /v1/chat/completions, /v1/messages, \
             /v1/responses, /v1/embeddings, /v1/rerank, /v1/models, /infill, /tokenize, \
             /detokenize and /health"
        }
    };
    ApiError::new(StatusCode::NOT_FOUND, "unknown_url", message)
}

fn wrong_method(allowed: &Method) -> ApiError {
    let message = format!("this path takes {allowed} requests");
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
        .with_headers([(ALLOW, header_value(allowed.to_string()))])
}
