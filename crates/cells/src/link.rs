//! A link that this router has dialled, and the requests that are open on it.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::Stream;
use parking_lot::Mutex;
use quillpath_core::ledger::{Ledger, Outline};
use quillpath_core::wire::{CallId, Forwarded, ReplyPart, ToCell, ToRouter};
use quillpath_core::{DEADLINE, Time};
use quillpath_node::clock;
use quillpath_node::ledger::{SharedLedger, in_parts};
use quillpath_node::link::{InLine, Sender};
use tokio::sync::{mpsc, watch};
use tokio::time::{Sleep, sleep};

use crate::{SILENCE, TICK};

/// A stream's home sends no more while its client has yet to take this much.
pub const WINDOW_BYTES: usize = 128 << 10;

/// Keeps the other end of a link up to date with the ledger's tenants and versions' shares.
pub struct LedgerFeed {
    ledger: SharedLedger,
    sent: Arc<Ledger>,
}

impl LedgerFeed {
    /// Also gives what an end with that outline lacks.
    pub fn new(ledger: &SharedLedger, theirs: &Outline) -> (Self, Ledger) {
        let sent = ledger.get();
        let lacking = sent.beyond(theirs).for_other_cells();
        (Self { ledger: ledger.clone(), sent }, lacking)
    }

    pub fn news(&mut self) -> Option<Ledger> {
        let before = std::mem::replace(&mut self.sent, self.ledger.get());
        let has_changed = !Arc::ptr_eq(&before, &self.sent);
        let news = has_changed.then(|| self.sent.news_for(&before).for_other_cells());
        news.filter(|it| !it.is_empty())
    }
}

struct Open {
    model: Option<Arc<str>>,
    parts: mpsc::UnboundedSender<ReplyPart>,
}

pub struct Link {
    pub sender: Sender<ToRouter>,
    feed: Mutex<LedgerFeed>,
    calls: Mutex<HashMap<CallId, Open>>,
    next_call: AtomicU64,
    /// Probes since the last pulse. Unlike a time, it does not grow while this router stands still.
    unanswered: AtomicU32,
    round_trip_micros: AtomicU64,
    /// The serial number of the last usage that it has answered.
    pub acknowledged: watch::Sender<u64>,
}

impl Link {
    pub fn new(sender: Sender<ToRouter>, ledger: &SharedLedger, theirs: &Outline) -> Arc<Self> {
        let (feed, lacking) = LedgerFeed::new(ledger, theirs);
        let (calls, next_call, unanswered, round_trip_micros, acknowledged) = Default::default();
        let feed = feed.into();
        let link =
            Self { sender, feed, calls, next_call, unanswered, round_trip_micros, acknowledged };
        link.send_ledger(lacking);
        link.into()
    }

    pub fn send(&self, message: ToCell) {
        _ = self.sender.send(&ToRouter::Cell(message));
    }

    fn send_ledger(&self, ledger: Ledger) {
        self.sender.send_parts(in_parts(ledger).map(|it| ToRouter::Cell(ToCell::Ledger(it))));
    }

    fn send_news(&self) {
        let mut feed = self.feed.lock();
        feed.news().into_iter().for_each(|news| self.send_ledger(news));
    }

    /// Call it every [`TICK`].
    pub fn probe(&self, now: Time) {
        // An answer that cannot move is given all of its time.
        if TICK * (self.unanswered.fetch_add(1, Relaxed) + 2) > DEADLINE {
            return self.close();
        }
        if self.is_silent() {
            self.doubt(|_| true);
        }
        self.send_news();
        self.send(ToCell::Probe(now));
    }

    pub fn answered(&self, round_trip: Duration) {
        self.unanswered.store(0, Relaxed);
        // It rises slowly, since one pulse may only have been read late.
        let most = 2 * self.round_trip_micros.load(Relaxed) + 100_000;
        self.round_trip_micros.store(most.min(round_trip.as_micros() as u64), Relaxed);
    }

    pub fn is_silent(&self) -> bool {
        TICK * self.unanswered.load(Relaxed) >= SILENCE
    }

    /// Those of its open requests.
    pub fn models(&self) -> HashSet<Option<Arc<str>>> {
        self.calls.lock().values().map(|it| it.model.clone()).collect()
    }

    /// Warns the requests whose model `is_lost`.
    pub fn doubt(&self, is_lost: impl Fn(Option<&Arc<str>>) -> bool) {
        for call in self.calls.lock().values().filter(|it| is_lost(it.model.as_ref())) {
            _ = call.parts.send(ReplyPart::InDoubt);
        }
    }

    pub fn deliver(&self, id: CallId, part: ReplyPart) {
        self.calls.lock().get(&id).map(|call| call.parts.send(part));
    }

    pub fn close(&self) {
        self.sender.close();
        self.unanswered.store(u16::MAX.into(), Relaxed);
        self.acknowledged.send_replace(u64::MAX);
        self.calls.lock().clear();
    }

    pub fn open_calls(&self) -> usize {
        self.calls.lock().len()
    }

    pub fn call(self: Arc<Self>, mut request: Forwarded) -> Call {
        let id = CallId(self.next_call.fetch_add(1, Relaxed));
        let (sender, parts) = mpsc::unbounded_channel();
        self.calls.lock().insert(id, Open { model: request.model.clone(), parts: sender });
        if self.sender.is_closed() {
            self.calls.lock().remove(&id);
        }
        // The other router must know of every purge that this one did when it named the tenant.
        self.send_news();
        request.age += Duration::from_micros(self.round_trip_micros.load(Relaxed));
        let (tenant, weight) = (request.tenant.tag(), size_of::<Forwarded>() + request.body.len());
        let open = ToRouter::Cell(ToCell::Open(id, clock::now(), request.into()));
        let in_line = self.sender.send_in_turn(tenant, open, weight);
        let patience = in_line.as_ref().map(|_| Box::pin(sleep(SILENCE)));
        Call { link: self, id, parts, in_line, patience, deadline: None, taken: 0, is_over: false }
    }
}

/// The reply to a forwarded request. It ends early if the link does, and dropping it cancels the rest.
pub struct Call {
    link: Arc<Link>,
    id: CallId,
    parts: mpsc::UnboundedReceiver<ReplyPart>,
    in_line: Option<InLine>,
    /// For a link that is too full to take the request.
    patience: Option<Pin<Box<Sleep>>>,
    deadline: Option<Pin<Box<Sleep>>>,
    /// The bytes that the other router still counts against the window.
    taken: usize,
    is_over: bool,
}

impl Call {
    /// Has it fail if the link has not taken the whole request by then.
    pub fn sent_by(mut self, deadline: Time) -> Self {
        self.deadline = self.in_line.as_ref().map(|_| Box::pin(sleep(deadline - clock::now())));
        self
    }
}

pub fn is_final(part: &ReplyPart) -> bool {
    use ReplyPart::{Body, Elsewhere, Failed};
    matches!(part, Failed | Elsewhere(_) | Body { is_last: true, .. })
}

impl Stream for Call {
    type Item = ReplyPart;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<ReplyPart>> {
        if self.taken >= WINDOW_BYTES / 4 {
            let taken = std::mem::take(&mut self.taken) as u32;
            self.link.send(ToCell::Taken(self.id, taken));
        }
        let Self { in_line, patience, deadline, .. } = &mut *self;
        for (timer, part) in [(deadline, ReplyPart::Failed), (patience, ReplyPart::InDoubt)] {
            if timer.take_if(|it| it.as_mut().poll(cx).is_ready()).is_some()
                && in_line.as_mut().is_some_and(|it| !it.has_left())
            {
                return Poll::Ready(Some(part));
            }
        }
        let part = ready!(self.parts.poll_recv(cx));
        if let Some(ReplyPart::Body { bytes, .. }) = &part {
            self.taken += bytes.len();
        }
        self.is_over = part.as_ref().is_none_or(is_final);
        Poll::Ready(part)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        // First, so that the request cannot follow its own cancellation.
        self.in_line = None;
        self.link.calls.lock().remove(&self.id);
        if !self.is_over {
            // A purge may be the reason, which the other router is to log.
            self.link.send_news();
            self.link.send(ToCell::Cancel(self.id));
        }
    }
}
