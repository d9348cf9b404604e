//! Workers that compute nothing. They publish the blocks of every prompt that they are sent, so
//! the router keeps a real index and makes real choices. They never evict.
//!
//! They answer first and keep their books on another thread. Otherwise, as they share a process, one
//! worker's long prompt would delay the others' answers, and that would count against the router.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::model::{ModelSpec, Seed};
use quillpath_core::wire::{
    Event, ExtentId, Job, JobId, Load, Member, Order, Paces, Role, TokenSources, Update,
};
use quillpath_core::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Hint};
use quillpath_server::link::{LinkArgs, Network};
use quillpath_server::uplink::{Holder, RouterLink, Uplink};

use crate::decoder::Decoder;
use crate::{Fleet, MODEL};

/// Fast enough that no request is refused for want of compute.
const SPEED: f32 = 1000.0;
const BOOKKEEPERS: usize = 4;

pub async fn start(router: &str, fleet: Fleet) -> anyhow::Result<()> {
    let network = Network::new(&LinkArgs::default())?;
    let mut uplinks = Vec::new();
    let bookkeepers: Vec<_> = (0..BOOKKEEPERS).map(|_| bookkeeper()).collect();
    for number in 0..fleet.count {
        let member =
            Member { name: format!("worker-{number}").into(), address: network.advertised() };
        let role = Role::Worker(ModelSpec::light(MODEL));
        let uplink = Uplink::new(network.clone(), vec![router.to_owned()], member, role);
        let bookkeeper = bookkeepers[usize::from(number) % BOOKKEEPERS].clone();
        let books = Arc::new(Books { uplink: uplink.clone(), held: Mutex::default() });
        uplink.start(Arc::new(Worker { books, bookkeeper, decoder: Decoder::new(fleet) }));
        uplinks.push(uplink);
    }
    while !uplinks.iter().all(Uplink::is_ready) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

struct Worker {
    books: Arc<Books>,
    bookkeeper: Bookkeeper,
    decoder: Decoder,
}

struct Books {
    uplink: Uplink,
    held: Mutex<Held>,
}

type Bookkeeper = flume::Sender<(Arc<Books>, Box<Job>)>;

fn bookkeeper() -> Bookkeeper {
    let (bookkeeper, jobs): (Bookkeeper, _) = flume::bounded(1024);
    std::thread::spawn(move || {
        for (books, job) in jobs {
            let hints = hints(&job);
            books.held.lock().store(job.prompt.span.start(), &hints);
            books.uplink.changed();
        }
    });
    bookkeeper
}

/// Those of a job's blocks from the start of its span on.
fn hints(job: &Job) -> Vec<Hint> {
    let keys = &job.prompt.span.keys;
    let root = || job.namespace.root(&ModelSpec::light(MODEL));
    let computed = keys.last().copied().unwrap_or_else(root).chain(&job.prompt.tokens);
    keys.iter().copied().chain(computed).map(BlockKey::hint).collect()
}

#[derive(Default)]
struct Held {
    /// Runs of blocks within one chunk, by their first.
    runs: HashMap<Hint, (ExtentId, Box<[Hint]>)>,
    extents: u32,
    events: Vec<Event>,
}

impl Held {
    fn store(&mut self, first_block: usize, hints: &[Hint]) {
        let (mut known, mut parent) = (0, None);
        while let Some((extent, run)) = hints.get(known).and_then(|hint| self.runs.get(hint)) {
            known += run.iter().zip(&hints[known..]).take_while(|(a, b)| a == b).count();
            parent = Some(*extent);
        }
        let start = first_block + known;
        assert!(parent.is_some() || start == 0, "the router left out blocks that are not held");
        if known < hints.len() {
            let extent = ExtentId(self.extents);
            self.extents += 1;
            let (first, rest) = hints[known..]
                .split_at((CHUNK_BLOCKS - known % CHUNK_BLOCKS).min(hints.len() - known));
            let runs = std::iter::once(first).chain(rest.chunks(CHUNK_BLOCKS));
            self.runs.extend(runs.map(|run| (run[0], (extent, run.into()))));
            self.events.push(Event::Stored {
                extent,
                parent,
                start: start as u32,
                hints: hints[known..].to_vec(),
            });
        }
    }
}

impl Holder for Worker {
    fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.books.held.lock().events)
    }

    fn snapshot(&self) -> (Vec<Event>, Vec<Event>) {
        let mut held = self.books.held.lock();
        assert!(held.extents == 0, "the router lost this worker's stream");
        (std::mem::take(&mut held.events), Vec::new())
    }

    fn load(&self) -> Option<Load> {
        Some(Load { paces: Paces::stand_in(SPEED), ..Load::default() })
    }

    fn order(&self, router: &RouterLink, id: JobId, order: Order) {
        let Order::Run(job) = order else { return };
        let fast = (job.prompt.span.end() * BLOCK_TOKENS) as u32;
        let computed = job.prompt.token_count() as u32 - fast;
        let sources = TokenSources { fast, computed, ..TokenSources::default() };
        let token = Seed([0; 32]).token(0);
        router.send(
            id,
            Update::Began { sources, tokens: vec![token], token_time: Default::default() },
        );
        self.decoder.carry_on(router, id, &job, token);
        _ = self.bookkeeper.send((self.books.clone(), job));
    }
}
