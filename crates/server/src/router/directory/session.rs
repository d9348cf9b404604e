//! One node's link, from its hello to its end.

use std::sync::Arc;

use quillpath_core::index::Slot;
use quillpath_core::stream::{MAX_SLOTS, PROBE_INTERVAL};
use quillpath_core::wire::{FromRouter, Report, ReportBody, Role, ToRouter};
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};
use tracing::{debug, info};

use super::indexer::{Input, Lane};
use super::members::Node;
use super::{Directory, Watcher, WorkerLink};
use crate::clock;
use crate::link::{Receiver, STALL_LIMIT, Sender};

/// Silence is counted in probes that were really sent, so a router that wakes from a pause blames
/// nobody. After this many a node is not waited for, and workers stop using it if it is a store.
const UNLISTING_PROBES: u32 = 3;
/// After this many the link is closed.
const CLOSING_PROBES: u32 = (STALL_LIMIT.as_millis() / PROBE_INTERVAL.as_millis()) as u32;
/// Parts of one snapshot that may wait to be applied. A worker's whole snapshot fits, so its job
/// updates are still read. A store's is read only as fast as it is applied.
const QUEUED_WORKER_PARTS: usize = 96;
const QUEUED_STORE_PARTS: usize = 2;

pub async fn run(
    directory: Arc<Directory>,
    watcher: Arc<dyn Watcher>,
    address: Arc<str>,
    (sender, mut receiver): (Sender<FromRouter>, Receiver<ToRouter>),
) {
    let welcomed = clock::now();
    let _ = sender.send(&FromRouter::Welcome { incarnation: directory.incarnation, address });
    let (member, role, incarnation) = match timeout(STALL_LIMIT, receiver.recv()).await {
        Ok(Some(ToRouter::Hello { member, role, incarnation })) => (member, role, incarnation),
        Ok(Some(ToRouter::Routers(routers))) => {
            return directory.members.lock().vouch(routers, clock::now());
        }
        _ => return,
    };
    let (name, gone) = (member.name.clone(), Default::default());
    let node = Node {
        member: member.clone(),
        role: role.clone(),
        incarnation,
        sender: sender.clone(),
        gone,
    };
    let turn_away = |reason: String| {
        debug!("turned {name} away: {reason}");
        let _ = sender.send(&FromRouter::TurnedAway(reason));
    };
    let slot = match admit(&directory, node).await {
        Ok(slot) => slot,
        Err(reason) => return turn_away(reason),
    };

    directory.leases.answered(slot, welcomed);
    let lane = directory.choose_lane(&role);
    let watcher = match role {
        Role::Worker(model) => watcher
            .joined(slot, member, model, WorkerLink(sender.clone()))
            .map(|()| Some(&*watcher)),
        Role::Store => Ok(None),
    };
    match watcher {
        Ok(watcher) => {
            lane.push(slot, Input::Joined(incarnation, sender.clone()));
            let parts = if watcher.is_some() { QUEUED_WORKER_PARTS } else { QUEUED_STORE_PARTS };
            let parts = Arc::new(Semaphore::new(parts));
            Session { directory: &directory, lane, watcher, slot, parts }
                .serve(&sender, receiver)
                .await;
            directory.leases.link_closed(slot);
            sender.close();
            watcher.inspect(|watcher| watcher.left(slot));
            info!("{name} has left");
        }
        Err(reason) => {
            directory.leases.link_closed(slot);
            turn_away(reason);
        }
    }
    directory.members.lock().remove(slot);
    lane.push(slot, Input::Left);
}

/// Gives the node a slot, once any older link of that name is gone.
async fn admit(directory: &Directory, node: Node) -> Result<Slot, String> {
    loop {
        let gone = {
            let mut members = directory.members.lock();
            let Some((slot, old)) = members.named(&node.member.name) else {
                let full = || format!("a router follows at most {MAX_SLOTS} nodes");
                return members.insert(node, clock::now()).ok_or_else(full);
            };
            // Two live nodes of one name would otherwise replace each other without end.
            if old.incarnation != node.incarnation
                && old.member.address != node.member.address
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

struct Session<'a> {
    directory: &'a Directory,
    lane: &'a Lane,
    /// A store has none.
    watcher: Option<&'a dyn Watcher>,
    slot: Slot,
    parts: Arc<Semaphore>,
}

impl Session<'_> {
    async fn serve(&self, sender: &Sender<FromRouter>, mut receiver: Receiver<ToRouter>) {
        let (members, slot) = (&self.directory.members, self.slot);
        let probe = || _ = sender.send(&FromRouter::Probe(clock::now()));
        probe();
        // A fleet that joins at one moment is probed at many.
        let first = Instant::now() + PROBE_INTERVAL.mul_f32(fastrand::f32());
        let mut probes = interval_at(first, PROBE_INTERVAL);
        probes.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut unanswered = 0;
        loop {
            let message = tokio::select! {
                biased;
                _ = probes.tick() => {
                    match unanswered {
                        CLOSING_PROBES => return,
                        UNLISTING_PROBES => members.lock().set_answering(slot, false),
                        _ => {}
                    }
                    unanswered += 1;
                    probe();
                    continue;
                }
                message = receiver.recv() => message,
            };
            if std::mem::take(&mut unanswered) > UNLISTING_PROBES {
                members.lock().set_answering(slot, true);
            }
            match (message, self.watcher) {
                (Some(ToRouter::Job(id, update)), Some(watcher)) => {
                    watcher.update(slot, id, update)
                }
                (Some(ToRouter::Load(load)), Some(watcher)) => watcher.load(slot, load),
                (Some(ToRouter::Load(_)), None) => {}
                (Some(ToRouter::Report(report)), _) => self.queue(report).await,
                (Some(ToRouter::Routers(routers)), _) => {
                    members.lock().vouch(routers, clock::now())
                }
                _ => return,
            }
        }
    }

    async fn queue(&self, report: Report) {
        match report.body {
            ReportBody::Batch(_) if self.lane.is_full() => {}
            ReportBody::Batch(_) => self.lane.push(self.slot, Input::Report(report, None)),
            ReportBody::Echo(sent) => {
                self.directory.leases.answered(self.slot, sent.min(clock::now()));
                self.lane.push(self.slot, Input::Report(report, None));
            }
            ReportBody::Snapshot { .. } => {
                let place = self.parts.clone().acquire_owned().await.ok();
                self.lane.push(self.slot, Input::Report(report, place));
                tokio::task::yield_now().await;
            }
        }
    }
}
