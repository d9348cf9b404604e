//! One request's span, and those of its stages.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use opentelemetry::propagation::TextMapPropagator;
use opentelemetry::trace::{Span, SpanKind, Status, TraceContextExt, Tracer};
use opentelemetry::{Context, KeyValue};
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::SdkTracer;
use parking_lot::Mutex;

/// A request is always in one stage, and each stage is a span.
#[derive(Clone)]
pub struct Trace(Arc<Shared>);

struct Shared {
    tracer: SdkTracer,
    request: Context,
    /// Its name and start. `None` once the request has ended.
    stage: Mutex<Option<(&'static str, SystemTime)>>,
}

/// A worker that the request is sent to.
pub struct Choice<'a> {
    pub took: Duration,
    pub worker: &'a str,
    /// The prompt's tokens that were thought to be cached.
    pub at_worker: u32,
    pub anywhere: u32,
}

pub struct Ending<'a> {
    pub tenant: &'a str,
    pub model: Option<&'a str>,
    pub outcome: &'static str,
    /// Only if it was refused or failed through no fault of its own.
    pub error: Option<&'static str>,
    pub cached_tokens: u32,
    pub computed_tokens: u32,
    pub output_tokens: u32,
}

fn count(name: &'static str, tokens: u32) -> KeyValue {
    KeyValue::new(name, i64::from(tokens))
}

impl Trace {
    pub(crate) fn begin(tracer: SdkTracer, caller: &Context, path: &str) -> Self {
        let now = SystemTime::now();
        let span = (tracer.span_builder(format!("POST {path}")))
            .with_kind(SpanKind::Server)
            .with_start_time(now)
            .with_attributes([
                KeyValue::new("http.request.method", "POST"),
                KeyValue::new("http.route", path.to_owned()),
            ])
            .start_with_context(&tracer, caller);
        let stage = Mutex::new(Some(("prepare", now)));
        Self(Arc::new(Shared { tracer, request: caller.with_span(span), stage }))
    }

    pub fn id(&self) -> String {
        self.0.request.span().span_context().trace_id().to_string()
    }

    /// Makes an engine's own spans children of the request's.
    pub fn pass_on(&self, headers: &mut Vec<(String, String)>) {
        let mut own = HashMap::new();
        TraceContextPropagator::new().inject_context(&self.0.request, &mut own);
        headers.retain(|(name, _)| !own.contains_key(name));
        headers.extend(own.into_iter().filter(|(_, value)| !value.is_empty()));
    }

    /// It has been read and tokenised.
    pub fn prepared(&self) {
        self.enter(Some("wait"), Duration::ZERO, Vec::new());
    }

    pub fn chose(&self, Choice { took, worker, at_worker, anywhere }: Choice<'_>) {
        self.enter(Some("choose"), took, Vec::new());
        let attributes = vec![
            KeyValue::new("quillpath.worker", worker.to_owned()),
            count("quillpath.tokens_at_worker", at_worker),
            count("quillpath.tokens_anywhere", anywhere),
        ];
        self.enter(Some("first_token"), Duration::ZERO, attributes);
    }

    /// Its worker got the last block from a peer or the store so long `ago`. This overlaps the stage.
    pub fn fetched(&self, ago: Duration) {
        if let Some((_, since)) = *self.0.stage.lock() {
            self.record("fetch", since, ago, Vec::new());
        }
    }

    pub fn began(&self) {
        self.enter(Some("answer"), Duration::ZERO, Vec::new());
    }

    pub fn end(&self, ending: Ending<'_>) {
        self.enter(None, Duration::ZERO, Vec::new());
        let span = self.0.request.span();
        let input_tokens = ending.cached_tokens.saturating_add(ending.computed_tokens);
        span.set_attributes([
            KeyValue::new("quillpath.tenant", ending.tenant.to_owned()),
            KeyValue::new("quillpath.outcome", ending.outcome),
            count("gen_ai.usage.input_tokens", input_tokens),
            count("gen_ai.usage.cache_read.input_tokens", ending.cached_tokens),
            count("gen_ai.usage.output_tokens", ending.output_tokens),
        ]);
        let model = ending.model.map(|it| KeyValue::new("gen_ai.request.model", it.to_owned()));
        span.set_attributes(model);
        if let Some(cause) = ending.error {
            span.set_attribute(KeyValue::new("error.type", cause));
            span.set_status(Status::error(cause));
        }
        span.end();
    }

    /// The stage ended so long `ago`, and its span gets the `attributes`.
    fn enter(&self, next: Option<&'static str>, ago: Duration, attributes: Vec<KeyValue>) {
        let mut stage = self.0.stage.lock();
        let Some((name, since)) = *stage else { return };
        let end = self.record(name, since, ago, attributes);
        *stage = next.map(|name| (name, end));
    }

    /// Gives the span's end.
    fn record(
        &self,
        name: &'static str,
        start: SystemTime,
        ago: Duration,
        attributes: Vec<KeyValue>,
    ) -> SystemTime {
        let Shared { tracer, request, .. } = &*self.0;
        let end = start + start.elapsed().unwrap_or_default().saturating_sub(ago);
        let span = tracer.span_builder(name).with_start_time(start).with_attributes(attributes);
        span.start_with_context(tracer, request).end_with_timestamp(end);
        end
    }
}
