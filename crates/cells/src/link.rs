//! A link that this router has dialled, and the requests that are open on it.

use std::pin::Pin;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::Stream;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use quillpath_core::ledger::{Ledger, Outline};
use quillpath_core::wire::{CallId, CellRouter, Forwarded, KeptId, ReplyPart, ToCell, ToRouter};
use quillpath_core::{DEADLINE, Time};
use quillpath_node::clock;
use quillpath_node::ledger::{SharedLedger, in_parts};
use quillpath_node::link::{InLine, Sender};
use tokio::sync::{mpsc, watch};
use tokio::time::{Sleep, sleep};

use crate::{Cells, SILENCE, TICK};

/// A stream's home sends no more while its client has yet to take this much.
pub const WINDOW_BYTES: usize = 128 << 10;
/// An answer that cannot move is given all of its time.
pub const LONGEST_CUT: Duration = DEADLINE.saturating_sub(TICK.saturating_mul(2));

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
    /// Who answers on it.
    pub router: OnceLock<CellRouter>,
    /// Once it has closed: until when its kept replies wait for another.
    awaited_until: OnceLock<Time>,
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
        let (router, awaited_until) = Default::default();
        let feed = feed.into();
        let link = Self {
            sender,
            router,
            awaited_until,
            feed,
            calls,
            next_call,
            unanswered,
            round_trip_micros,
            acknowledged,
        };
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
        if TICK * self.unanswered.fetch_add(1, Relaxed) > LONGEST_CUT {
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
        self.awaited_until.get_or_init(|| {
            clock::now() + LONGEST_CUT.saturating_sub(TICK * self.unanswered.load(Relaxed))
        });
        self.unanswered.store(u16::MAX.into(), Relaxed);
        self.acknowledged.send_replace(u64::MAX);
        self.calls.lock().clear();
    }

    pub fn open_calls(&self) -> usize {
        self.calls.lock().len()
    }

    fn open(&self, model: Option<Arc<str>>) -> (CallId, mpsc::UnboundedReceiver<ReplyPart>) {
        let id = CallId(self.next_call.fetch_add(1, Relaxed));
        let (sender, parts) = mpsc::unbounded_channel();
        self.calls.lock().insert(id, Open { model, parts: sender });
        if self.sender.is_closed() {
            self.calls.lock().remove(&id);
        }
        (id, parts)
    }

    /// The next link to the same router, if one comes in time.
    async fn successor(self: Arc<Self>, cells: Arc<Cells>) -> Option<Arc<Self>> {
        while clock::now() < *self.awaited_until.get()? {
            sleep(TICK / 2).await;
            if let Some(link) = cells.link_to(self.router.get()?) {
                return Some(link);
            }
        }
        None
    }

    pub fn call(self: Arc<Self>, mut request: Forwarded, cells: Arc<Cells>) -> Call {
        let (id, parts) = self.open(request.model.clone());
        // The other router must know of every purge that this one did when it named the tenant.
        self.send_news();
        request.age += Duration::from_micros(self.round_trip_micros.load(Relaxed));
        let (tenant, weight) = (request.tenant.tag(), size_of::<Forwarded>() + request.body.len());
        let open = ToRouter::Cell(ToCell::Open(id, clock::now(), request.into()));
        let in_line = self.sender.send_in_turn(tenant, open, weight);
        let patience = in_line.as_ref().map(|_| Box::pin(sleep(SILENCE)));
        let (deadline, taken, received, kept, relinking, is_over) = Default::default();
        Call {
            cells,
            link: self,
            id,
            parts,
            in_line,
            patience,
            deadline,
            taken,
            received,
            kept,
            relinking,
            is_over,
        }
    }
}

/// The reply to a forwarded request. It ends early if the link does, unless it is kept and another
/// link comes. Dropping it cancels the rest.
pub struct Call {
    cells: Arc<Cells>,
    link: Arc<Link>,
    id: CallId,
    parts: mpsc::UnboundedReceiver<ReplyPart>,
    in_line: Option<InLine>,
    /// For a link that is too full to take the request.
    patience: Option<Pin<Box<Sleep>>>,
    deadline: Option<Pin<Box<Sleep>>>,
    /// The bytes that the other router still counts against the window.
    taken: usize,
    received: u64,
    kept: Option<KeptId>,
    relinking: Option<BoxFuture<'static, Option<Arc<Link>>>>,
    is_over: bool,
}

impl Call {
    /// The one that it was sent to.
    pub fn router(&self) -> Option<&CellRouter> {
        self.link.router.get()
    }

    fn poll_part(&mut self, cx: &mut Context<'_>) -> Poll<Option<ReplyPart>> {
        loop {
            let part = ready!(self.parts.poll_recv(cx));
            // Until its first byte it can begin again anywhere.
            let is_cut = part.is_none() && self.received > 0 && !self.is_over;
            let Some(kept) = self.kept.filter(|_| is_cut) else { return Poll::Ready(part) };
            let relink = || Box::pin(self.link.clone().successor(self.cells.clone())) as _;
            let link = ready!(self.relinking.get_or_insert_with(relink).as_mut().poll(cx));
            self.relinking = None;
            let Some(link) = link else { return Poll::Ready(None) };
            (self.id, self.parts) = link.open(None);
            link.send(ToCell::Resume(self.id, kept, self.received));
            (self.link, self.taken) = (link, 0);
        }
    }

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
        let part = ready!(self.poll_part(cx));
        match &part {
            Some(ReplyPart::Body { bytes, .. }) => {
                self.taken += bytes.len();
                self.received += bytes.len() as u64;
            }
            Some(ReplyPart::Kept(id)) => self.kept = Some(*id),
            _ => {}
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
        if !self.is_over || self.kept.is_some() {
            // A purge may be the reason, which the other router is to log.
            self.link.send_news();
            self.link.send(ToCell::Cancel(self.id));
        }
    }
}
