//! Holds tenants to their limits across cells, by the rules of [`Shares`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::quota::{
    Amounts, Arbiter, Limits, Measure, Replica, Used, Verdict, Version, Walk,
};
use quillpath_core::wire::{CellUsage, Incarnation, ToCell, ToRouter};
use quillpath_directory::quota::Decision;
use quillpath_node::link::Frame;
use quillpath_node::{clock, mint};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::policy::shares::Shares;
use crate::{Cells, SILENCE, TICK};

/// So many tenants' counts fit in any message.
const MOST_TENANTS: usize = 16_384;
/// So many accounts are looked at in one go.
const PAGE: usize = 256;
/// Cells that reach for the same room all step back. Each tries so often, for at most so long.
const TRIES: u32 = 4;
const TRYING_TIME: Duration = Duration::from_secs(1);
/// How often other cells are told when the usage was.
const MINUTE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Accounts {
    router: Incarnation,
    shares: Mutex<Shares>,
    /// When the last exchange that a request of each tenant waited for began. One runs at a time.
    urgent: Mutex<HashMap<Arc<str>, Arc<tokio::sync::Mutex<Time>>>>,
}

impl Accounts {
    pub fn new() -> Self {
        let (shares, urgent) = Default::default();
        Self { router: mint::incarnation(), shares, urgent }
    }
}

impl Cells {
    /// As [`Quotas::ask`](quillpath_directory::quota::Quotas::ask), for the whole fleet. Other cells
    /// are waited for only if the request would otherwise have to be refused.
    pub async fn ask(
        self: &Arc<Self>,
        account: &Arc<str>,
        limits: Limits,
        estimate: Amounts,
    ) -> Option<Decision> {
        let (account, shares, began) = (account.clone(), &self.accounts.shares, clock::now());
        let elsewhere = || shares.lock().elsewhere(clock::now(), &account);
        let may_try_after = |tries| tries < TRIES && clock::now() - began <= TRYING_TIME;
        let mut tries = 0;
        loop {
            tries += 1;
            let (before, asked) = (elsewhere(), clock::now());
            let (verdict, permit) =
                self.directory.quotas.ask_beside(&account, limits, estimate, before).await?;
            // Cells are counted at different moments, so a client that has just moved on from one
            // to another can count in both.
            let is_in_doubt = |measure| match measure {
                Measure::Requests => false,
                _ if tries == 1 => true,
                Measure::OpenRequests => before[measure as usize] > 0 && may_try_after(tries),
                _ => false,
            };
            let mut permit = match (permit, verdict.refusal) {
                (Some(permit), _) => permit,
                // A request that has just ended elsewhere may have made room.
                (_, Some((measure, _))) if is_in_doubt(measure) => {
                    self.exchange_now(&account).await;
                    continue;
                }
                _ => {
                    return Some((
                        self.with_fleets_wait(verdict, &account, limits, estimate),
                        None,
                    ));
                }
            };
            let room: Used =
                std::array::from_fn(|at| verdict.remaining[at].saturating_add(before[at]));
            let own = std::array::from_fn(|at| limits.0[at].unwrap_or(0).saturating_sub(room[at]));
            let (cells, hears_all) = {
                let view = self.view.read();
                (view.other_cells + 1, view.unlinked().next().is_none())
            };
            // A cell that has no link to this one is heard of only in answers.
            if !hears_all || !shares.lock().covers(clock::now(), &account, limits, own, cells) {
                self.exchange_now(&account).await;
            }
            let after = elsewhere();
            let Some(contested) = Measure::ALL.into_iter().find(|&measure| {
                let at = measure as usize;
                limits.0[at].is_some() && estimate.get(at) != Some(&0) && after[at] > room[at]
            }) else {
                return Some((verdict, Some(permit)));
            };
            permit.refund();
            drop(permit);
            let pause = (clock::now() - asked + Duration::from_millis(2)) * 2 * tries;
            self.exchange_now(&account).await;
            if !may_try_after(tries) {
                let refusal = Some((contested, Duration::from_secs(1)));
                return Some((Verdict { refusal, ..verdict }, None));
            }
            sleep(pause.min(TRYING_TIME).mul_f32(fastrand::f32())).await;
        }
    }

    /// Has a refusal say when there will be room, counting what expires in other cells.
    fn with_fleets_wait(
        &self,
        mut verdict: Verdict,
        account: &Arc<str>,
        limits: Limits,
        estimate: Amounts,
    ) -> Verdict {
        let (mut fleet, now) = (Arbiter::default(), clock::now());
        let (others, elsewhere) = {
            let mut shares = self.accounts.shares.lock();
            (shares.minute_of(now, account), shares.elsewhere(now, account))
        };
        others.into_iter().for_each(|it| fleet.take_in(now, it));
        let dated = fleet.used(now, account);
        let undated =
            std::array::from_fn(|at| (i64::from(elsewhere[at]) - dated[at]).max(0) as u32);
        let own = self.directory.quotas.with_usage(|it, _| it.replicas_of(now, account));
        own.into_iter().for_each(|it| fleet.take_in(now, it));
        let refusal = fleet.judge(now, account, limits, estimate, undated).refusal;
        // Otherwise the room is just coming.
        let soon = verdict.refusal.map(|(measure, _)| (measure, MINUTE_INTERVAL));
        if dated != [0; 4] {
            verdict.refusal = refusal.or(soon);
        }
        verdict
    }

    /// Returns once the other cells have answered a count of the tenant's that is made after now.
    async fn exchange_now(self: &Arc<Self>, tenant: &Arc<str>) {
        let wanted = clock::now();
        let turn = self.accounts.urgent.lock().entry(tenant.clone()).or_default().clone();
        let mut began = turn.lock_owned().await;
        if *began <= wanted {
            let (cells, tenants) = (self.clone(), vec![tenant.clone()]);
            // In a task, since others rely on it even if this request's client leaves.
            let exchange = tokio::spawn(async move {
                *began = clock::now();
                cells.exchange(tenants).await;
                drop(began);
            });
            _ = exchange.await;
        }
    }

    async fn exchange(self: Arc<Self>, tenants: Vec<Arc<str>>) {
        let links = self.view.read().foreign.clone();
        let unlinked = self.view.read().unlinked().cloned().collect();
        let serial = {
            // Held until it is sent, so that counts leave in the order of their numbers.
            let mut shares = self.accounts.shares.lock();
            let counts = self.directory.quotas.used_by(&tenants);
            let serial = shares.tell(clock::now(), &counts);
            let usage = CellUsage { unlinked, ..self.usage(serial, counts) };
            let message = ToRouter::Cell(ToCell::Usage(usage.into()));
            if let Ok(frame) = Frame::new(&message) {
                links.iter().for_each(|link| _ = link.sender.send_frame(&frame));
            }
            serial
        };
        let answers = async {
            for link in links {
                _ = link.acknowledged.subscribe().wait_for(|&it| it >= serial).await;
            }
        };
        _ = timeout(SILENCE, answers).await;
        self.accounts.shares.lock().acknowledge(serial, &tenants);
    }

    fn usage(&self, serial: u64, tenants: Vec<(Arc<str>, Used)>) -> CellUsage {
        let (cell, router) = (self.me.cell.clone(), self.accounts.router);
        CellUsage { cell, router, serial, tenants, unlinked: Vec::new() }
    }

    pub(crate) async fn keep_telling_minutes(self: Arc<Self>) {
        let (quotas, mut untold) = (&self.directory.quotas, Version::default());
        loop {
            sleep(MINUTE_INTERVAL).await;
            while let Some(news) =
                quotas.with_usage(|it, me| it.page(clock::now(), me, &mut untold))
            {
                // Even those that are silent, since nothing is told twice.
                let links = Vec::from_iter(self.state.lock().dialled.values().flatten().cloned());
                if let Ok(frame) = Frame::new(&ToRouter::Cell(ToCell::Minute(news))) {
                    links.iter().for_each(|link| _ = link.sender.send_frame(&frame));
                }
                yield_now().await;
            }
        }
    }

    pub(crate) fn minutes_from(&self, cell: &str) -> Vec<Replica> {
        let (shares, mut walk) = (&self.accounts.shares, Walk::default());
        std::iter::from_fn(|| shares.lock().minute_in(clock::now(), cell, &mut walk)).collect()
    }

    pub(crate) fn hear_minute(&self, cell: &Arc<str>, replica: Replica) {
        if *cell != self.me.cell {
            self.accounts.shares.lock().hear_minute(clock::now(), cell, replica);
        }
    }

    pub(crate) fn usage_to_pass_on(&self, question: &CellUsage) -> Vec<CellUsage> {
        self.accounts.shares.lock().pass_on(clock::now(), question)
    }

    /// Tells the other cells what has changed. Requests are decided between the pages of accounts.
    pub(crate) async fn keep_sharing_usage(self: Arc<Self>) {
        let shares = &self.accounts.shares;
        loop {
            let mut page = self.accounts_after("");
            while let Some(last) = page.last().cloned() {
                let (own, now) = (self.directory.quotas.used_by(&page), clock::now());
                let due = own.into_iter().filter(|it| shares.lock().is_due(now, &it.0, it.1));
                let due = Vec::from_iter(due.map(|it| it.0));
                if !due.is_empty() {
                    tokio::spawn(self.clone().exchange(due));
                }
                yield_now().await;
                page = self.accounts_after(&last);
            }
            while shares.lock().sweep(clock::now()) {
                yield_now().await;
            }
            self.accounts.urgent.lock().retain(|_, turn| Arc::strong_count(turn) > 1);
            sleep(TICK).await;
        }
    }

    /// The next page of the accounts that are known in this cell or from another.
    fn accounts_after(&self, last: &str) -> Vec<Arc<str>> {
        let own = self.directory.quotas.with_usage(|it, _| it.accounts_after(last, PAGE));
        let mut accounts = BTreeSet::from_iter(own);
        accounts.extend(self.accounts.shares.lock().accounts_after(last).take(PAGE).cloned());
        accounts.into_iter().take(PAGE).collect()
    }

    pub(crate) fn hear_usage(&self, theirs: &CellUsage) {
        if theirs.cell != self.me.cell {
            self.accounts.shares.lock().hear(clock::now(), theirs);
        }
    }

    pub(crate) fn trade_usage(&self, theirs: &CellUsage) -> CellUsage {
        self.hear_usage(theirs);
        self.usage_of(&Vec::from_iter(theirs.tenants.iter().map(|it| it.0.clone())))
    }

    /// For a router that has just linked. It hears of any further tenants within a second.
    pub(crate) fn all_usage(&self) -> CellUsage {
        let after =
            |last: &str| self.directory.quotas.with_usage(|it, _| it.accounts_after(last, PAGE));
        let pages = std::iter::successors(Some(after("")), |page| Some(after(page.last()?)));
        self.usage_of(&Vec::from_iter(pages.flatten().take(MOST_TENANTS)))
    }

    fn usage_of(&self, tenants: &[Arc<str>]) -> CellUsage {
        let mut shares = self.accounts.shares.lock();
        let counts = self.directory.quotas.used_by(tenants);
        self.usage(shares.reply(&counts), counts)
    }
}
