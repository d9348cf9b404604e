//! Meeting the routers of `--join`, so that the nodes of each router find all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use quillpath_core::Time;
use quillpath_core::wire::{FromRouter, ToRouter};
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::Directory;
use quillpath_node::clock;
use quillpath_node::link::{Network, STALL_LIMIT};

const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(2);
/// An address may lead to other routers than it did, as a balancer's does.
const LONGEST_ABSENCE: Duration = Duration::from_secs(120);
/// Routers that start together miss each other at first.
const QUIET_FAILURES: u32 = 8;
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// For each address: the router that was met there, and when to go again in any case.
type Acquaintances = BTreeMap<SocketAddr, (Arc<str>, Time)>;

impl Directory {
    pub(super) async fn announce(self: Arc<Self>, network: Network, entry: String) {
        let (mut failures, mut met) = (0, Acquaintances::new());
        loop {
            let outcome = self.meet_any(&network, &entry, &mut met).await;
            failures = if outcome.is_ok() { 0 } else { failures + 1 };
            if let (Err(error), QUIET_FAILURES) = (&outcome, failures) {
                warn!("--join: {error:#}");
            }
            let is_urgent = outcome.is_err() || !self.has_caught_up();
            sleep(if is_urgent { RETRY_INTERVAL } else { ANNOUNCE_INTERVAL }).await;
        }
    }

    /// A name may stand for every router, and a resolver puts the host's own address first.
    ///
    /// A router's trunk shows whether there is anything to trade, and keeps both listed.
    async fn meet_any(
        &self,
        network: &Network,
        entry: &str,
        met: &mut Acquaintances,
    ) -> Result<()> {
        let found = lookup_host(entry).await.with_context(|| format!("cannot resolve {entry}"))?;
        let addresses = BTreeSet::from_iter(found);
        ensure!(!addresses.is_empty(), "{entry} has no address");
        met.retain(|address, (router, due)| {
            let is_current = self.has_caught_up() && self.agrees_with(router);
            is_current && addresses.contains(address) && clock::now() < *due
        });
        let strangers = Vec::from_iter(addresses.into_iter().filter(|it| !met.contains_key(it)));
        let outcomes = join_all(strangers.iter().map(|it| self.meet(network, it))).await;
        let mut failure = None;
        for (address, outcome) in strangers.into_iter().zip(outcomes) {
            let due = clock::now() + LONGEST_ABSENCE.mul_f32(0.5 + fastrand::f32() / 2.0);
            match outcome {
                Ok(router) => _ = met.insert(address, (router, due)),
                Err(error) => failure = Some(error),
            }
        }
        failure.filter(|_| met.is_empty()).map_or(Ok(()), Err)
    }

    async fn meet(&self, network: &Network, router: &SocketAddr) -> Result<Arc<str>> {
        let router = &router.to_string();
        self.trade_ledgers(network, router).await?;
        let (sender, mut receiver) = network.dial(router).await?;
        let _ = sender.send(&ToRouter::Routers(vec![network.advertised()]));
        let Ok(Some(FromRouter::Met { address })) = timeout(STALL_LIMIT, receiver.recv()).await
        else {
            bail!("{router} did not answer: is it a router's --listen address?");
        };
        self.members.lock().vouch(vec![address.clone()], clock::now());
        Ok(address)
    }
}
