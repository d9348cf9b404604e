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

use super::Bridge;
use super::health::TICK;

/// For a router's answer, which may have to wait for its disk.
const PATIENCE: Duration = Duration::from_secs(4);

impl Bridge {
    /// Must be asked just before each prompt goes to the engine. It waits for any trial that is under
    /// way, and for the record of the engine's first tenant.
    pub(super) async fn admit(&self, namespace: &Namespace) -> Result<(), Barred> {
        loop {
            let outcome = {
                let isolation = &mut self.state.lock().isolation;
                let is_tried = isolation.check() != SaltCheck::Pending;
                is_tried.then(|| isolation.admit(namespace).map(|()| isolation.ignores_salts()))
            };
            match outcome {
                None => sleep(TICK / 10).await,
                // Boxed, so that other jobs carry no room for it.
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

    async fn record_claim(&self, weights: &Claimed, wanted: Claim) -> anyhow::Result<()> {
        let known =
            || Some(self.uplink.ledger().get().claim_on(weights)).filter(|it| !it.is_empty());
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
                self.ask(it, weights, Claim::default()).await.is_ok().then_some(it)
            });
            let answered = BTreeSet::from_iter(join_all(asked).await.into_iter().flatten());
            if known().is_none() {
                for (seed, own) in seeds.iter().zip(&addresses) {
                    let is_heard = own.iter().any(|it| answered.contains(it));
                    ensure!(is_heard, "the router {seed} does not answer, and may know of another");
                }
                for &router in &answered {
                    _ = self.ask(router, weights, known().unwrap_or(wanted.clone())).await;
                }
            }
            routers = answered;
        }
        let Some(claim) = known() else { bail!("no router took the record") };
        let saves = |router| {
            let claim = claim.clone();
            Box::pin(async move {
                let is_saved = self.ask(router, weights, claim).await?;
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
