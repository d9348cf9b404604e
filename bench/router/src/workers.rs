//! Workers that compute nothing. They publish the blocks of every prompt that they are sent, so
//! the router keeps a real index and makes real choices. They never evict.
//!
//! Their books, and answers to prompts that are mostly new, are left to other threads. Otherwise, as
//! they share a process, one worker would delay the others, and that would count against the router.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{
    Event, ExtentId, Job, JobId, Load, Member, Order, Paces, Role, TokenSources, Update,
};
use quillpath_core::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, ShortHash};
use quillpath_node::link::{LinkArgs, Network};
use quillpath_node::uplink::{Holder, RouterLink, Uplink};

use crate::decoder::Decoder;
use crate::{Fleet, MODEL, answers};

/// Fast enough that no request is refused for want of compute.
const SPEED: f32 = 1000.0;
const BOOKKEEPERS: usize = 4;
/// Hashing this many takes about 25 µs.
const SHORT_TOKENS: usize = 4096;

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
        let (held, decoder) = (Mutex::default(), Decoder::new(fleet));
        let books = Arc::new(Books { uplink: uplink.clone(), held, decoder });
        uplink.start(Arc::new(Worker { books, bookkeeper }));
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
}

struct Books {
    uplink: Uplink,
    held: Mutex<Held>,
    decoder: Decoder,
}

impl Books {
    fn answer(&self, router: &RouterLink, id: JobId, job: &Job) {
        let fast = (job.prompt.span.end() * BLOCK_TOKENS) as u32;
        let computed = job.prompt.token_count() as u32 - fast;
        let sources = TokenSources { fast, computed, ..TokenSources::default() };
        let token = answers::token(parent(job), &job.prompt.tokens);
        router.send(
            id,
            Update::Began {
                sources,
                tokens: vec![token],
                token_time: Duration::ZERO,
                own: Duration::ZERO,
            },
        );
        self.decoder.carry_on(router, id, job, token);
    }
}

/// Takes a job, and whom to answer if that is yet to be done.
type Bookkeeper = flume::Sender<(Arc<Books>, Box<Job>, Option<(RouterLink, JobId)>)>;

fn bookkeeper() -> Bookkeeper {
    let (bookkeeper, jobs): (Bookkeeper, _) = flume::bounded(1024);
    let runtime = tokio::runtime::Handle::current();
    std::thread::spawn(move || {
        let _entered = runtime.enter();
        for (books, job, owed) in jobs {
            if let Some((router, id)) = owed {
                books.answer(&router, id, &job);
            }
            let short_hashes = short_hashes(&job);
            books.held.lock().store(job.prompt.span.start(), &short_hashes);
            books.uplink.changed();
        }
    });
    bookkeeper
}

/// The key before a job's tokens.
fn parent(job: &Job) -> BlockKey {
    job.prompt.span.keys.last().copied().unwrap_or_else(|| answers::root(&job.namespace))
}

/// Those of a job's blocks from the start of its span on.
fn short_hashes(job: &Job) -> Vec<ShortHash> {
    let computed = parent(job).chain(&job.prompt.tokens);
    job.prompt.span.keys.iter().copied().chain(computed).map(BlockKey::short_hash).collect()
}

#[derive(Default)]
struct Held {
    /// Runs of blocks within one chunk, by their first.
    runs: HashMap<ShortHash, (ExtentId, Box<[ShortHash]>)>,
    extents: u32,
    events: Vec<Event>,
}

impl Held {
    fn store(&mut self, first_block: usize, short_hashes: &[ShortHash]) {
        let (mut known, mut parent) = (0, None);
        while let Some((extent, run)) =
            short_hashes.get(known).and_then(|short_hash| self.runs.get(short_hash))
        {
            known += run.iter().zip(&short_hashes[known..]).take_while(|(a, b)| a == b).count();
            parent = Some(*extent);
        }
        let start = first_block + known;
        // A job may overtake the one whose blocks it builds on. A real worker would ask for them.
        if known < short_hashes.len() && (parent.is_some() || start == 0) {
            let extent = ExtentId(self.extents);
            self.extents += 1;
            let (first, rest) = short_hashes[known..]
                .split_at((CHUNK_BLOCKS - known % CHUNK_BLOCKS).min(short_hashes.len() - known));
            let runs = std::iter::once(first).chain(rest.chunks(CHUNK_BLOCKS));
            self.runs.extend(runs.map(|run| (run[0], (extent, run.into()))));
            self.events.push(Event::Stored {
                extent,
                parent,
                start: start as u32,
                short_hashes: short_hashes[known..].to_vec(),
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
        let is_answered = job.prompt.tokens.len() <= SHORT_TOKENS;
        if is_answered {
            self.books.answer(router, id, &job);
        }
        let owed = (!is_answered).then(|| (router.clone(), id));
        _ = self.bookkeeper.send((self.books.clone(), job, owed));
    }
}
