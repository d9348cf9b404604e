//! Meeting the routers of `--join`, and knowing when enough of them have been heard.
//!
//! A router that is cut off from its cluster cannot tell a misconfigured worker from a new model's
//! first. So it defines no name until it knows that none has been defined.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use parking_lot::Mutex;
use quillpath_core::wire::{FromRouter, ToRouter};
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::{Directory, DirectoryArgs};
use crate::clock;
use crate::link::{Network, STALL_LIMIT};

const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(2);
/// Routers that start together miss each other at first.
const QUIET_FAILURES: u32 = 8;
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub struct Joining {
    entries: Vec<String>,
    is_founder: bool,
    heard: Mutex<Heard>,
}

/// Entries of `--join`. An entry counts once every router that it resolves to does.
#[derive(Default)]
struct Heard {
    reached: BTreeSet<String>,
    /// Those routers had also reached all of their own entries.
    settled: BTreeSet<String>,
}

impl Joining {
    pub fn new(args: &DirectoryArgs) -> Self {
        let entries = BTreeSet::from_iter(args.join.iter().cloned()).into_iter().collect();
        Self { entries, is_founder: args.is_founder(), heard: Mutex::default() }
    }

    /// Founders start together, so one of them speaks for all.
    fn is_enough(&self, heard: &BTreeSet<String>) -> bool {
        heard.len() == self.entries.len() || self.is_founder && !heard.is_empty()
    }

    pub fn has_reached_all(&self) -> bool {
        self.is_enough(&self.heard.lock().reached)
    }
}

impl Directory {
    /// Whether a name may stand for something in a part of the cluster that it has not heard from.
    pub(super) fn is_stranger(&self) -> bool {
        !self.ledger.get().has_models()
            && !self.joining.is_enough(&self.joining.heard.lock().settled)
    }

    /// Makes this router and the others known to each other, so that the nodes of each find all.
    pub(super) fn join_others(self: &Arc<Self>, network: &Network) {
        for entry in &self.joining.entries {
            tokio::spawn(self.clone().announce(network.clone(), entry.clone()));
        }
    }

    async fn announce(self: Arc<Self>, network: Network, entry: String) {
        let mut failures = 0;
        loop {
            let outcome = self.meet_all(&network, &entry).await;
            failures = if outcome.is_ok() { 0 } else { failures + 1 };
            match &outcome {
                Ok(is_settled) => {
                    let heard = &mut *self.joining.heard.lock();
                    heard.reached.insert(entry.clone());
                    heard.settled.extend(is_settled.then(|| entry.clone()));
                }
                Err(error) if failures == QUIET_FAILURES => warn!(
                    "--join: {error:#}. A new router defines no model until it has heard of one, \
                     or has reached every address"
                ),
                Err(_) => {}
            }
            sleep(if matches!(outcome, Ok(true)) { ANNOUNCE_INTERVAL } else { RETRY_INTERVAL })
                .await;
        }
    }

    /// A name may stand for every router, and a resolver puts the host's own address first.
    async fn meet_all(&self, network: &Network, entry: &str) -> Result<bool> {
        let found = lookup_host(entry).await.with_context(|| format!("cannot resolve {entry}"))?;
        let addresses = BTreeSet::from_iter(found);
        let outcomes = join_all(addresses.iter().map(|it| self.meet(network, it))).await;
        // A router listens in one family, though its host's name may have an address in both.
        let answers_in = |is_ipv4| {
            let mut answered = addresses.iter().zip(&outcomes).filter(|(_, it)| it.is_ok());
            answered.any(|(address, _)| address.is_ipv4() == is_ipv4)
        };
        let is_spare = |it: &SocketAddr| !answers_in(it.is_ipv4()) && answers_in(!it.is_ipv4());
        let spare = Vec::from_iter(addresses.iter().map(is_spare));
        let mut outcomes = outcomes.into_iter().zip(spare).filter(|(_, is_spare)| !is_spare);
        outcomes.try_fold(true, |all, (outcome, _)| Ok(outcome? && all))
    }

    /// Says whether that router has reached all of its own entries.
    async fn meet(&self, network: &Network, router: &SocketAddr) -> Result<bool> {
        let router = &router.to_string();
        self.trade_ledgers(network, router).await?;
        let (sender, mut receiver) = network.dial(router).await?;
        let _ = sender.send(&ToRouter::Routers(vec![network.advertised()]));
        let Ok(Some(FromRouter::Met { address, has_reached_all })) =
            timeout(STALL_LIMIT, receiver.recv()).await
        else {
            bail!("{router} did not answer: is it a router's --listen address?");
        };
        self.members.lock().vouch(vec![address], clock::now());
        Ok(has_reached_all)
    }
}
