//! What a router believes of the ledger that a store brings.
//!
//! Its disk may have come from another cluster, and a store's secret gives no right to command.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use quillpath_core::ledger::{Kind, Ledger, Outline};
use quillpath_core::wire::FromRouter;
use quillpath_core::{TenantTag, Time};
use tracing::warn;

use super::Directory;
use super::members::Node;
use super::purging::Purging;
use quillpath_node::clock;

/// A store that is turned away dials twice a second. After so long it has stopped.
const LAPSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Doubts {
    /// The router began without a list of members, and has nothing to lose yet. A store may then
    /// have the last copy of the ledger, and there is nothing to check that against.
    is_blank: AtomicBool,
    turned_away: Mutex<BTreeMap<Arc<str>, Doubted>>,
    may_have_served: OnceLock<Served>,
}

/// Whether a name may have made a request since this router started.
type Served = Box<dyn Fn(TenantTag) -> bool + Send + Sync>;

struct Doubted {
    ledger: Ledger,
    problem: String,
    seen_at: Time,
}

impl Doubts {
    pub fn begin_with(&self, ledger: &Ledger) {
        self.is_blank.store(ledger.members.is_empty(), Relaxed);
    }

    fn stores(&self) -> MutexGuard<'_, BTreeMap<Arc<str>, Doubted>> {
        let mut stores = self.turned_away.lock();
        stores.retain(|_, it| clock::now() - it.seen_at < LAPSE);
        stores
    }

    /// Why each store is being turned away.
    pub fn problems(&self) -> BTreeMap<Arc<str>, String> {
        self.stores().iter().map(|(name, it)| (name.clone(), it.problem.clone())).collect()
    }

    pub fn drop_store(&self, name: &str) -> bool {
        self.stores().remove(name).is_some()
    }
}

impl Directory {
    /// Once false, it stays so.
    pub(super) fn is_blank(&self) -> bool {
        let has_begun = || {
            let has_store = self.ledger.get().members.nodes(Kind::Store).next().is_some();
            self.index.worker_blocks() > 0 || self.is_ready() && has_store
        };
        if self.doubts.is_blank.load(Relaxed) && has_begun() {
            self.doubts.is_blank.store(false, Relaxed);
        }
        self.doubts.is_blank.load(Relaxed)
    }

    /// Call it before [`start`](Self::start).
    pub fn set_served(&self, may_have_served: Served) {
        self.doubts.may_have_served.get_or_init(|| may_have_served);
    }

    /// Whether this router knows of no cache that their purges would end. It has run for as long as
    /// its cluster, has served none of those names, and has no store that they do not know.
    fn has_nothing_to_lose(&self, ours: &Ledger, theirs: &Ledger) -> bool {
        let is_idle = |tag| self.doubts.may_have_served.get().is_some_and(|it| !it(tag));
        let mut stores = ours.members.nodes(Kind::Folder);
        ours.was_founded_here()
            && stores.all(|(cell, name)| theirs.members.knows(Kind::Folder, cell, name))
            && theirs.news_for(ours).purged_names().all(is_idle)
    }

    fn is_sealed(&self, ledger: &Ledger, outline: &Outline) -> bool {
        let both = self.purging.get().zip(ledger.seal_within(outline));
        both.is_some_and(|(it, seal)| it.network.has_signed(&seal))
    }

    /// Takes what may be believed of a store's hello, or gives the reason to turn it away.
    pub(super) fn hear_store(
        &self,
        store: &Node,
        has_whole_secret: bool,
        (theirs, outline): (Ledger, &Outline),
    ) -> Result<(), String> {
        let (ours, name) = (self.ledger.get(), &store.member.name);
        // A cluster that has lost every other ledger is still known by its routers.
        let (knows_name, knows_address) =
            self.purging.get().map_or((false, false), |Purging { name, network, .. }| {
                let addresses = Vec::from_iter(theirs.members.addresses_of(name));
                (!addresses.is_empty(), addresses.contains(&&network.advertised()))
            });
        let may_know_name = knows_name || theirs.members.is_empty();
        let is_return = may_know_name && theirs.nonce().is_some_and(|it| Some(it) != ours.nonce());
        let is_proved = has_whole_secret || self.is_sealed(&theirs, outline);
        // A router that has lost its folder and moved cannot tell its own store from a namesake's.
        // Then it takes all that would be unsafe to lose. Purged blocks are gone either way.
        let may_be_ours = is_return && is_proved;
        let is_needed = may_be_ours && theirs.has_removals_or_shares_for(&ours);
        let doubt = if self.is_blank() || is_needed {
            None
        } else if theirs.is_kin_of(&ours) == Some(false) && !knows_address {
            Some("of another cluster")
        } else if !is_proved {
            Some("that no router has sealed")
        } else {
            None
        };
        let mut theirs = theirs.without_seal();
        if !has_whole_secret && !self.is_blank() {
            theirs = theirs.without_models();
        }
        theirs.members.bring_stores_into(&self.cell());
        if may_be_ours {
            self.ledger.merge(&theirs.members.clone().sparing(&ours.members).into());
        }
        if is_return {
            let mut repeated = Ledger::clone(&ours);
            repeated.repeat_purges_missed_by(&theirs);
            theirs.merge(&repeated.news_for(&ours));
        }
        let news = theirs.news_for(&ours);
        let has_commands = news.has_commands_for(&ours);
        match doubt {
            None => self.ledger.merge(&theirs),
            Some(_) if may_be_ours && has_commands && self.has_nothing_to_lose(&ours, &theirs) => {
                // Their nonce would change every engine's salts.
                _ = store.sender.send(&FromRouter::Disbelieved);
                theirs.forget_founding();
                self.ledger.merge(&theirs.without_models());
            }
            Some(doubt) if has_commands => {
                let problem = format!(
                    "its folder has purges, removals or shares {doubt}. To have them hold here, \
                     run `quillpath node admit {name}`. Empty the folder only if it is not this \
                     cluster's"
                );
                let doubted =
                    Doubted { ledger: theirs, problem: problem.clone(), seen_at: clock::now() };
                if self.doubts.stores().insert(name.clone(), doubted).is_none() {
                    warn!("{name} is turned away: {problem}");
                }
                return Err(problem);
            }
            Some(_) => {
                let harmless = news.clone().without_sealed();
                if harmless != news {
                    _ = store.sender.send(&FromRouter::Disbelieved);
                }
                self.ledger.merge(&harmless);
            }
        }
        self.doubts.drop_store(name);
        Ok(())
    }

    /// Takes what may be believed of what a linked node has heard from other routers.
    pub(super) fn hear_news(&self, news: Ledger, has_whole_secret: bool) {
        if has_whole_secret {
            return self.ledger.merge(&news.without_seal());
        }
        let mut merged = Ledger::clone(&self.ledger.get());
        merged.merge(&news);
        self.ledger.merge(&match self.is_sealed(&merged, &merged.outline()) {
            true => news.without_seal().without_models(),
            false => news.without_sealed(),
        });
    }

    /// An operator's word that the ledger of a store which is being turned away is this cluster's.
    pub fn admit_store(&self, name: &str) -> Result<()> {
        let doubted = self.doubts.stores().remove(name);
        let doubted = doubted
            .with_context(|| format!("this router is turning away no store named {name:.128?}"))?;
        self.ledger.merge(&doubted.ledger.without_models());
        Ok(())
    }
}
