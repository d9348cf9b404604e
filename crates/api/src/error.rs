//! Failures as OpenAI's and Anthropic's clients expect them.

use std::borrow::Cow;
use std::time::Duration;

use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::{Response, StatusCode};
use serde_json::{Value, json};

use super::{Outcome, Refusal, RefusalKind, Reply};
use quillpath_node::share::Shortfall;

/// Clients treat a hint of zero as no hint, and Claude Code gives up at one above 60 s.
const RETRY_RANGE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(60));
/// Jitter is up to half the wait, and at most this.
const MAX_JITTER: Duration = Duration::from_secs(5);

/// The codes of the refusals after which agents mend their history.
pub const TOO_LONG: &str = "context_length_exceeded";
pub const BAD_IMAGE: &str = "invalid_image";

/// Whose clients a request comes from, which decides how errors are spelt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    OpenAi,
    Anthropic,
}

/// Marks a response that refuses a request only because none of this cluster's engines suits it.
#[derive(Clone, Copy)]
pub struct Unfit;

#[derive(Debug)]
pub struct ApiError {
    status: StatusCode,
    code: &'static str,
    message: Cow<'static, str>,
    /// The field at fault.
    param: Option<String>,
    pub refusal: Option<Refusal>,
    headers: Vec<(HeaderName, HeaderValue)>,
    is_unfit: bool,
}

impl ApiError {
    pub fn new(
        status: StatusCode,
        code: &'static str,
        message: impl Into<Cow<'static, str>>,
    ) -> Self {
        Self {
            status,
            code,
            message: message.into(),
            param: None,
            refusal: None,
            headers: Vec::new(),
            is_unfit: false,
        }
    }

    /// Says that another cell's engines might take the request.
    pub fn unfit(self) -> Self {
        Self { is_unfit: true, ..self }
    }

    pub fn is_unfit(&self) -> bool {
        self.is_unfit
    }

    /// Passes that on to the response that stands for this error.
    pub fn mark(&self, response: &mut Response<Reply>) {
        if self.is_unfit {
            response.extensions_mut().insert(Unfit);
        }
    }

    pub fn with_headers(
        mut self,
        headers: impl IntoIterator<Item = (HeaderName, HeaderValue)>,
    ) -> Self {
        self.headers.extend(headers);
        self
    }

    pub fn bad_request(message: impl Into<Cow<'static, str>>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    pub fn too_large(message: String) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", message)
    }

    pub fn unavailable(message: &'static str) -> Self {
        Self { message: message.into(), ..RefusalKind::NoWorker.into() }
    }

    /// A client that sends the request again is told if its key is gone.
    pub fn removed() -> Self {
        Self::unavailable("the request's tenant was removed or purged, or its key revoked")
    }

    pub fn saying(self, message: String) -> Self {
        Self { message: message.into(), ..self }
    }

    pub fn cause(&self) -> &'static str {
        self.refusal.map_or(self.code, |refusal| refusal.kind.name())
    }

    pub fn outcome(&self) -> Outcome {
        Outcome::of(self.status)
    }

    pub fn for_openai(&self) -> Value {
        let kind = match self.status.as_u16() {
            401 => "authentication_error",
            429 => "rate_limit_error",
            500.. => "server_error",
            _ => "invalid_request_error",
        };
        // Codex knows a refusal of images by these words.
        let cue = match self.code {
            BAD_IMAGE => "The image data you provided does not represent a valid image: ",
            _ => "",
        };
        json!({"message": format!("{cue}{}", self.message), "type": kind, "param": self.param, "code": self.code})
    }

    fn for_anthropic(&self) -> Value {
        let kind = match self.status.as_u16() {
            401 => "authentication_error",
            403 => "permission_error",
            404 => "not_found_error",
            413 => "request_too_large",
            429 => "rate_limit_error",
            503 => "overloaded_error",
            500.. => "api_error",
            _ => "invalid_request_error",
        };
        // Claude Code shortens its history, or takes images out of it, when it sees these words.
        let cue = match self.code {
            TOO_LONG => "prompt is too long: ",
            BAD_IMAGE => "Could not process image: ",
            _ => "",
        };
        json!({"type": kind, "message": format!("{cue}{}", self.message)})
    }

    fn json(&self, dialect: Dialect) -> String {
        match dialect {
            Dialect::OpenAi => format!(r#"{{"error":{}}}"#, self.for_openai()),
            Dialect::Anthropic => format!(r#"{{"type":"error","error":{}}}"#, self.for_anthropic()),
        }
    }

    /// A whole HTTP/1.1 response that closes its connection.
    pub fn last_words(self) -> Vec<u8> {
        let (status, json) = (self.status, self.json(Dialect::OpenAi));
        let mut words = format!("HTTP/1.1 {status}\r\nconnection: close\r\n");
        for (name, value) in self.response(Dialect::OpenAi).headers() {
            words += &format!("{name}: {}\r\n", value.to_str().unwrap_or_default());
        }
        format!("{words}content-length: {}\r\n\r\n{json}", json.len()).into()
    }

    /// Ends a stream. Some clients take an error object without the event's name for a success.
    pub fn event(&self, dialect: Dialect) -> String {
        format!("event: error\ndata: {}\n\n", self.json(dialect))
    }

    pub fn response(self, dialect: Dialect) -> Response<Reply> {
        let mut response = super::body::json(self.json(dialect));
        *response.status_mut() = self.status;
        self.mark(&mut response);
        let headers = response.headers_mut();
        if matches!(Outcome::of(self.status), Outcome::Busy | Outcome::NoWorker) {
            hint_retry(headers, self.refusal.map_or(Duration::from_secs(1), |it| it.retry_after));
        }
        // Both SDKs would send it again, to the next two engines.
        if self.refusal.is_some_and(|it| it.kind == RefusalKind::EnginesFailed) {
            headers.insert("x-should-retry", HeaderValue::from_static("false"));
        }
        headers.extend(self.headers);
        if self.status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

/// Clients add no jitter to a hint, so those refused together would otherwise return together.
pub fn hint_retry(headers: &mut HeaderMap, wait: Duration) {
    let wait = wait.clamp(RETRY_RANGE.0, RETRY_RANGE.1);
    let jitter = (wait / 2).min(MAX_JITTER).min(RETRY_RANGE.1 - wait);
    let wait = wait + jitter.mul_f64(fastrand::f64());
    let millis = wait.as_millis() as u64;
    headers.insert(header::RETRY_AFTER, millis.div_ceil(1000).into());
    headers.insert("retry-after-ms", millis.into());
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let (status, code) = refusal.kind.status();
        Self { refusal: Some(refusal), ..Self::new(status, code, refusal.kind.message()) }
    }
}

impl From<RefusalKind> for ApiError {
    fn from(kind: RefusalKind) -> Self {
        Refusal::from(kind).into()
    }
}

/// Of memory.
impl From<Shortfall> for ApiError {
    fn from(shortfall: Shortfall) -> Self {
        match shortfall {
            Shortfall::ForNow => RefusalKind::Memory.into(),
            Shortfall::Always(most) => Self::too_large(format!(
                "the request needs more than the {} MiB of this router's memory that one may take",
                most >> 20
            )),
        }
    }
}

impl From<quillpath_prompt::BadRequest> for ApiError {
    fn from(error: quillpath_prompt::BadRequest) -> Self {
        Self {
            param: error.param,
            ..Self::new(
                StatusCode::BAD_REQUEST,
                error.code.unwrap_or("invalid_request"),
                error.message,
            )
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hint_is_never_over_a_minute_nor_early_within_one() {
        for seconds in (50..70).cycle().take(1000) {
            let mut headers = HeaderMap::new();
            hint_retry(&mut headers, Duration::from_secs(seconds));
            let hint: u64 = headers[header::RETRY_AFTER].to_str().unwrap().parse().unwrap();
            assert!((seconds.min(60)..=60).contains(&hint), "{hint} for {seconds}");
        }
    }
}
