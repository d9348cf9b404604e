//! Takes the links that arrive, and follows a node's from its hello to their end.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use quillpath_core::ledger::{Ledger, Outline};
use quillpath_core::wire::Slot;
use quillpath_core::wire::{FromRouter, Role, Ticket, ToRouter};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;
use tracing::{debug, info};

use super::berths::{Berth, Berths};
use super::courier::Courier;
use super::groups::Groups;
use super::indexer::Input;
use super::members::Node;
use super::session::{Session, last_probe};
use super::{Directory, LinkEnd, Watcher, WorkerLink, pace};
use quillpath_node::clock;
use quillpath_node::link::{HANDSHAKE_LIMIT, Network, PATIENCE, Peer, Receiver, Sender, Urgency};

/// Parts of one snapshot that may wait to be applied. A store's parts take far longer.
const QUEUED_WORKER_PARTS: usize = 48;
const QUEUED_STORE_PARTS: usize = 16;
/// Once a node has closed its stream link, the time for its last updates to be read.
const LAST_WORDS: Duration = Duration::from_millis(250);
/// The time to read what a node has sent while its hello was held.
const READING_TIME: Duration = Duration::from_millis(10);

pub type Link = (Sender<FromRouter>, Receiver<ToRouter>);

/// Pairs the links that arrive, and runs a session for each pair.
pub struct Reception {
    directory: Arc<Directory>,
    watcher: Arc<dyn Watcher>,
    courier: Arc<Courier>,
    network: Network,
    /// Stream links that wait for their job link, and whether each has only a store's secret.
    tickets: Mutex<HashMap<(Ticket, bool), oneshot::Sender<Link>>>,
    berths: Berths,
    groups: Groups,
    job_runtime: Handle,
    stream_runtime: Handle,
}

impl Reception {
    pub fn new(
        directory: Arc<Directory>,
        watcher: Arc<dyn Watcher>,
        network: Network,
        stream_runtime: Handle,
    ) -> std::io::Result<Arc<Self>> {
        let courier = Courier::spawn(watcher.clone(), directory.pace.clone())?;
        let peers = network.clone().for_routers();
        stream_runtime.spawn(directory.clone().keep_trunks(peers, courier.clone()));
        Ok(Arc::new(Self {
            courier,
            directory,
            watcher,
            network,
            tickets: Mutex::default(),
            berths: Berths::default(),
            groups: Groups::default(),
            job_runtime: Handle::current(),
            stream_runtime,
        }))
    }

    pub fn receive(self: &Arc<Self>, link: Link) {
        match link.1.urgency() {
            Urgency::Patient | Urgency::Trunk if link.1.peer().foreign.is_some() => return,
            Urgency::Trunk if link.1.peer().is_store => return,
            Urgency::Trunk => self.stream_runtime.spawn(self.directory.clone().relay_for(link)),
            Urgency::Prompt | Urgency::Bulk => self.job_runtime.spawn(self.clone().pair(link)),
            Urgency::Patient => self.stream_runtime.spawn(self.clone().run(link)),
        };
    }

    async fn pair(self: Arc<Self>, mut link: Link) {
        let Peer { is_store, foreign, .. } = link.1.peer();
        match timeout(PATIENCE, link.1.recv()).await {
            Ok(Some(first)) if foreign.is_some_and(|it| !self.directory.takes_from(it, &first)) => {
            }
            Ok(Some(ToRouter::Jobs(ticket))) => {
                if let Some(waiting) = self.tickets.lock().remove(&(ticket, is_store)) {
                    let _ = waiting.send(link);
                }
            }
            // All the rest is between routers.
            _ if is_store => {}
            Ok(Some(ToRouter::Quota(hello))) => {
                self.directory.quotas.clone().answer(*hello, link).await
            }
            Ok(Some(ToRouter::Keeper(engine, keeper))) if self.directory.has_caught_up() => {
                let ledger = &self.directory.ledger;
                ledger.change(|it| it.members.merge_keeper(engine, *keeper));
                let keeper = Box::new(ledger.get().members.keeper(engine));
                let _ = link.0.send(&FromRouter::Keeper { keeper, is_saved: ledger.saved().await });
            }
            Ok(Some(ToRouter::Mate { group, mate })) => {
                self.groups.answer((group, mate), link).await
            }
            Ok(Some(ToRouter::Cell(hello))) if let Some(cells) = self.directory.cells.get() => {
                cells.clone().answer(hello, link).await
            }
            Ok(Some(ToRouter::Inquiry(it))) => self.directory.answer_inquiry(it, link.0).await,
            Ok(Some(ToRouter::Leftovers)) => self.directory.answer_leftovers(link.0).await,
            Ok(Some(ToRouter::Questions)) => {
                link.1.runtime().clone().spawn(self.directory.clone().answer_questions(link));
            }
            Ok(Some(ToRouter::Routers(routers))) => {
                self.directory.members.lock().vouch(routers, clock::now());
                let _ = link.0.send(&FromRouter::Met { address: self.network.advertised() });
            }
            Ok(Some(ToRouter::Purge(news))) => self.directory.answer_purge(&news, link.0).await,
            Ok(Some(first @ ToRouter::Outline(_))) => {
                self.directory.answer_trade(first, link).await
            }
            _ => {}
        }
    }

    /// Welcomes a node, and waits for its hello and its job link.
    async fn greet(
        &self,
        (sender, receiver): &mut Link,
    ) -> Option<(Node, (Ledger, Box<Outline>), Link)> {
        let (ticket, (waiting, jobs)) = (Ticket(fastrand::u64(..)), oneshot::channel());
        let is_store = receiver.peer().is_store;
        self.tickets.lock().insert((ticket, is_store), waiting);
        let (incarnation, address) = (self.directory.incarnation, self.network.advertised());
        let ledger = &self.directory.ledger;
        let outline = ledger.get().outline().into();
        let _ = sender.send(&FromRouter::Welcome { incarnation, address, ticket, outline });
        let greeted = async {
            let mut theirs = Ledger::default();
            theirs.cluster = ledger.get().cluster;
            let (member, role, incarnation, block_secret, outline, folder) = loop {
                match timeout(PATIENCE, receiver.recv()).await.ok()?? {
                    ToRouter::Ledger(part) => theirs.merge(&part),
                    ToRouter::Hello {
                        member,
                        role,
                        incarnation,
                        block_secret,
                        ledger: last,
                        outline,
                        folder,
                    } => {
                        theirs.merge(&last);
                        break (member, role, incarnation, block_secret, outline, folder);
                    }
                    _ => return None,
                }
                pace::give_way();
            };
            let (sender, gone) = (sender.clone(), Default::default());
            let node = Node {
                disk: folder.as_ref().map(|it| theirs.members.disks.recognise(&member.name, it)),
                strike: None,
                folder,
                member,
                role,
                incarnation,
                block_secret,
                sender,
                stock_takers: Default::default(),
                unconfirmed: Default::default(),
                edition: 0,
                remains: Default::default(),
                is_leaving: false,
                is_withdrawn: false,
                lacks_disk: false,
                unreached: Vec::new(),
                gone,
            };
            Some((node, (theirs, outline), timeout(PATIENCE, jobs).await.ok()?.ok()?))
        };
        let greeted = greeted.await;
        self.tickets.lock().remove(&(ticket, is_store));
        greeted
    }

    /// A fleet that is short of CPU pauses between joins, and that must not pass for their end.
    async fn expect<T>(&self, greeting: impl Future<Output = T>) -> T {
        let (members, mut greeting) = (&self.directory.members, pin!(greeting));
        members.lock().expected += 1;
        let outcome = timeout(HANDSHAKE_LIMIT, &mut greeting).await;
        members.lock().expected -= 1;
        match outcome {
            Ok(greeted) => greeted,
            Err(_) => greeting.await,
        }
    }

    /// A node that must be turned away may be the only one to know where the awaited routers are.
    async fn hear_of_routers(&self, receiver: &mut Receiver<ToRouter>) {
        while let Some(message) = receiver.recv().await {
            if let ToRouter::Routers(routers) = message {
                self.directory.members.lock().vouch(routers, clock::now());
            }
        }
    }

    async fn run(self: Arc<Self>, mut link: Link) {
        let (directory, welcomed) = (&*self.directory, clock::now());
        let Some((mut node, (theirs, outline), (orders, updates))) =
            self.expect(self.greet(&mut link)).await
        else {
            return;
        };
        // Its job link took three to open.
        let round_trip = (clock::now() - welcomed) / 3;
        let (member, role, incarnation) =
            (node.member.clone(), node.role.clone(), node.incarnation);
        let (name, (sender, mut receiver)) = (member.name.clone(), link);
        let turn_away = |reason: String| {
            debug!("turned {name} away: {reason}");
            let _ = sender.send(&FromRouter::TurnedAway(reason));
        };
        if receiver.peer().is_store && role != Role::Store {
            return turn_away(
                "its --cluster-secret-file is a store's, which admits no worker".into(),
            );
        }
        let has_whole_secret = !receiver.peer().is_store;
        let hello = (&theirs, &*outline);
        if let Err(reason) =
            directory.hear_hello(&node, has_whole_secret, hello, &self.network).await
        {
            if has_whole_secret && !directory.has_caught_up() {
                _ = timeout(READING_TIME, self.hear_of_routers(&mut receiver)).await;
            }
            return turn_away(reason);
        }
        directory.enrol_newcomer(&mut node, theirs.nonce().is_some());
        drop(theirs);
        let is_needed = matches!(&role, Role::Worker(spec) if self.watcher.is_in_use(spec));
        let berth = match self.admit(node, &outline, is_needed).await {
            Ok(berth) => berth,
            Err(reason) => return turn_away(reason),
        };

        let (slot, queue) = (berth.slot, berth.queue());
        directory.leases.answered(slot, welcomed);
        let watcher = match role.clone() {
            Role::Worker(model) => (self.watcher)
                .joined(slot, member, model, WorkerLink(orders.clone(), incarnation))
                .map(|()| Some(&self.watcher)),
            Role::Store => Ok(None),
        };
        let watcher = match watcher {
            Ok(watcher) => watcher,
            Err(reason) => {
                directory.leases.link_closed(slot);
                turn_away(reason);
                return directory.members.lock().remove(slot, clock::now());
            }
        };
        directory.followed.join(slot, &role, incarnation, sender.clone());
        queue.push(slot, Input::Joined(incarnation, sender.clone()));
        let runtime = updates.runtime().clone();
        let passing = pass_updates(
            self.directory.clone(),
            (orders.clone(), updates),
            slot,
            watcher.cloned(),
            sender.clone(),
            round_trip,
        );
        let (task, mut passing) = passing.remote_handle();
        runtime.spawn(task);
        let parts = if watcher.is_some() { QUEUED_WORKER_PARTS } else { QUEUED_STORE_PARTS };
        let (parts, network) = (Arc::new(Semaphore::new(parts)), &self.network);
        let courier = watcher.map(|_| &*self.courier);
        let session = Session { directory, network, queue, courier, slot, incarnation, parts };
        session.serve(&sender, &mut receiver, last_probe(&name)).await;

        directory.leases.link_closed(slot);
        directory.followed.leave(slot);
        sender.end_like(&orders);
        let patience = if sender.was_hung_up() { LAST_WORDS } else { Duration::ZERO };
        let ended = timeout(patience, &mut passing).await;
        orders.end_like(&sender);
        let (round_trip, updates) = match ended {
            Ok(ended) => ended,
            Err(_) => passing.await,
        };
        let was_hung_up = sender.was_hung_up() || orders.was_hung_up();
        if let Some(courier) = courier {
            let is_proxied = receiver.peer().is_proxied;
            self.watcher.link_ended(slot, LinkEnd { was_hung_up, is_proxied, round_trip });
            courier.left(slot).await;
        }
        info!("{name} has left");
        let keeping = {
            let mut members = directory.members.lock();
            let may_return = members.get(slot).is_some_and(|it| !it.is_leaving);
            members.remove(slot, clock::now());
            may_return.then(|| self.berths.keep(name, berth, was_hung_up))
        };
        drop((sender, orders));
        let reopen = async |it: Receiver<_>| it.reopen().await.map(|link| self.receive(link));
        tokio::join!(reopen(receiver), reopen(updates));
        OptionFuture::from(keeping).await;
    }

    /// Gives the node a slot, once any older link of that name is gone.
    async fn admit(&self, node: Node, outline: &Outline, is_needed: bool) -> Result<Berth, String> {
        let directory = &self.directory;
        loop {
            let gone = {
                let mut members = directory.members.lock();
                let Some((slot, old)) = members.named(&node.member.name) else {
                    directory.spread(&mut members, clock::now());
                    let (kept, owner) =
                        (self.berths.take(&node), (node.incarnation, node.role.clone()));
                    let slot = kept.as_ref().map(|it| it.slot);
                    let slot = members.insert(node, outline, is_needed, slot, clock::now())?;
                    directory.enrol(&mut members);
                    return Ok(kept.unwrap_or_else(|| Berth::new(directory.clone(), slot, owner)));
                };
                // Two live nodes of one name would otherwise replace each other without end. One that
                // has restarted dials again once its old link has closed, or has lost its lease.
                if old.incarnation != node.incarnation
                    && directory.leases.is_responsive(slot, clock::now())
                {
                    return Err(format!("the node at {} has the same --name", old.member.address));
                }
                old.sender.close();
                old.gone.clone()
            };
            gone.cancelled().await;
        }
    }
}

/// Reads a job link to its end, and then ends the stream link. Returns the lesser of its last two
/// round trips, since one may only have been read late.
async fn pass_updates(
    directory: Arc<Directory>,
    (orders, mut updates): Link,
    slot: Slot,
    watcher: Option<Arc<dyn Watcher>>,
    stream: Sender<FromRouter>,
    round_trip: Duration,
) -> (Duration, Receiver<ToRouter>) {
    let mut round_trips = [round_trip; 2];
    while let Some(message) = updates.recv().await {
        match (message, &watcher) {
            (ToRouter::Job(id, update), Some(watcher)) => watcher.update(slot, id, update),
            (ToRouter::Pong(sent), Some(watcher)) => {
                round_trips = [round_trips[1], clock::now() - sent];
                watcher.pong(slot, sent)
            }
            (ToRouter::Unreached(stores), _) => {
                directory.members.lock().note_unreached(slot, stores)
            }
            (ToRouter::LacksDisk(lacks), _) => directory.members.lock().note_disk(slot, lacks),
            (ToRouter::Withdrawn, _) => directory.members.lock().withdraw(slot),
            (ToRouter::Leaving, _) => {
                directory.members.lock().note_leaving(slot);
                watcher.iter().for_each(|watcher| watcher.leaving(slot));
            }
            _ => break,
        }
    }
    stream.end_like(&orders);
    (round_trips[0].min(round_trips[1]), updates)
}
