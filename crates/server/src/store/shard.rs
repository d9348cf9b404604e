//! One store's contents, shared by its connections, its readers and its writer.
//!
//! The lock on [`State`] is never held across the disk, so misses, offers and writes take
//! microseconds however slow the disk is.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::{Condvar, Mutex, RwLock};
use prometheus_client::registry::Registry;
use quillpath_core::BlockKey;
use quillpath_core::model::ModelSpec;
use quillpath_core::store::{Catalog, Rejected, RunRef};
use quillpath_core::wire::{ChunkPart, Event, FromStore, ToStore};

use super::disk::{Disk, READERS};
use super::folder::{Folder, Room};
use super::metrics::Metrics;
use super::pending::{Change, Pending};
use super::reader::{self, Job, Reply};
use crate::uplink::Holder;

/// Writes past this are dropped. It is several seconds of a busy store's traffic.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// Keeps a whole chunk's records well within a frame.
const MAX_RECORD_BYTES: usize = 64 << 10;

pub struct Shard {
    pub(super) state: Mutex<State>,
    pub(super) wake_writer: Condvar,
    /// Absent while the disk cannot be used. Locked for writing only to replace it.
    pub(super) disk: RwLock<Option<Disk>>,
    pub(super) folder: Folder,
    pub(super) room: Room,
    pub(super) reads: (flume::Sender<Option<Job>>, flume::Receiver<Option<Job>>),
    pub(super) metrics: Metrics,
    changed: Box<dyn Fn() + Send + Sync>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

pub(super) struct State {
    pub catalog: Catalog,
    pub pending: Pending,
    pub has_disk: bool,
    pub stopping: bool,
}

impl Shard {
    /// Takes back what the folder holds, and starts the threads. `changed` hears of new events.
    pub fn open(
        data: &Path,
        blocks: u64,
        model: &ModelSpec,
        registry: &mut Registry,
        changed: impl Fn() + Send + Sync + 'static,
    ) -> Result<Arc<Self>> {
        let room = Room::new(blocks, model);
        let (catalog, pending) = (Catalog::new(blocks), Pending::default());
        let shard = Arc::new(Self {
            state: Mutex::new(State { catalog, pending, has_disk: false, stopping: false }),
            wake_writer: Condvar::new(),
            disk: RwLock::new(None),
            folder: Folder::open(data, room)?,
            room,
            reads: flume::bounded(reader::MAX_QUEUED_JOBS),
            metrics: Metrics::new(blocks, registry),
            changed: Box::new(changed),
            threads: Mutex::default(),
        });
        if let Err(error) = shard.open_disk() {
            shard.start_afresh(&error);
        }
        for reader in 0..READERS {
            shard.spawn("reader", move |shard| shard.serve_reads(reader))?;
        }
        shard.spawn("writer", Self::serve_writes)?;
        Ok(shard)
    }

    fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(&Self) + Send + 'static,
    ) -> Result<()> {
        let this = self.clone();
        self.threads
            .lock()
            .push(thread::Builder::new().name(name.into()).spawn(move || work(&this))?);
        Ok(())
    }

    /// Withdraws from the routers, answers the queued reads, commits the writes, and closes the disk.
    pub fn close(&self) {
        self.state.lock().stopping = true;
        (self.changed)();
        self.wake_writer.notify_one();
        for _ in 0..READERS {
            self.reads.0.send(None).expect("the shard holds the receiver");
        }
        for thread in self.threads.lock().drain(..) {
            thread.join().expect("a disk thread panicked");
        }
        *self.disk.write() = None;
    }

    /// Never waits for the disk. `reply` is called now, or later from another thread.
    pub fn handle(&self, message: ToStore, reply: &Reply) {
        // Chunks go last first, which leaves a prompt's earlier chunks the more recently used.
        match message {
            ToStore::Read { id, parts } => self.read(id, &parts, reply),
            ToStore::Offer { id, chunks } => {
                let held = chunks.iter().rev().map(|chunk| self.state.lock().catalog.offer(chunk));
                let mut blocks: Vec<u8> = held.collect();
                blocks.reverse();
                reply(FromStore::Held { id, blocks });
            }
            ToStore::Write(parts) => self.write(parts),
        }
    }

    pub fn ranges(&self, prompt: &[BlockKey]) -> Vec<Range<usize>> {
        self.state.lock().catalog.ranges(prompt)
    }

    fn write(&self, parts: Vec<(ChunkPart, Bytes)>) {
        let metrics = &self.metrics;
        if self.state.lock().pending.bytes() > MAX_QUEUED_BYTES {
            metrics.dropped_busy.inc_by(parts.len() as u64);
            return;
        }
        for (part, records) in parts.into_iter().rev() {
            match self.update(|state| state.has_disk.then(|| self.admit(state, &part, records))) {
                Some(Ok(())) => continue,
                Some(Err(Rejected::Detached)) => metrics.dropped_detached.inc(),
                Some(Err(Rejected::Malformed)) => metrics.dropped_malformed.inc(),
                None => metrics.dropped_no_disk.inc(),
            };
        }
    }

    fn admit(
        &self,
        state: &mut State,
        part: &ChunkPart,
        mut records: Bytes,
    ) -> Result<(), Rejected> {
        let given = part.span.keys.len().saturating_sub(part.skip.into());
        if !(1..=given * MAX_RECORD_BYTES).contains(&records.len()) {
            return Err(Rejected::Malformed);
        }
        let written = state.catalog.write(part, records.len())?;
        let mut new_blocks = given;
        for old in written.replaced {
            new_blocks -= old.blocks.len();
            self.metrics.replaced_blocks.inc_by(old.blocks.len() as u64);
            let (offset, records) = (old.bytes().start, records.split_to(old.bytes().len()));
            state.pending.push(Change { run: old.run, head: None, offset, records });
        }
        if let Some((run, head)) = written.added {
            self.metrics.written_blocks.inc_by(new_blocks as u64);
            state.pending.push(Change {
                run,
                head: Some(head.encode().into()),
                offset: 0,
                records,
            });
        }
        Ok(())
    }

    /// Stops claiming a run that cannot be read back.
    pub(super) fn lose(&self, run: RunRef) {
        if self.update(|state| state.catalog.lose(run)) {
            self.metrics.damaged_runs.inc();
        }
    }

    /// Changes the state, and passes the consequences on to the writer and the routers.
    pub(super) fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        for id in state.catalog.take_removed() {
            state.pending.remove(id);
            self.metrics.removed_runs.inc();
        }
        self.metrics.blocks.set(state.catalog.blocks() as i64);
        self.metrics.runs.set(state.catalog.runs() as i64);
        self.metrics.queued_bytes.set(state.pending.bytes() as i64);
        let (has_batch, has_events) = (state.pending.fills_a_batch(), state.catalog.has_events());
        drop(state);
        if has_batch {
            self.wake_writer.notify_one();
        }
        if has_events {
            (self.changed)();
        }
        result
    }
}

/// A store that is draining takes no more reads, so it tells routers that it holds nothing.
impl Holder for Shard {
    fn take_events(&self) -> Vec<Event> {
        let mut state = self.state.lock();
        if state.stopping { vec![Event::Cleared] } else { state.catalog.take_events() }
    }

    fn snapshot(&self) -> (Vec<Event>, Vec<Event>) {
        let mut state = self.state.lock();
        if state.stopping {
            return (vec![Event::Cleared], Vec::new());
        }
        (state.catalog.take_events(), state.catalog.snapshot())
    }
}
