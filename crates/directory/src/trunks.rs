//! The *trunks* between routers, which carry clock readings one way, and workers' reports and
//! [notices](super::notices) the other.
//!
//! Each router dials every other. In a large fleet it dials itself too, and so is a relay like the rest.
//! All keep one beat, by the wall clock. That only saves wake-ups: nothing needs their clocks to agree.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::wire::{Bundle, FromRouter, Incarnation, Parcel, ToRouter};
use quillpath_index::stream::{BEATS, Delivery, PROBE_INTERVAL, Paths, Relay, TrunkId};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::courier::Courier;
use super::notices::Board;
use super::reception::Link;
use super::{Directory, pace};
use quillpath_node::clock;
use quillpath_node::ledger::unix_time;
use quillpath_node::link::{Network, Receiver, STALL_LIMIT, Sender, Urgency, at_once};

const BEAT: Duration = PROBE_INTERVAL.checked_div(BEATS).unwrap();
/// Parcels gather for this long. Readings leave so long before a beat, and its echoes so long after.
const TICK: Duration = Duration::from_millis(25);
/// A trunk is dialled again once it has been silent for so many beats.
const CLOSING_BEATS: u32 = 40;
const LISTING_INTERVAL: Duration = Duration::from_secs(2);
/// A router that is this far behind is sent no parcels. It will find the gaps.
const MOST_BEHIND_BYTES: usize = 16 << 20;

type Trunk = (TrunkId, Sender<ToRouter>);

#[derive(Default)]
pub struct Trunks {
    pub paths: Mutex<Paths>,
    /// Changes when a relay has been lost.
    pub losses: watch::Sender<()>,
    /// Every address that has a task, and its trunk once that is open.
    dialled: Mutex<HashMap<Arc<str>, Option<Trunk>>>,
    relaying: Mutex<Relaying>,
    has_news: Notify,
}

#[derive(Default)]
struct Relaying {
    relay: Relay,
    board: Board,
    subscribers: HashMap<Incarnation, Subscriber>,
}

struct Subscriber {
    sender: Sender<FromRouter>,
    /// The edition of the board.
    told: u64,
}

/// The latest time at which the wall clock, put forward by `lead`, was a multiple of `period`.
pub fn last_beat(period: Duration, lead: Duration) -> Instant {
    let past = (unix_time() + lead).as_nanos() % period.as_nanos();
    Instant::now() - Duration::from_nanos_u128(past)
}

async fn next_beat(period: Duration, lead: Duration) {
    sleep_until(last_beat(period, lead) + period).await
}

impl Trunks {
    pub fn pass_on(&self, node: Incarnation, bundle: Bundle) {
        self.relaying.lock().relay.pass_on(node, bundle);
        self.has_news.notify_one();
    }

    /// The notice leaves by the next beat.
    pub fn post(&self, notice: FromRouter) {
        self.relaying.lock().board.post(notice);
    }

    /// It leaves at the next tick.
    pub fn post_promptly(&self, notice: FromRouter) {
        if self.relaying.lock().board.post(notice) {
            self.has_news.notify_one();
        }
    }

    /// Returns the trunks that were written to.
    pub fn flush_now(&self) -> Vec<Sender<FromRouter>> {
        self.flush(false);
        self.relaying.lock().subscribers.values().map(|it| it.sender.clone()).collect()
    }

    pub fn relayed_for_others(&self) -> usize {
        self.relaying.lock().relay.workers()
    }

    /// At a beat every subscriber is sent something, so that it knows this router to be alive.
    fn flush(&self, is_beat: bool) {
        let Relaying { relay, board, subscribers } = &mut *self.relaying.lock();
        at_once(|| {
            for (&router, Subscriber { sender, told, .. }) in subscribers {
                let parcels = relay.parcels(router);
                if sender.backlog() < MOST_BEHIND_BYTES {
                    board.tell(sender, told);
                    if is_beat || !parcels.is_empty() {
                        _ = sender.send(&FromRouter::Parcels(parcels));
                    }
                }
            }
        });
    }
}

impl Directory {
    /// Runs on the thread that reads streams.
    pub(super) async fn keep_trunks(self: Arc<Self>, network: Network, courier: Arc<Courier>) {
        let trunks = &self.trunks;
        let beats = async {
            loop {
                next_beat(BEAT, TICK).await;
                self.dial_trunks(&network, &courier);
                self.send_readings();
                sleep(TICK).await;
                self.probe_for_others();
                next_beat(TICK, Duration::ZERO).await;
                trunks.flush(true);
            }
        };
        let ticks = async {
            loop {
                trunks.has_news.notified().await;
                next_beat(TICK, Duration::ZERO).await;
                trunks.flush(false);
            }
        };
        tokio::join!(biased; beats, ticks);
    }

    fn dial_trunks(self: &Arc<Self>, network: &Network, courier: &Arc<Courier>) {
        let is_large = self.trunks.paths.lock().is_large;
        for address in
            self.routers().into_iter().filter(|it| is_large || *it != network.advertised())
        {
            self.trunks.dialled.lock().entry(address.clone()).or_insert_with(|| {
                tokio::spawn(self.clone().subscribe(network.clone(), address, courier.clone()));
                None
            });
        }
    }

    fn send_readings(&self) {
        let (dialled, mut paths) = (self.trunks.dialled.lock(), self.trunks.paths.lock());
        let now = clock::now();
        at_once(|| {
            for (trunk, sender) in dialled.values().flatten() {
                _ = sender.send(&ToRouter::Reading(paths.reading(*trunk, now)));
                if paths.silent_beats(*trunk) > CLOSING_BEATS {
                    sender.close();
                }
            }
        });
        self.trunks.losses.send_if_modified(|()| paths.take_loss());
    }

    fn probe_for_others(&self) {
        let probes = self.trunks.relaying.lock().relay.probes();
        for (node, readings) in probes {
            if let Some(sender) = self.followed.sender(node) {
                _ = at_once(|| sender.send(&FromRouter::Probes(readings)));
                pace::give_way();
            }
        }
    }

    async fn subscribe(self: Arc<Self>, network: Network, address: Arc<str>, to: Arc<Courier>) {
        let trunks = &self.trunks;
        if let Some((trunk, relay, (sender, mut receiver))) =
            self.open_trunk(&network, &address).await
        {
            trunks.dialled.lock().insert(address.clone(), Some((trunk, sender)));
            let mut listed = Time::ZERO;
            while let Some(message) = receiver.recv().await {
                // An address stays listed while it answers, even if no node vouches for it.
                if clock::now() - listed >= LISTING_INTERVAL {
                    listed = clock::now();
                    self.members.lock().vouch(vec![address.clone()], listed);
                }
                if relay != self.incarnation {
                    self.hear(&address, &message);
                }
                if let FromRouter::Parcels(parcels) = message {
                    self.deliver(trunk, parcels, &to);
                    pace::give_way();
                }
            }
            trunks.paths.lock().close(trunk);
            self.lose(&address);
        }
        trunks.dialled.lock().remove(&address);
    }

    async fn open_trunk(
        &self,
        network: &Network,
        address: &str,
    ) -> Option<(TrunkId, Incarnation, (Sender<ToRouter>, Receiver<FromRouter>))> {
        let (sender, mut receiver) = network.dial_patiently(address, Urgency::Trunk).await.ok()?;
        let FromRouter::Relay(relay) = timeout(STALL_LIMIT, receiver.recv()).await.ok()?? else {
            return None;
        };
        let trunk = self.trunks.paths.lock().open(relay)?;
        _ = sender.send(&ToRouter::Subscribe(self.incarnation));
        Some((trunk, relay, (sender, receiver)))
    }

    /// The lock keeps a worker from leaving meanwhile.
    fn deliver(&self, trunk: TrunkId, parcels: Vec<Parcel>, courier: &Courier) {
        let (mut paths, now) = (self.trunks.paths.lock(), clock::now());
        paths.heard(trunk);
        let deliveries =
            parcels.into_iter().filter_map(|it| paths.receive(trunk, it, &self.leases, now));
        for Delivery { slot, load, reports } in deliveries {
            load.into_iter().for_each(|load| courier.load(slot, load));
            reports.into_iter().for_each(|report| self.workers_queue(slot).offer(slot, report));
        }
    }

    /// Serves another router's trunk to its end.
    pub(super) async fn relay_for(self: Arc<Self>, (sender, mut receiver): Link) {
        _ = sender.send(&FromRouter::Relay(self.incarnation));
        let Ok(Some(ToRouter::Subscribe(router))) = timeout(STALL_LIMIT, receiver.recv()).await
        else {
            return;
        };
        let relaying = &self.trunks.relaying;
        {
            let Relaying { relay, subscribers, .. } = &mut *relaying.lock();
            let new = Subscriber { sender: sender.clone(), told: 0 };
            subscribers.insert(router, new).inspect(|old| old.sender.close());
            relay.forget(router);
        }
        self.trunks.has_news.notify_one();
        while let Ok(Some(ToRouter::Reading(reading))) = timeout(STALL_LIMIT, receiver.recv()).await
        {
            relaying.lock().relay.hear(router, reading);
        }
        sender.close();
        let Relaying { relay, subscribers, .. } = &mut *relaying.lock();
        subscribers
            .extract_if(|_, it| it.sender.is_closed())
            .for_each(|(router, _)| relay.forget(router));
    }
}
