//! Whether a router hears each worker on their own link, or through a [relay](super::Relay).
//!
//! A router probes a worker itself whenever it has no recent echo through a relay. That rule
//! covers a relay that is dead, frozen or cut off from either of them, and a small fleet, which has
//! no relays. All routers rank a worker's relays alike, so as a rule it has one.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::wire::{Incarnation, Load, Parcel, Reading, Report, ReportBody, Slot, frame};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LEASE, Leases};

/// When a router gives up hearing a worker through its relay.
struct Patience {
    /// The age of the newest echo.
    life: Duration,
    /// The beats for which the relay has said nothing.
    silent_beats: u32,
    /// The direct probes that the worker has left unanswered.
    missed: u32,
}

/// A direct probe still saves the lease, and new blocks are credited within a second.
const SHORT: Patience = Patience { life: Duration::from_millis(1250), silent_beats: 3, missed: 1 };
/// For when many workers are direct already. Then the machines or the network are short, and no relay
/// is to blame. Direct reports cost several times as much, so more of them would keep the shortage up.
const LONG: Patience = Patience { life: Duration::from_secs(6), silent_beats: 24, missed: 4 };
/// That is once two relays' shares of the workers are direct, and at least so many.
const LEAST_CROWD: usize = 16;
/// With fewer routers, a relay saves a worker too little to be worth its delay.
const LEAST_RELAYS: usize = 3;

/// An echo through a relay does not show that the worker's own link passes. So it gives a lease only
/// until this long after that link last did, and a worker that is cut off from this router alone
/// loses its credit within five seconds too.
const LINK_LIFE: Duration = Duration::from_millis(4750);
/// A silent link must show this often that it passes, or its worker is probed on it.
pub const PULSE: Duration = Duration::from_secs(3);

/// What a router knows of a worker's own link.
#[derive(Clone, Copy, Debug)]
pub struct OwnLink {
    /// It rests only on echoes that renew this slot's lease.
    pub slot: Slot,
    /// It passed at this time, or later.
    pub passed: Time,
    /// The probes since the worker last sent anything.
    pub missed: u32,
}

/// Names one connection to a relay. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TrunkId(u64);

struct Trunk {
    relay: Incarnation,
    silent_beats: u32,
    changes: Vec<(Incarnation, bool)>,
}

struct Path {
    link: OwnLink,
    is_direct: bool,
    trunk: Option<TrunkId>,
    /// A new trunk is taken to pass, so a worker that joins or changes its relay costs one probe.
    chosen: Time,
    /// The newest reading that has come back on that trunk, and the newest that came as an echo.
    passed: Time,
    echoed: Time,
}

impl Path {
    fn limit(&self, reading: Time) -> Time {
        reading.min(self.link.passed + (LINK_LIFE - LEASE))
    }
}

/// What to send a worker on its own link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Probe,
    /// A last probe, after which it reports through its relay.
    Hush,
    /// Nothing, and there is no need to look again before this time.
    Rest(Time),
}

/// A parcel's contents.
pub struct Delivery {
    pub slot: Slot,
    pub load: Option<Load>,
    pub reports: Vec<Report>,
}

/// Send each trunk its [`reading`](Self::reading) at every beat, and ask for each worker's
/// [`step`](Self::step) when a probe is due.
#[derive(Default)]
pub struct Paths {
    /// Only a large fleet uses relays.
    pub is_large: bool,
    trunks: BTreeMap<TrunkId, Trunk>,
    trunks_made: u64,
    has_lost_relay: bool,
    paths: HashMap<Incarnation, Path>,
    /// How many of them are direct.
    direct: usize,
}

impl Paths {
    /// Gives nothing if that router has a trunk already.
    pub fn open(&mut self, relay: Incarnation) -> Option<TrunkId> {
        self.trunks.values().all(|it| it.relay != relay).then(|| {
            self.trunks_made += 1;
            let trunk = Trunk { relay, silent_beats: 0, changes: Vec::new() };
            self.trunks.insert(TrunkId(self.trunks_made), trunk);
            TrunkId(self.trunks_made)
        })
    }

    pub fn close(&mut self, trunk: TrunkId) {
        self.has_lost_relay |= self.trunks.remove(&trunk).is_some();
    }

    /// Whether a relay has gone or fallen silent since the last call. That ends every rest.
    pub fn take_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_relay)
    }

    /// The relay has sent anything.
    pub fn heard(&mut self, trunk: TrunkId) {
        self.trunks.entry(trunk).and_modify(|it| it.silent_beats = 0);
    }

    /// Silence is counted in beats, so a router that wakes from a pause blames no relay.
    pub fn silent_beats(&self, trunk: TrunkId) -> u32 {
        self.trunks.get(&trunk).map_or(0, |it| it.silent_beats)
    }

    pub fn reading(&mut self, trunk: TrunkId, time: Time) -> Reading {
        let changes = self.trunks.get_mut(&trunk).map(|trunk| {
            trunk.silent_beats += 1;
            self.has_lost_relay |= trunk.silent_beats == SHORT.silent_beats;
            std::mem::take(&mut trunk.changes)
        });
        Reading { time, changes: changes.unwrap_or_default() }
    }

    pub fn join(&mut self, node: Incarnation, slot: Slot) {
        let (trunk, chosen, passed, echoed) = Default::default();
        let link = OwnLink { slot, passed, missed: 0 };
        self.leave(node);
        self.paths.insert(node, Path { link, is_direct: true, trunk, chosen, passed, echoed });
        self.direct += 1;
    }

    pub fn leave(&mut self, node: Incarnation) {
        if let Some(path) = self.paths.remove(&node) {
            self.direct -= usize::from(path.is_direct);
            self.want(path.trunk, node, false);
        }
    }

    /// A worker that misses direct probes gets no relay. It then hears nothing of this router,
    /// and so finds out that their link is dead.
    pub fn step(&mut self, node: Incarnation, link: OwnLink, leases: &Leases, now: Time) -> Step {
        let own = self.paths.get(&node).filter(|path| path.link.slot == link.slot);
        let Some(old) = own.map(|path| path.trunk) else { return Step::Probe };
        let is_crowded =
            self.direct >= LEAST_CROWD.max(2 * self.paths.len() / self.trunks.len().max(1));
        let Patience { life, silent_beats, missed } = if is_crowded { LONG } else { SHORT };
        let is_heard =
            |it: &TrunkId| self.trunks.get(it).is_some_and(|it| it.silent_beats < silent_beats);
        let kept = old.filter(|it| is_crowded && is_heard(it));
        let best = kept.or_else(|| self.best(node)).filter(|_| link.missed < missed);
        let path = self.paths.get_mut(&node).expect("it was just found");
        if old != best {
            (path.trunk, path.chosen) = (best, now);
            (path.passed, path.echoed) = (Time::ZERO, Time::ZERO);
        }
        path.link = link;
        // Until a reading has come back, and while they come without echoes, the worker is direct anyway.
        let is_through = path.passed != Time::ZERO && path.passed <= path.echoed;
        let wait = if is_through { life } else { SHORT.life };
        let due = (path.echoed + wait).min(path.limit(now) + SHORT.life);
        let step = if best.is_some() && !path.is_direct && now < due {
            leases.answered(path.link.slot, path.limit(path.passed));
            Step::Rest(due)
        } else if best.is_some() && now - path.passed.max(path.chosen) < life {
            path.echoed = now;
            Step::Hush
        } else {
            Step::Probe
        };
        self.direct -= usize::from(std::mem::replace(&mut path.is_direct, step == Step::Probe));
        self.direct += usize::from(path.is_direct);
        if old != best {
            self.want(old, node, false);
            self.want(best, node, true);
        }
        step
    }

    /// A snapshot has ended on the worker's own link. Returns whether to take a step now, which sends
    /// it back to its relay.
    pub fn repaired(&mut self, node: Incarnation) -> bool {
        let path = self.paths.get_mut(&node).filter(|it| !it.is_direct);
        path.map(|it| it.echoed = Time::ZERO).is_some()
    }

    /// Opens a parcel, and notes that its worker answers.
    pub fn receive(
        &mut self,
        trunk: TrunkId,
        Parcel { node, load, passed, reports }: Parcel,
        leases: &Leases,
        now: Time,
    ) -> Option<Delivery> {
        let path = self.paths.get_mut(&node).filter(|path| path.trunk == Some(trunk))?;
        path.passed = path.passed.max(passed.unwrap_or_default().min(now));
        let mut rest = &reports[..];
        let reports = std::iter::from_fn(|| {
            let (report, length) = frame::decode::<Report>(rest).ok()??;
            rest = &rest[length..];
            if let ReportBody::Echo(sent) = report.body {
                path.echoed = path.echoed.max(sent.min(now));
                leases.answered(path.link.slot, path.limit(path.echoed));
            }
            Some(report)
        });
        let reports = reports.collect();
        let load = frame::decode(&load).ok().flatten().map(|(load, _)| load);
        Some(Delivery { slot: path.link.slot, load, reports })
    }

    /// How many workers are heard through a relay.
    pub fn relayed(&self) -> usize {
        self.paths.len() - self.direct
    }

    /// By rendezvous hashing, so a router that comes or goes moves only its own share.
    fn best(&self, node: Incarnation) -> Option<TrunkId> {
        let heard =
            self.trunks.iter().filter(|it| self.is_large && it.1.silent_beats < SHORT.silent_beats);
        let rank = |relay: Incarnation| xxh3_64_with_seed(&node.0.to_le_bytes(), relay.0);
        let (&best, _) = heard.clone().max_by_key(|it| rank(it.1.relay))?;
        heard.clone().nth(LEAST_RELAYS - 1).and(Some(best))
    }

    fn want(&mut self, trunk: Option<TrunkId>, node: Incarnation, is_wanted: bool) {
        if let Some(trunk) = trunk.and_then(|it| self.trunks.get_mut(&it)) {
            trunk.changes.push((node, is_wanted));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::PROBE_INTERVAL;

    const WORKERS: u32 = 2400;
    const ROUTERS: u32 = 24;

    /// The workers that are direct at each probe, once no relay is heard any more.
    fn direct_after_all_relays_stop() -> Vec<u32> {
        let (mut paths, leases) = (Paths { is_large: true, ..Paths::default() }, Leases::default());
        let mut now = Time::ZERO + Duration::from_secs(100);
        let names = || (0..WORKERS).map(|it| Incarnation(it.into()));
        let trunks = Vec::from_iter((0..ROUTERS).flat_map(|it| paths.open(Incarnation(it.into()))));
        let link =
            |node: Incarnation, passed| OwnLink { slot: Slot(node.0 as u32), passed, missed: 0 };
        for node in names() {
            paths.join(node, link(node, now).slot);
            assert_eq!(paths.step(node, link(node, now), &leases, now), Step::Hush);
            let (load, reports) = Default::default();
            let parcel = Parcel { node, load, passed: Some(now), reports };
            paths.receive(paths.paths[&node].trunk.unwrap(), parcel, &leases, now);
        }
        let round = |_| {
            now += PROBE_INTERVAL;
            trunks.iter().flat_map(|it| [it; 3]).for_each(|&it| _ = paths.reading(it, now));
            names().for_each(|node| _ = paths.step(node, link(node, now), &leases, now));
            WORKERS - paths.relayed() as u32
        };
        (0..8).map(round).collect()
    }

    #[test]
    fn few_workers_go_direct_when_all_relays_are_late_and_all_when_that_lasts() {
        let few = 2 * WORKERS / ROUTERS;
        assert_eq!(direct_after_all_relays_stop(), [few, few, few, few, few, few, few, WORKERS]);
    }
}
