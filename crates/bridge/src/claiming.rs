//! Recording whose an engine is that cannot keep tenants apart, before it gets a prompt.
//!
//! Routers keep the record, since another bridge may take this one's place. Every router must answer
//! before a new one is made, so any one that has it is enough later. Bridges ask routers in one order,
//! so the first decides between tenants that come at once. A [copy](Deeds) outlasts the routers' disks.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::{join_all, select_ok};
use quillpath_core::Namespace;
use quillpath_core::catalog::Barred;
use quillpath_core::ledger::{Claim, Claimed, Claims, Seen};
use quillpath_core::wire::{FromRouter, ToRouter};
use quillpath_engine::SaltCheck;
use quillpath_node::ledger::unix_time;
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};

use super::deeds::{Deed, Deeds, Leased};
use super::health::TICK;
use super::{Args, Bridge};

/// For an answer that may have to wait for a disk.
const PATIENCE: Duration = Duration::from_secs(4);
/// For a record that is only a convenience.
pub const BRIEFLY: Duration = Duration::from_secs(2);

fn unrecorded(error: anyhow::Error) -> Barred {
    Barred::Unrecorded(format!("{error:#}"))
}

pub async fn patiently<T>(
    who: &str,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    timeout(PATIENCE, work).await.with_context(|| format!("{who} does not answer"))?
}

impl Bridge {
    /// Must be asked just before each prompt goes to the engine. It waits for any trial that is under
    /// way, and for the record of the engine's one tenant. A prompt that `is_cold` hits nothing.
    pub(super) async fn admit(&self, namespace: &Namespace, is_cold: bool) -> Result<(), Barred> {
        self.end_rest().await;
        let mut has_terms = self.args.group.is_none();
        loop {
            let outcome = {
                let isolation = &mut self.state.lock().isolation;
                let is_tried = isolation.check() != SaltCheck::Pending;
                let is_unknown = !is_cold && !isolation.may_hit();
                is_tried.then(|| match has_terms || !isolation.ignores_salts() {
                    true => match isolation.admit(namespace) {
                        Ok(()) | Err(Barred::Unrecorded(_)) if is_unknown => {
                            Err(Barred::Used(namespace.tenant.clone()))
                        }
                        outcome => outcome.map(|()| isolation.may_have_news()),
                    },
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
                Some(Err(Barred::Unrecorded(_))) => {
                    Box::pin(self.claim(namespace)).await.map_err(unrecorded)?
                }
                Some(outcome) => {
                    outcome?.then(|| self.note_holder());
                    return Ok(());
                }
            }
        }
    }

    pub(super) fn note_holder(&self) {
        let note = {
            let (state, ledger) = (&mut *self.state.lock(), self.uplink.ledger().get());
            self.heed(state, &ledger);
            if let Some((engine, remains)) = state.isolation.take_remains(&ledger) {
                let (name, run) = (self.args.holder.name(), self.uplink.incarnation());
                self.uplink.ledger().change(|it| {
                    it.members.list_keeper(engine, (&name, run), &remains, unix_time())
                });
            }
            let history = state.isolation.take_history(&ledger, unix_time());
            let notes = history.into_iter().chain(state.isolation.take_note(&ledger, unix_time()));
            notes.reduce(|one, other| one.and(&other))
        };
        note.inspect(|note| self.uplink.ledger().add_claims(note));
    }

    /// Adds to the engine's history.
    pub(super) fn note(&self, seen: Seen) {
        self.change(|state| state.isolation.note(seen, unix_time()));
        self.note_holder();
    }

    /// Offers the engine's history to each router and the bridge's folder. One of them must save it.
    pub(super) async fn save_history(&self) -> anyhow::Result<()> {
        self.note_holder();
        let (routers, nothing) = (self.find_routers().await.concat(), Claimed::default());
        let at_routers =
            join_all(routers.iter().map(|&it| self.ask(it, &nothing, Claim::default())));
        let in_folder = async {
            let Deeds::Folder(folder) = &self.deeds else { return false };
            patiently("its disk", folder.keep(self.uplink.ledger().get().claims())).await.is_ok()
        };
        let (at_routers, in_folder) = tokio::join!(at_routers, in_folder);
        let is_saved = in_folder || at_routers.iter().any(|it| matches!(it, Ok(true)));
        ensure!(is_saved, "neither a router nor its bridge can write to a --data folder");
        self.state.lock().isolation.note_history_saved();
        Ok(())
    }

    /// The addresses of each entry of `--routers`.
    async fn find_routers(&self) -> Vec<Vec<SocketAddr>> {
        let resolve = async |seed: &String| match timeout(PATIENCE, lookup_host(seed)).await {
            Ok(Ok(found)) => Vec::from_iter(found),
            _ => Vec::new(),
        };
        join_all(self.args.holder.routers.iter().map(resolve)).await
    }

    /// Tells the ledger what the engine's deed says, and keeps a bridge's folder up to date.
    pub(super) async fn keep_deed(&self) {
        // Whoever needs these tries them again, and is told of a failure.
        let Deeds::Folder(folder) = &self.deeds else {
            while self.state.lock().listing.weights.is_empty() {
                sleep(TICK).await;
            }
            _ = self.read_deed().await;
            return std::future::pending().await;
        };
        let mut changes = self.uplink.ledger().subscribe();
        loop {
            let ledger = changes.borrow_and_update().clone();
            if self.state.lock().isolation.check() != SaltCheck::Honoured {
                _ = folder.keep(ledger.claims()).await;
            }
            changes.changed().await.expect("the uplink has the ledger");
        }
    }

    fn weights(&self) -> Claimed {
        Claimed::weights(&self.state.lock().listing.weights)
    }

    async fn read_deed(&self) -> anyhow::Result<()> {
        let has_deed = self.state.lock().isolation.has_deed();
        let (Deeds::Leases(leases), Some(pod), false) =
            (&self.deeds, &self.engine.target.pod, has_deed)
        else {
            return Ok(());
        };
        if let Some(deed) = patiently("Kubernetes", leases.read(Leased::Pod(pod))).await? {
            self.note_deed(deed);
        } else if let Some(weights) = self.backed_weights()
            && let Some(deed) =
                patiently("Kubernetes", leases.read(Leased::Cache(&weights))).await?
        {
            self.uplink.ledger().add_claims(&Claims::of(self.weights(), deed.tenant));
        }
        Ok(())
    }

    /// The engine's weights, if a cache may lie behind it that goes to the first tenant.
    fn backed_weights(&self) -> Option<String> {
        let state = self.state.lock();
        (state.isolation.is_backed() && self.args.tenant.is_none())
            .then(|| state.listing.weights.clone())
    }

    fn note_deed(&self, Deed { tenant, is_reserved }: Deed) {
        let claimed = if is_reserved { self.weights().reserved(true) } else { self.weights() };
        self.state.lock().isolation.note_deed(tenant.clone());
        self.uplink.ledger().add_claims(&Claims::of(claimed, tenant));
    }

    async fn write_deed(&self, deed: Deed) -> anyhow::Result<()> {
        // A deed vouches for all that its pod holds.
        let is_due = self.change(|state| !state.isolation.has_deed() && state.isolation.may_hit());
        match (&self.deeds, &self.engine.target.pod) {
            (Deeds::Leases(leases), Some(pod)) if is_due => {
                let deed = match self.backed_weights() {
                    Some(it) => {
                        patiently("Kubernetes", leases.offer(Leased::Cache(&it), deed)).await?
                    }
                    None => deed,
                };
                self.note_deed(
                    patiently("Kubernetes", leases.offer(Leased::Pod(pod), deed)).await?,
                );
            }
            (Deeds::Leases(_), _) => {}
            (Deeds::Folder(folder), _) => {
                let claims = self.uplink.ledger().get().claims();
                match patiently("its bridge's disk", folder.keep(claims)).await {
                    // The flag is a record too.
                    Err(_) if deed.is_reserved => {}
                    outcome => outcome?,
                }
            }
        }
        Ok(())
    }

    /// Bridges of a group pass engines to each other with their caches full. So the first to use one
    /// that ignores salts records its `--tenant`, and only bridges with the same may use any.
    async fn agree_on_tenant(&self) -> Result<(), Barred> {
        let Args { group, tenant, tenant_id, .. } = &self.args;
        let [group, tenant, id] = [group, tenant, tenant_id].map(|it| it.as_deref().unwrap_or(""));
        let (group, own) = (Claimed::group(group), Claim::of(&format!("{tenant}/{id}")));
        let record = async || self.record_claim(&group, own.clone(), Claims::default()).await;
        self.has_terms.get_or_try_init(record).await.map_err(unrecorded)?;
        (self.uplink.ledger().get().claim_on(&group) == own).then_some(()).ok_or(Barred::Group)
    }

    /// Succeeds once the tenant is on record, or a record has been found that bars it.
    async fn claim(&self, namespace: &Namespace) -> anyhow::Result<()> {
        let _alone = self.claiming.lock().await;
        if self.state.lock().isolation.check() == SaltCheck::Honoured {
            // Its record says that it has one tenant, which is about to be untrue.
            let is_due = self.state.lock().isolation.admit(namespace).is_err();
            return if is_due { self.save_history().await } else { Ok(()) };
        }
        let (ledger, weights) = (self.uplink.ledger(), self.weights());
        let is_undecided = || {
            self.change(|state| {
                self.heed(state, &ledger.get());
                state.isolation.ignores_salts()
                    && matches!(state.isolation.admit(namespace), Err(Barred::Unrecorded(_)))
            })
        };
        let (tenant, is_reserved) =
            (ledger.get().claim_by(&namespace.tenant), self.args.tenant.is_some());
        let was_leased = self.state.lock().isolation.was_leased_to(&namespace.tenant);
        if was_leased {
            self.state.lock().isolation.note_deed(tenant.clone());
        }
        self.read_deed().await?;
        if !is_undecided() {
            return Ok(());
        }
        if is_reserved {
            let claimed = weights.reserved(self.engine.target.pod.is_some());
            let more =
                self.state.lock().isolation.reservation(&ledger.get(), tenant.clone(), unix_time());
            self.record_claim(&claimed, tenant.clone(), more).await?;
        } else {
            self.record_claim(&weights, tenant.clone(), Claims::default()).await?;
        }
        if is_undecided() {
            self.note_holder();
            self.write_deed(Deed { tenant, is_reserved }).await?;
            self.change(|state| {
                self.heed(state, &ledger.get());
                state.isolation.note_lease(&namespace.tenant);
            });
            if !was_leased && self.state.lock().isolation.was_leased_to(&namespace.tenant) {
                // Without this, the pod's next bridge has to ask Kubernetes.
                _ = timeout(BRIEFLY, self.save_history()).await;
            }
            self.change(|state| state.isolation.note_recorded(weights));
        }
        Ok(())
    }

    /// Succeeds once some claim, not always the `wanted` one, is on a router's disk, and `more` too.
    async fn record_claim(
        &self,
        claimed: &Claimed,
        wanted: Claim,
        more: Claims,
    ) -> anyhow::Result<()> {
        let known =
            || Some(self.uplink.ledger().get().claim_on(claimed)).filter(|it| !it.is_empty());
        let is_new = || known().is_none() || !self.uplink.ledger().get().has_claims(&more);
        let (seeds, addresses) = (&self.args.holder.routers, self.find_routers().await);
        let mut routers = BTreeSet::from_iter(addresses.iter().flatten().copied());
        ensure!(!routers.is_empty(), "no name of --routers resolves");
        if is_new() {
            let asked = routers.iter().map(async |&it| {
                self.ask(it, claimed, Claim::default()).await.is_ok().then_some(it)
            });
            let answered = BTreeSet::from_iter(join_all(asked).await.into_iter().flatten());
            if is_new() {
                for (seed, own) in seeds.iter().zip(&addresses) {
                    let is_heard = own.iter().any(|it| answered.contains(it));
                    ensure!(is_heard, "the router {seed} does not answer, and may know of another");
                }
                self.uplink.ledger().add_claims(&more);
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

    /// Has a router take the claim unless it has one. Trades all claims with it, and says if they are saved.
    async fn ask(
        &self,
        router: SocketAddr,
        claimed: &Claimed,
        claim: Claim,
    ) -> anyhow::Result<bool> {
        let exchange = async {
            let (sender, mut receiver) = self.network.dial(&router.to_string()).await?;
            let known = Box::new(self.uplink.ledger().get().claims());
            _ = sender.send(&ToRouter::Claim { claimed: claimed.clone(), claim, known });
            match receiver.recv().await {
                Some(FromRouter::Claim { claims, is_saved }) => Ok((claims, is_saved)),
                _ => bail!("the router at {router} hung up"),
            }
        };
        let (claims, is_saved) = patiently(&router.to_string(), exchange).await?;
        self.uplink.ledger().add_claims(&claims);
        Ok(is_saved)
    }
}
