//! Tenants' limits across cells.
//!
//! Routers tell those of other cells what their own cell has used, and get those cells' counts in
//! return. What is left of a limit is leased out equally: a cell may run ahead of the count that all
//! others have acknowledged by its part of the rest. So no two cells spend the same room, and each
//! exchange renews the lease.
//!
//! Less often they tell when it was used, so that a count expires even if its cell is lost.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::quota::{Arbiter, Limits, Measure, Replica, Scope, Used, Walk};
use quillpath_core::wire::{CellUsage, Incarnation};

/// A count that has not changed is told again this often.
const REFRESH: Duration = Duration::from_secs(1);
/// After this long its router is out of reach, and its open requests count no more.
const STALE: Duration = Duration::from_secs(3);
const WINDOW: Duration = Duration::from_secs(61);

#[derive(Default)]
pub struct Shares {
    serial: u64,
    tenants: BTreeMap<Arc<str>, Account>,
    /// By cell.
    minutes: HashMap<Arc<str>, Arbiter>,
}

#[derive(Default)]
struct Account {
    /// In order of cell.
    heard: Vec<Heard>,
    acknowledged: Used,
    /// The counts that have been sent since, with their serial numbers.
    under_way: VecDeque<(u64, Used)>,
    told_at: Time,
}

struct Heard {
    cell: Arc<str>,
    router: Incarnation,
    serial: u64,
    at: Time,
    used: Used,
    /// The cell's usage whose seconds are known, with all of it that has expired since.
    dated: Used,
}

fn dated(minutes: &mut HashMap<Arc<str>, Arbiter>, now: Time, cell: &str, tenant: &str) -> Used {
    counts(minutes.get_mut(cell).map(|it| it.used(now, tenant)).unwrap_or_default())
}

fn counts(used: [i64; 4]) -> Used {
    used.map(|it| it.clamp(0, u32::MAX.into()) as u32)
}

fn each(a: Used, b: Used, join: fn(u32, u32) -> u32) -> Used {
    std::array::from_fn(|at| join(a[at], b[at]))
}

impl Account {
    fn last_told(&self) -> Used {
        self.under_way.back().map_or(self.acknowledged, |it| it.1)
    }
}

impl Shares {
    pub fn hear(&mut self, now: Time, CellUsage { cell, router, serial, tenants, .. }: &CellUsage) {
        for (tenant, used) in tenants {
            let heard = &mut self.tenants.entry(tenant.clone()).or_default().heard;
            if heard.iter().all(|it| it.router != *router || it.serial < *serial) {
                heard
                    .retain(|it| it.router != *router && (it.cell != *cell || now - it.at < STALE));
                let (cell, router, serial, used) = (cell.clone(), *router, *serial, *used);
                let dated = dated(&mut self.minutes, now, &cell, tenant);
                let place = heard.partition_point(|it| it.cell < cell);
                heard.insert(place, Heard { cell, router, serial, at: now, used, dated });
            }
        }
    }

    /// What this takes back is a refund, which the cell's counts show too. It must not pass for expiry.
    pub fn hear_minute(&mut self, now: Time, cell: &Arc<str>, replica: Replica) {
        let known = |it: &Arc<str>| (it.clone(), dated(&mut self.minutes, now, cell, it));
        let known = Vec::from_iter(replica.tenants().map(known));
        self.minutes.entry(cell.clone()).or_default().take_in(now, replica);
        for (tenant, before) in known {
            let after = dated(&mut self.minutes, now, cell, &tenant);
            let heard = self.tenants.get_mut(&tenant).into_iter().flat_map(|it| &mut it.heard);
            for it in heard.filter(|it| it.cell == *cell) {
                let expired = each(it.dated, before, u32::saturating_sub);
                it.dated = each(after, expired, u32::saturating_add);
            }
        }
    }

    /// The next page of all that a `cell` has told of its last minute.
    pub fn minute_in(&self, now: Time, cell: &str, walk: &mut Walk) -> Option<Replica> {
        self.minutes.get(cell)?.walk(now, walk)
    }

    /// All that cells have told of a tenant's last minute.
    pub fn minute_of(&self, now: Time, tenant: &Arc<str>) -> Vec<Replica> {
        self.minutes.values().flat_map(|it| it.replicas_of(now, tenant)).collect()
    }

    /// What the routers of the cells that the sender of a `question` has no link to have lately said.
    pub fn pass_on(&self, now: Time, question: &CellUsage) -> Vec<CellUsage> {
        let mut told = Vec::new();
        for (tenant, _) in question.tenants.iter().filter(|_| !question.unlinked.is_empty()) {
            let heard = self.tenants.get(tenant).into_iter().flat_map(|it| &it.heard);
            let wanted =
                heard.filter(|it| question.unlinked.contains(&it.cell) && now - it.at < STALE);
            told.extend(wanted.map(|&Heard { ref cell, router, serial, used, .. }| {
                let tenants = vec![(tenant.clone(), used)];
                CellUsage { cell: cell.clone(), router, serial, tenants, unlinked: Vec::new() }
            }));
        }
        told
    }

    /// What the other cells have used. Of one cell's routers, the one that says most is believed.
    pub fn elsewhere(&mut self, now: Time, tenant: &str) -> Used {
        let heard = self.tenants.get(tenant).map_or(&[][..], |it| &it.heard);
        // A day's usage outlasts the counts of it.
        let silent = self.minutes.iter_mut().filter(|it| heard.iter().all(|own| own.cell != *it.0));
        let silent = silent.map(|it| counts(it.1.used(now, tenant)));
        let silent = silent.fold(Used::default(), |a, b| each(a, b, u32::saturating_add));
        let cells = heard.chunk_by(|a, b| a.cell == b.cell).map(|routers| {
            let left = dated(&mut self.minutes, now, &routers[0].cell, tenant);
            let current = |&Heard { at, mut used, dated, .. }: &Heard| {
                used[Measure::OpenRequests as usize] *= u32::from(now - at < STALE);
                let used = each(used, each(dated, left, u32::saturating_sub), u32::saturating_sub);
                // A later count may have been lost while its link was silent.
                if now - at < STALE { used } else { each(used, left, u32::max) }
            };
            routers.iter().map(current).fold(Used::default(), |a, b| each(a, b, u32::max))
        });
        cells.fold(silent, |a, b| each(a, b, u32::saturating_add))
    }

    /// Whether this cell, one of so many `cells`, may bring its count to `own` without asking.
    pub fn covers(
        &mut self,
        now: Time,
        tenant: &str,
        limits: Limits,
        own: Used,
        cells: u32,
    ) -> bool {
        let known = self.tenants.get(tenant).map_or(Used::default(), |account| {
            let under_way = account.under_way.iter();
            under_way.fold(account.acknowledged, |least, it| each(least, it.1, u32::min))
        });
        let spent = each(known, self.elsewhere(now, tenant), u32::saturating_add);
        (0..own.len()).all(|at| {
            let lease = limits.0[at].map(|limit| limit.saturating_sub(spent[at]) / cells);
            lease.is_none_or(|lease| own[at].saturating_sub(known[at]) <= lease)
        })
    }

    /// Frees some of the other cells' usage that has expired. Says whether there may be more.
    pub fn sweep(&mut self, now: Time) -> bool {
        self.minutes.values_mut().any(|it| it.sweep(now))
    }

    /// The accounts that follow one by name, of those that have been told or heard of.
    pub fn accounts_after(&self, account: &str) -> impl Iterator<Item = &Arc<str>> {
        self.tenants.range::<str, _>((Excluded(account), Unbounded)).map(|it| it.0)
    }

    /// Whether the others should hear of a tenant now, given what this cell has `used`.
    pub fn is_due(&mut self, now: Time, tenant: &str, used: Used) -> bool {
        let Some(account) = self.tenants.get_mut(tenant) else { return used != Used::default() };
        let told = account.last_told();
        // People are many and days are long, so those counts are mostly told only as they change.
        let is_repeated = used[Measure::OpenRequests as usize] > 0
            || used != Used::default() && Scope::of(tenant) == Scope::TENANTS_MINUTE;
        let is_due = used != told || is_repeated && now - account.told_at >= REFRESH;
        account.heard.retain(|it| now - it.at < WINDOW);
        if told == Used::default() && account.heard.is_empty() && account.under_way.is_empty() {
            self.tenants.remove(tenant);
        }
        is_due
    }

    /// Numbers counts that go to all other cells, and will be [acknowledged](Self::acknowledge).
    pub fn tell(&mut self, now: Time, counts: &[(Arc<str>, Used)]) -> u64 {
        self.serial += 1;
        for (tenant, used) in counts {
            let account = self.tenants.entry(tenant.clone()).or_default();
            account.under_way.push_back((self.serial, *used));
            account.told_at = now;
        }
        self.serial
    }

    /// Numbers counts that go to one router, which then believes them in place of any higher ones.
    pub fn reply(&mut self, counts: &[(Arc<str>, Used)]) -> u64 {
        self.serial += 1;
        for (tenant, used) in counts {
            let Some(account) = self.tenants.get_mut(tenant) else { continue };
            let told = account.under_way.iter_mut().map(|it| &mut it.1);
            told.chain([&mut account.acknowledged]).for_each(|it| *it = each(*it, *used, u32::min));
        }
        self.serial
    }

    pub fn acknowledge(&mut self, serial: u64, tenants: &[Arc<str>]) {
        for tenant in tenants {
            let Some(account) = self.tenants.get_mut(tenant) else { continue };
            while let Some((_, used)) = account.under_way.pop_front_if(|it| it.0 <= serial) {
                account.acknowledged = used;
            }
        }
    }
}
