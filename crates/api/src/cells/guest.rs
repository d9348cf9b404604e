//! What a request brings to its home, and what the home has to tell the first router of it.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use parking_lot::Mutex;
use quillpath_cells::{Cells, Reach};
use quillpath_core::Time;
use quillpath_core::names::{Names, Served};
use quillpath_core::wire::{Forwarded, HomeKey, Incarnation, Itinerary, Progress};
use quillpath_node::clock;
use tokio::sync::Notify;

pub struct Visit {
    cells: Arc<Cells>,
    pub home_key: HomeKey,
    /// The name that the first router took the request to mean.
    pub(crate) model: Option<Arc<str>>,
    pub(crate) is_accepted: bool,
    pub(crate) cached_tokens: Option<u32>,
    pub past: Itinerary,
    pub(crate) reach: Arc<Reach>,
    progress: Mutex<Noted>,
    /// Those of the response so far.
    pub(crate) output_tokens: AtomicU32,
    /// There is more to tell than that time has passed.
    pub(super) news: Notify,
}

struct Noted {
    progress: Progress,
    waiting_since: Time,
}

impl Visit {
    pub(super) fn new(cells: &Arc<Cells>, request: &Forwarded, reach: Arc<Reach>) -> Arc<Self> {
        let &Forwarded { home_key, is_accepted, cached_tokens, age, .. } = request;
        let noted = Noted { progress: Progress::default(), waiting_since: clock::now() - age };
        Arc::new(Self {
            cells: cells.clone(),
            home_key,
            model: request.model.clone(),
            is_accepted,
            cached_tokens,
            past: request.past.clone(),
            reach,
            progress: noted.into(),
            output_tokens: AtomicU32::new(0),
            news: Notify::new(),
        })
    }

    /// The name with its engines in every cell to which the request can be referred.
    pub fn widen(&self, names: &Names, served: &Arc<Served>) -> Arc<Served> {
        self.cells.widen(names, served, &self.past)
    }

    pub fn note(&self, change: impl FnOnce(&mut Progress)) {
        let progress = &mut self.progress.lock().progress;
        let before = progress.clone();
        change(progress);
        if *progress != before {
            self.news.notify_one();
        }
    }

    /// The first router must hear that an engine gets the request before it does, since that may
    /// kill this router's host. The task that awaits this also passes on the news.
    pub async fn announce_engine(&self, bridge: Incarnation, faults: u8) {
        self.note(|it| {
            it.bridges.push(bridge);
            it.spent.faults = faults;
        });
        tokio::task::yield_now().await;
    }

    /// Takes its arrival, moved on by the time that was its own.
    pub fn note_wait(&self, since: Time) {
        self.progress.lock().waiting_since = since;
    }

    /// Says whether there are `cells` that the request is to go to instead. It must then be refused.
    pub fn refer(&self, cells: Vec<Arc<str>>) -> bool {
        self.note(|it| it.better_cells = cells);
        self.is_referred()
    }

    pub(crate) fn is_referred(&self) -> bool {
        !self.progress.lock().progress.better_cells.is_empty()
    }

    pub(super) fn progress(&self) -> Progress {
        let Noted { progress, waiting_since } = &*self.progress.lock();
        Progress { waited: clock::now() - *waiting_since, ..progress.clone() }
    }
}
