//! Which tenants take more than their share of an overloaded fleet.

use foldhash::HashMap;

use super::overload::{Fleet, Overload};
use crate::wire::Load;
use crate::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Hint, Tenant, TenantTag, Time};

/// Use is averaged over about this long: several cold prompts' worth even for a small tenant.
const MEMORY_S: f32 = 5.0;
/// The part of the fleet that is shared out. The rest is the slack that keeps those within their
/// share from queueing, and goes to the others whenever it is free.
const SHARED_OUT: f32 = 0.5;
/// The longest jobs fit in only this part of a share, and shorter ones in more, so a tenant loses
/// its misses before its hits.
const FOR_LONGEST_JOBS: f32 = 0.7;
const LONGEST_JOB_TOKENS: f32 = 32_768.0;
/// A tenant is held to its share only if it asks for this part of what the heaviest does, so the
/// slack is at the cost of whoever causes the overload. If the others would still overload the
/// fleet, so are those that ask for so many shares.
const NEAR_HEAVIEST: f32 = 0.75;
const MANY_SHARES: f32 = 3.0;
/// Short jobs are held back only if they alone ask for this part of the fleet, since they pass long
/// ones anyway...
const CROWDED: f32 = 0.9;
/// ...and only for a tenant that asks for this part. When many tenants overload the fleet together,
/// refusing hits to make room for misses would only answer fewer requests.
const HOG: f32 = 0.2;
/// A fleet that has grown by this factor is judged afresh.
const REGROWTH: f32 = 1.5;
/// Tenants past this many count as using nothing until others fade.
const MAX_TENANTS: usize = 65_536;
/// About so many refused chunks are remembered.
const REFUSED_CHUNKS: usize = 1 << 16;

/// In parts of the fleet's compute.
#[derive(Default)]
struct Usage {
    asked: f32,
    asked_in_short_jobs: f32,
    within_share: f32,
}

/// What applies while there is not enough for all.
#[derive(Clone, Copy)]
struct Rationing {
    /// The rate that a tenant is due.
    level: f32,
    /// Only tenants that ask for this much are held to it.
    heavy: f32,
    /// Only those that ask for this much are held to it with their short jobs too.
    hog: f32,
    culprit: TenantTag,
}

/// One job's place in an overload. The default stands for none.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// The tenant that asks for the most.
    pub culprit: Option<TenantTag>,
    /// The job's tenant is among those that cause the overload.
    pub is_heavy: bool,
    pub over_share: bool,
}

/// Max-min fairness: under overload every tenant is due the same rate, and what small ones leave
/// unused is divided among the rest.
#[derive(Default)]
pub struct Shares {
    overload: Overload,
    usage: HashMap<Tenant, Usage>,
    /// A hash table in which the newest mark wins. It is empty until the first refusal.
    refused: Vec<Option<Hint>>,
    ticked: Time,
    /// The fleet's, in tokens a second.
    pace: f32,
    /// The lowest since it was last judged afresh.
    least_pace: f32,
    rationing: Option<Rationing>,
}

impl Shares {
    /// How a job with `tokens` to compute is to be treated.
    pub fn standing(&self, tenant: &Tenant, tokens: u32) -> Standing {
        let Some(Rationing { level, heavy, hog, culprit }) = self.rationing else {
            return Standing::default();
        };
        let usage = self.usage.get(tenant).filter(|usage| usage.asked >= heavy);
        let length = (tokens as f32 / LONGEST_JOB_TOKENS).min(1.0).sqrt();
        let over_share = usage.is_some_and(|usage| {
            (tokens >= Load::SHORT_TOKENS || usage.asked >= hog)
                && usage.within_share > level * (1.0 - length * (1.0 - FOR_LONGEST_JOBS))
        });
        Standing { culprit: Some(culprit), is_heavy: usage.is_some(), over_share }
    }

    /// Notes a job that was placed.
    pub fn charge(&mut self, tenant: &Tenant, tokens: u32, over_share: bool) {
        self.note(tenant, tokens, true, over_share);
    }

    /// Notes a refused job, which has `tokens` to compute at the end of `keys`. A cold prefix that
    /// is refused comes back with each of its requests, so it counts only the first time.
    pub fn charge_refused(&mut self, tenant: &Tenant, keys: &[BlockKey], mut tokens: u32) {
        self.refused.resize(REFUSED_CHUNKS, None);
        let first = keys.len().saturating_sub(tokens as usize / BLOCK_TOKENS) / CHUNK_BLOCKS;
        for mark in BlockKey::marks(keys).skip(first) {
            if self.refused[mark.0 as usize % REFUSED_CHUNKS].replace(mark) == Some(mark) {
                tokens = tokens.saturating_sub((CHUNK_BLOCKS * BLOCK_TOKENS) as u32);
            }
        }
        self.note(tenant, tokens, false, true);
    }

    fn note(&mut self, tenant: &Tenant, tokens: u32, is_placed: bool, over_share: bool) {
        if self.pace == 0.0 {
            return;
        }
        let work = tokens as f32 / self.pace;
        self.overload.ask(work, is_placed);
        if self.usage.len() < MAX_TENANTS || self.usage.contains_key(tenant) {
            let usage = self.usage.entry(tenant.clone()).or_default();
            let rate = work / MEMORY_S;
            usage.asked += rate;
            usage.asked_in_short_jobs += if tokens < Load::SHORT_TOKENS { rate } else { 0.0 };
            usage.within_share += if over_share { 0.0 } else { rate };
        }
    }

    /// Notes that a job was refused, or must wait long.
    pub fn press(&mut self, now: Time) {
        self.overload.press(now);
    }

    pub fn tick(&mut self, now: Time, fleet: Fleet) {
        let elapsed = (now - self.ticked).as_secs_f32();
        (self.ticked, self.pace) = (self.ticked.max(now), fleet.pace);
        self.least_pace = self.least_pace.min(fleet.pace);
        if fleet.pace == 0.0 {
            return;
        }
        // To a router that is cut off from most workers, every tenant looks huge and every prompt
        // cold. That must not be held against them once the workers are back.
        if fleet.pace > REGROWTH * self.least_pace {
            (self.overload, self.usage) = Default::default();
            self.least_pace = fleet.pace;
        }
        let was_overloaded = self.overload.is_on();
        self.overload.tick(now, elapsed, fleet);
        let is_over = was_overloaded && !self.overload.is_on();
        let keep = if is_over { 0.0 } else { (-elapsed / MEMORY_S).exp() };
        self.usage.retain(|_, usage| {
            (usage.asked, usage.within_share) = (usage.asked * keep, usage.within_share * keep);
            usage.asked_in_short_jobs *= keep;
            usage.asked * fleet.pace >= 1.0
        });
        self.rationing = self.overload.is_on().then(|| self.ration()).flatten();
    }

    fn ration(&self) -> Option<Rationing> {
        let part = self.overload.part();
        // One burst on an idle fleet is soon worked off.
        if self.usage.values().map(|usage| usage.asked).sum::<f32>() <= part {
            return None;
        }
        let mut rates: Vec<_> = self.usage.iter().map(|(tenant, it)| (it.asked, tenant)).collect();
        rates.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(b.1)));
        let mut left = SHARED_OUT * part;
        let level =
            rates.iter().zip((1..=rates.len()).rev()).find_map(|(&(rate, _), sharers)| {
                let level = left / sharers as f32;
                left -= rate;
                (rate > level).then_some(level)
            })?;
        let &(heaviest, culprit) = rates.last()?;
        let heavy = NEAR_HEAVIEST * heaviest;
        let rest: f32 = rates.iter().map(|&(rate, _)| rate).filter(|&rate| rate < heavy).sum();
        let heavy = if rest <= part { heavy } else { heavy.min(MANY_SHARES * level) };
        let short: f32 = self.usage.values().map(|usage| usage.asked_in_short_jobs).sum();
        let hog = if short >= CROWDED * part { HOG * part } else { f32::INFINITY };
        Some(Rationing { level, heavy, hog, culprit: culprit.tag() })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::wire::Paces;

    const PACE: f32 = 15_000.0;

    fn tick(shares: &mut Shares, now: &mut Time, is_pressed: bool) {
        *now += Duration::from_millis(100);
        if is_pressed {
            shares.press(*now);
        }
        let mut fleet = Fleet::default();
        fleet.add(&Load { paces: Paces::stand_in(1.0), ..Load::default() });
        shares.tick(*now, fleet);
    }

    #[test]
    fn only_the_excess_of_a_large_tenant_is_marked_and_only_under_pressure() {
        let tenants = [(Tenant::new("small"), 1), (Tenant::new("large"), 8)];
        let (mut shares, mut now) = (Shares::default(), Time::ZERO);
        // The percentage of each tenant's jobs that were marked. They ask for 0.25 and 2 fleets.
        let mut run = |seconds, is_pressed| {
            let mut marked = [0, 0];
            for _ in 0..seconds * 10 {
                tick(&mut shares, &mut now, is_pressed);
                for ((tenant, jobs), marked) in tenants.iter().zip(&mut marked) {
                    for _ in 0..*jobs {
                        let over_share = shares.standing(tenant, PACE as u32 / 40).over_share;
                        shares.charge(tenant, PACE as u32 / 40, over_share);
                        *marked += u32::from(over_share);
                    }
                }
            }
            [marked[0] * 10 / seconds, marked[1] * 10 / 8 / seconds]
        };
        assert_eq!(run(30, false), [0, 0]);
        assert!(matches!(run(300, true), [0, 86..=89]));
        run(6, false);
        assert_eq!(run(30, false), [0, 0]);
    }

    #[test]
    fn a_burst_of_cold_prompts_costs_a_tenant_no_hits() {
        for (hits, cold_s, holds_cold) in [(100, 4, false), (900, 4, true), (100, 20, true)] {
            let (mut shares, mut now, tenant) = (Shares::default(), Time::ZERO, Tenant::new("a"));
            for step in 0..200 {
                tick(&mut shares, &mut now, true);
                assert!(!shares.standing(&tenant, hits).over_share);
                shares.charge(&tenant, hits, false);
                match step {
                    150 => shares.charge(&tenant, cold_s * PACE as u32, false),
                    151 => assert_eq!(shares.standing(&tenant, 30_000).over_share, holds_cold),
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn what_was_asked_while_most_workers_were_out_of_reach_is_forgotten() {
        let (quiet, flooder) = (Tenant::new("quiet"), Tenant::new("flooder"));
        let (mut shares, mut now) = (Shares::default(), Time::ZERO);
        let mut step = |shares: &mut Shares, workers, tenant, tokens| {
            now += Duration::from_millis(100);
            let mut fleet = Fleet::default();
            (0..workers)
                .for_each(|_| fleet.add(&Load { paces: Paces::stand_in(1.0), ..Load::default() }));
            shares.press(now);
            shares.tick(now, fleet);
            shares.charge(tenant, tokens, false);
        };
        (0..50).for_each(|_| step(&mut shares, 2, &quiet, 30_000));
        assert!(shares.standing(&quiet, 400).is_heavy);
        (0..20).for_each(|_| step(&mut shares, 20, &flooder, 150_000));
        assert!(shares.standing(&flooder, 30_000).over_share);
        assert!(!shares.standing(&quiet, 400).is_heavy);
    }

    #[test]
    fn refusals_of_one_cold_prefix_are_no_flood_but_those_of_many_are() {
        for is_repeated in [true, false] {
            let (mut shares, mut now, tenant) = (Shares::default(), Time::ZERO, Tenant::new("a"));
            for request in 0..100 {
                tick(&mut shares, &mut now, true);
                let first = if is_repeated { 0 } else { request * 1024 };
                let keys = (first..first + 1024_u128).map(|it| BlockKey(it.to_le_bytes()));
                shares.charge_refused(&tenant, &keys.collect::<Vec<_>>(), 16_384);
            }
            assert_eq!(shares.standing(&tenant, 0).culprit, (!is_repeated).then(|| tenant.tag()));
        }
    }
}
