//! Each tenant's requests, and its share of the fleet.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use quillpath_core::model::ModelSpec;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Capacity, RECENT_SAMPLES, Requests, Shares, Tokens};

/// Without a tenants file any key makes a tenant. Each sample keeps only so many, the heaviest.
pub(super) const MAX_TENANTS: usize = 4096;
/// The longer window, in which a tenant of rare and heavy requests shows between them.
pub(super) const MINUTE_SAMPLES: usize = 60;

/// What one tenant does. Rates are over the last ten seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TenantTraffic {
    pub name: String,
    pub requests_per_second: f32,
    pub refused_per_second: f32,
    #[serde(default)]
    pub cancelled_per_second: f32,
    pub open_requests: u64,
    /// Compute time that waits at workers. It is known only for the cluster as a whole.
    pub queued_seconds: f32,
    /// Of the fleets of the models that it uses, over the last ten seconds.
    pub share: Shares,
    pub share_last_minute: Shares,
    /// In the last ten seconds.
    #[serde(default)]
    pub recent_prompt_tokens: Tokens,
    /// About so many of those were computed because they had been evicted.
    #[serde(default)]
    pub recent_evicted_tokens: u64,
    /// Computed besides those, for requests whose clients left before a first token.
    #[serde(default)]
    pub recent_abandoned_tokens: u64,
    /// The rest are since the router started.
    #[serde(default)]
    pub abandoned_tokens: u64,
    pub requests: Requests,
    pub prompt_tokens: Tokens,
    pub slowest_first_token_seconds: f32,
}

impl TenantTraffic {
    pub fn weight(&self) -> f32 {
        self.share.dominant().1.max(self.share_last_minute.dominant().1)
    }

    /// Adds what another router has seen of the same tenant.
    pub fn join(&mut self, other: &Self) {
        self.requests_per_second += other.requests_per_second;
        self.refused_per_second += other.refused_per_second;
        self.cancelled_per_second += other.cancelled_per_second;
        self.open_requests += other.open_requests;
        self.share += other.share;
        self.share_last_minute += other.share_last_minute;
        self.recent_prompt_tokens += other.recent_prompt_tokens;
        self.recent_evicted_tokens += other.recent_evicted_tokens;
        self.recent_abandoned_tokens += other.recent_abandoned_tokens;
        self.add(&Totals {
            abandoned_tokens: other.abandoned_tokens,
            requests: other.requests,
            prompt_tokens: other.prompt_tokens,
            slowest_first_token_seconds: other.slowest_first_token_seconds,
        });
    }

    fn add(&mut self, totals: &Totals) {
        self.requests += totals.requests;
        self.prompt_tokens += totals.prompt_tokens;
        self.abandoned_tokens += totals.abandoned_tokens;
        self.slowest_first_token_seconds =
            self.slowest_first_token_seconds.max(totals.slowest_first_token_seconds);
    }
}

/// The tenant that cancels most requests, if any does.
pub fn hastiest(tenants: &[TenantTraffic]) -> Option<&TenantTraffic> {
    let cancelling = tenants.iter().filter(|it| it.cancelled_per_second > 0.0);
    cancelling.max_by(|a, b| a.cancelled_per_second.total_cmp(&b.cancelled_per_second))
}

/// So many of the heaviest tenants, heaviest first, and then up to a third as many of the others
/// that cancel or are refused most. Such a tenant may use nothing.
pub fn notable(mut tenants: Vec<TenantTraffic>, count: usize) -> Vec<TenantTraffic> {
    tenants.sort_by(|a, b| b.weight().total_cmp(&a.weight()).then_with(|| a.name.cmp(&b.name)));
    let hasty = hastiest(&tenants).map(|it| it.name.clone());
    let is_hasty = |tenant: &TenantTraffic| hasty.as_ref() == Some(&tenant.name);
    let mut others = tenants.split_off(count.min(tenants.len()));
    others.retain(|tenant| tenant.refused_per_second > 0.0 || is_hasty(tenant));
    others.sort_by(|a, b| b.refused_per_second.total_cmp(&a.refused_per_second));
    others.sort_by_key(|tenant| !is_hasty(tenant));
    tenants.extend(others.into_iter().take(count / 3));
    tenants
}

/// One tenant's use of one model.
pub(super) struct Use {
    model: Arc<ModelSpec>,
    pub open_requests: u64,
    pub open_tokens: u64,
    /// Since the last sample.
    pub tokens: Tokens,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub requests: Requests,
    pub abandoned_tokens: u64,
    pub prompt_tokens: Tokens,
    pub slowest_first_token_seconds: f32,
}

#[derive(Default)]
pub(super) struct Account {
    /// Since the last sample.
    pub totals: Totals,
    uses: SmallVec<[Use; 1]>,
}

impl Account {
    pub fn of(&mut self, model: &Arc<ModelSpec>) -> &mut Use {
        let at = self.uses.iter().position(|it| it.model.name == model.name).unwrap_or_else(|| {
            let (open_requests, open_tokens, tokens) = Default::default();
            self.uses.push(Use { model: model.clone(), open_requests, open_tokens, tokens });
            self.uses.len() - 1
        });
        &mut self.uses[at]
    }
}

/// What a tenant did between two samples.
pub(super) struct Activity {
    name: Arc<str>,
    totals: Totals,
    share: Shares,
    open_requests: u64,
}

/// The active tenants, which requests update. They are by name, since a name's generations would
/// otherwise export the same series twice.
#[derive(Default)]
pub(super) struct Accounts(HashMap<Arc<str>, Account>);

impl Accounts {
    pub fn of(&mut self, name: &str) -> &mut Account {
        if !self.0.contains_key(name) {
            self.0.insert(name.into(), Account::default());
        }
        self.0.get_mut(name).expect("it was just inserted")
    }

    /// Takes what has happened in the `seconds` since the last sample.
    pub fn sample(&mut self, seconds: f32, capacity: impl Fn(&str) -> Capacity) -> Vec<Activity> {
        let mut activities = Vec::with_capacity(self.0.len());
        self.0.retain(|name, Account { totals, uses }| {
            if uses.is_empty() && totals.requests.total() == 0 {
                return false;
            }
            let mut share = Shares::default();
            for Use { model, open_requests, open_tokens, tokens } in uses.iter_mut() {
                let capacity = capacity(&model.name);
                share += capacity.of_work(&std::mem::take(tokens), seconds);
                share += capacity.of_open(*open_requests, *open_tokens);
            }
            uses.retain(|it| it.open_requests > 0);
            let open_requests = uses.iter().map(|it| it.open_requests).sum();
            let (name, totals) = (name.clone(), std::mem::take(totals));
            activities.push(Activity { name, totals, share, open_requests });
            true
        });
        activities
    }

    pub fn unsampled(&self) -> HashMap<Arc<str>, Totals> {
        self.0.iter().map(|(name, account)| (name.clone(), account.totals)).collect()
    }
}

/// One sample in which a tenant was active.
struct Second {
    sample: usize,
    /// Its shares, multiplied by the sample's length.
    used: Shares,
    ended: u32,
    refused: u32,
    cancelled: u32,
    abandoned_tokens: u64,
    prompt_tokens: Tokens,
    evicted_tokens: u64,
}

#[derive(Default)]
struct Record {
    /// Its name is left empty.
    traffic: TenantTraffic,
    /// Of the last minute, oldest first.
    seconds: VecDeque<Second>,
}

impl Record {
    /// Sums the two windows that end with the sample `now`, and are so many seconds long.
    fn sum(&mut self, now: usize, [recent_s, minute_s]: [f32; 2]) {
        let expired = self.seconds.partition_point(|it| now - it.sample >= MINUTE_SAMPLES);
        self.seconds.drain(..expired);
        let (mut recent, mut minute) = (Shares::default(), Shares::default());
        let (mut ended, mut refused, mut tokens, mut evicted) = (0, 0, Tokens::default(), 0);
        let (mut cancelled, mut abandoned) = (0, 0);
        for second in &self.seconds {
            minute += second.used;
            if now - second.sample < RECENT_SAMPLES {
                recent += second.used;
                ended += second.ended;
                refused += second.refused;
                cancelled += second.cancelled;
                abandoned += second.abandoned_tokens;
                tokens += second.prompt_tokens;
                evicted += second.evicted_tokens;
            }
        }
        let traffic = &mut self.traffic;
        traffic.share = recent.times(1.0 / recent_s);
        traffic.share_last_minute = minute.times(1.0 / minute_s);
        traffic.requests_per_second = ended as f32 / recent_s;
        traffic.refused_per_second = refused as f32 / recent_s;
        traffic.cancelled_per_second = cancelled as f32 / recent_s;
        traffic.recent_abandoned_tokens = abandoned;
        traffic.recent_prompt_tokens = tokens;
        traffic.recent_evicted_tokens = evicted;
    }
}

/// Every tenant's last minute. It is apart from [`Accounts`], so that no request waits for its sums.
#[derive(Default)]
pub(super) struct Records {
    tenants: HashMap<Arc<str>, Record>,
    samples: usize,
    /// The lengths of the last minute's samples, newest first.
    lengths: VecDeque<f32>,
}

impl Records {
    /// `evicted` has the tokens that each tenant had computed again after an eviction.
    pub fn extend(
        &mut self,
        seconds: f32,
        activities: Vec<Activity>,
        evicted: &HashMap<&str, u64>,
    ) {
        self.samples += 1;
        self.lengths.truncate(MINUTE_SAMPLES - 1);
        self.lengths.push_front(seconds);
        for Activity { name, totals, share, open_requests } in activities {
            let evicted_tokens = evicted.get(&*name).copied().unwrap_or(0);
            let record = self.tenants.entry(name).or_default();
            record.traffic.add(&totals);
            record.traffic.open_requests = open_requests;
            record.seconds.push_back(Second {
                sample: self.samples,
                used: share.times(seconds),
                ended: totals.requests.total() as u32,
                refused: totals.requests.refused() as u32,
                cancelled: totals.requests.cancelled as u32,
                abandoned_tokens: totals.abandoned_tokens,
                prompt_tokens: totals.prompt_tokens,
                evicted_tokens,
            });
        }
        let windows = [RECENT_SAMPLES, MINUTE_SAMPLES].map(|n| self.lengths.iter().take(n).sum());
        self.tenants.values_mut().for_each(|record| record.sum(self.samples, windows));
        self.drop_lightest();
    }

    fn drop_lightest(&mut self) {
        let mut excess = self.tenants.len().saturating_sub(MAX_TENANTS);
        if excess == 0 {
            return;
        }
        let mut weights: Vec<_> = self.tenants.values().map(|it| it.traffic.weight()).collect();
        let cut = *weights.select_nth_unstable_by(excess - 1, f32::total_cmp).1;
        self.tenants.retain(|_, Record { traffic, .. }| {
            let is_dropped = excess > 0 && traffic.open_requests == 0 && traffic.weight() <= cut;
            excess -= usize::from(is_dropped);
            !is_dropped
        });
    }

    /// The windows end with the last sample, and the totals also have what is `unsampled`.
    pub fn all(&self, mut unsampled: HashMap<Arc<str>, Totals>) -> Vec<TenantTraffic> {
        let named = |name: &str, traffic: &TenantTraffic, totals: Totals| {
            let mut traffic = TenantTraffic { name: name.to_owned(), ..*traffic };
            traffic.add(&totals);
            traffic
        };
        let mut all: Vec<_> = (self.tenants.iter())
            .map(|(name, it)| named(name, &it.traffic, unsampled.remove(name).unwrap_or_default()))
            .collect();
        unsampled.retain(|_, totals| totals.requests.total() + totals.prompt_tokens.total() > 0);
        let newcomers = unsampled.into_iter().take(MAX_TENANTS.saturating_sub(all.len()));
        all.extend(newcomers.map(|(name, it)| named(&name, &TenantTraffic::default(), it)));
        all
    }
}
