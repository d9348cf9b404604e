//! Accounts for each request's work, in its tenant's limits, the metrics, the log and traces.

pub mod batches;
pub mod entry;
pub mod guess;
pub mod limits;
pub mod log;
pub mod meter;
pub mod observer;
mod prompt;
pub mod streamed;
pub mod tally;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use quillpath_trace::Exporter;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::log::RequestLog;
use crate::error::ApiError;

pub const NO_LOG: &str = "this router cannot write its request log";
/// How long a router that stops waits to hear what was computed for the requests that it cut off.
const SETTLING_TIME: Duration = Duration::from_secs(1);

pub struct Metering {
    log: Option<Arc<RequestLog>>,
    exporter: Option<Arc<Exporter>>,
    unsettled: TaskTracker,
    /// The router has stopped waiting for its requests.
    pub closing: CancellationToken,
    /// It has stopped waiting for workers' counts too.
    closed: CancellationToken,
}

impl Metering {
    pub fn new(log: Option<&Path>, data: Option<&Path>) -> anyhow::Result<Arc<Self>> {
        let (unsettled, closing, closed) = Default::default();
        let log = log.map(|path| RequestLog::open(path, data)).transpose()?;
        let version = quillpath_node::release::current().to_string();
        let exporter = Exporter::from_environment(version)?.map(Arc::new);
        Ok(Arc::new(Self { log, exporter, unsettled, closing, closed }))
    }

    /// Whether the log could account for a new request.
    pub fn has_room(&self) -> bool {
        self.log.as_ref().is_none_or(|it| it.has_room())
    }

    pub fn ensure_room(&self) -> Result<(), ApiError> {
        if self.has_room() { Ok(()) } else { Err(ApiError::unavailable(NO_LOG)) }
    }

    pub async fn watch_log(&self) -> ! {
        let Some(log) = &self.log else { std::future::pending().await };
        log.watch().await
    }

    /// Has the requests that are still open `cut_off`, and accounts for them.
    pub async fn close(&self, cut_off: impl FnOnce()) {
        self.closing.cancel();
        cut_off();
        self.unsettled.close();
        _ = timeout(SETTLING_TIME, self.unsettled.wait()).await;
        self.closed.cancel();
        _ = timeout(SETTLING_TIME, self.unsettled.wait()).await;
        if let Some(log) = &self.log {
            log.close().await;
        }
        if let Some(exporter) = self.exporter.clone() {
            _ = tokio::task::spawn_blocking(move || exporter.close(SETTLING_TIME)).await;
        }
    }
}
