//! Where a job's updates wait for its client, and how soon each wakes the request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::model::OutputToken;
use quillpath_core::wire::{Order, Slot, UNREPORTED_TOKENS, Update};
use smallvec::SmallVec;

use quillpath_api::{Backlog, Meter, Request, UNREAD_UPDATES};
use quillpath_node::cores::{self, Seat};

/// An engine's first token may follow a piece that gives only the role.
const FIRST_PIECES: usize = 2;
/// No more room than this is kept once a slow client has caught up.
const FEW_UPDATES: usize = 8;
const FEW_TOKENS: usize = 12;

pub enum News {
    Update(Update),
    /// The job's bridge has linked again.
    Relinked(Slot),
    /// It has not, in the time that this takes.
    Overdue,
}

/// The link's end.
pub struct Inbox {
    queue: Arc<Mutex<Queue>>,
    /// The [numbered](Update::is_numbered) updates that it has been given.
    pub taken: u64,
    /// How long the worker may hold tokens back. With none, the router holds none back either.
    batch: Duration,
    /// The tokens that a stand-in has yet to send, and the pieces that any worker has sent.
    owed: usize,
    pieces: usize,
    meter: Option<Meter>,
}

/// The request's end. It ends when its inbox is dropped.
pub struct Updates(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    /// Tokens that come before all of `news`. Usually nothing else waits, and so no allocation passes
    /// from the link's thread to the client's.
    tokens: SmallVec<[OutputToken; FEW_TOKENS]>,
    news: VecDeque<News>,
    reader: Option<Reader>,
    /// An engine's stream cannot begin again, so only its tenant's memory bounds what it leaves unread.
    memory: Option<Backlog>,
    computed: Option<u32>,
    is_closed: bool,
}

/// A request that waits for news.
struct Reader {
    waker: Waker,
    seat: Option<Seat<'static>>,
}

pub fn open(request: &Request, order: &Order) -> (Inbox, Updates) {
    let memory = request.model.is_engine().then(|| request.unread.backlog());
    let queue = Arc::new(Mutex::new(Queue { memory, ..Queue::default() }));
    let owed = if let Order::Run(job) = order { job.output.len() } else { 0 };
    let updates = Updates(queue.clone());
    let meter = request.meter.clone();
    (Inbox { queue, taken: 0, batch: request.batch, owed, pieces: 0, meter }, updates)
}

/// A whole response is counted when it is taken, which is at once.
fn bytes_of(news: &News) -> usize {
    match news {
        News::Update(update @ (Update::RelayBody(_) | Update::RelayTraced { .. })) => {
            size_of::<Update>() + update.weight()
        }
        _ => 0,
    }
}

impl Inbox {
    /// Returns false if the client has left too much unread.
    pub fn put(&mut self, update: Update) -> bool {
        self.taken += u64::from(update.is_numbered());
        if matches!(update, Update::Refused(_)) && self.pieces > 0 && self.owed > 0 {
            self.meter.iter().for_each(Meter::note_displacement);
        }
        let may_wait = self.is_midstream(&update) && !self.batch.is_zero();
        self.add(News::Update(update), may_wait)
    }

    /// Whether an update is in the usual course of an answer, and is neither its start nor its end.
    fn is_midstream(&mut self, update: &Update) -> bool {
        match update {
            Update::Began { tokens, .. } | Update::Tokens(tokens) => {
                (self.owed, self.pieces) =
                    (self.owed.saturating_sub(tokens.len()), self.pieces + 1);
                self.pieces > 1 && self.owed > 0
            }
            Update::RelayBody(_) | Update::RelayTraced { .. } => {
                self.pieces += 1;
                self.pieces > FIRST_PIECES
            }
            Update::Progress(_) | Update::RelayUsage(_) => self.pieces > 0,
            _ => false,
        }
    }

    /// Takes an [`Update::Computed`], which need not wake the request.
    pub fn set_computed(&mut self, tokens: u32) {
        self.taken += 1;
        let queue = &mut *self.queue.lock();
        // A stand-in goes on to its next report, and that may be on its way.
        let unreported = if queue.memory.is_some() { 0 } else { 2 * UNREPORTED_TOKENS };
        // An engine that turns a request down is paid nothing, but may have cached its prompt.
        queue.computed = queue.computed.max(Some(tokens.saturating_add(unreported)));
    }

    pub fn tell(&self, news: News) {
        self.add(news, false);
    }

    fn add(&self, news: News, may_wait: bool) -> bool {
        let mut queue = self.queue.lock();
        let has_room = match &mut queue.memory {
            Some(memory) => memory.add(bytes_of(&news)),
            None => queue.news.len() < UNREAD_UPDATES,
        };
        if !has_room {
            return false;
        }
        match news {
            News::Update(Update::Tokens(tokens))
                if may_wait
                    && queue.news.is_empty()
                    && (1..=FEW_TOKENS - queue.tokens.len()).contains(&tokens.len()) =>
            {
                queue.tokens.extend_from_slice(&tokens)
            }
            news => queue.news.push_back(news),
        }
        let reader = queue.reader.take();
        drop(queue);
        match reader {
            Some(Reader { waker, seat: Some(seat) }) if may_wait => {
                seat.wake_in_turn(waker, self.batch)
            }
            Some(reader) => reader.waker.wake(),
            None => {}
        }
        true
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        let reader = {
            let mut queue = self.queue.lock();
            queue.is_closed = true;
            queue.reader.take()
        };
        reader.into_iter().for_each(|it| it.waker.wake());
    }
}

impl Updates {
    /// The prompt tokens that may have been computed for the job so far.
    pub fn computed(&self) -> u32 {
        self.0.lock().computed.unwrap_or(0)
    }

    /// A bridge gives that count before its engine gets any of the request.
    pub fn has_count(&self) -> bool {
        self.0.lock().computed.is_some()
    }

    pub fn poll_next(&mut self, task: &mut Context<'_>) -> Poll<Option<News>> {
        let queue = &mut *self.0.lock();
        if !queue.tokens.is_empty() {
            let tokens = std::mem::take(&mut queue.tokens).into_vec();
            return Poll::Ready(Some(News::Update(Update::Tokens(tokens))));
        }
        let news = queue.news.pop_front();
        if news.is_none() && !queue.is_closed {
            queue.news.shrink_to(FEW_UPDATES);
            let known = queue.reader.take().filter(|it| it.waker.will_wake(task.waker()));
            let waker = known.map_or_else(|| task.waker().clone(), |it| it.waker);
            queue.reader = Some(Reader { waker, seat: cores::seat() });
            return Poll::Pending;
        }
        if let Some((memory, news)) = queue.memory.as_mut().zip(news.as_ref()) {
            memory.remove(bytes_of(news));
        }
        Poll::Ready(news)
    }
}
