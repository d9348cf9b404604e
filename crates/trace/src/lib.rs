//! Times a request's stages, and exports them as OpenTelemetry spans if the `OTEL_*` variables ask.
//!
//! Spans go into a bounded queue that a thread of its own sends. A full queue drops them, so a
//! receiver that is down or slow holds no request up.

mod quiet;
mod request;
mod story;
mod transport;

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, bail};
use opentelemetry::KeyValue;
use opentelemetry::propagation::TextMapPropagator;
use opentelemetry::trace::TracerProvider;
use opentelemetry_otlp::{
    Protocol, SpanExporter, WithExportConfig, WithHttpConfig, WithTonicConfig,
};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::resource::EnvResourceDetector;
use opentelemetry_sdk::trace::{SdkTracer, SdkTracerProvider};

use self::quiet::Quiet;
pub use self::request::{Ending, Trace};
pub use self::story::{Choice, Reason, Stages, Story};

pub struct Exporter {
    provider: SdkTracerProvider,
    tracer: SdkTracer,
}

fn variable(name: &str) -> Option<String> {
    let value = std::env::var(format!("OTEL_{name}")).ok()?;
    Some(value.trim().to_owned()).filter(|it| !it.is_empty())
}

fn otlp_variable(name: &str) -> Option<String> {
    variable(&format!("EXPORTER_OTLP_TRACES_{name}"))
        .or_else(|| variable(&format!("EXPORTER_OTLP_{name}")))
}

fn is_wanted() -> bool {
    let is_disabled = variable("SDK_DISABLED").is_some_and(|it| it.eq_ignore_ascii_case("true"));
    match variable("TRACES_EXPORTER").map(|it| it.to_ascii_lowercase()).as_deref() {
        _ if is_disabled => false,
        None => otlp_variable("ENDPOINT").is_some(),
        Some(list) => list.split(',').any(|it| it.trim() == "otlp"),
    }
}

fn resource(version: String) -> Resource {
    let named = variable("SERVICE_NAME").map(|name| KeyValue::new("service.name", name));
    // The operator's values come last, and so win.
    Resource::builder()
        .with_service_name("quillpath")
        .with_attribute(KeyValue::new("service.version", version))
        .with_detector(Box::new(EnvResourceDetector::new()))
        .with_attributes(named)
        .build()
}

impl Exporter {
    /// `None` unless the variables name a receiver or the exporter `otlp`. Needs a Tokio runtime.
    pub fn from_environment(version: String) -> anyhow::Result<Option<Self>> {
        if !is_wanted() {
            return Ok(None);
        }
        let builder = SpanExporter::builder();
        let exporter = match otlp_variable("PROTOCOL").as_deref() {
            None | Some("http/protobuf") => {
                let http = builder.with_http().with_http_client(transport::http_client()?);
                http.with_protocol(Protocol::HttpBinary).build()
            }
            Some("grpc")
                if otlp_variable("ENDPOINT").is_some_and(|it| it.starts_with("https:")) =>
            {
                builder.with_tonic().with_tls_config(transport::grpc_tls()?).build()
            }
            Some("grpc") => builder.with_tonic().build(),
            Some(_) => bail!("OTEL_EXPORTER_OTLP_PROTOCOL must be http/protobuf or grpc"),
        };
        let exporter = exporter.context("cannot export traces as OTEL_* asks")?;
        let provider = SdkTracerProvider::builder()
            .with_batch_exporter(Quiet::new(exporter))
            .with_resource(resource(version))
            .build();
        Ok(Some(Self { tracer: provider.tracer("quillpath"), provider }))
    }

    /// Begins a request's span, under the `traceparent` among its `headers` if that is valid.
    pub fn begin(&self, path: &str, headers: Vec<(String, String)>) -> Trace {
        let caller = TraceContextPropagator::new().extract(&HashMap::<_, _>::from_iter(headers));
        Trace::begin(self.tracer.clone(), &caller, path)
    }

    /// Blocks for up to `patience`, to send the spans that wait.
    pub fn close(&self, patience: Duration) {
        _ = self.provider.shutdown_with_timeout(patience);
    }
}

/// The id of the trace that a `traceparent` header names.
pub fn trace_id(traceparent: &str) -> Option<&str> {
    let id = traceparent.split('-').nth(1)?;
    (id.len() == 32 && id.bytes().all(|it| it.is_ascii_hexdigit())).then_some(id)
}
