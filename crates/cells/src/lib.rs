//! Makes one fleet of several clusters, called cells. Only their routers know of each other.
//!
//! [`policy`] decides where a conversation lives, and what a cell may use of a tenant's limits. The
//! rest keeps the links between routers, and carries requests and news over them.

mod abroad;
mod args;
mod copies;
mod dialling;
mod homes;
mod limits;
mod link;
mod listening;
mod load;
mod peers;
mod policy;
mod reach;
mod replying;
mod review;
mod seeking;
mod status;
mod witnesses;

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use foldhash::HashMap;
use futures_util::stream::BoxStream;
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use quillpath_core::Time;
use quillpath_core::names::Names;
use quillpath_core::wire::{CellModel, CellQueue, CellRouter, Forwarded, Incarnation, ReplyPart};
use quillpath_directory::Directory;
use quillpath_node::clock;
use quillpath_node::link::Network;
use quillpath_node::state::StateFile;
use tokio::sync::Notify;
use tokio_util::task::TaskTracker;

pub use self::args::CellArgs;
pub use self::homes::Bearing;
use self::limits::Accounts;
pub use self::link::{Call, Heartbeat, WINDOW_BYTES};
use self::policy::heat::Heat;
use self::policy::places::Places;
pub use self::reach::Reach;
use self::replying::KeptReplies;
use self::review::{State, View};
pub use self::status::{CellState, CellStatus};
pub use witnesses::SoundBridge;

/// How often a router probes the others.
pub const TICK: Duration = Duration::from_millis(250);
/// A router that has answered no probe for this long is sent no requests.
pub const SILENCE: Duration = Duration::from_secs(2);

/// What a router sees of its own cell.
#[derive(Default)]
pub struct Survey {
    pub names: Arc<Names>,
    /// It has caught up with its workers.
    pub is_ready: bool,
    pub workers: u32,
    /// They hold blocks.
    pub is_warm: bool,
    pub models: Vec<(CellModel, CellQueue)>,
    /// Those that are linked, and say that their engines are up.
    pub sound_bridges: HashMap<Incarnation, SoundBridge>,
}

/// Answers a request in this cell. Dropping the reply cancels it. The flag is set before that if the
/// router that asked has been lost.
type Answerer = Box<dyn Fn(Forwarded, Arc<Reach>) -> BoxStream<'static, ReplyPart> + Send + Sync>;

pub struct Cells {
    me: CellRouter,
    weight: Option<f32>,
    network: Network,
    directory: Arc<Directory>,
    file: tokio::sync::Mutex<(StateFile, review::Saved)>,
    answerer: OnceLock<Answerer>,
    state: Mutex<State>,
    /// What requests need of the state.
    view: RwLock<View>,
    /// The view is out of date.
    changed: Notify,
    heat: Mutex<Heat>,
    places: Mutex<Places>,
    accounts: Accounts,
    /// Absent without `--cell-copies`.
    to_copy: Option<Mutex<copies::Gathered>>,
    /// In the clock's nanoseconds. It lapses by itself if the router stands still.
    informed_until: AtomicU64,
    was_used: AtomicBool,
    gauge: Mutex<load::Gauge>,
    /// Other routers' requests. It is closed when this one stops.
    guests: TaskTracker,
    kept: KeptReplies,
    forwarded: Counter,
    spilled: Counter,
    pub moved_streams: Counter,
    pub retries: Counter,
}

impl Cells {
    /// `None` unless the router is in a cell. Call it before `directory` starts.
    pub fn new(
        args: &CellArgs,
        network: &Network,
        directory: &Arc<Directory>,
        folder: &Path,
    ) -> Result<Option<Arc<Self>>> {
        let Some(cell) = args.cell.as_deref() else { return Ok(None) };
        let region = args.region.as_deref().map(Arc::from);
        let me = CellRouter { cell: cell.into(), region, address: network.advertised() };
        let file = StateFile::new(folder, "cells.json");
        let saved = file.load()?;
        let (forwarded, spilled, moved_streams, retries) = Default::default();
        let cells = Arc::new(Self {
            state: State::new(args, &me, &saved).into(),
            me,
            weight: args.cell_weight,
            network: network.clone(),
            directory: directory.clone(),
            file: (file, saved).into(),
            answerer: OnceLock::new(),
            view: RwLock::default(),
            changed: Notify::new(),
            heat: Heat::new(clock::now()).into(),
            places: Mutex::default(),
            accounts: Accounts::new(),
            to_copy: args.cell_copies.then(Mutex::default),
            informed_until: AtomicU64::new(0),
            was_used: AtomicBool::new(false),
            gauge: Mutex::default(),
            guests: TaskTracker::new(),
            kept: KeptReplies::default(),
            forwarded,
            spilled,
            moved_streams,
            retries,
        });
        directory.belong_to(cells.clone());
        Ok(Some(cells))
    }

    /// Links to other routers from now on, and tells them what `survey` finds.
    pub fn start(
        self: &Arc<Self>,
        survey: impl Fn() -> Survey + Send + 'static,
        registry: &mut Registry,
    ) {
        for (name, help, counter) in [
            ("cell_forwarded", "Requests sent to a router of another cell", &self.forwarded),
            ("cell_spilled", "Cold conversations given to a less busy cell", &self.spilled),
            ("cell_moved_streams", "Streams resumed after losing their cell", &self.moved_streams),
            ("cell_retries", "Requests sent again after losing a router or cell", &self.retries),
        ] {
            registry.register(name, help, counter.clone());
        }
        let cells = self.clone();
        tokio::spawn(async move {
            // Another cell's ledger has none of this one's models, and must not pass for its own.
            cells.directory.caught_up().await;
            tokio::spawn(cells.clone().keep_reviewing(survey));
            tokio::spawn(cells.clone().keep_view());
            tokio::spawn(cells.clone().keep_copying());
            tokio::spawn(cells.clone().keep_saved());
            tokio::spawn(cells.clone().keep_sharing_usage());
            tokio::spawn(cells.keep_telling_minutes());
        });
    }

    /// This router's cell.
    pub fn name(&self) -> &Arc<str> {
        &self.me.cell
    }

    /// Takes other routers' requests from now on.
    pub fn answer_with(
        &self,
        answer: impl Fn(Forwarded, Arc<Reach>) -> BoxStream<'static, ReplyPart> + Send + Sync + 'static,
    ) {
        self.answerer.get_or_init(|| Box::new(answer));
    }

    /// Takes no more of them, and waits for those that are open.
    pub async fn stop(&self) {
        self.guests.close();
        self.guests.wait().await;
    }

    /// When this router last ceased to stand still.
    pub fn awake_since(&self) -> Time {
        let (state, now) = (self.state.lock(), clock::now());
        if now - state.reviewed_at >= SILENCE { now } else { state.awake_since }
    }

    /// Whether this router, since it started or stood still, has had the purges and usage of every
    /// cell that it can reach.
    pub fn is_informed(&self) -> bool {
        clock::now().as_nanos() < self.informed_until.load(Relaxed) && !self.directory.is_behind()
    }

    /// Whether it also knows enough to choose homes.
    pub fn knows_homes(&self) -> bool {
        self.is_informed() && !self.view.read().awaits_homes
    }

    /// Whether the only engines with this name may still be on trial after a pause.
    pub fn awaits(&self, name: &str) -> bool {
        self.view.read().awaited_names.contains(name)
    }
}
