//! Finds routers, and keeps one link to each.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::io::ErrorKind::ConnectionRefused;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::ledger::{Fingerprint, Ledger, Retired};
use quillpath_core::wire::{Fleet, FromRouter, Incarnation, Order, Role, ToRouter};
use quillpath_index::stream::Roster;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::gossip::Gossip;
use super::reporter::Reporter;
use super::ties::Whereabouts;
use super::{Holder, LinkedRouter, RouterId, RouterLink, Shared, Way};
use crate::clock;
use crate::ledger::in_parts;
use crate::link::{HANDSHAKE_LIMIT, PATIENCE, Receiver, Sender, Urgency, is_hang_up};

pub(super) const SHORTEST_REDIAL: Duration = Duration::from_millis(25);
/// A router that starts counts on every live node to dial it within this time.
const LONGEST_REDIAL: Duration = Duration::from_millis(500);
const RESOLVE_INTERVAL: Duration = Duration::from_secs(5);
/// An address is given up once it has not answered, and nobody has named it, for this long.
const FORGET_AFTER: Duration = Duration::from_secs(60);
/// The time that one trial of a new connection gets, which is how often TCP would ask at first.
pub(super) const TRIAL: Duration = Duration::from_secs(1);
/// Once the job link has closed, the time for the reason to arrive on the stream link.
const LAST_WORDS: Duration = Duration::from_millis(100);
const RETIRING_POLL: Duration = Duration::from_millis(20);

/// What one address's task carries from a link to the next.
struct Approach {
    had_failed: bool,
    /// See [`Dialler::wait_for`].
    patience: Duration,
    /// The run of a router that last had this address as its own.
    owner: Option<Incarnation>,
    /// The stream link and the job link, if they have parted.
    parted: Option<[Receiver<FromRouter>; 2]>,
}

pub struct Dialler {
    pub(super) shared: Arc<Shared>,
    pub(super) holder: Arc<dyn Holder>,
    pub(super) reporter: Arc<Reporter>,
    roster: Mutex<Roster>,
    gossip: Gossip,
    /// Every address that has a task dialling it, and when it was last named or reached.
    targets: Mutex<HashMap<Arc<str>, Time>>,
    next_id: AtomicU64,
    /// What the holder was last told. The lock keeps it from hearing an older ledger after a newer.
    retiring: Mutex<Retired>,
}

async fn refuses(address: &str) -> bool {
    let outcome = timeout(TRIAL, TcpStream::connect(address)).await;
    matches!(outcome, Ok(Err(error)) if error.kind() == ConnectionRefused)
}

impl Dialler {
    pub fn start(shared: Arc<Shared>, holder: Arc<dyn Holder>, reporter: Arc<Reporter>) {
        let seeds: HashSet<Arc<str>> = shared.seeds.iter().map(|seed| (&**seed).into()).collect();
        let (roster, targets, next_id, retiring) = Default::default();
        let gossip = Gossip::new(shared.ledger.clone(), shared.role == Role::Store);
        let dialler =
            Arc::new(Self { shared, holder, reporter, roster, gossip, targets, next_id, retiring });
        let it = dialler.clone();
        dialler.shared.spawn(async move {
            let fleet_size = || *it.shared.fleet_size.lock();
            tokio::join!(it.gossip.pass_ledger_on(fleet_size), it.gossip.vouch(fleet_size));
        });
        dialler.retire(false);
        let sweeper = dialler.clone();
        let sweep = move |_| sweeper.retire(true);
        dialler.shared.spawn(dialler.shared.ledger.clone().follow_retirements(sweep));
        for seed in seeds {
            if seed.parse::<SocketAddr>().is_ok() {
                dialler.target(seed);
            } else {
                dialler.shared.spawn(dialler.clone().resolve(seed));
            }
        }
    }

    async fn resolve(self: Arc<Self>, name: Arc<str>) {
        let mut failing = false;
        loop {
            match tokio::net::lookup_host(&*name).await {
                Ok(found) => {
                    failing = false;
                    found.for_each(|address| self.target(address.to_string().into()));
                }
                Err(error) if !failing => {
                    failing = true;
                    warn!("cannot resolve the router {name:?}, given as host:port: {error}");
                }
                Err(_) => {}
            }
            self.shared.untried.lock().remove(&name);
            let linked = !self.shared.links.borrow().is_empty();
            sleep(jittered(if linked { RESOLVE_INTERVAL } else { LONGEST_REDIAL })).await;
        }
    }

    fn target(self: &Arc<Self>, address: Arc<str>) {
        if self.targets.lock().insert(address.clone(), clock::now()).is_none() {
            self.shared.untried.lock().insert(address.clone());
            self.shared.spawn(self.clone().keep_linked(address));
        }
    }

    async fn keep_linked(self: Arc<Self>, address: Arc<str>) {
        let (mut pause, mut last_error) = (SHORTEST_REDIAL, String::new());
        let (had_failed, owner, parted) = Default::default();
        let mut approach = Approach { had_failed, patience: HANDSHAKE_LIMIT, owner, parted };
        while self.is_wanted(&address) {
            approach.had_failed = !last_error.is_empty();
            match self.link(&address, &mut approach).await {
                Ok(()) => {
                    self.targets.lock().insert(address.clone(), clock::now());
                    (pause, last_error) = (SHORTEST_REDIAL, String::new());
                }
                Err(error) => {
                    let mut causes = error.chain().filter_map(|it| it.downcast_ref());
                    if let Some(hang_up) = causes.find(|it| is_hang_up(it)) {
                        self.shared.ties.turned_away(&address);
                        if hang_up.kind() != ConnectionRefused {
                            self.look_behind(&address);
                        }
                    }
                    let error = format!("{error:#}");
                    if error != last_error {
                        warn!("no link to a router, and trying again: {error}");
                    }
                    // All routers may be down, and the more they are the sooner a node slows down.
                    let growth = 1 + self.targets.lock().len() as u32;
                    (pause, last_error) = (LONGEST_REDIAL.min(growth * pause), error);
                }
            }
            self.shared.untried.lock().remove(&address);
            // Its router waits only briefly before it gives those jobs up.
            let has_jobs = self.shared.ties.wait_for(&address);
            sleep(match if has_jobs { SHORTEST_REDIAL } else { pause } {
                LONGEST_REDIAL => self.until_redial(),
                pause => jittered(pause),
            })
            .await;
        }
    }

    /// A node wakes once for all the routers that are down, and each node at another time.
    fn until_redial(&self) -> Duration {
        let (phase, period) = (self.shared.incarnation.0, LONGEST_REDIAL.as_nanos() as u64);
        Duration::from_nanos(period - (clock::now().as_nanos() + phase % period) % period)
    }

    /// A proxy takes connections and closes them, whether its router is dead or only out of its
    /// reach. That router's own address can tell which.
    fn look_behind(&self, proxy: &str) {
        for (router, own) in self.shared.ties.to_check_behind(proxy) {
            let ties = self.shared.ties.clone();
            self.shared.spawn(async move {
                if refuses(&own).await {
                    ties.note_gone(router);
                }
            });
        }
    }

    /// Gives the address up if it is not. A node with no router at all gives up none.
    fn is_wanted(&self, address: &Arc<str>) -> bool {
        let alone = self.shared.links.borrow().is_empty();
        let listed = self.shared.seeds.iter().any(|seed| **seed == **address)
            || self.roster.lock().lists_router(address);
        let mut targets = self.targets.lock();
        let wanted = alone || listed || clock::now() - targets[address] < FORGET_AFTER;
        if !wanted {
            targets.remove(address);
        }
        wanted
    }

    /// Waits for one step of opening a link. A busy router only gets busier if it is dialled again. But
    /// a balancer may have chosen one that is frozen, so an address that is not known to be a router's
    /// own gets the `patience`, which doubles whenever it runs out.
    async fn wait_for<T>(
        &self,
        (dialled, patience): (&Arc<str>, &mut Duration),
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (mut step, mut waited) = (pin!(step), Duration::ZERO);
        loop {
            if let Ok(outcome) = timeout(HANDSHAKE_LIMIT, &mut step).await {
                return outcome;
            }
            waited += HANDSHAKE_LIMIT;
            self.shared.untried.lock().remove(dialled);
            let is_listed = self.roster.lock().lists_router(dialled);
            // Jobs that wait have no time for a path that may be dead.
            if waited >= if is_listed { PATIENCE } else { *patience }
                || self.shared.ties.wait_for(dialled)
            {
                *patience = PATIENCE.min(2 * *patience);
                bail!("cannot link to {dialled}: no answer in time");
            }
        }
    }

    /// Runs one link to its end. It is an error if the router never caught up with this node.
    async fn link(self: &Arc<Self>, dialled: &Arc<str>, approach: &mut Approach) -> Result<()> {
        let (shared, Approach { had_failed, patience, owner, parted }) = (&self.shared, approach);
        let opening = async {
            let reopened = match parted.take() {
                Some([stream, jobs]) => {
                    let reopen = async |it: Receiver<_>| it.reopen().await.ok_or(());
                    tokio::try_join!(reopen(stream), reopen(jobs)).ok()
                }
                None => None,
            };
            let (mut link, job_link) = match reopened {
                Some((link, job_link)) => (link, Some(job_link)),
                None => (shared.network.dial_patiently(dialled, Urgency::Patient).await?, None),
            };
            Ok((link.1.recv().await, link, job_link))
        };
        let (welcome, (sender, mut receiver), job_link) =
            self.wait_for((dialled, patience), opening).await?;
        let Some(FromRouter::Welcome { incarnation, address, ticket, outline }) = welcome else {
            bail!("{dialled} gave no welcome: is it a router's --listen address?");
        };
        // A balancer may have led to another router than the one whose jobs are waiting.
        shared.ties.answered(dialled, incarnation).into_iter().for_each(|it| self.target(it));
        let is_proxied = receiver.peer().is_proxied;
        let at = Whereabouts {
            dialled: dialled.clone(),
            advertised: address.clone(),
            is_proxied,
            is_hidden: Arc::default(),
        };
        if self.is_bridge() && at.shows_behind_proxy() {
            let Whereabouts { advertised, is_hidden, .. } = at.clone();
            shared.spawn(
                async move { is_hidden.store(refuses(&advertised).await, Ordering::Relaxed) },
            );
        }
        let is_its_own = address == *dialled;
        *patience = if is_its_own { PATIENCE } else { 2 * HANDSHAKE_LIMIT };
        if is_its_own && let Some(gone) = owner.replace(incarnation).filter(|it| *it != incarnation)
        {
            self.reporter.forget(gone);
        }
        let jobs = sender.clone();
        let is_this = |link: &LinkedRouter| link.incarnation == incarnation;
        let first = shared.links.send_if_modified(|links| {
            let first = !links.iter().any(is_this);
            if first {
                let (address, jobs) = (address.clone(), jobs.clone());
                links.push(LinkedRouter { incarnation, address, jobs, caught_up: false });
            }
            first
        });
        shared.untried.lock().remove(dialled);
        if !first {
            // Another address leads to the same router. Stand by until that link ends.
            drop((sender, receiver, jobs));
            let _ = shared.links.subscribe().wait_for(|links| !links.iter().any(is_this)).await;
            return Ok(());
        }

        let (member, role) = (shared.member.clone(), shared.role.clone());
        let told = shared.ledger.get();
        let mut parts = in_parts(told.beyond(&outline));
        let last = parts.next_back().expect("there is a part");
        sender.send_parts(parts.map(ToRouter::Ledger));
        let _ = sender.send(&ToRouter::Hello {
            member,
            role,
            incarnation: shared.incarnation,
            block_secret: shared.block_secret.get().copied(),
            ledger: last,
            outline: told.outline().into(),
            folder: shared.folder.get().cloned(),
        });
        self.gossip.add((incarnation, address), sender.clone(), told);
        shared.farewells.lock().iter().for_each(|farewell| _ = jobs.send(farewell));
        let id = RouterId(self.next_id.fetch_add(1, Ordering::Relaxed));
        let is_vouched_for = self.reporter.add(id, incarnation, sender.clone());
        let log_recovery = async {
            let is_back = |link: &LinkedRouter| is_this(link) && link.caught_up;
            if *had_failed {
                let _ = shared.links.subscribe().wait_for(|links| links.iter().any(is_back)).await;
                info!("linked to the router at {dialled}");
            }
            std::future::pending().await
        };
        let outcome = tokio::select! {
            never = log_recovery => never,
            outcome = self.serve(dialled, (id, incarnation), [&sender, &jobs], &mut receiver, is_vouched_for) => outcome,
        };
        sender.end_like(&jobs);
        jobs.end_like(&sender);
        self.reporter.remove(id);
        self.gossip.remove(incarnation);
        self.let_go((id, incarnation));
        self.roster.lock().lost(incarnation);
        let caught_up = shared.links.borrow().iter().any(|link| is_this(link) && link.caught_up);
        shared.links.send_modify(|links| links.retain(|link| !is_this(link)));

        let Err(reason) = outcome;
        if caught_up {
            info!("lost the router at {dialled}: {reason}");
            return Ok(());
        }
        Err(reason).with_context(|| format!("the link to {dialled} ended"))
    }

    pub(super) fn merge(&self, news: Ledger) {
        let news = if self.shared.role == Role::Store { news } else { news.without_seal() };
        self.shared.ledger.merge(&news);
        self.retire(news.has_retirements());
    }

    /// Confirms it on the `asker`'s link, if there is one.
    pub(super) fn take_news(
        &self,
        router: Incarnation,
        (news, fingerprint): (Ledger, Fingerprint),
        asker: Option<&Sender<ToRouter>>,
    ) {
        self.merge(news);
        self.gossip.heard(router, fingerprint);
        let Some(sender) = asker.cloned() else { return };
        // A command must wait for every member of which any of its witnesses has heard.
        self.gossip.tell(router);
        let ledger = self.shared.ledger.clone();
        let holder = self.holder.clone();
        tokio::spawn(async move {
            ledger.saved().await;
            // An operator takes the confirmation of a purge to mean that the blocks are gone.
            while holder.is_retiring() && !sender.is_closed() {
                sleep(RETIRING_POLL).await;
            }
            let _ = sender.send(&ToRouter::Noted(holder.remains()));
        });
    }

    /// Has the holder drop what is retired, if that has changed or it is to look `again`.
    fn retire(&self, again: bool) {
        let mut told = self.retiring.lock();
        if self.shared.ledger.get().retired().renew(&mut told) || again {
            self.holder.retire(&told);
        }
    }

    pub(super) fn is_bridge(&self) -> bool {
        matches!(&self.shared.role, Role::Worker(model) if model.is_engine())
    }

    /// The link has ended. A bridge's jobs wait for another.
    fn let_go(&self, (link, router): (RouterId, Incarnation)) {
        if !self.is_bridge() {
            return self.holder.router_lost(link);
        }
        let (lapse, holder) = (self.shared.ties.loosen(router, link), self.holder.clone());
        self.shared
            .spawn(async move { lapse.await.into_iter().for_each(|it| holder.router_lost(it)) });
    }

    async fn take_orders(
        &self,
        (link, incarnation): (RouterId, Incarnation),
        at: Whereabouts,
        jobs: &Sender<ToRouter>,
        orders: &mut Receiver<FromRouter>,
    ) -> Result<Infallible> {
        if !self.is_bridge() {
            self.obey(&RouterLink { id: link, way: Way::Link(jobs.clone()) }, jobs, orders).await;
        } else if let Some(FromRouter::Resume(taken)) = orders.recv().await {
            let (id, tie) = self.shared.ties.take_up(incarnation, link, at);
            let router = RouterLink { id, way: Way::Tie(tie.clone()) };
            for job in tie.resume(jobs.clone(), &taken) {
                self.holder.order(&router, job, Order::Cancel);
            }
            tokio::select! {
                () = self.obey(&router, jobs, orders) => {}
                never = tie.take_receipts(jobs) => match never {},
            }
        }
        sleep(LAST_WORDS).await;
        bail!("it closed the job link")
    }

    async fn obey(
        &self,
        router: &RouterLink,
        jobs: &Sender<ToRouter>,
        orders: &mut Receiver<FromRouter>,
    ) {
        loop {
            match orders.recv().await {
                Some(FromRouter::Job(id, order)) => {
                    match (&router.way, &order) {
                        (Way::Tie(tie), Order::Relay(it)) => {
                            tie.open(id, it.namespace.tenant.tag())
                        }
                        (Way::Tie(tie), Order::Cancel) => tie.cancel(id),
                        _ => {}
                    }
                    self.holder.order(router, id, order)
                }
                Some(FromRouter::Ping(sent)) => _ = jobs.send(&ToRouter::Pong(sent)),
                _ => return,
            }
        }
    }

    pub(super) fn learn(self: &Arc<Self>, router: Incarnation, fleet: Fleet) {
        for address in &fleet.routers {
            if !self.shared.links.borrow().iter().any(|link| link.address == *address) {
                self.target(address.clone());
            }
        }
        self.gossip.note_list(router, &fleet.routers);
        self.update_roster(|roster| roster.told(router, fleet, clock::now()));
        let size = self.roster.lock().fleet_size();
        self.reporter.set_fleet_size(size);
    }

    pub(super) fn update_roster(&self, update: impl FnOnce(&mut Roster)) {
        let mut roster = self.roster.lock();
        update(&mut roster);
        if let Some(stores) = roster.changed_stores(clock::now()) {
            self.shared.stores.send_replace(stores.to_vec());
        }
    }
}

/// Between half of `pause` and all of it, so that a fleet does not act in step.
fn jittered(pause: Duration) -> Duration {
    pause.mul_f32(0.5 + fastrand::f32() / 2.0)
}
