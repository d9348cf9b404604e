//! Giving an engine that cannot keep tenants apart to the first who uses it, for good.
//!
//! Routers keep the record, since a bridge has no disk and another may take its place. Every router
//! must say that it knows of no claim before one is made, so any one that has it is enough later.
//! Bridges ask routers in one order, so the first decides between tenants that come at once.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::{join_all, select_ok};
use quillpath_core::Namespace;
use quillpath_core::catalog::Barred;
use quillpath_core::ledger::{Claim, Claimed};
use quillpath_core::wire::{FromRouter, ToRouter};
use quillpath_engine::SaltCheck;
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};

use super::health::TICK;
use super::{Args, Bridge};

/// For a router's answer, which may have to wait for its disk.
const PATIENCE: Duration = Duration::from_secs(4);

impl Bridge {
    /// Must be asked just before each prompt goes to the engine. It waits for any trial that is under
    /// way, and for the record of the engine's first tenant.
    pub(super) async fn admit(&self, namespace: &Namespace) -> Result<(), Barred> {
        let mut has_terms = self.args.group.is_none();
        loop {
            let outcome = {
                let isolation = &mut self.state.lock().isolation;
                let is_tried = isolation.check() != SaltCheck::Pending;
                is_tried.then(|| match has_terms || !isolation.ignores_salts() {
                    true => isolation.admit(namespace).map(|()| isolation.ignores_salts()),
                    false => Err(Barred::Group),
                })
            };
            match outcome {
                None => sleep(TICK / 10).await,
                // Boxed, so that other jobs carry no room for these.
                Some(Err(Barred::Group)) => {
                    Box::pin(self.agree_on_tenant()).await?;
                    has_terms = true;
                }
                Some(Err(Barred::Unrecorded(_))) => Box::pin(self.claim(namespace)).await?,
                Some(outcome) => {
                    outcome?.then(|| self.note_holder());
                    return Ok(());
                }
            }
        }
    }

    pub(super) fn note_holder(&self) {
        let ledger = self.uplink.ledger();
        let unnoted = self.state.lock().isolation.unnoted(&ledger.get(), &self.claimed);
        for (claimed, claim) in unnoted {
            ledger.change(|ledger| ledger.add_claim(&claimed, &claim));
        }
    }

    /// Bridges of a group pass engines to each other with their caches full. So the first to use one
    /// that ignores salts records its `--tenant`, and only bridges with the same may use any.
    async fn agree_on_tenant(&self) -> Result<(), Barred> {
        let Args { group, tenant, tenant_id, .. } = &self.args;
        let [group, tenant, id] = [group, tenant, tenant_id].map(|it| it.as_deref().unwrap_or(""));
        let (group, own) = (Claimed::group(group), Claim::of(&format!("{tenant}/{id}")));
        let record = async || self.record_claim(&group, own.clone()).await;
        let recorded = self.has_terms.get_or_try_init(record).await;
        recorded.map_err(|error| Barred::Unrecorded(format!("{error:#}")))?;
        (self.uplink.ledger().get().claim_on(&group) == own).then_some(()).ok_or(Barred::Group)
    }

    /// Succeeds once some tenant's claim, not always this one's, is on a router's disk.
    async fn claim(&self, namespace: &Namespace) -> Result<(), Barred> {
        let _alone = self.claiming.lock().await;
        let weights = Claimed::weights(&self.state.lock().listing.weights);
        if self.state.lock().isolation.is_recorded() {
            return Ok(());
        }
        let wanted = self.uplink.ledger().get().claim_by(&namespace.tenant);
        let recorded = self.record_claim(&weights, wanted).await;
        self.change(|state| {
            if recorded.is_ok() {
                state.isolation.note_recorded(weights);
            }
            self.heed(state, &self.uplink.ledger().get());
        });
        recorded.map_err(|error| Barred::Unrecorded(format!("{error:#}")))
    }

    async fn record_claim(&self, claimed: &Claimed, wanted: Claim) -> anyhow::Result<()> {
        let known =
            || Some(self.uplink.ledger().get().claim_on(claimed)).filter(|it| !it.is_empty());
        let resolve = async |seed: &String| match timeout(PATIENCE, lookup_host(seed)).await {
            Ok(Ok(found)) => Vec::from_iter(found),
            _ => Vec::new(),
        };
        let seeds = &self.args.holder.routers;
        let addresses = join_all(seeds.iter().map(resolve)).await;
        let mut routers = BTreeSet::from_iter(addresses.iter().flatten().copied());
        ensure!(!routers.is_empty(), "no name of --routers resolves");
        if known().is_none() {
            let asked = routers.iter().map(async |&it| {
                self.ask(it, claimed, Claim::default()).await.is_ok().then_some(it)
            });
            let answered = BTreeSet::from_iter(join_all(asked).await.into_iter().flatten());
            if known().is_none() {
                for (seed, own) in seeds.iter().zip(&addresses) {
                    let is_heard = own.iter().any(|it| answered.contains(it));
                    ensure!(is_heard, "the router {seed} does not answer, and may know of another");
                }
                for &router in &answered {
                    _ = self.ask(router, claimed, known().unwrap_or(wanted.clone())).await;
                }
            }
            routers = answered;
        }
        let Some(claim) = known() else { bail!("no router took the record") };
        let saves = |router| {
            let claim = claim.clone();
            Box::pin(async move {
                let is_saved = self.ask(router, claimed, claim).await?;
                ensure!(is_saved, "the router at {router} has no --data folder");
                Ok(())
            })
        };
        ensure!(!routers.is_empty(), "no router answers");
        select_ok(routers.into_iter().map(saves)).await.map(drop)
    }

    /// Has a router take the claim unless it has one. Learns which it has, and says if that is saved.
    async fn ask(
        &self,
        router: SocketAddr,
        claimed: &Claimed,
        claim: Claim,
    ) -> anyhow::Result<bool> {
        let exchange = async {
            let (sender, mut receiver) = self.network.dial(&router.to_string()).await?;
            _ = sender.send(&ToRouter::Claim { claimed: claimed.clone(), claim });
            match receiver.recv().await {
                Some(FromRouter::Claim { claim, is_saved }) => Ok((claim, is_saved)),
                _ => bail!("the router at {router} hung up"),
            }
        };
        let answer = timeout(PATIENCE, exchange).await;
        let (claim, is_saved) = answer.with_context(|| format!("{router} does not answer"))??;
        self.uplink.ledger().change(|ledger| ledger.add_claim(claimed, &claim));
        Ok(is_saved)
    }
}
