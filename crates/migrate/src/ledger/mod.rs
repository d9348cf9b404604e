//! `ledger.json` as any earlier release wrote it, and what that is in today's format.
//!
//! The types here are private copies, which no change to a node's types may touch. Purges, floors,
//! ids and the nonce pass bit for bit, since blocks' keys and engines' salts follow from them.

mod books;
mod members;
mod models;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use quillpath_core::ledger::Ledger;
use quillpath_core::stamp::ClusterId;
use quillpath_core::{Generation, Owner, TenantTag};
use quillpath_node::ledger::unix_time;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::books::{Book, Claims, CountedTenure, HoldersBook, Nonce, Shards};
pub use self::members::disk_first_opened_at;
use self::members::{History, Members};
use self::models::{Model, Shares};
use crate::Advice;

/// A hash of a cluster secret, by which earlier releases knew a cluster.
pub type Mark = u64;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Saved {
    /// That of the secret under which it was written. Releases before 92908b1b wrote none.
    #[serde(rename = "cluster")]
    pub mark: Option<Mark>,
    /// From 0.2.0 on.
    facts: Option<BTreeMap<Mark, Book>>,
    /// Release 92908b1b wrote this in place of `facts`.
    books: BTreeMap<Mark, HoldersBook>,
    /// Releases 4998ff3 and 9bb35fe wrote this.
    tenants: Option<BTreeMap<String, CountedTenure>>,
    models: BTreeMap<String, Model>,
    shares: BTreeMap<String, Shares>,
    members: Members,
    histories: BTreeMap<u64, History>,
}

/// A bridge's `claims.json`.
#[derive(Default, Deserialize)]
pub struct BridgeClaims {
    claims: Claims,
}

impl BridgeClaims {
    pub fn advise(&self, advice: &mut Advice) {
        advise_owners(&self.claims, advice);
    }
}

#[derive(Serialize)]
struct Today {
    cluster: ClusterId,
    book: Value,
    models: BTreeMap<String, Model>,
    members: Value,
    shares: BTreeMap<String, Shares>,
}

impl Saved {
    /// Whether it is from before 0.2.0, whose tenants had no ids.
    pub fn lacks_ids(&self) -> bool {
        self.facts.is_none()
    }

    /// The seeds of the caches that release 92908b1b had in use.
    pub fn seeds(&self) -> Vec<(Owner, u64)> {
        let owner = |tag, it| Owner { tag: TenantTag(tag), generation: Generation(it) };
        let caches = self.books.values().flat_map(HoldersBook::caches);
        caches.map(|(tag, generation, seed)| (owner(tag, generation), seed)).collect()
    }

    /// The same facts for a `cluster` whose secret has this mark.
    pub fn today(self, cluster: ClusterId, mark: Mark, advice: &mut Advice) -> Result<Ledger> {
        let lacks_ids = self.lacks_ids();
        let Self { mut models, mut shares, members, histories, .. } = self;
        let mut books = self.facts.unwrap_or_default();
        books.extend(self.books.iter().map(|(&mark, old)| (mark, old.book())));
        books.extend(self.tenants.map(|old| (mark, Book::of_counted(&old))));
        books.values().for_each(|it| advise_owners(&it.claims, advice));

        for (name, model) in &mut models {
            for (version, share) in std::mem::take(&mut model.shares) {
                let kept = shares.entry(name.clone()).or_default().entry(version);
                kept.and_modify(|it| *it = share.clone().max(it.clone())).or_insert(share);
            }
            advise_window(name, &model.settle_window(), advice);
        }
        // No node believed the definitions of another secret.
        models.retain(|_, _| self.mark.is_none_or(|it| it == mark));

        let mut own = books.remove(&mark).unwrap_or_default();
        if lacks_ids || books.values().any(|it| it.nonce.is_some()) {
            // A cluster has begun, though not with a nonce for this secret. An older one wins.
            let drawn_at = unix_time().as_millis() as u64;
            own.nonce.get_or_insert(Nonce { drawn_at, random: fastrand::u64(..) });
        }
        let book = fold(&own, &books);
        let today = Today { cluster, book, models, members: members.today(&histories), shares };
        // Not by way of a `Value`, which cannot hold the 128 bits of lots.
        Ok(serde_json::from_str(&serde_json::to_string(&today)?)?)
    }
}

/// One book, with the removals of every secret and the purges of the one in force. Other secrets'
/// purges would end caches that are in use, so they count only if the cluster goes back to theirs.
fn fold(own: &Book, others: &BTreeMap<Mark, Book>) -> Value {
    let mut names =
        BTreeMap::from_iter(own.names().map(|(tag, it)| (tag, (it.clone(), Vec::<Mark>::new()))));
    for (mark, book) in others {
        for (tag, old) in book.names() {
            let (name, purged_under) = names.entry(tag).or_default();
            name.closed.extend(&old.closed);
            purged_under.extend((!old.purges.is_empty() || old.floor > name.floor).then_some(mark));
        }
    }
    let mut tenures = Shards::new();
    for (tag, (it, purged_under)) in names.into_iter().filter(|it| it.1 != <_>::default()) {
        let tenure = json!({"purges": it.purges, "closed_below": 0, "barred": it.closed,
            "floor": it.floor, "purged_under": purged_under});
        tenures.entry(tag as u8).or_default().insert(tag, tenure);
    }
    json!({
        "tenures": tenures,
        "has_purge": own.has_purge || others.values().any(|it| it.has_purge),
        "has_earlier_caches": own.has_earlier_caches,
        "nonce": own.nonce,
        "keyless_id": own.keyless_id,
    })
}

fn advise_owners(claims: &Claims, advice: &mut Advice) {
    for (weights, tenants) in claims {
        let Some(weights) = weights.strip_prefix("weights ") else { continue };
        for tenant in tenants {
            let listed = tenant.rsplit_once(' ').filter(|it| it.1.parse::<u64>().is_ok());
            let flags = match listed {
                Some((name, _)) => format!("{name} --tenant-id ID` (see `quillpath tenant list`)"),
                None => format!("{tenant}`"),
            };
            advice.insert(format!(
                "An engine of {weights:?} that cannot keep tenants apart has served one. For that \
                 tenant to go on hitting its cache, give its bridge `--engine-owner {flags}, or \
                 give `up` that tenant's key as `--engine-owner KEY`."
            ));
        }
    }
}

fn advise_window(model: &str, windows: &BTreeSet<u64>, advice: &mut Advice) {
    if let Some((least, most)) = windows.first().zip(windows.last()).filter(|it| it.0 != it.1) {
        advice.insert(format!(
            "Engines of {model:?} with a window of under {most} tokens will be turned away. To \
             keep them, give the routers or `up` `--window {model}={least}`."
        ));
    }
}
