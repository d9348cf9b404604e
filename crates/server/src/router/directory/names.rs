//! A router's part in the ledger: passing it on, vetting workers by it, and operators' changes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::ledger::Verdict;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::FromRouter;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::members::Members;
use super::{CHORE_INTERVAL, Directory};
use crate::clock;
use crate::ledger::{SharedLedger, unix_time};

/// How long an operator's command waits for the nodes to confirm it.
const CONFIRMATION_TIME: Duration = Duration::from_secs(5);

/// How far a change to the ledger has got.
#[derive(Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The workers and stores that have acted on it.
    pub confirmed: usize,
    /// Those that are linked and have not yet. They act on it when they next answer.
    pub pending: Vec<Arc<str>>,
    /// Whether it is on a disk, a store's or the router's own.
    pub durable: bool,
}

impl Directory {
    pub fn ledger(&self) -> &SharedLedger {
        &self.ledger
    }

    /// What is wrong with each misconfigured worker, by its name.
    pub fn problems(&self) -> BTreeMap<Arc<str>, String> {
        self.members.lock().vetting.problems().clone()
    }

    /// Ends a tenant's cache on every node.
    pub async fn purge(&self, tenant: &str) -> Receipt {
        info!(tenant, "purging a tenant");
        self.ledger.change(|ledger| ledger.purge(tenant, unix_time()));
        self.receipt().await
    }

    /// Makes the name of `worker`'s model stand for what it offers, if there is such a worker.
    pub async fn redefine(&self, worker: &str) -> Option<(ModelSpec, Receipt)> {
        let spec = self.members.lock().vetting.offer_of(worker)?.clone();
        info!("`{}` now stands for {}", spec.name, spec.definition());
        self.ledger.change(|ledger| ledger.define(&spec, unix_time()));
        Some((spec, self.receipt().await))
    }

    async fn receipt(&self) -> Receipt {
        self.spread(&mut self.members.lock(), clock::now());
        let confirmed = async {
            while !self.members.lock().receipt().pending.is_empty() {
                sleep(CHORE_INTERVAL).await;
            }
        };
        let (_, saved) = tokio::join!(
            timeout(CONFIRMATION_TIME, confirmed),
            timeout(CONFIRMATION_TIME, self.ledger.saved())
        );
        let receipt = self.members.lock().receipt();
        Receipt { durable: receipt.durable || saved == Ok(true), ..receipt }
    }

    /// Sends the nodes whatever is new in the ledger.
    pub(super) fn spread(&self, members: &mut Members, now: Time) {
        if members.tell_ledger(self.ledger.get()) {
            members.vetting.review_by(now);
        }
    }

    pub(super) fn vet(&self, members: &mut Members, now: Time) {
        for verdict in members.vetting.review(&self.ledger.get(), now) {
            match verdict {
                Verdict::Propose(spec) => self.ledger.change(|ledger| ledger.propose(&spec)),
                Verdict::TurnAway(slot, reason) => {
                    if let Some(node) = members.get(slot) {
                        let _ = node.sender.send(&FromRouter::TurnedAway(reason));
                    }
                }
                Verdict::Report { name, slot, problem } => {
                    warn!("{name} is misconfigured: {problem}");
                    if let Some(node) = slot.and_then(|slot| members.get(slot)) {
                        let _ = node.sender.send(&FromRouter::Warning(problem));
                    }
                }
            }
        }
    }
}
