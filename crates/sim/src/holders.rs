//! Workers and stores, and their streams to the routers.

use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use quillpath_core::index::Slot;
use quillpath_core::store::Catalog;
use quillpath_core::stream::{Publisher, report_interval};
use quillpath_core::wire::{FromStore, Member, Repair, Report, ToStore};
use quillpath_core::worker::{Caller, News, Output, Worker};
use quillpath_core::{BlockKey, CHUNK_BLOCKS, Hint, Time};

use crate::cluster::{Cluster, Event};
use crate::model::{Free, records};

pub struct Holder {
    pub member: Member,
    /// `None` once it is dead.
    pub body: Option<Body>,
    pub publisher: Publisher,
    /// When the worker has asked to be polled. An earlier request makes a later one void.
    pub wake: Option<Time>,
    pub reported: Time,
    pub report_is_due: bool,
}

pub enum Body {
    Worker(Box<Worker<Free>>),
    Store(Box<Store>),
}

/// A catalog, and enough to make its records again without keeping them: only a chunk's first
/// record depends on a key that a read does not name.
pub struct Store {
    pub catalog: Catalog,
    pub first_records: HashMap<Hint, [u8; 2]>,
}

impl Store {
    fn serve(&mut self, request: ToStore) -> Vec<FromStore> {
        match request {
            ToStore::Read { id, parts } => (parts.iter().rev())
                .map(|part| {
                    let held = self.catalog.read(part).iter().map(|e| e.blocks.len()).sum();
                    let records = self.records(&part.span.keys, part.skip.into(), held);
                    FromStore::Records { id, chunk: part.span.chunk, records }
                })
                .collect(),
            ToStore::Offer { id, chunks } => {
                let blocks = chunks.iter().map(|chunk| self.catalog.offer(chunk)).collect();
                vec![FromStore::Held { id, blocks }]
            }
            ToStore::Write(writes) => {
                for (part, records) in writes {
                    if part.skip == 0 {
                        let first = [records[0], records[1]];
                        self.first_records.insert(part.span.keys[0].hint(), first);
                    }
                    _ = self.catalog.write(&part, 0);
                }
                self.catalog.take_removed();
                Vec::new()
            }
        }
    }

    fn records(&self, keys: &[BlockKey], skip: usize, count: usize) -> Bytes {
        let first = self.first_records.get(&keys[0].hint()).copied().unwrap_or_default();
        let all = [first].into_iter().chain(records(keys[0], &keys[1..]));
        all.skip(skip).take(count.min(CHUNK_BLOCKS)).flatten().collect::<Vec<_>>().into()
    }
}

/// A member's address is its number among the holders.
fn number(member: &Member) -> usize {
    member.address.parse().expect("the simulation made the address")
}

impl Cluster {
    /// Gives a live worker an input, then lets it act.
    pub(crate) fn touch(&mut self, node: usize, input: impl FnOnce(&mut Worker<Free>, Time)) {
        let now = self.agenda.now();
        let holder = &mut self.holders[node];
        let Some(Body::Worker(worker)) = &mut holder.body else { return };
        input(worker, now);
        if let Some(due) = worker.poll(now).filter(|&due| holder.wake.is_none_or(|wake| due < wake))
        {
            holder.wake = Some(due);
            self.agenda.add(due, Event::Wake(node));
        }
        for output in worker.take_outputs() {
            let event = match output {
                Output::Update((_, job), update) => Event::Update(job, update),
                Output::ToPeer(peer, request) => Event::ToPeer(number(&peer), node, request),
                Output::FromPeer(Caller(peer), reply) => Event::FromPeer(peer as usize, reply),
                Output::ToStore(store, request) => Event::ToStore(number(&store), node, request),
            };
            self.agenda.add(now + self.setup.latency, event);
        }
        match worker.take_news() {
            News::None => {}
            News::Routine => self.report_soon(node),
            News::Urgent => self.report(node, None),
        }
    }

    pub(crate) fn serve_store(&mut self, node: usize, worker: usize, request: ToStore) {
        let Some(Body::Store(store)) = &mut self.holders[node].body else { return };
        let (replies, has_news) = (store.serve(request), store.catalog.has_events());
        if !replies.is_empty() {
            self.send(Event::FromStore(worker, replies));
        }
        if has_news {
            self.report_soon(node);
        }
    }

    fn report_soon(&mut self, node: usize) {
        let interval = report_interval(self.holders.len());
        let holder = &mut self.holders[node];
        if !std::mem::replace(&mut holder.report_is_due, true) {
            self.agenda.add(holder.reported + interval, Event::ReportDue(node));
        }
    }

    /// Sends a node's pending events and its load, and then the echo of `probe`.
    pub(crate) fn report(&mut self, node: usize, probe: Option<Time>) {
        let now = self.agenda.now();
        let holder = &mut self.holders[node];
        let (events, load) = match &mut holder.body {
            Some(Body::Worker(worker)) => (worker.take_events(), Some(worker.load(now))),
            Some(Body::Store(store)) => (store.catalog.take_events(), None),
            None => return,
        };
        holder.reported = now;
        let mut reports = Vec::new();
        holder.publisher.publish(events, |report| reports.push(report.clone()));
        reports.extend(probe.map(|sent| holder.publisher.echo(sent)));
        self.agenda.add(now + self.setup.event_delay, Event::Reports(node, reports, load));
    }

    pub(crate) fn repair(&mut self, node: usize, repair: Repair, asked: Time) {
        self.report(node, None);
        let Holder { body: Some(body), publisher, .. } = &self.holders[node] else { return };
        let replay = match repair {
            Repair::Replay(from) => {
                publisher.replay(from).map(|batches| batches.cloned().collect())
            }
            Repair::Snapshot => None,
        };
        let mut reports: Vec<Report> = replay.unwrap_or_else(|| {
            let contents = match body {
                Body::Worker(worker) => worker.snapshot(),
                Body::Store(store) => store.catalog.snapshot(),
            };
            publisher.snapshot(contents).collect()
        });
        reports.push(publisher.echo(asked));
        let arrival = self.agenda.now() + self.setup.event_delay;
        self.agenda.add(arrival, Event::Reports(node, reports, None));
    }

    pub(crate) fn take_reports(&mut self, node: usize, reports: &[Report]) {
        let (now, slot) = (self.agenda.now(), Slot(node as u32));
        for report in reports {
            if let quillpath_core::wire::ReportBody::Echo(sent) = report.body {
                self.view.leases.answered(slot, sent);
            }
            self.view.intake.receive(slot, report, Duration::ZERO, now);
        }
        for (slot, repair) in self.view.intake.repairs(Duration::ZERO, now) {
            self.send(Event::Repair(slot.0 as usize, repair, now));
        }
    }
}
