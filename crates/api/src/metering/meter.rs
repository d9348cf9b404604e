//! Adds up what workers compute for a request, which may be known only after it has ended.

use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use quillpath_trace::Trace;
use tokio::sync::Notify;

#[derive(Clone, Default)]
pub struct Meter(Arc<Shared>);

#[derive(Default)]
struct Shared {
    reading: Mutex<Reading>,
    job_closed: Notify,
    trace: Option<Trace>,
}

#[derive(Default)]
struct Reading {
    jobs: Vec<Job>,
    open_jobs: u32,
    has_races: bool,
    /// Its answer was handed back, and has yet to go on.
    is_displaced: bool,
}

#[derive(Default)]
struct Job {
    computed: u32,
    /// It began while an earlier one was open.
    is_racing: bool,
    has_answered: bool,
    is_free: bool,
}

/// One job's part. A backend keeps it for as long as the job's worker may have more to report.
pub struct JobMeter {
    meter: Meter,
    place: usize,
}

impl Meter {
    pub(super) fn of(trace: Option<Trace>) -> Self {
        Self(Arc::new(Shared { trace, ..Shared::default() }))
    }

    pub fn trace(&self) -> Option<&Trace> {
        self.0.trace.as_ref()
    }

    pub fn open_job(&self) -> JobMeter {
        let mut reading = self.0.reading.lock();
        let is_racing = reading.has_races && reading.open_jobs > 0;
        reading.open_jobs += 1;
        let is_free = reading.is_displaced;
        reading.jobs.push(Job { is_racing, is_free, ..Job::default() });
        JobMeter { meter: self.clone(), place: reading.jobs.len() - 1 }
    }

    /// All that an engine was sent counts as computed, and it is the router that chooses to ask a
    /// second one. So of engines that have a request at once, only one is paid.
    pub(super) fn expect_races(&self) {
        self.0.reading.lock().has_races = true;
    }

    /// The same for the job that was opened last. A stand-in races on after its count is known.
    pub fn note_race(&self) {
        self.0.reading.lock().jobs.last_mut().into_iter().for_each(|it| it.is_racing = true);
    }

    /// A stand-in has handed the answer back to make room for another. Bringing it back is free.
    pub fn note_displacement(&self) {
        self.0.reading.lock().is_displaced = true;
    }

    pub(super) fn computed(&self) -> u32 {
        let paid = |race: &[Job]| {
            let charged = race.iter().filter(|it| !it.is_free);
            charged.max_by_key(|it| (it.has_answered, it.computed)).map_or(0, |it| it.computed)
        };
        let jobs = &self.0.reading.lock().jobs;
        jobs.chunk_by(|_, next| next.is_racing).map(paid).fold(0, u32::saturating_add)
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
    fn job(&self) -> MappedMutexGuard<'_, Job> {
        MutexGuard::map(self.meter.0.reading.lock(), |it| &mut it.jobs[self.place])
    }

    pub fn trace(&self) -> Option<&Trace> {
        self.meter.trace()
    }

    /// Replaces the job's count.
    pub fn set(&mut self, computed: u32) {
        self.job().computed = computed;
    }

    /// The same as its stand-in answers. In a race, the first to do so is paid.
    pub fn began(self, computed: u32) {
        let Reading { jobs, is_displaced, .. } = &mut *self.meter.0.reading.lock();
        *is_displaced = false;
        let has_answered = !jobs.iter().any(|it| it.has_answered);
        jobs[self.place] = Job { computed, has_answered, ..jobs[self.place] };
    }

    /// The same as its engine answers, unless its bridge has reported none because the new count
    /// includes earlier tries.
    pub fn correct(&mut self, computed: u32) {
        let mut job = self.job();
        if job.computed > 0 {
            (job.computed, job.has_answered) = (computed, true);
        }
    }

    /// A worker that has forgotten the job reports less than it did before.
    pub fn raise(&mut self, computed: u32) {
        let mut job = self.job();
        job.computed = job.computed.max(computed);
    }
}

impl Drop for JobMeter {
    fn drop(&mut self) {
        self.meter.0.reading.lock().open_jobs -= 1;
        self.meter.0.job_closed.notify_waiters();
    }
}
