//! One store's contents, shared by its connections, its readers and its writer.
//!
//! The lock on [`State`] is never held across the disk, so misses, offers and writes take
//! microseconds however slow the disk is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use quillpath_catalog::{Admit, Catalog, Rejected, RunId, RunRef, Size};
use quillpath_core::Seeds;
use quillpath_core::ledger::Retired;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{ChunkOffer, ChunkWrite, Event, Member, Remains, Stock};
use quillpath_core::{BlockKey, CHUNK_BLOCKS, Owner, ShortHash};
use tokio::sync::{Notify, mpsc};

use super::bulk::PARENT_WAIT;
use super::copies::Copies;
use super::files::Unused;
use super::folder::Folder;
use super::gate::Gate;
use super::log::cost;
use super::metrics::Metrics;
use super::owners::SeedFile;
use super::pending::{Change, Pending};
use super::reader::{self, READERS, ReadTask};
use super::room::Room;
use super::segment::Records;
use super::writer::Disk;
use quillpath_node::ledger::unix_time;
use quillpath_node::uplink::Holder;

/// Writes past this are dropped. It is several seconds of a busy store's traffic.
pub(super) const MAX_QUEUED_BYTES: usize = 128 << 20;
/// Keeps a whole chunk's records well within a frame.
const MAX_RECORD_BYTES: usize = 64 << 10;

/// Routers' orders past this many are dropped.
const MAX_COPY_ORDERS: usize = 4_096;

/// Runs that a router wants on a store of another cell.
type CopyOrder = (Member, Vec<RunRef>);

#[derive(Clone, Copy)]
pub struct Settings {
    pub blocks: u64,
    pub max_runs: usize,
    /// An operator chose the size. Otherwise it never makes the store drop what its folder holds.
    pub is_exact: bool,
    /// Any purge also wipes the blocks that name no tenant.
    pub purges_unowned: bool,
    pub copies: Copies,
}

pub struct Shard {
    pub(super) settings: Settings,
    pub(super) state: Mutex<State>,
    pub(super) wake_writer: Condvar,
    pub(super) wake_checker: Condvar,
    /// The catalog has been read from the disk anew.
    pub(super) reopened: Notify,
    /// Chunks share these by their hashes. With only one, each block would wake every writer.
    pub(super) file_arrived: [Condvar; 64],
    pub(super) seed_file: SeedFile,
    pub(super) folder: Arc<Folder>,
    pub(super) room: Room,
    /// For reading and writing engines' files.
    pub(super) gate: Gate,
    pub(super) reads: (flume::Sender<Option<ReadTask>>, flume::Receiver<Option<ReadTask>>),
    pub(super) copy_orders:
        (mpsc::Sender<CopyOrder>, tokio::sync::Mutex<mpsc::Receiver<CopyOrder>>),
    pub(super) metrics: Metrics,
    changed: Box<dyn Fn() + Send + Sync>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

pub(super) struct State {
    pub catalog: Catalog,
    pub seeds: Seeds,
    pub pending: Pending,
    /// By the numbers of their segments.
    pub files: HashMap<u32, Records>,
    pub gone: Gone,
    /// The catalog or the disk may still have blocks of owners that are gone.
    pub is_purging: bool,
    pub takes_writes: bool,
    /// The disk that is left for other stores' runs, once the queue has been written.
    pub room_for_copies: u64,
    /// A file or folder that could not be opened, so the catalog may lack blocks that the disk has.
    pub unread: Option<PathBuf>,
    /// The log has said within this hour that the disk is short.
    pub has_told_shortage: bool,
    /// The files that are being received.
    pub arriving: Vec<Unused>,
    /// Since when every read of these runs has failed.
    pub unreadable: BTreeMap<RunRef, Instant>,
    /// The runs below the first id are durable, and those below the second are waited for.
    pub to_sync: Range<RunId>,
    /// The store is handing its last blocks over, so no new one may stay behind.
    pub is_withdrawn: bool,
    pub stopping: bool,
}

impl State {
    /// Queues a run that the catalog has just added.
    pub fn queue_run(&mut self, run: RunRef, records: Bytes) {
        let disk = cost(self.catalog.size_of(run).expect("the run is held"));
        self.room_for_copies = self.room_for_copies.saturating_sub(disk);
        self.pending.push_new(run, records, disk);
    }

    /// Whether the log can take `write` with no eviction.
    pub fn has_room_for(&self, write: &ChunkWrite) -> bool {
        let heads = cost(Size { blocks: write.blocks() as u8, record_bytes: 0 });
        write.records.len() as u64 + heads <= self.room_for_copies
    }

    /// Whose blocks are being erased, if any are.
    pub fn purge(&self) -> Option<Gone> {
        self.is_purging.then(|| self.gone.clone())
    }

    /// Of the engines' files, held or waiting to be deleted.
    pub fn bytes_in_files(&self) -> u64 {
        let unused = self.pending.unused.iter().map(|it| u64::from(it.file.bytes));
        self.catalog.file_bytes() + unused.sum::<u64>()
    }
}

/// Whose blocks the store must not keep.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Gone {
    retired: Arc<Retired>,
    unowned: bool,
}

impl Gone {
    pub fn covers(&self, owner: Option<Owner>) -> bool {
        owner.map_or(self.unowned, |owner| self.retired.covers(owner))
    }
}

impl Shard {
    /// Takes back what the folder holds, and starts the threads. `changed` hears of new events.
    pub fn open(
        data: &Path,
        settings: Settings,
        model: &ModelSpec,
        registry: &mut Registry,
        changed: impl Fn() + Send + Sync + 'static,
    ) -> Result<Arc<Self>> {
        let shard = Self::new(data, settings, model, registry, Box::new(changed))?;
        shard.start(shard.open_disk().ok())?;
        Ok(shard)
    }

    pub(super) fn new(
        data: &Path,
        settings: Settings,
        model: &ModelSpec,
        registry: &mut Registry,
        changed: Box<dyn Fn() + Send + Sync>,
    ) -> Result<Arc<Self>> {
        let room = Room::new(settings.blocks, model);
        let (order, orders) = mpsc::channel(MAX_COPY_ORDERS);
        Ok(Arc::new(Self {
            settings,
            folder: Arc::new(Folder::open(data, room)?),
            state: Mutex::new(State {
                catalog: Catalog::on_disk(settings.blocks, room.per_block, settings.max_runs),
                seeds: Seeds::new(1024),
                pending: Pending::default(),
                files: HashMap::default(),
                gone: Gone::default(),
                is_purging: false,
                takes_writes: false,
                room_for_copies: u64::MAX,
                unread: Some(data.into()),
                has_told_shortage: false,
                arriving: Vec::new(),
                unreadable: BTreeMap::new(),
                to_sync: RunId(0)..RunId(0),
                is_withdrawn: false,
                stopping: false,
            }),
            wake_writer: Condvar::new(),
            wake_checker: Condvar::new(),
            reopened: Notify::new(),
            seed_file: SeedFile::default(),
            file_arrived: [const { Condvar::new() }; _],
            room,
            gate: Gate::new(),
            reads: flume::bounded(reader::MAX_QUEUED_JOBS),
            copy_orders: (order, orders.into()),
            metrics: Metrics::new(registry),
            changed,
            threads: Mutex::default(),
        }))
    }

    pub(super) fn start(self: &Arc<Self>, disk: Option<Disk>) -> Result<()> {
        (0..READERS).try_for_each(|_| self.spawn("reader", Self::serve_reads))?;
        self.spawn("checker", Self::retry_failed_reads)?;
        self.spawn("writer", |shard| shard.serve_writes(disk))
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

    /// Withdraws from the routers, answers the queued reads, and makes the writes durable.
    pub fn close(&self) {
        self.state.lock().stopping = true;
        (self.changed)();
        self.wake_writer.notify_one();
        self.wake_checker.notify_one();
        for _ in 0..READERS {
            self.reads.0.send(None).expect("the shard holds the receiver");
        }
        for thread in self.threads.lock().drain(..) {
            thread.join().expect("a disk thread panicked");
        }
        // Files that are still arriving are refused and deleted, so a clean stop leaves none.
        let deadline = Instant::now() + PARENT_WAIT;
        while !self.state.lock().arriving.is_empty() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(5));
        }
        self.save_seeds();
    }

    pub fn ranges(&self, prompt: &[BlockKey]) -> Vec<Range<usize>> {
        self.state.lock().catalog.ranges(prompt)
    }

    /// Tells another store how many leading blocks of each chunk are held.
    pub(super) fn offer(&self, chunks: &[ChunkOffer], in_use: bool) -> Vec<u8> {
        self.update(|state| state.catalog.offer_copies(chunks, in_use))
    }

    /// Raises the counts of tenants that are gone to the most, so that nothing of theirs is sent.
    pub(super) fn decline_gone(&self, chunks: &[ChunkOffer], counts: &mut [u8]) {
        let gone = self.state.lock().gone.clone();
        let unwanted = chunks.iter().zip(counts).filter(|(it, _)| gone.covers(it.label.owner));
        unwanted.for_each(|(_, count)| *count = CHUNK_BLOCKS as u8);
    }

    /// The same for a worker, which has used them.
    pub(super) fn offer_in_use(&self, chunks: &[ChunkOffer]) -> Vec<u8> {
        self.update(|state| state.catalog.offer_in_use(chunks))
    }

    /// Returns how many blocks are held, if that is fewer than the write skips.
    pub(super) fn write(&self, write: ChunkWrite, admit: Admit) -> Option<u8> {
        self.update(|state| {
            if let Some(refusals) = self.refusal(state, write.label.owner) {
                refusals.inc();
                return None;
            }
            let why = self.admit(state, write, admit).err()?;
            self.metrics.rejections(why)?.inc();
            if let Rejected::Detached { held } = why { Some(held) } else { None }
        })
    }

    /// What counts the reason for which the store takes nothing of `owner`'s now, if there is one.
    pub(super) fn refusal(&self, state: &State, owner: Option<Owner>) -> Option<&Counter> {
        match state {
            // Once the writer has ended, nothing would note the evictions that a write makes.
            _ if !state.takes_writes || state.stopping || state.is_withdrawn => {
                Some(&self.metrics.dropped_no_disk)
            }
            _ if state.pending.bytes() > MAX_QUEUED_BYTES => Some(&self.metrics.dropped_busy),
            _ if state.gone.covers(owner) => Some(&self.metrics.dropped_retired),
            _ => None,
        }
    }

    fn admit(&self, state: &mut State, write: ChunkWrite, admit: Admit) -> Result<(), Rejected> {
        if !(1..=write.blocks() * MAX_RECORD_BYTES).contains(&write.records.len()) {
            return Err(Rejected::Malformed);
        }
        let written = admit(&mut state.catalog, &write)?;
        self.note_seed(state, &write);
        let (mut new_blocks, mut records) = (write.blocks(), write.records);
        for old in written.replaced {
            new_blocks -= old.blocks.len();
            self.metrics.replaced_blocks.inc_by(old.blocks.len() as u64);
            let (offset, records) = (old.bytes().start, records.split_to(old.bytes().len()));
            state.pending.push(old.run, Change { offset, records });
        }
        if let Some(run) = written.added {
            self.metrics.written_blocks.inc_by(new_blocks as u64);
            state.queue_run(run, records);
        }
        Ok(())
    }

    /// Evicts the next run, within an [`update`](Self::update). Returns the disk that it took.
    pub(super) fn evict_one(&self, state: &mut State) -> u64 {
        state.catalog.evict(1);
        self.take_removed(state)
    }

    /// Tells the writer of the runs that have gone. Returns the disk that they took.
    pub(super) fn take_removed(&self, state: &mut State) -> u64 {
        let mut bytes = 0;
        for run in state.catalog.take_removed() {
            bytes += cost(run.size) + run.file.map_or(0, |file| u64::from(file.bytes));
            state.pending.remove(run);
            self.metrics.removed_runs.inc();
        }
        bytes
    }

    /// Logs and counts, once an hour at most, that the disk is short of `what`.
    pub(super) fn note_shortage(&self, what: &str) {
        if !std::mem::replace(&mut self.state.lock().has_told_shortage, true) {
            tracing::warn!("the disk is short of {what}, so new blocks take the place of old ones");
            self.metrics.disk_failures.inc();
        }
    }

    /// Changes the state, and passes the consequences on to the writer and the routers.
    pub(super) fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let (mut state, metrics) = (self.state.lock(), &self.metrics);
        let evicted = state.catalog.evicted_blocks();
        state.catalog.set_time(unix_time());
        let result = change(&mut state);
        self.take_removed(&mut state);
        let labelled = state.catalog.take_labelled();
        state.pending.labelled.extend(labelled);
        metrics.evicted_blocks.inc_by(state.catalog.evicted_blocks().saturating_sub(evicted));
        metrics.capacity.set(state.catalog.capacity() as i64);
        metrics.provisional_blocks.set(state.catalog.provisional_blocks() as i64);
        metrics.blocks.set(state.catalog.blocks() as i64);
        metrics.reused_blocks.set(state.catalog.reused_blocks() as i64);
        metrics.capacity_bytes.set((state.catalog.capacity() * self.room.per_block) as i64);
        metrics.engine_blocks.set(state.catalog.files().len() as i64);
        metrics.engine_bytes.set(state.catalog.file_bytes() as i64);
        metrics.runs.set(state.catalog.runs() as i64);
        metrics.queued_bytes.set(state.pending.bytes() as i64);
        metrics.purging.set(state.is_purging.into());
        let has_batch = state.takes_writes && state.pending.bytes() >= self.room.batch();
        let has_events = state.catalog.has_events();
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

    fn is_retiring(&self) -> bool {
        self.state.lock().is_purging
    }

    fn remains(&self) -> Remains {
        if self.state.lock().catalog.has_unowned() { Remains::Unowned } else { Remains::Nothing }
    }

    fn stock(&self) -> Vec<Stock> {
        Shard::stock(self)
    }

    fn copy(&self, to: Member, chunks: &[ShortHash]) {
        let runs =
            |&last: &ShortHash| Vec::from_iter(self.state.lock().catalog.runs_ending_with(last));
        _ = self.copy_orders.0.try_send((to, chunks.iter().flat_map(runs).collect()));
    }

    fn retire(&self, retired: &Retired) {
        let unowned = retired.has_purge() && self.settings.purges_unowned;
        let gone = Gone { retired: Arc::new(retired.clone()), unowned };
        self.update(|state| {
            state.is_purging |= std::mem::replace(&mut state.gone, gone.clone()) != gone
        });
        self.wake_writer.notify_one();
    }
}
