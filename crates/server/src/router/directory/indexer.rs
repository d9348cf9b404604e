//! The thread that writes the index, and the queue that feeds it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use quillpath_core::Time;
use quillpath_core::index::Slot;
use quillpath_core::stream::{Intake, Progress, Totals};
use quillpath_core::wire::{FromRouter, Incarnation, Report};
use tokio::sync::OwnedSemaphorePermit;

use super::Directory;
use crate::clock;
use crate::link::Sender;

/// Past this, links drop batches. The gaps withdraw credit, and are repaired when there is time.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// Inputs taken between looks at the repairs and the clock's other duties.
const ROUND: usize = 64;
const CHORE_INTERVAL: Duration = Duration::from_millis(50);
/// Nodes redial twice a second or more, so by now all that are alive have dialled.
const SHORTEST_START: Duration = Duration::from_secs(1);
/// While nodes join more often than this, more are taken to be on their way...
const JOINING_LULL: Duration = Duration::from_millis(250);
/// ...though not for ever.
const LONGEST_START: Duration = Duration::from_secs(10);

pub enum Input {
    Joined(Incarnation, Sender<FromRouter>),
    /// A snapshot's part holds one of its link's places in the queue.
    Report(Report, Option<OwnedSemaphorePermit>),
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
}

impl Queue {
    pub fn push(&self, slot: Slot, input: Input) {
        let bytes = if let Input::Report(report, _) = &input { report.weight() } else { 0 };
        self.bytes.fetch_add(bytes, Ordering::Relaxed);
        self.inputs.lock().push_back(Queued { slot, input, arrived: clock::now(), bytes });
        self.pushed.notify_one();
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Ordering::Relaxed)
    }

    pub fn is_full(&self) -> bool {
        self.bytes() > MAX_QUEUED_BYTES
    }

    /// Moves the next inputs into `round`, waiting a short while if there are none.
    fn take(&self, round: &mut Vec<Queued>) {
        let mut inputs = self.inputs.lock();
        if inputs.is_empty() {
            self.pushed.wait_for(&mut inputs, CHORE_INTERVAL);
        }
        let count = inputs.len().min(ROUND);
        round.extend(inputs.drain(..count));
    }

    /// How long the oldest input has waited.
    fn lag(&self, now: Time) -> Duration {
        self.inputs.lock().front().map_or(Duration::ZERO, |oldest| now - oldest.arrived)
    }
}

/// The indexer's state as of its last chores, for status pages and metrics.
#[derive(Default)]
pub struct Summary {
    /// In order of slot.
    pub streams: Arc<[(Slot, Progress)]>,
    pub totals: Totals,
    /// The longest that a report waited in the queue, over the last second or two.
    pub lag: Duration,
}

pub struct Indexer {
    intake: Intake,
    senders: HashMap<Slot, Sender<FromRouter>>,
    /// Nodes that have yet to be told that the router has caught up with them.
    newcomers: Vec<Slot>,
    started: Time,
    last_join: Time,
    last_chores: Time,
    /// The longest waits in the last second and in this one, which began at the given time.
    lags: (Duration, Duration, Time),
}

impl Indexer {
    /// The thread ends once the directory is dropped.
    pub fn spawn(directory: &Arc<Directory>) -> std::io::Result<()> {
        let now = clock::now();
        let indexer = Self {
            intake: Intake::new(directory.index.clone(), directory.leases.clone()),
            senders: HashMap::default(),
            newcomers: Vec::new(),
            started: now,
            last_join: now,
            last_chores: Time::ZERO,
            lags: Default::default(),
        };
        let directory = Arc::downgrade(directory);
        std::thread::Builder::new().name("indexer".into()).spawn(|| indexer.run(directory))?;
        Ok(())
    }

    fn run(mut self, directory: Weak<Directory>) {
        let mut round = Vec::new();
        while let Some(directory) = directory.upgrade() {
            directory.queue.take(&mut round);
            for queued in round.drain(..) {
                self.take(queued, &directory);
            }
            let now = clock::now();
            for (slot, repair) in self.intake.repairs(directory.queue.lag(now), now) {
                let _ = self.senders[&slot].send(&FromRouter::Repair(repair));
            }
            if now - self.last_chores >= CHORE_INTERVAL {
                self.last_chores = now;
                self.chores(&directory, now);
            }
        }
    }

    fn take(&mut self, Queued { slot, input, arrived, bytes }: Queued, directory: &Directory) {
        let now = clock::now();
        self.lags.1 = self.lags.1.max(now - arrived);
        match input {
            Input::Joined(incarnation, sender) => {
                self.intake.join(slot, incarnation);
                self.senders.insert(slot, sender);
                self.newcomers.push(slot);
                self.last_join = now;
            }
            Input::Report(report, _place) => self.intake.receive(slot, &report, now - arrived, now),
            Input::Left => {
                self.intake.leave(slot);
                self.senders.remove(&slot);
                self.newcomers.retain(|&newcomer| newcomer != slot);
                directory.members.lock().free(slot);
            }
        }
        directory.queue.bytes.fetch_sub(bytes, Ordering::Relaxed);
    }

    fn chores(&mut self, directory: &Directory, now: Time) {
        // The fleet goes first, so that by the time a store is ready, workers have been told of it.
        directory.members.lock().tell(now);
        for slot in self.newcomers.extract_if(.., |slot| directory.leases.is_credited(*slot, now)) {
            let _ = self.senders[&slot].send(&FromRouter::CaughtUp);
        }

        let age = now - self.started;
        if !directory.is_ready()
            && age >= SHORTEST_START
            && (now - self.last_join >= JOINING_LULL || age >= LONGEST_START)
            && self.intake.is_caught_up(now)
        {
            directory.ready.store(true, Ordering::Release);
        }

        if now - self.lags.2 >= Duration::from_secs(1) {
            self.lags = (self.lags.1, Duration::ZERO, now);
        }
        *directory.summary.lock() = Summary {
            streams: self.intake.progress().collect(),
            totals: self.intake.totals(),
            lag: self.lags.0.max(self.lags.1),
        };
    }
}
