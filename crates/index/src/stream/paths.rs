//! Whether a router hears each worker on their own link, or through a [relay](super::Relay).
//!
//! A router probes a worker itself whenever it has no recent echo through a relay. That one rule
//! covers a relay that is dead, frozen or cut off from either of them, and a small fleet, which has
//! no relays. All routers rank a worker's relays alike, so as a rule it has one.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::wire::{Incarnation, Load, Parcel, Reading, Report, ReportBody, Slot, frame};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LEASE, Leases, PROBE_INTERVAL};

/// A relayed echo of this age has missed its round, and a direct probe still saves the lease.
const RELAYED_LIFE: Duration = Duration::from_millis(1250);
/// A relay that has said nothing for so many beats is given up, in time for its workers' new blocks to
/// be credited within a second.
const SILENT_BEATS: u32 = 3;
/// With fewer routers, a relay saves a worker too little to be worth its delay.
const LEAST_RELAYS: usize = 3;

/// An echo through a relay does not show that the worker's own link passes. So it gives a lease only
/// until this long after that link last did, and a worker that is cut off from this router alone
/// loses its credit within five seconds too.
const LINK_LIFE: Duration = Duration::from_millis(4750);
/// A silent link must show this often that it passes, or its worker is probed on it.
pub const PULSE: Duration = Duration::from_secs(3);

/// What a router knows of a worker's own link.
#[derive(Clone, Copy, Debug, Default)]
pub struct OwnLink {
    /// It passed at this time, or later.
    pub passed: Time,
    /// The worker has sent nothing since its last probe.
    pub has_missed: bool,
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
    slot: Slot,
    link: OwnLink,
    trunk: Option<TrunkId>,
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
            self.has_lost_relay |= trunk.silent_beats == silent();
            std::mem::take(&mut trunk.changes)
        });
        Reading { time, changes: changes.unwrap_or_default() }
    }

    pub fn join(&mut self, node: Incarnation, slot: Slot) {
        let (link, trunk, passed, echoed) = Default::default();
        self.paths.insert(node, Path { slot, link, trunk, passed, echoed });
    }

    pub fn leave(&mut self, node: Incarnation) {
        let trunk = self.paths.remove(&node).and_then(|path| path.trunk);
        self.want(trunk, node, false);
    }

    /// A worker that has missed a direct probe gets no relay. It then hears nothing of this router,
    /// and so finds out that their link is dead.
    pub fn step(&mut self, node: Incarnation, link: OwnLink, leases: &Leases, now: Time) -> Step {
        let best = self.best(node).filter(|_| !link.has_missed || { static IT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("TRIAL_KEEP").map_or(0, |it| it.parse().unwrap())); *IT } == 1);
        let Some(path) = self.paths.get_mut(&node) else { return Step::Probe };
        let old = std::mem::replace(&mut path.trunk, best);
        if old != best {
            (path.passed, path.echoed) = (Time::ZERO, Time::ZERO);
        }
        path.link = link;
        let life = Duration::from_millis({ static IT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("TRIAL_LIFE").map_or(1250, |it| it.parse().unwrap())); *IT });
 let due = path.limit(path.echoed) + life;
        let step = if best.is_some() && now < due {
            leases.answered(path.slot, path.limit(path.passed));
            Step::Rest(due.min(now + RELAYED_LIFE))
        } else {
            // A repair stays on the worker's own link, where nothing overtakes it.
            if now - path.passed < life && leases.is_credited(path.slot, now) {
                path.echoed = now;
                Step::Hush
            } else {
                Step::Probe
            }
        };
        if old != best {
            self.want(old, node, false);
            self.want(best, node, true);
        }
        step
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
                leases.answered(path.slot, path.limit(path.echoed));
            }
            Some(report)
        });
        let reports = reports.collect();
        let load = frame::decode(&load).ok().flatten().map(|(load, _)| load);
        Some(Delivery { slot: path.slot, load, reports })
    }

    /// How many workers are heard through a relay.
    pub fn relayed(&self, now: Time) -> usize {
        let is_relayed = |path: &&Path| now - path.echoed < RELAYED_LIFE + PROBE_INTERVAL;
        self.paths.values().filter(|path| path.trunk.is_some()).filter(is_relayed).count()
    }

    /// By rendezvous hashing, so a router that comes or goes moves only its own share.
    fn best(&self, node: Incarnation) -> Option<TrunkId> {
        let heard =
            self.trunks.iter().filter(|it| self.is_large && it.1.silent_beats < silent());
        let rank = |relay: Incarnation| xxh3_64_with_seed(&node.0.to_le_bytes(), relay.0);
        let (&best, _) = heard.clone().max_by_key(|it| rank(it.1.relay))?;
        heard.clone().nth({ static IT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("TRIAL_LEAST").map_or(2, |it| it.parse().unwrap())); *IT } as usize).and(Some(best))
    }

    fn want(&mut self, trunk: Option<TrunkId>, node: Incarnation, is_wanted: bool) {
        if let Some(trunk) = trunk.and_then(|it| self.trunks.get_mut(&it)) {
            trunk.changes.push((node, is_wanted));
        }
    }
}
fn silent() -> u32 { let it = { static IT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("TRIAL_BEATS").map_or(3, |it| it.parse().unwrap())); *IT }; it as u32 }
