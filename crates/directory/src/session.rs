//! Probes a node that has been admitted, and takes its reports.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use quillpath_core::wire::{FromRouter, Report, ReportBody, Slot, ToRouter};
use quillpath_index::stream::{PROBE_INTERVAL, Prober, Turn};
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::courier::Courier;
use super::indexer::{Input, Queue};
use super::{Directory, pace};
use quillpath_node::clock;
use quillpath_node::ledger::unix_time;
use quillpath_node::link::{Network, Receiver, Sender, at_once};

/// Nodes are probed in this many groups. One waking serves a group, and a request may have to wait
/// behind all of its writes.
const PROBE_PHASES: u32 = 375;

/// The latest time at which a node was due a probe. Routers whose clocks agree probe it together, so
/// that it wakes once for all.
pub fn last_probe(name: &str) -> Instant {
    let group = BuildHasherDefault::<DefaultHasher>::new().hash_one(name) as u32 % PROBE_PHASES;
    let shifted = unix_time() + PROBE_INTERVAL * group / PROBE_PHASES;
    Instant::now() - Duration::from_nanos_u128(shifted.as_nanos() % PROBE_INTERVAL.as_nanos())
}

pub struct Session<'a> {
    pub directory: &'a Directory,
    pub network: &'a Network,
    pub queue: &'a Queue,
    /// A store has none.
    pub courier: Option<&'a Courier>,
    pub slot: Slot,
    pub parts: Arc<Semaphore>,
}

impl Session<'_> {
    pub async fn serve(
        &self,
        sender: &Sender<FromRouter>,
        mut receiver: Receiver<ToRouter>,
        first_probe: Instant,
    ) {
        let (members, slot) = (&self.directory.members, self.slot);
        let mut probes = interval_at(first_probe, PROBE_INTERVAL);
        probes.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut prober = Prober::default();
        loop {
            let message = tokio::select! {
                biased;
                _ = probes.tick() => {
                    match prober.tick() {
                        Turn::Close => return,
                        Turn::Unlist => members.lock().set_answering(slot, false),
                        Turn::Probe => {}
                    }
                    let _ = at_once(|| sender.send(&FromRouter::Probe(clock::now())));
                    continue;
                }
                message = receiver.recv() => message,
            };
            if prober.heard() {
                members.lock().set_answering(slot, true);
            }
            match (message, self.courier) {
                (Some(ToRouter::Load(load)), Some(courier)) => courier.load(slot, load),
                (Some(ToRouter::Load(_)), None) => {}
                (Some(ToRouter::Report(report)), _) => self.queue(report).await,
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

    async fn queue(&self, report: Report) {
        match report.body {
            ReportBody::Batch(_) if self.queue.is_full() => {}
            ReportBody::Batch(_) => self.queue.push(self.slot, Input::Report(report, None)),
            ReportBody::Echo(sent) => {
                self.directory.leases.echoed(self.slot, sent, clock::now());
                self.queue.push(self.slot, Input::Report(report, None));
            }
            ReportBody::Snapshot { .. } => {
                self.directory.members.lock().note_snapshot(self.slot);
                let place = self.parts.clone().acquire_owned().await.ok();
                self.queue.push(self.slot, Input::Report(report, place));
            }
        }
    }
}
