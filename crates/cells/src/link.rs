//! A link that this router has dialled, and the requests that are open on it.

use std::pin::Pin;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::Stream;
use parking_lot::Mutex;
use quillpath_core::ledger::{Ledger, Outline};
use quillpath_core::wire::{
    CallId, CellRouter, Forwarded, Incarnation, KeptId, ReplyBytes, ReplyPart, ToCell, ToRouter,
};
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
    tie: Weak<Mutex<Tie>>,
    /// Until the reply's last part has come.
    kept: Option<KeptId>,
    received: u64,
    /// The [`weight`] of the parts that its call has yet to take.
    unread: Arc<AtomicUsize>,
}

fn weight(part: &ReplyPart) -> usize {
    let body = if let ReplyPart::Body { bytes, .. } = part { bytes.len() } else { 0 };
    size_of::<ReplyPart>() + body
}

impl Open {
    fn deliver(&mut self, part: ReplyPart) {
        // This is twice a window in parts of one byte. A router that ignores its window ends the reply.
        const MOST_UNREAD: usize = 2 * WINDOW_BYTES * (size_of::<ReplyPart>() + 1);
        if self.unread.fetch_add(weight(&part), Relaxed) > MOST_UNREAD {
            (self.parts, self.kept) = (mpsc::unbounded_channel().0, None);
            return;
        }
        match &part {
            _ if is_final(&part) => self.kept = None,
            ReplyPart::Body { bytes, .. } => self.received += bytes.len() as u64,
            ReplyPart::Kept(id) => self.kept = Some(*id),
            _ => {}
        }
        _ = self.parts.send(part);
    }

    /// Until its first byte it can begin again anywhere.
    fn outlasts_link(&self) -> bool {
        self.kept.is_some() && self.received > 0
    }
}

/// The link that a call is on now.
struct Tie {
    link: Arc<Link>,
    id: CallId,
    /// The bytes for which the other router has been sent receipts.
    taken: u64,
    /// The other router has let go of the reply.
    is_settled: bool,
}

impl Drop for Tie {
    fn drop(&mut self) {
        self.link.calls.lock().remove(&self.id);
        if !self.is_settled {
            // A purge may be the reason, which the other router is to log.
            self.link.send_news();
            self.link.send(ToCell::Cancel(self.id));
        }
    }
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

    /// Whether a probe has gone unanswered until the next one left.
    fn is_quiet(&self) -> bool {
        self.unanswered.load(Relaxed) > 1
    }

    /// Those of its open requests.
    pub fn models(&self) -> HashSet<Option<Arc<str>>> {
        self.calls.lock().values().map(|it| it.model.clone()).collect()
    }

    /// Warns the requests whose model `is_lost`.
    pub fn doubt(&self, is_lost: impl Fn(Option<&Arc<str>>) -> bool) {
        for call in self.calls.lock().values().filter(|it| is_lost(it.model.as_ref())) {
            call.unread.fetch_add(weight(&ReplyPart::InDoubt), Relaxed);
            _ = call.parts.send(ReplyPart::InDoubt);
        }
    }

    pub fn deliver(&self, id: CallId, part: ReplyPart) {
        self.calls.lock().entry(id).and_modify(|call| call.deliver(part));
    }

    pub fn close(&self) {
        self.sender.close();
        self.awaited_until.get_or_init(|| {
            clock::now() + LONGEST_CUT.saturating_sub(TICK * self.unanswered.load(Relaxed))
        });
        self.unanswered.store(u16::MAX.into(), Relaxed);
        self.acknowledged.send_replace(u64::MAX);
        self.calls.lock().retain(|_, call| call.outlasts_link());
    }

    pub fn open_calls(&self) -> usize {
        self.calls.lock().len()
    }

    fn new_id(&self) -> CallId {
        CallId(self.next_call.fetch_add(1, Relaxed))
    }

    fn open(self: &Arc<Self>, model: Option<Arc<str>>) -> (CallId, Call) {
        let (id, (sender, parts)) = (self.new_id(), mpsc::unbounded_channel());
        let tie = Arc::new(Mutex::new(Tie { link: self.clone(), id, taken: 0, is_settled: false }));
        let unread = Arc::<AtomicUsize>::default();
        let open = Open {
            model,
            parts: sender,
            tie: Arc::downgrade(&tie),
            kept: None,
            received: 0,
            unread: unread.clone(),
        };
        _ = self.enter(id, open);
        let (in_line, patience, deadline, taken, is_kept) = Default::default();
        (id, Call { in_line, tie, parts, unread, patience, deadline, taken, is_kept })
    }

    /// Gives the call back if the link has closed.
    fn enter(&self, id: CallId, call: Open) -> Option<Open> {
        let mut calls = self.calls.lock();
        if self.sender.is_closed() { Some(call) } else { calls.insert(id, call) }
    }

    /// Has a closed link's kept replies go on over the next, however far behind their clients are.
    pub async fn hand_over(self: Arc<Self>, cells: Arc<Cells>) {
        let mut calls = Vec::from_iter(self.calls.lock().drain().map(|it| it.1));
        while !calls.is_empty()
            && let Some(link) = self.successor(&cells).await
        {
            calls = calls.into_iter().filter_map(|call| link.resume(call)).collect();
        }
    }

    /// Gives the call back if this link has closed too.
    fn resume(self: &Arc<Self>, call: Open) -> Option<Open> {
        let (tie, kept, received) = (call.tie.upgrade()?, call.kept?, call.received);
        let mut tie = tie.lock();
        (tie.link, tie.id) = (self.clone(), self.new_id());
        let unplaced = self.enter(tie.id, call);
        self.send(ToCell::Resume(tie.id, kept, ReplyBytes { received, taken: tie.taken }));
        unplaced
    }

    /// The next link to the same router, if one comes in time.
    async fn successor(&self, cells: &Cells) -> Option<Arc<Self>> {
        while clock::now() < *self.awaited_until.get()? {
            sleep(TICK / 2).await;
            if let Some(link) = cells.link_to(self.router.get()?) {
                return Some(link);
            }
        }
        None
    }

    pub fn inquire(self: &Arc<Self>, cell: &Arc<str>, bridges: &[Incarnation]) -> Call {
        let (id, call) = self.open(None);
        self.send(ToCell::Inquire(id, cell.clone(), bridges.into()));
        call
    }

    pub fn call(self: &Arc<Self>, mut request: Forwarded) -> Call {
        let (id, call) = self.open(request.model.clone());
        // The other router must know of every purge that this one did when it named the tenant.
        self.send_news();
        request.age += Duration::from_micros(self.round_trip_micros.load(Relaxed));
        let (tenant, weight) = (request.tenant.tag(), size_of::<Forwarded>() + request.body.len());
        let open = ToRouter::Cell(ToCell::Open(id, clock::now(), request.into()));
        let in_line = self.sender.send_in_turn(tenant, open, weight);
        let patience = in_line.as_ref().map(|_| Box::pin(sleep(SILENCE)));
        Call { in_line, patience, ..call }
    }
}

/// The reply to a forwarded request. It ends early if the link does, unless it is kept and another
/// link comes. Dropping it cancels the rest.
pub struct Call {
    /// It is dropped first, so that the request cannot follow its own cancellation.
    in_line: Option<InLine>,
    tie: Arc<Mutex<Tie>>,
    parts: mpsc::UnboundedReceiver<ReplyPart>,
    unread: Arc<AtomicUsize>,
    /// For a link that is too full to take the request.
    patience: Option<Pin<Box<Sleep>>>,
    deadline: Option<Pin<Box<Sleep>>>,
    /// The bytes that the other router still counts against the window.
    taken: usize,
    is_kept: bool,
}

/// Tells whether the router that has a call has begun to miss its probes.
pub struct Heartbeat(Arc<Link>);

impl Heartbeat {
    pub fn is_missing(&self) -> bool {
        self.0.is_quiet()
    }
}

impl Call {
    pub fn heartbeat(&self) -> Heartbeat {
        Heartbeat(self.tie.lock().link.clone())
    }

    /// Has it fail if the link has not taken the whole request by then.
    pub fn sent_by(mut self, deadline: Time) -> Self {
        self.deadline = self.in_line.as_ref().map(|_| Box::pin(sleep(deadline - clock::now())));
        self
    }
}

pub fn is_final(part: &ReplyPart) -> bool {
    use ReplyPart::{Body, Elsewhere, Failed, Lacks};
    matches!(part, Failed | Elsewhere(_) | Lacks(_) | Body { is_last: true, .. })
}

impl Stream for Call {
    type Item = ReplyPart;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<ReplyPart>> {
        if self.taken >= WINDOW_BYTES / 4 {
            let taken = std::mem::take(&mut self.taken) as u32;
            let mut tie = self.tie.lock();
            tie.taken += u64::from(taken);
            tie.link.send(ToCell::Taken(tie.id, taken));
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
        self.unread.fetch_sub(part.as_ref().map_or(0, weight), Relaxed);
        match &part {
            Some(ReplyPart::Body { bytes, .. }) => self.taken += bytes.len(),
            Some(ReplyPart::Kept(_)) => self.is_kept = true,
            _ => {}
        }
        if part.as_ref().is_some_and(is_final) && !self.is_kept {
            self.tie.lock().is_settled = true;
        }
        Poll::Ready(part)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reply_that_ignores_its_window_is_ended() {
        for (size, count, is_ended) in [(1, WINDOW_BYTES, false), (WINDOW_BYTES, 1000, true)] {
            let (parts, unread) = mpsc::unbounded_channel();
            let (model, tie, kept, received, weight) = Default::default();
            let mut open = Open { model, parts, tie, kept, received, unread: weight };
            let part =
                ReplyPart::Body { bytes: vec![0; size].into(), is_last: false, tokens: None };
            (0..count).for_each(|_| open.deliver(part.clone()));
            assert_eq!((unread.is_closed(), unread.len() < count), (is_ended, is_ended));
        }
    }
}
