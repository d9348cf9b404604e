//! Probes a node that has been admitted, and takes its reports.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use quillpath_core::Time;
use quillpath_core::wire::{FromRouter, Incarnation, Report, ReportBody, Slot, ToRouter};
use quillpath_index::stream::{OwnLink, PROBE_INTERVAL, PULSE, Prober, Step, Turn};
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::courier::Courier;
use super::indexer::{Input, Queue};
use super::trunks::last_beat;
use super::{Directory, pace};
use quillpath_node::clock;
use quillpath_node::link::{Network, Receiver, Sender, at_once};

/// Nodes are probed in this many groups. One waking serves a group, and a request may have to wait
/// behind all of its writes.
const PROBE_PHASES: u32 = 375;

/// The latest time at which a node was due a probe. Routers whose clocks agree probe it together, so
/// that it wakes once for all.
pub fn last_probe(name: &str) -> Instant {
    let group = BuildHasherDefault::<DefaultHasher>::new().hash_one(name) as u32 % PROBE_PHASES;
    last_beat(PROBE_INTERVAL, PROBE_INTERVAL * group / PROBE_PHASES)
}

pub struct Session<'a> {
    pub directory: &'a Directory,
    pub network: &'a Network,
    pub queue: &'a Queue,
    /// A store has none.
    pub courier: Option<&'a Courier>,
    pub slot: Slot,
    pub incarnation: Incarnation,
    pub parts: Arc<Semaphore>,
}

impl Session<'_> {
    /// Stores get no relay. They are few, and their large batches would hold up workers' echoes.
    pub async fn serve(
        &self,
        sender: &Sender<FromRouter>,
        receiver: &mut Receiver<ToRouter>,
        first_probe: Instant,
    ) {
        let paths = &self.directory.trunks.paths;
        if self.courier.is_some() {
            paths.lock().join(self.incarnation, self.slot);
        }
        self.converse(sender, receiver, first_probe).await;
        if self.courier.is_some() {
            paths.lock().leave(self.incarnation);
        }
    }

    async fn converse(
        &self,
        sender: &Sender<FromRouter>,
        receiver: &mut Receiver<ToRouter>,
        first_probe: Instant,
    ) {
        let (members, slot) = (&self.directory.members, self.slot);
        let mut probes = interval_at(first_probe, PROBE_INTERVAL);
        probes.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut prober, mut passed, mut has_spoken) = (Prober::default(), Time::ZERO, false);
        let (mut losses, mut is_resting) = (self.directory.trunks.losses.subscribe(), false);
        loop {
            let message = tokio::select! {
                biased;
                _ = losses.changed(), if is_resting => {
                    probes.reset_immediately();
                    continue;
                }
                _ = probes.tick() => {
                    let now = clock::now();
                    let is_due = std::mem::take(&mut has_spoken) || now - passed >= PULSE;
                    if self.courier.is_some() && is_due {
                        passed = passed.max(receiver.reached(PULSE).unwrap_or_default());
                    }
                    let step = self.step(OwnLink { slot, passed, missed: prober.missed() }, now);
                    is_resting = matches!(step, Step::Rest(_));
                    let probe = match step {
                        Step::Probe => FromRouter::Probe(now),
                        Step::Hush => FromRouter::Hush(now),
                        Step::Rest(until) => {
                            probes.reset_after(until - now);
                            continue;
                        }
                    };
                    match prober.tick() {
                        Turn::Close if receiver.is_host_answering() => return sender.part(),
                        Turn::Close => return,
                        Turn::Unlist => members.lock().set_answering(slot, false),
                        Turn::Probe => {}
                    }
                    let _ = at_once(|| sender.send(&probe));
                    continue;
                }
                message = receiver.recv() => message,
            };
            has_spoken = true;
            if prober.heard() {
                members.lock().set_answering(slot, true);
            }
            match (message, self.courier) {
                (Some(ToRouter::Load(load)), Some(courier)) => courier.load(slot, load),
                (Some(ToRouter::Load(_)), None) => {}
                (Some(ToRouter::Report(report)), _) => {
                    if let ReportBody::Echo(sent) = report.body {
                        passed = passed.max(sent.min(clock::now()));
                    }
                    if matches!(report.body, ReportBody::Snapshot { last: true, .. })
                        && self.directory.trunks.paths.lock().repaired(self.incarnation)
                    {
                        probes.reset_immediately();
                    }
                    self.queue(report).await
                }
                (Some(ToRouter::Bundle(bundle)), Some(_)) => {
                    self.directory.trunks.pass_on(self.incarnation, bundle)
                }
                (Some(ToRouter::Routers(routers)), _) => {
                    members.lock().vouch(routers, clock::now())
                }
                (Some(ToRouter::Ledger(news)), _) => {
                    self.directory.hear_news(*news, !receiver.peer().is_store, self.network)
                }
                (Some(ToRouter::Stock(part)), _) => members.lock().took_stock(slot, part),
                (Some(ToRouter::Noted(remains)), _) => members.lock().noted(slot, remains),
                _ => return,
            }
            pace::give_way();
        }
    }

    fn step(&self, link: OwnLink, now: Time) -> Step {
        let Directory { trunks, leases, .. } = self.directory;
        match self.courier {
            Some(_) => trunks.paths.lock().step(self.incarnation, link, leases, now),
            None => Step::Probe,
        }
    }

    async fn queue(&self, report: Report) {
        match report.body {
            ReportBody::Batch(_) => self.queue.offer(self.slot, report),
            ReportBody::Echo(sent) => {
                self.directory.leases.echoed(self.slot, sent, clock::now());
                self.queue.offer(self.slot, report);
            }
            ReportBody::Snapshot { .. } => {
                self.directory.members.lock().note_snapshot(self.slot);
                let place = self.parts.clone().acquire_owned().await.ok();
                self.queue.push(self.slot, Input::Report(report, place));
            }
        }
    }
}
