//! Tenants' limits across cells.
//!
//! Routers tell those of other cells what their own cell has used, and get those cells' counts in
//! return. What is left of a limit is leased out equally: a cell may run ahead of the count that all
//! others have acknowledged by its part of the rest. So no two cells spend the same room, and each
//! exchange renews the lease.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::quota::{Limits, Measure, Used};
use quillpath_core::wire::{CellUsage, Incarnation};

/// A count that has not changed is told again this often.
const REFRESH: Duration = Duration::from_secs(1);
/// After this long its router is out of reach, and its open requests count no more.
const STALE: Duration = Duration::from_secs(3);
const WINDOW: Duration = Duration::from_secs(61);

#[derive(Default)]
pub struct Shares {
    serial: u64,
    tenants: HashMap<Arc<str>, Account>,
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
    pub fn hear(&mut self, now: Time, CellUsage { cell, router, serial, tenants }: &CellUsage) {
        for (tenant, used) in tenants {
            let heard = &mut self.tenants.entry(tenant.clone()).or_default().heard;
            if heard.iter().all(|it| it.router != *router || it.serial < *serial) {
                heard
                    .retain(|it| it.router != *router && (it.cell != *cell || now - it.at < STALE));
                let (cell, router, serial, used) = (cell.clone(), *router, *serial, *used);
                let place = heard.partition_point(|it| it.cell < cell);
                heard.insert(place, Heard { cell, router, serial, at: now, used });
            }
        }
    }

    /// What the other cells have used. Of one cell's routers, the one that says most is believed.
    pub fn elsewhere(&self, now: Time, tenant: &str) -> Used {
        let heard = self.tenants.get(tenant).map_or(&[][..], |it| &it.heard);
        let current = |&Heard { at, mut used, .. }: &Heard| {
            used[Measure::OpenRequests as usize] *= u32::from(now - at < STALE);
            used
        };
        let cells = heard.chunk_by(|a, b| a.cell == b.cell);
        let cells =
            cells.filter_map(|it| it.iter().map(current).reduce(|a, b| each(a, b, u32::max)));
        cells.fold(Used::default(), |a, b| each(a, b, u32::saturating_add))
    }

    /// Whether this cell, one of so many `cells`, may bring its count to `own` without asking.
    pub fn covers(&self, now: Time, tenant: &str, limits: Limits, own: Used, cells: u32) -> bool {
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

    /// The tenants that the others should hear of now, given all that this cell has used.
    pub fn due(&mut self, now: Time, mut own: HashMap<Arc<str>, Used>) -> Vec<Arc<str>> {
        let mut due = Vec::new();
        self.tenants.retain(|tenant, account| {
            let (used, told) = (own.remove(tenant).unwrap_or_default(), account.last_told());
            if used != told || used != Used::default() && now - account.told_at >= REFRESH {
                due.push(tenant.clone());
            }
            account.heard.retain(|it| now - it.at < WINDOW);
            told != Used::default() || !account.heard.is_empty() || !account.under_way.is_empty()
        });
        due.extend(own.into_iter().filter(|it| it.1 != Used::default()).map(|it| it.0));
        due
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
