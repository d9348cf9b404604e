//! The SDK logs each batch that fails, and a busy router sends many a second.

use std::time::{Duration, Instant};

use opentelemetry_sdk::Resource;
use opentelemetry_sdk::error::OTelSdkResult;
use opentelemetry_sdk::trace::{SpanData, SpanExporter};
use parking_lot::Mutex;

const REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// An exporter that reports one failure a minute.
#[derive(Debug)]
pub struct Quiet<E> {
    exporter: E,
    reported_at: Mutex<Option<Instant>>,
}

impl<E> Quiet<E> {
    pub fn new(exporter: E) -> Self {
        Self { exporter, reported_at: Mutex::default() }
    }
}

impl<E: SpanExporter> SpanExporter for Quiet<E> {
    async fn export(&self, batch: Vec<SpanData>) -> OTelSdkResult {
        let outcome = self.exporter.export(batch).await;
        let mut reported_at = self.reported_at.lock();
        if outcome.is_ok() || reported_at.is_some_and(|at| at.elapsed() < REPORT_INTERVAL) {
            return Ok(());
        }
        *reported_at = Some(Instant::now());
        outcome
    }

    fn shutdown_with_timeout(&self, timeout: Duration) -> OTelSdkResult {
        self.exporter.shutdown_with_timeout(timeout)
    }

    fn set_resource(&mut self, resource: &Resource) {
        self.exporter.set_resource(resource);
    }
}
