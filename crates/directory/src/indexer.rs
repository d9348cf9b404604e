//! The threads that write the index, and the queues that feed them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use quillpath_core::Time;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{FromRouter, Incarnation, Report, ReportBody, Role};
use quillpath_index::stream::{Intake, Progress};
use tokio::sync::OwnedSemaphorePermit;

use super::Directory;
use quillpath_node::clock;
use quillpath_node::link::Sender;

/// Half of the queues serve the workers, and half the stores. A store's snapshot takes a thousand
/// times as long as a worker's, and must not be in the way of the workers' events.
pub const QUEUES: usize = 8;
/// Past this, a queue's links drop batches. The gaps withdraw credit, and are repaired later.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// Inputs taken between looks at the repairs.
const ROUND: usize = 64;
const SUMMARY_INTERVAL: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub enum Input {
    Joined(Incarnation, Sender<FromRouter>),
    /// A snapshot's part holds one of its link's places in the queue.
    Report(Report, Option<OwnedSemaphorePermit>),
    /// Its stream is kept for its next link.
    Unlinked,
    Left,
}

struct Queued {
    slot: Slot,
    input: Input,
    arrived: Time,
    bytes: usize,
}

#[derive(Default)]
pub struct Queue {
    inputs: Mutex<VecDeque<Queued>>,
    pushed: Condvar,
    bytes: AtomicUsize,
    summary: Mutex<Summary>,
}

impl Queue {
    pub fn summary(&self) -> Summary {
        self.summary.lock().clone()
    }

    pub fn push(&self, slot: Slot, input: Input) {
        let bytes = if let Input::Report(report, _) = &input { report.weight() } else { 0 };
        self.bytes.fetch_add(bytes, Ordering::Relaxed);
        self.inputs.lock().push_back(Queued { slot, input, arrived: clock::now(), bytes });
        self.pushed.notify_one();
    }

    /// For a batch or an echo.
    pub fn offer(&self, slot: Slot, report: Report) {
        if self.bytes() <= MAX_QUEUED_BYTES || matches!(report.body, ReportBody::Echo(_)) {
            self.push(slot, Input::Report(report, None));
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Ordering::Relaxed)
    }

    /// Moves the next inputs into `round`, waiting a while if there are none.
    fn take(&self, round: &mut Vec<Queued>, patience: Duration) {
        let mut inputs = self.inputs.lock();
        if inputs.is_empty() {
            self.pushed.wait_for(&mut inputs, patience);
        }
        let count = inputs.len().min(ROUND);
        round.extend(inputs.drain(..count));
    }

    /// How long the oldest input has waited.
    fn lag(&self, now: Time) -> Duration {
        self.inputs.lock().front().map_or(Duration::ZERO, |oldest| now - oldest.arrived)
    }
}

/// A queue's recent state, for status pages and metrics.
#[derive(Clone, Default)]
pub struct Summary {
    pub streams: Arc<[(Slot, Progress)]>,
    pub totals: Progress,
    /// The longest that a report waited in the queue, over the last second or two.
    pub lag: Duration,
}

fn queue_of_worker(slot: Slot) -> usize {
    2 * slot.0 as usize % QUEUES
}

impl Directory {
    /// The queue for a node that joins.
    pub(super) fn choose_queue(&self, slot: Slot, role: &Role) -> usize {
        match role {
            Role::Worker(_) => queue_of_worker(slot),
            Role::Store => 2 * self.stores_joined.fetch_add(1, Ordering::Relaxed) % QUEUES + 1,
        }
    }

    pub(super) fn workers_queue(&self, slot: Slot) -> &Queue {
        &self.queues[queue_of_worker(slot)]
    }

    /// The threads end once the directory is dropped.
    pub(super) fn spawn_indexers(self: &Arc<Self>) -> std::io::Result<()> {
        for queue in 0..QUEUES {
            let indexer = Indexer {
                intake: Intake::new(self.index.clone(), self.leases.clone()),
                senders: HashMap::default(),
                lags: Default::default(),
                second_began: Time::ZERO,
            };
            let (name, directory) = (format!("indexer-{queue}"), Arc::downgrade(self));
            std::thread::Builder::new().name(name).spawn(move || indexer.run(directory, queue))?;
        }
        Ok(())
    }
}

struct Indexer {
    intake: Intake,
    senders: HashMap<Slot, Sender<FromRouter>>,
    /// The longest waits in the last second and in this one.
    lags: [Duration; 2],
    second_began: Time,
}

impl Indexer {
    fn run(mut self, directory: Weak<Directory>, queue: usize) {
        let (mut round, mut summarised, mut has_news) = (Vec::new(), Time::ZERO, false);
        while let Some(directory) = directory.upgrade() {
            let queue = &directory.queues[queue];
            if queue.inputs.lock().is_empty() {
                directory.pace.long_nap();
            }
            let is_busy = has_news || !self.intake.is_calm();
            queue.take(&mut round, if is_busy { SUMMARY_INTERVAL } else { LONGEST_WAIT });
            has_news |= !round.is_empty();
            for queued in round.drain(..) {
                queue.bytes.fetch_sub(queued.bytes, Ordering::Relaxed);
                self.take(queued, &directory);
            }
            let now = clock::now();
            let is_linking = directory.is_linking.load(Ordering::Relaxed);
            let lag = if is_linking { Duration::MAX } else { queue.lag(now) };
            for (slot, repair) in self.intake.repairs(lag, now) {
                let _ = self.senders[&slot].send(&FromRouter::Repair(repair));
            }
            if now - summarised >= SUMMARY_INTERVAL {
                (summarised, has_news) = (now, false);
                *queue.summary.lock() = self.summarise(now);
            }
        }
    }

    fn take(&mut self, Queued { slot, input, arrived, .. }: Queued, directory: &Directory) {
        let now = clock::now();
        self.lags[1] = self.lags[1].max(now - arrived);
        match input {
            Input::Joined(incarnation, sender) => {
                self.intake.join(slot, incarnation);
                self.senders.insert(slot, sender);
            }
            Input::Report(report, _place) => self.intake.receive(slot, &report, now - arrived, now),
            Input::Unlinked => self.intake.unlink(slot),
            Input::Left => {
                self.intake.leave(slot);
                self.senders.remove(&slot);
                directory.members.lock().free(slot);
            }
        }
    }

    fn summarise(&mut self, now: Time) -> Summary {
        if now - self.second_began >= Duration::from_secs(1) {
            (self.lags, self.second_began) = ([self.lags[1], Duration::ZERO], now);
        }
        Summary {
            streams: self.intake.progress().collect(),
            totals: self.intake.totals(),
            lag: self.lags[0].max(self.lags[1]),
        }
    }
}
