//! Serves a link that another router has dialled.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use quillpath_core::Time;
use quillpath_core::ledger::Ledger;
use quillpath_core::wire::{CallId, Forwarded, FromCell, FromRouter, ReplyPart, ToCell, ToRouter};
use quillpath_directory::OtherCells;
use quillpath_node::ledger::in_parts;
use quillpath_node::link::{Receiver, STALL_LIMIT, Sender};
use quillpath_node::{clock, cores};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::Cells;
use crate::link::LedgerFeed;
use crate::reach::Reach;
use crate::replying::{Caller, Receipt, pass_on};

/// A reading of this router's clock, and the other's in the message that came most quickly.
#[derive(Default)]
struct FarClock(Option<(Time, Time)>);

impl FarClock {
    /// How much longer than that a message has taken. Clocks may drift by a thousandth.
    fn delay(&mut self, now: Time, sent: Time) -> Duration {
        let due = self.0.map_or(sent, |(ours, theirs)| theirs + (now - ours) * 999 / 1000);
        self.0 = Some((now, due.max(sent)));
        due - sent
    }
}

impl Caller {
    fn send_ledger(&self, ledger: Ledger) {
        self.sender.send_parts(in_parts(ledger).map(|it| FromRouter::Cell(FromCell::Ledger(it))));
    }
}

impl OtherCells for Cells {
    fn answer(
        self: Arc<Self>,
        first: ToCell,
        link: (Sender<FromRouter>, Receiver<ToRouter>),
    ) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let caller = Caller::new(link.0);
            self.listen(first, &caller, link.1).await;
            caller.close();
        })
    }

    fn own(&self) -> Arc<str> {
        self.me.cell.clone()
    }

    fn names(&self) -> Vec<Arc<str>> {
        let state = self.state.lock();
        let routers = state.peers.0.values().filter_map(|it| it.router.as_ref()).chain([&self.me]);
        let ledger = self.directory.ledger().get();
        let cells = routers.map(|it| &it.cell).chain(ledger.members.cells());
        Vec::from_iter(BTreeSet::from_iter(cells.cloned()))
    }

    fn routers(&self) -> Vec<(Arc<str>, Vec<Arc<str>>)> {
        self.status().into_iter().filter(|it| !it.own).map(|it| (it.name, it.routers)).collect()
    }
}

impl Cells {
    async fn listen(
        self: &Arc<Self>,
        first: ToCell,
        caller: &Arc<Caller>,
        mut receiver: Receiver<ToRouter>,
    ) {
        let ToCell::Hello(router, outline) = first else { return };
        if let Err(reason) = self.directory.check_cell(&router.cell, receiver.peer().foreign) {
            caller.send(FromCell::TurnedAway(reason.to_string()));
            _ = timeout(STALL_LIMIT, receiver.recv()).await;
            return;
        }
        self.state.lock().peers.learn(clock::now(), &router);
        self.changed.notify_one();
        let ledger = self.directory.ledger();
        let ((mut feed, lacking), mut told) = (LedgerFeed::new(ledger, &outline), None);
        caller.send(FromCell::Welcome(self.me.cell.clone(), ledger.get().outline().into()));
        caller.send_ledger(lacking);
        caller.send(FromCell::Usage(None, self.all_usage().into()));
        caller.sender.send_parts(
            self.minutes_from(&router.cell)
                .into_iter()
                .map(|it| FromRouter::Cell(FromCell::Minute(it))),
        );
        let mut their_clock = FarClock::default();
        while let Ok(Some(ToRouter::Cell(message))) = timeout(STALL_LIMIT, receiver.recv()).await {
            match message {
                ToCell::Open(id, sent, mut request) => {
                    request.age += their_clock.delay(clock::now(), sent);
                    self.open(caller, id, *request)
                }
                ToCell::Taken(id, bytes) => caller.deliver(id, Receipt::Taken(bytes)),
                ToCell::Cancel(id) => caller.deliver(id, Receipt::Cancel),
                ToCell::Resume(id, kept, bytes) => self.kept.resume(kept, (caller.open(id), bytes)),
                ToCell::Inquire(id, cell, bridges) => {
                    tokio::spawn(self.clone().testify((caller.clone(), id), cell, bridges));
                }
                ToCell::Probe(time) => {
                    their_clock.delay(clock::now(), time);
                    feed.news().into_iter().for_each(|news| caller.send_ledger(news));
                    let (profile, pulse) = self.report();
                    if told.replace(profile.clone()).is_none_or(|it| !Arc::ptr_eq(&it, &profile)) {
                        caller.send(FromCell::Profile(profile));
                    }
                    caller.send(FromCell::Pulse(time, pulse.into()));
                }
                ToCell::Ledger(part) => {
                    // It may not have had those models when it was sent their windows.
                    if part.has_models() {
                        caller.send_ledger(ledger.get().only_windows());
                    }
                    ledger.merge(&part.applied_to(&ledger.get()));
                }
                ToCell::Usage(usage) => {
                    // First, so that of two cells that ask at once, at least one hears of the other.
                    let own = self.trade_usage(&usage);
                    for theirs in self.usage_to_pass_on(&usage) {
                        caller.send(FromCell::Usage(None, theirs.into()));
                    }
                    caller.send(FromCell::Usage(Some(usage.serial), own.into()));
                }
                ToCell::Minute(replica) => self.hear_minute(&router.cell, replica),
                ToCell::Hot(keys) => {
                    let (mut heat, now) = (self.heat.lock(), clock::now());
                    keys.into_iter().for_each(|(key, life)| _ = heat.hear(now, key, life));
                }
                ToCell::Spilled(key, cell) => {
                    self.places.lock().note(key, Some((cell, clock::now())))
                }
                ToCell::Forget(cell) => self.state.lock().peers.forget(&cell),
                ToCell::Hello(..) => return,
            }
        }
    }

    fn open(self: &Arc<Self>, caller: &Arc<Caller>, id: CallId, mut request: Forwarded) {
        let (cells, outlet, came) = (self.clone(), caller.open(id), clock::now());
        let answering = async move {
            request.age += clock::now() - came;
            let reach = Arc::<Reach>::default();
            let mut reply = cells.reply_to(request, reach.clone());
            if pass_on(&mut reply, outlet, &cells.kept, &reach).await.is_none() {
                reach.cut_off();
            }
        };
        self.guests.spawn_on(answering, &cores::next().unwrap_or_else(Handle::current));
    }

    fn reply_to(
        self: &Arc<Self>,
        request: Forwarded,
        reach: Arc<Reach>,
    ) -> BoxStream<'static, ReplyPart> {
        let reply = match self.answerer.get() {
            _ if self.guests.is_closed() => None,
            _ if request.cell != self.me.cell => self.call(request, None).map(StreamExt::boxed),
            answer => answer.map(|answer| answer(request, reach)),
        };
        reply.unwrap_or_else(|| stream::empty().boxed())
    }
}
