//! Where a job's updates go: through its stream's tap to the client, or else to wait for its request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::wire::{Order, Slot, UNREPORTED_TOKENS, Update};
use quillpath_routing::Bypass;

use quillpath_api::{Backlog, Meter, Piece, Relayed, Request, Tap, UNREAD_UPDATES};
use quillpath_node::clock;
use quillpath_node::cores::{self, Seat};

/// An engine's first token may follow a piece that gives only the role.
const FIRST_PIECES: usize = 2;
/// No more room than this is kept once a slow client has caught up.
const FEW_UPDATES: usize = 8;
/// No more batches than this share a write.
const MOST_UNSENT: u32 = 16;

pub enum News {
    Update(Update),
    /// The job's bridge has linked again.
    Relinked(Slot),
    /// It has not, in the time that this takes.
    Overdue,
}

/// The link's end.
pub struct Inbox {
    queue: Arc<Shared>,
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
pub struct Updates(Arc<Shared>);

/// As a waker, it sends the batches that have waited for more.
struct Shared(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    tapping: Option<Tapping>,
    news: VecDeque<News>,
    reader: Option<Reader>,
    /// An engine's stream cannot begin again, so only its tenant's memory bounds what it leaves unread.
    memory: Option<Backlog>,
    computed: Option<u32>,
    is_closed: bool,
}

/// A tap that is open, and what has passed through it.
pub struct Tapping {
    tap: Arc<dyn Tap>,
    /// The pieces that it has taken and not sent. The stream's task must look at those.
    pub unsent: u32,
    pub sends: u32,
    pub bypass: Bypass,
}

/// A request that waits for news.
struct Reader {
    waker: Waker,
    seat: Option<Seat<'static>>,
}

pub fn open(request: &Request, order: &Order) -> (Inbox, Updates) {
    let memory = request.model.is_engine().then(|| request.unread.backlog());
    let queue = Arc::new(Shared(Queue { memory, ..Queue::default() }.into()));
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

/// What kind of report it is, if each of that kind says all that the last did.
fn kind_of_report(news: &News) -> Option<u8> {
    match news {
        News::Overdue => Some(0),
        News::Update(Update::Progress(_)) => Some(1),
        News::Update(Update::RelayUsage(_)) => Some(2),
        News::Update(Update::Stalled { .. }) => Some(3),
        News::Update(Update::Lagging(_)) => Some(4),
        News::Update(Update::Leaving) => Some(5),
        _ => None,
    }
}

/// Reports weigh nothing, so for a reader that is behind, one replaces the last of its kind unless
/// other news lies between them.
fn append(unread: &mut VecDeque<News>, news: News) {
    if let Some(kind) = kind_of_report(&news).filter(|_| unread.len() >= FEW_UPDATES)
        && let Some(age) = unread.iter().rev().map_while(kind_of_report).position(|it| it == kind)
    {
        unread.remove(unread.len() - 1 - age);
    }
    unread.push_back(news);
}

fn has_answer(update: &Update) -> bool {
    matches!(update, Update::Tokens(_) | Update::RelayBody(_) | Update::RelayTraced { .. })
}

impl Tapping {
    fn write(&self, update: &mut Update) -> Option<bool> {
        match update {
            Update::Tokens(tokens) => {
                let mut piece = Piece::Tokens(std::mem::take(tokens));
                let written = self.tap.write(&piece);
                if let Piece::Tokens(lent) = &mut piece {
                    std::mem::swap(tokens, lent);
                }
                written
            }
            Update::RelayBody(bytes) | Update::RelayTraced { events: bytes, .. } => {
                let (bytes, usage) = (bytes.clone(), self.bypass.usage());
                self.tap.write(&Piece::Relayed(Relayed { bytes, usage, is_last: false }))
            }
            _ => None,
        }
    }
}

impl Queue {
    /// Nothing may pass news that the request has yet to read, so only one that waits has a tap.
    fn open_tap(&mut self) -> Option<&mut Tapping> {
        self.tapping.as_mut().filter(|_| self.reader.is_some() && self.news.is_empty())
    }

    fn send(&mut self) {
        let Some(open) = self.open_tap().filter(|it| it.unsent > 0) else { return };
        match open.tap.send() {
            true => (open.unsent, open.sends) = (0, open.sends + 1),
            false => self.call_task(),
        }
    }

    fn call_task(&mut self) {
        self.reader.take().into_iter().for_each(|it| it.waker.wake());
    }
}

impl Wake for Shared {
    fn wake(self: Arc<Self>) {
        self.0.lock().send();
    }
}

impl Inbox {
    /// Returns false if the client has left too much unread.
    pub fn put(&mut self, mut update: Update) -> bool {
        self.taken += u64::from(update.is_numbered());
        if matches!(update, Update::Refused(_)) && self.pieces > 0 && self.owed > 0 {
            self.meter.iter().for_each(Meter::note_displacement);
        }
        let may_wait = self.is_midstream(&update) && !self.batch.is_zero();
        let busy_seat = (may_wait && has_answer(&update)).then(cores::note_batch).flatten();
        self.pour(&mut update, busy_seat) || self.add(News::Update(update), may_wait)
    }

    /// Says whether the tap has taken the update. A thread that is busy sends every second batch, and
    /// batches that have piled up, as in a pause, share a write too.
    fn pour(&self, update: &mut Update, busy_seat: Option<Seat<'static>>) -> bool {
        let queue = &mut *self.queue.0.lock();
        let Some(open) = queue.open_tap().filter(|it| it.bypass.admits(update)) else {
            return false;
        };
        let now = clock::now();
        if !has_answer(update) {
            open.bypass.note(now, update, false);
            return true;
        }
        let Some(is_well) = open.write(update) else { return false };
        let is_close = open.bypass.delivered_at().is_some_and(|last| now - last < self.batch / 8);
        open.bypass.note(now, update, is_well);
        open.unsent += 1;
        match busy_seat.or_else(|| is_close.then(cores::seat)?) {
            _ if !is_well => queue.call_task(),
            Some(seat) if open.unsent == 1 => {
                seat.wake_in_turn(self.queue.clone().into(), self.batch)
            }
            _ if is_close && (2..MOST_UNSENT).contains(&open.unsent) => {}
            _ => queue.send(),
        }
        true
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
        let queue = &mut *self.queue.0.lock();
        // A stand-in goes on to its next report, and that may be on its way.
        let unreported = if queue.memory.is_some() { 0 } else { 2 * UNREPORTED_TOKENS };
        // An engine that turns a request down is paid nothing, but may have cached its prompt.
        queue.computed = queue.computed.max(Some(tokens.saturating_add(unreported)));
    }

    pub fn tell(&self, news: News) {
        self.add(news, false);
    }

    fn add(&self, news: News, may_wait: bool) -> bool {
        let mut queue = self.queue.0.lock();
        let has_room = match &mut queue.memory {
            Some(memory) => memory.add(bytes_of(&news)),
            None => queue.news.len() < UNREAD_UPDATES,
        };
        if !has_room {
            return false;
        }
        append(&mut queue.news, news);
        // One that waits for its turn stays the reader, so that urgent news can wake it sooner.
        match &queue.reader {
            Some(Reader { waker, seat: Some(seat) }) if may_wait => {
                (queue.news.len() == 1).then(|| seat.wake_in_turn(waker.clone(), self.batch));
            }
            _ => queue.call_task(),
        }
        true
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        let queue = &mut *self.queue.0.lock();
        queue.is_closed = true;
        queue.call_task();
    }
}

impl Updates {
    /// The prompt tokens that may have been computed for the job so far.
    pub fn computed(&self) -> u32 {
        self.0.0.lock().computed.unwrap_or(0)
    }

    /// A bridge gives that count before its engine gets any of the request.
    pub fn has_count(&self) -> bool {
        self.0.0.lock().computed.is_some()
    }

    /// Until it is closed, what `bypass` admits goes to `tap`, unless other news has come first. To be
    /// called after a poll that is pending.
    pub fn open_tap(&mut self, tap: Arc<dyn Tap>, bypass: Bypass) {
        self.0.0.lock().tapping = Some(Tapping { tap, unsent: 0, sends: 0, bypass });
    }

    pub fn close_tap(&mut self) -> Option<Tapping> {
        self.0.0.lock().tapping.take()
    }

    pub fn poll_next(&mut self, task: &mut Context<'_>) -> Poll<Option<News>> {
        let queue = &mut *self.0.0.lock();
        let news = queue.news.pop_front();
        if news.is_none() && !queue.is_closed {
            queue.news.shrink_to(FEW_UPDATES);
            let known = queue.reader.take().filter(|it| it.waker.will_wake(task.waker()));
            let waker = known.map_or_else(|| task.waker().clone(), |it| it.waker);
            queue.reader = Some(Reader { waker, seat: cores::seat() });
            return Poll::Pending;
        }
        queue.reader = None;
        if let Some((memory, news)) = queue.memory.as_mut().zip(news.as_ref()) {
            memory.remove(bytes_of(news));
        }
        Poll::Ready(news)
    }
}

impl Drop for Updates {
    /// The tap holds the request's accounts, which are settled where the request ends.
    fn drop(&mut self) {
        self.close_tap();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_do_not_pile_up_and_the_last_of_each_kind_is_kept() {
        let mut unread = VecDeque::new();
        for second in 1..=1000 {
            append(&mut unread, News::Overdue);
            append(&mut unread, News::Update(Update::Progress(Duration::from_secs(second))));
        }
        assert_eq!(unread.len(), FEW_UPDATES);
        let last = unread.back();
        assert!(matches!(last, Some(News::Update(Update::Progress(it))) if it.as_secs() == 1000));
        append(&mut unread, News::Update(Update::Failed));
        append(&mut unread, News::Overdue);
        assert_eq!(unread.len(), FEW_UPDATES + 2);
    }
}
