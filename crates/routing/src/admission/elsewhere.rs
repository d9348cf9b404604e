//! The other routers' traffic. A tenant may use one router or all, and has the same share either way.

use std::time::Duration;

use foldhash::HashMap;

use super::{Door, State};
use quillpath_core::wire::Traffic;
use quillpath_core::{TenantTag, Time};

/// A report names only so many of the busiest tenants.
const MOST_TENANTS: usize = 1024;
/// A request counts as short of memory for this long after it has looked in vain. So room is kept
/// for the next like it too.
const AWAITED_FOR: Duration = Duration::from_secs(1);

/// The sum of their reports, as far as the line goes by it.
#[derive(Default)]
pub(super) struct Elsewhere {
    routers: u16,
    pub usage: HashMap<TenantTag, f32>,
    pub new_work: f32,
    pub held: [f32; 2],
    pub is_shedding: bool,
}

impl Elsewhere {
    /// Usage is the mean of all routers', so that a worker can compare it with that from a router
    /// which hears no other.
    pub fn mean(&self, sum: f32) -> f32 {
        sum / f32::from(1 + self.routers)
    }
}

impl Door {
    /// How often routers exchange their [traffic](Self::traffic).
    pub const TELLING: Duration = Duration::from_millis(200);

    /// This router's own.
    pub fn traffic(&self, now: Time) -> Traffic {
        let mut traffic = self.at(now, |State { line, holdings, awaited, .. }| {
            awaited.retain(|_, &mut (_, looked)| now - looked < AWAITED_FOR);
            let awaited_blocks = 2 * awaited.values().map(|it| it.0).sum::<u64>() + u64::from(line.is_overloaded(now, false));
            Traffic { ages: holdings.ages(now), awaited_blocks, ..line.traffic(now) }
        });
        keep_busiest(&mut traffic.usage, |&usage| usage);
        keep_busiest(&mut traffic.ages, |ages| ages[0]);
        traffic
    }

    /// One router's equal part of something that all share.
    pub fn per_router(&self, whole: f32) -> f32 {
        self.0.lock().line.elsewhere.mean(whole)
    }

    /// Takes the latest report of each other router that is still heard.
    pub fn hear<'a>(&self, reports: impl Iterator<Item = &'a Traffic>) {
        let (mut sum, mut awaited) = (Elsewhere::default(), 0_u64);
        let mut ages = HashMap::<_, [f32; 2]>::default();
        let add = |sum: &mut [f32; 2], more: [f32; 2]| *sum = [sum[0] + more[0], sum[1] + more[1]];
        for report in reports.filter(|it| it.is_plausible()) {
            sum.routers += 1;
            sum.is_shedding |= report.awaited_blocks & 1 == 1;
            sum.new_work += report.new_work;
            add(&mut sum.held, report.held);
            report.usage.iter().for_each(|it| *sum.usage.entry(it.0).or_default() += it.1);
            report.ages.iter().for_each(|it| add(ages.entry(it.0).or_default(), it.1));
            awaited = awaited.saturating_add(report.awaited_blocks / 2);
        }
        let state = &mut *self.0.lock();
        state.line.hear(sum);
        state.holdings.hear(ages);
        state.awaited_elsewhere = awaited;
    }
}

fn keep_busiest<T>(tenants: &mut Vec<(TenantTag, T)>, measure: impl Fn(&T) -> f32) {
    if tenants.len() > MOST_TENANTS {
        tenants
            .select_nth_unstable_by(MOST_TENANTS, |a, b| measure(&b.1).total_cmp(&measure(&a.1)));
        tenants.truncate(MOST_TENANTS);
    }
}
