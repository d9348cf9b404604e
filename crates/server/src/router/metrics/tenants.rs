//! Each tenant's requests, and its share of the fleet.

use std::sync::Arc;

use foldhash::HashMap;
use quillpath_core::model::ModelSpec;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Capacity, Requests, Shares, Tokens};

/// Without a tenants file any key makes a tenant. Each sample keeps only so many, the heaviest.
pub(super) const MAX_TENANTS: usize = 4096;
/// The seconds over which a share is averaged: briefly, so that a newcomer shows at once, and for
/// long, so that a tenant of rare and heavy requests shows between them.
const MEMORIES_S: [f32; 2] = [5.0, 60.0];

/// What one tenant does. The counts are since the router started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TenantTraffic {
    pub name: String,
    pub requests_per_second: f32,
    pub refused_per_second: f32,
    pub open_requests: u64,
    /// Compute time that waits at workers. It is known only for the cluster as a whole.
    pub queued_seconds: f32,
    /// Of the fleets of the models that it uses, over the last few seconds.
    pub share: Shares,
    pub share_last_minute: Shares,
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
        self.open_requests += other.open_requests;
        self.share += other.share;
        self.share_last_minute += other.share_last_minute;
        self.requests += other.requests;
        self.prompt_tokens += other.prompt_tokens;
        self.slowest_first_token_seconds =
            self.slowest_first_token_seconds.max(other.slowest_first_token_seconds);
    }
}

/// So many of the heaviest tenants, heaviest first, and then up to a third as many of the others
/// that are refused most. A tenant that is always refused uses nothing.
pub fn notable(mut tenants: Vec<TenantTraffic>, count: usize) -> Vec<TenantTraffic> {
    tenants.sort_by(|a, b| b.weight().total_cmp(&a.weight()).then_with(|| a.name.cmp(&b.name)));
    let mut others = tenants.split_off(count.min(tenants.len()));
    others.retain(|tenant| tenant.refused_per_second >= 0.05);
    others.sort_by(|a, b| b.refused_per_second.total_cmp(&a.refused_per_second));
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

#[derive(Default)]
pub(super) struct Account {
    /// Its name is left empty.
    pub traffic: TenantTraffic,
    sampled: Requests,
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

    fn sample(&mut self, seconds: f32, kept: [f32; 2], capacity: &impl Fn(&str) -> Capacity) {
        let (traffic, mut share) = (&mut self.traffic, Shares::default());
        for Use { model, open_requests, open_tokens, tokens } in &mut self.uses {
            let capacity = capacity(&model.name);
            share += capacity.of_work(&std::mem::take(tokens), seconds);
            share += capacity.of_open(*open_requests, *open_tokens);
        }
        self.uses.retain(|it| it.open_requests > 0);
        traffic.open_requests = self.uses.iter().map(|it| it.open_requests).sum();
        for (mean, kept) in
            [&mut traffic.share, &mut traffic.share_last_minute].into_iter().zip(kept)
        {
            *mean = mean.times(kept);
            *mean += share.times(1.0 - kept);
        }
        let (now, before) =
            (traffic.requests, std::mem::replace(&mut self.sampled, traffic.requests));
        for (mean, count) in [
            (&mut traffic.requests_per_second, now.total() - before.total()),
            (&mut traffic.refused_per_second, now.refused() - before.refused()),
        ] {
            *mean = kept[0] * *mean + (1.0 - kept[0]) * count as f32 / seconds;
        }
    }
}

/// By name, since a name's generations would otherwise export the same series twice.
#[derive(Default)]
pub(super) struct Accounts(HashMap<String, Account>);

impl Accounts {
    pub fn of(&mut self, name: &str) -> &mut Account {
        if !self.0.contains_key(name) {
            self.0.insert(name.to_owned(), Account::default());
        }
        self.0.get_mut(name).expect("it was just inserted")
    }

    pub fn sample(&mut self, seconds: f32, capacity: impl Fn(&str) -> Capacity) {
        let kept = MEMORIES_S.map(|memory| (-seconds / memory).exp());
        self.0.values_mut().for_each(|account| account.sample(seconds, kept, &capacity));
        if self.0.len() > MAX_TENANTS {
            let mut weights: Vec<_> = self.0.values().map(|it| it.traffic.weight()).collect();
            let mut excess = weights.len() - MAX_TENANTS;
            let cut = *weights.select_nth_unstable_by(excess - 1, f32::total_cmp).1;
            self.0.retain(|_, it| {
                let is_dropped = excess > 0 && it.uses.is_empty() && it.traffic.weight() <= cut;
                excess -= usize::from(is_dropped);
                !is_dropped
            });
        }
    }

    pub fn all(&self) -> Vec<TenantTraffic> {
        let named =
            |(name, it): (&String, &Account)| TenantTraffic { name: name.clone(), ..it.traffic };
        self.0.iter().map(named).collect()
    }
}
