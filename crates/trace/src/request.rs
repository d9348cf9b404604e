//! Times one request's stages, for its line in the log and for its spans.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use opentelemetry::propagation::TextMapPropagator;
use opentelemetry::trace::{Span, SpanKind, Status, TraceContextExt, Tracer};
use opentelemetry::{Context, KeyValue};
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::SdkTracer;
use parking_lot::Mutex;

use crate::story::{Choice, Stage, Story};

/// A request is always in one stage. With an exporter, each stage is a span.
#[derive(Clone)]
pub struct Trace(Arc<Shared>);

struct Shared {
    spans: Option<Spans>,
    progress: Mutex<Progress>,
}

struct Spans {
    tracer: SdkTracer,
    request: Context,
    /// The request's start on both clocks.
    began: (Instant, SystemTime),
}

struct Progress {
    /// With its start. `None` once the request has ended.
    stage: Option<(Stage, Instant)>,
    story: Story,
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
    pub fn without_spans() -> Self {
        Self::new(Instant::now(), None)
    }

    pub(crate) fn begin(tracer: SdkTracer, caller: &Context, path: &str) -> Self {
        let began = (Instant::now(), SystemTime::now());
        let span = (tracer.span_builder(format!("POST {path}")))
            .with_kind(SpanKind::Server)
            .with_start_time(began.1)
            .with_attributes([
                KeyValue::new("http.request.method", "POST"),
                KeyValue::new("http.route", path.to_owned()),
            ])
            .start_with_context(&tracer, caller);
        Self::new(began.0, Some(Spans { tracer, request: caller.with_span(span), began }))
    }

    fn new(now: Instant, spans: Option<Spans>) -> Self {
        let progress = Progress { stage: Some((Stage::Prepare, now)), story: Story::default() };
        Self(Arc::new(Shared { spans, progress: progress.into() }))
    }

    pub fn id(&self) -> Option<String> {
        Some(self.0.spans.as_ref()?.request.span().span_context().trace_id().to_string())
    }

    /// Makes an engine's own spans children of the request's.
    pub fn pass_on(&self, headers: &mut Vec<(String, String)>) {
        let Some(spans) = &self.0.spans else { return };
        let mut own = HashMap::new();
        TraceContextPropagator::new().inject_context(&spans.request, &mut own);
        headers.retain(|(name, _)| !own.contains_key(name));
        headers.extend(own.into_iter().filter(|(_, value)| !value.is_empty()));
    }

    /// It has been read and tokenised.
    pub fn prepared(&self) {
        self.enter(Some(Stage::Wait), Duration::ZERO, None);
    }

    /// Choosing `took` so long.
    pub fn chose(&self, took: Duration, choice: Choice) {
        self.enter(Some(Stage::Choose), took, None);
        self.enter(Some(Stage::FirstToken), Duration::ZERO, Some(&choice));
        self.0.progress.lock().story.chose(choice);
    }

    /// It looks beyond a worker.
    pub fn set_back(&self, cause: &'static str) {
        self.0.progress.lock().story.set_back(cause);
    }

    /// Its worker got the last block from a peer or the store so long `ago`. This overlaps the stage.
    pub fn fetched(&self, ago: Duration) {
        let Progress { stage, story } = &mut *self.0.progress.lock();
        if let Some((_, since)) = *stage {
            self.record(story, (Stage::Fetch, since), ago, None);
        }
    }

    pub fn began(&self) {
        self.enter(Some(Stage::Answer), Duration::ZERO, None);
    }

    /// Ends its last stage.
    pub fn stop(&self) -> Story {
        self.enter(None, Duration::ZERO, None);
        std::mem::take(&mut self.0.progress.lock().story)
    }

    /// Ends its span, once it has stopped and its counts are known.
    pub fn end(&self, ending: Ending<'_>) {
        let Some(spans) = &self.0.spans else { return };
        let span = spans.request.span();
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
        span.end_with_timestamp(spans.date(Instant::now()));
    }

    /// The stage ended so long `ago`, perhaps with a `choice`.
    fn enter(&self, next: Option<Stage>, ago: Duration, choice: Option<&Choice>) {
        let Progress { stage, story } = &mut *self.0.progress.lock();
        let Some(last) = *stage else { return };
        let end = self.record(story, last, ago, choice);
        *stage = next.map(|next| (next, end));
    }

    /// Gives the stage's end.
    fn record(
        &self,
        story: &mut Story,
        (stage, start): (Stage, Instant),
        ago: Duration,
        choice: Option<&Choice>,
    ) -> Instant {
        let end = start + start.elapsed().saturating_sub(ago);
        story.spent(stage, end - start);
        if let Some(spans @ Spans { tracer, request, .. }) = &self.0.spans {
            let attributes = choice.into_iter().flat_map(|it| {
                [
                    KeyValue::new("quillpath.worker", it.worker.to_string()),
                    count("quillpath.tokens_at_worker", it.tokens_at_worker),
                    count("quillpath.tokens_anywhere", it.tokens_anywhere),
                ]
            });
            let span = tracer.span_builder(stage.name()).with_start_time(spans.date(start));
            let mut span = span.with_attributes(attributes).start_with_context(tracer, request);
            span.end_with_timestamp(spans.date(end));
        }
        end
    }
}

impl Spans {
    fn date(&self, time: Instant) -> SystemTime {
        self.began.1 + (time - self.began.0)
    }
}
