//! What routers tell each other every second, so that each can show the whole cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quillpath_core::Time;
use serde::{Deserialize, Serialize};

use super::bygones::{self, ByRun, Samples};
use super::roster::{LISTED_FOR, TOLD_AT_ONCE};
use super::{Moment, NodeStatus, State};
use crate::metrics::{Counts, Interval, Sample, TenantTraffic};
use quillpath_tenants::Trouble;

/// A router that has not been heard for this long is silent.
const SILENT_AFTER: Duration = Duration::from_secs(4);
/// One whose summary is this much older than the newest has missed a turn.
const OVERDUE: Duration = Duration::from_millis(1500);
const LOST_AFTER: Duration = Duration::from_secs(10);
const MAX_ROUTERS: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub name: String,
    pub address: Arc<str>,
    pub version: String,
    pub is_ready: bool,
    pub is_leaving: bool,
    /// Its drain has ended, and this is its last summary.
    pub has_left: bool,
    /// The workers that it can send requests to.
    pub workers: usize,
    pub sample: Sample,
    pub tenants: Vec<TenantTraffic>,
    /// The requests that wait at its door.
    pub held: usize,
    /// Over the last few seconds, which the others' [weights](quillpath_node::weight) go by.
    pub lateness: Duration,
    pub has_odd_tokenizer: bool,
    pub has_expired_certificate: bool,
    pub tenants_file: Trouble,
    /// Some of what it knows to be lost, for routers that have started since.
    pub lost_nodes: Vec<NodeStatus>,
    pub lost_routers: Vec<RouterStatus>,
    /// Drawn at random as it starts.
    pub run: u32,
    /// What it has heard in the last ten seconds from routers that it hears no more.
    pub bygones: ByRun,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouterStatus {
    pub name: String,
    pub address: Arc<str>,
    pub version: String,
    pub state: State,
    /// When it started or, if it does not answer, was last heard, in Unix seconds.
    pub since: u64,
    pub workers: usize,
    pub in_flight: u64,
    /// Those of them that wait at its door.
    #[serde(default)]
    pub held: usize,
    pub recent: Interval,
    /// It refuses text for some model, whose tokeniser is not its own.
    #[serde(default)]
    pub has_odd_tokenizer: bool,
    #[serde(default)]
    pub has_expired_certificate: bool,
    #[serde(default)]
    pub tenants_file: Trouble,
}

/// The latest summary of every router, this one included, by address. Names may be alike.
#[derive(Default)]
pub(super) struct Peers {
    latest: BTreeMap<Arc<str>, (Moment, Summary)>,
    samples: Samples,
    heard_at: Time,
}

impl Peers {
    pub fn hear(&mut self, now: Moment, summary: Summary) {
        self.samples.hear(now.time, &summary);
        self.heard_at = now.time;
        // A router that is started again may have another address.
        self.latest.retain(|_, (heard, old)| {
            let age = now.time - heard.time;
            let is_replaced = old.name == summary.name && (age >= SILENT_AFTER || old.is_leaving);
            age < LISTED_FOR && !is_replaced
        });
        self.latest.insert(summary.address.clone(), (now, summary));
        if self.latest.len() > MAX_ROUTERS {
            let oldest = self.latest.iter().min_by_key(|(_, (heard, _))| heard.time);
            oldest.map(|(address, _)| address.clone()).map(|address| self.latest.remove(&address));
        }
    }

    pub fn answering(&self, now: Time) -> impl Iterator<Item = &Summary> {
        let fresh = self.latest.values().filter(move |(heard, _)| now - heard.time < SILENT_AFTER);
        fresh.map(|(_, summary)| summary)
    }

    fn running(&self, now: Time) -> Vec<&Summary> {
        let current =
            self.latest.values().filter(|(heard, it)| now - heard.time < OVERDUE && !it.has_left);
        current.map(|(_, summary)| summary).collect()
    }

    /// Of all but the `own` run.
    pub fn bygones(&self, now: Time, own: u32) -> ByRun {
        let mut bygones = self.samples.bygones(now, &self.running(now));
        bygones.remove(&own);
        bygones
    }

    /// All routers' last ten seconds.
    pub fn recent(&self) -> Counts {
        bygones::recent(&self.running(self.heard_at))
    }

    /// All routers' last second.
    pub fn last_second(&self) -> Counts {
        let mut counts = Counts::default();
        self.running(self.heard_at).iter().for_each(|router| counts.join(&router.sample.latest));
        counts
    }

    /// The routers that were lost most recently.
    pub fn tell(&self, now: Moment) -> Vec<RouterStatus> {
        let mut lost = self.statuses(now);
        lost.retain(|router| router.state == State::Lost);
        lost.sort_by_key(|router| std::cmp::Reverse(router.since));
        lost.truncate(TOLD_AT_ONCE);
        lost
    }

    /// Those that only other routers remember are included.
    pub fn statuses(&self, Moment { time: now, unix }: Moment) -> Vec<RouterStatus> {
        let status = |(heard, summary): &(Moment, Summary)| {
            let (age, sample) = (now - heard.time, &summary.sample);
            let is_heard = age < SILENT_AFTER;
            let state = match (is_heard, summary.is_leaving) {
                (true, true) => State::Draining,
                (true, false) if summary.is_ready => State::Live,
                (true, false) => State::Resyncing,
                (false, _) if summary.has_left => State::Left,
                (false, _) if age < LOST_AFTER => State::Silent,
                (false, _) => State::Lost,
            };
            let up_seconds = if is_heard { sample.up_seconds as u64 } else { 0 };
            RouterStatus {
                name: summary.name.clone(),
                address: summary.address.clone(),
                version: summary.version.clone(),
                state,
                has_odd_tokenizer: summary.has_odd_tokenizer,
                has_expired_certificate: summary.has_expired_certificate,
                tenants_file: if is_heard && !summary.has_left {
                    summary.tenants_file.clone()
                } else {
                    Trouble::default()
                },
                since: heard.unix.saturating_sub(up_seconds),
                workers: if is_heard { summary.workers } else { 0 },
                in_flight: if is_heard { sample.in_flight } else { 0 },
                held: if is_heard { summary.held } else { 0 },
                recent: if is_heard { sample.recent.interval() } else { Interval::default() },
            }
        };
        let mut statuses: Vec<_> = self.latest.values().map(status).collect();
        for lost in self.answering(now).flat_map(|summary| &summary.lost_routers) {
            let is_known = statuses.iter().any(|it| it.name == lost.name);
            if !is_known && unix.saturating_sub(lost.since) < LISTED_FOR.as_secs() {
                statuses.push(lost.clone());
            }
        }
        statuses.sort_by(|a, b| a.name.cmp(&b.name));
        statuses
    }
}
