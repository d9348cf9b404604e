//! Adds up what workers compute for a request, which may be known only after it has ended.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Clone, Default)]
pub struct Meter(Arc<Shared>);

#[derive(Default)]
struct Shared {
    reading: Mutex<Reading>,
    job_closed: Notify,
}

#[derive(Default)]
struct Reading {
    computed: u32,
    open_jobs: u32,
}

/// One job's part. A backend keeps it for as long as the job's worker may have more to report.
pub struct JobMeter {
    meter: Meter,
    computed: u32,
}

impl Meter {
    pub fn open_job(&self) -> JobMeter {
        self.0.reading.lock().open_jobs += 1;
        JobMeter { meter: self.clone(), computed: 0 }
    }

    pub(super) fn computed(&self) -> u32 {
        self.0.reading.lock().computed
    }

    pub(super) fn is_settled(&self) -> bool {
        self.0.reading.lock().open_jobs == 0
    }

    pub(super) async fn settled(&self) {
        loop {
            let job_closed = self.0.job_closed.notified();
            if self.is_settled() {
                return;
            }
            job_closed.await;
        }
    }
}

impl JobMeter {
    /// Replaces the job's count.
    pub fn set(&mut self, computed: u32) {
        let mut reading = self.meter.0.reading.lock();
        reading.computed = (reading.computed - self.computed).saturating_add(computed);
        self.computed = computed;
    }

    /// The same, unless its bridge has reported none because the new count includes earlier tries.
    pub fn correct(&mut self, computed: u32) {
        if self.computed > 0 {
            self.set(computed);
        }
    }

    /// A worker that has forgotten the job reports less than it did before.
    pub fn raise(&mut self, computed: u32) {
        self.set(self.computed.max(computed));
    }
}

impl Drop for JobMeter {
    fn drop(&mut self) {
        self.meter.0.reading.lock().open_jobs -= 1;
        self.meter.0.job_closed.notify_waiters();
    }
}
