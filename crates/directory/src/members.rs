//! Who is linked to this router, in which slot, and what they are told of the cluster.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::ledger::{Applicant, Disk, Disks, Fingerprint, Ledger, Outline, Seal, Vetting};
use quillpath_core::stamp::Pedigree;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{
    Confirmations, Fleet, FromRouter, Incarnation, Member, Remains, Role, SecretId, Stock,
};
use quillpath_core::wire::{FleetSize, gossip_pause};
use quillpath_index::stream::{Leases, MAX_SLOTS};
use tokio_util::sync::CancellationToken;

use super::Departure;
use super::stock::StockTaker;
use quillpath_node::link::{Frame, Network, Sender};

/// A router is listed for this long after a node last vouched for it, which some do every 10 s.
const ROUTER_LISTING: Duration = Duration::from_secs(25);
const MAX_ROUTERS: usize = 1024;
/// While nodes join more often than this, more are taken to be on their way.
const JOINING_LULL: Duration = Duration::from_millis(250);
/// A fleet is linking while so many nodes, and one in so many, have joined in the last second or
/// are about to. The few that come late are not waited for.
const CROWD: usize = 16;
const CROWD_IN: usize = 16;
const CROWD_TIME: Duration = Duration::from_secs(1);
/// Each that joins is told all, and may add to the news. So the others are told less often meanwhile.
const PAUSES_WHILE_JOINING: u32 = 4;
/// Newcomers whose events are lost or late may answer and yet never be credited. They are not waited
/// for once none has got anywhere for so many looks, about 3 s. A count is not misled by a pause.
const FRUITLESS_LOOKS: u32 = 60;
/// Twice what a purge waits.
const LONGEST_CONFIRMATION: Duration = Duration::from_secs(10);

pub struct Node {
    pub member: Member,
    pub role: Role,
    pub incarnation: Incarnation,
    pub block_secret: Option<SecretId>,
    /// What a store says of its folder, and the disk that this has been taken for.
    pub folder: Option<Pedigree>,
    pub disk: Option<Disk>,
    /// The last strike of that disk, and when this router first saw it.
    pub strike: Option<(u64, Time)>,
    pub sender: Sender<FromRouter>,
    /// The editions of the ledger that it has been sent, and has not yet confirmed.
    pub unconfirmed: VecDeque<u64>,
    /// The last that it has been sent.
    pub edition: u64,
    pub remains: Remains,
    /// Those who wait for its answers to [`FromRouter::TakeStock`], in order.
    pub(super) stock_takers: VecDeque<StockTaker>,
    /// It has said that it is stopping.
    pub is_leaving: bool,
    /// It is a store that has handed its blocks over.
    pub is_withdrawn: bool,
    /// It is a store, and the disk of its engine blocks is away.
    pub lacks_disk: bool,
    /// The stores that it cannot dial.
    pub unreached: Vec<Arc<str>>,
    /// Cancelled once the node is removed, and the watcher has been told.
    pub gone: CancellationToken,
}

impl Node {
    pub fn applicant(&self) -> Option<Applicant> {
        let Role::Worker(spec) = &self.role else { return None };
        let name = self.member.name.clone();
        Some(Applicant { name, spec: spec.clone(), block_secret: self.block_secret })
    }

    pub fn recognise_disk(&mut self, ledger: &Ledger) {
        let disks = &ledger.members.disks;
        self.disk = self.folder.as_ref().map(|it| disks.recognise(&self.member.name, it));
    }

    fn lacks(&self, edition: u64) -> bool {
        self.unconfirmed.front().is_some_and(|&oldest| oldest <= edition)
    }
}

/// What is new in one edition of the ledger, ready to be sent.
struct News {
    parts: Vec<Ledger>,
    /// Most news has only this part, which is encoded once for all.
    last: Option<Frame<FromRouter>>,
    edition: u64,
    wants_note: bool,
}

impl News {
    fn send(&self, node: &mut Node) {
        node.edition = self.edition;
        node.unconfirmed.extend(self.wants_note.then_some(self.edition));
        node.sender.send_parts(self.parts.iter().map(|it| FromRouter::Ledger(it.clone().into())));
        match &self.last {
            Some(frame) => _ = node.sender.send_frame(frame),
            // It must not go on as if it had been told.
            None => node.sender.close(),
        }
    }
}

/// How far the workers have been told of the ledger. Stores are told all at once.
#[derive(Default)]
struct Telling {
    ledger: Arc<Ledger>,
    /// The last edition that they were asked to confirm.
    asked: u64,
    at: Time,
}

#[derive(Default)]
pub struct Members {
    pub vetting: Vetting,
    slots: BTreeMap<Arc<str>, Slot>,
    nodes: BTreeMap<Slot, Node>,
    /// Slots that the index has forgotten. The lowest goes first, to keep its tables dense.
    free: BTreeSet<Slot>,
    slots_made: u32,
    /// Nodes that the router has yet to catch up with, and whether each answers.
    newcomers: BTreeMap<Slot, bool>,
    /// When the latest joined, oldest first.
    joins: VecDeque<Time>,
    /// The nodes that have just been welcomed, and have yet to say hello.
    pub expected: usize,
    /// The looks since a node joined, sent part of a snapshot or gained credit.
    fruitless_looks: u32,
    /// The stores that answer.
    stores: BTreeMap<Member, Slot>,
    /// The oldest edition of the ledger that each store has not confirmed, and since when.
    awaited: BTreeMap<Slot, (u64, Time)>,
    /// All stores, whether or not they answer.
    store_slots: BTreeSet<Slot>,
    /// When each router was last vouched for.
    routers: BTreeMap<Arc<str>, Time>,
    /// What a node that joins is told, and what all others have been.
    fleet: Fleet,
    told: Fleet,
    /// Until then it is not told of a change that leaves the stores as they are.
    next_fleet: Time,
    /// The workers that are told of no stores, because their block secret is not the others'.
    outvoted: BTreeSet<Slot>,
    told_ledger: Arc<Ledger>,
    fingerprint: Fingerprint,
    /// How often that has changed.
    edition: u64,
    workers_told: Telling,
    /// Those with news of the ledger, to and from nodes.
    pub ledger_messages: u64,
    /// Of the ledger that was told.
    seal: Option<Seal>,
    pub sealer: Option<Network>,
    /// This router is stopping, and may take itself off the ledger's list.
    pub is_signing_off: bool,
    /// The nodes that have gone since this was last taken.
    pub departures: Vec<Departure>,
}

impl Members {
    pub fn get(&self, slot: Slot) -> Option<&Node> {
        self.nodes.get(&slot)
    }

    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    pub fn named(&self, name: &str) -> Option<(Slot, &Node)> {
        self.slots.get(name).map(|slot| (*slot, &self.nodes[slot]))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &Node)> {
        self.slots.values().map(|slot| (*slot, &self.nodes[slot]))
    }

    /// Gives a slot to a node whose name is free, or the reason why it gets none. A worker of a
    /// former definition gets one while it `is_needed` to finish answers. It may have `kept` its last.
    pub fn insert(
        &mut self,
        mut node: Node,
        its: &Outline,
        is_needed: bool,
        kept: Option<Slot>,
        now: Time,
    ) -> Result<Slot, String> {
        // Even one that is turned away, which then tells a router that has forgotten. And even if it
        // lacks nothing it must confirm, since it may still be erasing.
        self.news(self.told_ledger.beyond(its), true).send(&mut node);
        // No command's edition is so early that it need not wait for that.
        node.unconfirmed = [0].into();
        self.ledger_messages += 1;
        let applicant = node.applicant();
        if let Some(worker) = &applicant
            && let Err(reason) = self.vetting.check(worker, &self.told_ledger, now)
            && !is_needed
        {
            return Err(reason);
        }
        let slot = kept.or_else(|| self.free.pop_first()).or_else(|| {
            (self.slots_made < MAX_SLOTS).then(|| {
                self.slots_made += 1;
                Slot(self.slots_made - 1)
            })
        });
        let slot = slot.ok_or_else(|| format!("a router follows at most {MAX_SLOTS} nodes"))?;
        if let Some(worker) = applicant {
            self.vetting.joined(slot, worker, now);
        } else {
            self.store_slots.insert(slot);
        }
        self.count_secrets();
        let _ = node.sender.send(&self.fleet_for(slot));
        self.slots.insert(node.member.name.clone(), slot);
        self.nodes.insert(slot, node);
        self.newcomers.insert(slot, true);
        while self.joins.pop_front_if(|at| now - *at > CROWD_TIME).is_some() {}
        self.joins.push_back(now);
        self.fruitless_looks = 0;
        self.set_answering(slot, true);
        Ok(slot)
    }

    /// The slot stays taken until it is [`free`](Self::free)d.
    pub fn remove(&mut self, slot: Slot, now: Time) {
        self.vetting.left(slot, now);
        self.set_answering(slot, false);
        self.newcomers.remove(&slot);
        self.store_slots.remove(&slot);
        if let Some(node) = self.nodes.remove(&slot) {
            self.slots.remove(&node.member.name);
            node.gone.cancel();
            self.count_secrets();
            if self.departures.len() < MAX_SLOTS as usize {
                self.departures
                    .push(Departure { name: node.member.name, was_planned: node.is_leaving });
            }
        }
    }

    fn count_secrets(&mut self) {
        let before = std::mem::replace(&mut self.outvoted, self.vetting.outvoted());
        for slot in before.symmetric_difference(&self.outvoted) {
            self.nodes.get(slot).inspect(|node| _ = node.sender.send(&self.fleet_for(*slot)));
        }
    }

    fn fleet_for(&self, slot: Slot) -> FromRouter {
        let mut fleet = Fleet { routers: self.told.routers.clone(), ..self.fleet.clone() };
        if self.outvoted.contains(&slot) {
            fleet.stores.clear();
            fleet.is_outvoted = true;
        }
        FromRouter::Fleet(fleet)
    }

    pub fn free(&mut self, slot: Slot) {
        self.free.insert(slot);
    }

    /// A node that does not answer is not waited for, nor listed if it is a store.
    pub fn set_answering(&mut self, slot: Slot, answering: bool) {
        self.newcomers.entry(slot).and_modify(|answers| *answers = answering);
        if let Some(Node { member, role: Role::Store, is_withdrawn, .. }) = self.nodes.get(&slot) {
            if answering && !is_withdrawn {
                self.stores.insert(member.clone(), slot);
            } else {
                self.stores.remove(member);
            }
        }
    }

    pub fn vouch(&mut self, routers: Vec<Arc<str>>, now: Time) {
        for address in routers {
            if self.routers.len() < MAX_ROUTERS || self.routers.contains_key(&address) {
                self.routers.insert(address, now);
            }
        }
    }

    pub fn stores(&self) -> Vec<Member> {
        self.stores.keys().cloned().collect()
    }

    /// The stores whose disks must be listed. A link can outlast its store, and so can what waits
    /// on it. So a strike stands until the store answers a probe that was sent after it was seen.
    pub fn unlisted_stores(&mut self, disks: &Disks, leases: &Leases, now: Time) -> Vec<&Node> {
        let mut due = Vec::new();
        for &slot in self.stores.values() {
            let Some(Node { disk: Some(disk), strike, .. }) = self.nodes.get_mut(&slot) else {
                continue;
            };
            let known = *strike;
            *strike = (disks.struck_at(disk))
                .map(|edition| known.filter(|it| it.0 == edition).unwrap_or((edition, now)));
            if !disks.lists(disk) && strike.is_none_or(|it| leases.has_answered_since(slot, it.1)) {
                due.push(slot);
            }
        }
        due.iter().map(|slot| &self.nodes[slot]).collect()
    }

    pub fn store(&self, member: &Member) -> Option<&Node> {
        self.nodes.get(self.stores.get(member)?)
    }

    pub fn routers(&self) -> Vec<Arc<str>> {
        self.routers.keys().cloned().collect()
    }

    pub fn note_snapshot(&mut self, slot: Slot) {
        if self.newcomers.contains_key(&slot) {
            self.fruitless_looks = 0;
        }
    }

    /// Looks for the newcomers that are now credited and can be used, and tells them.
    pub fn welcome_credited(&mut self, leases: &Leases, now: Time) {
        self.fruitless_looks = self.fruitless_looks.saturating_add(1);
        let is_usable = |slot: &Slot| match &self.nodes[slot].role {
            Role::Worker(spec) => self.told_ledger.serves(spec),
            Role::Store => true,
        };
        let is_due = |slot: &Slot, _: &mut _| leases.is_credited(*slot, now) && is_usable(slot);
        for (slot, _) in self.newcomers.extract_if(.., is_due) {
            let _ = self.nodes[&slot].sender.send(&FromRouter::CaughtUp);
            self.fruitless_looks = 0;
        }
    }

    /// Whether no node that answers is still being caught up with, and none seems on its way.
    pub fn is_settled(&self, now: Time) -> bool {
        let is_stuck = self.fruitless_looks >= FRUITLESS_LOOKS;
        self.have_all_joined(now) && (is_stuck || !self.newcomers.values().any(|&answers| answers))
    }

    /// Whether no more nodes seem to be on their way.
    pub fn have_all_joined(&self, now: Time) -> bool {
        self.expected == 0 && self.joins.back().is_none_or(|&at| now - at >= JOINING_LULL)
    }

    /// Whether much of a fleet is on its way.
    pub fn is_linking(&self, now: Time) -> bool {
        let recent = self.joins.len() - self.joins.partition_point(|&at| now - at > CROWD_TIME);
        !self.have_all_joined(now) && recent + self.expected >= CROWD.max(self.count() / CROWD_IN)
    }

    /// Whether routine news may follow that which was told `at` that time.
    fn has_paused(&self, at: Time, now: Time) -> bool {
        let pauses = if self.have_all_joined(now) { 1 } else { PAUSES_WHILE_JOINING };
        now - at >= pauses * gossip_pause(self.routers.len())
    }

    fn news(&self, mut ledger: Ledger, wants_note: bool) -> News {
        ledger.seal = self.seal;
        let mut parts = ledger.into_parts();
        let (ledger, fingerprint) =
            (parts.pop().expect("there is a part").into(), self.fingerprint);
        let last = Frame::new(&FromRouter::News { ledger, fingerprint, wants_note }).ok();
        News { parts, last, edition: self.edition, wants_note }
    }

    /// Tells the stores what is new in the ledger, and says whether anything was. Workers are told
    /// too, if it is pressing or their turn has come.
    pub fn tell_ledger(
        &mut self,
        (ledger, fingerprint): (Arc<Ledger>, Fingerprint),
        now: Time,
    ) -> bool {
        let is_new = !Arc::ptr_eq(&ledger, &self.told_ledger);
        if is_new {
            (self.edition, self.fingerprint) = (self.edition + 1, fingerprint);
            self.seal = self.sealer.as_ref().and_then(|it| it.seal(&ledger));
            let news = self.news(ledger.news_for(&self.told_ledger), true);
            for &slot in &self.store_slots {
                self.nodes.entry(slot).and_modify(|node| news.send(node));
                self.ledger_messages += 1;
            }
            self.told_ledger = ledger;
        }
        let (ledger, told) = (&self.told_ledger, &self.workers_told);
        let is_pressing = is_new && ledger.is_pressing_for(&told.ledger);
        if is_pressing || self.has_paused(told.at, now) && !Arc::ptr_eq(ledger, &told.ledger) {
            self.tell_workers(is_pressing, now);
        }
        is_new
    }

    /// Has every node confirm all that the stores have been told. Returns that edition.
    pub fn ask_for_notes(&mut self, now: Time) -> u64 {
        if self.workers_told.asked != self.edition {
            self.tell_workers(true, now);
        }
        self.edition
    }

    fn tell_workers(&mut self, wants_note: bool, now: Time) {
        let old = std::mem::replace(&mut self.workers_told.ledger, self.told_ledger.clone());
        let news = self.told_ledger.news_for(&old);
        if wants_note {
            self.workers_told.asked = self.edition;
        } else if news.is_empty() {
            return;
        }
        self.workers_told.at = now;
        let news = self.news(news, wants_note);
        let workers = self.nodes.values_mut().filter(|it| it.role != Role::Store);
        for worker in workers.filter(|it| wants_note || it.edition != news.edition) {
            news.send(worker);
            self.ledger_messages += 1;
        }
    }

    pub fn note_leaving(&mut self, slot: Slot) {
        self.nodes.entry(slot).and_modify(|node| node.is_leaving = true);
    }

    pub fn withdraw(&mut self, slot: Slot) {
        self.nodes.entry(slot).and_modify(|node| node.is_withdrawn = true);
        self.set_answering(slot, false);
    }

    pub fn note_disk(&mut self, slot: Slot, is_away: bool) {
        self.nodes.entry(slot).and_modify(|node| node.lacks_disk = is_away);
    }

    pub fn note_unreached(&mut self, slot: Slot, stores: Vec<Arc<str>>) {
        self.nodes.entry(slot).and_modify(|node| node.unreached = stores);
    }

    pub fn noted(&mut self, slot: Slot, remains: Remains) {
        if let Some(node) = self.nodes.get_mut(&slot) {
            node.unconfirmed.pop_front();
            node.remains = remains;
            // A later start of its disk may be its own restart. If it has lived to hear of that
            // start, it was a clone's.
            if node.unconfirmed.is_empty() {
                node.recognise_disk(&self.told_ledger);
            }
        }
    }

    pub fn took_stock(&mut self, slot: Slot, part: Vec<Stock>) {
        self.nodes.entry(slot).and_modify(|node| node.take_stock(part));
    }

    pub fn nodes_mut(&mut self) -> impl Iterator<Item = &mut Node> {
        self.nodes.values_mut()
    }

    /// Which nodes have acted on this `edition` of the ledger. Later ones may keep coming.
    pub fn confirmations(&self, edition: u64) -> Confirmations {
        let mut all = Confirmations::default();
        for (_, node @ Node { member, role, remains, .. }) in self.iter() {
            if node.lacks(edition) {
                all.pending.push(member.name.clone());
            } else {
                all.confirmed.push((member.name.clone(), remains.clone()));
                all.disks.extend(node.disk.clone());
                all.has_store |= *role == Role::Store;
            }
        }
        all
    }

    fn all_stores(&self) -> impl Iterator<Item = (Slot, &Node)> {
        self.store_slots.iter().map(|slot| (*slot, &self.nodes[slot]))
    }

    fn note_awaited(&mut self, now: Time) {
        let awaited = self.all_stores().filter_map(|(slot, node)| {
            let edition = *node.unconfirmed.front()?;
            let known = self.awaited.get(&slot).filter(|it| it.0 == edition);
            Some((slot, known.copied().unwrap_or((edition, now))))
        });
        self.awaited = awaited.collect();
    }

    /// The stores that have been erasing or saving for so long that a purge would fail.
    pub fn holding_up_purges(&self, now: Time) -> BTreeSet<Arc<str>> {
        let late = self.awaited.iter().filter(|(_, it)| now - it.1 >= LONGEST_CONFIRMATION);
        late.filter_map(|(slot, _)| Some(self.nodes.get(slot)?.member.name.clone())).collect()
    }

    /// Tells every node, if the cluster is not as they were last told.
    ///
    /// While a fleet `is_linking`, its size and its stores grow all the time. Those wait for the end.
    pub fn tell(&mut self, is_linking: bool, now: Time) {
        self.note_awaited(now);
        self.routers.retain(|_, vouched| now - *vouched < ROUTER_LISTING);
        let withdrawn = self.all_stores().map(|it| it.1).filter(|it| it.is_withdrawn);
        let fleet = Fleet {
            size: FleetSize::of(self.nodes.len()),
            routers: self.routers(),
            stores: self.stores(),
            is_outvoted: false,
            withdrawn: withdrawn.map(|it| it.member.clone()).collect(),
        };
        let (told, has_paused) = (&self.told, now >= self.next_fleet);
        // Those who have joined since know of stores that the others do not.
        let has_loss = self.fleet.stores.iter().any(|it| !fleet.stores.contains(it));
        let is_due = has_loss
            || fleet.withdrawn != told.withdrawn
            || has_paused && fleet.routers != told.routers
            || !is_linking && (fleet.stores != told.stores || has_paused && fleet != *told);
        self.fleet = fleet.clone();
        if is_due && let Ok(frame) = Frame::new(&FromRouter::Fleet(fleet.clone())) {
            (self.told, self.next_fleet) = (fleet, now + gossip_pause(self.routers.len()));
            for (&slot, node) in &self.nodes {
                if self.outvoted.contains(&slot) {
                    let _ = node.sender.send(&self.fleet_for(slot));
                } else {
                    let _ = node.sender.send_frame(&frame);
                }
            }
        }
    }
}
